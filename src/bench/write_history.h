#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "bench/shipment_codec.h"

namespace waybill::bench {

// Only advances. A write with an unknown outcome leaves `inserting` or `deleting` in place.
enum class Presence : std::uint8_t { absent, inserting, present, deleting, deleted };

// What was known about a shipment when a request was sent, and so what the reply must reflect.
struct Expectation {
  std::uint64_t index = 0;
  std::uint32_t min_scan_count = 0;
  Presence presence = Presence::absent;
};

// What one generator has sent and had acknowledged, per shipment index. Thread-safe.
class WriteHistory {
 public:
  // `may_have_expired` takes an index. Such a shipment counts as `deleting`.
  explicit WriteHistory(std::uint64_t loaded_count,
                        std::function<bool(std::uint64_t)> may_have_expired = {});

  // Returns the first of `count` unused indexes.
  std::uint64_t allocate_indexes(std::uint64_t count) { return index_count_.fetch_add(count); }
  std::uint64_t get_index_count() const { return index_count_.load(); }

  Presence get_presence(std::uint64_t index);
  void set_presence(std::uint64_t index, Presence presence) {
    get_record(index).presence.store(presence);
  }
  // Takes `state`, which an earlier run left, as the shipment's history.
  void import_state(std::uint64_t index, const ScanState& state);

  // Returns the scan's sequence number. Exactly one of the next two calls, or neither for a scan
  // that matched no document, follows.
  std::int32_t begin_scan(std::uint64_t index) { return get_record(index).sent_count.fetch_add(1); }
  void record_acknowledged_scan(const Expectation& expectation, std::int64_t token);
  void record_unknown_scan(std::uint64_t index, std::int64_t token);

  Expectation get_expectation(std::uint64_t index);

  // Check a reply for linearizability: it must reflect every write acknowledged, and every state
  // read, before the request was sent, and no write that has not been sent.
  Status check_found(const Expectation& expectation, const ScanState& state);
  Status check_not_found(const Expectation& expectation);
  // Requires that no write is in flight. Checks that `state` holds each acknowledged scan once and
  // each scan of unknown outcome at most once.
  Status check_final_state(std::uint64_t index, const ScanState& state);

  // Both require that no other thread uses the history. decode_records requires a new history, and
  // returns false if `bytes` is not a result of encode_records.
  std::string encode_records();
  bool decode_records(std::string_view bytes);

 private:
  struct Record {
    std::atomic<std::int64_t> acknowledged_checksum;
    std::atomic<std::uint32_t> acknowledged_count;
    std::atomic<std::int32_t> sent_count;
    std::atomic<std::uint32_t> min_scan_count;
    std::atomic<Presence> presence;
  };
  static constexpr std::uint64_t records_per_block = 1 << 16;
  using Block = std::array<Record, records_per_block>;

  Record& get_record(std::uint64_t index);

  std::function<bool(std::uint64_t)> may_have_expired_;
  std::atomic<std::uint64_t> index_count_;
  std::vector<std::atomic<Block*>> block_pointers_;
  // Guards the two members below.
  std::mutex mutex_;
  std::vector<std::unique_ptr<Block>> blocks_;
  std::map<std::uint64_t, std::vector<std::int64_t>> unknown_tokens_by_index_;
};

template <typename T>
void store_maximum(std::atomic<T>& target, T value) {
  T current = target.load();
  while (current < value && !target.compare_exchange_weak(current, value)) {
  }
}

}  // namespace waybill::bench
