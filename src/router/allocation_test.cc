// Counts a router's allocations per point command. The router has real sockets and a thread of its
// own, so the counts include its event loop and nothing of its peers.

#include <gtest/gtest.h>

#include <atomic>
#include <cstdlib>
#include <future>
#include <new>
#include <thread>

#include "document/builder.h"
#include "router/testing/scripted_cluster.h"
#include "runtime/real/real_runtime.h"

namespace {

thread_local bool is_router_thread = false;
std::atomic<std::uint64_t> allocation_count = 0;

}  // namespace

// These replace the allocation functions of the whole test program.
void* operator new(std::size_t byte_count) {
  if (is_router_thread) ++allocation_count;
  void* memory = std::malloc(std::max<std::size_t>(byte_count, 1));
  if (memory == nullptr) std::abort();
  return memory;
}
void* operator new(std::size_t byte_count, const std::nothrow_t& /*tag*/) noexcept {
  return operator new(byte_count);
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*byte_count*/) noexcept { std::free(memory); }

namespace waybill::router {
namespace {

using testing::ScriptedCluster;

// Longer than the inline capacity of a std::string.
constexpr const char* key_filter = "{'_id': 'a tracking number of many bytes'}";
constexpr const char* session =
    "'lsid': {'id': {'$binary': {'base64': 'AAAAAAAAAAAAAAAAAAAAAA==', 'subType': '04'}}}";

class AllocationTest : public ::testing::Test {
 protected:
  AllocationTest() {
    CHECK(config_.listen("127.0.0.1:0").ok() && shard_.listen("127.0.0.1:0").ok());
    register_script(config_, messages::config_methods::list_shards, [this](const auto& request) {
      messages::ListShardsReply reply = ScriptedCluster::make_shard_list(request);
      reply.mutable_shards(1)->mutable_members(0)->set_address(format_address(shard_.get_port()));
      return reply;
    });
    register_script(config_, messages::config_methods::get_routing,
                    ScriptedCluster::make_routing_reply);
    register_script(shard_, messages::shard_methods::write_documents,
                    ScriptedCluster::make_write_reply);
    register_script(shard_, messages::shard_methods::get_documents, [](const auto& /*request*/) {
      messages::GetReply reply;
      reply.add_documents(document::Builder().append_string("a", std::string(2000, 'a')).finish());
      return reply;
    });
    std::promise<std::uint16_t> port;
    router_thread_ = std::jthread([&](const std::stop_token& stop) { run_router(port, stop); });
    client_.emplace(runtime_, format_address(port.get_future().get()));
  }

  // Returns the mean, which includes a few requests that the router sends in the background.
  double count_allocations(const std::string& fields) {
    constexpr int command_count = 500;
    const std::string command =
        document::make_document(fmt::format("{{{}, {}, '$db': 'tracking'}}", fields, session));
    const auto run_commands = [&] {
      for (int index = 0; index < command_count; ++index) {
        const std::string_view reply =
            *runtime_.run_task(client_->run_command(command, no_deadline));
        CHECK(DocumentView(reply).get("ok").is_truthy(), "{}",
              document::to_json(DocumentView(reply)));
      }
    };
    run_commands();
    const std::uint64_t initial_count = allocation_count;
    run_commands();
    return static_cast<double>(allocation_count - initial_count) / command_count;
  }

 private:
  using DocumentView = document::DocumentView;

  static std::string format_address(std::uint16_t port) {
    return fmt::format("127.0.0.1:{}", port);
  }

  template <typename Reply>
  static Task<Result<Reply>> return_reply(Reply reply) {
    co_return reply;
  }

  template <typename Request, typename Reply, typename Script>
  static void register_script(rpc::Server& server, rpc::Method<Request, Reply> method,
                              Script script) {
    server.register_handler(method,
                            [script](Request&& request) { return return_reply(script(request)); });
  }

  static Task<> wait_for_stop(Runtime& runtime, std::stop_token stop) {
    while (!stop.stop_requested()) co_await sleep_for(runtime, 10ms);
  }

  void run_router(std::promise<std::uint16_t>& port, const std::stop_token& stop) {
    RealRuntime runtime({.log_level = LogLevel::error});
    replication::ReplicaSet config_set = ScriptedCluster::make_config_set();
    config_set.mutable_members(0)->set_address(format_address(config_.get_port()));
    Router router(runtime, {"cluster", "router", ""}, std::move(config_set), {});
    CHECK(router.start("127.0.0.1:0").ok());
    is_router_thread = true;
    port.set_value(router.get_port());
    runtime.run_task(wait_for_stop(runtime, stop));
  }

  RealRuntime runtime_;
  rpc::Server config_{runtime_, {"cluster", "config", "config"}};
  rpc::Server shard_{runtime_, {"cluster", "shard2", "shard2"}};
  std::optional<wire::Client> client_;
  std::jthread router_thread_;
};

TEST_F(AllocationTest, PointReadAllocatesNothing) {
  EXPECT_LT(
      count_allocations(fmt::format("'find': 'shipments', 'filter': {}, 'limit': 1", key_filter)),
      0.9);
}

TEST_F(AllocationTest, PointUpdateAllocatesOnlyItsSession) {
  EXPECT_LT(
      count_allocations(fmt::format(
          "'update': 'shipments', 'updates': [{{'q': {}, 'u': {{'$push': {{'scans': 1}}}}}}], "
          "'txnNumber': 1",
          key_filter)),
      1.9);
}

TEST_F(AllocationTest, InsertAllocatesOnlyItsSessionAndKey) {
  EXPECT_LT(count_allocations(fmt::format(
                "'insert': 'shipments', 'documents': [{}], 'txnNumber': 1", key_filter)),
            3.9);
}

}  // namespace
}  // namespace waybill::router
