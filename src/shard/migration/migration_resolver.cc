#include "shard/migration/migration_resolver.h"

#include "messages/config_methods.h"
#include "shard/ownership/catalog_changes.h"
#include "shard/ownership/ownership_check.h"

namespace waybill::shard {

MigrationResolver::MigrationResolver(LogContext& context, OwnershipCheck& ownership_check,
                                     rpc::Client& client)
    : context_(context),
      ownership_check_(ownership_check),
      config_(context.runtime, client, context.options.config_set, context.options.client),
      tasks_(context.runtime, WorkClass::point) {
  config_.follow_members();
}

Status MigrationResolver::stage_decision(WriteBatch& write_batch,
                                         const messages::MigrationDecision& decision) const {
  const Catalog& catalog = context_.catalog;
  const MigrationRecord& migration = catalog.get_migration();
  if (!catalog.is_migration_active(decision.id())) {
    if (decision.id() > migration.last_finished_id())
      stage_migration_end(write_batch, decision.id());
    return {};
  }
  if (decision.is_committed() && migration.phase() == MigrationRecord::RECEIVING) {
    return make_error(ErrorCode::internal_error,
                      "migration {} was committed before it was prepared", decision.id());
  }
  // A tombstone ends the migration, so the collection exists.
  const IncarnationId incarnation{migration.incarnation()};
  const Collection& collection = *catalog.find_collection(incarnation);
  const KeyInterval interval = decode_interval(migration.interval());
  const bool is_donor = migration.phase() == MigrationRecord::FENCED;
  CHECK(is_donor ? collection.owned.contains(interval) : !collection.owned.overlaps(interval),
        "the owned ranges contradict phase={} of migration {}", int{migration.phase()},
        decision.id());

  CollectionRecord record = collection.record;
  if (is_donor == decision.is_committed()) *record.add_orphaned_ranges() = migration.interval();
  if (decision.is_committed()) {
    record.set_shard_version(decision.routing_version());
    *record.mutable_recent_changes() = decision.recent_changes();
    const IntervalSet::Edit edit = is_donor ? collection.owned.plan_removal(interval)
                                            : collection.owned.plan_addition(interval);
    stage_ownership(write_batch, incarnation, edit);
    Collection moved{record, collection.schema, collection.owned, collection.lost};
    moved.owned.apply_edit(edit);
    context_.catalog.anticipate_move(std::move(moved));
    if (!is_donor) ownership_check_.expedite_writes();
  }
  stage_collection(write_batch, incarnation, record);
  stage_migration_end(write_batch, decision.id());
  WAYBILL_LOG(context_.runtime, info, "migration_finished", "id={} role={} is_committed={}",
              decision.id(), is_donor ? "donor" : "recipient", decision.is_committed());
  return {};
}

Task<Status> MigrationResolver::finish_migration(const messages::MigrationDecision& decision) {
  WriteBatch write_batch(context_);
  const WriteBatch::Step step = [&] { return stage_decision(write_batch, decision); };
  co_return co_await write_batch.commit_step(step);
}

void MigrationResolver::propose_commit(std::uint64_t id) {
  tasks_.spawn(resolve_migration(id, true, "", Duration()));
}

void MigrationResolver::propose_abort(std::uint64_t id, std::string reason, Duration delay) {
  tasks_.spawn(resolve_migration(id, false, std::move(reason), delay));
}

void MigrationResolver::start_tasks() {
  const MigrationRecord& migration = context_.catalog.get_migration();
  if (migration.phase() == MigrationRecord::NONE) return;
  if (migration.phase() == MigrationRecord::FENCED) {
    WAYBILL_PROBE(context_.runtime, "shard_new_primary_found_fence");
  } else {
    WAYBILL_PROBE(context_.runtime, "shard_new_primary_found_received_range");
  }
  propose_abort(migration.id(), "a shard has a new primary");
}

Task<> MigrationResolver::resolve_migration(std::uint64_t id, bool should_commit,
                                            std::string reason, Duration delay) {
  if (delay > Duration()) {
    co_await sleep_for(context_.runtime, delay);
    while (context_.runtime.get_monotonic_time() < progress_time_ + delay)
      co_await sleep_until(context_.runtime, progress_time_ + delay);
  }
  // The pending change may be the entry by which the shard joins.
  while (context_.catalog.has_pending_change()) co_await context_.catalog.wait_for_change();

  config_.expect_set_id(context_.catalog.get_config_set_id());
  messages::DecideMigrationRequest request;
  request.set_id(id);
  request.set_should_commit(should_commit);
  request.set_reason(reason);
  while (context_.catalog.is_migration_active(id)) {
    const MonotonicTime deadline =
        context_.runtime.get_deadline_after(context_.options.migration_call_timeout);
    const Result<messages::MigrationDecision> decision = co_await config_.call_primary_idempotent(
        messages::config_methods::decide_migration, request, deadline);
    if (decision.ok()) {
      const Status status = co_await finish_migration(*decision);
      if (status.ok()) co_return;
    }
    co_await sleep_for(context_.runtime, context_.options.retry_delay);
  }
}

Task<> wait_for_previous_migration(LogContext& context, std::uint64_t id) {
  const MonotonicTime deadline =
      context.runtime.get_deadline_after(context.options.migration_call_timeout);
  const MigrationRecord& migration = context.catalog.get_migration();
  bool is_notified = true;
  while (is_notified && migration.phase() != MigrationRecord::NONE && migration.id() < id) {
    is_notified = co_await context.catalog.wait_for_change(deadline);
  }
}

Status check_joinable(const Catalog& catalog, std::uint64_t id, IncarnationId incarnation) {
  const MigrationRecord& migration = catalog.get_migration();
  if (id <= migration.last_finished_id() || catalog.is_dropped(incarnation)) {
    return make_error(ErrorCode::migration_finished, "migration {} is finished", id);
  }
  if (migration.phase() != MigrationRecord::NONE) {
    return make_error(ErrorCode::migration_finished,
                      "migration {} is refused because migration {} is undecided", id,
                      migration.id());
  }
  return {};
}

}  // namespace waybill::shard
