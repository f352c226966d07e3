#include "storage/store/scrubber.h"

#include <algorithm>
#include <utility>

#include "runtime/executor.h"

namespace waybill::storage {

Scrubber::Scrubber(Runtime& runtime, std::shared_ptr<const DataDirectory> directory,
                   Duration interval, Condition& damage_changed)
    : runtime_(runtime),
      directory_(std::move(directory)),
      interval_(interval),
      damage_changed_(damage_changed),
      pass_requested_(runtime),
      verified_bytes_(runtime.get_metrics().get_counter("waybill_storage_scrubbed_bytes_total",
                                                        "File bytes that the scrub has verified.")),
      tasks_(runtime, WorkClass::maintenance) {}

void Scrubber::watch_engine(const OpenedEngine& opened) {
  tasks_.cancel_all();
  engine_ = opened.engine;
  generation_ = opened.generation;
  has_marker_ = opened.has_damage_marker;
  damage_.reset();
  finished_request_count_ = request_count_;
  if (has_marker_) {
    report_damage(make_error(ErrorCode::corruption, "{} was damaged before the restart",
                             directory_->get_engine_path(generation_)));
  }
  if (!opened.open_error) tasks_.spawn(run_passes());
}

void Scrubber::report_damage(const Error& error) {
  request_pass();
  if (std::exchange(damage_, error)) return;
  WAYBILL_PROBE(runtime_, "store_damage_found");
  WAYBILL_LOG(runtime_, error, "store_damaged", "{}", error.message);
  damage_changed_.notify_all();
}

void Scrubber::request_pass() {
  ++request_count_;
  pass_requested_.notify_all();
}

Task<> Scrubber::wait_for_requested_pass() {
  while (is_pass_requested() && !damage_) co_await damage_changed_.wait();
}

Task<Status> Scrubber::verify_file(std::string directory, std::string name, bool is_paced) {
  co_return co_await run_in_background(runtime_, ThreadPool::maintenance,
                                       [owner = directory_, directory, name, is_paced] {
                                         return owner->verify_file(directory, name, is_paced);
                                       });
}

Task<> Scrubber::run_passes() {
  Backoff backoff = make_damage_backoff();
  while (true) {
    co_await update_marker();
    const std::uint64_t request_count = request_count_;
    const Status verified = co_await run_pass(is_pass_requested());
    if (verified.ok()) {
      finished_request_count_ = request_count;
      if (!is_pass_requested() && std::exchange(damage_, std::nullopt)) {
        WAYBILL_PROBE(runtime_, "store_damage_cleared");
        WAYBILL_LOG(runtime_, info, "store_verified", "every file is readable again");
      }
      damage_changed_.notify_all();
    } else if (verified.error().code == ErrorCode::corruption) {
      report_damage(verified.error());
    } else if (verified.error().code == ErrorCode::cancelled) {
      continue;
    } else {
      WAYBILL_LOG(runtime_, warning, "scrub_failed", "{}", verified.error().to_string());
    }
    if (verified.ok() && !damage_) {
      backoff.reset();
      continue;
    }
    co_await update_marker();
    co_await backoff.wait(runtime_);
  }
}

Task<Status> Scrubber::run_pass(bool is_requested) {
  std::vector<EngineFile> files = co_await list_files();
  // Each file counts as at least one byte, so that the pauses add up to the interval.
  std::uint64_t total_bytes = files.size();
  for (const EngineFile& file : files) total_bytes += file.size;
  if (files.empty() && !is_requested && !is_pass_requested()) {
    co_await pass_requested_.wait(runtime_.get_deadline_after(interval_));
  }
  auto first = std::ranges::find(files, damaged_name_, &EngineFile::name);
  // A process that restarts often would otherwise never reach the last files.
  if (first == files.end() && !files.empty()) {
    first = files.begin() + std::ptrdiff_t(runtime_.generate_random_below(files.size()));
  }
  std::ranges::rotate(files, first);

  for (const EngineFile& file : files) {
    if (!is_requested) {
      const auto pause = std::chrono::duration_cast<Duration>(
          interval_ * (double(file.size + 1) / double(total_bytes)));
      if (!is_pass_requested()) co_await pass_requested_.wait(runtime_.get_deadline_after(pause));
      if (is_pass_requested()) co_return Error{ErrorCode::cancelled};
    }
    Status verified = co_await verify_file(directory_->get_engine_path(generation_), file.name);
    if (verified.ok()) {
      verified_bytes_.increment(file.size);
      continue;
    }
    // A compaction may have deleted the file, after it verified the blocks that it copied.
    if (std::ranges::count(co_await list_files(), file.name, &EngineFile::name) == 0) continue;
    damaged_name_ = file.name;
    co_return verified;
  }
  damaged_name_.clear();
  co_return co_await run_in_background(runtime_, ThreadPool::maintenance,
                                       [engine = engine_] { return engine->verify_file_list(); });
}

Task<std::vector<EngineFile>> Scrubber::list_files() {
  co_return co_await run_in_background(runtime_, ThreadPool::maintenance,
                                       [engine = engine_] { return engine->list_files(); });
}

// Without the marker, the next process finds the damage with its own reads or scrub.
Task<> Scrubber::update_marker() {
  const bool is_damaged = damage_.has_value();
  if (has_marker_ == is_damaged) co_return;
  const Status updated =
      co_await run_in_background(runtime_, ThreadPool::maintenance,
                                 [directory = directory_, generation = generation_, is_damaged] {
                                   return directory->set_damage_marker(generation, is_damaged);
                                 });
  if (updated.ok()) has_marker_ = is_damaged;
}

}  // namespace waybill::storage
