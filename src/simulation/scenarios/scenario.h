#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <memory>

#include "messages/catalog_command.h"
#include "messages/config_methods.h"
#include "messages/shard_methods.h"
#include "replication/protocol.h"
#include "simulation/client.h"
#include "simulation/replica_monitor.h"

namespace waybill::simulation {

namespace config_methods = messages::config_methods;
namespace shard_methods = messages::shard_methods;
using checker::Action;
using checker::History;
using checker::Operation;
using checker::Outcome;

// The fixture of the scripted interleavings: three shards, three routers with current maps, and no
// balancer. The collection is sharded by `_id` and holds every key: shard0 owns [MinKey, 6) and
// [6, 12), shard1 owns [12, MaxKey). Router 0 runs the administration commands.
//
// After each test it ends all faults and requires the recovery check and every checker to hold.
class Scenario : public testing::Test {
 protected:
  template <typename T>
  using Pending = std::shared_ptr<std::optional<T>>;
  using Method = std::uint16_t;

  static inline const std::string collection = "shipments";
  // The lower bound of the range that most tests move from shard0, and a key in that range.
  static constexpr Key moved_min = 6;
  static constexpr Key moved_key = 7;
  // A key that stays on shard0.
  static constexpr Key resident_key = 1;
  static constexpr RetryPolicy single_attempt = {.max_attempt_count = 1, .max_time = 2s};

  explicit Scenario(const std::function<void(node::Settings&)>& adjust_settings = {},
                    ClusterVersion initial_cluster_version = newest_cluster_version,
                    int spare_count = 0);
  void SetUp() override;
  void TearDown() override;

  // Runs `task` concurrently with the test's later steps.
  template <typename T>
  Pending<T> start_task(Task<T> task) {
    auto result = std::make_shared<std::optional<T>>();
    tasks_.spawn(store_task_result(std::move(task), result));
    return result;
  }
  template <typename T>
  T finish_task(const Pending<T>& result) {
    wait_until("the task completes", [&] { return result->has_value(); });
    return **result;
  }
  template <typename T>
  T run_task(Task<T> task) {
    return finish_task(start_task(std::move(task)));
  }
  // Throws on timeout, which fails the test.
  void wait_until(const std::string& description, const std::function<bool()>& predicate);
  void wait_for_match(const MessageRule& rule);

  Client& connect_client(std::size_t router_index, RetryPolicy policy = {});
  static Task<Operation> write_key(Client& client, Key key, Action action = Action::append,
                                   WriteOptions options = {});
  static Task<Operation> read_key(Client& client, Key key,
                                  CommandKind kind = CommandKind::primary_read);
  static Task<History> scan_collection(Client& client, ReadOptions options = {});
  // Requires the write to succeed.
  Operation save_event(std::size_t router_index, Key key, Action action = Action::upsert);
  // Returns how often a read through router 0 finds the write's event.
  std::ptrdiff_t count_applications(const Operation& write);
  static bool contains_event(const Operation& read, const Operation& write);
  static std::ptrdiff_t count_documents(const History& reads);

  // A write whose reply router 1 never received. Router 1 is paused, the client has timed out, and
  // its retry is held.
  struct LostReply {
    Client& client;
    Pending<Operation> write;
  };
  LostReply lose_write_reply(Key key, Action action = Action::append);
  // Sends the retry through router 2.
  Operation retry_write(const LostReply& lost);

  Task<CommandResult> move_range(Key min, const std::string& shard);
  // Drops the collection and shards an empty successor, which `shard` owns.
  void recreate_collection(const std::string& shard, const std::string& shard_key = "{'_id': 1}");

  MessageRule& intercept_messages(MessagePattern pattern, MessageAction action,
                                  std::size_t max_match_count = MessageRule::unlimited);
  MessageRule& intercept_requests(Method method, MessageAction action, std::string source = "",
                                  std::string destination = "");
  MessageRule& intercept_replies(Method method, MessageAction action, std::string source = "",
                                 std::string destination = "");
  MessageRule& delay_fence_request();
  // Delays the messages that tell the shards a migration's decision.
  std::vector<MessageRule*> delay_decision(const std::string& destination);
  static bool has_error(const MessageRule& rule, ErrorCode code);
  static bool has_success(const MessageRule& rule);
  template <typename Request, typename Reply>
  static Request parse_request(rpc::Method<Request, Reply> /*method*/, const Message& message) {
    Request request;
    EXPECT_TRUE(request.ParseFromString(message.body));
    return request;
  }
  template <typename Request, typename Reply>
  Result<Reply> send_request(rpc::Method<Request, Reply> method, const Request& request,
                             const std::string& set_name) {
    return run_task(cluster_.get_set_client(set_name).call_primary_idempotent(
        method, request, cluster_.get_client_runtime().get_deadline_after(5s)));
  }
  // Unlike send_request, obtains the ticket that a catalog command needs.
  template <typename Request, typename Reply>
  Task<Result<Reply>> run_catalog_command(rpc::Method<Request, Reply> method, Request request) {
    Runtime& runtime = cluster_.get_client_runtime();
    messages::CatalogCommand command(runtime, cluster_.get_set_client("config"), method,
                                     std::move(request));
    co_return co_await command.call_primary(runtime.get_deadline_after(5s));
  }
  // Sends the rule's first request again, to the current primary of `set_name`.
  template <typename Request, typename Reply>
  Result<Reply> repeat_request(rpc::Method<Request, Reply> method, const MessageRule& rule,
                               const std::string& set_name) {
    return send_request(method, parse_request(method, rule.get_matches().at(0)), set_name);
  }

  Process& wait_for_primary(const std::string& set_name, const Process* excluded = nullptr);
  // Waits for a primary, and accepts the loss if the set asks for that.
  void elect_with_consent(const std::string& set_name);
  // Returns the members other than the primary.
  std::vector<Process*> get_followers(const std::string& set_name);
  void transfer_leadership(Process& successor);
  void disconnect_hosts(const std::string& first, const std::string& second);
  void isolate_from_set(const Process& member);
  void wait_for_convergence();

  simulated_runtime::World world_;
  simulated_runtime::Fabric& fabric_ = world_.get_fabric();
  Recorder recorder_{world_};
  Cluster cluster_;

 private:
  template <typename T>
  static Task<> store_task_result(Task<T> task, Pending<T> result) {
    result->emplace(co_await task);
  }

  ReplicaMonitor monitor_{cluster_, recorder_};
  std::deque<Client> clients_;
  std::deque<MessageRule> rules_;
  TaskGroup tasks_{cluster_.get_client_runtime()};
};

}  // namespace waybill::simulation
