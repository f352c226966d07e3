#include "base/agreed_clock.h"

#include <algorithm>

namespace waybill {

void AgreedClock::record_round(std::vector<Offset> offsets) {
  has_peer_reading_ |= offsets.size() > 1;
  // Of two clocks that disagree, either may be the wrong one.
  if (offsets.size() < 2 || (offsets.size() == 2 && !are_close(offsets[0], offsets[1]))) return;
  std::ranges::sort(offsets);
  const Offset median = offsets[(offsets.size() - 1) / 2];
  // A step must last for two rounds, because several of the clocks may be one host's.
  if (!offset_ || are_close(median, *offset_) || are_close(median, last_median_)) offset_ = median;
  last_median_ = median;
}

}  // namespace waybill
