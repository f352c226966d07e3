#include "base/agreed_clock.h"

#include <algorithm>

namespace waybill {

void AgreedClock::record_round(std::vector<Offset> offsets, Offset hybrid_offset) {
  finished_round_ = started_round_;
  has_peer_reading_ |= offsets.size() > 1;
  // Of two clocks that disagree, either may be the wrong one.
  if (offsets.size() < 2 || (offsets.size() == 2 && !are_close(offsets[0], offsets[1]))) return;
  std::ranges::sort(offsets);
  const Offset median = offsets[(offsets.size() - 1) / 2];
  // A step must last for two rounds, because several of the clocks may be one host's.
  if (!offset_ || are_close(median, *offset_) || are_close(median, last_median_)) {
    offset_ = median;
    hybrid_offset_ = std::max(median, hybrid_offset);
    confirming_round_ = finished_round_;
    agreement_time_ = round_start_time_;
  }
  last_median_ = median;
}

std::uint64_t AgreedClock::request_round() {
  requested_round_ = started_round_ + 1;
  if (listener_) listener_();
  return requested_round_;
}

}  // namespace waybill
