// The methods of Log that measure and remove its oldest segments.

#include <algorithm>
#include <ranges>

#include "replication/log/log.h"
#include "runtime/executor.h"

namespace waybill::replication {
namespace {

// Condensing must save this part of a segment.
constexpr std::uint64_t min_saving_divisor = 4;
// A shortage of space leaves this many full segments, so that a follower needs no rebuild at once.
constexpr std::uint64_t min_affordable_segment_count = 2;

}  // namespace

const Segment& Log::get_segment(std::size_t position) const {
  const std::deque<Segment>& history = history_.get_segments();
  return position < history.size() ? history[position] : segments_[position - history.size()];
}

LogIndex Log::get_first_history_index() const {
  return count_segments() > 0 ? get_segment(0).get_first_index() : term_index_.get_base_index() + 1;
}

HybridTime Log::get_first_history_time() const {
  return count_segments() > 0 ? get_segment(0).first_time : HybridTime{};
}

std::uint64_t Log::get_file_bytes_after(LogIndex index) const {
  std::uint64_t total_bytes = 0;
  for (const Segment& segment : segments_ | std::views::reverse) {
    if (segment.last_index <= index) return total_bytes;
    total_bytes += segment.file_bytes;
  }
  if (index < get_first_history_index()) return total_bytes + history_.get_file_bytes();
  for (const Segment& segment : history_.get_segments()) {
    if (segment.last_index > index) total_bytes += segment.file_bytes;
  }
  return total_bytes;
}

bool Log::exceeds_window() const {
  // The spare file counts toward the window.
  return count_segments() > 1 &&
         get_file_bytes_after(0) + get_max_segment_bytes() > get_window_bytes();
}

void Log::set_spare_bytes(std::int64_t spare_bytes) {
  const auto used_bytes = static_cast<std::int64_t>(get_file_bytes_after(0) + get_obsolete_bytes());
  const auto min_bytes =
      static_cast<std::int64_t>(min_affordable_segment_count * options_.max_segment_bytes);
  affordable_bytes_ =
      std::max(used_bytes + std::min(spare_bytes, INT64_MAX - used_bytes), min_bytes);
}

// The newest half of the window stays complete for followers. When the disk is short of space, it
// cannot wait for a copy.
std::vector<const Segment*> Log::list_condensable_segments() const {
  std::vector<const Segment*> condensable;
  if (get_window_bytes() < options_.log_window_bytes) return condensable;
  std::uint64_t later_bytes = 0;
  for (const Segment& segment : segments_ | std::views::reverse) {
    if (later_bytes > 0 && later_bytes >= get_window_bytes() / 2 &&
        segment.omissible_bytes >= segment.file_bytes / min_saving_divisor) {
      condensable.push_back(&segment);
    }
    later_bytes += segment.file_bytes;
  }
  std::ranges::reverse(condensable);
  return condensable;
}

bool Log::can_trim(const Segment& segment, LogIndex index) const {
  // A pending truncation may make the first segment the last one.
  return pool_ && !truncation_index_ && !segments_.empty() && &segment != &segments_.back() &&
         segment.last_index <= std::min(index, durable_index_);
}

Segment Log::pop_first_segment() {
  Segment segment = std::move(segments_.front());
  segments_.pop_front();
  term_index_.trim_through(segment.last_index);
  return segment;
}

void Log::trim_first_segment() {
  const Segment segment =
      history_.get_segments().empty() ? pop_first_segment() : history_.pop_first_segment();
  pool_->dispose_file({segment.get_path(directory_), segment.file_bytes});
}

std::size_t Log::trim_to_window(LogIndex index) {
  if (!exceeds_window()) return 0;
  const std::vector<const Segment*> condensable = list_condensable_segments();
  std::uint64_t remaining_bytes = get_file_bytes_after(0) + get_max_segment_bytes();
  for (const Segment* segment : condensable) remaining_bytes -= segment->omissible_bytes;
  auto next_condensable = condensable.begin();
  std::size_t trimmed_count = 0;
  for (; remaining_bytes > get_window_bytes() && can_trim(get_segment(0), index); ++trimmed_count) {
    if (next_condensable != condensable.end() && *next_condensable == &get_segment(0))
      remaining_bytes += (*next_condensable++)->omissible_bytes;
    remaining_bytes -= get_segment(0).file_bytes;
    trim_first_segment();
  }
  evict_entries();
  return trimmed_count;
}

void Log::trim_through(LogIndex index) {
  while (count_segments() > 0 && can_trim(get_segment(0), index)) trim_first_segment();
  evict_entries();
}

// A reader from `time` on needs the last entry up to that time, which proves that it misses none.
LogIndex Log::find_index_before(HybridTime time) const {
  LogIndex index = 0;
  for (std::size_t position = 1; position < count_segments(); ++position) {
    const HybridTime first_time = get_segment(position).first_time;
    if (first_time == HybridTime{} || first_time > time) break;
    index = get_segment(position - 1).last_index;
  }
  return index;
}

Task<bool> Log::condense_segment(LogIndex index) {
  if (!exceeds_window()) co_return false;
  const std::vector<const Segment*> condensable = list_condensable_segments();
  if (condensable.empty() || !can_trim(*condensable.front(), index)) co_return false;
  const Segment original = *condensable.front();
  Result<Segment> condensed = co_await run_in_background(
      runtime_, ThreadPool::maintenance,
      [&file_system = runtime_.get_file_system(), directory = directory_, original,
       options = options_] {
        return replication::condense_segment(file_system, directory, original, options);
      });
  // A rebuild has replaced the log and its directory.
  if (!pool_) co_return false;
  const auto found = std::ranges::find(segments_, original.last_index, &Segment::last_index);
  if (!condensed.ok()) {
    if (found == segments_.end()) co_return true;
    found->omissible_bytes = 0;
    if (condensed.error().code != ErrorCode::out_of_disk_space)
      WAYBILL_LOG(runtime_, warning, "segment_not_condensed", "{}", condensed.error().message);
  } else if (found == segments_.end() || !can_trim(*found, index)) {
    // The next call writes the same path, so the removal cannot wait in the pool's queue. The next
    // start deletes a copy that stays.
    std::ignore = co_await run_in_background(
        runtime_, ThreadPool::maintenance,
        [&file_system = runtime_.get_file_system(), path = condensed->get_path(directory_)] {
          return file_system.remove_path(path);
        });
  } else {
    WAYBILL_PROBE(runtime_, "log_segment_condensed");
    while (segments_.front().last_index < original.last_index)
      history_.append_segment(pop_first_segment());
    pop_first_segment();
    pool_->dispose_file({original.get_path(directory_), original.file_bytes});
    history_.append_segment(*std::move(condensed));
    evict_entries();
  }
  co_return true;
}

}  // namespace waybill::replication
