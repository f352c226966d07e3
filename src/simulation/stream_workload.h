#pragma once

#include "checker/change_stream.h"
#include "simulation/client.h"
#include "simulation/log_trim_monitor.h"
#include "simulation/parameter_source.h"

namespace waybill::simulation {

// Follows the changes of `collections` with one change stream, which it resumes through another
// router after every error and at random.
class StreamWorkload {
 public:
  StreamWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source,
                 std::vector<std::string> collections);

  // Requires that the collections are empty and that no fault has begun.
  Task<> start();
  void stop() { tasks_.cancel_all(); }
  // Reads the remaining changes of a healthy cluster, and records the violations.
  Task<> finish();

  bool is_enabled() const { return is_enabled_; }
  bool includes_collection(std::string_view name) const {
    return std::ranges::count(collections_, name) > 0;
  }
  const std::vector<checker::StreamedChange>& get_changes() const { return changes_; }
  const LogTrimMonitor& get_log_monitor() const { return log_monitor_; }

 private:
  Task<> follow_changes();
  // Runs one aggregate or getMore command.
  Task<> read_batch();
  // Returns the BSON of a token that follows every acknowledged write, or no bytes.
  Task<std::string> read_current_token();
  // Handles code 286, which requires that some replica set has lost the changes after the token.
  void handle_history_error(const CommandResult& result);
  void record_event(document::DocumentView event);

  Cluster& cluster_;
  Recorder& recorder_;
  simulated_runtime::Random random_;
  std::vector<std::string> collections_;
  bool is_enabled_;
  Session session_;
  LogTrimMonitor log_monitor_;
  std::vector<checker::StreamedChange> changes_;
  // The latest resume token, whole, as a driver keeps it. Empty if the stream is not running.
  std::string token_;
  std::int64_t cursor_id_ = 0;
  // The last resumption sent only `_data`, as with a token of commit 69cc460.
  bool is_resumed_without_history_ = false;
  bool is_history_lost_ = false;
  bool have_faults_ended_ = false;
  TaskGroup tasks_;
};

}  // namespace waybill::simulation
