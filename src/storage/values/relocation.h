#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/values/record_batch.h"

namespace waybill::storage {

// True if a ValueFileEngine with `pointer_tag` stores the value in a file.
bool belongs_in_file(const ValueFileOptions& options, std::uint64_t pointer_tag,
                     std::string_view key, std::string_view value);

// Copies values to new files, in key order: the live values of *victim* files, or those that the
// key engine has held since before its first pointer. A write-back then commits the new pointers.
//
// It first gathers the keys, and only then takes the state to copy from. From then on it learns of
// every batch, and drops the pointer of each key that one has changed.
//
// Each step blocks, and returns the bytes that it has read and written. Only record_batch may run
// beside a step.
class Relocation {
 public:
  struct Move {
    std::string_view key;
    ValuePointer pointer;
  };

  static std::uint64_t bound_memory_bytes(const ValueFileProperties& victim);

  // Collects `victims` into files of `tier`. With `keeps_dictionary` these have the dictionary of
  // most victims, whose records are then copied without a second compression.
  Relocation(ValueDirectory& directory, std::vector<FileNumber> victims, FileTier tier,
             bool keeps_dictionary);
  // Converts keys from `cursor` on.
  Relocation(ValueDirectory& directory, std::string cursor);

  const std::vector<FileNumber>& get_victims() const { return victims_; }
  // Of a conversion: the key at which the next one continues.
  const std::optional<std::string>& get_cursor() const { return cursor_; }
  bool has_keys() const { return !keys_.empty(); }
  std::uint64_t get_memory_bytes() const { return memory_bytes_; }

  bool is_gathering() const { return is_gathering_; }
  Result<std::uint64_t> gather_keys(const ValueState& state);
  // Call it after the gathering. Every batch that `state` lacks must be passed to record_batch.
  void start_copying(std::shared_ptr<const ValueState> state);
  void record_batch(const EngineBatch& batch);
  // True from start_copying until the new files are synced.
  bool is_copying() const { return state_ != nullptr; }
  Result<std::uint64_t> copy_values();

  // These two require that the copying has ended. The moves are in key order.
  std::vector<Move> list_moves() const;
  const std::vector<WrittenFile>& get_files() const { return writer_->get_files(); }
  // See ValueFileWriter::remove_files.
  void remove_files();

 private:
  // The key engine's value for one of keys_.
  struct StoredValue {
    std::size_t key_index = 0;
    Value bytes;
  };

  Result<std::uint64_t> gather_victim_keys(const ValueState& state);
  Result<std::uint64_t> gather_unconverted_keys(const ValueState& state);
  // Looks up the next keys, and returns those whose values must be copied.
  Result<std::vector<StoredValue>> find_live_values();
  Result<ValuePointer> copy_record(RecordBatch& records, std::size_t record_index,
                                   const StoredValue& stored);

  ValueDirectory& directory_;
  // Sorted.
  std::vector<FileNumber> victims_;
  FileTier tier_ = FileTier::merged;
  bool keeps_dictionary_ = false;
  std::optional<std::string> cursor_;
  bool is_gathering_ = true;
  std::uint64_t scanned_bytes_ = 0;
  std::uint64_t memory_bytes_ = 0;
  std::shared_ptr<const Dictionary> dictionary_;
  // Holds the bytes of keys_. A collection has one element for each gathered victim.
  std::deque<std::string> key_buffers_;
  // Sorted and constant after the gathering.
  std::vector<std::string_view> keys_;
  // These two are parallel to keys_. A pointer has no file unless its value was copied.
  std::vector<ValuePointer> pointers_;
  std::vector<bool> is_changed_;
  std::shared_ptr<const ValueState> state_;
  std::size_t next_key_index_ = 0;
  std::optional<ValueFileWriter> writer_;
  AlignedMemory read_memory_;
};

}  // namespace waybill::storage
