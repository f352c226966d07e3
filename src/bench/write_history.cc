#include "bench/write_history.h"

#include <algorithm>
#include <span>

#include "base/bytes.h"

namespace waybill::bench {
namespace {

constexpr std::size_t max_block_count = 1 << 16;
// With more scans of unknown outcome on one shipment, only the count is checked.
constexpr std::size_t max_subset_search_size = 20;

// An encoded history is its index count, and then this for each shipment that is not simply present
// and unscanned, followed by the tokens of its scans with unknown outcome.
struct StoredRecord {
  std::uint64_t index = 0;
  std::int64_t acknowledged_checksum = 0;
  std::uint32_t acknowledged_count = 0;
  std::int32_t sent_count = 0;
  std::uint32_t min_scan_count = 0;
  std::uint32_t presence = 0;
  std::uint64_t unknown_token_count = 0;
};
static_assert(std::has_unique_object_representations_v<StoredRecord>);

// Removes `value` from the start of `bytes`. Returns false if `bytes` is too short.
template <typename T>
bool take_value(std::string_view& bytes, T& value) {
  if (bytes.size() < sizeof(T)) return false;
  value = load_little_endian<T>(bytes.data());
  bytes.remove_prefix(sizeof(T));
  return true;
}

bool has_subset(std::span<const std::int64_t> tokens, std::size_t size, std::int64_t sum) {
  if (size == 0) return sum == 0;
  if (tokens.size() < size) return false;
  return has_subset(tokens.subspan(1), size - 1, sum - tokens.front()) ||
         has_subset(tokens.subspan(1), size, sum);
}

}  // namespace

WriteHistory::WriteHistory(std::uint64_t loaded_count,
                           std::function<bool(std::uint64_t)> may_have_expired)
    : may_have_expired_(std::move(may_have_expired)),
      index_count_(loaded_count),
      block_pointers_(max_block_count) {}

WriteHistory::Record& WriteHistory::get_record(std::uint64_t index) {
  CHECK(index / records_per_block < max_block_count, "shipment index={} is too large", index);
  std::atomic<Block*>& pointer = block_pointers_[index / records_per_block];
  if (pointer.load() == nullptr) [[unlikely]] {
    const std::scoped_lock lock(mutex_);
    if (pointer.load() == nullptr) pointer = blocks_.emplace_back(std::make_unique<Block>()).get();
  }
  return (*pointer.load())[index % records_per_block];
}

Presence WriteHistory::get_presence(std::uint64_t index) {
  const Presence presence = get_record(index).presence;
  const bool is_expiring =
      presence == Presence::present && may_have_expired_ && may_have_expired_(index);
  return is_expiring ? Presence::deleting : presence;
}

void WriteHistory::import_state(std::uint64_t index, const ScanState& state) {
  Record& record = get_record(index);
  record.acknowledged_checksum = state.checksum;
  record.acknowledged_count = state.count;
  record.min_scan_count = state.count;
  record.sent_count =
      std::max(static_cast<std::int32_t>(state.count), std::ranges::max(state.events) + 1);
  record.presence = Presence::present;
  store_maximum(index_count_, index + 1);
}

void WriteHistory::record_acknowledged_scan(const Expectation& expectation, std::int64_t token) {
  Record& record = get_record(expectation.index);
  record.acknowledged_checksum += token;
  const std::uint32_t acknowledged_count = ++record.acknowledged_count;
  store_maximum(record.min_scan_count,
                std::max(acknowledged_count, expectation.min_scan_count + 1));
}

void WriteHistory::record_unknown_scan(std::uint64_t index, std::int64_t token) {
  const std::scoped_lock lock(mutex_);
  unknown_tokens_by_index_[index].push_back(token);
}

Expectation WriteHistory::get_expectation(std::uint64_t index) {
  return {index, get_record(index).min_scan_count.load(), get_presence(index)};
}

Status WriteHistory::check_found(const Expectation& expectation, const ScanState& state) {
  Record& record = get_record(expectation.index);
  if (expectation.presence == Presence::deleted) {
    return make_error(ErrorCode::corruption, "found after its deletion was acknowledged");
  }
  if (record.presence == Presence::absent) {
    return make_error(ErrorCode::corruption, "found although it was never inserted");
  }
  if (state.count < expectation.min_scan_count) {
    return make_error(ErrorCode::corruption,
                      "stale read or lost write: scan_count={}, expected at least {}", state.count,
                      expectation.min_scan_count);
  }
  const std::int32_t sent_count = record.sent_count;
  if (std::cmp_greater(state.count, sent_count) || std::ranges::max(state.events) >= sent_count) {
    return make_error(
        ErrorCode::corruption,
        "doubled or foreign write: scan_count={}, last_scan={}, but {} scans were sent",
        state.count, state.events.back(), sent_count);
  }
  store_maximum(record.min_scan_count, state.count);
  return {};
}

Status WriteHistory::check_not_found(const Expectation& expectation) {
  if (expectation.presence == Presence::present &&
      get_presence(expectation.index) == Presence::present) {
    return make_error(ErrorCode::corruption, "not found after its insert was acknowledged");
  }
  return {};
}

Status WriteHistory::check_final_state(std::uint64_t index, const ScanState& state) {
  const Record& record = get_record(index);
  std::vector<std::int64_t> unknown_tokens;
  {
    const std::scoped_lock lock(mutex_);
    const auto entry = unknown_tokens_by_index_.find(index);
    if (entry != unknown_tokens_by_index_.end()) unknown_tokens = entry->second;
  }
  const std::uint32_t acknowledged_count = record.acknowledged_count;
  const std::size_t extra_count = std::size_t{state.count} - acknowledged_count;
  if (state.count >= acknowledged_count && extra_count <= unknown_tokens.size() &&
      (unknown_tokens.size() > max_subset_search_size ||
       has_subset(unknown_tokens, extra_count, state.checksum - record.acknowledged_checksum))) {
    return {};
  }
  return make_error(ErrorCode::corruption,
                    "lost or doubled write: scan_count={} and scan_checksum={}, expected {} and {} "
                    "plus some of {} scans with unknown outcome",
                    state.count, state.checksum, acknowledged_count,
                    record.acknowledged_checksum.load(), unknown_tokens.size());
}

std::string WriteHistory::encode_records() {
  std::string bytes;
  append_little_endian(bytes, get_index_count());
  for (std::uint64_t index = 0; index < get_index_count(); ++index) {
    const Record& record = get_record(index);
    if (record.presence == Presence::present && record.sent_count == 0) continue;
    const auto tokens = unknown_tokens_by_index_.find(index);
    const bool has_tokens = tokens != unknown_tokens_by_index_.end();
    append_little_endian(
        bytes, StoredRecord{index, record.acknowledged_checksum, record.acknowledged_count,
                            record.sent_count, record.min_scan_count,
                            std::uint32_t(record.presence.load()),
                            has_tokens ? tokens->second.size() : 0});
    if (!has_tokens) continue;
    for (const std::int64_t token : tokens->second) append_little_endian(bytes, token);
  }
  return bytes;
}

bool WriteHistory::decode_records(std::string_view bytes) {
  std::uint64_t index_count = 0;
  if (!take_value(bytes, index_count) || index_count > max_block_count * records_per_block) {
    return false;
  }
  index_count_ = index_count;
  for (std::uint64_t index = 0; index < index_count; ++index) {
    set_presence(index, Presence::present);
  }
  for (StoredRecord stored; take_value(bytes, stored);) {
    if (stored.index >= index_count) return false;
    Record& record = get_record(stored.index);
    record.acknowledged_checksum = stored.acknowledged_checksum;
    record.acknowledged_count = stored.acknowledged_count;
    record.sent_count = stored.sent_count;
    record.min_scan_count = stored.min_scan_count;
    record.presence = Presence(stored.presence);
    for (std::uint64_t token_index = 0; token_index < stored.unknown_token_count; ++token_index) {
      if (!take_value(bytes, unknown_tokens_by_index_[stored.index].emplace_back())) return false;
    }
  }
  return bytes.empty();
}

}  // namespace waybill::bench
