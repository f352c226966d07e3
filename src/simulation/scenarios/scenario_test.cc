#include "simulation/scenarios/scenario.h"

#include <stdexcept>

#include "replication/membership.h"
#include "replication/methods.h"
#include "simulation/cluster_parameters.h"
#include "simulation/recovery_check.h"

namespace waybill::simulation {
namespace {

ClusterOptions make_options(const std::function<void(node::Settings&)>& adjust_settings,
                            ClusterVersion initial_cluster_version, int spare_count) {
  ClusterOptions options = {.shard_count = 3,
                            .router_count = 3,
                            .spare_count = spare_count,
                            .settings = make_base_settings(),
                            .initial_cluster_version = initial_cluster_version};
  options.settings.config.balancer.is_initially_enabled = false;
  if (adjust_settings) adjust_settings(options.settings);
  return options;
}

std::string format_bound(Key key) { return fmt::format("{{'_id': {}}}", key); }

}  // namespace

Scenario::Scenario(const std::function<void(node::Settings&)>& adjust_settings,
                   ClusterVersion initial_cluster_version, int spare_count)
    : cluster_(world_, make_options(adjust_settings, initial_cluster_version, spare_count)) {}

void Scenario::SetUp() {
  ASSERT_TRUE(
      run_task(cluster_.register_shards(cluster_.get_client_runtime().get_deadline_after(30s)))
          .ok());
  recreate_collection("shard0");
  Client& client = connect_client(0);
  for (const Key key : {moved_min, Key{12}}) {
    ASSERT_TRUE(run_task(client.administration.split_range(collection, format_bound(key))).is_ok);
  }
  ASSERT_TRUE(run_task(move_range(12, "shard1")).is_ok);
  run_task(client.writes.write_documents(collection, select_all().keys, Action::insert));
  for (const std::size_t router_index : {0, 1, 2}) {
    ASSERT_EQ(count_documents(run_task(scan_collection(connect_client(router_index)))), key_count);
  }
  wait_for_convergence();
}

void Scenario::TearDown() {
  for (MessageRule& rule : rules_) rule.release();
  fabric_.heal_all();
  for (Process& process : cluster_.get_processes()) {
    EXPECT_FALSE(process.has_stopped()) << process.get_fatal_error().value_or("");
    process.resume();
    process.start();
  }
  tasks_.cancel_all();
  RecoveryCheck recovery_check(cluster_, recorder_, monitor_, {collection});
  cluster_.get_client_runtime().run_task(recovery_check.run());
  for (const checker::Violation& violation :
       recorder_.find_violations(get_max_true_follower_lag(cluster_.get_settings()))) {
    ADD_FAILURE() << violation.checker << ": " << violation.description;
  }
}

void Scenario::wait_until(const std::string& description, const std::function<bool()>& predicate) {
  if (!world_.run_until(predicate)) {
    throw std::runtime_error("timeout waiting until " + description + describe_members(cluster_));
  }
}

void Scenario::wait_for_match(const MessageRule& rule) {
  wait_until("a message matches the rule", [&] { return rule.has_matched(); });
}

Client& Scenario::connect_client(std::size_t router_index, RetryPolicy policy) {
  Client& client = clients_.emplace_back(cluster_, recorder_, policy);
  client.session.select_router(router_index);
  return client;
}

Task<Operation> Scenario::write_key(Client& client, Key key, Action action, WriteOptions options) {
  const std::vector<Key> keys = {key};
  const History operations =
      co_await client.writes.write_documents(collection, keys, action, options);
  co_return operations.front();
}

Task<Operation> Scenario::read_key(Client& client, Key key, CommandKind kind) {
  const ReadOptions options = {.kind = kind};
  const History operations =
      co_await client.reads.read_documents(collection, select_key(key), options);
  co_return operations.front();
}

Task<History> Scenario::scan_collection(Client& client, ReadOptions options) {
  return client.reads.read_documents(collection, select_all(), options);
}

Operation Scenario::save_event(std::size_t router_index, Key key, Action action) {
  Client& client = connect_client(router_index);
  Operation write = run_task(write_key(client, key, action));
  EXPECT_EQ(write.outcome, Outcome::completed) << client.session.get_last_failure();
  return write;
}

std::ptrdiff_t Scenario::count_applications(const Operation& write) {
  Client& client = connect_client(0);
  const Operation read = run_task(read_key(client, write.key));
  EXPECT_EQ(read.outcome, Outcome::completed) << client.session.get_last_failure();
  return read.document ? std::ranges::count(read.document->events, write.event) : 0;
}

bool Scenario::contains_event(const Operation& read, const Operation& write) {
  return read.document && std::ranges::count(read.document->events, write.event) > 0;
}

std::ptrdiff_t Scenario::count_documents(const History& reads) {
  return std::ranges::count_if(reads,
                               [](const Operation& read) { return read.document.has_value(); });
}

Scenario::LostReply Scenario::lose_write_reply(Key key, Action action) {
  MessageRule& reply =
      intercept_replies(shard_methods::write_documents.id, MessageAction::drop, "", "router-1");
  Client& client = connect_client(1, {.attempt_timeout = 100ms});
  client.session.hold_retries(true);
  const Pending<Operation> write = start_task(write_key(client, key, action));
  wait_until("the shard acknowledges the write", [&] { return has_success(reply); });
  cluster_.get_process("router-1").pause();
  reply.release();
  wait_until("the client times out", [&] { return client.session.is_waiting_to_retry(); });
  client.session.set_policy({});
  return {client, write};
}

Operation Scenario::retry_write(const LostReply& lost) {
  lost.client.session.select_router(2);
  lost.client.session.hold_retries(false);
  return finish_task(lost.write);
}

Task<CommandResult> Scenario::move_range(Key min, const std::string& shard) {
  return connect_client(0).administration.move_range(collection, format_bound(min), shard);
}

void Scenario::recreate_collection(const std::string& shard, const std::string& shard_key) {
  Client& client = connect_client(0);
  ASSERT_EQ(run_task(client.writes.drop_collection(collection)).front().outcome, Outcome::completed)
      << client.session.get_last_failure();
  ASSERT_TRUE(run_task(client.administration.shard_collection(collection, shard_key)).is_ok)
      << client.session.get_last_failure();
  const Range range = run_task(client.administration.read_layout(collection)).value().ranges.at(0);
  ASSERT_TRUE(run_task(client.administration.move_range(collection, range.min, shard)).is_ok)
      << client.session.get_last_failure();
}

MessageRule& Scenario::intercept_messages(MessagePattern pattern, MessageAction action,
                                          std::size_t max_match_count) {
  return rules_.emplace_back(cluster_.get_message_tap(), std::move(pattern), action,
                             max_match_count);
}

MessageRule& Scenario::intercept_requests(Method method, MessageAction action, std::string source,
                                          std::string destination) {
  return intercept_messages(
      {method, MessageDirection::request, std::move(source), std::move(destination)}, action);
}

MessageRule& Scenario::intercept_replies(Method method, MessageAction action, std::string source,
                                         std::string destination) {
  return intercept_messages(
      {method, MessageDirection::reply, std::move(source), std::move(destination)}, action);
}

MessageRule& Scenario::delay_fence_request() {
  const auto requires_fence = [](const Message& message) {
    messages::FetchChunkRequest request;
    return request.ParseFromString(message.body) && request.requires_fence();
  };
  return intercept_messages(
      {.method_id = shard_methods::fetch_chunk.id, .predicate = requires_fence},
      MessageAction::delay);
}

std::vector<MessageRule*> Scenario::delay_decision(const std::string& destination) {
  return {&intercept_requests(shard_methods::finish_migration.id, MessageAction::delay, "",
                              destination),
          &intercept_replies(config_methods::decide_migration.id, MessageAction::delay, "",
                             destination)};
}

bool Scenario::has_error(const MessageRule& rule, ErrorCode code) {
  return std::ranges::any_of(rule.get_matches(), [code](const Message& message) {
    return message.is_error && rpc::parse_error_body(message.body).code == code;
  });
}

bool Scenario::has_success(const MessageRule& rule) {
  return std::ranges::count(rule.get_matches(), false, &Message::is_error) > 0;
}

Process& Scenario::wait_for_primary(const std::string& set_name, const Process* excluded) {
  Process* primary = nullptr;
  wait_until(set_name + " has a primary", [&] {
    primary = cluster_.find_primary(set_name);
    return primary != nullptr && primary != excluded;
  });
  return *primary;
}

void Scenario::elect_with_consent(const std::string& set_name) {
  wait_until(set_name + " has a primary", [&] {
    for (Process* member : cluster_.get_members(set_name)) {
      if (member->is_running() && replication::awaits_consent(member->get_status()))
        member->trust_disk();
    }
    return cluster_.find_primary(set_name) != nullptr;
  });
}

std::vector<Process*> Scenario::get_followers(const std::string& set_name) {
  std::vector<Process*> members = cluster_.get_members(set_name);
  std::erase(members, &wait_for_primary(set_name));
  return members;
}

void Scenario::transfer_leadership(Process& successor) {
  const std::string& set_name = successor.get_set_name();
  wait_for_convergence();
  if (successor.is_primary()) return;
  std::vector<Process*> followers = get_followers(set_name);
  std::erase(followers, &successor);
  // Only `successor` can then hold the primary's whole log.
  followers.front()->kill();
  save_event(0, resident_key);
  Runtime& runtime = cluster_.get_client_runtime();
  const replication::Empty request;
  ASSERT_TRUE(run_task(cluster_.get_set_client(set_name).call_primary_idempotent(
                           replication::step_down_method, request, runtime.get_deadline_after(5s)))
                  .ok());
  ASSERT_EQ(&wait_for_primary(set_name), &successor);
  followers.front()->start();
  wait_for_convergence();
}

void Scenario::disconnect_hosts(const std::string& first, const std::string& second) {
  fabric_.block_link(first, second);
  fabric_.block_link(second, first);
}

void Scenario::isolate_from_set(const Process& member) {
  for (const Process* other : cluster_.get_members(member.get_set_name())) {
    disconnect_hosts(member.get_name(), other->get_name());
  }
}

void Scenario::wait_for_convergence() {
  EXPECT_TRUE(run_task(
      monitor_.wait_for_convergence(cluster_.get_client_runtime().get_deadline_after(30s))));
}

}  // namespace waybill::simulation
