// What clients receive while a shard or the router has less CPU time than their commands need.

#include <gtest/gtest.h>

#include <map>

#include "router/testing/scripted_cluster.h"

namespace waybill::router {
namespace {

constexpr int success_code = 0;
constexpr int overload_code = 462;
// Stands for a command without a reply.
constexpr int timeout_code = -1;
// The first shard serves 1,000 reads a second.
constexpr Duration read_cost = 1ms;
constexpr const char* first_shard_read = "{'find': 'parcels', 'filter': {'_id': 1}, '$db': 'test'}";
constexpr const char* second_shard_read =
    "{'find': 'parcels', 'filter': {'_id': 200}, '$db': 'test'}";
constexpr const char* single_write =
    "{'insert': 'parcels', 'documents': [{'_id': 1}], '$db': 'test'}";

class RouterAdmissionTest : public ::testing::Test {
 protected:
  explicit RouterAdmissionTest(Options options = {}) : cluster_(std::move(options)) {
    cluster_.runtime.get_host().cpu_costs.per_resumption = 1us;
    cluster_.write_documents = [this](const messages::WriteRequest& request) {
      written_count_ += request.statements_size();
      return testing::ScriptedCluster::make_write_reply(request);
    };
    cluster_.run_command("{'find': 'parcels', 'filter': {'_id': 1}}");
  }

  void set_read_cost() {
    cluster_.get_documents = [this, answer = cluster_.get_documents](const auto& request) {
      should_yield(cluster_.runtime, read_cost / 1us);
      return answer(request);
    };
  }

  void overload_first_shard() { overload_shard(first_shard_read); }

  void overload_shard(const char* read) {
    set_read_cost();
    tasks_.spawn(send_commands(read, read_cost / 3, no_limit));
    cluster_.world.run_for(1500ms);
    reply_counts_.clear();
  }

  Task<> send_commands(const char* command, Duration interval, int count) {
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    for (int index = 0; index < count; ++index) {
      co_await sleep_until(runtime_, start_time + index * interval);
      tasks_.spawn(send_command(command));
    }
  }

  Task<> send_command(const char* command) {
    wire::Client client(runtime_, testing::ScriptedCluster::router_address);
    const std::string body = document::make_document(command);
    const Result<std::string_view> reply = co_await client.run_command(body, no_deadline);
    const document::ValueView code = document::DocumentView(*reply).get("code");
    ++reply_counts_[command][code.to_exact_int64().value_or(success_code)];
  }

  // Repeats first_shard_read without a pause, also after a refusal or a timeout.
  Task<> run_closed_loop(Duration timeout) {
    wire::Client client(runtime_, testing::ScriptedCluster::router_address);
    const std::string body = document::make_document(first_shard_read);
    while (true) {
      const Result<std::string_view> reply =
          co_await client.run_command(body, runtime_.get_deadline_after(timeout));
      if (!reply.ok()) {
        ++reply_counts_[first_shard_read][timeout_code];
        continue;
      }
      const document::ValueView code = document::DocumentView(*reply).get("code");
      ++reply_counts_[first_shard_read][code.to_exact_int64().value_or(success_code)];
    }
  }

  void start_closed_loops(int count, Duration timeout = 10s) {
    set_read_cost();
    for (int index = 0; index < count; ++index) tasks_.spawn(run_closed_loop(timeout));
    cluster_.world.run_for(4s);
    reply_counts_.clear();
  }

  // Returns the number of replies by error code.
  std::map<std::int64_t, int> run_commands(const char* command, int count) {
    tasks_.spawn(send_commands(command, 10ms, count));
    cluster_.world.run_for(2s);
    return reply_counts_[command];
  }

  static constexpr int no_limit = std::numeric_limits<int>::max();

  testing::ScriptedCluster cluster_;
  simulated_runtime::SimulatedRuntime runtime_{cluster_.world, "clients"};
  int written_count_ = 0;
  std::map<std::string, std::map<std::int64_t, int>> reply_counts_;
  TaskGroup tasks_{runtime_};
};

TEST_F(RouterAdmissionTest, ShardKeepsItsGoodputAndRefusedWritesAreNotApplied) {
  overload_first_shard();
  std::map<std::int64_t, int> counts = run_commands(single_write, 100);
  EXPECT_GT(counts[overload_code], 40);
  EXPECT_EQ(counts[success_code] + counts[overload_code], 100);
  EXPECT_EQ(written_count_, counts[success_code]);
  EXPECT_GT(reply_counts_[first_shard_read][success_code], 1800);
  EXPECT_GT(reply_counts_[first_shard_read][overload_code], 3600);
}

TEST_F(RouterAdmissionTest, BulkWorkAndOtherShardsAreNotShed) {
  overload_first_shard();
  for (const char* command :
       {"{'insert': 'parcels', 'documents': [{'_id': 1}, {'_id': 2}], '$db': 'test'}",
        "{'delete': 'parcels', 'deletes': [{'q': {'hub': 1}, 'limit': 0}], '$db': 'test'}",
        "{'find': 'parcels', '$db': 'test'}",
        "{'insert': 'parcels', 'documents': [{'_id': 200}], '$db': 'test'}"}) {
    EXPECT_EQ(run_commands(command, 30)[success_code], 30) << command;
  }
}

TEST_F(RouterAdmissionTest, LastDocumentOfAnUnorderedLoadIsNotShed) {
  overload_first_shard();
  const char* command =
      "{'insert': 'parcels', 'documents': [{'_id': 1}], 'ordered': false, '$db': 'test'}";
  EXPECT_EQ(run_commands(command, 30)[success_code], 30);
}

TEST_F(RouterAdmissionTest, CountWithoutAFilterIsNotShed) {
  overload_first_shard();
  EXPECT_EQ(run_commands("{'count': 'parcels', '$db': 'test'}", 30)[success_code], 30);
}

TEST_F(RouterAdmissionTest, ReadOfSeveralShardsIsShedByTheLeastShare) {
  overload_first_shard();
  const char* command = "{'find': 'parcels', 'filter': {'hub': 1}, '$db': 'test'}";
  EXPECT_GT(run_commands(command, 100)[overload_code], 40);
}

TEST_F(RouterAdmissionTest, WriteWithoutAShardKeyIsShedByTheLeastShare) {
  overload_shard(second_shard_read);
  std::map<std::int64_t, int> counts = run_commands(
      "{'delete': 'parcels', 'deletes': [{'q': {'hub': 1}, 'limit': 1}], '$db': 'test'}", 100);
  EXPECT_GT(counts[overload_code], 40);
  EXPECT_EQ(written_count_, counts[success_code]);
  const auto count_shed_commands = [this](const char* label) {
    auto& metrics = cluster_.router_runtime.get_metrics();
    return metrics.get_counter("waybill_shed_commands_total", "", label).get_value();
  };
  EXPECT_EQ(count_shed_commands(R"(shard="shard1")"), 0);
  EXPECT_GT(count_shed_commands(R"(shard="shard2")"), 40);
}

TEST_F(RouterAdmissionTest, BatchBecomesBulkWorkAtItsSecondShard) {
  overload_shard(second_shard_read);
  int bulk_count = 0;
  cluster_.write_documents = [&](const messages::WriteRequest& request) {
    bulk_count += get_work_class(cluster_.runtime) == WorkClass::bulk ? 1 : 0;
    return testing::ScriptedCluster::make_write_reply(request);
  };
  const char* command =
      "{'insert': 'parcels', 'documents': [{'_id': 1}, {'_id': 200}], '$db': 'test'}";
  EXPECT_EQ(run_commands(command, 100)[success_code], 100);
  EXPECT_GT(bulk_count, 40);
}

TEST_F(RouterAdmissionTest, RefusalsMayUseTheRouterWhileNoOtherShardHasCommands) {
  cluster_.router_runtime.get_host().cpu_costs.per_resumption = 20us;
  start_closed_loops(1000);
  const Duration initial_cpu_time = cluster_.router_runtime.get_cpu_time();
  cluster_.world.run_for(2s);
  EXPECT_GT(cluster_.router_runtime.get_cpu_time() - initial_cpu_time, 1700ms);
  EXPECT_GT(reply_counts_[first_shard_read][success_code], 1800);
}

TEST_F(RouterAdmissionTest, RefusalsLeaveTheRouterTimeForOtherClients) {
  cluster_.router_runtime.get_host().cpu_costs.per_resumption = 20us;
  tasks_.spawn(send_commands(second_shard_read, 50ms, no_limit));
  start_closed_loops(1000);
  const Duration initial_cpu_time = cluster_.router_runtime.get_cpu_time();
  cluster_.world.run_for(2s);
  EXPECT_LT(cluster_.router_runtime.get_cpu_time() - initial_cpu_time, 1600ms);
  EXPECT_GT(reply_counts_[first_shard_read][success_code], 1800);
  EXPECT_GT(reply_counts_[first_shard_read][overload_code], 2000);

  // This client is on another host, so its refusals do not wait behind those of the closed loops.
  int refusal_count = 0;
  for (int index = 0; index < 50; ++index) {
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    const std::string reply = cluster_.run_command("{'find': 'parcels', 'filter': {'_id': 1}}");
    if (document::DocumentView(reply).get("code").is_missing()) continue;
    refusal_count += runtime_.get_monotonic_time() - start_time < 15ms ? 1 : 0;
  }
  EXPECT_GT(refusal_count, 25);
}

TEST_F(RouterAdmissionTest, SurgeOfRefusalsAfterFewDoesNotSaturateTheRouter) {
  cluster_.router_runtime.get_host().cpu_costs.per_resumption = 20us;
  tasks_.spawn(send_commands(second_shard_read, 20ms, no_limit));
  set_read_cost();
  tasks_.spawn(send_commands(first_shard_read, read_cost * 2 / 3, no_limit));
  cluster_.world.run_for(4s);
  for (int index = 0; index < 100; ++index) tasks_.spawn(run_closed_loop(10s));
  for (int index = 0; index < 5; ++index) {
    const Duration initial_cpu_time = cluster_.router_runtime.get_cpu_time();
    cluster_.world.run_for(100ms);
    EXPECT_LT(cluster_.router_runtime.get_cpu_time() - initial_cpu_time, 85ms) << index;
  }
}

class StarvedRouterTest : public RouterAdmissionTest {
 protected:
  static constexpr int waiting_limit = 200;

  StarvedRouterTest() : RouterAdmissionTest({.max_stalled_command_count = waiting_limit}) {}
};

TEST_F(StarvedRouterTest, CommandsUpToTheLimitWaitWhileTheRouterLacksACpu) {
  cluster_.router_runtime.get_host().run_queue_delay = 5ms;
  start_closed_loops(waiting_limit - 50);
  cluster_.world.run_for(1s);
  EXPECT_EQ(reply_counts_[first_shard_read][overload_code], 0);
  EXPECT_GT(reply_counts_[first_shard_read][success_code], 900);

  cluster_.router_runtime.get_host().run_queue_delay = {};
  cluster_.world.run_for(1s);
  EXPECT_GT(reply_counts_[first_shard_read][overload_code], 0);
}

TEST_F(StarvedRouterTest, CommandsBeyondTheLimitAreRefusedSlowly) {
  cluster_.router_runtime.get_host().run_queue_delay = 5ms;
  start_closed_loops(2 * waiting_limit);
  cluster_.world.run_for(1s);
  EXPECT_GT(reply_counts_[first_shard_read][overload_code], 100);
  EXPECT_LT(reply_counts_[first_shard_read][overload_code], 500);
  EXPECT_GT(reply_counts_[first_shard_read][success_code], 900);
}

TEST_F(StarvedRouterTest, RefusalsAreNotDelayedBeyondTheClientsTimeout) {
  cluster_.router_runtime.get_host().run_queue_delay = 5ms;
  start_closed_loops(2 * waiting_limit, 500ms);
  cluster_.world.run_for(3s);
  std::map<std::int64_t, int>& counts = reply_counts_[first_shard_read];
  EXPECT_LT(10 * counts[timeout_code], counts[overload_code]);
}

TEST_F(RouterAdmissionTest, RouterDefersABurstAndRefusesNoneOfIt) {
  cluster_.router_runtime.get_host().cpu_costs.per_resumption = 50us;
  const Counter& deferred_count =
      cluster_.router_runtime.get_metrics().get_counter("waybill_deferred_requests_total", "");
  std::deque<wire::Client> clients;
  std::map<std::int64_t, int> counts;
  const auto run_client = [](wire::Client& client, int command_count,
                             std::map<std::int64_t, int>& code_counts) -> Task<> {
    const std::string body = document::make_document(first_shard_read);
    for (int index = 0; index < command_count; ++index) {
      const Result<std::string_view> reply = co_await client.run_command(body, no_deadline);
      ++code_counts[document::DocumentView(*reply).get("code").to_exact_int64().value_or(0)];
    }
  };
  const auto run_clients = [&](int client_count, int command_count) {
    while (std::ssize(clients) < client_count) {
      clients.emplace_back(runtime_, testing::ScriptedCluster::router_address);
    }
    for (wire::Client& client : clients) tasks_.spawn(run_client(client, command_count, counts));
    runtime_.run_task(tasks_.wait_until_empty());
  };
  run_clients(1000, 2);
  EXPECT_GT(deferred_count.get_value(), 0);
  EXPECT_EQ(counts[success_code], 2000);
}

}  // namespace
}  // namespace waybill::router
