#pragma once

#include <optional>

#include "router/context.h"
#include "router/dispatch/collection_view.h"

namespace waybill::router {

// The most entries that a look-up reads. Beyond them, asking every shard costs less.
inline constexpr std::size_t max_lookup_entry_count = 4096;

struct LookupQuery {
  std::string_view filter;
  document::Collation collation;
  // As in messages::ScanRequest.
  std::string_view hint;
  std::string_view sort;
  // Unless it is zero, the caller needs only that many documents, and checks a truncated result.
  std::uint64_t limit = 0;
  std::size_t max_entry_count = max_lookup_entry_count;
};

// The keys of a superset of the matching documents.
struct Candidates {
  // Never empty, so that a shard of the collection checks the router's table.
  std::vector<std::string> keys;
  // Further documents may match. With a sort, none of them has a sort key below sort_bound.
  bool is_truncated = false;
  std::string sort_bound;
  // For explain.
  std::string index_name;
  std::string key_pattern;
  std::vector<ShardId> index_shards;
};

// Returns nullopt if the query has to ask every owner of its keys.
Task<Result<std::optional<Candidates>>> find_candidates(Context& context, CollectionView view,
                                                        LookupQuery query);

// False if find_candidates has nothing to look up.
bool has_global_index(const Context& context, const CollectionView& view);

}  // namespace waybill::router
