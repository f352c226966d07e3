#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/time.h"
#include "bench/administrator.h"
#include "bench/key_distribution.h"
#include "bench/write_history.h"

namespace waybill::bench {

// The state that all threads of a generator share. Members that are neither atomic nor thread-safe
// change only between phases, while no worker thread runs.
struct Workload {
  Workload(const Options& options, Uri uri, const Mix& mix);

  // Counts a wrong answer about the shipment with `number`, and prints the first few.
  void report_violation(std::uint64_t number, std::string_view description);
  // Counts a failed command of the load or the verification, and prints the first few.
  void report_phase_failure(const Error& error);
  void set_layout(Layout new_layout);
  // Returns the shard that this generator believes to own `position`. Requires has_positions().
  std::size_t find_shard(std::uint64_t position) const;
  void set_owner(const Range& range, std::size_t shard);
  bool has_positions() const { return !layout.ranges.empty() && !options.has_hashed_key; }

  const Options& options;
  const Uri uri;
  const boost::random::discrete_distribution<std::size_t, double> operations;
  const ShipmentCodec codec;
  const KeyDistribution keys;
  // Empty unless the mix has range scans.
  std::vector<std::uint64_t> indexes_in_key_order;
  WriteHistory history;

  // The ranges at the start of the run. Moves by the balancer or another generator are not seen.
  Layout layout;
  std::vector<std::atomic<std::size_t>> owners;
  // Odd while a range moves. The positions are those of the current or the last move.
  std::atomic<std::uint64_t> move_epoch = 0;
  std::atomic<std::uint64_t> first_moving_position = 0;
  std::atomic<std::uint64_t> last_moving_position = 0;

  MonotonicTime start_time;
  MonotonicTime measurement_start_time;
  std::atomic<MonotonicTime> end_time;

  // The next index that the load, the import or the verification will process.
  std::atomic<std::uint64_t> next_phase_index = 0;
  std::atomic<std::uint64_t> processed_count = 0;
  // Shipments plus scans that the import found, or the history file's checksum. It seeds the
  // traffic, so reruns differ.
  std::atomic<std::uint64_t> imported_count = 0;
  std::atomic<std::uint64_t> phase_failure_count = 0;
  // Retention deletes shipments in the order of their indexes.
  std::atomic<std::uint64_t> deleted_count = 0;
  std::atomic<std::uint64_t> violation_count = 0;
};

}  // namespace waybill::bench
