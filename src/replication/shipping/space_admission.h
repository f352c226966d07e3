#pragma once

#include <optional>

#include "replication/core/core.h"
#include "replication/log/log.h"
#include "replication/member_context.h"

namespace waybill::replication {

// A primary's rule for disks that are nearly exhausted: it appends an entry only while a quorum has
// disk space for that entry and for all before it. Some quorum can then always store the first
// entry of a later term, without which the set would serve no reads. An entry that only a minority
// has stored cannot be discarded instead, because after a reboot it may be a committed one.
// See journal/bugs/exhausted_shard_after_reboot.md.
class SpaceAdmission {
 public:
  // All methods require the primary role.
  SpaceAdmission(const MemberContext& context, const Core& core, const Log& log)
      : context_(context), core_(core), log_(log) {}

  // Call after each step of the Core.
  void observe_progress();
  // False while a further entry must wait for earlier ones to be synced, or for disk space.
  bool can_append() const { return has_quorum(log_.get_last_index()); }
  // True while no quorum has disk space for an entry after the committed ones.
  bool is_exhausted() const { return !has_quorum(core_.get_commit_index()); }
  // See Replica::check_free_space.
  Status check_free_space(storage::SpaceShortage shortage) const;
  // Zero unless is_exhausted().
  Duration get_exhausted_duration() const;

 private:
  Status check_shortages(storage::SpaceShortage shortage) const;
  bool has_limited_voter() const;
  // True if a quorum can store the log through `index`, and one more entry.
  bool has_quorum(LogIndex index) const;

  const MemberContext& context_;
  const Core& core_;
  const Log& log_;
  std::optional<MonotonicTime> exhaustion_time_;
};

}  // namespace waybill::replication
