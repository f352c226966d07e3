#include "query/text/score_stages.h"

#include <algorithm>

#include "query/aggregation/stage_analysis.h"
#include "query/path_values.h"
#include "query/text/search.h"

namespace waybill::query::text {
namespace {

using document::Builder;

constexpr std::string_view score_field = "\x01textScore";
constexpr std::string_view score_path = "$\x01textScore";
constexpr ErrorCode score_unavailable{40218};

class ScoreStage final : public Stage {
 public:
  explicit ScoreStage(Search search) : search_(std::move(search)) {}

  Status push(DocumentView document) override {
    ASSIGN_OR_RETURN(const double score, search_.compute_score(document));
    return emit(DocumentView(replace_path_value(document, score_field, Value::make_double(score))));
  }

 private:
  Search search_;
};

bool is_score_reference(ValueView value) {
  const ValueView name = value.is_document() ? value.as_document().get("$meta") : ValueView();
  return name.is_string() && name.as_string() == "textScore" &&
         value.as_document().count_fields() == 1;
}

// The pipeline of a join has a search of its own.
bool stage_reads_score(const Field& stage) {
  if (stage.name == "$lookup")
    return stage.value.is_document() && reads_score(stage.value.as_document().get("let"));
  return stage.name != "$unionWith" && reads_score(stage.value);
}

// With `is_expression`, also hides the field from $$ROOT.
void append_replaced(const Field& field, bool is_expression, Builder& output) {
  const auto& [name, value] = field;
  const bool is_root =
      value.is_string() && (value.as_string() == "$$ROOT" || value.as_string() == "$$CURRENT");
  if (is_score_reference(value)) {
    output.append_string(name, score_path);
  } else if (is_root && is_expression) {
    output.begin_document(name).begin_document("$unsetField").append_string("field", score_field);
    output.append_value("input", value).end_nested().end_nested();
  } else if (!value.is_container() || name == "$literal" || name == "pipeline") {
    output.append_field(field);
  } else if (name == "$sort" || name == "sortBy") {
    output.begin_nested(name, value.type());
    for (const Field& key : value.as_document())
      is_score_reference(key.value) ? output.append_int32(score_field, -1)
                                    : output.append_field(key);
    output.end_nested();
  } else {
    output.begin_nested(name, value.type());
    for (const Field& child : value.as_document())
      append_replaced(child, is_expression || name == "$expr", output);
    output.end_nested();
  }
}

Status append_stages(std::span<const Field> stages, Builder& output);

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

// Appends a stage that passes the hidden field on.
Status append_preserving_stage(const Field& stage, Builder& output) {
  const auto& [name, operand] = stage;
  if (name == "$group" || name == "$facet" || name == "$count" || name == "$sortByCount" ||
      name.starts_with("$bucket"))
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
  } else {
    append_replaced(stage, name != "$match", output);
  }
  return {};
}

// Appends `stages` for input with the hidden field, which their output lacks.
Status append_stages(std::span<const Field> stages, Builder& output) {
  const auto end = std::ranges::find_if(stages.rbegin(), stages.rend(), stage_reads_score).base();
  for (auto stage = stages.begin(); stage != end; ++stage) {
    output.begin_document("");
    if (stage + 1 != end) {
      RETURN_IF_ERROR(append_preserving_stage(*stage, output));
    } else if (stage->name == "$facet" && stage->value.is_document()) {
      RETURN_IF_ERROR(append_facets(stage->value.as_document(), output));
    } else {
      append_replaced(*stage, stage->name != "$match", output);
    }
    output.end_nested();
  }
  output.begin_document("").append_string("$unset", score_field).end_nested();
  for (const Field& stage : std::span(end, stages.end()))
    output.begin_document("").append_field(stage).end_nested();
  return {};
}

ValueView find_search(const Field& stage) {
  return stage.name == "$match" && stage.value.is_document()
             ? find_text_operand(stage.value.as_document())
             : ValueView();
}

}  // namespace

Result<StagePointer> parse_score_stage(ValueView operand, const QueryContext& context) {
  ASSIGN_OR_RETURN(Search search, Search::parse(operand, &context));
  return std::make_unique<ScoreStage>(std::move(search));
}

bool reads_score(ValueView specification) {
  if (is_score_reference(specification)) return true;
  return specification.is_container() &&
         std::ranges::any_of(specification.as_document(), [](const Field& field) {
           return field.name != "$literal" && field.name != "pipeline" && reads_score(field.value);
         });
}

Result<std::string> replace_score_references(std::string stages) {
  if (stages.find("$text") == std::string::npos) return stages;
  ASSIGN_OR_RETURN(const std::vector<Field> fields, get_stage_fields(DocumentView(stages)));
  const std::span<const Field> later_stages = std::span(fields).subspan(1);
  if (!std::ranges::all_of(later_stages, &ValueView::is_missing, find_search))
    return make_error(ErrorCode{17313}, "$match with $text is only allowed as the first stage");
  const ValueView search = find_search(fields.front());
  if (search.is_missing() || std::ranges::none_of(later_stages, stage_reads_score)) return stages;
  Builder output = Builder::make_array();
  output.begin_document("").append_field(fields.front()).end_nested();
  output.begin_document("").append_value(set_score_stage, search).end_nested();
  RETURN_IF_ERROR(append_stages(later_stages, output));
  return output.finish();
}

std::string make_find_stages(const PipelinePlan& find) {
  Builder scores;
  Builder others;
  for (const Field& field : DocumentView(find.projection))
    (is_score_reference(field.value) ? scores : others).append_field(field);
  Builder stages = Builder::make_array();
  const auto append_stage = [&](std::string_view name, const std::string& operand) {
    if (!DocumentView(operand).empty())
      stages.begin_document("").append_document(name, DocumentView(operand)).end_nested();
  };
  append_stage("$match", find.filter);
  append_stage("$sort", find.sort);
  if (find.limit) stages.begin_document("").append_int64("$limit", *find.limit).end_nested();
  append_stage("$project", others.finish());
  append_stage("$set", scores.finish());
  return stages.finish();
}

}  // namespace waybill::query::text
