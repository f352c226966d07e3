#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "router/catalog/collection_details.h"
#include "router/context.h"

namespace waybill::router {

// A number of documents, and the uncompressed bytes of them and of their index entries.
struct DataSize {
  std::int64_t count = 0;
  std::int64_t bytes = 0;
  // By index name. Empty unless requested.
  std::map<std::string, std::int64_t> index_bytes;
  // Like index_bytes, but of one shard only, and since this Unix time.
  std::map<std::string, std::int64_t> index_use_counts;
  std::int64_t index_use_start_ms = 0;
  // By how much `count` may be too high after a failover.
  std::int64_t max_excess_count = 0;

  DataSize& operator+=(const DataSize& other);
  std::int64_t sum_index_bytes() const;
  std::int64_t get_average_bytes() const { return count == 0 ? 0 : bytes / count; }
};
using ShardSizes = std::map<ShardId, DataSize>;

// Asks every owner under one routing table. Empty if the collection does not exist.
Task<Result<ShardSizes>> measure_collection(Context& context, std::string_view name,
                                            bool includes_indexes);
// The same as a DetailsReader.
Task<Result<std::optional<ShardSizes>>> measure_listed_collection(
    Context& context, bool includes_indexes, const messages::CollectionSummary& summary);
// Returns the request's collection with its sizes, or nullopt if it is absent. Refuses a view.
Task<Result<std::optional<DetailedCollection<ShardSizes>>>> measure_requested_collection(
    Context& context, bool includes_indexes);
DataSize sum_sizes(const ShardSizes& sizes);

// Reads the argument `scale`, the divisor of reported sizes.
std::int64_t read_scale(Arguments& arguments);
// Appends the size fields of collStats. `metadata` is null if the collection does not exist.
void append_storage_statistics(document::Builder& builder, const DataSize& size,
                               const routing::CollectionMetadata* metadata, std::int64_t scale);

// Returns the documents of a leading pipeline stage that produces them ($collStats,
// $indexStats, $shardedDataDistribution), or nullopt for any other stage.
Task<Result<std::optional<std::vector<std::string>>>> run_source_stage(Context& context,
                                                                       DocumentView stage,
                                                                       bool has_collection);

}  // namespace waybill::router
