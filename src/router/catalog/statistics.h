#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "router/context.h"

namespace waybill::router {

// A number of documents and their uncompressed bytes.
struct DataSize {
  std::int64_t count = 0;
  std::int64_t bytes = 0;

  DataSize& operator+=(const DataSize& other) {
    count += other.count;
    bytes += other.bytes;
    return *this;
  }
  std::int64_t get_average_bytes() const { return count == 0 ? 0 : bytes / count; }
};
using ShardSizes = std::map<ShardId, DataSize>;

// Asks every owner under one routing table. Empty if the collection does not exist.
Task<Result<ShardSizes>> measure_collection(Context& context, std::string_view name);
DataSize sum_sizes(const ShardSizes& sizes);

// Reads the argument `scale`, the divisor of reported sizes.
std::int64_t read_scale(Arguments& arguments);
// Appends the size fields of collStats.
void append_storage_statistics(document::Builder& builder, DataSize size, std::int64_t index_count,
                               std::int64_t scale);

// Returns the documents of a leading pipeline stage that produces them ($collStats,
// $shardedDataDistribution), or nullopt for any other stage.
Task<Result<std::optional<std::vector<std::string>>>> run_source_stage(Context& context,
                                                                       DocumentView stage,
                                                                       bool has_collection);

}  // namespace waybill::router
