#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>

#include "document/json.h"
#include "document/path.h"
#include "query/name_table.h"
#include "query/update/update_operators.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

constexpr auto update_operators = make_name_table<UpdateKind>({
    {"$set", UpdateKind::set},
    {"$inc", UpdateKind::increment},
    {"$push", UpdateKind::push},
    {"$setOnInsert", UpdateKind::set_on_insert},
    {"$unset", UpdateKind::unset},
    {"$mul", UpdateKind::multiply},
    {"$min", UpdateKind::minimum},
    {"$max", UpdateKind::maximum},
    {"$currentDate", UpdateKind::current_date},
    {"$bit", UpdateKind::bitwise},
    {"$rename", UpdateKind::rename_target},
    {"$addToSet", UpdateKind::add_to_set},
    {"$pop", UpdateKind::pop},
    {"$pull", UpdateKind::pull},
    {"$pullAll", UpdateKind::pull_all},
});

bool is_element_selector(std::string_view name) {
  return name.starts_with("$[") && name.ends_with(']');
}

void sort_children(UpdateNode& node) {
  std::ranges::sort(node.children, precedes_update_name, &UpdateNode::name);
  std::ranges::for_each(node.children, sort_children);
}

Error make_conflict_error(std::string_view path, std::string_view name) {
  return make_error(ErrorCode::conflicting_update_operators,
                    "Updating the path '{}' would create a conflict at '{}'", path, name);
}

// Finds the one top-level field name that the predicates of an array filter use.
Status find_identifier(const MatchNode& node, std::optional<std::string_view>& identifier) {
  if (node.kind == MatchKind::expression || node.kind == MatchKind::schema) {
    return make_error(ErrorCode::query_feature_not_allowed,
                      "$expr and $jsonSchema are not allowed in an array filter");
  }
  if (node.kind == MatchKind::all_of || node.kind == MatchKind::any_of ||
      node.kind == MatchKind::none_of) {
    for (const MatchNode& child : node.children)
      RETURN_IF_ERROR(find_identifier(child, identifier));
    return {};
  }
  const std::string_view name = document::split_path(node.path).head;
  if (identifier.value_or(name) != name) {
    return make_error(ErrorCode::failed_to_parse,
                      "Error parsing array filter: expected a single top-level field name, found "
                      "'{}' and '{}'",
                      *identifier, name);
  }
  identifier = name;
  return {};
}

bool is_valid_identifier(std::string_view name) {
  return !name.empty() && std::islower(static_cast<unsigned char>(name.front())) != 0 &&
         std::ranges::all_of(name, [](unsigned char byte) { return std::isalnum(byte) != 0; });
}

class UpdateParser {
 public:
  explicit UpdateParser(Collation collation) : collation_(collation) {}

  Result<UpdateTree> parse(DocumentView update, DocumentView array_filters) {
    for (const Field& filter : array_filters) RETURN_IF_ERROR(add_array_filter(filter.value));
    std::uint32_t seen_operators = 0;
    for (const auto& [name, arguments] : update) {
      const UpdateKind* kind = find_by_name(update_operators, name);
      if (kind == nullptr) {
        return make_error(
            ErrorCode::failed_to_parse,
            "Unknown modifier: {}. Expected a valid update modifier or pipeline-style "
            "update specified as an array",
            name);
      }
      const std::uint32_t operator_bit = 1U << static_cast<unsigned>(*kind);
      if (!arguments.is_document() || (seen_operators & operator_bit) != 0) {
        return make_error(ErrorCode::failed_to_parse,
                          "Modifiers operate on fields: {} must appear once, with a document",
                          name);
      }
      seen_operators |= operator_bit;
      for (const Field& argument : arguments.as_document()) {
        RETURN_IF_ERROR(add_operator(*kind, argument));
      }
    }
    for (const auto& [identifier, filter] : filters_) {
      if (filter.is_used) continue;
      return make_error(ErrorCode::failed_to_parse,
                        "The array filter for identifier '{}' was not used in the update",
                        identifier);
    }
    if (!unsorted_indexes_.empty()) sort_children(tree_.root);
    return std::move(tree_);
  }

 private:
  struct ArrayFilter {
    std::shared_ptr<const MatchNode> condition;
    bool is_used = false;
  };

  Status add_array_filter(ValueView filter) {
    if (!filter.is_document()) {
      return make_error(ErrorCode::type_mismatch, "each element of arrayFilters must be an object");
    }
    ASSIGN_OR_RETURN(MatchNode condition,
                     parse_filter_for_planning(filter.as_document(), collation_));
    std::optional<std::string_view> identifier;
    RETURN_IF_ERROR(find_identifier(condition, identifier));
    if (!identifier) {
      return make_error(ErrorCode::failed_to_parse,
                        "Cannot use an expression without a top-level field name in arrayFilters");
    }
    if (!is_valid_identifier(*identifier)) {
      return make_error(ErrorCode::bad_value,
                        "Error parsing array filter: the top-level field name must be an "
                        "alphanumeric string beginning with a lowercase letter, found '{}'",
                        *identifier);
    }
    ArrayFilter entry{std::make_shared<const MatchNode>(std::move(condition))};
    if (filters_.emplace(*identifier, std::move(entry)).second) return {};
    return make_error(ErrorCode::failed_to_parse,
                      "Found multiple array filters with the same top-level field name {}",
                      *identifier);
  }

  // Checks a path, and returns true if it has `$`, `$[]` or `$[identifier]`.
  Result<bool> check_path(std::string_view path) {
    int positional_count = 0;
    int depth = 0;
    bool is_dynamic = false;
    for (std::optional<std::string_view> remaining = path; remaining; ++depth) {
      const auto [name, tail] = document::split_path(*remaining);
      remaining = tail;
      if (name.empty()) {
        return make_error(
            ErrorCode::empty_field_name,
            "The update path '{}' contains an empty field name, which is not allowed.", path);
      }
      if (name != "$" && !is_element_selector(name)) continue;
      is_dynamic = true;
      if (depth == 0 || (name == "$" && ++positional_count > 1)) {
        return make_error(ErrorCode::bad_value,
                          "Cannot have '{}' in the first position, or '$' twice, in the path '{}'",
                          name, path);
      }
    }
    if (depth > document::max_stored_depth) {
      return make_error(ErrorCode::overflow, "an update path exceeds the maximum depth of {}",
                        document::max_stored_depth);
    }
    tree_.has_positional_operator = tree_.has_positional_operator || positional_count > 0;
    return is_dynamic;
  }

  Status add_operator(UpdateKind kind, const Field& argument) {
    if (kind == UpdateKind::rename_target) return add_rename(argument.name, argument.value);
    RETURN_IF_ERROR(check_path(argument.name));
    UpdateNode leaf{
        .kind = kind, .collation = collation_, .operand = argument.value, .path = argument.name};
    RETURN_IF_ERROR(prepare_operator(leaf));
    return add_leaf(argument.name, std::move(leaf));
  }

  Status add_rename(std::string_view source, ValueView target_value) {
    ASSIGN_OR_RETURN(const bool is_source_dynamic, check_path(source));
    RETURN_IF_ERROR(add_leaf(source, {.kind = UpdateKind::rename_source, .path = source}));
    if (!target_value.is_string() ||
        target_value.as_string().find('\0') != std::string_view::npos) {
      return make_error(target_value.is_string() ? ErrorCode{9867600} : ErrorCode::bad_value,
                        "The 'to' field for $rename of '{}' must be a string without null bytes",
                        source);
    }
    const std::string_view target = target_value.as_string();
    ASSIGN_OR_RETURN(const bool is_target_dynamic, check_path(target));
    if (is_source_dynamic || is_target_dynamic || document::has_path_prefix(source, target) ||
        document::has_path_prefix(target, source)) {
      return make_error(ErrorCode::bad_value,
                        "The source and target of $rename must be neither positional nor on the "
                        "same path: '{}' and '{}'",
                        source, target);
    }
    return add_leaf(target, {.kind = UpdateKind::rename_target, .path = source});
  }

  Status attach_array_filter(UpdateNode& node, std::string_view path) {
    const std::string_view identifier = node.name.substr(2, node.name.size() - 3);
    if (identifier.empty()) return {};
    const auto filter = filters_.find(identifier);
    if (filter == filters_.end()) {
      return make_error(ErrorCode::bad_value,
                        "No array filter found for identifier '{}' in path '{}'", identifier, path);
    }
    filter->second.is_used = true;
    node.element_filter = filter->second.condition;
    return {};
  }

  Status add_leaf(std::string_view path, UpdateNode leaf);
  // Returns the child of `parent` called `name`, and whether it is new. `prefix` is its path.
  std::pair<UpdateNode*, bool> find_or_add_child(UpdateNode& parent, std::string_view name,
                                                 std::string_view prefix);

  Collation collation_;
  UpdateTree tree_;
  std::size_t path_count_ = 0;
  std::map<std::string_view, ArrayFilter> filters_;
  // The indexes of the children beyond max_sorted_count, by path.
  absl::flat_hash_map<std::string_view, std::size_t> unsorted_indexes_;
};

std::pair<UpdateNode*, bool> UpdateParser::find_or_add_child(UpdateNode& parent,
                                                             std::string_view name,
                                                             std::string_view prefix) {
  constexpr std::size_t typical_child_count = 6;
  // Each sorted insertion moves the children behind it, so more are sorted once, at the end.
  constexpr std::ptrdiff_t max_sorted_count = 64;
  std::vector<UpdateNode>& children = parent.children;
  children.reserve(typical_child_count);
  const auto sorted_end = children.begin() + std::min(std::ssize(children), max_sorted_count);
  const auto child = std::ranges::lower_bound(children.begin(), sorted_end, name,
                                              precedes_update_name, &UpdateNode::name);
  if (child != sorted_end && child->name == name) return {&*child, false};
  if (std::ssize(children) < max_sorted_count) return {&*children.emplace(child), true};
  const auto [entry, is_new] = unsorted_indexes_.emplace(prefix, children.size());
  if (is_new) children.emplace_back();
  return {&children[entry->second], is_new};
}

Status UpdateParser::add_leaf(std::string_view path, UpdateNode leaf) {
  if (++path_count_ > max_path_count) {
    return make_error(ErrorCode::bad_value, "an update has at most {} paths", max_path_count);
  }
  UpdateNode* node = &tree_.root;
  for (std::optional<std::string_view> remaining = path; remaining;) {
    const auto [name, tail] = document::split_path(*remaining);
    remaining = tail;
    const bool has_selector = tail && is_element_selector(document::split_path(*tail).head);
    const UpdateKind inner_kind = has_selector ? UpdateKind::elements : UpdateKind::fields;
    const std::string_view prefix(path.data(), name.data() + name.size());
    const auto [child, is_new] = find_or_add_child(*node, name, prefix);
    if (is_new) {
      child->name = name;
      child->kind = inner_kind;
      child->path = path;
      if (is_element_selector(name)) RETURN_IF_ERROR(attach_array_filter(*child, path));
    } else if (!tail || child->kind != inner_kind) {
      return make_conflict_error(path, name);
    }
    node = child;
  }
  leaf.name = node->name;
  leaf.element_filter = std::move(node->element_filter);
  *node = std::move(leaf);
  return {};
}

}  // namespace

bool precedes_update_name(std::string_view left, std::string_view right) {
  const auto get_order_key = [](std::string_view name) {
    const bool is_numeric = !name.empty() && name.front() >= '1' && name.front() <= '9';
    return is_numeric ? std::tuple(std::string_view("1"), name.size(), name)
                      : std::tuple(name, std::size_t{0}, std::string_view());
  };
  return get_order_key(left) < get_order_key(right);
}

Result<UpdateTree> parse_update_operators(DocumentView update, DocumentView array_filters,
                                          Collation collation) {
  return UpdateParser(collation).parse(update, array_filters);
}

Status add_update_child(UpdateNode& parent, const UpdateNode& child) {
  const auto position = std::ranges::lower_bound(parent.children, child.name, precedes_update_name,
                                                 &UpdateNode::name);
  if (position != parent.children.end() && position->name == child.name) {
    return merge_update_nodes(*position, child);
  }
  const auto moved_count = static_cast<std::size_t>(parent.children.end() - position);
  parent.children.insert(position, child);
  return WorkBudget::charge_match_steps(moved_count);
}

Status merge_update_nodes(UpdateNode& target, const UpdateNode& source) {
  if (target.is_leaf() || target.kind != source.kind) {
    return make_conflict_error(source.path, source.name);
  }
  for (const UpdateNode& child : source.children) RETURN_IF_ERROR(add_update_child(target, child));
  return {};
}

}  // namespace waybill::query
