#pragma once

#include <span>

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

   protected:
    ~Listener() = default;
  };

  // Neither `context` nor `listener` is used before load_state.
  StateMachine(Runtime& runtime, LogContext& context, Listener& listener)
      : context_(context), listener_(listener), prefetches_(runtime, WorkClass::point) {}

  Task<Status> load_state() override;
  Task<Status> apply_entry(const replication::Entry& entry) override;
  Task<Status> replay_entry(const replication::Entry& entry,
                            replication::RangeReplay& replay) override;
  void prefetch_entries(std::span<const replication::EntryPointer> entries) override;
  void handle_step_up(replication::Term term) override;
  void handle_step_down() override;

 private:
  LogContext& context_;
  Listener& listener_;
  TaskGroup prefetches_;
};

}  // namespace waybill::shard
