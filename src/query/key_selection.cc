#include "query/key_selection.h"

#include <algorithm>

#include "document/compare.h"
#include "document/path.h"
#include "query/value_bounds.h"

namespace waybill::query {
namespace {

using document::KeyInterval;
using document::ShardKeyPattern;

// Returns the value that `condition` is an equality with, or a missing value.
ValueView get_equality_operand(ValueView condition) {
  ValueView operand = condition;
  if (is_operator_document(condition)) {
    operand = condition.as_document().get("$eq");
  } else if (condition.type() == BsonType::regex) {
    return {};
  }
  return operand.is_array() || operand.type() == BsonType::undefined ? ValueView() : operand;
}

// Returns the value that all elements of the operand of $in or $all equal, or a missing value.
ValueView get_sole_element(ValueView list) {
  if (!list.is_array()) return {};
  const ValueView first = list.as_document().get_first_field().value;
  if (first.type() == BsonType::regex || is_operator_document(first)) return {};
  for (const auto& [index, element] : list.as_document()) {
    if (document::compare_values(element, first) != 0) return {};
  }
  return first;
}

// Returns the value that a condition on `name` implies for `path`, or a missing value.
ValueView get_implied_operand(std::string_view name, ValueView condition, std::string_view path) {
  if (!document::has_path_prefix(path, name)) return {};
  ValueView operand = get_equality_operand(condition);
  if (operand.is_missing() && is_operator_document(condition)) {
    operand = get_sole_element(condition.as_document().get("$in"));
    if (operand.is_missing()) operand = get_sole_element(condition.as_document().get("$all"));
  }
  for (std::string_view tail = path.substr(name.size()); !tail.empty();) {
    if (!operand.is_document()) return {};
    const std::string_view component = document::split_path(tail.substr(1)).head;
    operand = operand.as_document().get(component);
    tail.remove_prefix(component.size() + 1);
  }
  return operand.is_array() || operand.type() == BsonType::undefined ? ValueView() : operand;
}

// Sets `is_implied` if the value comes from $in, $all or an equality on a parent of `path`.
ValueView find_equality(DocumentView filter, std::string_view path, bool& is_implied) {
  for (const auto& [name, value] : filter) {
    if (name == path && !get_equality_operand(value).is_missing())
      return get_equality_operand(value);
    if (const ValueView operand = get_implied_operand(name, value, path); !operand.is_missing()) {
      is_implied = true;
      return operand;
    }
    if ((name != "$and" && name != "$or") || !value.is_array()) continue;
    if (name == "$or" && value.as_document().count_fields() != 1) continue;
    for (const auto& [index, clause] : value.as_document()) {
      if (!clause.is_document()) continue;
      const ValueView operand = find_equality(clause.as_document(), path, is_implied);
      if (!operand.is_missing()) return operand;
    }
  }
  return {};
}

// True if `filter` consists of `equality_count` fields, each a value or a lone $eq.
bool has_only_equalities(DocumentView filter, std::size_t equality_count) {
  for (const auto& [name, value] : filter) {
    if (equality_count-- == 0 || name.starts_with('$') ||
        (is_operator_document(value) && value.as_document().count_fields() != 1)) {
      return false;
    }
  }
  return equality_count == 0;
}

bool is_hashed_id(const ShardKeyPattern::KeyField& field) {
  return field.is_hashed && field.path == "_id";
}

KeySelection select_conjunction(const MatchNode& filter,
                                std::span<const ShardKeyPattern::KeyField> fields,
                                std::size_t combination_limit);

KeySelection select_disjunction(const MatchNode& filter,
                                std::span<const ShardKeyPattern::KeyField> fields,
                                std::size_t combination_limit) {
  KeySelection result{.are_document_keys = true, .is_exact = true};
  for (const MatchNode& child : filter.children) {
    KeySelection branch =
        select_conjunction(child, fields, combination_limit / filter.children.size());
    result.are_document_keys = result.are_document_keys && branch.are_document_keys;
    result.is_exact = result.is_exact && branch.is_exact;
    std::ranges::move(branch.intervals, std::back_inserter(result.intervals));
  }
  document::normalize_intervals(result.intervals);
  return result;
}

// Under the shard key {_id: "hashed"}, each value has one document key: its hash and itself.
CompoundBounds pair_ids_with_hashes(const ValueBounds& ids) {
  CompoundBounds result{.bounded_field_count = 2, .point_field_count = 2};
  for (const std::string& id : ids.get_points()) {
    const std::string hash =
        document::encode_key(Value::make_int64(document::hash_encoded_value(id)));
    result.intervals.push_back(document::make_prefix_interval(hash + id));
  }
  std::ranges::sort(result.intervals, {}, &KeyInterval::min);
  return result;
}

KeySelection select_conjunction(const MatchNode& filter,
                                std::span<const ShardKeyPattern::KeyField> fields,
                                std::size_t combination_limit) {
  const std::span<const MatchNode> conjuncts = get_conjuncts(filter);
  std::vector<ValueBounds> bounds(fields.size());
  // How many conjuncts the bounds of each field enforce exactly.
  std::vector<std::size_t> exact_counts(fields.size());
  for (std::size_t index = 0; index < fields.size(); ++index) {
    BoundsIntersection values;
    for (const MatchNode& predicate : conjuncts) {
      if (predicate.path != fields[index].path) continue;
      std::optional<ValueBounds> exact = ValueBounds::find_exact(predicate);
      if (exact && !fields[index].is_hashed) ++exact_counts[index];
      values.add_set(exact ? *std::move(exact) : ValueBounds::find_superset(predicate));
    }
    bounds[index] = values.take_result();
    if (fields[index].is_hashed) bounds[index] = bounds[index].hash_values();
  }
  const bool lists_hashed_ids = fields.size() == 2 && is_hashed_id(fields[0]) &&
                                fields[1].path == "_id" && bounds[1].are_points();
  CompoundBounds combined = lists_hashed_ids ? pair_ids_with_hashes(bounds[1])
                                             : combine_bounds(bounds, combination_limit);
  std::size_t exact_count = 0;
  for (std::size_t index = 0; index < combined.bounded_field_count; ++index) {
    exact_count += exact_counts[index];
  }
  KeySelection result{.are_document_keys = combined.point_field_count == fields.size()};
  Intersection<std::vector<KeyInterval>, &document::intersect_interval_sets> intervals;
  intervals.add_set(std::move(combined.intervals));
  const auto disjunction_count =
      static_cast<std::size_t>(std::ranges::count(conjuncts, MatchKind::any_of, &MatchNode::kind));
  for (const MatchNode& predicate : conjuncts) {
    if (predicate.kind != MatchKind::any_of) continue;
    KeySelection alternatives =
        select_disjunction(predicate, fields, combination_limit / disjunction_count);
    intervals.add_set(std::move(alternatives.intervals));
    result.are_document_keys = result.are_document_keys || alternatives.are_document_keys;
    if (alternatives.is_exact) ++exact_count;
  }
  result.intervals = intervals.take_result();
  result.is_exact = exact_count == conjuncts.size();
  return result;
}

}  // namespace

std::optional<PointKey> select_point_key(DocumentView filter, const ShardKeyPattern& pattern,
                                         bool is_collated, std::string buffer) {
  const auto fixes_key = [is_collated](ValueView operand) {
    return !operand.is_missing() && !(is_collated && Collation::affects_value(operand));
  };
  const std::span<const ShardKeyPattern::KeyField> fields = pattern.get_fields();
  PointKey point{.key = std::move(buffer), .is_document_key = pattern.includes_ranged_id()};
  std::size_t equality_count = 0;
  bool is_implied = false;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const ValueView operand = find_equality(filter, fields[index].path, is_implied);
    if (!fixes_key(operand)) return std::nullopt;
    if (point.key.size() <= document::max_key_bytes)
      pattern.append_field_key(point.key, index, operand);
    if (!is_hashed_id(fields[index])) ++equality_count;
  }
  if (!point.is_document_key) {
    const ValueView id = find_equality(filter, "_id", is_implied);
    point.is_document_key = fixes_key(id);
    if (point.is_document_key) {
      document::append_key(point.key, id);
      ++equality_count;
    }
  }
  if (point.key.size() > document::max_key_bytes)
    point.key = point.key.substr(0, document::max_key_bytes + 1);
  // Two values can have one hash, so only a hashed `_id`, which the key repeats, is exact.
  const bool is_ambiguous = std::ranges::any_of(
      fields, [](const auto& field) { return field.is_hashed && !is_hashed_id(field); });
  point.is_exact = !is_ambiguous && !is_implied && has_only_equalities(filter, equality_count);
  return point;
}

KeySelection select_keys(DocumentView filter, const ShardKeyPattern& pattern, Collation collation) {
  const Result<MatchNode> root = parse_filter_for_planning(filter, collation);
  if (!root.ok()) return {.intervals = {KeyInterval()}};
  std::vector fields(pattern.get_fields().begin(), pattern.get_fields().end());
  if (!pattern.includes_ranged_id()) fields.push_back({"_id", false});
  return select_conjunction(*root, fields, max_combination_count);
}

}  // namespace waybill::query
