#include "security/certificates.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <memory>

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
  CHECK(certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) &&
        ASN1_INTEGER_set(X509_get_serialNumber(certificate), is_self_signed ? 1 : 2) &&
        X509_time_adj_ex(X509_getm_notBefore(certificate), -2, 0, nullptr) &&
        X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) &&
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
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  std::vector<Validity> periods;
  while (const Certificate certificate{PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr),
                                       X509_free}) {
    periods.push_back({to_wall_time(X509_get0_notBefore(certificate.get())),
                       to_wall_time(X509_get0_notAfter(certificate.get()))});
  }
  // The end of the input is an error in OpenSSL's queue.
  ERR_clear_error();
  return periods;
}

Result<CertificateSet> generate_certificates(const std::vector<std::string>& host_names) {
  std::vector<std::string> names{"DNS:localhost", "IP:127.0.0.1", "IP:::1"};
  for (const std::string& host_name : host_names) {
    ASSIGN_OR_RETURN(names.emplace_back(), format_alternative_name(host_name));
  }
  const Key authority_key = generate_key();
  const Key node_key = generate_key();
  const Certificate authority = make_certificate(
      "Waybill cluster authority", authority_key.get(), nullptr, authority_key.get(),
      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
       {NID_key_usage, "critical,keyCertSign"}});
  const Certificate node =
      make_certificate("Waybill node", node_key.get(), authority.get(), authority_key.get(),
                       {{NID_basic_constraints, "critical,CA:FALSE"},
                        {NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, "serverAuth,clientAuth"},
                        {NID_subject_alt_name, absl::StrJoin(names, ",")}});
  return CertificateSet{
      capture_pem([&](BIO* output) { return PEM_write_bio_X509(output, authority.get()); }),
      capture_pem([&](BIO* output) { return PEM_write_bio_X509(output, node.get()); }),
      capture_pem([&](BIO* output) {
        return PEM_write_bio_PrivateKey(output, node_key.get(), nullptr, nullptr, 0, nullptr,
                                        nullptr);
      })};
}

}  // namespace waybill::security
