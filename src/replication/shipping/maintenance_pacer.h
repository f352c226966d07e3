#pragma once

#include <deque>

#include "replication/core/recent_extreme.h"
#include "replication/log/log.h"
#include "replication/member_context.h"

namespace waybill::replication {

// Keeps a primary's maintenance from delaying its clients, whichever link or disk they share. It
// paces the entries that maintenance appends, and the ranges and checkpoints that it sends.
//
// A commit is late once it has taken Options::get_max_maintenance_delay longer than the fastest
// recent one. Maintenance pauses while a commit is late, or replies have been queuing for that
// long. Otherwise it has a window of bytes, which the commit of the next entry frees. The window
// doubles in each round trip that it limits, and halves in each that is late. It also limits the
// replies that wait for their sockets, which would keep using the link during a pause. See
// journal/congested_links.md.
class MaintenancePacer {
 public:
  MaintenancePacer(MemberContext& context, const Log& log);

  // Suspends until maintenance may continue or stop() is called. Maintenance gets a turn in each
  // idle_heartbeat_interval even while commits are late, unless their latency fell in that
  // interval, so it always ends. Commits may be waiting for a rebuild, so one does not pause while
  // there are none at all.
  Task<> wait_for_turn(bool is_rebuild);
  // Call before appending or sending `byte_count` bytes. Requires that stop() was not called.
  void record_bytes(std::uint64_t byte_count);

  void observe_commit_index(LogIndex commit_index);
  // Call when the role ends. The log is not used afterwards.
  void stop();

 private:
  // Bytes in the window, which the commit of `index` frees.
  struct Charge {
    LogIndex index = 0;
    std::uint64_t byte_count = 0;
    MonotonicTime time;
  };

  Duration get_late_latency() const;
  void free_charges(MonotonicTime now);
  bool are_replies_late() const;
  bool is_window_full(MonotonicTime now) const;
  bool have_commits_stopped(MonotonicTime now) const;
  void restart_interval(MonotonicTime now);
  bool has_turn(MonotonicTime now);

  MemberContext& context_;
  const Log& log_;
  bool is_stopped_ = false;
  LogIndex commit_index_;
  MonotonicTime commit_time_;
  RecentExtreme<std::less<>> min_latency_{Duration::max()};
  std::deque<Charge> charges_;
  std::uint64_t charged_bytes_ = 0;
  std::uint64_t window_bytes_;
  // When a turn was last used or skipped, and the age of the oldest uncommitted entry then.
  MonotonicTime interval_start_time_ = MonotonicTime::min();
  Duration initial_commit_age_{};
  Condition committed_;
};

}  // namespace waybill::replication
