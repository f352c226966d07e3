#include "shard/sessions/session_records.h"

#include <algorithm>

#include "shard/conversions.h"
#include "shard/sessions/packed_results.h"

namespace waybill::shard {
namespace {

// Every write logs the bounds, so long keys are cut.
constexpr std::size_t max_bound_bytes = 48;

void copy_key_bounds(const HighWaterMark& source, HighWaterMark& target) {
  clear_key_bounds(target);
  if (!source.has_bounds_key_version()) return;
  target.set_bounds_key_version(source.bounds_key_version());
  target.set_lowest_key(source.lowest_key());
  target.set_highest_key(source.highest_key());
}

bool lacks_result_time(const HighWaterMark& mark) {
  return mark.result_time() == 0 && (!mark.packed_results().empty() || mark.has_first_result() ||
                                     !mark.highest_record_id().empty());
}

HighWaterMark merge_transactions(HighWaterMark local, HighWaterMark incoming) {
  if (incoming.transaction_number() > local.transaction_number()) return incoming;
  if (incoming.transaction_number() < local.transaction_number()) return local;
  // The local time stays, so marks that travel back and forth still expire.
  const HighWaterMark::State state = std::max(local.state(), incoming.state());
  if (state != HighWaterMark::ACTIVE) return seal_mark(local, state);
  // A mark with results but without their time leaves the time of all unknown.
  local.set_result_time(lacks_result_time(local) || lacks_result_time(incoming)
                            ? 0
                            : std::max(local.result_time(), incoming.result_time()));
  merge_packed_results(*local.mutable_packed_results(), incoming.packed_results());
  if (incoming.has_first_result())
    local.mutable_first_result()->Swap(incoming.mutable_first_result());
  if (incoming.highest_record_id() > local.highest_record_id()) {
    local.set_highest_record_id(incoming.highest_record_id());
  }
  local.set_attempt(std::max(local.attempt(), incoming.attempt()));
  if (incoming.has_multi_key_version()) local.set_multi_key_version(incoming.multi_key_version());
  return local;
}

}  // namespace

std::string make_record_key(IncarnationId incarnation, std::string_view session,
                            std::string_view record_id) {
  std::string key = make_key(record_tag, incarnation);
  key.push_back(static_cast<char>(session.size()));
  return std::move(key.append(session).append(record_id));
}

std::string get_high_water_mark_key(std::string_view record_key) {
  const auto [incarnation, suffix] = split_key(record_tag, record_key);
  return make_high_water_mark_key(incarnation,
                                  suffix.substr(1, static_cast<std::uint8_t>(suffix.front())));
}

Result<std::optional<HighWaterMark>> read_high_water_mark(WriteBatch& write_batch,
                                                          std::string_view mark_key) {
  ASSIGN_OR_RETURN(const storage::Value value, write_batch.read(mark_key));
  if (!value) return std::nullopt;
  ASSIGN_OR_RETURN(HighWaterMark mark, parse_record<HighWaterMark>(*value));
  return mark;
}

bool is_record_current(const RetryRecord& record, const std::optional<HighWaterMark>& mark) {
  return mark && mark->state() == HighWaterMark::ACTIVE &&
         mark->transaction_number() == record.transaction_number();
}

void extend_key_bounds(HighWaterMark& mark, std::string_view lowest, std::string_view highest) {
  if (!mark.has_bounds_key_version()) return;
  if (highest.empty()) return clear_key_bounds(mark);
  lowest = lowest.substr(0, max_bound_bytes);
  highest = highest.substr(0, max_bound_bytes);
  // No key is empty, so an empty highest_key means that the session has no statement yet.
  const std::string& current = mark.highest_key();
  if (current.empty() || lowest < mark.lowest_key()) mark.mutable_lowest_key()->assign(lowest);
  if (current.empty() || current.starts_with(highest) ||
      (highest > current && !highest.starts_with(current))) {
    mark.mutable_highest_key()->assign(highest);
  }
}

void clear_key_bounds(HighWaterMark& mark) {
  mark.clear_bounds_key_version();
  mark.clear_lowest_key();
  mark.clear_highest_key();
}

bool may_have_written(const HighWaterMark& mark, std::uint64_t key_version,
                      const KeyInterval& interval) {
  if (!mark.has_bounds_key_version() || mark.bounds_key_version() != key_version) return true;
  return mark.lowest_key() < interval.max &&
         (mark.highest_key() >= interval.min || interval.min.starts_with(mark.highest_key()));
}

void clear_transaction(HighWaterMark& mark, HighWaterMark::State state) {
  mark.set_state(state);
  mark.clear_packed_results();
  mark.clear_first_result();
  mark.clear_highest_record_id();
  mark.clear_attempt();
  mark.clear_multi_key_version();
  mark.clear_result_time();
  if (!mark.has_bounds_key_version()) clear_key_bounds(mark);
}

HighWaterMark seal_mark(HighWaterMark mark, HighWaterMark::State state) {
  clear_transaction(mark, state);
  return mark;
}

HighWaterMark make_inherited_mark(const messages::SessionMark& source,
                                  std::int64_t logged_time_ms) {
  HighWaterMark mark;
  mark.set_transaction_number(source.transaction_number());
  mark.set_state(HighWaterMark::INHERITED);
  mark.set_logged_time_ms(logged_time_ms - static_cast<std::int64_t>(source.age_ms()));
  return mark;
}

HighWaterMark merge_marks(HighWaterMark local, HighWaterMark incoming) {
  if (local.has_bounds_key_version() && incoming.has_bounds_key_version() &&
      local.bounds_key_version() == incoming.bounds_key_version()) {
    extend_key_bounds(local, incoming.lowest_key(), incoming.highest_key());
  } else {
    clear_key_bounds(local);
  }
  copy_key_bounds(local, incoming);
  return merge_transactions(std::move(local), std::move(incoming));
}

Status stage_merged_mark(WriteBatch& write_batch, std::string_view mark_key,
                         HighWaterMark incoming) {
  ASSIGN_OR_RETURN(std::optional<HighWaterMark> local, read_high_water_mark(write_batch, mark_key));
  std::optional<std::string> previous;
  if (local) {
    previous = local->SerializeAsString();
    incoming = merge_marks(*std::move(local), std::move(incoming));
  }
  std::string merged = incoming.SerializeAsString();
  if (merged != previous) write_batch.put(std::string(mark_key), std::move(merged));
  return {};
}

}  // namespace waybill::shard
