#include "bench/range_mover.h"

#include <algorithm>
#include <cstdio>

namespace waybill::bench {
namespace {

// Returns the other shard with the fewest ranges, which keeps a long run balanced.
std::size_t choose_recipient(const Layout& layout, std::size_t donor) {
  std::vector<std::size_t> range_counts(layout.shards.size());
  for (const Range& range : layout.ranges) ++range_counts[range.shard];
  range_counts[donor] = layout.ranges.size() + 1;
  return std::ranges::min_element(range_counts) - range_counts.begin();
}

}  // namespace

Task<> move_ranges(Runtime& runtime, Workload& workload, Administrator& administrator,
                   Report& report) {
  const Duration interval = workload.options.move_interval_ms * Duration(1ms);
  Random random(combine_bits(workload.options.seed, workload.imported_count));
  Layout layout = workload.layout;
  for (MonotonicTime time = workload.start_time + interval / 2; time < workload.end_time.load();
       time = std::max(time + interval, runtime.get_monotonic_time())) {
    co_await sleep_until(runtime, time);
    if (time >= workload.end_time.load()) break;
    Range& range = layout.ranges[random() % layout.ranges.size()];
    const std::size_t recipient = choose_recipient(layout, range.shard);
    workload.first_moving_position = range.first_position;
    workload.last_moving_position = range.last_position;
    ++workload.move_epoch;
    const Status status = co_await administrator.move_range(range, layout.shards[recipient]);
    ++workload.move_epoch;
    if (status.ok()) {
      range.shard = recipient;
      workload.set_owner(range, recipient);
      ++report.totals["moves"];
      report.latencies["move_range"].record_latency(
          to_microseconds(runtime.get_monotonic_time() - time));
      continue;
    }
    ++report.totals["failed_moves"];
    fmt::print(stderr, "moveRange failed: {}\n", status.error().to_string());
    // The balancer may have changed the range, or the move may have committed after all.
    Result<Layout> current_layout = co_await administrator.read_layout();
    if (current_layout.ok()) layout = *std::move(current_layout);
  }
}

}  // namespace waybill::bench
