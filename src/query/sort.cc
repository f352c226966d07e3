#include "query/sort.h"

#include <algorithm>

#include "query/arithmetic.h"
#include "query/expression/expression.h"
#include "query/geo/proximity.h"
#include "query/path_values.h"
#include "query/spill/stage_resources.h"
#include "query/work_budget.h"

namespace waybill::query {

using document::Direction;

namespace {

Status check_natural_order(DocumentView specification) {
  const std::int64_t direction = specification.get("$natural").to_exact_int64().value_or(0);
  if (specification.count_fields() != 1 || (direction != 1 && direction != -1)) {
    return make_error(ErrorCode::bad_value,
                      "$natural must be 1 or -1, and the only field of its sort or hint");
  }
  if (direction == 1) return {};
  return make_error(ErrorCode::command_not_supported,
                    "{{$natural: -1}} is not supported by Waybill, which keeps no insertion order; "
                    "sort by _id or by a time field");
}

}  // namespace

Result<Sort> Sort::compile(DocumentView specification, Collation collation) {
  Sort sort;
  sort.collation_ = collation;
  if (!specification.get("$natural").is_missing()) {
    RETURN_IF_ERROR(check_natural_order(specification));
    return sort;
  }
  for (const auto& [path, value] : specification) {
    if (geo::has_near_operator(value) && specification.count_fields() == 1) {
      ASSIGN_OR_RETURN(const geo::Proximity proximity, geo::Proximity::parse(value.as_document()));
      sort.fields_.push_back({.path = std::string(path),
                              .proximity = std::make_shared<const geo::Proximity>(proximity)});
      break;
    }
    if (value.is_document()) {
      if (value.as_document().get_first_field().name == "$meta") {
        return make_error(ErrorCode::not_implemented, "$meta is not supported in a sort");
      }
      return make_error(ErrorCode{17312}, "$meta is the only expression supported by $sort");
    }
    if (!value.is_number()) {
      return make_error(ErrorCode{15974}, "Illegal key in $sort specification: {}", path);
    }
    const std::int64_t sign = coerce_to_int64(value);
    if (sign != 1 && sign != -1) {
      return make_error(ErrorCode{15975},
                        "$sort key ordering must be 1 (for ascending) or -1 (for descending)");
    }
    const Direction direction = sign > 0 ? Direction::ascending : Direction::descending;
    RETURN_IF_ERROR(validate_field_path(path));
    sort.fields_.push_back({std::string(path), direction});
    if (sort.fields_.size() > max_key_path_count) {
      return make_error(ErrorCode{13103}, "a sort has at most {} keys", max_key_path_count);
    }
  }
  return sort;
}

Result<std::string> Sort::get_sort_key(DocumentView document) const {
  if (is_by_distance()) {
    const WorkBudget budget;
    const auto nearest = fields_.front().proximity->find_nearest(document, fields_.front().path);
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(0));
    return document::encode_key(nearest ? Value::make_double(nearest->distance)
                                        : Value(document::max_key_value));
  }
  absl::InlinedVector<std::string_view, 4> paths;
  for (const SortField& field : fields_) paths.push_back(field.path);
  const Result<PathValues> values = extract_path_values(document, paths);
  if (!values.ok()) {
    return make_error(ErrorCode::bad_value, "cannot sort with keys that are parallel arrays");
  }
  // A document with arrays sorts by the least of its keys.
  const WorkBudget budget;
  std::string least_key;
  std::string key;
  for (const auto* cell = values->cells.begin(); cell != values->cells.end(); key.clear()) {
    for (const SortField& field : fields_) {
      document::append_key(key, cell->is_missing() ? document::null_value : *cell, field.direction,
                           collation_);
      ++cell;
      // The paths of several fields can lead into one large value.
      if (key.size() > default_pipeline_memory_bytes) {
        return make_error(ErrorCode::query_memory_limit_exceeded,
                          "the sort key of one document exceeds {} bytes",
                          default_pipeline_memory_bytes);
      }
    }
    // Each key repeats the fields outside the array.
    if (!least_key.empty())
      RETURN_IF_ERROR(WorkBudget::charge_match_steps(key.size() / WorkBudget::bytes_per_step));
    if (least_key.empty() || key < least_key) least_key.swap(key);
  }
  return least_key;
}

std::optional<Direction> Sort::get_scan_direction(const document::ShardKeyPattern& pattern,
                                                  std::size_t fixed_field_count) const {
  if (fields_.empty()) return Direction::ascending;
  if (!collation_.is_simple() || is_by_distance()) return std::nullopt;
  const auto key_fields = pattern.get_fields();
  const std::size_t key_field_count = key_fields.size() + (pattern.includes_ranged_id() ? 0 : 1);
  // A document key is unique, so sort fields after its last one cannot change the order.
  for (std::size_t index = fixed_field_count;
       index < std::min(fixed_field_count + fields_.size(), key_field_count); ++index) {
    const SortField& field = fields_[index - fixed_field_count];
    const bool is_key_field = index < key_fields.size() ? !key_fields[index].is_hashed &&
                                                              key_fields[index].path == field.path
                                                        : field.path == "_id";
    if (!is_key_field || field.direction != fields_.front().direction) return std::nullopt;
  }
  return fields_.front().direction;
}

}  // namespace waybill::query
