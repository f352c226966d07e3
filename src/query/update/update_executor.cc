#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/prefetch.h"
#include "document/compare.h"
#include "document/path.h"
#include "query/update/update_operators.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

// The most nulls that one update may add to reach an index beyond an array's end.
constexpr std::uint32_t max_padding_count = 1'500'000;

Error make_not_viable_error(const UpdateNode& node) {
  return make_error(ErrorCode::path_not_viable,
                    "Cannot traverse or create the field '{}' of the path '{}': its parent is not "
                    "a document",
                    node.name, node.path);
}

// Each takes about as long as this many comparisons of a filter.
constexpr std::size_t steps_per_visited_node = 3;
constexpr std::size_t steps_per_copied_node = 12;

// Returns the position of the child called `name`, or the number of children.
std::size_t find_child(const UpdateNode& node, std::string_view name) {
  return std::ranges::find(node.children, name, &UpdateNode::name) - node.children.begin();
}

// Like find_child, for many names.
class ChildFinder {
 public:
  explicit ChildFinder(const UpdateNode& node) : node_(node) {
    if (node.children.size() <= max_linear_search_count) return;
    positions_.reserve(node.children.size());
    for (const UpdateNode& child : node.children) positions_.emplace(child.name, positions_.size());
  }

  std::size_t find_position(std::string_view name) const {
    if (positions_.empty()) return find_child(node_, name);
    const auto found = positions_.find(name);
    return found == positions_.end() ? positions_.size() : found->second;
  }

 private:
  const UpdateNode& node_;
  absl::flat_hash_map<std::string_view, std::size_t> positions_;
};

std::size_t count_nodes(const UpdateNode& node) {
  std::size_t count = 1;
  for (const UpdateNode& child : node.children) count += count_nodes(child);
  return count;
}

Status charge_copy(const UpdateNode& node) {
  return WorkBudget::charge_match_steps(count_nodes(node) * steps_per_copied_node);
}

// Writes the updated document in one pass, copying the fields that no operator names in runs.
// Each visit can compare or hash the node's whole name.
Status charge_visit(const UpdateNode& node) {
  constexpr std::size_t name_bytes_per_step = 16;
  return WorkBudget::charge_match_steps(steps_per_visited_node +
                                        node.name.size() / name_bytes_per_step);
}

// Unlike a filter, an update accepts leading zeros.
std::optional<std::uint32_t> parse_element_index(std::string_view name) {
  while (name.size() > 1 && name.front() == '0') name.remove_prefix(1);
  return document::parse_array_index(name);
}

struct ElementUpdate {
  // Absent if the node's name is no index.
  std::optional<std::uint32_t> index;
  const UpdateNode* node = nullptr;
};
using ElementUpdates = absl::InlinedVector<ElementUpdate, 4>;

// Returns the children of `parent`, those with an index in the order of their elements.
Result<ElementUpdates> list_element_updates(const UpdateNode& parent) {
  ElementUpdates updates;
  bool has_leading_zero = false;
  for (const UpdateNode& child : parent.children) {
    updates.push_back({parse_element_index(child.name), &child});
    has_leading_zero |= child.name.size() > 1 && child.name.front() == '0';
  }
  if (!has_leading_zero) return updates;
  std::ranges::stable_sort(updates, {}, &ElementUpdate::index);
  const auto repeated = std::ranges::adjacent_find(
      updates,
      [](const auto& left, const auto& right) { return left.index && left.index == right.index; });
  if (repeated == updates.end()) return updates;
  return make_error(ErrorCode::conflicting_update_operators,
                    "The paths '{}' and '{}' name the same array element", repeated->node->path,
                    std::next(repeated)->node->path);
}

bool assigns_whole_value(UpdateKind kind) {
  return kind == UpdateKind::set || kind == UpdateKind::minimum || kind == UpdateKind::maximum ||
         kind == UpdateKind::rename_target;
}

// True if MongoDB reports a modification although the result can be identical to `current`.
bool is_always_modified(const UpdateNode& leaf, ValueView current) {
  switch (leaf.kind) {
    case UpdateKind::unset:
      return current.is_null();
    case UpdateKind::increment:
    case UpdateKind::multiply:
      return document::is_nan(current);
    case UpdateKind::current_date:
      return current.type() == BsonType::date;
    case UpdateKind::push:
      return current.is_array() && has_modifying_clauses(leaf.operand, current.as_document());
    default:
      return false;
  }
}

std::string allocate_output(DocumentView document) {
  constexpr std::size_t typical_growth_bytes = 256;
  std::string buffer;
  reserve_prefetched(buffer, document.bytes().size() + typical_growth_bytes);
  return buffer;
}

class UpdateExecutor {
 public:
  explicit UpdateExecutor(const UpdateInput& input)
      : input_(input), output_(allocate_output(input.document)) {
    if (input.matched_index) matched_index_name_ = std::to_string(*input.matched_index);
  }

  Result<std::string> run(const UpdateNode& root) {
    RETURN_IF_ERROR(write_fields(root, input_.document));
    return output_.finish();
  }

 private:
  // Returns the value that a rename_target receives, or a missing value.
  Result<ValueView> find_rename_source(const UpdateNode& leaf) const {
    ValueView value = input_.document.as_value();
    bool is_in_array = false;
    for (std::optional<std::string_view> path = leaf.path; path && !value.is_missing();) {
      const auto [name, tail] = document::split_path(*path);
      if (!value.is_document() && !(value.is_array() && parse_element_index(name))) {
        return make_error(ErrorCode::path_not_viable,
                          "cannot use the part ({} of {}) to traverse the element", name,
                          leaf.path);
      }
      is_in_array = is_in_array || value.is_array();
      const std::optional<std::uint32_t> index =
          value.is_array() ? parse_element_index(name) : std::nullopt;
      value = WorkBudget::find_field(value.as_document(), index ? std::to_string(*index) : name);
      path = tail;
    }
    if (value.is_missing() || (!is_in_array && array_depth_ == 0)) return value;
    return make_error(ErrorCode::bad_value,
                      "The source and the destination of $rename of '{}' cannot be array elements",
                      leaf.path);
  }

  // For a node whose field does not exist: returns true if an operator below it creates a value.
  // `is_viable` is false if the field cannot be created, because an ancestor is not a document.
  Result<bool> check_absent_field(const UpdateNode& node, bool is_viable) {
    RETURN_IF_ERROR(charge_visit(node));
    bool creates_value = true;
    switch (node.kind) {
      case UpdateKind::fields: {
        UpdateNode resolved;
        ASSIGN_OR_RETURN(const UpdateNode* const parent, resolve_positional(node, resolved));
        creates_value = false;
        for (const UpdateNode& child : parent->children) {
          ASSIGN_OR_RETURN(const bool child_creates, check_absent_field(child, is_viable));
          creates_value = creates_value || child_creates;
        }
        return creates_value;
      }
      case UpdateKind::elements:
        return make_error(ErrorCode::bad_value,
                          "The field '{}' of the path '{}' must exist in the document in order to "
                          "apply array updates.",
                          node.name, node.path);
      case UpdateKind::unset:
      case UpdateKind::rename_source:
        return false;
      case UpdateKind::set_on_insert:
        if (!input_.is_insert) return false;
        break;
      case UpdateKind::rename_target: {
        ASSIGN_OR_RETURN(const ValueView source, find_rename_source(node));
        if (source.is_missing()) return false;
        break;
      }
      case UpdateKind::pop:
      case UpdateKind::pull:
      case UpdateKind::pull_all:
        creates_value = false;
        break;
      default:
        break;
    }
    if (!is_viable) return make_not_viable_error(node);
    return creates_value;
  }

  // Returns `node`, or else `storage` set to a copy whose child `$` is named by the matched index.
  Result<const UpdateNode*> resolve_positional(const UpdateNode& node, UpdateNode& storage) const {
    const std::size_t position = find_child(node, "$");
    if (position == node.children.size()) return &node;
    if (!input_.matched_index) {
      return make_error(ErrorCode::bad_value,
                        "The positional operator did not find the match needed from the query.");
    }
    RETURN_IF_ERROR(charge_copy(node));
    storage = node;
    UpdateNode positional = std::move(storage.children[position]);
    storage.children.erase(storage.children.begin() + static_cast<std::ptrdiff_t>(position));
    positional.name = matched_index_name_;
    RETURN_IF_ERROR(add_update_child(storage, positional));
    return &storage;
  }

  std::size_t get_offset(ValueView value) const {
    return static_cast<std::size_t>(value.payload().data() - input_.document.bytes().data());
  }

  Status write_leaf(const UpdateNode& leaf, ValueView current, bool is_element) {
    if (is_always_modified(leaf, current)) input_.offsets->modified.push_back(get_offset(current));
    if (leaf.kind == UpdateKind::unset || leaf.kind == UpdateKind::rename_source) {
      if (is_element) output_.append_null(leaf.name);
      return {};
    }
    if (current.is_container() && assigns_whole_value(leaf.kind)) {
      input_.offsets->assigned.push_back(get_offset(current));
    }
    if (leaf.kind != UpdateKind::rename_target) {
      return apply_operator(leaf, leaf.name, current, input_, output_);
    }
    ASSIGN_OR_RETURN(const ValueView source, find_rename_source(leaf));
    if (leaf.name == "_id" && !source.is_missing() && !current.is_missing() &&
        current.payload().data() == input_.document.get("_id").payload().data()) {
      return make_error(ErrorCode::immutable_field,
                        "$rename of '{}' would replace the immutable field '_id'", leaf.path);
    }
    output_.append_value(leaf.name, source.is_missing() ? current : source);
    return {};
  }

  // Appends the updated field. If `current` is missing, check_absent_field must have returned true.
  Status write_value(const UpdateNode& node, ValueView current, bool is_element) {
    if (output_.size() > 2 * document::max_document_bytes) {
      return make_error(ErrorCode{17419}, "Resulting document after update is larger than {}",
                        document::max_document_bytes);
    }
    RETURN_IF_ERROR(charge_visit(node));
    if (current.is_array() &&
        (node.kind == UpdateKind::push || node.kind == UpdateKind::elements)) {
      input_.offsets->rewritten.push_back(get_offset(current));
    }
    if (node.is_leaf()) return write_leaf(node, current, is_element);
    if (node.kind == UpdateKind::elements && !current.is_array()) {
      return make_error(ErrorCode::bad_value,
                        "Cannot apply array updates to non-array element {} of the path '{}'",
                        node.name, node.path);
    }
    if (!current.is_container() && !current.is_missing()) {
      RETURN_IF_ERROR(check_absent_field(node, false));
      output_.append_value(node.name, current);
      return {};
    }
    UpdateNode resolved;
    ASSIGN_OR_RETURN(const UpdateNode* const parent, resolve_positional(node, resolved));
    if (!current.is_array()) {
      output_.begin_document(node.name);
      RETURN_IF_ERROR(write_fields(*parent, current.as_document()));
    } else {
      output_.begin_array(node.name);
      ++array_depth_;
      Status status = node.kind == UpdateKind::elements
                          ? write_selected_elements(node, current.as_document())
                          : write_indexed_elements(*parent, current.as_document());
      --array_depth_;
      RETURN_IF_ERROR(std::move(status));
    }
    output_.end_nested();
    return {};
  }

  Status write_absent_field(const UpdateNode& node) {
    ASSIGN_OR_RETURN(const bool creates_value, check_absent_field(node, true));
    return creates_value ? write_value(node, {}, false) : Status();
  }

  // `run` holds consecutive fields of `document`.
  void copy_fields(DocumentView document, std::string_view run) {
    if (run.empty()) return;
    output_.append_element_bytes(run);
    const char* begin = input_.document.bytes().data();
    if (document.bytes().data() != begin) return;
    input_.offsets->copied_runs.push_back(
        {static_cast<std::size_t>(run.data() - begin), run.size()});
  }

  Status write_fields(const UpdateNode& node, DocumentView document) {
    const std::size_t child_count = node.children.size();
    absl::InlinedVector<bool, 32> is_written(child_count, false);
    // MongoDB reports the error of the first child, whatever the order of the document's fields.
    Status first_failure;
    std::size_t failed_position = child_count;
    const ChildFinder finder(node);
    std::size_t unwritten_count = child_count;
    std::string_view pending = document.get_element_bytes();
    for (auto field = document.begin(); unwritten_count > 0 && field != document.end(); ++field) {
      const std::size_t position = finder.find_position(field->name);
      if (position == child_count || std::exchange(is_written[position], true)) continue;
      --unwritten_count;
      const auto run_size = static_cast<std::size_t>(field->get_bytes().data() - pending.data());
      copy_fields(document, pending.substr(0, run_size));
      pending.remove_prefix(run_size + field->get_bytes().size());
      if (position > failed_position) continue;
      if (Status status = write_value(node.children[position], field->value, false); !status.ok()) {
        first_failure = std::move(status);
        failed_position = position;
      }
    }
    copy_fields(document, pending);
    for (std::size_t position = 0; position < failed_position; ++position) {
      if (!is_written[position]) RETURN_IF_ERROR(write_absent_field(node.children[position]));
    }
    return first_failure;
  }

  // MongoDB applies the children in the order of their names, so an index with a leading zero pads
  // the array with nulls before lower indexes are updated. Returns the greatest such index.
  std::pair<std::uint32_t, const UpdateNode*> find_early_padding(const ElementUpdates& updates) {
    for (auto update = updates.rbegin(); update != updates.rend(); ++update) {
      const auto& [index, child] = *update;
      if (!index || child->name.front() != '0' || *index == 0) continue;
      const Result<bool> creates_value = check_absent_field(*child, true);
      if (creates_value.ok() && *creates_value) return {*index, child};
    }
    return {};
  }

  Status write_indexed_elements(const UpdateNode& node, DocumentView array) {
    auto element = array.begin();
    std::uint32_t size = 0;
    ASSIGN_OR_RETURN(const ElementUpdates updates, list_element_updates(node));
    const auto [padded_size, padding_child] = find_early_padding(updates);
    for (const auto& [index, child_node] : updates) {
      const UpdateNode& child = *child_node;
      for (; index && size < *index && element != array.end(); ++element, ++size) {
        output_.append_field(*element);
      }
      if (index && element != array.end()) {
        RETURN_IF_ERROR(write_value(child, element->value, true));
        ++element;
        ++size;
        continue;
      }
      ASSIGN_OR_RETURN(const bool creates_value, check_absent_field(child, index.has_value()));
      const bool is_padded =
          index && *index < padded_size && padding_child < &child && !child.is_leaf();
      if (is_padded && creates_value) return write_value(child, document::null_value, true);
      if (!index || !creates_value) continue;
      if (*index - size > max_padding_count) {
        return make_error(ErrorCode::cannot_backfill_array, "can't backfill more than {} elements",
                          max_padding_count);
      }
      for (; size < *index; ++size) output_.append_null("");
      RETURN_IF_ERROR(write_value(child, {}, true));
      ++size;
    }
    for (; element != array.end(); ++element) output_.append_field(*element);
    return {};
  }

  static Result<bool> selects_element(const UpdateNode& selector, ValueView element) {
    if (!selector.element_filter) return true;
    RETURN_IF_ERROR(charge_visit(selector));
    RETURN_IF_ERROR(
        WorkBudget::charge_match_steps(element.payload().size() / WorkBudget::bytes_per_step));
    const std::string_view identifier = selector.name.substr(2, selector.name.size() - 3);
    const std::string wrapper = document::Builder().append_value(identifier, element).finish();
    return MatchEvaluator().match_document(*selector.element_filter, DocumentView(wrapper));
  }

  Status write_selected_elements(const UpdateNode& node, DocumentView array) {
    for (const Field& element : array) {
      const UpdateNode* selected = nullptr;
      UpdateNode merged;
      for (const UpdateNode& child : node.children) {
        ASSIGN_OR_RETURN(const bool is_selected, selects_element(child, element.value));
        if (!is_selected) continue;
        if (selected == nullptr) {
          selected = &child;
          continue;
        }
        if (selected != &merged) {
          RETURN_IF_ERROR(charge_copy(*selected));
          merged = *selected;
        }
        RETURN_IF_ERROR(charge_copy(child));
        selected = &merged;
        RETURN_IF_ERROR(merge_update_nodes(merged, child));
      }
      if (selected == nullptr) {
        output_.append_field(element);
      } else {
        RETURN_IF_ERROR(write_value(*selected, element.value, true));
      }
    }
    return {};
  }

  const UpdateInput& input_;
  std::string matched_index_name_;
  document::Builder output_;
  // The number of arrays that contain the value being written.
  int array_depth_ = 0;
};

}  // namespace

Result<std::string> apply_update_tree(const UpdateNode& root, const UpdateInput& input) {
  return UpdateExecutor(input).run(root);
}

}  // namespace waybill::query
