#include "runtime/real/name_resolver.h"

#include <gtest/gtest.h>

#include <atomic>

#include "runtime/real/real_runtime.h"

namespace waybill {
namespace {

// Resolves every name to 127.0.0.`last_byte`.
struct FakeNameServer {
  Result<SocketAddress> look_up(const HostAndPort& target) {
    ++query_count;
    if (target.host != "other") is_silent.wait(true);
    return resolve_address({fmt::format("127.0.0.{}", last_byte.load()), target.port}, true);
  }

  std::atomic<bool> is_silent = false;
  std::atomic<int> last_byte = 1;
  std::atomic<int> query_count = 0;
};

TEST(NameResolver, SilentServerDelaysOnlyNewNames) {
  RealRuntime runtime;
  const auto server = std::make_shared<FakeNameServer>();
  NameResolver resolver(runtime, std::bind_front(&FakeNameServer::look_up, server));
  const auto resolve_host = [&](const std::string& host) {
    return runtime.run_task(resolver.resolve({host, 1}))->to_string();
  };
  EXPECT_EQ(resolve_host("known"), "127.0.0.1:1");

  server->is_silent = true;
  server->last_byte = 2;
  for (int attempt = 0; attempt < 20; ++attempt) {
    EXPECT_EQ(resolve_host("known"), "127.0.0.1:1");
    EXPECT_FALSE(runtime.run_task(
        run_with_deadline(runtime, resolver.resolve({"new", 1}), runtime.get_deadline_after(1ms))));
  }
  EXPECT_EQ(resolve_host("other"), "127.0.0.2:1");
  EXPECT_LE(server->query_count, 4);

  server->is_silent = false;
  server->is_silent.notify_all();
  EXPECT_EQ(resolve_host("new"), "127.0.0.2:1");
  while (resolve_host("known") != "127.0.0.2:1") resolve_host("other");
}

}  // namespace
}  // namespace waybill
