#include "query/update.h"

#include <algorithm>

#include "document/compare.h"
#include "document/path.h"
#include "document/validation.h"
#include "query/aggregation/transformation.h"
#include "query/matcher.h"
#include "query/update/update_node.h"
#include "query/update/upsert_seed.h"
#include "query/work_budget.h"

namespace waybill::query {

struct UpdateProgram {
  enum class Form : std::uint8_t { operators, replacement, pipeline };

  // The statement's BSON, into which the other members point.
  std::string storage;
  DocumentView filter;
  DocumentView update;
  Form form = Form::operators;
  UpdateTree tree;
  // Compiled only if the positional operator needs it.
  Matcher matcher;
  std::vector<Transformation> stages;
  // False if the operators are too small to reach max_stored_depth.
  bool can_exceed_depth = true;
  std::int64_t now_ms = 0;
};

namespace {

using Form = UpdateProgram::Form;

Error make_immutable_error(std::string_view path) {
  return make_error(ErrorCode::immutable_field,
                    "Performing an update on the path '{0}' would modify the immutable field '{0}'",
                    path);
}

bool can_modify_path(const UpdateProgram& program, std::string_view path) {
  return program.form != Form::operators ||
         std::ranges::count(program.tree.root.children, document::split_path(path).head,
                            &UpdateNode::name) != 0;
}

// Returns the depth of the deepest value that the operators at or below `node` can write.
int get_written_depth(const UpdateNode& node) {
  if (node.kind == UpdateKind::rename_target) return document::max_bson_depth;
  // Each level of an operand takes at least 7 bytes; $push adds one level.
  int depth = static_cast<int>(node.operand.payload().size() / 7) + 1;
  for (const UpdateNode& child : node.children) {
    depth = std::max(depth, get_written_depth(child) + 1);
  }
  return depth;
}

// Only pipelines and inserts may add a top-level field that starts with `$`.
Status check_dollar_fields(const UpdateProgram& program, DocumentView original,
                           DocumentView updated) {
  if (program.form == Form::pipeline) return {};
  const auto is_dollar_name = [](const UpdateNode& node) { return node.name.starts_with('$'); };
  if (program.form == Form::operators &&
      std::ranges::none_of(program.tree.root.children, is_dollar_name)) {
    return {};
  }
  for (const auto& [name, value] : updated) {
    if (!name.starts_with('$') || document::is_reference_field(name)) continue;
    if (program.form == Form::operators) {
      RETURN_IF_ERROR(WorkBudget::charge_match_steps(0));
      if (WorkBudget::find_field(original, name).is_identical(value)) continue;
    }
    return make_error(ErrorCode::dollar_prefixed_field_name,
                      "The dollar ($) prefixed field '{}' is not allowed in the context of an "
                      "update's replacement document",
                      name);
  }
  return {};
}

Result<std::string> transform_document(const UpdateProgram& program, DocumentView original,
                                       bool is_insert, UpdateApplication& application) {
  if (program.form == Form::operators) {
    UpdateInput input{original,
                      is_insert,
                      std::nullopt,
                      std::max(program.now_ms, application.date_ms),
                      application.timestamp,
                      &application.offsets};
    if (program.tree.has_positional_operator && !is_insert) {
      ASSIGN_OR_RETURN(input.matched_index, program.matcher.find_matched_index(original));
    }
    return apply_update_tree(program.tree.root, input);
  }
  std::string result((program.form == Form::replacement ? program.update : original).bytes());
  for (const Transformation& stage : program.stages) {
    ASSIGN_OR_RETURN(result, stage(DocumentView(result)));
  }
  if (document::has_leading_id(DocumentView(result))) return result;
  application.has_moved_id = !DocumentView(result).empty();
  return document::move_id_first(DocumentView(result), original.get("_id"));
}

Status check_id(const UpdateProgram& program, DocumentView original, DocumentView updated) {
  if (!can_modify_path(program, "_id")) return {};
  const ValueView old_id = original.get("_id");
  const ValueView new_id = updated.get("_id");
  if (program.form != Form::operators) RETURN_IF_ERROR(document::validate_id(new_id));
  const bool is_unchanged = program.form == Form::operators
                                ? old_id.is_identical(new_id)
                                : document::are_values_equal(old_id, new_id);
  return old_id.is_missing() || is_unchanged ? Status() : make_immutable_error("_id");
}

bool has_expression(DocumentView filter) {
  return std::ranges::any_of(filter, [](const Field& field) {
    if (field.name == "$expr") return true;
    // Only $and, $or and $nor have an array.
    if (!field.name.starts_with('$') || field.name == "$comment" || !field.value.is_array())
      return false;
    return std::ranges::any_of(field.value.as_document(), [](const Field& clause) {
      return clause.value.is_document() && has_expression(clause.value.as_document());
    });
  });
}

Status check_size(DocumentView document, ErrorCode code) {
  if (document.bytes().size() <= document::max_document_bytes) return {};
  return make_error(code, "Resulting document after update is larger than {}",
                    document::max_document_bytes);
}

}  // namespace

bool is_replacement_update(DocumentView update) {
  const std::string_view name = update.get_first_field().name;
  return !name.starts_with('$') || document::is_reference_field(name);
}

Result<Update> Update::compile(const UpdateStatement& statement, const QueryContext& context) {
  const WorkBudget budget;
  auto program = std::make_shared<UpdateProgram>();
  std::string& storage = program->storage;
  storage.reserve(statement.filter.bytes().size() + statement.update.bytes().size() +
                  statement.array_filters.bytes().size());
  const auto copy_document = [&storage](DocumentView document) {
    const std::size_t offset = storage.size();
    return DocumentView(std::string_view(storage.append(document.bytes())).substr(offset));
  };
  program->filter = copy_document(statement.filter);
  program->update = copy_document(statement.update);
  program->now_ms = context.now_ms;
  if (statement.is_pipeline) {
    if (!statement.array_filters.empty()) {
      return make_error(ErrorCode::failed_to_parse,
                        "arrayFilters may not be specified for pipeline-style updates");
    }
    program->form = Form::pipeline;
    ASSIGN_OR_RETURN(program->stages, parse_update_pipeline(program->update, context));
  } else if (is_replacement_update(statement.update)) {
    program->form = Form::replacement;
  } else {
    ASSIGN_OR_RETURN(program->tree,
                     parse_update_operators(program->update, copy_document(statement.array_filters),
                                            context.collation));
    program->can_exceed_depth = get_written_depth(program->tree.root) >= document::max_stored_depth;
    if (program->tree.has_positional_operator) {
      ASSIGN_OR_RETURN(program->matcher, Matcher::compile(statement.filter, context));
    }
  }
  if (statement.is_upsert && has_expression(statement.filter)) {
    return make_error(ErrorCode::query_feature_not_allowed,
                      "$expr is not allowed in the query predicate for an upsert");
  }
  return Update(std::move(program));
}

Result<std::string> Update::apply(DocumentView document, const document::ShardKeyPattern& pattern,
                                  UpdateApplication& application) const {
  const WorkBudget budget;
  ASSIGN_OR_RETURN(std::string result, transform_document(*program_, document, false, application));
  std::ranges::sort(application.offsets.assigned);
  std::ranges::sort(application.offsets.rewritten);
  std::ranges::sort(application.offsets.modified);
  const DocumentView updated(result);
  RETURN_IF_ERROR(check_dollar_fields(*program_, document, updated));
  RETURN_IF_ERROR(check_id(*program_, document, updated));
  for (std::size_t index = 0; index < pattern.get_fields().size(); ++index) {
    const std::string& path = pattern.get_fields()[index].path;
    if (!can_modify_path(*program_, path)) continue;
    ASSIGN_OR_RETURN(const ValueView old_value, pattern.extract_value(document, index));
    const Result<ValueView> new_value = pattern.extract_value(updated, index);
    if (!new_value.ok() || !document::are_values_equal(old_value, *new_value)) {
      return make_error(ErrorCode::immutable_field,
                        "changing the value of the shard key field '{}' is not supported", path);
    }
  }
  if (program_->can_exceed_depth) RETURN_IF_ERROR(document::validate_stored_depth(updated));
  RETURN_IF_ERROR(check_size(updated, ErrorCode{17419}));
  return result;
}

Result<std::string> Update::build_upsert(ValueView default_id,
                                         UpdateApplication& application) const {
  const WorkBudget budget;
  ASSIGN_OR_RETURN(const std::string seed, build_upsert_seed(program_->filter, is_replacement()));
  ASSIGN_OR_RETURN(std::string result,
                   transform_document(*program_, DocumentView(seed), true, application));
  RETURN_IF_ERROR(check_id(*program_, DocumentView(seed), DocumentView(result)));
  if (!document::has_leading_id(DocumentView(result))) {
    result = document::move_id_first(DocumentView(result), default_id);
  }
  RETURN_IF_ERROR(check_size(DocumentView(result), ErrorCode{17420}));
  RETURN_IF_ERROR(document::validate_for_insert(DocumentView(result)));
  return result;
}

bool Update::is_replacement() const { return program_->form == Form::replacement; }

}  // namespace waybill::query
