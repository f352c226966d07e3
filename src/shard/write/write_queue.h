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
// journal/member_cache_misses.md.
class WriteQueue {
 public:
  // Await it once before the write, which has then checked nothing yet. It does not suspend unless
  // the write will reach the next log batch all the same. Destroy it once the write is appended.
  class [[nodiscard]] Turn : Waiter {
   public:
    Turn(WriteQueue& queue, const WriteCall& call) : queue_(queue), call_(call) {}
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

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

  // True if the next writes are unlikely to run at once.
  bool is_collecting() const { return queued_count_ > 0 && !is_draining_; }

 private:
  bool should_queue(const WriteCall& call);
  void add_turn(Turn& turn, std::coroutine_handle<> handle);
  void run_slice();
  Task<> drain_queue();

  Runtime& runtime_;
  LogContext& context_;
  // The elements of both are Turns.
  WaiterList turns_;
  WaiterList started_turns_;
  // Since the last drain, including cancelled ones.
  std::size_t queued_count_ = 0;
  bool is_draining_ = false;
  Condition queue_full_;
  Condition turns_ended_;
  TaskGroup tasks_;
};

}  // namespace waybill::shard
