#include "simulation/recovery_check.h"

#include <fmt/printf.h>

#include "messages/catalog_command.h"
#include "messages/config_methods.h"
#include "shard/state/storage_keys.h"
#include "simulation/index_workload.h"
#include "simulation/serial_workload.h"
#include "storage/store/store.h"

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
      runtime_(cluster.get_client_runtime()),
      monitor_(monitor),
      collections_(std::move(collections)),
      recorded_collections_(collections_),
      client_(cluster, recorder, {.attempt_timeout = 12s}),
      deadline_(runtime_.get_deadline_after(recovery_timeout)) {
  std::erase(recorded_collections_, label_collection);
  std::erase(recorded_collections_, serial_collection);
}

Task<> RecoveryCheck::run() {
  const std::vector<std::pair<const char*, Step>> steps = {
      {"read through every router", &RecoveryCheck::read_through_every_router},
      {"write every key", &RecoveryCheck::write_every_key},
      {"read from followers", &RecoveryCheck::read_from_followers},
      {"finish its migrations", &RecoveryCheck::finish_migrations},
      {"read through its indexes", &RecoveryCheck::verify_indexes},
      {"store each document exactly once", &RecoveryCheck::count_stored_documents},
      {"converge", &RecoveryCheck::wait_for_convergence},
      {"drop its collections", &RecoveryCheck::drop_collections},
      {"delete the dropped data", &RecoveryCheck::count_leftover_keys}};
  for (const auto& [description, step] : steps) {
    const bool has_succeeded = co_await repeat_step(description, step);
    if (!has_succeeded) co_return;
  }
}

Task<bool> RecoveryCheck::repeat_step(const char* description, Step step) {
  while (true) {
    const bool has_succeeded = co_await (this->*step)();
    if (runtime_.get_monotonic_time() > deadline_) break;
    if (has_succeeded) co_return true;
    co_await sleep_for(runtime_, 100ms);
  }
  recorder_.add_violation(
      "bounded_recovery",
      fmt::format("the cluster did not {} within {} s after the faults; last failure: {}{}",
                  description, to_seconds(recovery_timeout), client_.session.get_last_failure(),
                  describe_members(cluster_)));
  co_return false;
}

Task<bool> RecoveryCheck::read_through_every_router() {
  bool has_succeeded = true;
  const std::size_t router_count = cluster_.get_router_addresses().size();
  for (std::size_t index = 0; has_succeeded && index < router_count; ++index) {
    client_.session.select_router(index);
    has_succeeded = co_await read_every_key(CommandKind::primary_read);
  }
  co_return has_succeeded;
}

Task<bool> RecoveryCheck::write_every_key() {
  const Selection selection = select_all();
  const WriteOptions options = {.is_ordered = false};
  for (const std::string& collection : recorded_collections_) {
    const checker::History operations = co_await client_.writes.write_documents(
        collection, selection.keys, checker::Action::upsert, options);
    if (!are_completed(operations)) co_return false;
  }
  co_return true;
}

Task<bool> RecoveryCheck::read_from_followers() {
  return read_every_key(CommandKind::follower_read);
}

Task<bool> RecoveryCheck::finish_migrations() {
  messages::ConfigureBalancerRequest request;
  request.set_is_enabled(false);
  messages::CatalogCommand command(runtime_, cluster_.get_set_client(config_set_name),
                                   messages::config_methods::configure_balancer, request);
  const auto reply = co_await command.call_primary(runtime_.get_deadline_after(2s));
  co_return reply.ok() && reply->migrations().empty();
}

Task<bool> RecoveryCheck::verify_indexes() {
  bool has_succeeded = true;
  for (std::size_t index = 0; has_succeeded && index < collections_.size(); ++index) {
    has_succeeded = co_await check_indexes(client_, recorder_, runtime_, collections_[index]);
  }
  co_return has_succeeded;
}

Task<bool> RecoveryCheck::count_stored_documents() {
  std::size_t document_count = 0;
  for (const std::string& collection : collections_) {
    const CommandResult result = co_await client_.session.run_command(
        database_name, fmt::sprintf("{'count': '%s'}", collection), CommandKind::primary_read);
    if (!result.is_ok) co_return false;
    document_count += result.get_integer("n");
  }
  const std::vector tags = {shard::document_tag};
  const std::optional<std::size_t> key_total = co_await count_stored_keys(tags);
  co_return key_total == document_count;
}

Task<bool> RecoveryCheck::drop_collections() {
  for (const std::string& collection : collections_) {
    const checker::History operations = co_await client_.writes.drop_collection(collection);
    if (!are_completed(operations)) co_return false;
  }
  co_return true;
}

// It drops again, because a write from before the faults ended may have recreated a collection.
Task<bool> RecoveryCheck::count_leftover_keys() {
  const std::vector tags = {shard::document_tag, shard::index_tag, shard::record_tag};
  const std::optional<std::size_t> key_total = co_await count_stored_keys(tags);
  if (key_total == 0) co_return true;
  co_await drop_collections();
  co_return false;
}

Task<bool> RecoveryCheck::read_every_key(CommandKind kind) {
  const ReadOptions options = {.kind = kind};
  for (const std::string& collection : recorded_collections_) {
    const checker::History operations =
        co_await client_.reads.read_documents(collection, select_all(), options);
    if (!are_completed(operations)) co_return false;
  }
  co_return true;
}

Task<std::optional<std::size_t>> RecoveryCheck::count_stored_keys(
    std::vector<std::string_view> prefixes) {
  messages::ListShardsRequest request;
  request.set_is_linearizable(true);
  const auto reply = co_await cluster_.get_set_client(config_set_name)
                         .call_primary_idempotent(messages::config_methods::list_shards, request,
                                                  runtime_.get_deadline_after(2s));
  if (!reply.ok()) co_return std::nullopt;
  std::size_t key_total = 0;
  const storage::Visitor count_key = [&](std::string_view, std::string_view) {
    ++key_total;
    return true;
  };
  for (const messages::ShardRecord& shard : reply->shards()) {
    Process* primary = cluster_.find_primary(shard.name());
    if (primary == nullptr) co_return std::nullopt;
    for (const std::string_view prefix : prefixes) {
      const Status status = primary->get_node().get_store()->get_snapshot().visit_range(
          storage::make_prefix_range(prefix), storage::Direction::ascending, count_key);
      if (!status.ok()) co_return std::nullopt;
    }
  }
  co_return key_total;
}

}  // namespace waybill::simulation
