#include "security/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <stringprep.h>

#include <algorithm>
#include <functional>
#include <vector>

namespace waybill::security {
namespace {

constexpr std::size_t max_message_bytes = 4096;
constexpr std::uint32_t min_iteration_count = 4096;
constexpr std::uint32_t max_iteration_count = 1'000'000;

const unsigned char* as_input(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* as_output(std::string& bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

std::string compute_hmac(std::string_view key, std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), as_input(data), data.size(),
             as_output(digest), nullptr) != nullptr);
  return digest;
}

// Requires equal sizes.
std::string compute_xor(std::string left, std::string_view right) {
  std::ranges::transform(left, right, left.begin(), std::bit_xor<char>());
  return left;
}

std::string encode_base64(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

Error make_syntax_error() {
  return make_error(ErrorCode::authentication_failed, "malformed SCRAM message");
}

Result<std::string> decode_base64(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) return make_syntax_error();
  return bytes;
}

// Returns the values of the comma-separated attributes, whose one-letter names must be `names`.
Result<std::vector<std::string>> parse_attributes(std::string_view message,
                                                  std::string_view names) {
  if (message.size() > max_message_bytes) return make_syntax_error();
  std::vector<std::string> values = absl::StrSplit(std::string(message), ',');
  if (values.size() != names.size()) return make_syntax_error();
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (!values[index].starts_with(std::string{names[index], '='})) return make_syntax_error();
    values[index].erase(0, 2);
  }
  return values;
}

Result<std::string> prepare_password(std::string_view password) {
  if (password.empty() || password.size() > max_password_bytes) {
    return make_error(ErrorCode::bad_value, "a password must have 1 to {} bytes",
                      max_password_bytes);
  }
  char* prepared = nullptr;
  if (password.find('\0') != std::string_view::npos ||
      stringprep_profile(std::string(password).c_str(), &prepared, "SASLprep",
                         STRINGPREP_NO_UNASSIGNED) != STRINGPREP_OK) {
    return make_error(ErrorCode::bad_value, "the password has a character that SASLprep prohibits");
  }
  std::string result = prepared;
  std::free(prepared);
  return result;
}

Result<ScramKeys> derive_keys(std::string_view password, std::string_view salt,
                              std::uint32_t iteration_count) {
  ASSIGN_OR_RETURN(const std::string prepared, prepare_password(password));
  std::string salted(SHA256_DIGEST_LENGTH, '\0');
  CHECK(PKCS5_PBKDF2_HMAC(prepared.data(), static_cast<int>(prepared.size()), as_input(salt),
                          static_cast<int>(salt.size()), static_cast<int>(iteration_count),
                          EVP_sha256(), SHA256_DIGEST_LENGTH, as_output(salted)) == 1);
  return ScramKeys{compute_hmac(salted, "Client Key"), compute_hmac(salted, "Server Key")};
}

std::string make_server_final(std::string_view server_key, std::string_view transcript) {
  return "v=" + encode_base64(compute_hmac(server_key, transcript));
}

}  // namespace

std::string compute_sha256(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  CHECK(SHA256(as_input(data), data.size(), as_output(digest)) != nullptr);
  return digest;
}

Result<ScramCredential> derive_credential(std::string_view password, std::string_view salt,
                                          std::uint32_t iteration_count) {
  ASSIGN_OR_RETURN(const ScramKeys keys, derive_keys(password, salt, iteration_count));
  ScramCredential credential;
  credential.set_salt(std::string(salt));
  credential.set_iteration_count(iteration_count);
  credential.set_stored_key(compute_sha256(keys.client_key));
  credential.set_server_key(keys.server_key);
  return credential;
}

ScramCredential make_decoy_credential(std::string_view secret, std::string_view user_name) {
  ScramCredential credential;
  credential.set_salt(compute_hmac(secret, user_name).substr(0, scram_salt_bytes));
  credential.set_iteration_count(scram_iteration_count);
  // No client key has a known SHA-256 digest of all zeros.
  credential.set_stored_key(std::string(SHA256_DIGEST_LENGTH, '\0'));
  return credential;
}

bool are_secrets_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

Result<ScramServer> ScramServer::start(std::string_view client_first) {
  if (!client_first.starts_with("n,,") && !client_first.starts_with("y,,")) {
    return make_error(ErrorCode::authentication_failed,
                      "SCRAM channel binding and authorization identities are not supported");
  }
  ScramServer server;
  server.header_ = client_first.substr(0, 3);
  server.transcript_ = client_first.substr(3);
  ASSIGN_OR_RETURN(const auto values, parse_attributes(server.transcript_, "nr"));
  server.user_name_ = absl::StrReplaceAll(values[0], {{"=2C", ","}, {"=3D", "="}});
  server.nonce_ = values[1];
  return server;
}

std::string ScramServer::make_challenge(const ScramCredential& credential,
                                        std::string_view random_bytes) {
  credential_ = credential;
  nonce_ += encode_base64(random_bytes);
  std::string challenge = fmt::format("r={},s={},i={}", nonce_, encode_base64(credential.salt()),
                                      credential.iteration_count());
  transcript_ += "," + challenge;
  return challenge;
}

Result<std::string> ScramServer::verify_proof(std::string_view client_final) const {
  ASSIGN_OR_RETURN(const auto values, parse_attributes(client_final, "crp"));
  ASSIGN_OR_RETURN(const std::string proof, decode_base64(values[2]));
  if (values[0] != encode_base64(header_) || values[1] != nonce_ ||
      proof.size() != SHA256_DIGEST_LENGTH) {
    return make_syntax_error();
  }
  const std::string transcript = fmt::format("{},c={},r={}", transcript_, values[0], nonce_);
  const std::string client_key =
      compute_xor(proof, compute_hmac(credential_.stored_key(), transcript));
  if (!are_secrets_equal(compute_sha256(client_key), credential_.stored_key())) {
    return make_error(ErrorCode::authentication_failed, "wrong user name or password");
  }
  return make_server_final(credential_.server_key(), transcript);
}

ScramClient::ScramClient(std::string_view user_name, std::string password,
                         std::string_view random_bytes)
    : password_(std::move(password)),
      nonce_(encode_base64(random_bytes)),
      first_message_body_(fmt::format(
          "n={},r={}", absl::StrReplaceAll(std::string(user_name), {{",", "=2C"}, {"=", "=3D"}}),
          nonce_)) {}

Result<std::string> ScramClient::answer_challenge(std::string_view server_first,
                                                  ScramKeyCache& cache) {
  ASSIGN_OR_RETURN(const auto values, parse_attributes(server_first, "rsi"));
  ASSIGN_OR_RETURN(const std::string salt, decode_base64(values[1]));
  std::uint32_t iteration_count = 0;
  if (!values[0].starts_with(nonce_) || !absl::SimpleAtoi(values[2], &iteration_count) ||
      iteration_count < min_iteration_count || iteration_count > max_iteration_count) {
    return make_syntax_error();
  }
  if (cache.iteration_count != iteration_count || cache.salt != salt) {
    ASSIGN_OR_RETURN(ScramKeys derived_keys, derive_keys(password_, salt, iteration_count));
    cache = {salt, iteration_count, std::move(derived_keys)};
  }
  const ScramKeys& keys = cache.keys;
  const std::string message = "c=biws,r=" + values[0];
  const std::string transcript =
      fmt::format("{},{},{}", first_message_body_, server_first, message);
  expected_server_final_ = make_server_final(keys.server_key, transcript);
  const std::string signature = compute_hmac(compute_sha256(keys.client_key), transcript);
  return message + ",p=" + encode_base64(compute_xor(keys.client_key, signature));
}

Status ScramClient::verify_server(std::string_view server_final) const {
  if (!server_final.empty() && are_secrets_equal(server_final, expected_server_final_)) return {};
  return make_error(ErrorCode::authentication_failed, "the server's SCRAM signature is wrong");
}

}  // namespace waybill::security
