#include "config/balancer/bound_repair.h"

#include "config/catalog/catalog_log.h"
#include "config/commands/range_plans.h"
#include "config/reconciliation/catalog_verifier.h"

namespace waybill::config {
namespace {

// recover-config, and shards of an earlier release, can bring such a bound back.
constexpr Duration search_interval = 10min;
constexpr Duration retry_interval = 1s;

// Returns the shard key that `bound` extends by zero bytes, unless `bound` is one itself.
std::optional<std::string> find_extended_key(const document::ShardKeyPattern& pattern,
                                             std::string_view bound) {
  if (!bound.ends_with('\0') || pattern.is_expressible_bound(bound)) return std::nullopt;
  while (bound.ends_with('\0')) {
    bound.remove_suffix(1);
    if (pattern.is_expressible_bound(bound)) return std::string(bound);
  }
  return std::nullopt;
}

// Goal: `bound` is no bound. The keys from `key` join the range above it: at most one document.
Plan plan_bound_removal(const Catalog& catalog, const Collection& collection,
                        const std::string& bound, const std::string& key) {
  const routing::RangeView above = collection.get_table().find_range(bound);
  if (above.min != bound) return CatalogChange();
  const routing::RangeView below = collection.get_table().find_range_below(bound);
  if (below.min < key) return plan_split(collection, std::array{key});
  if (below.shard == above.shard)
    return plan_merge(catalog, collection, {std::string(below.min), std::string(above.max)});
  return plan_move(catalog, collection,
                   {.interval = {std::string(below.min), bound},
                    .recipient = above.shard,
                    .reason = "the upper bound is no shard key"});
}

// Takes the next step for the first such bound. Returns false if the collection has none.
Task<bool> repair_first_bound(const Context& context, std::string name) {
  constexpr int batch_range_count = 16;
  std::string position;
  std::optional<std::string> key;
  while (!key && position < document::key_space_max) {
    co_await yield_if_needed(context.runtime);
    const Collection* const collection = context.catalog.find_collection(name);
    if (collection == nullptr || !collection->is_visible()) co_return false;
    const document::ShardKeyPattern pattern = collection->parse_shard_key();
    int range_count = 0;
    collection->get_table().visit_ranges(std::string(position), document::key_space_max,
                                         [&](const routing::RangeView& range) {
                                           position = range.max;
                                           key = find_extended_key(pattern, position);
                                           return !key && ++range_count < batch_range_count;
                                         });
  }
  if (!key) co_return false;
  const Status status = co_await context.log.commit_plan(
      context.runtime.get_deadline_after(retry_interval), [&]() -> Plan {
        const Collection* const collection = context.catalog.find_collection(name);
        if (collection == nullptr) return CatalogChange();
        RETURN_IF_ERROR(require_active(*collection));
        return plan_bound_removal(context.catalog, *collection, position, *key);
      });
  WAYBILL_LOG(context.runtime, info, "range_bound_repair", "collection={} bound={} result={}", name,
              to_hex(position), status.ok() ? "ok" : status.error().message);
  co_return true;
}

}  // namespace

Task<> run_bound_repairs(const Context& context) {
  const CollectionMap& collections = context.catalog.collections;
  while (true) {
    co_await sleep_for(context.runtime, retry_interval);
    if (!context.verifier.is_verified()) continue;
    bool has_found = false;
    for (auto next = collections.upper_bound(""); next != collections.end();) {
      const std::string name = next->first;
      has_found |= co_await repair_first_bound(context, name);
      next = collections.upper_bound(name);
    }
    if (!has_found) co_await sleep_for(context.runtime, search_interval);
  }
}

}  // namespace waybill::config
