#include "replication/log/history.h"

#include <algorithm>

#include "runtime/executor.h"

namespace waybill::replication {

History::History(Runtime& runtime, const Options& options, std::deque<Segment> segments)
    : runtime_(runtime), options_(options), load_mutex_(runtime) {
  for (Segment& segment : segments) append_segment(std::move(segment));
}

void History::append_segment(Segment segment) {
  CHECK(segments_.empty() || segments_.back().last_index + 1 == segment.get_first_index(),
        "first_index={} does not follow last_index={}", segment.get_first_index(),
        segments_.back().last_index);
  file_bytes_ += segment.file_bytes;
  segments_.push_back(std::move(segment));
}

Segment History::pop_first_segment() {
  Segment segment = std::move(segments_.front());
  segments_.pop_front();
  file_bytes_ -= segment.file_bytes;
  return segment;
}

Segment& History::get_segment(LogIndex index) {
  return *std::ranges::lower_bound(segments_, index, {}, &Segment::last_index);
}

Task<Status> History::register_records(std::string directory, LogIndex index) {
  const Mutex::Lock lock = co_await load_mutex_.lock();
  if (!contains(index) || !get_segment(index).seek_points.empty()) co_return Status();
  WAYBILL_PROBE(runtime_, "history_segment_loaded");
  CO_ASSIGN_OR_RETURN(
      Segment loaded,
      co_await run_in_background(
          runtime_, ThreadPool::read,
          [&file_system = runtime_.get_file_system(), directory, segment = get_segment(index),
           options = options_] { return load_segment(file_system, directory, segment, options); }));
  if (loaded.seek_points.empty()) {
    co_return make_error(ErrorCode::corruption, "{} has no valid record",
                         loaded.get_path(directory));
  }
  if (!contains(index)) co_return Status();
  // A read of an entry after the intact ones then fails.
  get_segment(index).seek_points = std::move(loaded.seek_points);
  get_segment(index).end_offset = loaded.end_offset;
  co_return Status();
}

Task<Result<std::vector<EntryPointer>>> History::read_entries(std::string directory,
                                                              LogIndex first_index,
                                                              std::size_t max_bytes) {
  if (contains(first_index) && get_segment(first_index).seek_points.empty()) {
    Status registered = co_await register_records(directory, first_index);
    if (!registered.ok() && contains(first_index)) co_return std::move(registered).error();
  }
  if (contains(first_index)) {
    WAYBILL_PROBE(runtime_, "history_segment_read");
    const Segment& segment = get_segment(first_index);
    Result<std::vector<EntryPointer>> entries = co_await run_in_background(
        runtime_, ThreadPool::read,
        [&file_system = runtime_.get_file_system(),
         slice = segment.get_slice(directory, first_index, max_bytes), first_index,
         last_index = segment.last_index,
         max_bytes] { return read_slice(file_system, slice, first_index, last_index, max_bytes); });
    if (entries.ok() || contains(first_index)) co_return entries;
  }
  co_return make_error(ErrorCode::log_trimmed, "index {} has been trimmed", first_index);
}

}  // namespace waybill::replication
