#include "query/aggregation/stage_list.h"

#include "document/builder.h"
#include "query/aggregation/bucket_stages.h"
#include "query/aggregation/stage.h"
#include "query/geo/near_stage.h"
#include "query/text/score_stages.h"

namespace waybill::query {
namespace {

constexpr std::size_t max_stage_count = 1000;

void append_counting_group(document::Builder& stages, ValueView key, std::string_view count_name) {
  stages.begin_document("").begin_document("$group").append_value("_id", key);
  stages.begin_document(count_name).append_int32("$sum", 1).end_nested().end_nested().end_nested();
}

Status expand_count(ValueView operand, document::Builder& stages) {
  if (!operand.is_string() || operand.as_string().empty()) {
    return make_error(ErrorCode{operand.is_string() ? 40157 : 40156},
                      "the count field must be a non-empty string");
  }
  const std::string_view name = operand.as_string();
  int code = name == "_id" ? 15948 : 0;
  if (name.find('.') != std::string_view::npos) code = 40160;
  if (name.find('\0') != std::string_view::npos) code = 40159;
  if (name.starts_with('$')) code = 40158;
  if (code != 0) return make_error(ErrorCode{code}, "'{}' is not a valid count field", name);
  append_counting_group(stages, document::null_value, name);
  stages.begin_document("").append_string("$unset", "_id").end_nested();
  return {};
}

Status expand_sort_by_count(ValueView operand, document::Builder& stages) {
  int code = 40149;
  if (operand.is_string()) code = operand.as_string().starts_with('$') ? 0 : 40148;
  if (operand.is_document()) {
    code = operand.as_document().get_first_field().name.starts_with('$') ? 0 : 40147;
  }
  if (code != 0) {
    return make_error(ErrorCode{code}, "$sortByCount requires a $-prefixed path or an expression");
  }
  append_counting_group(stages, operand, "count");
  stages.begin_document("")
      .begin_document("$sort")
      .append_int32("count", -1)
      .end_nested()
      .end_nested();
  return {};
}

// The input of these stages is one empty document.
void expand_documents(ValueView operand, document::Builder& stages) {
  stages.begin_document("").begin_document("$replaceWith").begin_document("documents");
  stages.begin_array("$concatArrays").append_value("", operand).end_nested();
  stages.end_nested().end_nested().end_nested();
  stages.begin_document("").append_string("$unwind", "$documents").end_nested();
  stages.begin_document("").append_string("$replaceWith", "$documents").end_nested();
}

}  // namespace

bool starts_with_documents(DocumentView stages) {
  const ValueView first = stages.get_first_field().value;
  return first.is_document() && first.as_document().get_first_field().name == "$documents";
}

Result<std::vector<Field>> get_stage_fields(DocumentView stages) {
  std::vector<Field> fields;
  for (const auto& [index, stage] : stages) {
    if (!stage.is_document()) {
      return make_error(ErrorCode::type_mismatch, "Each element of a pipeline must be an object");
    }
    if (stage.as_document().count_fields() != 1) {
      return make_error(ErrorCode{40323},
                        "A pipeline stage specification object must contain exactly one field.");
    }
    fields.push_back(stage.as_document().get_first_field());
  }
  if (fields.size() <= max_stage_count) return fields;
  return make_error(ErrorCode::failed_to_parse, "a pipeline has at most {} stages",
                    max_stage_count);
}

std::string encode_stages(std::span<const Field> stages) {
  if (stages.empty()) return {};
  document::Builder array = document::Builder::make_array();
  for (const Field& stage : stages) array.begin_document("").append_field(stage).end_nested();
  return array.finish();
}

Result<std::string> expand_stage_aliases(DocumentView stages, const QueryContext& context,
                                         bool may_follow_view) {
  ASSIGN_OR_RETURN(const std::vector<Field> fields, get_stage_fields(stages));
  document::Builder expanded = document::Builder::make_array();
  for (const Field& stage : fields) {
    if (stage.name == "$count") {
      RETURN_IF_ERROR(expand_count(stage.value, expanded));
    } else if (stage.name == "$sortByCount") {
      RETURN_IF_ERROR(expand_sort_by_count(stage.value, expanded));
    } else if (stage.name == "$bucket") {
      RETURN_IF_ERROR(expand_bucket(stage.value, context.collation, expanded));
    } else if (stage.name == "$geoNear") {
      if (&stage != &fields.front())
        return make_error(ErrorCode{40603}, "$geoNear is only valid as the first stage");
      RETURN_IF_ERROR(geo::expand_near_stage(stage.value, context, expanded));
    } else if (stage.name == "$documents") {
      if (&stage != &fields.front())
        return make_error(ErrorCode{40602}, "$documents is only valid as the first stage");
      expand_documents(stage.value, expanded);
    } else {
      expanded.begin_document("").append_field(stage).end_nested();
    }
  }
  return text::replace_score_references(expanded.finish(), may_follow_view);
}

std::optional<std::int64_t> get_needed_count(std::span<const Field> stages) {
  std::int64_t needed_count = 0;
  for (const Field& stage : stages) {
    if (stage.name != "$skip" && stage.name != "$limit") break;
    const Result<std::int64_t> count = parse_count_operand(stage);
    if (!count.ok() || __builtin_add_overflow(needed_count, *count, &needed_count)) break;
    if (stage.name == "$limit") return needed_count;
  }
  return std::nullopt;
}

}  // namespace waybill::query
