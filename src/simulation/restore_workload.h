#pragma once

#include "backup/job.h"
#include "simulation/stream_workload.h"

namespace waybill::simulation {

// Takes a backup and archives all later changes, with an archiver that it restarts at random. Then
// rolls the backup forward to random times, and compares each result with the change stream.
class RestoreWorkload {
 public:
  RestoreWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source,
                  const StreamWorkload& stream);

  // Requires that no fault has begun.
  Task<> start();
  void stop() { tasks_.cancel_all(); }
  // Records the violations. Call after StreamWorkload::finish. `observe_result` sees each result of
  // a roll-forward.
  using Observer = std::function<Status(const std::string& directory, const backup::Manifest&)>;
  Task<> finish(Observer observe_result);

 private:
  backup::ClusterAccess get_access() { return {runtime_, cluster_.get_rpc_client(), config_}; }
  Task<> run_archivers();
  Task<> run_archiver_briefly();
  Task<> complete_archive(HybridTime time);
  // Returns the directory name of a set, other than a removed one, whose files end before `time`.
  std::optional<std::string> find_incomplete_set(HybridTime time);
  // True if a roll-forward's error names a gap whose start no member of that set held any more.
  bool reports_lost_history(const std::string& message) const;
  Task<Status> check_time(HybridTime time, std::string output_directory);

  Cluster& cluster_;
  Runtime& runtime_;
  Recorder& recorder_;
  const StreamWorkload& stream_;
  simulated_runtime::Random random_;
  bool is_enabled_;
  replication::ReplicaSetClient config_;
  std::optional<backup::Manifest> backup_;
  Observer observe_result_;
  TaskGroup tasks_;
};

}  // namespace waybill::simulation
