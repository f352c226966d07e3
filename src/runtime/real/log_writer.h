#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

namespace waybill {

// Writes lines to a file descriptor from its own thread, so that a reader that has stopped, or a
// hung disk, never blocks the caller. Thread-safe.
class LogWriter {
 public:
  // `descriptor` stays open for the rest of the process.
  explicit LogWriter(int descriptor);
  LogWriter(const LogWriter&) = delete;
  LogWriter& operator=(const LogWriter&) = delete;
  // Calls flush().
  ~LogWriter();

  // Returns false, and drops the line, if too much is waiting to be written.
  bool write_line(std::string_view line);
  // Waits until the lines so far are written, but for a second at most.
  void flush();

 private:
  // Shared with the thread, which may be blocked in a write for ever.
  struct State {
    int descriptor;
    std::mutex mutex;
    std::condition_variable changed;
    std::string pending_lines;
    bool has_thread = false;
    bool is_writing = false;
    bool is_stopping = false;
  };

  static void run_writer(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
};

}  // namespace waybill
