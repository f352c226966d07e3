#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>

#include "base/time.h"

namespace waybill {

// Decides when an event loop reads new requests only at ticks, one period apart, so that many share
// a wake-up, a message to each peer, a quorum exchange and a log sync. See journal/pacing.md.
//
// That spends latency. So a loop is paced only while requests arrive at a high rate that does not
// depend on their latency, and while neither it nor a node that it calls is busy with bulk work.
class Pacer {
 public:
  // What the pacer keeps for each connection of a client.
  struct ClientHistory {
    MonotonicTime request_time{};
    // The caller sets this.
    MonotonicTime reply_time{};
    // Consecutive requests that followed the previous reply at once.
    std::uint64_t immediate_request_count = 0;
  };

  // Zero disables pacing.
  void set_max_period(Duration period) { max_period_ = period; }
  // For a loop that follows another's decision instead of its own requests. Zero disables pacing.
  void set_fixed_period(Duration period);
  // A router's period is shorter at a higher rate, and below the maximum because a request also
  // waits for the tick that reads its reply. A member's is the longest that its routers allow, but
  // together with its requests' wait for the disk at most the maximum.
  Duration get_period() const;

  void record_client_request(ClientHistory& history, MonotonicTime now);
  // For a request from another node, `allowed_delay` is that node's get_allowed_delay().
  void record_request(Duration allowed_delay);
  void record_disk_wait(Duration duration) {
    ++window_.disk_wait_count;
    window_.disk_wait_sum += duration;
  }
  // For a reply from a node whose is_busy() was true.
  void record_busy_reply() { window_.has_busy_peer = true; }
  // Bulk work or a large transfer will continue in the next turn. Ticks would slow down a long
  // burst.
  void record_bulk_turn(MonotonicTime now);
  // For a period from `now`, the loop reads requests in every turn.
  void suspend_ticks(MonotonicTime now) { resume_time_ = now + period_; }
  // Ends pacing until the following windows allow it again.
  void stop_pacing() {
    suitable_windows_.reset();
    is_paced_ = false;
  }

  // Call evaluate_window once the time has reached this.
  MonotonicTime get_window_end() const;
  void evaluate_window(MonotonicTime now);

  bool is_paced() const { return is_paced_; }
  // How long the nodes that this one calls may leave its requests unread.
  Duration get_allowed_delay() const { return is_paced_ && has_clients_ ? period_ : Duration(); }
  // Whether the loop reads replies only at ticks. A router's replies come from many shards, one at
  // a time, and each wake-up would cost both ends more than the message. A member's come from its
  // peers, and every waiting request needs them. See journal/reply_polling.md.
  bool should_poll_replies() const { return is_paced_ && has_clients_; }
  // True for a router.
  bool has_clients() const { return has_clients_; }
  bool is_busy() const { return is_busy_; }
  // Whether more than 1% of the last window's requests waited for the disk.
  bool has_disk_waits() const { return disk_wait_ > Duration(); }
  // Whether the loop leaves new requests unread until the next tick.
  bool should_wait_for_tick(MonotonicTime now) const { return is_paced_ && now >= resume_time_; }
  // The least time between two log batches. Zero unless the loop is paced.
  Duration get_commit_interval() const;

 private:
  struct Window {
    MonotonicTime start_time{};
    std::int64_t delayable_request_count = 0;
    Duration max_allowed_delay{};
    // From closed loops, and from nodes that are not paced.
    std::int64_t urgent_request_count = 0;
    std::int64_t active_client_count = 0;
    std::int64_t bulk_turn_count = 0;
    std::int64_t disk_wait_count = 0;
    Duration disk_wait_sum{};
    bool has_busy_peer = false;
  };

  Duration max_period_{};
  Duration period_{};
  // The mean of the last window, if enough requests waited to affect their 99th percentile. At most
  // max_period_.
  Duration disk_wait_{};
  Window window_;
  // Whether each of the latest windows allowed pacing.
  std::bitset<5> suitable_windows_;
  MonotonicTime resume_time_{};
  MonotonicTime bulk_turn_time_{};
  std::int64_t burst_turn_count_ = 0;
  bool has_clients_ = false;
  bool has_fixed_period_ = false;
  bool is_paced_ = false;
  bool is_busy_ = false;
};

}  // namespace waybill
