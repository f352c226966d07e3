#include "document/path.h"
#include "document/validation.h"
#include "query/expression/operator.h"
#include "query/projection/projection_tree.h"

namespace waybill::query {
namespace {

using Kind = ProjectionNode::Kind;
using Mode = ProjectionTree::Mode;

// A pipeline can project one document a thousand times, so a single pass counts too.
constexpr std::size_t bytes_per_step = 32;
constexpr std::size_t steps_per_field = 2;

class ProjectionExecutor {
 public:
  ProjectionExecutor(Mode mode, DocumentView document, std::optional<std::uint32_t> matched_index)
      : mode_(mode), document_(document), matched_index_(matched_index) {}

  Result<std::string> run(const ProjectionNode& root) {
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(document_.bytes().size() / bytes_per_step));
    if (mode_ != Mode::inclusion) output_.reserve(document_.bytes().size());
    RETURN_IF_ERROR(write_fields(root, document_));
    std::string result = output_.finish();
    if (!root.has_computed_fields) return result;
    Status depth_status = document::validate_stored_depth(DocumentView(result));
    // A change event is deeper than the stored document that it holds.
    if (!depth_status.ok() && !document::validate_stored_depth(document_).ok()) {
      depth_status = document::validate_document(result);
    }
    RETURN_IF_ERROR(std::move(depth_status));
    return result;
  }

 private:
  // Existing fields keep their order. New fields follow in the order of the specification.
  Status write_fields(const ProjectionNode& node, DocumentView fields) {
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(node.children.size() / 4));
    absl::InlinedVector<bool, 32> is_written(node.children.size(), false);
    for (const Field& field : fields) {
      RETURN_IF_ERROR(WorkBudget::charge_match_steps(steps_per_field));
      const std::size_t index = node.find_child(field.name);
      if (index == node.children.size()) {
        if (mode_ != Mode::inclusion) output_.append_element_bytes(field.get_bytes());
        continue;
      }
      const ProjectionNode* child = &node.children[index];
      const bool is_deferred = mode_ == Mode::inclusion && (child->kind == Kind::computed ||
                                                            child->kind == Kind::element_match);
      const bool is_dropped = mode_ == Mode::inclusion && child->kind == Kind::nested &&
                              !field.value.is_container() && !child->has_computed_fields;
      if (is_deferred || is_dropped) continue;
      is_written[index] = true;
      RETURN_IF_ERROR(write_value(*child, field.value));
    }
    for (std::size_t index = 0; index < node.children.size(); ++index) {
      const ProjectionNode& child = node.children[index];
      if (is_written[index]) continue;
      if (child.kind == Kind::element_match) {
        RETURN_IF_ERROR(write_element_match(child, WorkBudget::find_field(fields, child.name)));
      } else if (child.kind == Kind::computed || child.has_computed_fields) {
        RETURN_IF_ERROR(write_value(child, {}));
      }
    }
    return {};
  }

  Status write_value(const ProjectionNode& node, ValueView value) {
    if (node.kind == Kind::computed) {
      Value storage;
      ASSIGN_OR_RETURN(const ValueView result,
                       evaluate_expression(*node.expression, document_, storage));
      return check_value_size(output_.append_value(node.name, result).size());
    }
    if (node.kind == Kind::element_match) return write_element_match(node, value);
    if (value.is_array() && !is_positional_applied_ && node.has_positional_field) {
      return write_positional(node, value.as_document());
    }
    if (node.kind == Kind::nested) return write_nested(node, value);
    if (node.kind == Kind::slice && value.is_array() && nested_array_depth_ == 0) {
      output_.append_value(node.name,
                           slice_array(value.as_document(), node.slice_start, node.slice_count));
    } else if (node.kind != Kind::selected || mode_ == Mode::inclusion) {
      output_.append_value(node.name, value);
    }
    return {};
  }

  // The children of `node` apply to a document, and to each element of an array.
  Status write_nested(const ProjectionNode& node, ValueView value) {
    if (value.is_array()) {
      output_.begin_array(node.name);
      for (const Field& element : value.as_document()) {
        const int depth_step = element.value.is_array() ? 1 : 0;
        nested_array_depth_ += depth_step;
        RETURN_IF_ERROR(write_nested(node, element.value));
        nested_array_depth_ -= depth_step;
      }
      output_.end_nested();
    } else if (value.is_document() || node.has_computed_fields) {
      output_.begin_document(node.name);
      RETURN_IF_ERROR(
          write_fields(node, value.is_document() ? value.as_document() : DocumentView()));
      output_.end_nested();
    } else if (mode_ != Mode::inclusion) {
      output_.append_value(node.name, value);
    }
    return {};
  }

  Status write_element_match(const ProjectionNode& node, ValueView array) {
    MatchEvaluator evaluator;
    ASSIGN_OR_RETURN(const bool is_match, evaluator.match_field_value(*node.condition, array));
    if (!is_match || !array.is_array()) return {};
    output_.append_value(
        node.name, slice_array(array.as_document(), evaluator.get_matched_index().value_or(0), 1));
    return {};
  }

  // Keeps one element of the first array on the positional path, counted after projecting it.
  Status write_positional(const ProjectionNode& node, DocumentView array) {
    if (!matched_index_) {
      return make_error(ErrorCode{51246},
                        "positional operator '.$' couldn't find a matching element in the array");
    }
    std::uint32_t index = 0;
    for (const Field& element : array) {
      const bool is_kept =
          node.kind != Kind::nested || element.value.is_container() || node.has_computed_fields;
      if (!is_kept || index++ != *matched_index_) continue;
      is_positional_applied_ = true;
      const std::string single = document::Builder::make_array().append_field(element).finish();
      return write_value(node, DocumentView(single).as_array_value());
    }
    return make_error(ErrorCode{51247}, "positional operator '.$' element mismatch");
  }

  Mode mode_;
  DocumentView document_;
  std::optional<std::uint32_t> matched_index_;
  document::Builder output_;
  bool is_positional_applied_ = false;
  // $slice does not reach into an array that is directly inside another.
  int nested_array_depth_ = 0;
};

}  // namespace

Result<std::string> apply_projection(const ProjectionTree& tree, DocumentView document,
                                     std::optional<std::uint32_t> matched_index) {
  return ProjectionExecutor(tree.mode, document, matched_index).run(tree.root);
}

}  // namespace waybill::query
