#pragma once

#include <bitset>
#include <cstdint>

#include "base/time.h"

namespace waybill {

// Decides when an event loop reads new requests only at ticks, one period apart, so that many share
// a wake-up, a message to each peer, a quorum exchange and a log sync. See journal/pacing.md.
//
// That spends latency. So a loop is paced only while requests arrive at a high rate that does not
// depend on their latency, and while neither it nor a node that it calls is busy with other work.
class Pacer {
 public:
  // What the pacer keeps for each connection of a client.
  struct ClientHistory {
    MonotonicTime request_time{};
    // The caller sets this.
    MonotonicTime reply_time{};
    // Consecutive requests that followed the previous reply at once.
    std::uint32_t immediate_request_count = 0;
  };

  // Zero disables pacing.
  void set_period(Duration period) { period_ = period; }
  Duration get_period() const { return period_; }

  void record_client_request(ClientHistory& history, MonotonicTime now);
  // For a request from another node, `can_wait` is that node's is_pacing_clients().
  void record_request(bool can_wait) {
    ++(can_wait ? window_.delayable_request_count : window_.urgent_request_count);
  }
  // For a reply from a node whose is_busy() was true.
  void record_busy_reply() { window_.has_busy_peer = true; }
  // Bulk work or a large transfer will continue in the next turn. Ticks would slow it down.
  void record_bulk_turn(MonotonicTime now);

  // Call evaluate_window once the time has reached this.
  MonotonicTime get_window_end() const;
  // `loop_cpu_time` is the total CPU time of the loop's thread.
  void evaluate_window(MonotonicTime now, Duration loop_cpu_time);

  bool is_paced() const { return is_paced_; }
  bool is_pacing_clients() const { return is_paced_ && has_clients_; }
  bool is_busy() const { return is_busy_; }
  // Whether the loop leaves new requests unread until the next tick.
  bool should_wait_for_tick(MonotonicTime now) const { return is_paced_ && now >= bulk_end_time_; }
  // The least time between two log batches. Zero unless the loop is paced.
  Duration get_commit_interval() const;

 private:
  struct Window {
    MonotonicTime start_time{};
    Duration start_cpu_time{};
    std::int64_t delayable_request_count = 0;
    // From closed loops, and from nodes that are not paced.
    std::int64_t urgent_request_count = 0;
    std::int64_t active_client_count = 0;
    std::int64_t bulk_turn_count = 0;
    bool has_busy_peer = false;
  };

  Duration period_{};
  Window window_;
  // Whether each of the latest windows allowed pacing.
  std::bitset<5> suitable_windows_;
  MonotonicTime bulk_end_time_{};
  bool has_clients_ = false;
  bool is_paced_ = false;
  bool is_busy_ = false;
};

}  // namespace waybill
