#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

namespace waybill {

enum class LogLevel : std::uint8_t { debug, info, warning, error, off };

constexpr std::string_view get_level_name(LogLevel level) {
  constexpr std::string_view names[] = {"debug", "info", "warning", "error", "off"};
  return names[static_cast<std::size_t>(level)];
}

// A node's structured log. Each record has a constant snake_case event name and a message.
// The sink escapes the message, so it may hold users' text, but never a secret.
class Logger {
 public:
  using Sink = std::function<void(LogLevel, std::string_view event, std::string_view message)>;

  void configure(LogLevel minimum_level, Sink sink) {
    minimum_level_ = minimum_level;
    sink_ = std::move(sink);
  }

  // Requires a sink.
  LogLevel& get_minimum_level() { return minimum_level_; }

  bool is_enabled(LogLevel level) const { return level >= minimum_level_; }

  void write_record(LogLevel level, std::string_view event, std::string_view message) const {
    sink_(level, event, message);
  }

 private:
  LogLevel minimum_level_ = LogLevel::off;
  Sink sink_;
};

}  // namespace waybill

// Usage: WAYBILL_LOG(runtime, info, "election_won", "term={}", term). Loop thread only.
// The format arguments are evaluated only if the level is enabled.
#define WAYBILL_LOG(runtime, level, event, ...)                              \
  do {                                                                       \
    if ((runtime).get_logger().is_enabled(::waybill::LogLevel::level)) {     \
      (runtime).get_logger().write_record(::waybill::LogLevel::level, event, \
                                          ::fmt::format(__VA_ARGS__));       \
    }                                                                        \
  } while (false)
