#include "runtime/real/json_log.h"

#include <fmt/chrono.h>

#include "base/bytes.h"

namespace waybill {

JsonLog::JsonLog(int descriptor, std::string_view node_name, MetricsRegistry& metrics)
    : quoted_node_name_(quote_json(node_name)),
      dropped_records_(
          metrics.get_counter("waybill_log_records_dropped_total",
                              "Log records dropped because standard error was blocked.")),
      writer_(descriptor) {}

void JsonLog::write_record(LogLevel level, std::string_view event, std::string_view message) {
  std::string lines = format_record(level, event, message);
  if (unreported_drop_count_ > 0) {
    lines.insert(0, format_record(LogLevel::warning, "log_records_dropped",
                                  fmt::format("count={}", unreported_drop_count_)));
  }
  if (writer_.write_line(lines)) {
    unreported_drop_count_ = 0;
  } else {
    ++unreported_drop_count_;
    dropped_records_.increment();
  }
}

std::string JsonLog::format_record(LogLevel level, std::string_view event,
                                   std::string_view message) const {
  const auto now = std::chrono::system_clock::now();
  return fmt::format(
      R"({{"time":"{:%FT%T}.{:06}Z","level":"{}","node":{},"event":"{}","message":{}}})"
      "\n",
      fmt::gmtime(now), to_microseconds(now.time_since_epoch() % 1s), get_level_name(level),
      quoted_node_name_, event, quote_json(message));
}

}  // namespace waybill
