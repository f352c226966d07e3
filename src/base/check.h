#pragma once

#include <fmt/core.h>

#include <string_view>

namespace waybill {

// Prints the failed condition and message to standard error, then aborts the process.
[[noreturn]] void fail_check(const char* file, int line, const char* condition,
                             std::string_view message = {});

}  // namespace waybill

// Aborts on a programming error, also in release builds. Never use it on external input.
// Usage: CHECK(condition) or CHECK(condition, "index={} exceeds size={}", index, size).
#define CHECK(condition, ...)                        \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::waybill::fail_check(__FILE__, __LINE__,   \
                               #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))
