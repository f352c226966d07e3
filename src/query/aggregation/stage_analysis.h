#pragma once

// Which top-level fields the stages of a valid pipeline read and write. Every answer errs on the
// safe side. The results point into the stages' BSON.

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string_view>

#include "query/query_context.h"

namespace waybill::query {

struct FieldSet {
  void add_path(std::string_view path);
  void add_expression(ValueView expression);
  // `condition` is one field of a filter.
  void add_condition(const Field& condition);

  // Also every field that is not in `names`.
  bool has_all = false;
  absl::btree_set<std::string_view> names;
};

// Returns the fields of their input that can affect the output of `stages`.
FieldSet find_needed_fields(std::span<const Field> stages);

// How a stage derives the fields of each result from one input document.
struct StageEffect {
  // True if a result has the input's value at `name`, or lacks it as the input does.
  bool preserves_field(std::string_view name) const {
    return fields.names.contains(name) == lists_preserved_fields && !fields.has_all;
  }

  // The changed fields, or with lists_preserved_fields all others.
  FieldSet fields{.has_all = true};
  bool lists_preserved_fields = false;
  // The input's field of which each of these is a copy.
  absl::flat_hash_map<std::string_view, std::string_view> copied_fields;
  // Each input has exactly one result.
  bool is_one_to_one = false;
};

StageEffect find_stage_effect(const Field& stage);

// Returns the path of an expression such as "$a.b".
std::optional<std::string_view> find_field_path(ValueView expression);

struct DistinctInput {
  std::string_view path;
  // An absent field counts as null.
  bool merges_nulls = false;
};

// If the output of PipelinePlan::shard_stages depends only on the set of values at one path,
// returns that path.
std::optional<DistinctInput> find_distinct_input(DocumentView shard_stages);

}  // namespace waybill::query
