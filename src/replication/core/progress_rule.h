#pragma once

#include "base/time.h"

// The progress rule: a primary whose stall exceeds the election timeout hands over to a follower
// whose longest recent stall is less than half as long.
//
// The former primary remembers its stall, so leadership returns to it only after a stall that is
// twice as long. Members that are equally slow therefore cannot pass it around.
namespace waybill::replication {

inline bool is_healthier(Duration follower_peak_stall, Duration primary_stall) {
  return follower_peak_stall < primary_stall / 2;
}

}  // namespace waybill::replication
