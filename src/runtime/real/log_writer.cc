#include "runtime/real/log_writer.h"

#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <thread>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"
#include "runtime/real/resource_shortage.h"

namespace waybill {
namespace {

constexpr std::size_t max_pending_bytes = mebibyte;
constexpr Duration flush_timeout = 1s;

// One write per line, so that the lines of processes that share a pipe do not interleave. A log
// that cannot be written must not stop the node.
void write_lines(int descriptor, std::string_view lines) {
  while (!lines.empty()) {
    const std::size_t line_bytes = std::min(lines.find('\n'), lines.size() - 1) + 1;
    const ssize_t written_bytes = ::write(descriptor, lines.data(), line_bytes);
    if (written_bytes >= 0) {
      lines.remove_prefix(written_bytes);
    } else if (errno == EAGAIN) {
      pollfd entry{descriptor, POLLOUT};
      ::poll(&entry, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

}  // namespace

LogWriter::LogWriter(int descriptor) : state_(std::make_shared<State>(descriptor)) {}

LogWriter::~LogWriter() {
  flush();
  const std::lock_guard lock(state_->mutex);
  state_->is_stopping = true;
  state_->changed.notify_all();
}

bool LogWriter::write_line(std::string_view line) {
  const std::lock_guard lock(state_->mutex);
  if (state_->pending_lines.size() >= max_pending_bytes) return false;
  state_->pending_lines += line;
  if (!state_->has_thread) {
    // Without a thread, the lines wait for the next one or for flush().
    std::optional<std::thread> thread = start_thread([state = state_] { run_writer(state); });
    state_->has_thread = thread.has_value();
    if (thread) thread->detach();
  }
  state_->changed.notify_all();
  return true;
}

void LogWriter::flush() {
  std::unique_lock lock(state_->mutex);
  if (!state_->has_thread)
    write_lines(state_->descriptor, std::exchange(state_->pending_lines, {}));
  state_->changed.wait_for(lock, flush_timeout,
                           [&] { return state_->pending_lines.empty() && !state_->is_writing; });
}

void LogWriter::run_writer(const std::shared_ptr<State>& state) {
  ::pthread_setname_np(::pthread_self(), "log_output");
  std::unique_lock lock(state->mutex);
  while (true) {
    state->changed.wait(lock, [&] { return state->is_stopping || !state->pending_lines.empty(); });
    if (state->is_stopping) return;
    const std::string lines = std::exchange(state->pending_lines, {});
    state->is_writing = true;
    lock.unlock();
    write_lines(state->descriptor, lines);
    lock.lock();
    state->is_writing = false;
    state->changed.notify_all();
  }
}

}  // namespace waybill
