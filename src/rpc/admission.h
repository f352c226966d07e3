#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace waybill::rpc {

inline constexpr std::uint8_t all_percent = 100;
// For this long after an outage, such as an election, a queue is taken for its backlog and not for
// an overload. At 85% of the capacity, a backlog drains in six times the outage's duration.
inline constexpr Duration max_backlog_duration = 3s;

// How a request takes part in its server's admission control. By default it does not.
struct Admission {
  // The share of such requests that the caller admits, from 1 to 100. The server derives the
  // offered load from it. Zero: the caller sheds none of them.
  std::uint8_t percent = 0;
  // The server may refuse the request before it starts.
  bool is_refusable = false;
};

// The `detail` of the overloaded error with which a refusable request is refused.
inline constexpr std::string_view shed_detail = "shed";

inline bool is_shed(const Error& error) {
  return error.code == ErrorCode::overloaded && error.detail == shed_detail;
}

}  // namespace waybill::rpc
