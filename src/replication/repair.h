#pragma once

#include <functional>
#include <optional>
#include <string>

#include "replication/rebuild.h"

namespace waybill::replication {

// Reacts to a damaged Store or a halted Applier: a primary hands over to an undamaged follower, and
// any other member copies an undamaged peer's checkpoint. Without such a peer it only waits, so the
// last copy is never discarded.
class Repair {
 public:
  // Called only while the member is primary.
  struct Leadership {
    std::function<Task<Status>(std::string successor_name)> transfer_to;
    std::function<void()> step_down;
  };

  Repair(ReplicaState& state, Applier& applier, Rebuild& rebuild, Leadership leadership);

  // Calls Applier::load_state, after replacing a Store that is too damaged for that. Call it before
  // the log is opened, because that discards a log that does not continue the Store.
  Task<Status> load_store();
  void start();

 private:
  struct Source {
    rpc::Peer peer;
    MemberStatus status;
  };

  const Error* find_damage() const;
  void publish_damage(const Error* damage);
  Task<> watch_damage();
  Task<> run_repairs();
  Task<> hand_over();
  Task<> copy_from_peer(LogIndex minimum_index);
  // Returns the undamaged peers that have applied `minimum_index`.
  Task<std::vector<Source>> find_sources(LogIndex minimum_index);

  ReplicaState& state_;
  Applier& applier_;
  Rebuild& rebuild_;
  Leadership leadership_;
  // The newest membership that a peer has reported. The settings may name replaced members.
  ReplicaSet reported_set_;
  std::size_t attempt_count_ = 0;
  MonotonicTime next_copy_time_ = MonotonicTime::min();
  Gauge& damaged_gauge_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
