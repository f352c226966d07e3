#include "query/aggregation/stage_check.h"

#include <algorithm>

#include "document/builder.h"
#include "query/aggregation/stage.h"
#include "query/aggregation/stage_list.h"
#include "query/expression/expression.h"
#include "query/geo/proximity.h"
#include "query/join/join.h"

namespace waybill::query {
namespace {

constexpr int max_nesting_depth = 20;
constexpr ErrorCode nesting_too_deep{232};
constexpr ErrorCode not_allowed_in_facet{40600};

Status check_pipeline(DocumentView stages, const QueryContext& context, int depth);

// The values of the variables are unknown, so only the pipeline's syntax can be checked.
Status check_nested_pipeline(const NestedPipeline& pipeline, const QueryContext& context,
                             int depth) {
  if (depth >= max_nesting_depth) {
    return make_error(nesting_too_deep, "pipelines are nested more than {} levels deep",
                      max_nesting_depth);
  }
  document::Builder variables;
  variables.append_fields(context.let_variables);
  for (const std::string_view name : pipeline.variable_names) variables.append_int32(name, 1);
  const std::string let_variables = variables.finish();
  QueryContext nested_context = context;
  nested_context.let_variables = DocumentView(let_variables);
  nested_context.defers_constant_errors |= !pipeline.variable_names.empty();
  return check_pipeline(pipeline.stages, nested_context, depth + 1);
}

Status check_facet(const Field& facet, const QueryContext& context, int depth) {
  const auto& [name, value] = facet;
  if (name.find('.') != std::string_view::npos)
    return make_error(ErrorCode{16412}, "the name of a facet may not contain '.': {}", name);
  if (name.empty()) return make_error(ErrorCode{15998}, "the name of a facet may not be empty");
  RETURN_IF_ERROR(validate_field_path(name));
  if (!value.is_array()) return make_error(ErrorCode{40170}, "$facet.{} must be an array", name);
  for (const auto& [index, stage] : value.as_document()) {
    if (!stage.is_document())
      return make_error(ErrorCode{40171}, "the stages of $facet.{} must be objects", name);
    const std::string_view stage_name = stage.as_document().get_first_field().name;
    if (stage_name == "$facet" || stage_name == "$documents" || stage_name == "$collStats" ||
        stage_name == "$indexStats" || stage_name == "$geoNear" || stage_name == "$out" ||
        stage_name == "$merge") {
      return make_error(not_allowed_in_facet, "{} is not allowed within $facet", stage_name);
    }
  }
  return check_pipeline(value.as_document(), context, depth);
}

// `stages` starts with a router stage.
Status check_router_stage(std::span<const Field> stages, const QueryContext& context, int depth) {
  const auto& [name, operand] = stages.front();
  if (name == "$graphLookup") {
    RETURN_IF_ERROR(compile_graph_lookup(operand, context));
    return {};
  }
  if (name == "$facet") {
    if (!operand.is_document() || operand.as_document().empty())
      return make_error(ErrorCode{40169}, "$facet requires an object with at least one field");
    for (const Field& facet : operand.as_document())
      RETURN_IF_ERROR(check_facet(facet, context, depth));
    return {};
  }
  const bool is_lookup = name == "$lookup";
  if (is_lookup) RETURN_IF_ERROR(compile_lookup(stages, context));
  ASSIGN_OR_RETURN(const NestedPipeline pipeline,
                   is_lookup ? parse_lookup_pipeline(operand) : parse_union_pipeline(operand));
  return check_nested_pipeline(pipeline, context, depth);
}

Status check_pipeline(DocumentView stages, const QueryContext& context, int depth) {
  RETURN_IF_ERROR(validate_variables(context));
  ASSIGN_OR_RETURN(const std::vector<Field> written_stages, get_stage_fields(stages));
  for (const auto& [name, operand] : written_stages) {
    // Generated stages trust their input and their position.
    if (name.starts_with("$_")) return make_unknown_stage_error(name);
    if (name == "$match" && operand.is_document() &&
        !geo::find_near_condition(operand.as_document()).value.is_missing())
      return make_error(ErrorCode{5626500},
                        "$near is not allowed in $match or on a view; use $geoNear or $geoWithin");
  }
  ASSIGN_OR_RETURN(const std::string expanded,
                   expand_stage_aliases(stages, context, /*may_follow_view=*/true));
  ASSIGN_OR_RETURN(const std::vector<Field> fields, get_stage_fields(DocumentView(expanded)));
  for (std::span<const Field> remaining(fields); !remaining.empty();) {
    const std::span<const Field> pure_stages = get_leading_pure_stages(remaining);
    if (pure_stages.empty()) {
      RETURN_IF_ERROR(check_router_stage(remaining, context, depth));
    } else {
      RETURN_IF_ERROR(Pipeline::compile(DocumentView(encode_stages(pure_stages)), context));
    }
    remaining = remaining.subspan(std::max<std::size_t>(pure_stages.size(), 1));
  }
  return {};
}

}  // namespace

bool is_router_stage(std::string_view name) {
  return name == "$lookup" || name == "$graphLookup" || name == "$unionWith" || name == "$facet";
}

std::span<const Field> get_leading_pure_stages(std::span<const Field> stages) {
  return {stages.begin(), std::ranges::find_if(stages, is_router_stage, &Field::name)};
}

Status check_stages(DocumentView stages, const QueryContext& context) {
  const WorkBudget budget;
  return check_pipeline(stages, context, 0);
}

}  // namespace waybill::query
