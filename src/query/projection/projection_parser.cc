#include <algorithm>
#include <limits>

#include "document/path.h"
#include "query/arithmetic.h"
#include "query/projection/projection_tree.h"

namespace waybill::query {
namespace {

using Kind = ProjectionNode::Kind;
using Mode = ProjectionTree::Mode;

std::int64_t to_saturated_int32(ValueView number) {
  using Limits = std::numeric_limits<std::int32_t>;
  return std::clamp<std::int64_t>(coerce_to_int64(number), Limits::min(), Limits::max());
}

// Returns nothing if `operand` is not find's form of $slice; it can still be the expression.
std::optional<ProjectionNode> parse_slice(ValueView operand) {
  if (operand.is_number()) {
    const std::int64_t count = to_saturated_int32(operand);
    return ProjectionNode{.kind = Kind::slice,
                          .slice_start = std::min<std::int64_t>(count, 0),
                          .slice_count = std::abs(count)};
  }
  if (!operand.is_array() || operand.as_document().count_fields() != 2) return std::nullopt;
  const ValueView start = document::get_array_element(operand.as_document(), 0);
  const ValueView count = document::get_array_element(operand.as_document(), 1);
  if (!start.is_number() || !count.is_number() || coerce_to_int64(count) <= 0) return std::nullopt;
  return ProjectionNode{.kind = Kind::slice,
                        .slice_start = to_saturated_int32(start),
                        .slice_count = to_saturated_int32(count)};
}

// Adds the children that child_indexes lacks, if there are many.
void index_children(ProjectionNode& node) {
  if (node.children.size() <= max_linear_search_count) return;
  for (std::size_t index = node.child_indexes.size(); index < node.children.size(); ++index) {
    node.child_indexes.emplace(node.children[index].name, index);
  }
}

class ProjectionParser {
 public:
  ProjectionParser(ProjectionSyntax syntax, const QueryContext& context)
      : syntax_(syntax), context_(context) {
    if (syntax == ProjectionSyntax::add_fields_stage) mode_ = Mode::addition;
  }

  Result<ProjectionTree> parse(DocumentView specification) {
    for (const auto& [path, value] : specification) {
      RETURN_IF_ERROR(parse_field(std::string(path), value));
    }
    const bool implies_inclusion = includes_id_.value_or(false) || has_element_match_;
    tree_.mode = mode_.value_or(implies_inclusion ? Mode::inclusion : Mode::exclusion);
    // The node of a top-level `_id` exists only if it agrees with the mode.
    std::vector<ProjectionNode>& fields = tree_.root.children;
    const auto id = std::ranges::find(fields, "_id", &ProjectionNode::name);
    if (includes_id_ && *includes_id_ != (tree_.mode == Mode::inclusion)) {
      fields.erase(id);
      tree_.root.child_indexes.clear();
    } else if (id == fields.end() && tree_.mode == Mode::inclusion) {
      fields.push_back({.name = "_id", .kind = Kind::selected});
    }
    index_children(tree_.root);
    return std::move(tree_);
  }

 private:
  Status parse_field(const std::string& path, ValueView value) {
    const bool is_positional =
        syntax_ != ProjectionSyntax::add_fields_stage && path.ends_with(".$");
    if (is_positional) return parse_positional(path.substr(0, path.size() - 2), value);
    if (syntax_ == ProjectionSyntax::find && path.find(".$.") != std::string::npos) {
      return make_error(ErrorCode{31394}, "positional projection may only be used at the end: {}",
                        path);
    }
    RETURN_IF_ERROR(validate_field_path(path));
    if (value.is_document()) return parse_nested(path, value.as_document());
    if (mode_ == Mode::addition) return add_computed(path, value);
    if (!value.is_number() && !value.is_boolean()) {
      RETURN_IF_ERROR(add_computed(path, value));
      return require_mode(Mode::inclusion, 31310, path);
    }
    RETURN_IF_ERROR(add_node(path, {.kind = Kind::selected}));
    if (path == "_id") {
      includes_id_ = value.is_truthy();
      return {};
    }
    return value.is_truthy() ? require_mode(Mode::inclusion, 31253, path)
                             : require_mode(Mode::exclusion, 31254, path);
  }

  Status parse_nested(const std::string& path, DocumentView fields) {
    if (fields.empty()) {
      if (mode_ == Mode::addition) return add_computed(path, fields.as_value());
      return make_error(ErrorCode{51270}, "An empty sub-projection is not a valid value: {}", path);
    }
    const auto [operator_name, operand] = fields.get_first_field();
    if (!operator_name.starts_with('$')) {
      for (const auto& [name, value] : fields) {
        if (mode_ == Mode::addition && name.find('.') != std::string_view::npos) {
          return make_error(ErrorCode{40183}, "cannot use the dotted name '{}' in a sub object",
                            name);
        }
        RETURN_IF_ERROR(parse_field(fmt::format("{}.{}", path, name), value));
      }
      return {};
    }
    if (syntax_ == ProjectionSyntax::find && fields.count_fields() == 1) {
      if (operator_name == "$elemMatch") return parse_element_match(path, fields);
      const auto slice = operator_name == "$slice" ? parse_slice(operand) : std::nullopt;
      if (slice) {
        // After a path collision, MongoDB tries the expression $slice and reports its error.
        Status status = add_node(path, *slice);
        if (status.ok() || (operand.is_array() && mode_ != Mode::exclusion)) return status;
      }
    }
    if (mode_ == Mode::addition) return add_computed(path, fields.as_value());
    RETURN_IF_ERROR(require_mode(Mode::inclusion, 31252, path));
    Status status = add_computed(path, fields.as_value());
    if (!status.ok() && status.error().code == ErrorCode::invalid_pipeline_operator &&
        status.error().message.find(operator_name) != std::string::npos) {
      status.error().code = ErrorCode{31325};
    }
    return status;
  }

  Status parse_positional(const std::string& path, ValueView value) {
    if (syntax_ != ProjectionSyntax::find) {
      return make_error(ErrorCode{31324}, "Cannot use positional projection in $project");
    }
    if (!value.is_number() && !value.is_boolean()) {
      return make_error(ErrorCode{31308}, "positional projection cannot be used with a literal");
    }
    if (!value.is_truthy()) {
      return make_error(ErrorCode{31395}, "positional projection cannot be used with exclusion");
    }
    if (has_element_match_ || tree_.has_positional_operator) {
      return make_error(ErrorCode{has_element_match_ ? 31256 : 31276},
                        "Cannot specify a positional operator with another or with $elemMatch");
    }
    tree_.has_positional_operator = true;
    RETURN_IF_ERROR(validate_field_path(path));
    RETURN_IF_ERROR(add_node(path, {.kind = Kind::positional, .has_positional_field = true}));
    return require_mode(Mode::inclusion, 31253, path);
  }

  Status parse_element_match(const std::string& path, DocumentView fields) {
    if (!fields.get_first_field().value.is_document()) {
      return make_error(ErrorCode{31274}, "elemMatch: Invalid argument, object required");
    }
    if (path.find('.') != std::string::npos) {
      return make_error(ErrorCode{31275}, "Cannot use $elemMatch projection on a nested field.");
    }
    if (tree_.has_positional_operator) {
      return make_error(ErrorCode{31255}, "Cannot specify positional operator and $elemMatch.");
    }
    has_element_match_ = true;
    ASSIGN_OR_RETURN(MatchNode condition,
                     parse_condition({}, fields.as_value(), context_.collation));
    return add_node(path, {.kind = Kind::element_match,
                           .condition = std::make_shared<const MatchNode>(std::move(condition))});
  }

  Status add_computed(const std::string& path, ValueView specification) {
    ASSIGN_OR_RETURN(Expression expression, parse_expression(specification, context_));
    return add_node(path,
                    {.kind = Kind::computed,
                     .expression = std::make_shared<const Expression>(std::move(expression))});
  }

  Status require_mode(Mode mode, int code, std::string_view path) {
    if (mode_.value_or(mode) != mode) {
      return make_error(ErrorCode{code}, "Cannot {} field {} in an {} projection",
                        mode == Mode::inclusion ? "include or compute" : "exclude", path,
                        mode == Mode::inclusion ? "exclusion" : "inclusion");
    }
    mode_ = mode;
    return {};
  }

  Status add_node(std::string_view path, ProjectionNode leaf) {
    if (++path_count_ > max_path_count) {
      return make_error(ErrorCode::bad_value, "a projection has at most {} paths", max_path_count);
    }
    ProjectionNode* parent = &tree_.root;
    for (std::string_view remaining = path;;) {
      const auto [name, tail] = document::split_path(remaining);
      parent->has_computed_fields = parent->has_computed_fields || leaf.kind == Kind::computed;
      parent->has_positional_field = parent->has_positional_field || leaf.has_positional_field;
      const std::size_t index = parent->find_child(name);
      const bool exists = index < parent->children.size();
      if (exists && (!tail || parent->children[index].kind != Kind::nested)) {
        const int projection_code = tail ? 31249 : 31250;
        return make_error(ErrorCode{mode_ == Mode::addition ? 40176 : projection_code},
                          "Path collision at {}", path);
      }
      if (!tail) {
        leaf.name = name;
        parent->children.push_back(std::move(leaf));
        index_children(*parent);
        return {};
      }
      if (!exists) parent->children.push_back({.name = std::string(name)});
      index_children(*parent);
      parent = &parent->children[index];
      remaining = *tail;
    }
  }

  ProjectionSyntax syntax_;
  const QueryContext& context_;
  ProjectionTree tree_;
  std::optional<Mode> mode_;
  std::optional<bool> includes_id_;
  bool has_element_match_ = false;
  std::size_t path_count_ = 0;
};

}  // namespace

Result<ProjectionTree> parse_projection(DocumentView specification, ProjectionSyntax syntax,
                                        const QueryContext& context) {
  return ProjectionParser(syntax, context).parse(specification);
}

}  // namespace waybill::query
