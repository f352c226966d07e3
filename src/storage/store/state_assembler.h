#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/disk/data_directory.h"
#include "storage/store/snapshot.h"

namespace waybill::storage {

// Builds a staged checkpoint from keys and values, in place of another member's files. Every method
// blocks. Call them from one ordered thread pool.
class StateAssembler {
 public:
  // Values above `chunk_bytes` are stored in chunks.
  StateAssembler(std::shared_ptr<const DataDirectory> directory, std::size_t chunk_bytes)
      : directory_(std::move(directory)), chunk_bytes_(chunk_bytes) {}

  // Adds to the state of `position`, which begins empty after remove_files. `entries` are in
  // ascending order.
  Status add_entries(const std::vector<KeyValue>& entries, const AppliedPosition& position,
                     bool enables_value_files);
  // Moves the state to the staging directory. Requires a preceding add_entries.
  Status stage_state();
  // Removes the unfinished state and the staging directory.
  Status remove_files();

 private:
  std::shared_ptr<const DataDirectory> directory_;
  std::size_t chunk_bytes_;
  // Null until the first add_entries.
  std::shared_ptr<ValueFileEngine> engine_;
  std::optional<ChunkedValues> chunked_values_;
};

}  // namespace waybill::storage
