#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "document/builder.h"
#include "query/match/match_node.h"
#include "query/query_context.h"
#include "query/update.h"

namespace waybill::query {

enum class UpdateKind : std::uint8_t {
  // Inner nodes. The children of `fields` are named by a field, an index or `$`; those of
  // `elements` by `$[]` or `$[identifier]`.
  fields,
  elements,
  // Leaves: one per operator. $rename is a rename_source and a rename_target.
  set,
  set_on_insert,
  unset,
  increment,
  multiply,
  minimum,
  maximum,
  current_date,
  current_timestamp,
  bitwise,
  rename_source,
  rename_target,
  push,
  add_to_set,
  pop,
  pull,
  pull_all,
};

// A node of the tree that an update's paths form. It points into the BSON of the update.
struct UpdateNode {
  std::string_view name;
  UpdateKind kind = UpdateKind::fields;
  // Of a leaf.
  Collation collation;
  // The operator's argument; for rename_target, unused.
  ValueView operand;
  // The whole path that created the node; for rename_target, that of the source.
  std::string_view path;
  // In the order in which new fields are added.
  std::vector<UpdateNode> children;
  // The condition of $pull, unless it is an equality.
  std::shared_ptr<const MatchNode> condition;
  // The array filter of a node called `$[identifier]`.
  std::shared_ptr<const MatchNode> element_filter;

  bool is_leaf() const { return kind != UpdateKind::fields && kind != UpdateKind::elements; }
};

struct UpdateTree {
  UpdateNode root;
  bool has_positional_operator = false;
};

// Parses a document of update operators.
Result<UpdateTree> parse_update_operators(DocumentView update, DocumentView array_filters,
                                          Collation collation);

// The order of children: bytewise, except that of two names that start with 1 to 9 the shorter is
// first.
bool precedes_update_name(std::string_view left, std::string_view right);

// Adds the paths of `source` to `target`. Fails with conflicting_update_operators if they overlap.
Status merge_update_nodes(UpdateNode& target, const UpdateNode& source);
// Adds `child` to `parent`, merged with a child of the same name.
Status add_update_child(UpdateNode& parent, const UpdateNode& child);

// What an update's operators read besides the values at their paths.
struct UpdateInput {
  DocumentView document;
  bool is_insert = false;
  // The value of `$`.
  std::optional<std::uint32_t> matched_index;
  std::int64_t now_ms = 0;
  std::uint64_t timestamp = 0;
  // Receives the offsets in any order.
  UpdateOffsets* offsets = nullptr;
};

// Returns input.document with the operators of `root` applied.
Result<std::string> apply_update_tree(const UpdateNode& root, const UpdateInput& input);

}  // namespace waybill::query
