#include "query/text/score_stages.h"

#include <algorithm>

#include "query/aggregation/stage_analysis.h"
#include "query/join/join.h"
#include "query/path_values.h"
#include "query/text/search.h"

namespace waybill::query::text {
namespace {

using document::Builder;

constexpr std::string_view score_path = "$\x01textScore";
constexpr ErrorCode score_unavailable{40218};

class ScoreStage final : public Stage {
 public:
  explicit ScoreStage(std::optional<Search> search) : search_(std::move(search)) {}

  Status push(DocumentView document) override {
    if (!search_) return make_error(score_unavailable, "the text score requires a $text query");
    ASSIGN_OR_RETURN(const std::optional<double> score, search_->compute_score(document));
    return emit(DocumentView(
        replace_path_value(document, score_field, score ? Value::make_double(*score) : Value())));
  }

 private:
  std::optional<Search> search_;
};

// A stage without an effect. It ends a pipeline whose results keep their scores, if they have any.
Field get_retaining_stage() {
  static const std::string operand = Builder().append_string(score_field, score_path).finish();
  return {"$set", DocumentView(operand).as_value()};
}

bool is_retaining_stage(const Field& stage) {
  return stage.name == "$set" && stage.value.is_identical(get_retaining_stage().value);
}

bool drops_score(const Field& stage) {
  return stage.name == "$group" || stage.name == "$facet" || stage.name == "$count" ||
         stage.name == "$sortByCount" || stage.name.starts_with("$bucket");
}

void append_stage(const Field& stage, Builder& output) {
  output.begin_document("").append_field(stage).end_nested();
}

bool is_score_reference(ValueView value) {
  const ValueView name = value.is_document() ? value.as_document().get("$meta") : ValueView();
  return name.is_string() && name.as_string() == "textScore" &&
         value.as_document().count_fields() == 1;
}

// The pipeline of a join has a search of its own.
bool is_opaque(const Field& field, std::string_view parent_name) {
  return field.name == "$literal" || field.name == "$jsonSchema" ||
         (field.name == "pipeline" && (parent_name == "$lookup" || parent_name == "$unionWith"));
}

bool is_sorting_operator(std::string_view name) {
  return name == "$setWindowFields" || name.starts_with("$top") || name.starts_with("$bottom");
}

bool field_reads_score(const Field& field) {
  return is_score_reference(field.value) ||
         (field.value.is_container() &&
          std::ranges::any_of(field.value.as_document(), [&](const Field& child) {
            return !is_opaque(child, field.name) && field_reads_score(child);
          }));
}

// With `is_expression`, also hides the field from $$ROOT.
void append_replaced(const Field& field, bool is_expression, Builder& output,
                     std::string_view parent_name = {}) {
  const auto& [name, value] = field;
  const bool is_root =
      value.is_string() && (value.as_string() == "$$ROOT" || value.as_string() == "$$CURRENT");
  if (is_score_reference(value)) {
    output.append_string(name, score_path);
  } else if (is_root && is_expression) {
    output.begin_document(name).begin_document("$unsetField").append_string("field", score_field);
    output.append_value("input", value).end_nested().end_nested();
  } else if (name == "$jsonSchema" && !is_expression) {
    output.append_value(scored_schema_operator, value);
  } else if (!value.is_container() || is_opaque(field, parent_name)) {
    output.append_field(field);
  } else if (name == "$sort" || (name == "sortBy" && is_sorting_operator(parent_name))) {
    output.begin_nested(name, value.type());
    for (const Field& key : value.as_document())
      is_score_reference(key.value) ? output.append_int32(score_field, -1)
                                    : output.append_field(key);
    output.end_nested();
  } else {
    output.begin_nested(name, value.type());
    for (const Field& child : value.as_document())
      append_replaced(child, is_expression || name == "$expr", output, name);
    output.end_nested();
  }
}

// Divides a projection into its scores and its other fields, both with dotted paths.
void split_projection(DocumentView fields, const std::string& prefix, Builder& scores,
                      Builder& others) {
  for (const auto& [name, value] : fields) {
    const std::string path = prefix + std::string(name);
    if (is_score_reference(value)) {
      scores.append_value(path, value);
    } else if (value.is_document() && field_reads_score({name, value}) &&
               !value.as_document().get_first_field().name.starts_with('$')) {
      split_projection(value.as_document(), path + ".", scores, others);
    } else {
      others.append_value(path, value);
    }
  }
}

// A $project that excludes fields cannot compute any, so a $set after it adds the scores.
std::string separate_exclusions(std::span<const Field> stages) {
  Builder output = Builder::make_array();
  for (const Field& stage : stages) {
    Builder scores;
    Builder others;
    if (stage.name == "$project" && stage.value.is_document() && field_reads_score(stage))
      split_projection(stage.value.as_document(), "", scores, others);
    const std::string other_bytes = others.finish();
    const Field rest{"$project", DocumentView(other_bytes).as_value()};
    // With `_id` alone, the scores make it an inclusion.
    const auto is_other_field = [](const Field& field) { return field.name != "_id"; };
    if (std::ranges::any_of(rest.value.as_document(), is_other_field) &&
        !find_stage_effect(rest).lists_preserved_fields) {
      append_stage(rest, output);
      append_stage({"$set", DocumentView(scores.finish()).as_value()}, output);
    } else {
      append_stage(stage, output);
    }
  }
  return output.finish();
}

Status append_stages(std::span<const Field> written_stages, Builder& output,
                     bool retains_score = false);

Status append_facets(DocumentView facets, Builder& output) {
  output.begin_document("$facet");
  for (const auto& [name, stages] : facets) {
    if (!stages.is_array()) return make_error(ErrorCode{40170}, "$facet.{} must be an array", name);
    ASSIGN_OR_RETURN(const std::vector<Field> fields, get_stage_fields(stages.as_document()));
    RETURN_IF_ERROR(append_stages(fields, output.begin_array(name)));
    output.end_nested();
  }
  output.end_nested();
  return {};
}

void append_retaining_union(ValueView operand, Builder& output) {
  output.begin_document("$unionWith");
  if (operand.is_string()) output.append_value("coll", operand);
  const DocumentView arguments = operand.is_document() ? operand.as_document() : DocumentView();
  for (const Field& argument : arguments) {
    if (argument.name != "pipeline") output.append_field(argument);
  }
  const ValueView stages = arguments.get("pipeline");
  output.begin_array("pipeline");
  for (const Field& stage : stages.is_array() ? stages.as_document() : DocumentView())
    output.append_value("", stage.value);
  append_stage(get_retaining_stage(), output);
  output.end_nested().end_nested();
}

// Appends a stage that passes the hidden field on.
Status append_preserving_stage(const Field& stage, Builder& output) {
  const auto& [name, operand] = stage;
  if (drops_score(stage))
    return make_error(score_unavailable, "the text score is not available after {}", name);
  const DocumentView fields = operand.is_document() ? operand.as_document() : DocumentView();
  if (name == "$project" && operand.is_document() &&
      find_stage_effect(stage).lists_preserved_fields) {
    output.begin_document(name).append_int32(score_field, 1);
    for (const Field& field : fields) append_replaced(field, true, output);
    output.end_nested();
  } else if (name == "$replaceRoot" || name == "$replaceWith") {
    output.begin_document("$replaceWith").begin_document("$setField");
    output.append_string("field", score_field).append_string("value", score_path);
    append_replaced({"input", name == "$replaceRoot" ? fields.get("newRoot") : operand}, true,
                    output);
    output.end_nested().end_nested();
  } else if (name == "$unionWith") {
    RETURN_IF_ERROR(parse_union_pipeline(operand));
    append_retaining_union(operand, output);
  } else {
    append_replaced(stage, name != "$match", output);
  }
  return {};
}

// Appends stages for input with the hidden field. Their output has it only with `retains_score`.
Status append_stages(std::span<const Field> written_stages, Builder& output, bool retains_score) {
  const std::string separated = separate_exclusions(written_stages);
  ASSIGN_OR_RETURN(const std::vector<Field> stages, get_stage_fields(DocumentView(separated)));
  const auto end =
      retains_score
          ? stages.end()
          : std::ranges::find_if(stages.rbegin(), stages.rend(), field_reads_score).base();
  for (auto stage = stages.begin(); stage != end; ++stage) {
    output.begin_document("");
    if (retains_score || stage + 1 != end) {
      RETURN_IF_ERROR(append_preserving_stage(*stage, output));
    } else if (stage->name == "$facet" && stage->value.is_document()) {
      RETURN_IF_ERROR(append_facets(stage->value.as_document(), output));
    } else {
      append_replaced(*stage, stage->name != "$match", output);
    }
    output.end_nested();
  }
  if (!retains_score) append_stage({"$unset", Value::make_string(score_field)}, output);
  for (const Field& stage : std::span(end, stages.end())) append_stage(stage, output);
  return {};
}

// Returns the first stage that was generated to take the score from its input, or the end.
auto find_score_consumer(std::span<const Field> stages) {
  const auto consumer = std::ranges::find_if(stages, [](const Field& stage) {
    return stage.name == set_score_stage || is_retaining_stage(stage);
  });
  const bool is_unreachable = consumer != stages.end() && is_retaining_stage(*consumer) &&
                              std::any_of(stages.begin(), consumer, drops_score);
  return is_unreachable ? stages.end() : consumer;
}

ValueView find_search(const Field& stage) {
  return stage.name == "$match" && stage.value.is_document()
             ? find_text_operand(stage.value.as_document())
             : ValueView();
}

}  // namespace

Result<StagePointer> parse_score_stage(ValueView operand, const QueryContext& context) {
  if (operand.is_null()) return std::make_unique<ScoreStage>(std::nullopt);
  ASSIGN_OR_RETURN(Search search, Search::parse(operand, &context));
  return std::make_unique<ScoreStage>(std::move(search));
}

bool reads_score(ValueView specification) { return field_reads_score({"", specification}); }

Result<std::string> replace_score_references(std::string stages, bool may_follow_view) {
  if (stages.find("$text") == std::string::npos && stages.find("textScore") == std::string::npos)
    return stages;
  ASSIGN_OR_RETURN(const std::vector<Field> fields, get_stage_fields(DocumentView(stages)));
  if (!std::ranges::all_of(std::span(fields).subspan(1), &ValueView::is_missing, find_search))
    return make_error(ErrorCode{17313}, "$match with $text is only allowed as the first stage");
  const ValueView search = find_search(fields.front());
  const bool has_search = !search.is_missing();
  const std::span<const Field> later_stages = std::span(fields).subspan(has_search ? 1 : 0);
  const auto consumer = find_score_consumer(later_stages);
  const bool has_consumer = consumer != later_stages.end();
  if (has_consumer && consumer->name == set_score_stage && !consumer->value.is_null())
    return stages;
  const bool has_reference = std::ranges::any_of(later_stages, field_reads_score);
  if (has_search ? !has_reference && !has_consumer : !has_reference || !may_follow_view)
    return stages;
  Builder output = Builder::make_array();
  if (has_search) append_stage(fields.front(), output);
  append_stage({set_score_stage, has_search ? search : document::null_value}, output);
  RETURN_IF_ERROR(append_stages({later_stages.begin(), consumer}, output, has_consumer));
  for (const Field& stage : std::span(has_consumer ? consumer + 1 : consumer, later_stages.end()))
    append_stage(stage, output);
  return output.finish();
}

std::string make_find_stages(const PipelinePlan& find) {
  Builder scores;
  Builder others;
  for (const Field& field : DocumentView(find.projection))
    (is_score_reference(field.value) ? scores : others).append_field(field);
  Builder stages = Builder::make_array();
  const auto append_operand = [&](std::string_view name, const std::string& operand) {
    if (!DocumentView(operand).empty())
      stages.begin_document("").append_document(name, DocumentView(operand)).end_nested();
  };
  append_operand("$match", find.filter);
  append_operand("$sort", find.sort);
  if (find.limit) stages.begin_document("").append_int64("$limit", *find.limit).end_nested();
  append_operand("$project", others.finish());
  append_operand("$set", scores.finish());
  return stages.finish();
}

}  // namespace waybill::query::text
