#include "replication/log/log_set.h"

#include "runtime/executor.h"

namespace waybill::replication {

LogSet::LogSet(Runtime& runtime, const Options& options, std::shared_ptr<storage::Ballast> ballast,
               std::function<void()> handle_sync)
    : runtime_(runtime),
      options_(options),
      ballast_(std::move(ballast)),
      handle_sync_(std::move(handle_sync)),
      synced_(runtime),
      grown_(runtime),
      generation_changed_(runtime) {}

LogSet::~LogSet() {
  // A suspended caller may keep the log alive, but its tasks must end with this object.
  if (active_log_) active_log_->stop();
}

Task<Status> LogSet::remove_staging_directory() {
  co_return co_await run_in_background(
      runtime_, ThreadPool::log,
      [&file_system = runtime_.get_file_system(), directory = get_staging_directory()] {
        return file_system.remove_path(directory);
      });
}

Task<Result<std::shared_ptr<Log>>> LogSet::open_log(std::string directory, LogPosition anchor) {
  return Log::open(runtime_, options_, ballast_, std::move(directory), anchor,
                   [this](bool has_new_segment) {
                     if (has_new_segment) grown_.notify_all();
                     synced_.notify_all();
                     handle_sync_();
                   });
}

Task<Status> LogSet::open_active_log(LogPosition anchor) {
  CO_RETURN_IF_ERROR(co_await remove_staging_directory());
  CO_ASSIGN_OR_RETURN(active_log_, co_await open_log(get_active_directory(), anchor));
  active_log_->start_maintenance();
  co_return Status();
}

Task<Result<std::shared_ptr<Log>>> LogSet::create_staging_log(LogPosition anchor) {
  CHECK(!is_staging());
  CO_RETURN_IF_ERROR(co_await remove_staging_directory());
  co_return co_await open_log(get_staging_directory(), anchor);
}

void LogSet::set_staging_log(std::shared_ptr<Log> log) {
  if (staging_log_) staging_log_->stop();
  staging_log_ = std::move(log);
  ++generation_;
  generation_changed_.notify_all();
}

Task<Status> LogSet::adopt_staging_log() {
  active_log_->stop();
  CO_RETURN_IF_ERROR(co_await staging_log_->move_directory(get_active_directory()));
  active_log_ = std::exchange(staging_log_, nullptr);
  active_log_->start_maintenance();
  set_staging_log(nullptr);
  handle_sync_();
  co_return Status();
}

}  // namespace waybill::replication
