#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/result.h"
#include "document/shard_key_pattern.h"
#include "routing/routing_cache.h"

namespace waybill::router {

// A collection's routing table with its parsed shard key. Both are null if it does not exist.
struct CollectionView {
  routing::TablePointer table;
  std::shared_ptr<const document::ShardKeyPattern> pattern;

  bool exists() const { return table != nullptr; }
  bool is_view() const { return exists() && table->get_metadata().is_view(); }
  // Returns the specification of the default collation, which is empty for the simple one.
  document::DocumentView get_collation() const {
    return exists() ? document::DocumentView(table->get_metadata().collation())
                    : document::DocumentView();
  }
  // True if both views name the same incarnation under the same shard key.
  bool has_same_keys(const CollectionView& other) const {
    return exists() && other.exists() &&
           table->get_incarnation() == other.table->get_incarnation() &&
           table->get_metadata().key_version() == other.table->get_metadata().key_version();
  }
};

// Parses each distinct shard key once.
class PatternCache {
 public:
  // Converts a result of the RoutingCache. namespace_not_found becomes an empty view.
  Result<CollectionView> make_view(Result<routing::TablePointer> table);
  // Returns false if `table` is null, or if make_view has yet to parse its shard key.
  bool find_view(routing::TablePointer table, CollectionView& view) const;

 private:
  std::map<std::string, std::shared_ptr<const document::ShardKeyPattern>> patterns_;
};

// The error of a cursor or write whose collection was dropped or re-keyed after it had begun.
Error make_collection_changed_error(std::string_view name);

}  // namespace waybill::router
