#include <algorithm>

#include "document/builder.h"
#include "document/json.h"
#include "query/aggregation/stage.h"
#include "query/aggregation/stage_analysis.h"
#include "query/aggregation/stage_check.h"
#include "query/aggregation/stage_list.h"
#include "query/aggregation/stage_order.h"
#include "query/aggregation/transformation.h"
#include "query/expression/expression.h"
#include "query/geo/proximity.h"
#include "query/pipeline.h"
#include "query/text/score_stages.h"

namespace waybill::query {
namespace {

using document::Builder;

std::string combine_filters(std::span<const Field> matches) {
  if (matches.empty()) return {};
  if (matches.size() == 1) return std::string(matches.front().value.payload());
  Builder filter;
  filter.begin_array("$and");
  for (const Field& match : matches) filter.append_field(match);
  return filter.end_nested().finish();
}

bool has_operator(ValueView specification) {
  return specification.is_container() &&
         std::ranges::any_of(specification.as_document(), [](const Field& field) {
           return field.name.starts_with('$') || has_operator(field.value);
         });
}

bool can_fail(const Field& transformation) {
  return transformation.name.starts_with("$replace") || has_operator(transformation.value);
}

// A transformation must not fail on a document that the router's $skip discards. Returns how many
// of the last `shard_stages` the router must run for that.
std::ptrdiff_t count_deferred_stages(std::span<const Field> shard_stages,
                                     std::span<const Field> router_stages) {
  const auto next_other = std::ranges::find_if(router_stages, [](const Field& stage) {
    return stage.name != "$limit" && !is_transformation_stage(stage.name);
  });
  if (next_other == router_stages.end() || next_other->name != "$skip") return 0;
  const auto last_other = std::ranges::find_if_not(shard_stages.rbegin(), shard_stages.rend(),
                                                   is_transformation_stage, &Field::name);
  return shard_stages.end() - std::find_if(last_other.base(), shard_stages.end(), can_fail);
}

// Returns a projection of the fields that `stages` need, or no bytes if that could be all.
std::string make_needed_projection(std::span<const Field> stages) {
  constexpr std::size_t max_field_count = 256;
  const FieldSet fields = find_needed_fields(stages);
  if (fields.has_all || fields.names.size() > max_field_count) return {};
  Builder projection;
  for (const std::string_view name : fields.names) projection.append_int32(name, 1);
  if (!fields.names.contains("_id")) projection.append_int32("_id", fields.names.empty() ? 1 : 0);
  return projection.finish();
}

// Requires valid stages without aliases.
PipelinePlan plan_stages(std::span<const Field> stages) {
  PipelinePlan plan;
  const auto first_other =
      std::ranges::find_if(stages, [](const Field& stage) { return stage.name != "$match"; });
  plan.filter = combine_filters({stages.begin(), first_other});
  stages = {first_other, stages.end()};
  if (!stages.empty() && stages.front().name == "$sort") {
    plan.sort = stages.front().value.payload();
    stages = stages.subspan(1);
  }
  plan.limit = get_needed_count(stages);
  if (plan.sort.empty() && !plan.limit) {
    std::string filter = std::move(plan.filter);
    plan = divide_stages(stages);
    plan.filter = std::move(filter);
  } else {
    plan.projection = make_needed_projection(stages);
    plan.router_stages = encode_stages(stages);
  }
  return plan;
}

Result<PipelinePlan> plan_valid_stages(DocumentView stages, const QueryContext& context) {
  ASSIGN_OR_RETURN(const std::string expanded,
                   expand_stage_aliases(stages, context, /*may_follow_view=*/true));
  ASSIGN_OR_RETURN(const std::vector<Field> fields, get_stage_fields(DocumentView(expanded)));
  const std::string reordered = reorder_stages(fields);
  ASSIGN_OR_RETURN(const std::vector<Field> ordered, get_stage_fields(DocumentView(reordered)));
  PipelinePlan plan = plan_stages(ordered);
  plan.reads_collection = !starts_with_documents(stages);
  return plan;
}

// Appends the stages that divide_stages has divided.
Status append_undivided_stages(const PipelinePlan& plan, std::vector<Field>& stages) {
  ASSIGN_OR_RETURN(const auto shard_stages, get_stage_fields(DocumentView(plan.shard_stages)));
  ASSIGN_OR_RETURN(const auto router_stages, get_stage_fields(DocumentView(plan.router_stages)));
  for (const Field& stage : shard_stages) {
    const bool is_group = stage.name == partial_group_stage;
    if (!is_group && stage.name != partial_sample_stage) {
      stages.push_back(stage);
      continue;
    }
    stages.push_back({is_group ? "$group" : "$sample", stage.value});
    break;
  }
  for (const Field& stage : router_stages) {
    if (stage.name != merge_groups_stage && stage.name != merge_samples_stage)
      stages.push_back(stage);
  }
  return {};
}

}  // namespace

PipelinePlan divide_stages(std::span<const Field> stages) {
  PipelinePlan plan;
  const auto boundary = std::ranges::find_if_not(stages, [](const Field& stage) {
    return stage.name == "$match" || stage.name == "$unwind" ||
           stage.name == distinct_values_stage || stage.name == text::set_score_stage ||
           is_transformation_stage(stage.name);
  });
  std::vector<Field> shard_stages(stages.begin(), boundary);
  std::vector<Field> router_stages(boundary, stages.end());
  const std::ptrdiff_t deferred_count = count_deferred_stages(shard_stages, router_stages);
  shard_stages.erase(shard_stages.end() - deferred_count, shard_stages.end());
  Value limit;
  if (!router_stages.empty()) {
    Field& first = router_stages.front();
    const bool is_sort = first.name == "$sort";
    if (first.name == "$group" || first.name == "$sample") {
      const bool is_group = first.name == "$group";
      shard_stages.push_back({is_group ? partial_group_stage : partial_sample_stage, first.value});
      first.name = is_group ? merge_groups_stage : merge_samples_stage;
    } else if (const auto count =
                   get_needed_count(std::span(router_stages).subspan(is_sort ? 1 : 0))) {
      limit = Value::make_int64(*count);
      if (is_sort) shard_stages.push_back(first);
      shard_stages.push_back({"$limit", limit});
    }
  }
  router_stages.insert(router_stages.begin(), boundary - deferred_count, boundary);
  const std::string projection = make_needed_projection(router_stages);
  if (shard_stages.empty()) {
    plan.projection = projection;
  } else if (!projection.empty() && shard_stages.back().name != "$project") {
    shard_stages.push_back({"$project", DocumentView(projection).as_value()});
  }
  plan.shard_stages = encode_stages(shard_stages);
  plan.router_stages = encode_stages(router_stages);
  return plan;
}

Result<PipelinePlan> split_pipeline(DocumentView stages, const QueryContext& context) {
  RETURN_IF_ERROR(check_stages(stages, context));
  return plan_valid_stages(stages, context);
}

Result<PipelinePlan> prepend_stages(DocumentView stages, const PipelinePlan& plan,
                                    const QueryContext& context) {
  // The condition can be that of a $geoNear, which is valid only before every other stage.
  if (stages.empty() && !geo::find_near_condition(DocumentView(plan.filter)).value.is_missing())
    return plan;
  ASSIGN_OR_RETURN(std::vector<Field> fields, get_stage_fields(stages));
  const auto append_stage = [&](std::string_view name, std::string_view operand) {
    if (!DocumentView(operand).empty()) fields.push_back({name, DocumentView(operand).as_value()});
  };
  append_stage("$match", plan.filter);
  if (DocumentView(plan.sort).get("$natural").is_missing()) append_stage("$sort", plan.sort);
  const Value limit = Value::make_int64(plan.limit.value_or(0));
  if (plan.limit) fields.push_back({"$limit", limit});
  append_stage("$project", plan.projection);
  RETURN_IF_ERROR(check_stages(DocumentView(encode_stages(fields)), context));
  RETURN_IF_ERROR(append_undivided_stages(plan, fields));
  return plan_valid_stages(DocumentView(encode_stages(fields)), context);
}

bool depends_on_collation(const Error& error) {
  // Of the boundaries and the default of $bucket, and of a constant $switch without a true branch.
  return error.code == ErrorCode{40194} || error.code == ErrorCode{40199} ||
         error.code == ErrorCode{40066};
}

PipelinePlan plan_count(DocumentView filter) {
  static const std::string group = document::make_document("{'_id': null, 'n': {'$sum': 1}}");
  const Value id_name = Value::make_string("_id");
  return plan_stages(std::array{Field{"$match", filter.as_value()},
                                Field{"$group", DocumentView(group).as_value()},
                                Field{"$unset", id_name}});
}

Result<PipelinePlan> plan_distinct(DocumentView filter, std::string_view path) {
  if (path.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode{31032}, "Key field cannot contain an embedded null byte");
  }
  RETURN_IF_ERROR(validate_field_path(path));
  static const std::string group = document::make_document("{'_id': '$value'}");
  const Value path_value = Value::make_string(path);
  PipelinePlan plan = plan_stages(std::array{Field{"$match", filter.as_value()},
                                             Field{distinct_values_stage, path_value},
                                             Field{"$group", DocumentView(group).as_value()}});
  plan.router_stages =
      encode_stages(std::array{Field{merge_distinct_stage, DocumentView().as_value()}});
  return plan;
}

}  // namespace waybill::query
