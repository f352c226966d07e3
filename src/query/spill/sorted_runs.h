#pragma once

// Sorted sequences of records in a SpillFile:
//
//   run    = block*
//   block  = size:u32 checksum:u64 record*
//   record = key_size:u32 value_size:u32 key value

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "query/spill/stage_resources.h"

namespace waybill::query {

struct SortRecord {
  std::string_view key;
  std::string_view value;
};

struct SortedRun {
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
  // The memory that its reader needs.
  std::size_t max_block_bytes = 0;
};

// Appends runs to a new file.
class RunWriter {
 public:
  RunWriter(std::unique_ptr<SpillFile> file, std::size_t block_bytes)
      : file_(std::move(file)), block_bytes_(block_bytes) {}

  Status add_record(SortRecord record);
  // Requires a record since the last call.
  Status finish_run();

  SpillFile& get_file() const { return *file_; }
  std::span<const SortedRun> get_runs() const { return runs_; }

 private:
  Status write_block();

  std::unique_ptr<SpillFile> file_;
  std::size_t block_bytes_;
  std::string block_;
  SortedRun open_run_;
  std::vector<SortedRun> runs_;
};

// Reads several runs as one. Of equal keys, those of an earlier run come first.
class RunMerger {
 public:
  // `file` must outlive the result.
  static Result<RunMerger> open(SpillFile& file, std::span<const SortedRun> runs);

  bool empty() const { return heap_.empty(); }
  // These require !empty(). A record is valid until pop_record.
  SortRecord get_record() const { return heap_.front()->record; }
  Status pop_record();

 private:
  struct Reader {
    // Its blocks that are unread.
    SortedRun run;
    std::string block;
    // The part of `block` after `record`.
    std::string_view remaining_bytes;
    SortRecord record;
  };

  explicit RunMerger(SpillFile& file) : file_(&file) {}

  static bool is_after(const std::unique_ptr<Reader>& left, const std::unique_ptr<Reader>& right);
  // Advances the last element of heap_, which is outside the heap, and inserts or removes it.
  Status advance_last_reader();

  SpillFile* file_;
  std::vector<std::unique_ptr<Reader>> heap_;
};

}  // namespace waybill::query
