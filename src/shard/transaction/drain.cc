#include "shard/transaction/drain.h"

#include <algorithm>

#include "shard/ownership/catalog.h"
#include "shard/transaction/transaction_keys.h"

namespace waybill::shard {
namespace {

class Drain final : public WriteBatch::Preparation {
 public:
  Drain(LogContext& context, const storage::KeyRange& range, bool awaits_commits,
        bool ignores_lost_decisions)
      : context_(context),
        locks_(context.catalog.get_locks()),
        range_(range),
        awaits_commits_(awaits_commits),
        ignores_lost_decisions_(ignores_lost_decisions),
        barrier_(locks_, range),
        deadline_(context.runtime.get_deadline_after(context.options.transaction_drain_timeout)) {}

  Task<Status> run() override {
    while (LockTable::Holder* const holder = locks_.find_holder(range_, ignores_lost_decisions_)) {
      if (holder->get_state() == LockTable::Holder::State::active) {
        locks_.end_holder(*holder);
      } else if (!co_await holder->get_condition().wait(deadline_)) {
        co_return make_locked_error();
      }
    }
    while (awaits_commits_) {
      CO_ASSIGN_OR_RETURN(const storage::ScanResult unfinished,
                          co_await context_.store.scan(context_.store.get_snapshot(), request_));
      if (unfinished.entries.empty()) break;
      if (context_.runtime.get_monotonic_time() >= deadline_) co_return make_locked_error();
      co_await sleep_for(context_.runtime, context_.options.retry_delay);
    }
    co_return Status();
  }

 private:
  const storage::ScanRequest request_{.range = storage::make_prefix_range(unfinished_commit_tag),
                                      .max_entries = 1};
  LogContext& context_;
  LockTable& locks_;
  storage::KeyRange range_;
  bool awaits_commits_;
  bool ignores_lost_decisions_;
  LockTable::Barrier barrier_;
  MonotonicTime deadline_;
};

// True if the shard keeps no range beside `interval` and the one that it may be donating.
bool is_last_range(const Catalog& catalog, IncarnationId incarnation, const KeyInterval& interval) {
  return std::ranges::all_of(catalog.get_collections(), [&](const auto& entry) {
    std::vector<KeyInterval> leaving;
    if (entry.first == incarnation) leaving.push_back(interval);
    const MigrationRecord& migration = catalog.get_migration();
    if (migration.phase() == MigrationRecord::FENCED &&
        IncarnationId{migration.incarnation()} == entry.first) {
      leaving.push_back(decode_interval(migration.interval()));
    }
    document::normalize_intervals(leaving);
    const std::array all_keys{KeyInterval()};
    return std::ranges::none_of(
        document::subtract_interval_sets(all_keys, leaving),
        [&](const KeyInterval& remaining) { return entry.second.owned.overlaps(remaining); });
  });
}

Status drain_interval(WriteBatch& write_batch, IncarnationId incarnation,
                      const KeyInterval& interval, bool awaits_commits,
                      bool ignores_lost_decisions) {
  LogContext& context = write_batch.get_context();
  const Collection* collection = context.catalog.find_collection(incarnation);
  if (collection == nullptr) return {};
  const storage::KeyRange range =
      make_interval_range(collection->schema->document_prefix, interval);
  bool is_drained =
      context.catalog.get_locks().find_holder(range, ignores_lost_decisions) == nullptr;
  if (is_drained && awaits_commits) {
    ASSIGN_OR_RETURN(const WriteBatch::RangeContent unfinished,
                     write_batch.read_range(storage::make_prefix_range(unfinished_commit_tag), 1));
    is_drained = unfinished.entries.empty() && unfinished.is_complete;
  }
  if (is_drained) return {};
  WAYBILL_PROBE(context.runtime, "transactions_drained");
  // The repeated step must read the range again.
  write_batch.finish_change();
  write_batch.set_preparation(
      std::make_unique<Drain>(context, range, awaits_commits, ignores_lost_decisions));
  return write_batch.request_preparation();
}

}  // namespace

Status drain_transactions(WriteBatch& write_batch, IncarnationId incarnation,
                          bool ignores_lost_decisions) {
  return drain_interval(write_batch, incarnation, {}, false, ignores_lost_decisions);
}

Status drain_before_departure(WriteBatch& write_batch, IncarnationId incarnation,
                              const KeyInterval& interval, bool ignores_lost_decisions) {
  return drain_interval(write_batch, incarnation, interval,
                        is_last_range(write_batch.get_context().catalog, incarnation, interval),
                        ignores_lost_decisions);
}

}  // namespace waybill::shard
