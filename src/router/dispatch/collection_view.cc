#include "router/dispatch/collection_view.h"

namespace waybill::router {
namespace {

constexpr std::size_t max_pattern_count = 1024;

}  // namespace

Result<CollectionView> PatternCache::make_view(Result<routing::TablePointer> table) {
  if (!table.ok()) {
    if (table.error().code == ErrorCode::namespace_not_found) return CollectionView{};
    return std::move(table).error();
  }
  const std::string& shard_key = (*table)->get_metadata().shard_key();
  auto found = patterns_.find(shard_key);
  if (found == patterns_.end()) {
    ASSIGN_OR_RETURN(auto pattern,
                     document::ShardKeyPattern::parse(document::DocumentView(shard_key)));
    if (patterns_.size() >= max_pattern_count) patterns_.clear();
    found = patterns_
                .emplace(shard_key,
                         std::make_shared<const document::ShardKeyPattern>(std::move(pattern)))
                .first;
  }
  return CollectionView{*std::move(table), found->second};
}

bool PatternCache::find_view(routing::TablePointer table, CollectionView& view) const {
  if (table == nullptr) return false;
  const auto found = patterns_.find(table->get_metadata().shard_key());
  if (found == patterns_.end()) return false;
  view.table = std::move(table);
  view.pattern = found->second;
  return true;
}

Error make_collection_changed_error(std::string_view name) {
  return make_error(
      ErrorCode::query_plan_killed,
      "collection {} was dropped, renamed or given a new shard key during the operation", name);
}

}  // namespace waybill::router
