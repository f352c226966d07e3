#pragma once

#include <deque>
#include <string>

#include "replication/log/segment.h"
#include "replication/log/term_index.h"

namespace waybill::replication {

// Consecutive segments and their content.
struct RecoveredLog {
  TermIndex term_index;
  std::deque<Segment> segments;
  LogPosition last_position;
  // Entries after `anchor` that were intact, but cut off from it by damage or a missing segment.
  std::uint64_t discarded_entry_count = 0;
  // The last intact entry beyond damage, also within a segment. Zero if there is none.
  EntryId last_discarded_entry;
  // The last entry of which there is a trace after the intact ones. A torn write may have left it,
  // or damage to an acknowledged one. Zero if there is none.
  EntryId last_tail_entry;
  // The earlier segments, of which only the headers have been read.
  std::deque<Segment> history;
};

// Reads `directory`, creating it if missing. Keeps the longest run of intact entries that includes
// or directly follows `anchor`, makes it durable, and deletes everything else but its history. The
// run extends back by at most Options::verified_log_bytes. Blocks.
Result<RecoveredLog> recover_log(FileSystem& file_system, const std::string& directory,
                                 const LogPosition& anchor, const Options& options);
// Returns what recover_log would keep, and changes no file. Blocks.
Result<RecoveredLog> scan_log(FileSystem& file_system, const std::string& directory,
                              const LogPosition& anchor, const Options& options);

}  // namespace waybill::replication
