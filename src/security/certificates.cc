#include "security/certificates.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <memory>

#include "runtime/real/tls.h"

namespace waybill::security {
namespace {

constexpr int validity_days = 3653;

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

Key generate_key() {
  Key key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  CHECK(key != nullptr);
  return key;
}

struct Extension {
  int id;
  std::string value;
};

// Without an `issuer`, the certificate is self-signed.
Certificate make_certificate(const char* common_name, EVP_PKEY* key, X509* issuer,
                             EVP_PKEY* issuer_key, std::vector<Extension> extensions) {
  Certificate result(X509_new(), X509_free);
  X509* certificate = result.get();
  const bool is_self_signed = issuer == nullptr;
  if (is_self_signed) issuer = certificate;
  std::uint64_t serial_number = 0;
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&serial_number), sizeof(serial_number)) == 1);
  CHECK(certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) &&
        ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number | 1) &&
        X509_time_adj_ex(X509_getm_notBefore(certificate), -2, 0, nullptr) &&
        X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) &&
        (is_self_signed || X509_set1_notAfter(certificate, X509_get0_notAfter(issuer))) &&
        X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                   reinterpret_cast<const unsigned char*>(common_name), -1, -1,
                                   0) &&
        X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
        X509_set_pubkey(certificate, key));
  extensions.push_back({NID_subject_key_identifier, "hash"});
  extensions.push_back({NID_authority_key_identifier, "keyid:always"});
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str());
    CHECK(extension != nullptr && X509_add_ext(certificate, extension, -1), "value={}", value);
    X509_EXTENSION_free(extension);
  }
  CHECK(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
  return result;
}

// Returns what `write` prints to a BIO.
std::string capture_pem(auto write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> output(BIO_new(BIO_s_mem()), BIO_free);
  CHECK(write(output.get()) == 1);
  char* data = nullptr;
  const auto size = BIO_get_mem_data(output.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

KeyPair encode_key_pair(X509* certificate, EVP_PKEY* key) {
  return {capture_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); }),
          capture_pem([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

std::unique_ptr<BIO, decltype(&BIO_free)> open_text(std::string_view text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

std::vector<Certificate> parse_certificates(std::string_view pem) {
  const auto input = open_text(pem);
  std::vector<Certificate> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr))
    certificates.emplace_back(certificate, X509_free);
  // The end of the input is an error in OpenSSL's queue.
  ERR_clear_error();
  return certificates;
}

Result<KeyPair> issue_certificate(const KeyPair& authority, const char* common_name,
                                  std::vector<Extension> extensions) {
  const Key authority_key(
      PEM_read_bio_PrivateKey(open_text(authority.key).get(), nullptr, nullptr, nullptr),
      EVP_PKEY_free);
  // During a rotation the file lists several authorities.
  const std::vector<Certificate> authorities = parse_certificates(authority.certificate);
  const auto issuer = std::ranges::find_if(authorities, [&](const Certificate& candidate) {
    return authority_key && X509_check_private_key(candidate.get(), authority_key.get()) == 1;
  });
  ERR_clear_error();
  if (issuer == authorities.end())
    return make_error(ErrorCode::bad_value, "authority-key.pem is not the key of authority.pem");
  extensions.push_back({NID_basic_constraints, "critical,CA:FALSE"});
  extensions.push_back({NID_key_usage, "critical,digitalSignature"});
  const Key key = generate_key();
  const Certificate certificate = make_certificate(common_name, key.get(), issuer->get(),
                                                   authority_key.get(), std::move(extensions));
  return encode_key_pair(certificate.get(), key.get());
}

Result<std::string> format_alternative_name(const std::string& host_name) {
  if (ASN1_OCTET_STRING* address = a2i_IPADDRESS(host_name.c_str())) {
    ASN1_OCTET_STRING_free(address);
    return "IP:" + host_name;
  }
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view(".-_*").find(character) != std::string_view::npos;
  };
  if (host_name.empty() || !std::ranges::all_of(host_name, is_name_character)) {
    return make_error(ErrorCode::bad_value, "host \"{}\" is neither a DNS name nor an IP address",
                      host_name);
  }
  return "DNS:" + host_name;
}

Result<Extension> make_names_extension(const std::vector<std::string>& host_names) {
  std::vector<std::string> names{"DNS:localhost", "IP:127.0.0.1", "IP:::1"};
  for (const std::string& host_name : host_names) {
    ASSIGN_OR_RETURN(names.emplace_back(), format_alternative_name(host_name));
  }
  return Extension{NID_subject_alt_name, absl::StrJoin(names, ",")};
}

int get_purpose(TlsRole role) {
  return role == TlsRole::server ? X509_PURPOSE_SSL_SERVER : X509_PURPOSE_SSL_CLIENT;
}

// Saturates, because "no expiry" is written as the year 9999, which nanoseconds cannot hold.
WallTime to_wall_time(const ASN1_TIME* time) {
  constexpr std::time_t max_seconds = Duration::max() / 1s;
  std::tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  return WallTime(std::clamp<std::time_t>(timegm(&fields), 0, max_seconds) * 1s);
}

}  // namespace

Status check_validity(const Validity& validity, WallTime now) {
  if (validity.start <= now && now <= validity.end) return {};
  const auto format_time = [](WallTime time) {
    return fmt::format("{:%F %T} UTC", fmt::gmtime(std::time_t{time.time_since_epoch() / 1s}));
  };
  return make_error(ErrorCode::bad_value,
                    "a certificate in credentials_directory {}: the period is {} to {}, and this "
                    "host's time is {}",
                    now < validity.start ? "is not yet valid" : "has expired",
                    format_time(validity.start), format_time(validity.end), format_time(now));
}

std::vector<Validity> list_validity_periods(std::string_view pem) {
  std::vector<Validity> periods;
  for (const Certificate& certificate : parse_certificates(pem)) {
    periods.push_back({to_wall_time(X509_get0_notBefore(certificate.get())),
                       to_wall_time(X509_get0_notAfter(certificate.get()))});
  }
  return periods;
}

KeyPair generate_authority() {
  const Key key = generate_key();
  const Certificate certificate =
      make_certificate("Waybill cluster authority", key.get(), nullptr, key.get(),
                       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                        {NID_key_usage, "critical,keyCertSign"}});
  return encode_key_pair(certificate.get(), key.get());
}

Result<KeyPair> issue_node_certificate(const KeyPair& authority,
                                       const std::vector<std::string>& host_names) {
  ASSIGN_OR_RETURN(const Extension names, make_names_extension(host_names));
  return issue_certificate(authority, "Waybill node",
                           {{NID_ext_key_usage, "serverAuth,clientAuth"}, names});
}

Result<KeyPair> issue_monitoring_certificate(const KeyPair& authority,
                                             const std::vector<std::string>& host_names) {
  ASSIGN_OR_RETURN(const Extension names, make_names_extension(host_names));
  return issue_certificate(authority, read_only_common_name,
                           {{NID_ext_key_usage, "serverAuth"}, names});
}

Result<KeyPair> issue_read_only_certificate(const KeyPair& authority) {
  return issue_certificate(authority, read_only_common_name, {{NID_ext_key_usage, "clientAuth"}});
}

bool is_read_only(std::string_view certificate_pem) {
  const std::vector<Certificate> chain = parse_certificates(certificate_pem);
  return !chain.empty() && is_read_only_certificate(*chain.front());
}

bool is_role_permitted(std::string_view chain_pem, TlsRole role) {
  const std::vector<Certificate> chain = parse_certificates(chain_pem);
  return !chain.empty() && X509_check_purpose(chain.front().get(), get_purpose(role), 0) == 1;
}

Status verify_certificate(std::string_view chain_pem, std::string_view authorities_pem,
                          TlsRole role) {
  const std::vector<Certificate> chain = parse_certificates(chain_pem);
  if (chain.empty()) return make_error(ErrorCode::bad_value, "the file has no certificate");
  const std::unique_ptr<X509_STORE, decltype(&X509_STORE_free)> store(X509_STORE_new(),
                                                                      X509_STORE_free);
  for (const Certificate& authority : parse_certificates(authorities_pem))
    CHECK(X509_STORE_add_cert(store.get(), authority.get()) == 1);
  const std::unique_ptr<STACK_OF(X509), void (*)(STACK_OF(X509)*)> intermediates(
      sk_X509_new_null(), [](STACK_OF(X509) * stack) { sk_X509_free(stack); });
  for (const Certificate& certificate : chain)
    CHECK(sk_X509_push(intermediates.get(), certificate.get()) > 0);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> context(
      X509_STORE_CTX_new(), X509_STORE_CTX_free);
  CHECK(X509_STORE_CTX_init(context.get(), store.get(), chain.front().get(), intermediates.get()) ==
        1);
  CHECK(X509_STORE_CTX_set_purpose(context.get(), get_purpose(role)) == 1);
  if (X509_verify_cert(context.get()) == 1) return {};
  ERR_clear_error();
  return make_error(ErrorCode::bad_value, "{}",
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get())));
}

}  // namespace waybill::security
