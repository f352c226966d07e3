#pragma once

#include "replication/control/consensus.h"
#include "replication/discarded_entries.h"

namespace waybill::replication {

// Saves the entries of a removed member that a recovery has given up. No primary follows up on such
// a member, whose data the operator deletes.
class RemovalCheck {
 public:
  RemovalCheck(MemberContext& context, Consensus& consensus, LogSet& logs,
               DiscardedEntries& discarded_entries)
      : context_(context),
        consensus_(consensus),
        logs_(logs),
        discarded_entries_(discarded_entries),
        mutex_(context.runtime) {}

  // Waits for the member's removal, and calls check_log with the membership of the set's primary.
  Task<> watch_removal();
  // `members` is the set's current membership. Only the first call of a process has an effect.
  Task<> check_log(ReplicaSet members);
  bool holds_given_up_entries() const { return holds_given_up_entries_; }

 private:
  Task<> ask_members();

  MemberContext& context_;
  Consensus& consensus_;
  LogSet& logs_;
  DiscardedEntries& discarded_entries_;
  Mutex mutex_;
  bool is_checked_ = false;
  bool holds_given_up_entries_ = false;
};

}  // namespace waybill::replication
