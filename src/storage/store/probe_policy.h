#pragma once

#include <cstdint>

namespace waybill::storage {

// Decides whether the loop thread looks for an uncached key in the page cache before it passes the
// key to a read thread. A probe that succeeds saves two wake-ups. One that fails starts the disk
// read on the loop, and the thread repeats its look-up. See journal/miss_path.md.
class ProbePolicy {
 public:
  // A `max_failure_share` of 1 always probes.
  explicit ProbePolicy(double max_failure_share) : max_failure_share_(max_failure_share) {}

  // While most probes fail, only a sample of them is made, which shows when that changes.
  bool should_probe() {
    return failure_share_ <= max_failure_share_ || ++skipped_count_ % sample_count == 0;
  }
  void record_probe(bool has_failed) {
    failure_share_ += ((has_failed ? 1 : 0) - failure_share_) / sample_count;
  }

 private:
  static constexpr std::uint32_t sample_count = 32;

  double max_failure_share_;
  // A moving average.
  double failure_share_ = 0;
  std::uint32_t skipped_count_ = 0;
};

}  // namespace waybill::storage
