#pragma once

#include <functional>
#include <memory>
#include <string>

#include "replication/log/log.h"

namespace waybill::replication {

// A member's active log and, during a rebuild, the staging log of the entries after the checkpoint.
class LogSet {
 public:
  // `handle_sync` runs after a log's durable index has risen, before any waiter.
  LogSet(Runtime& runtime, const Options& options, std::shared_ptr<storage::Ballast> ballast,
         std::function<void()> handle_sync);
  ~LogSet();

  std::string get_active_directory() const { return options_.get_log_directory(); }
  // Each opens a log that follows the entry `anchor`. The second starts empty.
  Task<Status> open_active_log(LogPosition anchor);
  Task<Result<std::shared_ptr<Log>>> create_staging_log(LogPosition anchor);

  // Null until open_active_log has succeeded. A caller that suspends keeps a copy.
  const std::shared_ptr<Log>& get_active_log() const { return active_log_; }
  bool is_staging() const { return staging_log_ != nullptr; }
  // The log that pulled entries go to.
  Log& get_pull_log() const { return staging_log_ ? *staging_log_ : *active_log_; }
  // Starts a new generation, in which the follower pulls into `log`, or the active log if null.
  void set_staging_log(std::shared_ptr<Log> log);
  // Durably replaces the active log with the staging log, and starts a new generation.
  Task<Status> adopt_staging_log();
  std::uint64_t get_generation() const { return generation_; }

  Condition& get_sync_condition() { return synced_; }
  // Notified when the active log has a new segment or has been replaced.
  Condition& get_growth_condition() { return grown_; }
  Condition& get_generation_condition() { return generation_changed_; }

 private:
  std::string get_staging_directory() const { return options_.directory + "/staging-log"; }
  Task<Status> remove_staging_directory();
  Task<Result<std::shared_ptr<Log>>> open_log(std::string directory, LogPosition anchor);

  Runtime& runtime_;
  const Options& options_;
  std::shared_ptr<storage::Ballast> ballast_;
  std::function<void()> handle_sync_;
  std::shared_ptr<Log> active_log_;
  std::shared_ptr<Log> staging_log_;
  std::uint64_t generation_ = 0;
  Condition synced_;
  Condition grown_;
  Condition generation_changed_;
};

}  // namespace waybill::replication
