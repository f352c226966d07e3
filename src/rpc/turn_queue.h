#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/task_group.h"

namespace waybill::rpc {

// Limits the frames that a server's connections start in one turn of the event loop, and serves the
// remaining connections in later turns, first in, first out. A write needs several turns to commit,
// and a heartbeat needs one, so both would otherwise wait for the whole backlog each time. See
// journal/failover_backlog.md.
class TurnQueue {
 public:
  // A connection. It leaves the queue when destroyed.
  class Entry : public ListHook<> {
   public:
    // The entry has left the queue. Returns the number of frames that it will now start.
    virtual std::size_t handle_turn() = 0;

   protected:
    ~Entry() = default;
  };

  explicit TurnQueue(Runtime& runtime) : runtime_(runtime), tasks_(runtime) {}

  // The most frames that one of `connection_count` connections starts before the others do, after
  // `pass_count` earlier quanta. A small first quantum serves every connection's oldest
  // requests soon. It then doubles, so that a lasting backlog amortizes the system calls.
  static std::size_t get_quantum(std::size_t connection_count, std::size_t pass_count);

  // True if no entry is queued and this turn has capacity left.
  bool has_capacity();
  // Follows a call to has_capacity in the same turn.
  void record_frames(std::size_t frame_count) { frame_count_ += frame_count; }
  void enqueue(Entry& entry);

 private:
  Task<> serve_entries();

  Runtime& runtime_;
  IntrusiveList<Entry> entries_;
  std::uint64_t turn_count_ = 0;
  // Frames started in the turn turn_count_.
  std::size_t frame_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace waybill::rpc
