#pragma once

#include <span>
#include <vector>

#include "replication/state_machine.h"
#include "shard/state/contexts.h"
#include "shard/state/log_entry.h"

namespace waybill::shard {

// Applies committed entries to the Store and the Catalog, in every role.
class StateMachine final : public replication::StateMachine {
 public:
  // The primary's duties.
  class Listener {
   public:
    virtual void start_primary_tasks() = 0;
    virtual void stop_primary_tasks() = 0;
    // Receives each entry that this member appended as primary, just before it is applied.
    virtual void observe_commit(std::span<const Mutation> mutations) = 0;
    // These two are called in every role: before the catalog is loaded, and just before each entry
    // is applied.
    virtual Task<Status> load_transactions() = 0;
    virtual Status observe_entry(std::span<const Mutation> mutations, HybridTime time) = 0;

   protected:
    ~Listener() = default;
  };

  // Neither `context` nor `listener` is used before load_state.
  StateMachine(Runtime& runtime, LogContext& context, Listener& listener)
      : context_(context), listener_(listener), prefetches_(runtime, WorkClass::point) {}

  Task<Status> load_state() override;
  Step<Status> apply_entry(const replication::Entry& entry) override;
  Task<Status> replay_entry(const replication::Entry& entry,
                            replication::RangeReplay& replay) override;
  void prefetch_entries(std::span<const replication::EntryPointer> entries) override;
  void handle_step_up(replication::Term term) override;
  void handle_step_down() override;

 private:
  // The slow path of apply_entry, for decoded mutations_ that need the disk or a background job.
  Task<Status> resolve_and_apply(replication::LogPosition position);
  // Applies mutations_, all of which have their values.
  Status apply_mutations(const replication::LogPosition& position, bool is_standby);

  LogContext& context_;
  Listener& listener_;
  // Of the entry that is being applied. Between entries it only keeps its memory.
  std::vector<Mutation> mutations_;
  TaskGroup prefetches_;
};

}  // namespace waybill::shard
