#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "query/expression/expression.h"
#include "query/match/match_node.h"

namespace waybill::query {

// A node of the tree that the paths of a projection, or of $addFields, form.
struct ProjectionNode {
  enum class Kind : std::uint8_t {
    nested,
    // Included or excluded, according to the tree's mode.
    selected,
    computed,
    // find's operators.
    slice,
    element_match,
    positional,
  };

  std::string name;
  Kind kind = Kind::nested;
  // In the order of the specification.
  std::vector<ProjectionNode> children;
  // True if a node below is computed.
  bool has_computed_fields = false;
  // True if this node or one below is positional.
  bool has_positional_field = false;
  std::shared_ptr<const Expression> expression;
  // For element_match, a filter on the top-level document.
  std::shared_ptr<const MatchNode> condition;
  std::int64_t slice_start = 0;
  std::int64_t slice_count = 0;
  // Empty unless there are many children.
  absl::flat_hash_map<std::string, std::size_t> child_indexes;

  // Returns the index of the child called `child_name`, or the number of children.
  std::size_t find_child(std::string_view child_name) const {
    if (child_indexes.empty()) {
      return std::ranges::find(children, child_name, &ProjectionNode::name) - children.begin();
    }
    const auto found = child_indexes.find(absl::string_view(child_name.data(), child_name.size()));
    return found == child_indexes.end() ? children.size() : found->second;
  }
};

struct ProjectionTree {
  enum class Mode : std::uint8_t { inclusion, exclusion, addition };

  Mode mode = Mode::exclusion;
  ProjectionNode root;
  bool has_positional_operator = false;
};

enum class ProjectionSyntax : std::uint8_t { find, project_stage, add_fields_stage };

// With ProjectionSyntax::find, the tree points into `specification`.
Result<ProjectionTree> parse_projection(DocumentView specification, ProjectionSyntax syntax,
                                        const QueryContext& context);

// `matched_index` is the value of the positional operator.
Result<std::string> apply_projection(const ProjectionTree& tree, DocumentView document,
                                     std::optional<std::uint32_t> matched_index = std::nullopt);

}  // namespace waybill::query
