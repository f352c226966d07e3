#include "shard/sessions/session_expiry.h"

#include "shard/ownership/catalog_changes.h"
#include "shard/sessions/session_records.h"
#include "shard/state/paced_read.h"

namespace waybill::shard {
namespace {

enum class MarkAction : std::uint8_t { keep, seal, remove };

MarkAction choose_action(const LogContext& context, const HighWaterMark& mark) {
  // A mark holds the time of the last sweep before its write.
  const Duration age =
      std::chrono::milliseconds(context.catalog.get_logged_time_ms() - mark.logged_time_ms()) -
      context.options.session_sweep_interval;
  if (age >= context.options.mark_retention) return MarkAction::remove;
  const bool has_records = mark.state() == HighWaterMark::ACTIVE;
  return has_records && age >= context.options.record_retention ? MarkAction::seal
                                                                : MarkAction::keep;
}

Status expire_mark(WriteBatch& write_batch, const storage::KeyValue& entry) {
  const LogContext& context = write_batch.get_context();
  ASSIGN_OR_RETURN(const HighWaterMark scanned, parse_record<HighWaterMark>(entry.value));
  if (choose_action(context, scanned) == MarkAction::keep) return {};
  ASSIGN_OR_RETURN(const std::optional<HighWaterMark> mark,
                   read_high_water_mark(write_batch, entry.key));
  const MarkAction action = mark ? choose_action(context, *mark) : MarkAction::keep;
  if (action == MarkAction::remove) write_batch.remove(entry.key);
  if (action == MarkAction::seal) {
    write_batch.put(entry.key, seal_mark(*mark, HighWaterMark::EXPIRED).SerializeAsString(),
                    MutationKind::put_uncached);
  }
  return {};
}

Status expire_record(WriteBatch& write_batch, const storage::KeyValue& entry) {
  const Result<storage::Value> value = write_batch.read(entry.key);
  ASSIGN_OR_RETURN(const std::optional<HighWaterMark> mark,
                   read_high_water_mark(write_batch, get_high_water_mark_key(entry.key)));
  RETURN_IF_ERROR(value);
  if (!*value) return {};
  ASSIGN_OR_RETURN(const RetryRecord record, parse_record<RetryRecord>(**value));
  if (!is_record_current(record, mark)) write_batch.remove(entry.key);
  return {};
}

// Passes every entry under `tag` to `expire`. Returns the number of entries.
Task<Result<std::size_t>> sweep_entries(LogContext& context, std::string_view tag,
                                        Status (*expire)(WriteBatch&, const storage::KeyValue&)) {
  std::size_t entry_count = 0;
  storage::RangeReader reader(context.store, storage::make_prefix_range(tag),
                              context.options.slice_documents);
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(const std::vector<storage::KeyValue> entries,
                        co_await read_paced_chunk(context.store, reader));
    entry_count += entries.size();
    WriteBatch write_batch(context);
    const WriteBatch::Step step = [&]() -> Status {
      for (const storage::KeyValue& entry : entries) {
        RETURN_IF_ERROR(write_batch.defer_missing(expire(write_batch, entry)));
      }
      return {};
    };
    CO_RETURN_IF_ERROR(co_await write_batch.commit_step(step));
  }
  co_return entry_count;
}

Task<Status> sweep_sessions(LogContext& context) {
  CO_ASSIGN_OR_RETURN(const std::size_t mark_count,
                      co_await sweep_entries(context, high_water_mark_tag, expire_mark));
  CO_RETURN_IF_ERROR(co_await sweep_entries(context, record_tag, expire_record));
  if (mark_count == 0) co_return Status();
  WriteBatch write_batch(context);
  // A constant increment, so that neither a pause nor the wall clock can age a mark early.
  const WriteBatch::Step step = [&] {
    stage_logged_time(write_batch, context.catalog.get_logged_time_ms() +
                                       to_milliseconds(context.options.session_sweep_interval));
    return Status();
  };
  co_return co_await write_batch.commit_step(step);
}

}  // namespace

Task<> run_session_expiry(LogContext& context) {
  while (true) {
    co_await sleep_for(context.runtime, context.options.session_sweep_interval);
    const Status status = co_await sweep_sessions(context);
    if (!status.ok()) {
      WAYBILL_LOG(context.runtime, debug, "session_sweep_failed", "{}", status.error().to_string());
    }
  }
}

}  // namespace waybill::shard
