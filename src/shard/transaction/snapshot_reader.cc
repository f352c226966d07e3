#include "shard/transaction/snapshot_reader.h"

namespace waybill::shard {

SnapshotReader::SnapshotReader(TransactionContext& context,
                               const messages::SnapshotContext& snapshot,
                               const messages::RequestHeader& header)
    : context_(context),
      snapshot_(snapshot),
      header_(header),
      deadline_(context.read_context.ownership_check.get_deadline(header)) {}

Task<Status> SnapshotReader::open() {
  replication::Replica& replica = context_.replica;
  CO_ASSIGN_OR_RETURN(term_, replica.check_primary());
  context_.history.keep_recording();
  context_.runtime.get_hybrid_clock().observe_time(get_time());
  if (!snapshot_.transaction_id().empty()) {
    CO_ASSIGN_OR_RETURN(transaction_, context_.transactions.open_transaction(snapshot_));
  }
  if (replica.is_time_reserved(get_time())) co_return Status();
  co_return co_await replica.reserve_time(term_, get_time(), deadline_);
}

Status SnapshotReader::check_current() const {
  ASSIGN_OR_RETURN(const replication::Term term, context_.replica.check_primary());
  if (term != term_) {
    return make_error(ErrorCode::not_primary, "the statement began in term {}; the term is now {}",
                      term_, term);
  }
  if (transaction_ && !transaction_->is_active()) return make_aborted_error(context_);
  return {};
}

Task<Result<bool>> SnapshotReader::wait_for_earlier_changes(const Schema& schema,
                                                            const KeyAccess& access) {
  replication::Replica& replica = context_.replica;
  const bool has_keys = !access.keys.empty() || !access.intervals.empty();
  // The history learns of a range's arrival when its entry is applied.
  if (context_.catalog.has_anticipated_move() ||
      (has_keys && replica.get_applied_time() < get_time() &&
       context_.read_context.has_pending_write(header_, access))) {
    Status committed = co_await replica.wait_for_commit(replica.get_last_position(), deadline_);
    if (committed.ok()) co_return true;
    committed.error().outcome_unknown = false;
    co_return std::move(committed).error();
  }
  const HybridTime last_time = std::max(get_time(), HybridTime{snapshot_.uncertain_time()});
  LockTable::Holder* const holder =
      context_.catalog.get_locks().find_prepared_holder(schema, access, last_time);
  if (holder == nullptr) co_return false;
  WAYBILL_PROBE(context_.runtime, "snapshot_waited_for_prepared");
  if (!co_await holder->get_condition().wait(deadline_)) co_return make_locked_error();
  co_return true;
}

Task<Result<const Collection*>> SnapshotReader::admit_access(KeyAccess access) {
  access.ignores_locks = true;
  while (true) {
    CO_ASSIGN_OR_RETURN(
        const Collection* collection,
        co_await context_.read_context.ownership_check.admit_request(header_, access, deadline_));
    CO_RETURN_IF_ERROR(check_current());
    CO_ASSIGN_OR_RETURN(const bool has_waited,
                        co_await wait_for_earlier_changes(*collection->schema, access));
    if (has_waited) continue;
    std::vector<KeyInterval> intervals = get_covered_intervals(*collection, access);
    for (const std::string_view key : access.keys)
      intervals.push_back({std::string(key), get_next_key(key)});
    CO_RETURN_IF_ERROR(context_.history.check_readable(snapshot_, *collection->schema, intervals));
    co_return collection;
  }
}

Task<Result<storage::Value>> SnapshotReader::read_document(std::string_view key, bool is_write) {
  KeyAccess access{.is_write = is_write};
  access.keys.push_back(key);
  pin_ = {};
  while (true) {
    CO_ASSIGN_OR_RETURN(const Collection* collection, co_await admit_access(access));
    std::vector<std::string> storage_keys(1, collection->schema->make_document_key(key));
    std::optional<storage::Value> document;
    if (transaction_) document = transaction_->write_set.find_document(storage_keys.front());
    if (!document) {
      CO_ASSIGN_OR_RETURN(document,
                          context_.history.find_document(snapshot_, storage_keys.front()));
    }
    if (!document) document = context_.store.get_cached(storage_keys.front());
    if (document) co_return *std::move(document);
    CO_ASSIGN_OR_RETURN(pin_, co_await context_.store.pin_keys(std::move(storage_keys)));
  }
}

Task<Result<ScanSnapshots::Entry>> SnapshotReader::build_view(
    KeyAccess access, std::optional<storage::Memtable> own_changes) {
  // Large undos are built one at a time, so that their limit does not evict unfinished ones.
  std::optional<Mutex::Lock> build_lock;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Collection* collection, co_await admit_access(access));
    const Schema& schema = *collection->schema;
    std::vector<KeyInterval> intervals = get_covered_intervals(*collection, access);
    const storage::KeyRange range =
        make_interval_range(schema.document_prefix, get_hull(intervals));
    std::vector<storage::Memtable> overrides;
    if (context_.history.may_be_changed_after(get_time(), range)) {
      CO_RETURN_IF_ERROR(context_.history.check_certain(snapshot_, range));
      CO_ASSIGN_OR_RETURN(std::optional<storage::Memtable> undo,
                          context_.history.build_undo(snapshot_, schema, intervals));
      if (!undo) {
        if (!build_lock) build_lock.emplace(co_await context_.history.get_build_mutex().lock());
        co_await yield(context_.runtime);
        continue;
      }
      WAYBILL_PROBE(context_.runtime, "snapshot_scanned_previous_versions");
      overrides.push_back(*std::move(undo));
    }
    if (own_changes) overrides.push_back(*std::move(own_changes));
    storage::Snapshot state = context_.store.get_snapshot();
    for (storage::Memtable& changes : overrides) state = state.with_overrides(std::move(changes));
    co_return ScanSnapshots::Entry{std::move(state), std::move(intervals), schema.key_version};
  }
}

}  // namespace waybill::shard
