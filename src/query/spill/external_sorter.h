#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "query/spill/sorted_runs.h"

namespace waybill::query {

// Sorts records stably by the bytes of their keys. Those that exceed its memory limit go to a
// SpillFile in sorted runs, which it then merges. It must not be used after a failure.
class ExternalSorter {
 public:
  // `name` is a literal for errors. Only the first `needed_count` records are certain to be kept.
  ExternalSorter(std::string_view name, StageResources resources,
                 std::size_t needed_count = std::numeric_limits<std::size_t>::max())
      : name_(name), resources_(std::move(resources)), needed_count_(needed_count) {}

  // True if a record with `key` would not be among the needed ones.
  bool is_discarded(std::string_view key) const {
    return needed_count_ == 0 || (cutoff_key_ && key >= *cutoff_key_);
  }
  // These must precede the first peek_record.
  Status add_record(std::string_view key, std::string_view value);
  // Frees the memory of the records so far.
  Status spill_records();

  bool empty() const { return merger_ ? merger_->empty() : entries_.empty() && !writer_; }
  // Returns the least record, which is valid until pop_record. Requires !empty().
  Result<SortRecord> peek_record();
  // Requires peek_record.
  Status pop_record();

  std::size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct Entry {
    std::string_view get_key() const { return {bytes.get(), key_size}; }
    SortRecord get_record() const { return {get_key(), {bytes.get() + key_size, value_size}}; }
    std::size_t get_memory_bytes() const;

    // The key's first bytes, which decide most comparisons without a cache miss.
    std::uint64_t key_prefix;
    std::uint32_t key_size;
    std::uint32_t value_size;
    // NOLINTNEXTLINE(modernize-avoid-c-arrays): a string would double the size of an entry.
    std::unique_ptr<char[]> bytes;
  };

  // Also removes the entries that are not needed.
  void sort_entries();
  Result<RunWriter> create_writer() const;
  Status begin_output();
  // Merges neighboring runs into a new file.
  Status reduce_run_count();

  std::string_view name_;
  StageResources resources_;
  std::size_t needed_count_;
  std::optional<std::string> cutoff_key_;
  // During the output, in descending order.
  std::vector<Entry> entries_;
  std::size_t memory_bytes_ = 0;
  bool has_begun_output_ = false;
  std::optional<RunWriter> writer_;
  std::optional<RunMerger> merger_;
};

}  // namespace waybill::query
