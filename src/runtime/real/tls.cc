#include "runtime/real/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

#include "base/prefetch.h"
#include "runtime/real/tls_records.h"

namespace waybill {
namespace {

Error take_tls_error(ErrorCode code, std::string_view subject) {
  const auto error = ERR_get_error();
  std::array<char, 256> text{};
  ERR_error_string_n(error, text.data(), text.size());
  ERR_clear_error();
  return make_error(code, "{}: {}", subject, error == 0 ? "closed by the peer" : text.data());
}

}  // namespace

bool is_read_only_certificate(const X509& certificate) {
  std::array<char, 64> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_commonName, name.data(),
                            name.size());
  return std::string_view(name.data()) == read_only_common_name;
}

struct TlsSession::TrafficSecrets {
  struct Secret {
    std::string_view get_bytes() const {
      return {reinterpret_cast<const char*>(bytes.data()), size};
    }

    std::array<unsigned char, EVP_MAX_MD_SIZE> bytes{};
    std::size_t size = 0;
  };

  ~TrafficSecrets() { OPENSSL_cleanse(this, sizeof(*this)); }

  Secret client;
  Secret server;
};

TlsSession::TlsSession(ssl_st* session)
    : session_(session, SSL_free), secrets_(std::make_unique<TrafficSecrets>()) {
  CHECK(SSL_set_app_data(session, secrets_.get()) == 1);
}

TlsSession::TlsSession(TlsSession&&) noexcept = default;
TlsSession& TlsSession::operator=(TlsSession&&) noexcept = default;
TlsSession::~TlsSession() = default;

// A line has a label, the client's random value and the secret, in hexadecimal.
void TlsSession::record_secret(const ssl_st* session, const char* line) {
  auto* secrets = static_cast<TrafficSecrets*>(SSL_get_app_data(session));
  const std::string_view text = line;
  const bool is_client = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (secrets == nullptr || (!is_client && !text.starts_with("SERVER_TRAFFIC_SECRET_0 "))) return;
  TrafficSecrets::Secret& secret = is_client ? secrets->client : secrets->server;
  CHECK(OPENSSL_hexstr2buf_ex(secret.bytes.data(), secret.bytes.size(), &secret.size,
                              line + text.rfind(' ') + 1, '\0') == 1);
}

Status TlsSession::advance_handshake() {
  RETURN_IF_ERROR(convert_result(SSL_do_handshake(session_.get()), 0));
  if (!is_established()) return {};
  // finish_handshake may free session_.
  const bool is_server = SSL_is_server(session_.get()) == 1;
  finish_handshake();
  if (is_server || !is_peer_read_only_) return {};
  return make_error(ErrorCode::unavailable, "TLS: the server has a read-only certificate");
}

void TlsSession::finish_handshake() {
  SSL* session = session_.get();
  const std::unique_ptr<TrafficSecrets> secrets = std::move(secrets_);
  CHECK(SSL_set_app_data(session, nullptr) == 1);
  const X509* peer = SSL_get0_peer_certificate(session);
  is_peer_read_only_ = peer != nullptr && is_read_only_certificate(*peer);
  const SSL_CIPHER* suite = SSL_get_current_cipher(session);
  const int cipher_id = SSL_CIPHER_get_cipher_nid(suite);
  const int fragment_mode = SSL_SESSION_get_max_fragment_length(SSL_get_session(session));
  const bool has_fragment_limit = fragment_mode >= TLSEXT_max_fragment_length_512 &&
                                  fragment_mode <= TLSEXT_max_fragment_length_4096;
  if (SSL_version(session) != TLS1_3_VERSION || has_fragment_limit ||
      (cipher_id != NID_aes_128_gcm && cipher_id != NID_aes_256_gcm &&
       cipher_id != NID_chacha20_poly1305)) {
    SSL_set_read_ahead(session, 1);
    return;
  }
  // Without read-ahead and session tickets, OpenSSL has used neither secret.
  CHECK(SSL_has_pending(session) == 0);
  const bool is_client = SSL_is_server(session) == 0;
  records_ = std::make_unique<TlsRecords>(
      SSL_get_fd(session),
      TlsRecords::Parameters{EVP_get_cipherbynid(cipher_id), SSL_CIPHER_get_handshake_digest(suite),
                             (is_client ? secrets->server : secrets->client).get_bytes(),
                             (is_client ? secrets->client : secrets->server).get_bytes(),
                             is_client});
  session_.reset();
}

Result<std::size_t> TlsSession::read_some(std::span<char> buffer) {
  if (records_) return records_->read_some(buffer);
  std::size_t byte_count = 0;
  const int result = SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &byte_count);
  return convert_result(result, byte_count);
}

Result<std::size_t> TlsSession::write_some(std::string_view bytes) {
  if (records_) return records_->write_some(bytes);
  std::size_t byte_count = 0;
  const int result = SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &byte_count);
  return convert_result(result, byte_count);
}

Result<std::size_t> TlsSession::convert_result(int result, std::size_t byte_count) const {
  if (result == 1) return byte_count;
  const int error = SSL_get_error(session_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return std::size_t{0};
  Error failure = take_tls_error(ErrorCode::unavailable, "TLS");
  // Such as "certificate is not yet valid"; the queue says only that the verification failed.
  if (const auto cause = SSL_get_verify_result(session_.get()); cause != X509_V_OK) {
    failure.message += fmt::format(": {}", X509_verify_cert_error_string(cause));
  }
  return failure;
}

bool TlsSession::is_established() const {
  return records_ || SSL_is_init_finished(session_.get()) == 1;
}

bool TlsSession::is_waiting_for_write() const {
  return !records_ && SSL_want_write(session_.get());
}

bool TlsSession::has_buffered_input() const {
  return records_ ? records_->has_buffered_input() : SSL_has_pending(session_.get()) == 1;
}

bool TlsSession::is_socket_drained() const { return records_ && records_->is_socket_drained(); }

void TlsSession::prefetch_state() const {
  if (records_) prefetch_bytes(records_.get(), sizeof(TlsRecords));
}

TlsContext::TlsContext(bool is_mutual)
    : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free), is_mutual_(is_mutual) {}

Result<TlsContext> TlsContext::create(const TlsFiles& files, bool is_mutual) {
  if (is_mutual && files.authority_file.empty()) {
    return make_error(ErrorCode::bad_value, "mutual TLS requires an authority file");
  }
  TlsContext result(is_mutual);
  SSL_CTX* context = result.context_.get();
  CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, is_mutual ? TLS1_3_VERSION : TLS1_2_VERSION);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                SSL_MODE_RELEASE_BUFFERS);
  // Drivers close without a close_notify, and the alert in reply would be most of the cost of a
  // disconnection. Every message states its length, so a truncated one is never used.
  SSL_CTX_set_options(context,
                      SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_IGNORE_UNEXPECTED_EOF);
  // The system configuration can enable it, and the kernel would then reuse the nonces of
  // TlsRecords.
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_KTLS);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_keylog_callback(context, TlsSession::record_secret);
  if (is_mutual) {
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  if (!files.certificate_file.empty()) {
    if (SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1) {
      return take_tls_error(ErrorCode::bad_value, "certificate " + files.certificate_file);
    }
    // Loading compares the key only with a certificate of the same key type.
    if (SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(context) != 1) {
      return take_tls_error(ErrorCode::bad_value, "private key " + files.key_file);
    }
  }
  const int loaded = files.authority_file.empty()
                         ? SSL_CTX_set_default_verify_paths(context)
                         : SSL_CTX_load_verify_file(context, files.authority_file.c_str());
  if (loaded != 1) return take_tls_error(ErrorCode::bad_value, "authority " + files.authority_file);
  return result;
}

ssl_st* TlsContext::allocate_session(int socket) const {
  SSL* session = SSL_new(context_.get());
  CHECK(session != nullptr && SSL_set_fd(session, socket) == 1);
  return session;
}

TlsSession TlsContext::make_server_session(int socket) const {
  SSL* session = allocate_session(socket);
  SSL_set_accept_state(session);
  return TlsSession(session);
}

TlsSession TlsContext::make_client_session(int socket, const std::string& host) const {
  SSL* session = allocate_session(socket);
  SSL_set_connect_state(session);
  if (!is_mutual_) {
    SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
    CHECK(SSL_set1_host(session, host.c_str()) == 1);
  }
  return TlsSession(session);
}

}  // namespace waybill
