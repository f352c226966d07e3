#include "bench/workload.h"

#include <algorithm>
#include <chrono>
#include <cstdio>

namespace waybill::bench {
namespace {

constexpr std::uint64_t max_printed_count = 10;

bool may_have_expired(const Options& options, std::uint64_t index) {
  // The server's clock may be this far ahead of the generator's.
  constexpr auto max_clock_difference = 2s;
  if (options.expiry_rate == 0) return false;
  const auto expiry_time = options.get_expiry_unix_ms(options.get_shipment_number(index)) * 1ms;
  return expiry_time < std::chrono::system_clock::now().time_since_epoch() + max_clock_difference;
}

std::size_t find_range(const Layout& layout, std::uint64_t position) {
  const auto next = std::ranges::upper_bound(layout.ranges, position, {}, &Range::first_position);
  return std::max<std::ptrdiff_t>(next - layout.ranges.begin(), 1) - 1;
}

}  // namespace

Workload::Workload(const Options& options, Uri uri, const Mix& mix)
    : options(options),
      uri(std::move(uri)),
      operations(mix.begin(), mix.end()),
      codec(options),
      keys(options, codec),
      history(options.get_loaded_count(),
              [&options](std::uint64_t index) { return may_have_expired(options, index); }) {
  if (mix[static_cast<std::size_t>(Operation::range_scan)] > 0) {
    indexes_in_key_order = sort_indexes_by_key(options, codec, options.get_loaded_count());
  }
}

void Workload::report_violation(std::uint64_t number, std::string_view description) {
  if (violation_count++ >= max_printed_count) return;
  fmt::print(stderr, "VIOLATION: shipment {}: {}\n", codec.get_key(number).get_text(), description);
}

void Workload::report_phase_failure(const Error& error) {
  if (phase_failure_count++ < max_printed_count)
    fmt::print(stderr, "error: {}\n", error.to_string());
}

void Workload::set_layout(Layout new_layout) {
  layout = std::move(new_layout);
  owners = std::vector<std::atomic<std::size_t>>(layout.ranges.size());
  for (std::size_t index = 0; index < owners.size(); ++index) {
    owners[index] = layout.ranges[index].shard;
  }
}

std::size_t Workload::find_shard(std::uint64_t position) const {
  return owners[find_range(layout, position)];
}

void Workload::set_owner(const Range& range, std::size_t shard) {
  if (!has_positions() || shard >= layout.shards.size()) return;
  const std::size_t last_index = find_range(layout, range.last_position);
  for (std::size_t index = find_range(layout, range.first_position); index <= last_index; ++index) {
    owners[index] = shard;
  }
}

}  // namespace waybill::bench
