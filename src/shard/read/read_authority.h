#pragma once

#include <memory>

#include "messages/shard.pb.h"
#include "replication/replica.h"

namespace waybill::shard {

// A member's right to answer one read from its applied state: as the primary, or as a follower.
//
//   acquire -> OwnershipCheck::admit_request -> read -> confirm
class ReadAuthority {
 public:
  ReadAuthority(replication::Replica& replica, const messages::ReadOptions& options,
                MonotonicTime deadline)
      : replica_(replica),
        options_(options),
        deadline_(deadline),
        is_follower_(options.mode() == messages::READ_MODE_FOLLOWER ||
                     (options.mode() == messages::READ_MODE_ANY_MEMBER && !replica.is_primary())) {}

  bool is_follower() const { return is_follower_; }

  // A follower waits for the session's time here, so the ownership check that follows sees every
  // fence and tombstone that precedes that time.
  Step<Status> acquire(std::int64_t router_time_ms = 0) {
    if (is_follower_) {
      return replica_.prepare_follower_read(HybridTime{options_.after_time()}, deadline_,
                                            options_.max_lag_ms() * 1ms,
                                            WallTime(router_time_ms * 1ms));
    }
    ASSIGN_OR_RETURN(term_, replica_.check_primary());
    return Status();
  }

  // True on a primary whose pending entries may precede the session's time. The request has
  // advanced this node's clock, and `confirm` reserves that time in the log, so no later entry can.
  bool is_behind_session() const {
    return !is_follower_ && replica_.get_applied_time() < HybridTime{options_.after_time()};
  }

  // Call it after `acquire` if is_behind_session(), and a pending entry changes what is read. Other
  // reads must not wait, because an entry may be waiting for disk space.
  Task<Status> wait_for_pending_entries() {
    Status committed = co_await replica_.wait_for_commit(replica_.get_last_position(), deadline_);
    if (!committed.ok()) committed.error().outcome_unknown = false;
    co_return committed;
  }

  // For a read whose own work may have outlasted the first deadline.
  void set_deadline(MonotonicTime deadline) { deadline_ = deadline; }

  // For a read that is about to wait for the disk: `confirm` then takes the result of the quorum
  // exchange that serves the reads which arrived with it, instead of starting another. That proves
  // the applied state current after the request's arrival, and each later state is committed, so
  // it too was current at some time during the request.
  void start_confirmation() {
    if (is_follower_ || confirmation_ ||
        !replica_.is_time_reserved(HybridTime{options_.after_time()})) {
      return;
    }
    confirmation_ = std::make_unique<replication::PrimaryWait>(confirm());
  }

  replication::PrimaryWait confirm(replication::Urgency urgency = replication::Urgency::batched) {
    if (is_follower_) return replica_.check_follower_read(options_.max_lag_ms() * 1ms);
    if (confirmation_) return std::move(*std::exchange(confirmation_, nullptr));
    if (!replica_.is_time_reserved(HybridTime{options_.after_time()}))
      return reserve_time_and_confirm(urgency);
    return replica_.confirm_primary(term_, deadline_, urgency);
  }

 private:
  Task<Status> reserve_time_and_confirm(replication::Urgency urgency) {
    CO_RETURN_IF_ERROR(
        co_await replica_.reserve_time(term_, HybridTime{options_.after_time()}, deadline_));
    co_return co_await replica_.confirm_primary(term_, deadline_, urgency);
  }

  replication::Replica& replica_;
  const messages::ReadOptions& options_;
  MonotonicTime deadline_;
  bool is_follower_;
  replication::Term term_{};
  std::unique_ptr<replication::PrimaryWait> confirmation_;
};

}  // namespace waybill::shard
