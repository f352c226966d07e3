#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "runtime/executor.h"
#include "runtime/network.h"
#include "runtime/task_group.h"

namespace waybill::rpc {

// Identifies a stream among those that one I/O thread has served.
using StreamId = std::uint64_t;

// What one turn of the state loop sends to an I/O thread, or the reverse.
struct StreamBatch {
  struct Entry {
    StreamId stream_id;
    // The entry's data begins where that of the previous entry ends, in `bytes` and in `shared`.
    std::size_t end_offset;
    std::size_t shared_end_index;
    // How many more of the stream's bytes from the other direction have been passed on.
    std::size_t credit_bytes;
  };

  void add_entry(StreamId stream_id, std::size_t credit_bytes) {
    entries.push_back({stream_id, bytes.size(), shared.size(), credit_bytes});
  }

  std::vector<Entry> entries;
  std::string bytes;
  // Output only.
  std::vector<Stream::SharedOutput> shared;
  // Jobs to run, or jobs that have run.
  std::vector<BackgroundJob*> jobs;
  // When the first input was read.
  MonotonicTime input_time;
};

// One stream's flow control between the two threads, for one direction of its data. The receiver
// returns credit once per half window, so most batches need no answer.
class FlowWindow {
 public:
  static constexpr std::size_t window_bytes = 256 * kibibyte;

  // The sender's side.
  void record_sent_bytes(std::size_t byte_count) { pending_bytes_ += byte_count; }
  void record_credit(std::size_t byte_count) { pending_bytes_ -= byte_count; }
  std::size_t get_excess_bytes() const {
    return pending_bytes_ - std::min(pending_bytes_, window_bytes);
  }

  // The receiver's side.
  void record_received_bytes(std::size_t byte_count) { pending_bytes_ += byte_count; }
  // `held_bytes` have not been passed on yet.
  bool is_credit_due(std::size_t held_bytes) const {
    return pending_bytes_ >= held_bytes + window_bytes / 2;
  }
  // Returns zero unless a credit is due.
  std::size_t take_credit(std::size_t held_bytes) {
    if (!is_credit_due(held_bytes)) return 0;
    return std::exchange(pending_bytes_, held_bytes) - held_bytes;
  }

 private:
  // Those without credit.
  std::size_t pending_bytes_ = 0;
};

// Collects a turn's entries, and sends them as one message at the end of the turn.
class BatchSender {
 public:
  // `fill_batch` is called at the end of a turn in which request_flush was, and `post_batch` for
  // each batch that is not empty.
  BatchSender(Runtime& runtime, std::function<void()> fill_batch,
              std::function<void(StreamBatch)> post_batch);

  // The caller must also call request_flush or send_batch.
  StreamBatch& get_batch() { return batch_; }
  void request_flush() {
    if (!waiter_.is_linked()) scheduler_.wake_at_end_of_turn(waiter_);
  }
  // Call it before posting a message that must follow the entries so far.
  void send_batch();

 private:
  Task<> flush_batches();

  Scheduler& scheduler_;
  std::function<void()> fill_batch_;
  std::function<void(StreamBatch)> post_batch_;
  StreamBatch batch_;
  // Of flush_batches.
  Waiter waiter_;
  TaskGroup tasks_;
};

}  // namespace waybill::rpc
