#pragma once

#include <optional>
#include <vector>

#include "storage/store/store.h"

namespace waybill::storage {

// Reads a range of the Store in chunks, each from the applied state at the time of its read.
class RangeReader {
 public:
  RangeReader(Store& store, KeyRange range, std::size_t chunk_entries,
              std::size_t chunk_bytes = mebibyte)
      : store_(&store),
        request_{
            .range = std::move(range), .max_entries = chunk_entries, .max_bytes = chunk_bytes} {}

  // Makes every later chunk come from the state that is applied now.
  void pin_snapshot() { snapshot_ = store_->get_snapshot(); }
  void avoid_loop_thread() { request_.avoids_loop_thread = true; }
  bool is_complete() const { return is_complete_; }
  // The first key that has not been read. Requires !is_complete().
  const std::string& get_position() const { return request_.range.begin; }

  Task<Result<std::vector<KeyValue>>> read_chunk() {
    Snapshot snapshot = snapshot_ ? *snapshot_ : store_->get_snapshot();
    CO_ASSIGN_OR_RETURN(ScanResult result, co_await store_->scan(std::move(snapshot), request_));
    is_complete_ = result.is_complete;
    request_.range = std::move(result.remaining_range);
    co_return std::move(result.entries);
  }

 private:
  Store* store_;
  std::optional<Snapshot> snapshot_;
  ScanRequest request_;
  bool is_complete_ = false;
};

}  // namespace waybill::storage
