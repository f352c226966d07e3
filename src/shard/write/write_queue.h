#pragma once

#include <cstddef>

#include "runtime/task_group.h"
#include "shard/write/writes.h"

namespace waybill::shard {

// Point writes that wait for their log batch before they are evaluated, not after it.
//
// A paced primary commits the writes of several ticks together. Evaluated as they arrive, a few per
// tick, each of them finds its code and its structures evicted from the CPU's caches. This queue
// runs them back to back when the batch is due, and the batch waits for that. See
// journal/shard_point_path.md.
class WriteQueue {
 public:
  class [[nodiscard]] Turn : Waiter {
   public:
    Turn(WriteQueue& queue, const WriteCall& call) : queue_(queue), call_(call) {}

    bool await_ready() const { return !queue_.should_queue(call_); }
    void await_suspend(std::coroutine_handle<> awaiting) { queue_.add_turn(*this, awaiting); }
    void await_resume() const {}

   private:
    friend class WriteQueue;

    WriteQueue& queue_;
    const WriteCall& call_;
  };

  // `context` is not used during construction.
  WriteQueue(Runtime& runtime, LogContext& context);

  // Does not suspend unless the write of `call` will reach the next log batch all the same. It has
  // checked nothing when it resumes.
  Turn wait_for_turn(const WriteCall& call) { return {*this, call}; }
  // True if the next writes are unlikely to run at once.
  bool is_collecting() const { return queued_count_ > 0 && !is_draining_; }

 private:
  bool should_queue(const WriteCall& call);
  void add_turn(Turn& turn, std::coroutine_handle<> handle);
  void run_slice();
  Task<> drain_queue();

  Runtime& runtime_;
  LogContext& context_;
  // Each is a Turn.
  WaiterList turns_;
  // Since the last drain, including cancelled ones.
  std::size_t queued_count_ = 0;
  bool is_draining_ = false;
  Condition queue_full_;
  TaskGroup tasks_;
};

}  // namespace waybill::shard
