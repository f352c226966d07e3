#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/condition.h"
#include "runtime/network.h"

namespace waybill {

// A Stream for sequential request-reply code in one coroutine. It copies its input once, and stops
// reading while it holds more than read_at_least asked for plus 64 KiB.
class BufferedStream final : StreamHandler {
 public:
  BufferedStream(Runtime& runtime, std::unique_ptr<Stream> stream);

  // Suspends until get_input() has `byte_count` bytes. Fails with the close error, or with
  // ErrorCode::timeout at `deadline`.
  Task<Status> read_at_least(std::size_t byte_count, MonotonicTime deadline = no_deadline);
  // Valid until the next suspension or consume_input.
  std::string_view get_input() const { return input_; }
  void consume_input(std::size_t byte_count) { input_.erase(0, byte_count); }

  void write(std::string_view bytes) { stream_->write(bytes); }
  // Suspends until the kernel has accepted all output. Fails like read_at_least.
  Task<Status> wait_until_sent(MonotonicTime deadline = no_deadline);

  Stream& get_stream() { return *stream_; }
  bool is_closed() const { return close_error_.has_value(); }

 private:
  std::size_t handle_data(std::string_view data) override;
  void handle_close(const Error& error) override;
  void handle_drain() override;
  Error describe_failure() const;

  std::unique_ptr<Stream> stream_;
  Condition readable_;
  Condition drained_;
  std::string input_;
  std::size_t requested_bytes_ = 0;
  std::optional<Error> close_error_;
};

}  // namespace waybill
