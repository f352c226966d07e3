#pragma once

#include <vector>

#include "storage/store/range_reader.h"

namespace waybill::shard {

// RangeReader::read_chunk for maintenance, which pays the I/O budget.
inline Task<Result<std::vector<storage::KeyValue>>> read_paced_chunk(storage::Store& store,
                                                                     storage::RangeReader& reader) {
  reader.avoid_loop_thread();
  CO_ASSIGN_OR_RETURN(std::vector<storage::KeyValue> entries, co_await reader.read_chunk());
  std::size_t byte_count = 0;
  for (const auto& [key, value] : entries) byte_count += key.size() + value.size();
  co_await store.get_io_budget().acquire_bytes(storage::IoConsumer::scan, byte_count);
  co_return entries;
}

}  // namespace waybill::shard
