#pragma once

#include <vector>

#include "storage/store.h"

namespace waybill::shard {

// Reads a range of the Store in chunks, each from the applied state at the time of its read.
class RangeReader {
 public:
  RangeReader(storage::Store& store, storage::KeyRange range, std::size_t chunk_entries,
              std::size_t chunk_bytes = mebibyte)
      : store_(&store),
        request_{
            .range = std::move(range), .max_entries = chunk_entries, .max_bytes = chunk_bytes} {}

  void set_chunk_bytes(std::size_t chunk_bytes) { request_.max_bytes = chunk_bytes; }
  bool is_complete() const { return is_complete_; }
  // The first key that has not been read. Requires !is_complete().
  const std::string& get_position() const { return request_.range.begin; }

  Task<Result<std::vector<storage::KeyValue>>> read_chunk() {
    CO_ASSIGN_OR_RETURN(storage::ScanResult result,
                        co_await store_->scan(store_->get_snapshot(), request_));
    is_complete_ = result.is_complete;
    request_.range = std::move(result.remaining_range);
    co_return std::move(result.entries);
  }

 private:
  storage::Store* store_;
  storage::ScanRequest request_;
  bool is_complete_ = false;
};

}  // namespace waybill::shard
