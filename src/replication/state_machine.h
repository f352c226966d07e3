#pragma once

#include <span>

#include "base/result.h"
#include "replication/entry.h"
#include "runtime/step.h"

namespace waybill::replication {

class RangeReplay;

// Store keys that start with this byte belong to the Replica. A state machine must not write them.
inline constexpr char reserved_key_prefix = '\0';

// The replicated state, kept in the storage::Store that the Replica was given. No callback runs
// inside a call to the Replica, and each may call the Replica. An error counts as damage, and
// the member replaces its state with that of a peer.
class StateMachine {
 public:
  // Discards all in-memory state and reloads it from the Store. Called by Replica::start and after
  // a rebuild has replaced the Store's content. Entries are not applied meanwhile.
  virtual Task<Status> load_state() = 0;

  // Applies one committed command, in log order, once per load_state. Must be deterministic. It
  // may suspend to read from the Store, but from its first change until it returns it must not
  // suspend. It passes to_applied_position(entry.position) to Store::apply, or changes nothing.
  virtual Step<Status> apply_entry(const Entry& entry) = 0;

  // Makes in `replay` the changes that apply_entry made in the Store, for the repair of a member
  // that has halted at damage. A state machine that never reads the Store in apply_entry never
  // halts for that reason.
  virtual Task<Status> replay_entry(const Entry& entry, RangeReplay& /*replay*/) {
    co_return make_error(ErrorCode::corruption, "entry {} cannot be applied to a part of the state",
                         entry.position.index);
  }

  // Announces the entries, of any kind, that are applied next, so that their cache misses can
  // overlap. Only an optimization: not called for every entry.
  virtual void prefetch_entries(std::span<const EntryPointer> /*entries*/) {}

  // This member is now the primary of `term` and has applied every entry of the log.
  virtual void handle_step_up(Term term) = 0;

  // Follows each handle_step_up. Unapplied entries may still be applied, or be rolled back: discard
  // the overlay of uncommitted writes and cancel the primary's tasks.
  virtual void handle_step_down() = 0;

 protected:
  ~StateMachine() = default;
};

}  // namespace waybill::replication
