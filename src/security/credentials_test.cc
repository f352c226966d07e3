#include "security/credentials.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "base/bytes.h"
#include "runtime/buffered_stream.h"
#include "runtime/real/real_runtime.h"
#include "security/user.h"

namespace waybill::security {
namespace {

class CredentialsTest : public testing::Test {
 protected:
  ~CredentialsTest() override { std::filesystem::remove_all(directory); }

  Credentials make_credentials(const std::string& name) {
    EXPECT_TRUE(generate_credentials(runtime, directory + name, {"router.example"}).ok());
    return *load_credentials(runtime, directory + name);
  }

  Task<> echo_payload(std::unique_ptr<Stream> accepted) {
    BufferedStream stream(runtime, std::move(accepted));
    const Status status = co_await stream.read_at_least(payload.size());
    if (!status.ok()) co_return;
    stream.write(stream.get_input());
    static_cast<void>(co_await stream.wait_until_sent());
  }

  // Connects as `client_channel` to a listener of `server_channel`; true if the payload returns.
  bool exchange_payload(Channel server_channel, const TlsFiles& server_files,
                        Channel client_channel, const TlsFiles& client_files) {
    TaskGroup tasks(runtime);
    EXPECT_TRUE(runtime.enable_tls(server_channel, server_files).ok());
    if (client_channel != Channel::plain) {
      EXPECT_TRUE(runtime.enable_tls(client_channel, client_files).ok());
    }
    const auto listener = *runtime.get_network().listen(
        "127.0.0.1:0", server_channel, [&](std::unique_ptr<Stream> stream) {
          tasks.spawn_inline(echo_payload(std::move(stream)));
        });
    const std::string address = fmt::format("localhost:{}", listener->get_port());
    BufferedStream stream(runtime, runtime.get_network().connect(address, client_channel));
    stream.write(payload);
    return runtime.run_task(stream.read_at_least(payload.size())).ok() &&
           stream.get_input() == payload;
  }

  RealRuntime runtime;
  std::string directory = testing::TempDir() + to_hex(generate_random_bytes(runtime, 8)) + "/";
  std::string payload = generate_random_bytes(runtime, 8 * mebibyte);
};

TEST_F(CredentialsTest, NodesAcceptOnlyTheirOwnCluster) {
  using enum Channel;
  const TlsFiles own = make_credentials("own").internal_tls;
  TlsFiles foreign = make_credentials("foreign").internal_tls;
  foreign.authority_file = own.authority_file;
  EXPECT_TRUE(exchange_payload(internal, own, internal, own));
  EXPECT_FALSE(exchange_payload(internal, own, client, foreign));
  EXPECT_FALSE(exchange_payload(internal, own, client, {.authority_file = own.authority_file}));
  EXPECT_FALSE(exchange_payload(internal, own, plain, {}));
}

TEST_F(CredentialsTest, ClientsVerifyTheServer) {
  const TlsFiles own = make_credentials("own").client_tls;
  TlsFiles distrusting = own;
  distrusting.authority_file = make_credentials("foreign").client_tls.authority_file;
  EXPECT_TRUE(exchange_payload(Channel::client, own, Channel::client, own));
  EXPECT_FALSE(exchange_payload(Channel::client, own, Channel::client, distrusting));
}

TEST_F(CredentialsTest, NoNodeAcceptsTheMonitoringCertificate) {
  using enum Channel;
  const TlsFiles own = make_credentials("own").internal_tls;
  ASSERT_TRUE(issue_credentials(runtime, directory + "own", directory + "reader", {}, true).ok());
  const Credentials reader = *load_credentials(runtime, directory + "reader");
  EXPECT_TRUE(verify_credentials(runtime.get_file_system(), reader).ok());
  EXPECT_NE(reader.client_tls.certificate_file, reader.internal_tls.certificate_file);
  EXPECT_TRUE(exchange_payload(internal, own, client, reader.internal_tls));
  EXPECT_FALSE(exchange_payload(internal, own, client, reader.client_tls));
  EXPECT_FALSE(exchange_payload(client, reader.client_tls, internal, own));
}

TEST_F(CredentialsTest, RefusesAClientCertificateThatNoServerCanPresent) {
  make_credentials("own");
  ASSERT_TRUE(issue_credentials(runtime, directory + "own", directory + "reader", {}, true).ok());
  std::filesystem::copy_file(directory + "reader/node.pem", directory + "own/client.pem");
  std::filesystem::copy_file(directory + "reader/node-key.pem", directory + "own/client-key.pem");
  const Credentials credentials = *load_credentials(runtime, directory + "own");
  EXPECT_FALSE(verify_credentials(runtime.get_file_system(), credentials).ok());
}

TEST_F(CredentialsTest, IssuesNothingFromADirectoryWithAnExposedSecret) {
  make_credentials("own");
  std::filesystem::permissions(directory + "own", std::filesystem::perms{0755});
  std::filesystem::permissions(directory + "own/monitoring-token", std::filesystem::perms{0644});
  EXPECT_FALSE(issue_credentials(runtime, directory + "own", directory + "host", {}, false).ok());
}

TEST_F(CredentialsTest, RefusesToOverwriteAndRefusesBadHosts) {
  const Credentials credentials = make_credentials("own");
  EXPECT_TRUE(has_privilege(credentials.root_user, Privilege::user_admin, "any"));
  EXPECT_EQ(generate_credentials(runtime, directory + "own", {}).error().code,
            ErrorCode::already_initialized);
  EXPECT_EQ(generate_credentials(runtime, directory + "new", {"a,DNS:b"}).error().code,
            ErrorCode::bad_value);
}

TEST_F(CredentialsTest, RefusesSecretsThatOtherUsersCanAccess) {
  using std::filesystem::permissions;
  using std::filesystem::perms;
  make_credentials("/shared");
  const std::string path = directory + "/shared";
  std::filesystem::copy_file(path + "/node-key.pem", path + "/client-key.pem");
  permissions(path + "/authority.pem", perms{0644});
  for (const char* name :
       {"/node-key.pem", "/client-key.pem", "/root-user", "/root-password", "/monitoring-token"}) {
    for (const int mode : {0604, 0602, 0620}) {
      permissions(path + name, perms(mode));
      permissions(path, perms{0700});
      EXPECT_TRUE(load_credentials(runtime, path).ok()) << name;
      permissions(path, perms{0755});
      const Result<Credentials> credentials = load_credentials(runtime, path);
      ASSERT_FALSE(credentials.ok()) << name;
      EXPECT_TRUE(credentials.error().message.ends_with("chmod 600 " + path + name));
    }
    permissions(path + name, perms{0600});
  }
  EXPECT_TRUE(load_credentials(runtime, path).ok());
}

}  // namespace
}  // namespace waybill::security
