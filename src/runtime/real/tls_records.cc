#include "runtime/real/tls_records.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <vector>

#include "base/bytes.h"
#include "runtime/real/posix.h"

namespace waybill {
namespace {

// The outer type and the legacy version of every protected record. Its length follows.
constexpr std::string_view header_prefix = "\x17\x03\x03";
constexpr std::size_t header_bytes = 5;
constexpr std::size_t tag_bytes = 16;
constexpr std::size_t max_content_bytes = 16 * kibibyte;
// Of the content, its type, its padding and the tag.
constexpr std::size_t max_body_bytes = max_content_bytes + 1 + tag_bytes;
constexpr std::size_t max_record_bytes = header_bytes + max_body_bytes;
// Content per system call.
constexpr std::size_t max_batch_bytes = 4 * max_content_bytes;
// Holds a batch, and a partial record or a key update before it.
constexpr std::size_t scratch_bytes = 5 * max_record_bytes;
// In a row. A key update of 27 bytes takes as long as several requests, and needs no login.
constexpr int max_empty_record_count = 32;

constexpr std::size_t message_header_bytes = 4;
// Of a session ticket, which is the longest message that is accepted.
constexpr std::size_t max_message_bytes = 129 * kibibyte;
constexpr char session_ticket_type = 4;
// A KeyUpdate, without and with a request for the peer's.
constexpr std::string_view key_update{"\x18\0\0\x01\0", 5};
constexpr std::string_view key_update_request{"\x18\0\0\x01\x01", 5};

char* get_scratch() {
  thread_local const auto scratch = std::make_unique_for_overwrite<char[]>(scratch_bytes);
  return scratch.get();
}

// A context for each connection would have a kilobyte that is rarely in the CPU's cache. Loading it
// takes longer than expanding the key for each record. See journal/tls_records.md.
EVP_CIPHER_CTX* get_thread_context(const EVP_CIPHER* cipher) {
  using Context = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;
  thread_local std::vector<std::pair<const EVP_CIPHER*, Context>> contexts;
  for (const auto& [context_cipher, context] : contexts) {
    if (context_cipher == cipher) return context.get();
  }
  Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  CHECK(context && EVP_EncryptInit_ex(context.get(), cipher, nullptr, nullptr, nullptr) == 1);
  return contexts.emplace_back(cipher, std::move(context)).second.get();
}

unsigned char* to_unsigned(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
const unsigned char* to_unsigned(const char* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

Error make_tls_error(std::string_view cause) {
  return make_error(ErrorCode::unavailable, "TLS: {}", cause);
}

Error make_alert_error(std::string_view alert) {
  if (alert.size() != 2) return make_tls_error("malformed alert");
  const int description = static_cast<unsigned char>(alert[1]);
  if (description == SSL_AD_CLOSE_NOTIFY) return make_tls_error("closed by the peer");
  return make_tls_error(
      fmt::format("the peer sent the alert '{}'", SSL_alert_desc_string_long(description)));
}

}  // namespace

TlsRecords::Protection::Protection(const Parameters& parameters, bool is_sender)
    : cipher_(parameters.cipher),
      digest_(parameters.digest),
      secret_(is_sender ? parameters.write_secret : parameters.read_secret) {
  CHECK(std::cmp_equal(secret_.size(), EVP_MD_get_size(digest_)) &&
        std::cmp_less_equal(EVP_CIPHER_get_key_length(cipher_), key_.size()));
  derive_key();
}

TlsRecords::Protection::~Protection() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
  OPENSSL_cleanse(key_.data(), key_.size());
}

// HKDF-Expand-Label without a context. No output is longer than the digest, so it is one HMAC.
void TlsRecords::Protection::expand_secret(std::string_view label,
                                           std::span<unsigned char> output) const {
  constexpr std::string_view label_prefix = "tls13 ";
  constexpr std::string_view empty_context_and_block_number{"\0\x01", 2};
  std::string input;
  append_big_endian(input, static_cast<std::uint16_t>(output.size()));
  input.push_back(static_cast<char>(label_prefix.size() + label.size()));
  input.append(label_prefix).append(label).append(empty_context_and_block_number);
  std::array<unsigned char, EVP_MAX_MD_SIZE> block{};
  CHECK(output.size() <= secret_.size() &&
        HMAC(digest_, secret_.data(), static_cast<int>(secret_.size()), to_unsigned(input.data()),
             input.size(), block.data(), nullptr) != nullptr);
  std::copy_n(block.begin(), output.size(), output.begin());
  OPENSSL_cleanse(block.data(), block.size());
}

void TlsRecords::Protection::derive_key() {
  expand_secret("key", std::span(key_).first(EVP_CIPHER_get_key_length(cipher_)));
  expand_secret("iv", initial_vector_);
  record_count_ = 0;
}

void TlsRecords::Protection::update_key() {
  expand_secret("traffic upd", {to_unsigned(secret_.data()), secret_.size()});
  derive_key();
}

EVP_CIPHER_CTX* TlsRecords::Protection::begin_record(const char* header, bool is_sender) {
  std::array nonce = initial_vector_;
  char* counter = reinterpret_cast<char*>(nonce.data()) + nonce.size() - sizeof(record_count_);
  store_little_endian(counter, load_little_endian<std::uint64_t>(counter) ^
                                   boost::endian::native_to_big(record_count_++));
  EVP_CIPHER_CTX* context = get_thread_context(cipher_);
  int size = 0;
  CHECK(EVP_CipherInit_ex(context, nullptr, nullptr, key_.data(), nonce.data(), is_sender) == 1 &&
        EVP_CipherUpdate(context, nullptr, &size, to_unsigned(header), header_bytes) == 1);
  return context;
}

char* TlsRecords::Protection::seal_record(ContentType type, std::string_view content,
                                          char* target) {
  const int plain_bytes = static_cast<int>(content.size()) + 1;
  header_prefix.copy(target, header_prefix.size());
  store_little_endian(
      target + header_prefix.size(),
      boost::endian::native_to_big(static_cast<std::uint16_t>(plain_bytes + tag_bytes)));
  EVP_CIPHER_CTX* context = begin_record(target, /*is_sender=*/true);
  // One pass of the cipher over a copy takes less time than a second call for the type.
  unsigned char* body = to_unsigned(target + header_bytes);
  std::memcpy(body, content.data(), content.size());
  body[content.size()] = static_cast<unsigned char>(type);
  unsigned char* tag = body + plain_bytes;
  int size = 0;
  CHECK(EVP_EncryptUpdate(context, body, &size, body, plain_bytes) == 1 &&
        EVP_EncryptFinal_ex(context, tag, &size) == 1 &&
        EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, tag_bytes, tag) == 1);
  return target + header_bytes + plain_bytes + tag_bytes;
}

bool TlsRecords::Protection::open_record(std::span<char> record) {
  EVP_CIPHER_CTX* context = begin_record(record.data(), /*is_sender=*/false);
  unsigned char* body = to_unsigned(record.data() + header_bytes);
  const auto plain_bytes = static_cast<int>(record.size() - header_bytes - tag_bytes);
  unsigned char* tag = body + plain_bytes;
  int size = 0;
  return EVP_DecryptUpdate(context, body, &size, body, plain_bytes) == 1 &&
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, tag_bytes, tag) == 1 &&
         EVP_DecryptFinal_ex(context, tag, &size) == 1;
}

TlsRecords::TlsRecords(int socket, const Parameters& parameters)
    : socket_(socket),
      is_client_(parameters.is_client),
      max_records_per_key_(parameters.max_records_per_key),
      input_(parameters, /*is_sender=*/false),
      output_(parameters, /*is_sender=*/true) {}

TlsRecords::Backlog& TlsRecords::get_backlog() {
  if (!has_backlog()) backlog_ = std::make_unique<Backlog>();
  return *backlog_;
}

void TlsRecords::release_empty_backlog() {
  if (has_backlog() && !backlog_->has_input() && backlog_->partial_record.empty() &&
      backlog_->partial_message.empty() && backlog_->unsent_records.empty()) {
    backlog_.reset();
  }
}

Result<std::size_t> TlsRecords::take_buffered_input(std::span<char> buffer) {
  std::string& input = backlog_->plain_input;
  if (input.empty()) return *backlog_->input_error;
  const std::size_t byte_count = input.copy(buffer.data(), buffer.size());
  input.erase(0, byte_count);
  release_empty_backlog();
  return byte_count;
}

// As after recv, a buffer that is not full means that the socket had no more.
Result<std::size_t> TlsRecords::read_some(std::span<char> buffer) {
  is_socket_drained_ = false;
  if (has_buffered_input()) return take_buffered_input(buffer);
  std::span<char> space = buffer;
  for (bool may_have_input = true; may_have_input && !space.empty();) {
    Result<bool> result = receive_records(space);
    may_have_input = result.ok() && *result;
    if (!result.ok()) get_backlog().input_error = std::move(result).error();
  }
  release_empty_backlog();
  if (space.size() == buffer.size() && has_buffered_input()) return take_buffered_input(buffer);
  return buffer.size() - space.size();
}

Result<bool> TlsRecords::receive_records(std::span<char>& buffer) {
  char* scratch = get_scratch();
  const std::size_t partial_bytes =
      has_backlog() ? backlog_->partial_record.copy(scratch, max_record_bytes) : 0;
  const std::size_t requested_bytes =
      std::clamp(buffer.size(), max_record_bytes, scratch_bytes - max_record_bytes);
  const ssize_t count = ::recv(socket_, scratch + partial_bytes, requested_bytes, 0);
  is_socket_drained_ = std::cmp_less(count, requested_bytes);
  if (count == 0) return make_tls_error("closed by the peer");
  if (count < 0) {
    if (errno == EAGAIN) return false;
    return make_system_error("receive", "TLS records");
  }
  std::span<char> input(scratch, partial_bytes + count);
  const std::size_t previous_space = buffer.size();
  RETURN_IF_ERROR(open_records(input, buffer));
  if (has_backlog() || !input.empty())
    get_backlog().partial_record.assign(input.data(), input.size());
  // Records with little application data must not keep the caller from its other work.
  return std::cmp_equal(count, requested_bytes) &&
         previous_space - buffer.size() >= requested_bytes / 4;
}

Status TlsRecords::open_records(std::span<char>& input, std::span<char>& buffer) {
  while (input.size() >= header_bytes) {
    const std::size_t body_bytes = load_big_endian<std::uint16_t>(&input[header_prefix.size()]);
    if (input[0] != header_prefix[0]) {
      return abort_with_alert(SSL_AD_UNEXPECTED_MESSAGE,
                              fmt::format("a record has type={}", static_cast<int>(input[0])));
    }
    if (body_bytes <= tag_bytes || body_bytes > max_body_bytes) {
      return abort_with_alert(
          body_bytes > tag_bytes ? SSL_AD_RECORD_OVERFLOW : SSL_AD_BAD_RECORD_MAC,
          fmt::format("a record has length={}", body_bytes));
    }
    if (input.size() < header_bytes + body_bytes) break;
    const std::span<char> record = input.first(header_bytes + body_bytes);
    input = input.subspan(record.size());
    if (!input_.open_record(record))
      return abort_with_alert(SSL_AD_BAD_RECORD_MAC, "a record is not authentic");
    const std::string_view plain(record.data() + header_bytes, body_bytes - tag_bytes);
    // Zeros may follow the type.
    const std::size_t type_offset = plain.find_last_not_of('\0');
    if (type_offset == std::string_view::npos)
      return abort_with_alert(SSL_AD_UNEXPECTED_MESSAGE, "a record has no type");
    RETURN_IF_ERROR(
        handle_content(ContentType{plain[type_offset]}, plain.substr(0, type_offset), buffer));
  }
  return {};
}

Status TlsRecords::handle_content(ContentType type, std::string_view content,
                                  std::span<char>& buffer) {
  if (type == ContentType::application_data && !content.empty()) {
    empty_record_count_ = 0;
  } else if (++empty_record_count_ > max_empty_record_count) {
    return abort_with_alert(SSL_AD_UNEXPECTED_MESSAGE,
                            fmt::format("more than {} records in a row have no application data",
                                        max_empty_record_count));
  }
  if (type == ContentType::handshake) return handle_handshake(content);
  if (type == ContentType::alert) return make_alert_error(content);
  if (type != ContentType::application_data ||
      (has_backlog() && !backlog_->partial_message.empty())) {
    return abort_with_alert(SSL_AD_UNEXPECTED_MESSAGE,
                            fmt::format("unexpected content type={}", static_cast<int>(type)));
  }
  const std::size_t byte_count = content.copy(buffer.data(), buffer.size());
  buffer = buffer.subspan(byte_count);
  if (byte_count < content.size()) get_backlog().plain_input.append(content.substr(byte_count));
  return {};
}

Status TlsRecords::handle_handshake(std::string_view content) {
  if (content.empty())
    return abort_with_alert(SSL_AD_UNEXPECTED_MESSAGE, "a handshake record is empty");
  std::string& messages = get_backlog().partial_message.append(content);
  while (messages.size() >= message_header_bytes) {
    const std::size_t size =
        message_header_bytes + (load_big_endian<std::uint32_t>(messages.data()) & 0xFFFFFFU);
    const bool is_ticket =
        is_client_ && messages.front() == session_ticket_type && size <= max_message_bytes;
    if ((is_ticket || size == key_update.size()) && messages.size() < size) break;
    // A key update must end its record.
    if (messages == key_update || messages == key_update_request) {
      is_key_update_requested_ |= messages == key_update_request;
      input_.update_key();
    } else if (!is_ticket) {
      const bool has_bad_flag = messages.size() == key_update.size() &&
                                messages.starts_with(key_update.substr(0, message_header_bytes));
      return abort_with_alert(has_bad_flag ? SSL_AD_ILLEGAL_PARAMETER : SSL_AD_UNEXPECTED_MESSAGE,
                              fmt::format("unexpected handshake message of type={} and size={}",
                                          static_cast<int>(messages.front()), size));
    }
    messages.erase(0, size);
  }
  return {};
}

Error TlsRecords::abort_with_alert(int description, std::string_view cause) {
  is_aborted_ = true;
  if (!has_backlog() || backlog_->unsent_records.empty()) {
    const std::array<char, 2> alert{SSL3_AL_FATAL, static_cast<char>(description)};
    std::array<char, header_bytes + sizeof(alert) + 1 + tag_bytes> record{};
    output_.seal_record(ContentType::alert, {alert.data(), alert.size()}, record.data());
    std::ignore = send_bytes({record.data(), record.size()});
  }
  return make_tls_error(cause);
}

Result<std::size_t> TlsRecords::send_bytes(std::string_view bytes) const {
  const ssize_t count = ::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (count >= 0) return static_cast<std::size_t>(count);
  if (errno == EAGAIN) return std::size_t{0};
  return make_system_error("send", "TLS records");
}

Result<std::size_t> TlsRecords::write_some(std::string_view bytes) {
  if (is_aborted_) return *backlog_->input_error;
  if (has_backlog() && !backlog_->unsent_records.empty()) {
    const std::size_t sealed_bytes = backlog_->sealed_bytes;
    CHECK(bytes.size() >= sealed_bytes, "a write of {} bytes repeats one of {}", bytes.size(),
          sealed_bytes);
    ASSIGN_OR_RETURN(const std::size_t sent_bytes, send_bytes(backlog_->unsent_records));
    if (!backlog_->unsent_records.erase(0, sent_bytes).empty()) return std::size_t{0};
    release_empty_backlog();
    return sealed_bytes;
  }
  char* const scratch = get_scratch();
  char* end = scratch;
  if (std::exchange(is_key_update_requested_, false) ||
      output_.get_record_count() >= max_records_per_key_) {
    end = output_.seal_record(ContentType::handshake, key_update, end);
    output_.update_key();
  }
  bytes = bytes.substr(0, max_batch_bytes);
  for (std::size_t offset = 0; offset < bytes.size(); offset += max_content_bytes) {
    end = output_.seal_record(ContentType::application_data,
                              bytes.substr(offset, max_content_bytes), end);
  }
  const std::string_view records(scratch, end);
  ASSIGN_OR_RETURN(const std::size_t sent_bytes, send_bytes(records));
  if (sent_bytes == records.size()) return bytes.size();
  // The caller must keep waiting for the socket, so its bytes count only once all are sent.
  get_backlog().unsent_records = records.substr(sent_bytes);
  backlog_->sealed_bytes = bytes.size();
  return std::size_t{0};
}

}  // namespace waybill
