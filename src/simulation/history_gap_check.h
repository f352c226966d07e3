#pragma once

#include <string>

#include "simulation/recorder.h"
#include "simulation/session.h"

namespace waybill::simulation {

// The checker "history_gap": a stream that resumes from before a shard's lost entries, among which
// is a migration, must never advance past them.
class HistoryGapCheck {
 public:
  HistoryGapCheck(Cluster& cluster, Recorder& recorder);

  // Call before the entries that will be lost.
  Task<Status> record_position();
  // Resumes from that position again and again. `lost_time` follows the lost migration.
  Task<> run_streams(HybridTime lost_time);

 private:
  Task<CommandResult> open_stream(std::string options);

  Cluster& cluster_;
  Recorder& recorder_;
  Session session_;
  // JSON. Empty if the logs are too short for a stream.
  std::string token_;
};

}  // namespace waybill::simulation
