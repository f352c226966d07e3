#include "query/aggregation/transformation.h"

#include "document/builder.h"
#include "query/aggregation/stage.h"
#include "query/projection/projection_tree.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

Result<Transformation> parse_projection_stage(DocumentView specification, ProjectionSyntax syntax,
                                              const QueryContext& context) {
  ASSIGN_OR_RETURN(ProjectionTree tree, parse_projection(specification, syntax, context));
  return
      [tree = std::move(tree)](DocumentView document) { return apply_projection(tree, document); };
}

Result<Transformation> parse_unset(ValueView paths, const QueryContext& context) {
  if (!paths.is_string() && !paths.is_array()) {
    return make_error(ErrorCode{31002}, "$unset specification must be a string or an array");
  }
  const std::string single = document::Builder::make_array().append_value("", paths).finish();
  const DocumentView list = paths.is_array() ? paths.as_document() : DocumentView(single);
  if (list.empty()) return make_error(ErrorCode{31119}, "$unset requires at least one field");
  document::Builder exclusion;
  for (const auto& [index, path] : list) {
    if (!path.is_string()) return make_error(ErrorCode{31120}, "$unset requires only strings");
    if (path.as_string().find('\0') != std::string_view::npos)
      return make_error(ErrorCode{9527900}, "a field of $unset may not contain a null byte");
    RETURN_IF_ERROR(validate_field_path(path.as_string()));
    exclusion.append_boolean(path.as_string(), false);
  }
  return parse_projection_stage(DocumentView(exclusion.finish()), ProjectionSyntax::project_stage,
                                context);
}

Result<ValueView> get_new_root(ValueView operand) {
  if (!operand.is_document())
    return make_error(ErrorCode{40229}, "$replaceRoot requires an object");
  for (const Field& field : operand.as_document()) {
    if (field.name == "newRoot") continue;
    return make_error(ErrorCode{40415}, "BSON field '$replaceRoot.{}' is an unknown field.",
                      field.name);
  }
  if (!operand.as_document().empty()) return operand.as_document().get("newRoot");
  return make_error(ErrorCode{40414}, "BSON field '$replaceRoot.newRoot' is missing but required");
}

Result<Transformation> parse_replacement(ValueView new_root, const QueryContext& context) {
  ASSIGN_OR_RETURN(Expression expression, parse_expression(new_root, context));
  return [expression = std::move(expression)](DocumentView document) -> Result<std::string> {
    Value storage;
    ASSIGN_OR_RETURN(const ValueView root, evaluate_expression(expression, document, storage));
    WorkBudget::charge_bytes(root.payload().size());
    if (root.is_document()) return std::string(root.payload());
    return make_error(ErrorCode{40228}, "the new root must be an object, but has type {}",
                      document::get_type_name(root.type()));
  };
}

}  // namespace

bool is_transformation_stage(std::string_view name) {
  return name == "$project" || name == "$addFields" || name == "$set" || name == "$unset" ||
         name == "$replaceRoot" || name == "$replaceWith";
}

Result<Transformation> parse_transformation(const Field& stage, const QueryContext& context) {
  const auto& [name, operand] = stage;
  if (name == "$unset") return parse_unset(operand, context);
  if (name == "$replaceWith") return parse_replacement(operand, context);
  if (name == "$replaceRoot") {
    ASSIGN_OR_RETURN(const ValueView new_root, get_new_root(operand));
    return parse_replacement(new_root, context);
  }
  const bool is_project = name == "$project";
  if (!operand.is_document()) {
    return make_error(ErrorCode{is_project ? 15969 : 40272}, "{} specification must be an object",
                      name);
  }
  if (is_project && operand.as_document().empty()) {
    return make_error(ErrorCode{51272}, "projection specification must have at least one field");
  }
  return parse_projection_stage(
      operand.as_document(),
      is_project ? ProjectionSyntax::project_stage : ProjectionSyntax::add_fields_stage, context);
}

Result<std::vector<Transformation>> parse_update_pipeline(DocumentView stages,
                                                          const QueryContext& context) {
  ASSIGN_OR_RETURN(const std::vector<Field> fields, get_stage_fields(stages));
  QueryContext update_context = context;
  update_context.defers_constant_errors = true;
  std::vector<Transformation> transformations;
  for (const Field& stage : fields) {
    if (!is_transformation_stage(stage.name)) {
      return make_error(ErrorCode::invalid_options, "{} is not allowed to be used within an update",
                        stage.name);
    }
    ASSIGN_OR_RETURN(transformations.emplace_back(), parse_transformation(stage, update_context));
  }
  context.random_count = update_context.random_count;
  return transformations;
}

}  // namespace waybill::query
