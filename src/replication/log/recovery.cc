#include "replication/log/recovery.h"

#include <algorithm>
#include <set>

namespace waybill::replication {
namespace {

// Adds the file's records to the last of `runs` if they continue it, and otherwise to a new run.
Status scan_segment(FileSystem& file_system, const std::string& directory, const std::string& path,
                    std::vector<RecoveredLog>& runs) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(file_system, path));
  Result<SegmentHeader> header = decode_segment_header(bytes);
  if (!header.ok()) {
    return header.error().code == ErrorCode::corruption ? Status() : std::move(header).error();
  }
  Segment segment(*header);
  // A recycled file keeps its former header until its first write.
  if (segment.get_path(directory) != path || segment.get_first_index() == 0) return {};
  if (runs.empty() || runs.back().term_index.get_last_id() != header->previous) {
    runs.push_back({TermIndex(header->previous)});
  }
  RecoveredLog& run = runs.back();
  RecordReader reader(std::string_view(bytes).substr(segment_header_bytes), segment_header_bytes,
                      header->salt, segment.get_first_index());
  while (const std::optional<Record> record = reader.read_record()) {
    if (record->position.term < run.term_index.get_last_id().term) break;
    segment.add_record(reader.get_end_offset() - record->get_size(), record->get_size());
    run.term_index.append_record(*record);
    run.last_position = record->position;
  }
  segment.file_bytes = bytes.size();
  if (!segment.seek_points.empty()) run.segments.push_back(std::move(segment));
  return {};
}

RecoveredLog select_run(std::vector<RecoveredLog> runs, const LogPosition& anchor) {
  RecoveredLog selected{TermIndex(to_entry_id(anchor)), {}, anchor};
  std::uint64_t discarded_entry_count = 0;
  for (RecoveredLog& run : runs) {
    if (run.segments.empty()) continue;
    if (run.term_index.contains(to_entry_id(anchor))) {
      selected = std::move(run);
    } else if (run.term_index.get_base_index() > anchor.index) {
      discarded_entry_count += run.last_position.index - run.term_index.get_base_index();
    }
  }
  selected.discarded_entry_count = discarded_entry_count;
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

Result<RecoveredLog> recover_log(FileSystem& file_system, const std::string& directory,
                                 const LogPosition& anchor) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  std::set<std::string> unused_paths;
  std::vector<RecoveredLog> runs;
  for (const std::string& name : names) {
    const std::string path = fmt::format("{}/{}", directory, name);
    unused_paths.insert(path);
    if (is_segment_name(name)) RETURN_IF_ERROR(scan_segment(file_system, directory, path, runs));
  }
  RecoveredLog log = select_run(std::move(runs), anchor);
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
