#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/logger.h"
#include "base/metrics.h"
#include "runtime/real/log_writer.h"

namespace waybill {

// A node's log: one JSON object per line. Records that the reader does not take in time are dropped
// and counted, and the next record that fits is preceded by their number. Loop thread only.
class JsonLog {
 public:
  JsonLog(int descriptor, std::string_view node_name, MetricsRegistry& metrics);

  void write_record(LogLevel level, std::string_view event, std::string_view message);
  void flush() { writer_.flush(); }

 private:
  std::string format_record(LogLevel level, std::string_view event, std::string_view message) const;

  std::string quoted_node_name_;
  Counter& dropped_records_;
  std::uint64_t unreported_drop_count_ = 0;
  LogWriter writer_;
};

}  // namespace waybill
