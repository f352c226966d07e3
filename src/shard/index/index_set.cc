#include "shard/index/index_set.h"

#include "query/sort.h"

namespace waybill::shard {

Result<std::vector<std::string>> Index::get_keys(document::DocumentView /*document*/) const {
  return make_error(ErrorCode::not_implemented, "secondary indexes are not supported");
}

Error Index::describe_duplicate(std::string_view collection_name,
                                std::string_view /*index_key*/) const {
  return make_error(ErrorCode::duplicate_key, "E11000 duplicate key error collection: {}",
                    collection_name);
}

Result<IndexSet> IndexSet::compile(const routing::CollectionMetadata& metadata) {
  IndexSet set;
  ASSIGN_OR_RETURN(set.pattern_,
                   document::ShardKeyPattern::parse(document::DocumentView(metadata.shard_key())));
  return set;
}

Result<ScanPlan> IndexSet::plan_scan(const PlanRequest& request) const {
  ASSIGN_OR_RETURN(const query::Sort sort, query::Sort::compile(request.sort));
  const std::optional<document::Direction> direction = sort.get_scan_direction(pattern_);
  ScanPlan plan;
  plan.direction = direction.value_or(document::Direction::ascending);
  plan.is_sorted = sort.empty() || direction.has_value();
  return plan;
}

std::vector<std::string> IndexSet::get_expiry_filters(std::int64_t /*now_ms*/) const { return {}; }

}  // namespace waybill::shard
