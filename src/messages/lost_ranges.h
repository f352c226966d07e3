#pragma once

#include <algorithm>
#include <cstdint>

#include "messages/config.pb.h"

namespace waybill::messages {

inline bool has_common_keys(const LostRanges& left, const LostRanges& right) {
  return std::ranges::any_of(left.intervals(), [&](const Interval& interval) {
    const auto next =
        std::ranges::upper_bound(right.intervals(), interval.min(), {}, &Interval::max);
    return next != right.intervals().end() && next->min() < interval.max();
  });
}

// Returns the loss among `losses` whose load forbids loading `lost` from the files of
// `files_checksum`, or null. A client may have deleted the documents that such a load has inserted.
inline const LostRanges* find_conflicting_load(
    const google::protobuf::RepeatedPtrField<LostRanges>& losses, const LostRanges& lost,
    std::uint64_t backup_time, std::uint64_t files_checksum) {
  if (lost.first_backup_time() != 0)
    return lost.files_checksum() == files_checksum ? nullptr : &lost;
  const auto found = std::ranges::find_if(losses, [&](const LostRanges& other) {
    // A backup from between the two losses has other documents than one from before both.
    return other.preceding_reset_time() >= lost.reset_time() &&
           other.files_checksum() != files_checksum &&
           other.first_backup_time() <= lost.reset_time() && backup_time <= other.reset_time() &&
           has_common_keys(lost, other);
  });
  return found == losses.end() ? nullptr : &*found;
}

}  // namespace waybill::messages
