#pragma once

#include <set>
#include <string>

#include "replication/control/consensus.h"
#include "replication/control/time_reservation.pb.h"

namespace waybill::replication {

// Calls Consensus::store_reserved_time.
inline constexpr rpc::Method<ReserveTimeRequest, Empty> reserve_time_method{579};

// Reserves hybrid times for a primary that has no disk space for a log entry. A quorum stores the
// time in its `vote` files, which are overwritten in place, and every later primary has a vote from
// one of those members. See journal/bugs/full_disk_reuses_time_of_causal_read.md.
class TimeReservation {
 public:
  TimeReservation(MemberContext& context, Consensus& consensus, Term term)
      : context_(context),
        consensus_(consensus),
        term_(term),
        mutex_(context.runtime),
        member_answered_(context.runtime),
        calls_(context.runtime) {}

  // Succeeds once no primary of a later term can give an entry a time of at most `time`. Fails with
  // `timeout`, or with out_of_disk_space if every member has answered and no quorum has the time.
  Task<Status> reserve_time(HybridTime time, MonotonicTime deadline);

 private:
  Task<Status> store_on_quorum(HybridTime time);
  Task<> store_on_member(Member member, HybridTime time);

  MemberContext& context_;
  Consensus& consensus_;
  Term term_;
  HybridTime reserved_time_{};
  // Held during a round of calls, which the following members describe.
  Mutex mutex_;
  std::set<std::string> storing_names_;
  std::size_t pending_call_count_ = 0;
  Condition member_answered_;
  TaskGroup calls_;
};

}  // namespace waybill::replication
