#pragma once

#include <map>

#include "backup/backup.h"
#include "simulation/transactions/transfer_workload.h"

namespace waybill::simulation {

// Replays a change stream of the accounts. The state after each cluster time is a snapshot.
class TransferStream {
 public:
  TransferStream(Cluster& cluster, Recorder& recorder, TransferWorkload& transfers,
                 simulated_runtime::Random& random);

  // Requires that the accounts exist, and that no transfer has begun.
  Task<> open();
  Task<> follow_changes();
  // Reads until the stream has passed the present, which must then equal its state. Returns false
  // if that has to be repeated.
  Task<bool> catch_up();

 private:
  // True if it was never opened, or has lost its history.
  bool has_ended() const { return token_.empty(); }
  // Returns false if it has failed, or returned events.
  Task<bool> read_batch();
  void apply_event(document::DocumentView event);
  void add_snapshot(Duration start_time);

  Cluster& cluster_;
  Recorder& recorder_;
  TransferWorkload& transfers_;
  simulated_runtime::Random& random_;
  Session session_;
  // JSON. Empty if the stream did not open, or its history is lost.
  std::string token_;
  std::int64_t cursor_id_ = 0;
  std::uint64_t event_time_ = 0;
  // The time up to which the last batch was complete.
  HybridTime complete_time_{};
  std::map<std::int64_t, std::int64_t> balances_;
};

// Adds the accounts of a backup, if it has them, as a snapshot of `start_time`.
Status add_backup_snapshot(FileSystem& file_system, const std::string& directory,
                           const backup::Manifest& manifest, Duration start_time,
                           TransferWorkload& transfers);

// Takes one backup after another. Those that the faults prevent prove nothing.
Task<> run_transfer_backups(Cluster& cluster, Recorder& recorder, TransferWorkload& transfers);

}  // namespace waybill::simulation
