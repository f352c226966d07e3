#include "simulation/recovery_check.h"

#include "messages/config_methods.h"

namespace waybill::simulation {
namespace {

bool are_completed(const checker::History& operations) {
  return std::ranges::all_of(operations, [](const checker::Operation& operation) {
    return operation.outcome == checker::Outcome::completed;
  });
}

}  // namespace

RecoveryCheck::RecoveryCheck(Cluster& cluster, Recorder& recorder, ReplicaMonitor& monitor,
                             std::vector<std::string> collections)
    : cluster_(cluster),
      recorder_(recorder),
      monitor_(monitor),
      collections_(std::move(collections)),
      client_(cluster, recorder, {.attempt_timeout = 12s}),
      deadline_(cluster.get_client_runtime().get_deadline_after(recovery_timeout)) {}

Task<> RecoveryCheck::run() {
  bool is_recovered = true;
  for (std::size_t index = 0; index < cluster_.get_router_addresses().size(); ++index) {
    client_.session.select_router(index);
    if (is_recovered) is_recovered = co_await repeat_step("read", &RecoveryCheck::read_from_primaries);
  }
  const std::vector<std::pair<const char*, Step>> steps = {
      {"write", &RecoveryCheck::write_every_key},
      {"follower read", &RecoveryCheck::read_from_followers},
      {"index read", &RecoveryCheck::read_through_indexes},
      {"end of migrations", &RecoveryCheck::finish_migrations}};
  for (const auto& [description, step] : steps) {
    if (is_recovered) is_recovered = co_await repeat_step(description, step);
  }
  if (is_recovered) is_recovered = co_await monitor_.wait_for_convergence(deadline_);
  if (is_recovered) co_await repeat_step("drop", &RecoveryCheck::drop_collection);
}

Task<bool> RecoveryCheck::repeat_step(const char* description, Step step) {
  Runtime& runtime = cluster_.get_client_runtime();
  for (const std::string& collection : collections_) {
    while (true) {
      const bool has_succeeded = co_await (this->*step)(collection);
      if (runtime.get_monotonic_time() > deadline_) {
        recorder_.add_violation(
            "bounded_recovery",
            fmt::format("no {} of {} within {} s after the faults; last failure: {}{}", description,
                        collection, to_seconds(recovery_timeout),
                        client_.session.get_last_failure(), describe_members(cluster_)));
        co_return false;
      }
      if (has_succeeded) break;
      co_await sleep_for(runtime, 100ms);
    }
  }
  co_return true;
}

Task<bool> RecoveryCheck::read_from_primaries(const std::string& collection) {
  return read_selection(collection, select_all(), CommandKind::primary_read);
}

Task<bool> RecoveryCheck::read_from_followers(const std::string& collection) {
  return read_selection(collection, select_all(), CommandKind::follower_read);
}

// The planner uses the indexes on `tag` and `depot` if the workload has left them.
Task<bool> RecoveryCheck::read_through_indexes(const std::string& collection) {
  bool has_succeeded =
      co_await read_selection(collection, select_depot_interval(0, depot_count), CommandKind::primary_read);
  for (std::int64_t tag = 0; has_succeeded && tag < tag_count; ++tag) {
    has_succeeded = co_await read_selection(collection, select_tag(tag), CommandKind::primary_read);
  }
  co_return has_succeeded;
}

Task<bool> RecoveryCheck::write_every_key(const std::string& collection) {
  const Selection selection = select_all();
  const WriteOptions options = {.is_ordered = false};
  const checker::History operations = co_await client_.writes.write_documents(
      collection, selection.keys, checker::Action::upsert, options);
  co_return are_completed(operations);
}

Task<bool> RecoveryCheck::finish_migrations(const std::string& /*collection*/) {
  messages::ConfigureBalancerRequest request;
  request.set_is_enabled(false);
  const auto reply = co_await cluster_.get_set_client(config_set_name)
                         .call_primary_idempotent(messages::config_methods::configure_balancer,
                                                  request, cluster_.get_client_runtime().get_deadline_after(2s));
  co_return reply.ok() && reply->migrations().empty();
}

Task<bool> RecoveryCheck::drop_collection(const std::string& collection) {
  const checker::History operations = co_await client_.writes.drop_collection(collection);
  co_return are_completed(operations);
}

Task<bool> RecoveryCheck::read_selection(const std::string& collection, Selection selection,
                                         CommandKind kind) {
  const ReadOptions options = {.kind = kind};
  const checker::History operations =
      co_await client_.reads.read_documents(collection, std::move(selection), options);
  co_return are_completed(operations);
}

}  // namespace waybill::simulation
