#pragma once

#include <deque>
#include <string>
#include <vector>

#include "replication/log/segment.h"
#include "runtime/condition.h"

namespace waybill::replication {

// The segments that precede a Log's first entry. They hold only applied entries, and serve readers
// of changes but no follower, because some are condensed or have not been verified.
class History {
 public:
  // `segments` are consecutive. The records of one without seek points are registered on first use.
  History(Runtime& runtime, const Options& options, std::deque<Segment> segments);

  const std::deque<Segment>& get_segments() const { return segments_; }
  std::uint64_t get_file_bytes() const { return file_bytes_; }
  bool contains(LogIndex index) const {
    return !segments_.empty() && segments_.front().get_first_index() <= index &&
           index <= segments_.back().last_index;
  }

  // Requires the segment after the last.
  void append_segment(Segment segment);
  // Requires a segment. The caller disposes of its file.
  Segment pop_first_segment();

  // As Log::read_entries. An omitted command appears as an entry of kind no_op.
  Task<Result<std::vector<EntryPointer>>> read_entries(std::string directory, LogIndex first_index,
                                                       std::size_t max_bytes);

 private:
  // Requires contains(index).
  Segment& get_segment(LogIndex index);
  Task<Status> register_records(std::string directory, LogIndex index);

  Runtime& runtime_;
  const Options& options_;
  std::deque<Segment> segments_;
  std::uint64_t file_bytes_ = 0;
  // Held while a whole segment is in memory.
  Mutex load_mutex_;
};

}  // namespace waybill::replication
