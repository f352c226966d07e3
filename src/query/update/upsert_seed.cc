#include "query/update/upsert_seed.h"

#include <algorithm>
#include <map>

#include "document/builder.h"
#include "document/path.h"
#include "query/value_bounds.h"

namespace waybill::query {
namespace {

struct SeedNode {
  // Missing for a document that has `children`.
  ValueView value;
  // The position in the filter of the first equality at or below this node.
  const char* position = nullptr;
  std::map<std::string_view, SeedNode> children;
};

Status add_equality(SeedNode& root, const MatchNode& equality) {
  SeedNode* node = &root;
  int depth = 0;
  for (std::optional<std::string_view> path = equality.path; path && node->value.is_missing();) {
    if (++depth > document::max_stored_depth) {
      return make_error(ErrorCode::overflow, "a filter path exceeds the maximum depth of {}",
                        document::max_stored_depth);
    }
    const auto [name, tail] = document::split_path(*path);
    node = &node->children.try_emplace(name, SeedNode{.position = name.data()}).first->second;
    node->position = std::min(node->position, name.data());
    path = tail;
  }
  if (!node->value.is_missing() || !node->children.empty()) {
    return make_error(ErrorCode::not_single_value_field,
                      "cannot infer query fields to set, path '{}' is matched twice",
                      equality.path);
  }
  node->value = equality.operand;
  return {};
}

void write_seed_fields(const SeedNode& node, document::Builder& output) {
  // All positions point into one buffer, so their order is that of the filter's fields.
  std::map<const char*, const std::pair<const std::string_view, SeedNode>*> ordered_children;
  for (const auto& child : node.children) ordered_children.emplace(child.second.position, &child);
  for (const auto& [position, child] : ordered_children) {
    if (child->second.value.is_missing()) {
      write_seed_fields(child->second, output.begin_document(child->first));
      output.end_nested();
    } else {
      output.append_value(child->first, child->second.value);
    }
  }
}

}  // namespace

Result<std::string> build_upsert_seed(DocumentView filter, bool seeds_only_id) {
  ASSIGN_OR_RETURN(const MatchNode root, parse_filter_for_planning(filter));
  SeedNode seed;
  for (const MatchNode& predicate : get_conjuncts(root)) {
    if (predicate.kind != MatchKind::equal) continue;
    if (seeds_only_id && predicate.path != "_id") {
      if (!document::has_path_prefix(predicate.path, "_id")) continue;
      return make_error(ErrorCode::not_exact_value_field,
                        "field at '_id' must be exactly specified, field at sub-path '{}' found",
                        predicate.path);
    }
    RETURN_IF_ERROR(add_equality(seed, predicate));
  }
  document::Builder output;
  write_seed_fields(seed, output);
  return output.finish();
}

}  // namespace waybill::query
