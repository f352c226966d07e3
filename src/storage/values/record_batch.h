#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/values/value_state.h"

namespace waybill::storage {

// Fails with ErrorCode::corruption if `state` does not list the file.
Result<const ValueFile*> find_value_file(const ValueState& state, const ValuePointer& pointer);

// Reads records side by side, and neighbors in a file with one request.
class RecordBatch {
 public:
  struct Readahead {
    // The scan is known to be long.
    bool is_streaming = false;
    // Like the batch's own, for the reads that fill the page cache.
    AlignedMemory* memory = nullptr;
  };

  // `memory` holds the records from read_records until the batch is cleared.
  RecordBatch(const ValueState& state, AlignedMemory& memory) : state_(state), memory_(memory) {}

  // Returns the index for decode_value.
  std::size_t add_pointer(const ValuePointer& pointer);
  // Blocks. With `readahead`, the reads are those of a scan. See ScanReadahead.
  void read_records(bool is_direct, std::optional<Readahead> readahead = {});
  // Damage fails only the records that it touches. `delta` is that of the pointer. May block.
  Status decode_value(std::size_t index, std::string_view key, std::string_view delta,
                      std::string& value);
  // Returns the record's bytes, which are not verified, and its file. Valid until the next call.
  Result<std::pair<std::string_view, const ValueFile*>> get_record(std::size_t index);
  void clear() { records_.clear(); }

 private:
  struct Record {
    ValuePointer pointer;
    // Empty unless its read has succeeded.
    std::string_view bytes;
  };

  const ValueState& state_;
  AlignedMemory& memory_;
  std::vector<Record> records_;
  // For a record whose first read has failed.
  AlignedMemory retry_memory_;
};

}  // namespace waybill::storage
