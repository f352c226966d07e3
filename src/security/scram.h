#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "security/user.pb.h"

// SCRAM-SHA-256 (RFC 5802 and RFC 7677) without channel binding.
namespace waybill::security {

inline constexpr std::string_view scram_mechanism = "SCRAM-SHA-256";
inline constexpr std::uint32_t scram_iteration_count = 15'000;
inline constexpr std::size_t scram_salt_bytes = 28;
inline constexpr std::size_t max_password_bytes = 1024;

// Takes a few milliseconds. Fails if SASLprep refuses `password`, or if it is empty or too long.
Result<ScramCredential> derive_credential(std::string_view password, std::string_view salt,
                                          std::uint32_t iteration_count = scram_iteration_count);

// Returns a credential that no password matches, with a salt that depends only on `secret` and
// `user_name`. Using it for an unknown user hides which users exist.
ScramCredential make_decoy_credential(std::string_view secret, std::string_view user_name);

std::string compute_sha256(std::string_view data);

// Compares in time that does not depend on the content.
bool are_secrets_equal(std::string_view left, std::string_view right);

class ScramServer {
 public:
  // Parses the client's first message.
  static Result<ScramServer> start(std::string_view client_first);

  const std::string& get_user_name() const { return user_name_; }
  // Returns the server's first message. `random_bytes` has at least 16 unpredictable bytes.
  std::string make_challenge(const ScramCredential& credential, std::string_view random_bytes);
  // Verifies the client's final message and returns the server's. Requires make_challenge.
  Result<std::string> verify_proof(std::string_view client_final) const;

 private:
  ScramServer() = default;

  std::string user_name_;
  std::string header_;
  std::string nonce_;
  std::string transcript_;
  ScramCredential credential_;
};

struct ScramKeys {
  std::string client_key;
  std::string server_key;
};

// The keys that one password last gave, so that a client that reconnects does not derive them
// again.
struct ScramKeyCache {
  std::string salt;
  std::uint32_t iteration_count = 0;
  ScramKeys keys;
};

class ScramClient {
 public:
  // `random_bytes` has at least 16 unpredictable bytes.
  ScramClient(std::string_view user_name, std::string password, std::string_view random_bytes);

  std::string get_first_message() const { return "n,," + first_message_body_; }
  // Returns the client's final message. Takes a few milliseconds unless `cache` has the keys.
  Result<std::string> answer_challenge(std::string_view server_first, ScramKeyCache& cache);
  Status verify_server(std::string_view server_final) const;

 private:
  std::string password_;
  std::string nonce_;
  std::string first_message_body_;
  std::string expected_server_final_;
};

}  // namespace waybill::security
