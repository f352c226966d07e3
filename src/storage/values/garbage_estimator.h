#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "storage/values/value_directory.h"
#include "storage/values/value_file.h"

namespace waybill::storage {

// Estimates how much of each value file is garbage, from a sample of its keys that stays in memory.
// A write-back thus needs no look-up of the pointers that it replaces. The estimates only choose
// the files to collect: what is garbage is decided by reading the pointers.
class GarbageEstimator {
 public:
  struct Victims {
    std::vector<FileNumber> numbers;
    // Of the files that replace them.
    FileTier tier = FileTier::cold;
  };

  explicit GarbageEstimator(const ValueFileOptions& options) : options_(options) {}

  // `live_sample` has the keys of the file's sample whose pointers still name it.
  void add_file(const ValueFileProperties& file, std::span<const SizedKey> live_sample);
  bool has_file(FileNumber number) const { return files_.contains(number); }
  // Requires that a recorded batch has replaced or removed every key whose pointer named the file.
  void remove_file(FileNumber number);
  // Counts the previous values of the keys and ranges of the key engine's `batch` as garbage,
  // except those to which it applies a delta.
  void record_batch(const EngineBatch& batch, std::uint64_t pointer_tag);
  // The files are next chosen after a delay, and each alone, so a damaged one holds up no other.
  void record_failure(std::span<const FileNumber> numbers);
  // Makes the files up to `number` victims, however little garbage they have.
  void request_collection(FileNumber number) { last_requested_number_ = number; }
  bool is_requested(FileNumber number) const { return number <= last_requested_number_; }
  // Call it about once a second.
  void advance_time() { ++time_; }

  // Returns the files that should be collected together now, if any. Their live bytes are at most
  // `max_copied_bytes`, and zero in the files up to `last_pinned_number`.
  Victims choose_victims(SpacePressure pressure, std::uint64_t max_copied_bytes,
                         FileNumber last_pinned_number);
  // True if more garbage waits to be collected after `victims`.
  bool has_backlog(std::span<const FileNumber> victims) const;

  std::uint64_t sum_garbage_bytes() const;
  std::uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct Usage : ValueFileProperties {
    std::uint64_t get_garbage_bytes() const { return file_bytes - live_bytes; }
    double get_garbage_share() const { return double(get_garbage_bytes()) / file_bytes; }

    std::uint64_t live_bytes = 0;
    // The garbage of ranges that were removed since the engine opened.
    std::uint64_t range_garbage_bytes = 0;
    // Zero unless its collection has failed.
    std::uint64_t retry_time = 0;
  };
  struct SampledKey {
    FileNumber file_number = 0;
    std::uint32_t byte_count = 0;
  };
  // The live keys. A key's pointer names one file, so no two files share one.
  using SampledKeys = absl::btree_map<std::string, SampledKey>;
  class Selection;

  SampledKeys::iterator remove_key(SampledKeys::iterator key);
  // Returns the garbage bytes above the limit, which may be negative.
  double measure_excess(bool is_disk_full, std::span<const FileNumber> excluded_numbers) const;
  bool is_small(const Usage& file) const;
  // Each chooses from `files`, which are in the order of their numbers.
  using Candidates = std::vector<const Usage*>;
  Victims choose_emptiest_files(Candidates files, Selection selection, bool is_disk_full) const;
  Victims choose_files_of_removed_ranges(const Candidates& files, Selection selection);
  Victims choose_requested_files(const Candidates& files, Selection selection) const;
  Victims choose_scattered_files(const Candidates& files, Selection selection);
  // True if the files' keys alternate, so that a scan changes between them often.
  bool are_interleaved(std::span<const FileNumber> numbers) const;
  Victims choose_small_files(Candidates files, Selection selection) const;

  ValueFileOptions options_;
  absl::btree_map<FileNumber, Usage> files_;
  SampledKeys keys_;
  std::uint64_t memory_bytes_ = 0;
  std::uint64_t time_ = 0;
  FileNumber last_requested_number_ = 0;
  // From when removed ranges have reached their limit until their files are collected.
  bool is_freeing_ranges_ = false;
  std::uint64_t last_range_removal_time_ = 0;
};

}  // namespace waybill::storage
