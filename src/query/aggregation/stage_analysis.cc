#include "query/aggregation/stage_analysis.h"

#include <algorithm>

#include "document/path.h"
#include "query/aggregation/stage.h"

namespace waybill::query {
namespace {

bool is_projection_flag(ValueView value) { return value.is_number() || value.is_boolean(); }

bool has_excluded_field(DocumentView projection) {
  return std::ranges::any_of(projection, [](const Field& field) {
    if (field.name.starts_with('$')) return false;
    if (field.value.is_document()) return has_excluded_field(field.value.as_document());
    return is_projection_flag(field.value) && !field.value.is_truthy();
  });
}

// `_id` can be excluded or included in both kinds of projection.
bool is_exclusion(DocumentView projection) {
  for (const auto& [name, value] : projection) {
    if (name == "_id" && is_projection_flag(value) && projection.count_fields() > 1) continue;
    if (value.is_document()) return has_excluded_field(value.as_document());
    return is_projection_flag(value) && !value.is_truthy();
  }
  return false;
}

void add_copied_fields(DocumentView specification, StageEffect& effect) {
  for (const auto& [name, value] : specification) {
    const std::optional<std::string_view> source = find_field_path(value);
    if (source && !document::split_path(*source).tail && !source->starts_with('$') &&
        !document::split_path(name).tail) {
      effect.copied_fields.emplace(name, *source);
    }
  }
}

StageEffect find_inclusion_effect(DocumentView projection) {
  StageEffect effect{.fields = {.names = {"_id"}}, .lists_preserved_fields = true};
  for (const auto& [name, value] : projection) {
    const auto [head, tail] = document::split_path(name);
    if (!tail && is_projection_flag(value) && value.is_truthy()) {
      effect.fields.names.insert(name);
    } else if (head == "_id") {
      effect.fields.names.erase(head);
    }
  }
  add_copied_fields(projection, effect);
  return effect;
}

void add_unwound_fields(ValueView operand, FieldSet& fields) {
  fields.add_expression(operand);
  if (!operand.is_document()) return;
  const ValueView index_path = operand.as_document().get("includeArrayIndex");
  if (index_path.is_string()) fields.add_path(index_path.as_string());
}

void add_field_names(DocumentView specification, FieldSet& fields) {
  for (const Field& field : specification) fields.add_path(field.name);
}

void add_needed_fields(std::span<const Field> stages, FieldSet& fields);

// Returns false if the stage's results have none of its input's other fields.
bool add_read_fields(const Field& stage, FieldSet& fields) {
  const auto& [name, operand] = stage;
  const DocumentView specification = operand.is_document() ? operand.as_document() : DocumentView();
  if (name == "$match") {
    for (const Field& condition : specification) fields.add_condition(condition);
  } else if (name == "$sort") {
    add_field_names(specification, fields);
  } else if (name == "$addFields" || name == "$set" || name == "$unwind" ||
             name == "$setWindowFields") {
    fields.add_expression(operand);
  } else if (name == "$lookup") {
    fields.add_expression(specification.get("let"));
    if (const ValueView path = specification.get("localField"); path.is_string())
      fields.add_path(path.as_string());
  } else if (name == "$graphLookup") {
    fields.add_expression(specification.get("startWith"));
  } else if (name == "$project") {
    if (is_exclusion(specification)) return true;
    fields.add_path("_id");
    add_field_names(specification, fields);
    fields.add_expression(operand);
    return false;
  } else if (name == "$group" || name == "$bucketAuto" || name.starts_with("$replace")) {
    fields.add_expression(operand);
    return false;
  } else if (name == "$facet") {
    for (const Field& facet : specification)
      add_needed_fields(get_stage_fields(facet.value.as_document()).value(), fields);
    return false;
  } else if (name != "$skip" && name != "$limit" && name != "$unset" && name != "$sample" &&
             name != "$unionWith") {
    fields.has_all = true;
    return false;
  }
  return true;
}

void add_needed_fields(std::span<const Field> stages, FieldSet& fields) {
  for (const Field& stage : stages) {
    // A facet's stages still have their aliases.
    if (stage.name == "$count") return;
    if (stage.name == "$sortByCount" || stage.name == "$bucket")
      return fields.add_expression(stage.value);
    if (!add_read_fields(stage, fields)) return;
  }
  fields.has_all = true;
}

}  // namespace

void FieldSet::add_path(std::string_view path) {
  const std::string_view name = document::split_path(path).head;
  // A projection cannot name these.
  has_all |= name.empty() || name.starts_with('$') || name.find('\0') != std::string_view::npos;
  names.insert(name);
}

void FieldSet::add_expression(ValueView expression) {
  if (const std::optional<std::string_view> path = find_field_path(expression))
    return add_path(*path);
  if (expression.is_string()) {
    const auto [variable, path] = document::split_path(expression.as_string());
    if (variable == "$$ROOT" || variable == "$$CURRENT") add_path(path.value_or(""));
  }
  if (!expression.is_container()) return;
  for (const auto& [name, value] : expression.as_document()) {
    // Without an `input`, it reads the document.
    has_all |= name == "$getField";
    if (name == "sortBy" && value.is_document()) add_field_names(value.as_document(), *this);
    if (name != "$literal") add_expression(value);
  }
}

void FieldSet::add_condition(const Field& condition) {
  const auto& [name, value] = condition;
  if (name == "$and" || name == "$or" || name == "$nor") {
    for (const Field& clause : value.as_document()) {
      for (const Field& child : clause.value.as_document()) add_condition(child);
    }
  } else if (name == "$expr") {
    add_expression(value);
  } else if (name != "$comment") {
    add_path(name);
  }
}

FieldSet find_needed_fields(std::span<const Field> stages) {
  FieldSet fields;
  add_needed_fields(stages, fields);
  return fields;
}

StageEffect find_stage_effect(const Field& stage) {
  const auto& [name, operand] = stage;
  StageEffect effect{.fields = {}, .is_one_to_one = true};
  if (name == "$project" && !is_exclusion(operand.as_document())) {
    effect = find_inclusion_effect(operand.as_document());
    effect.is_one_to_one = true;
  } else if (name == "$project" || name == "$addFields" || name == "$set") {
    add_field_names(operand.as_document(), effect.fields);
    add_copied_fields(operand.as_document(), effect);
  } else if (name == "$unset" && operand.is_string()) {
    effect.fields.add_path(operand.as_string());
  } else if (name == "$unset") {
    for (const Field& path : operand.as_document()) effect.fields.add_path(path.value.as_string());
  } else if (name == "$lookup" || name == "$graphLookup") {
    effect.fields.add_path(operand.as_document().get("as").as_string());
  } else if (name.starts_with("$replace")) {
    effect.fields.has_all = true;
  } else if (name == "$unwind") {
    add_unwound_fields(operand, effect.fields);
    effect.is_one_to_one = false;
  } else if (name != "$sort") {
    return {};
  }
  return effect;
}

std::optional<std::string_view> find_field_path(ValueView expression) {
  if (!expression.is_string()) return std::nullopt;
  const std::string_view text = expression.as_string();
  if (!text.starts_with('$') || text.starts_with("$$")) return std::nullopt;
  return text.substr(1);
}

std::optional<DistinctInput> find_distinct_input(DocumentView shard_stages) {
  if (shard_stages.empty()) return std::nullopt;
  const auto [name, operand] = shard_stages.get_first_field().value.as_document().get_first_field();
  if (name == distinct_values_stage && operand.is_string()) return {{operand.as_string()}};
  if (name != partial_group_stage || !operand.is_document() ||
      operand.as_document().count_fields() != 1) {
    return std::nullopt;
  }
  const std::optional<std::string_view> path = find_field_path(operand.as_document().get("_id"));
  if (!path) return std::nullopt;
  return {{*path, true}};
}

}  // namespace waybill::query
