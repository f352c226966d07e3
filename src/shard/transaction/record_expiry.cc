#include "shard/transaction/record_expiry.h"

#include "shard/state/write_batch.h"
#include "shard/transaction/transaction_keys.h"

namespace waybill::shard {
namespace {

// Removes the keys of `tag` whose suffix starts with a time before `horizon`.
Task<Status> remove_records(LogContext& context, std::string_view tag, std::string_view horizon_key,
                            HybridTime horizon) {
  const storage::KeyRange range{std::string(tag), concatenate_key(tag, encode_time(horizon))};
  WriteBatch write_batch(context);
  const WriteBatch::Step step = [&]() -> Status {
    ASSIGN_OR_RETURN(const WriteBatch::RangeContent content, write_batch.read_range(range, 1));
    // A range removal slows later scans, so an empty range is left alone.
    if (content.entries.empty()) return {};
    ASSIGN_OR_RETURN(const storage::Value previous, write_batch.read(horizon_key));
    write_batch.put(std::string(horizon_key), encode_time(std::max(horizon, decode_time(previous))),
                    MutationKind::put_uncached);
    write_batch.remove_range(range);
    return {};
  };
  co_return co_await write_batch.commit_step(step);
}

HybridTime subtract_duration(HybridTime time, Duration duration) {
  return make_hybrid_time(WallTime(std::max<Duration>(get_seconds(time) * 1s - duration, 0s)));
}

Task<Status> remove_expired_records(LogContext& context) {
  const Options& options = context.options;
  replication::Replica& replica = context.replica;
  CO_ASSIGN_OR_RETURN(const storage::Value marker, co_await context.store.get(commit_marker_key));
  if (!marker) co_return Status();
  const HybridTime now = replica.get_applied_time();
  CO_RETURN_IF_ERROR(co_await remove_records(context, decision_tag, decision_horizon_key,
                                             subtract_duration(now, options.record_retention)));
  if (replica.get_first_index() > replica.get_applied_index()) co_return Status();
  CO_ASSIGN_OR_RETURN(const std::vector<replication::EntryPointer> entries,
                      co_await replica.read_applied_entries(replica.get_first_index(), 1));
  // After this member's rebuild, the others have a longer history.
  const HybridTime horizon = std::min(entries.front()->position.time,
                                      subtract_duration(now, options.replication.log_retention));
  co_return co_await remove_records(context, late_commit_tag, late_commit_horizon_key, horizon);
}

}  // namespace

Task<> run_transaction_record_expiry(LogContext& context) {
  while (true) {
    co_await sleep_for(context.runtime, context.options.session_sweep_interval);
    const Status status = co_await remove_expired_records(context);
    if (!status.ok()) {
      WAYBILL_LOG(context.runtime, debug, "transaction_sweep_failed", "{}",
                  status.error().to_string());
    }
  }
}

}  // namespace waybill::shard
