#pragma once

#include <memory>
#include <string>
#include <vector>

#include "replication/log/format.h"
#include "replication/options.h"
#include "runtime/file_system.h"

// One file of the log. The functions that take a FileSystem block.
namespace waybill::replication {

// Where to find a run of records.
struct SegmentSlice {
  std::string path;
  std::uint64_t salt = 0;
  // The index of the record at begin_offset.
  LogIndex first_index = 0;
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
};

struct Segment {
  struct SeekPoint {
    LogIndex index;
    std::uint64_t offset;
  };

  explicit Segment(const SegmentHeader& segment_header)
      : header(segment_header), last_index(segment_header.previous.index) {}

  LogIndex get_first_index() const { return header.previous.index + 1; }
  std::string get_path(const std::string& directory) const;
  // Registers the next record, which starts at `offset`.
  void add_record(std::uint64_t offset, const Entry& record, const Options& options);
  // Returns a slice that includes the record of `index` and about `max_bytes` after it.
  SegmentSlice get_slice(const std::string& directory, LogIndex index, std::size_t max_bytes) const;

  SegmentHeader header;
  LogIndex last_index;
  // The offset after the last record.
  std::uint64_t end_offset = segment_header_bytes;
  // Exceeds end_offset in a prewritten file.
  std::uint64_t file_bytes = 0;
  // The first record, and then one for every 64 KiB. Empty until the records are registered.
  std::vector<SeekPoint> seek_points;
  HybridTime first_time{};
  // What condense_segment would save.
  std::uint64_t omissible_bytes = 0;
  // Empty entries have taken the place of the omissible commands.
  bool is_condensed = false;
};

bool is_segment_name(std::string_view name);
bool is_condensed_segment_name(std::string_view name);

// Returns `segment` with the intact records of its file registered.
Result<Segment> load_segment(FileSystem& file_system, const std::string& directory,
                             const Segment& segment, const Options& options);

// Durably writes a condensed copy of `segment` beside it. Fails with `corruption` unless every
// record is intact.
Result<Segment> condense_segment(FileSystem& file_system, const std::string& directory,
                                 const Segment& segment, const Options& options);

// Returns the slice's entries from `first_index` through at most `last_index`, stopping after
// `max_bytes`. Fails with `corruption` if it cannot return the first.
Result<std::vector<EntryPointer>> read_slice(FileSystem& file_system, const SegmentSlice& slice,
                                             LogIndex first_index, LogIndex last_index,
                                             std::size_t max_bytes);

// Durably removes the records from `index` on, which must not be the first, and updates `segment`.
Status truncate_segment(FileSystem& file_system, const std::string& directory, Segment& segment,
                        LogIndex index);

// Durably cuts the file to `size` bytes.
Status truncate_file(FileSystem& file_system, const std::string& path, std::uint64_t size);

// Bytes that start at a multiple of direct_io_alignment in memory.
class AlignedBuffer {
 public:
  // Clears the buffer and returns the string to append at most `size` bytes to.
  std::string& reset(std::size_t size);
  void pad_to_block();
  std::string_view get_bytes() const { return std::string_view(storage_).substr(start_); }

 private:
  std::string storage_;
  std::size_t start_ = 0;
};

// A file whose writes are durable when they return.
class SynchronousFile {
 public:
  // Falls back to buffered writes if the file system has no direct I/O.
  static Result<SynchronousFile> open(FileSystem& file_system, const std::string& path,
                                      bool use_direct_io);

  // With direct I/O, `bytes` comes from a padded AlignedBuffer and `offset` is aligned.
  Status write_at(std::uint64_t offset, std::string_view bytes);

 private:
  SynchronousFile(std::unique_ptr<File> file, bool is_direct)
      : file_(std::move(file)), is_direct_(is_direct) {}

  std::unique_ptr<File> file_;
  bool is_direct_;
};

}  // namespace waybill::replication
