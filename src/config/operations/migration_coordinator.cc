#include "config/operations/migration_coordinator.h"

#include "config/commands/range_plans.h"
#include "messages/shard_methods.h"

namespace waybill::config {
namespace {

namespace shard_methods = messages::shard_methods;
using messages::OperationProgress;

Counter& get_decision_counter(Runtime& runtime, std::string_view labels) {
  return runtime.get_metrics().get_counter("waybill_migration_decisions_total",
                                           "Migrations decided under this primary", labels);
}

}  // namespace

MigrationCoordinator::MigrationCoordinator(const Context& context)
    : context_(context),
      committed_count_(get_decision_counter(context.runtime, R"(outcome="committed")")),
      aborted_count_(get_decision_counter(context.runtime, R"(outcome="aborted")")),
      tasks_(context.runtime) {
  if (!context.catalog.migrations.empty()) {
    WAYBILL_PROBE(context.runtime, "config_migration_resumed");
  }
  tasks_.spawn(run_dispatch());
}

Task<> MigrationCoordinator::run_dispatch() {
  const Catalog& catalog = context_.catalog;
  while (true) {
    std::erase_if(drivers_,
                  [&](const auto& entry) { return !catalog.find_migration(entry.first); });
    for (const auto& [id, migration] : catalog.migrations) {
      const bool is_decided = migration.state() != MigrationRecord::UNDECIDED;
      std::unique_ptr<Driver>& driver = drivers_[id];
      if (driver && driver->is_decided == is_decided) continue;
      if (driver) {
        (migration.state() == MigrationRecord::COMMITTED ? committed_count_ : aborted_count_)
            .increment();
      }
      driver = std::make_unique<Driver>(context_.runtime, is_decided);
      if (is_decided) {
        start_deliveries(migration, driver->tasks);
        continue;
      }
      const messages::MigrationDescription& description = migration.description();
      const Collection& collection = catalog.collections.at(description.collection().name());
      WAYBILL_LOG(context_.runtime, info, "migration_started",
                  "id={} collection={} min={} max={} donor={} recipient={} reason={}", id,
                  collection.get_name(), collection.format_bound(description.min()),
                  collection.format_bound(description.max()), description.donor().name(),
                  description.recipient().name(), migration.start_reason());
      driver->tasks.spawn(decide_migration(description));
    }
    co_await context_.log.wait_for_change();
  }
}

void MigrationCoordinator::start_deliveries(const MigrationRecord& migration, TaskGroup& tasks) {
  const messages::MigrationDecision decision =
      describe_decision(context_.catalog, migration, context_.options.max_carried_ranges);
  if (decision.is_committed()) {
    WAYBILL_LOG(context_.runtime, info, "migration_committed", "id={} routing_version={}",
                decision.id(), decision.routing_version());
  } else {
    WAYBILL_LOG(context_.runtime, warning, "migration_aborted", "id={} reason={}", decision.id(),
                migration.abort_reason());
  }
  for (const std::uint32_t shard : migration.unfinished_shard_ids()) {
    tasks.spawn(deliver_decision(ShardId{shard}, decision));
  }
}

Task<> MigrationCoordinator::decide_migration(messages::MigrationDescription description) {
  const Status prepared = co_await wait_until_prepared(description);
  const std::string reason = prepared.ok() ? "" : prepared.error().message;
  const bool is_permanent = !prepared.ok() && !is_internal_code(prepared.error().code) &&
                            prepared.error().code != ErrorCode::operation_failed;
  const MigrationId id{description.id()};
  co_await context_.commit_until_done([&]() -> Plan {
    if (context_.catalog.find_migration(id) == nullptr) return CatalogChange();
    Plan plan = plan_migration_decision(context_.catalog, id, prepared.ok(), reason);
    if (is_permanent && plan.ok() && !plan->migrations().empty()) {
      plan->mutable_migrations(0)->set_permanent_error_code(to_underlying(prepared.error().code));
    }
    return plan;
  });
}

Task<Status> MigrationCoordinator::wait_until_prepared(
    const messages::MigrationDescription& description) {
  const Options& options = context_.options;
  messages::ReceiveRangeRequest request;
  *request.mutable_migration() = description;
  request.set_wait_ms(static_cast<std::uint32_t>(to_milliseconds(options.shard_poll_wait)));
  const ShardId recipient{description.recipient().id()};
  while (true) {
    const auto reply = co_await run_with_deadline(
        context_.runtime,
        context_.shards.call_until_answered(recipient, shard_methods::receive_range, request,
                                            options.shard_poll_wait),
        context_.runtime.get_deadline_after(options.shard_poll_wait +
                                            options.migration_silence_timeout));
    if (!reply || !reply->ok()) {
      WAYBILL_PROBE(context_.runtime, "config_migration_recipient_silent");
      co_return make_error(ErrorCode::unavailable, "the recipient has not answered for {} ms",
                           to_milliseconds(options.migration_silence_timeout));
    }
    const OperationProgress& progress = **reply;
    if (progress.state() == OperationProgress::STATE_SUCCEEDED) co_return Status();
    if (progress.state() == OperationProgress::STATE_FAILED) {
      co_return make_error(ErrorCode{progress.error().code()}, "the recipient failed: {}",
                           progress.error().message());
    }
  }
}

Task<> MigrationCoordinator::deliver_decision(ShardId shard, messages::MigrationDecision decision) {
  const MigrationId id{decision.id()};
  messages::FinishMigrationRequest request;
  *request.mutable_decision() = std::move(decision);
  while (true) {
    const auto reply = co_await run_with_deadline(
        context_.runtime,
        context_.shards.call_until_answered(shard, shard_methods::finish_migration, request),
        context_.runtime.get_deadline_after(context_.options.drained_shard_timeout));
    if (reply) break;
    // Such a shard joins no further migration. Waiting for it would block its removal for good.
    const auto record = context_.catalog.shards.find(shard);
    if (!request.decision().is_committed() && record != context_.catalog.shards.end() &&
        record->second.is_draining() && context_.catalog.count_owned_ranges(shard) == 0) {
      break;
    }
  }
  co_await context_.commit_until_done(
      [&] { return plan_migration_finish(context_.catalog, id, shard); });
}

}  // namespace waybill::config
