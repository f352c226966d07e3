#include "security/scram.h"

#include <gtest/gtest.h>

namespace waybill::security {
namespace {

constexpr std::string_view random_bytes = "0123456789abcdef";

Status run_conversation(const ScramCredential& credential, const std::string& password,
                        ScramKeyCache& cache) {
  ScramClient client("depot,=1", password, random_bytes);
  ASSIGN_OR_RETURN(ScramServer server, ScramServer::start(client.get_first_message()));
  EXPECT_EQ(server.get_user_name(), "depot,=1");
  ASSIGN_OR_RETURN(const std::string proof,
                   client.answer_challenge(server.make_challenge(credential, random_bytes), cache));
  ASSIGN_OR_RETURN(const std::string signature, server.verify_proof(proof));
  return client.verify_server(signature);
}

Status run_conversation(const ScramCredential& credential, const std::string& password) {
  ScramKeyCache cache;
  return run_conversation(credential, password, cache);
}

TEST(Scram, ReusesCachedKeysUntilTheSaltChanges) {
  ScramKeyCache cache;
  const ScramCredential credential = *derive_credential("secret", "salt");
  ASSERT_TRUE(run_conversation(credential, "secret", cache).ok());
  EXPECT_TRUE(run_conversation(credential, "unused", cache).ok());
  EXPECT_TRUE(run_conversation(*derive_credential("secret", "new salt"), "secret", cache).ok());
}

TEST(Scram, AcceptsOnlyTheRightPassword) {
  const ScramCredential credential = *derive_credential("secret", "salt");
  EXPECT_TRUE(run_conversation(credential, "secret").ok());
  EXPECT_EQ(run_conversation(credential, "Secret").error().code, ErrorCode::authentication_failed);
  EXPECT_FALSE(run_conversation(make_decoy_credential("key", "name"), "secret").ok());
}

TEST(Scram, NormalizesPasswordsWithSaslPrep) {
  EXPECT_TRUE(run_conversation(*derive_credential("I\u00adX", "salt"), "\u2168").ok());
  EXPECT_FALSE(derive_credential("bell\a", "salt").ok());
  EXPECT_FALSE(derive_credential("", "salt").ok());
}

TEST(Scram, RefusesAProofFromAnotherConversation) {
  const ScramCredential credential = *derive_credential("secret", "salt");
  ScramClient client("user", "secret", random_bytes);
  ScramServer first = *ScramServer::start(client.get_first_message());
  ScramServer second = first;
  ScramKeyCache cache;
  const std::string proof =
      *client.answer_challenge(first.make_challenge(credential, "first"), cache);
  second.make_challenge(credential, "second");
  EXPECT_TRUE(first.verify_proof(proof).ok());
  EXPECT_FALSE(second.verify_proof(proof).ok());
}

TEST(Scram, RefusesMalformedFirstMessages) {
  for (const char* message : {"", "n,,", "n,,n=user", "p=tls-unique,,n=a,r=b", "n,a=b,n=a,r=b"}) {
    EXPECT_FALSE(ScramServer::start(message).ok()) << message;
  }
}

}  // namespace
}  // namespace waybill::security
