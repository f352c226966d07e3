#include "replication/log/recovery.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/hybrid_clock.h"

namespace waybill::replication {
namespace {

// Far above Options::idle_entry_interval.
constexpr std::uint32_t max_entry_gap_seconds = 3600;

// Returns the last intact entry after the invalid record at `offset`, or zero if a torn write
// explains those entries. Only a file's last batch can be torn, so it explains them unless they are
// of two batches, which padding separates under direct I/O.
EntryId find_entry_beyond_damage(std::string_view file_bytes, std::uint64_t offset,
                                 const Segment& segment) {
  EntryId last_entry;
  bool has_two_batches = false;
  while ((offset = align_to_block(offset + 1)) < file_bytes.size()) {
    const std::string_view bytes = file_bytes.substr(offset);
    const std::optional<LogIndex> index = peek_record_index(bytes);
    if (!index || *index <= segment.last_index) continue;
    RecordReader reader(bytes, offset, segment.header.salt, *index);
    while (const std::optional<Entry> record = reader.read_record()) {
      has_two_batches |= reader.get_end_offset() - get_record_size(*record) != offset;
      offset = reader.get_end_offset();
      last_entry = to_entry_id(record->position);
    }
  }
  return has_two_batches ? last_entry : EntryId();
}

// Whether the invalid record at `offset` is a damaged or torn successor of `last_position`, and not
// zeros or a record of a recycled file. One damaged field leaves the others recognizable.
bool resembles_next_record(std::string_view file_bytes, std::uint64_t offset,
                           const LogPosition& last_position) {
  if (offset + record_header_bytes > file_bytes.size()) return false;
  const LogPosition position = peek_record_position(file_bytes.substr(offset));
  return position.index == last_position.index + 1 ||
         (position.term == last_position.term && position.time > last_position.time &&
          get_seconds(position.time) - get_seconds(last_position.time) < max_entry_gap_seconds);
}

// Returns the last entry of which the bytes from `offset` on show a trace, or zero if they show
// none. `last_position` is the entry that ends at `offset`.
EntryId find_damaged_tail(std::string_view file_bytes, std::uint64_t offset,
                          LogPosition last_position, std::uint64_t salt) {
  const LogIndex intact_index = last_position.index;
  for (std::uint64_t start = offset + 1; start + record_header_bytes <= file_bytes.size();
       ++start) {
    const std::string_view bytes = file_bytes.substr(start);
    const LogIndex index = *peek_record_index(bytes);
    if (index <= last_position.index ||
        index - last_position.index > (start - offset) / record_header_bytes + 1) {
      continue;
    }
    RecordReader reader(bytes, start, salt, index);
    while (const std::optional<Entry> record = reader.read_record()) {
      last_position = record->position;
      start = offset = reader.get_end_offset();
    }
  }
  if (resembles_next_record(file_bytes, offset, last_position) ||
      resembles_next_record(file_bytes, align_to_block(offset), last_position)) {
    ++last_position.index;
  }
  return last_position.index > intact_index ? to_entry_id(last_position) : EntryId();
}

// Adds the file's records to the last of `runs` if they continue it, and otherwise to a new run.
Status scan_segment(FileSystem& file_system, const std::string& directory, Segment segment,
                    const Options& options, std::vector<RecoveredLog>& runs) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(file_system, segment.get_path(directory)));
  const SegmentHeader& header = segment.header;
  if (runs.empty() || runs.back().term_index.get_last_id() != header.previous) {
    runs.push_back({TermIndex(header.previous)});
  }
  RecoveredLog& run = runs.back();
  RecordReader reader(std::string_view(bytes).substr(segment_header_bytes), segment_header_bytes,
                      header.salt, segment.get_first_index());
  while (const std::optional<Entry> record = reader.read_record()) {
    if (record->position.term < run.term_index.get_last_id().term) break;
    segment.add_record(reader.get_end_offset() - get_record_size(*record), *record, options);
    run.term_index.append_record(*record);
    run.last_position = record->position;
  }
  run.last_discarded_entry = find_entry_beyond_damage(bytes, reader.get_end_offset(), segment);
  const auto [last_index, last_term] = run.term_index.get_last_id();
  run.last_tail_entry = find_damaged_tail(
      bytes, reader.get_end_offset(), {last_index, last_term, run.last_position.time}, header.salt);
  segment.file_bytes = bytes.size();
  if (!segment.seek_points.empty()) run.segments.push_back(std::move(segment));
  return {};
}

// Returns the segments that have a valid header and a record, in order, without reading the
// records. Of a segment and its condensed copy it returns the former, because the copy may be
// incomplete.
Result<std::deque<Segment>> list_segments(FileSystem& file_system, const std::string& directory,
                                          const std::vector<std::string>& names) {
  std::map<LogIndex, Segment> segments;
  for (const std::string& name : names) {
    if (!is_segment_name(name) && !is_condensed_segment_name(name)) continue;
    const std::string path = fmt::format("{}/{}", directory, name);
    ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::read_only));
    ASSIGN_OR_RETURN(const std::string bytes,
                     file->read_at(0, segment_header_bytes + record_header_bytes));
    Result<SegmentHeader> header = decode_segment_header(bytes);
    if (!header.ok() && header.error().code != ErrorCode::corruption) return header.error();
    if (!header.ok()) continue;
    Segment segment(*header);
    segment.is_condensed = is_condensed_segment_name(name);
    const std::optional<HybridTime> first_time = peek_record_time(
        std::string_view(bytes).substr(segment_header_bytes), segment.get_first_index());
    // A recycled file keeps its former header until its first write.
    if (segment.get_path(directory) != path || segment.get_first_index() == 0 || !first_time)
      continue;
    segment.first_time = *first_time;
    ASSIGN_OR_RETURN(segment.file_bytes, file->get_size());
    const auto [found, is_new] = segments.try_emplace(segment.get_first_index(), segment);
    if (!is_new && found->second.is_condensed) found->second = segment;
  }
  const auto values = segments | std::views::values;
  return std::deque<Segment>(values.begin(), values.end());
}

// Returns the position in `segments` from which their records must be read.
std::size_t find_scan_start(const std::deque<Segment>& segments, const LogPosition& anchor,
                            const Options& options) {
  std::uint64_t total_bytes = 0;
  std::size_t start = segments.size();
  while (start > 0 && (total_bytes < options.verified_log_bytes || start == segments.size() ||
                       segments[start].get_first_index() > anchor.index)) {
    total_bytes += segments[--start].file_bytes;
  }
  return start;
}

// Each segment is taken to end before the next. A read finds out if entries are missing.
std::deque<Segment> select_history(std::deque<Segment> segments, const RecoveredLog& log) {
  if (log.segments.empty()) return {};
  LogIndex end_index = log.segments.front().get_first_index();
  std::erase_if(segments,
                [&](const Segment& segment) { return segment.get_first_index() >= end_index; });
  for (Segment& segment : segments | std::views::reverse)
    segment.last_index = std::exchange(end_index, segment.get_first_index()) - 1;
  return segments;
}

EntryId get_later_entry(EntryId left, EntryId right) {
  return left.index < right.index ? right : left;
}

RecoveredLog select_run(std::vector<RecoveredLog> runs, const LogPosition& anchor) {
  RecoveredLog selected{TermIndex(to_entry_id(anchor)), {}, anchor};
  std::uint64_t discarded_entry_count = 0;
  EntryId last_discarded_entry;
  EntryId last_tail_entry;
  for (RecoveredLog& run : runs) {
    last_discarded_entry = get_later_entry(last_discarded_entry, run.last_discarded_entry);
    last_tail_entry = get_later_entry(last_tail_entry, run.last_tail_entry);
    if (run.segments.empty()) continue;
    if (run.term_index.contains(to_entry_id(anchor))) {
      selected = std::move(run);
    } else if (run.term_index.get_base_index() > anchor.index) {
      discarded_entry_count += run.last_position.index - run.term_index.get_base_index();
      last_discarded_entry = get_later_entry(last_discarded_entry, run.term_index.get_last_id());
    }
  }
  selected.discarded_entry_count = discarded_entry_count;
  selected.last_discarded_entry = last_discarded_entry;
  selected.last_tail_entry = last_tail_entry;
  return selected;
}

// Entries after a gap are unusable, but they may be the last copy, so the latest ones are kept.
Status set_aside(FileSystem& file_system, const std::string& directory,
                 const std::set<std::string>& paths) {
  const std::string target = directory + "-unusable";
  RETURN_IF_ERROR(file_system.remove_path(target));
  RETURN_IF_ERROR(file_system.create_directories(target));
  for (const std::string& path : paths) {
    if (!is_segment_name(path)) continue;
    RETURN_IF_ERROR(file_system.rename_path(path, target + path.substr(directory.size())));
  }
  return file_system.sync_directory(target);
}

}  // namespace

Result<RecoveredLog> scan_log(FileSystem& file_system, const std::string& directory,
                              const LogPosition& anchor, const Options& options) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  ASSIGN_OR_RETURN(std::deque<Segment> segments, list_segments(file_system, directory, names));
  std::vector<RecoveredLog> runs;
  for (const Segment& segment :
       segments | std::views::drop(find_scan_start(segments, anchor, options))) {
    if (segment.is_condensed) continue;
    RETURN_IF_ERROR(scan_segment(file_system, directory, segment, options, runs));
  }
  RecoveredLog log = select_run(std::move(runs), anchor);
  log.history = select_history(std::move(segments), log);
  return log;
}

Result<RecoveredLog> recover_log(FileSystem& file_system, const std::string& directory,
                                 const LogPosition& anchor, const Options& options) {
  ASSIGN_OR_RETURN(RecoveredLog log, scan_log(file_system, directory, anchor, options));
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  std::set<std::string> unused_paths;
  for (const std::string& name : names) unused_paths.insert(fmt::format("{}/{}", directory, name));
  for (const Segment& segment : log.history) unused_paths.erase(segment.get_path(directory));
  for (const Segment& segment : log.segments) unused_paths.erase(segment.get_path(directory));
  if (log.discarded_entry_count > 0)
    RETURN_IF_ERROR(set_aside(file_system, directory, unused_paths));
  for (const std::string& path : unused_paths) RETURN_IF_ERROR(file_system.remove_path(path));
  if (!log.segments.empty()) {
    // Drops a torn tail, and syncs what a killed process left in the page cache.
    Segment& last = log.segments.back();
    last.file_bytes = last.end_offset;
    RETURN_IF_ERROR(truncate_file(file_system, last.get_path(directory), last.end_offset));
  }
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  return log;
}

}  // namespace waybill::replication
