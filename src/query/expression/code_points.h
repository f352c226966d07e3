#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

namespace waybill::query {

inline bool is_continuation_byte(char byte) { return (byte & 0xC0) == 0x80; }

inline std::int32_t count_code_points(std::string_view text) {
  return static_cast<std::int32_t>(std::ssize(text) -
                                   std::ranges::count_if(text, is_continuation_byte));
}

}  // namespace waybill::query
