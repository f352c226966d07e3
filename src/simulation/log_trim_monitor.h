#pragma once

#include <map>
#include <set>

#include "simulation/cluster.h"
#include "simulation/recorder.h"

namespace waybill::simulation {

// Decides from the members' log files whether a replica set has lost the changes after a time. It
// reads them whenever a member refuses to return changes, because a later reading would also excuse
// a refusal that came too early.
class LogTrimMonitor {
 public:
  LogTrimMonitor(Cluster& cluster, const Recorder& recorder);

  // True if every member's log has started after `time`, or if the set was emptied, or was removed
  // after `time` and then stopped.
  bool has_lost_history(const std::string& set_name, HybridTime time) const;
  // True if the set has reported a recovery, and `time` is between its last surviving entry and
  // that recovery.
  bool is_within_outage(const std::string& set_name, HybridTime time) const;
  // Returns one line per member with the latest start of its log.
  std::string describe_logs() const;

 private:
  void sample_replica_set(Process& refusing_member);
  void record_recoveries(const Message& reply);

  Cluster& cluster_;
  const Recorder& recorder_;
  std::map<std::string, HybridTime> start_time_by_member_;
  // The earliest of the members' start times.
  std::map<std::string, HybridTime> start_time_by_set_;
  // The times of the entries before and after each recovery.
  std::map<std::string, std::set<std::pair<HybridTime, HybridTime>>> recovery_times_by_set_;
  MessageRule rule_;
};

}  // namespace waybill::simulation
