#include "shard/index/index_planner.h"

#include <algorithm>

#include "document/path.h"
#include "query/work_budget.h"

namespace waybill::shard {
namespace {

using document::Direction;
using document::KeyInterval;
using query::IndexField;
using query::MatchKind;
using query::MatchNode;
using query::ValueBounds;

// Each equality on null doubles them, and each costs a seek for every few entries.
constexpr std::size_t max_merged_prefix_count = 128;

std::string get_null_key() { return document::encode_key(document::null_value); }

std::string_view get_first_component(std::string_view path) {
  return document::split_path(path).head;
}

// In an array, such a component can be an index and a field name, but keys hold only one reading.
bool has_numeric_component(std::string_view path) {
  const auto [head, tail] = document::split_path(path);
  return document::parse_array_index(head) || (tail && has_numeric_component(*tail));
}

// A sparse index omits the null key of an array element that lacks the field.
bool can_lack_null_key(const query::IndexSpecification& index, const IndexField& field) {
  return index.is_sparse && field.path.find('.') != std::string::npos;
}

// Returns the values of which a matching document has at least one as a key.
ValueBounds get_predicate_bounds(const MatchNode& predicate) {
  if (predicate.kind == MatchKind::element_match_value) {
    query::BoundsIntersection values;
    for (const MatchNode& condition : query::get_conjuncts(predicate.children.front())) {
      values.add_set(ValueBounds::find_superset(condition));
    }
    return values.take_result();
  }
  // A range from MinKey or to MaxKey also matches an array as a whole, which is not a key.
  const document::BsonType type = predicate.operand.type();
  const bool is_extreme =
      type == document::BsonType::min_key || type == document::BsonType::max_key;
  return is_extreme && predicate.kind != MatchKind::equal ? ValueBounds()
                                                          : ValueBounds::find_superset(predicate);
}

// Converts bounds on values into bounds on the keys of `field`.
ValueBounds encode_bounds(ValueBounds bounds, const IndexField& field, bool omits_undefined) {
  if (field.is_hashed) return bounds.hash_values();
  if (!omits_undefined && bounds.are_points() && bounds.contains(get_null_key())) {
    std::vector points(bounds.get_points().begin(), bounds.get_points().end());
    points.push_back(document::encode_key(document::undefined_value));
    bounds = ValueBounds::from_points(std::move(points));
  }
  return field.direction == Direction::descending ? bounds.invert_encoding() : bounds;
}

std::size_t get_selectivity(const query::CompoundBounds& bounds) {
  return bounds.point_field_count + bounds.bounded_field_count;
}

std::vector<KeyInterval> exclude_markers(std::span<const KeyInterval> intervals) {
  const KeyInterval keys{.max = std::string(multikey_marker_prefix)};
  return document::intersect_interval_sets(intervals, {&keys, 1});
}

bool implies_existence(const MatchNode& predicate) {
  return predicate.kind == MatchKind::exists || predicate.kind == MatchKind::type ||
         !ValueBounds::find_superset(predicate).contains(get_null_key());
}

// Returns false if the budget is exhausted.
bool charge_steps(std::size_t step_count) {
  std::int64_t& remaining_steps = query::WorkBudget::get_remaining().match_steps;
  remaining_steps -= static_cast<std::int64_t>(step_count);
  return remaining_steps >= 0;
}

// The time to find the bounds of a predicate, in match steps.
std::size_t count_bounds_steps(const MatchNode& predicate) {
  constexpr std::size_t steps_per_value = 8;
  const query::MatchOperands* operands = predicate.operands.get();
  return steps_per_value *
         (operands != nullptr ? operands->values.size() + operands->regexes.size() : 1);
}

// True if every document that matches `premise` certainly matches `conclusion`. The search is
// exponential in the depth of both, so it returns false once the budget is exhausted.
bool implies(const MatchNode& premise, const MatchNode& conclusion) {
  if (!charge_steps(1)) return false;
  const auto is_implied = [&](const MatchNode& child) { return implies(premise, child); };
  const auto is_implying = [&](const MatchNode& child) { return implies(child, conclusion); };
  if (conclusion.kind == MatchKind::all_of)
    return std::ranges::all_of(conclusion.children, is_implied);
  if (premise.kind == MatchKind::any_of) return std::ranges::all_of(premise.children, is_implying);
  if (conclusion.kind == MatchKind::any_of &&
      std::ranges::any_of(conclusion.children, is_implied)) {
    return true;
  }
  if (premise.kind == MatchKind::all_of) return std::ranges::any_of(premise.children, is_implying);
  if (premise.path != conclusion.path) return false;
  if (!charge_steps(count_bounds_steps(premise) + count_bounds_steps(conclusion))) return false;
  if (conclusion.kind == MatchKind::exists) return implies_existence(premise);
  if (conclusion.kind == MatchKind::type) {
    return premise.kind == MatchKind::type &&
           premise.operands->integers == conclusion.operands->integers;
  }
  const std::optional<ValueBounds> values = ValueBounds::find_exact(premise);
  const std::optional<ValueBounds> allowed = ValueBounds::find_exact(conclusion);
  return values && allowed && !values->is_unbounded() && values->intersect(*allowed) == *values;
}

}  // namespace

std::size_t get_branch_limit(const MatchNode& filter, std::size_t combination_limit) {
  std::size_t branch_count = 0;
  for (const MatchNode& predicate : query::get_conjuncts(filter)) {
    if (predicate.kind == MatchKind::any_of) branch_count += predicate.children.size();
  }
  return combination_limit / std::max<std::size_t>(branch_count, 1);
}

IndexPlanner::IndexPlanner(const MatchNode& filter, const query::Sort& sort,
                           std::size_t combination_limit)
    : filter_(filter), sort_(sort), combination_limit_(combination_limit) {
  add_constraints(filter, {});
}

void IndexPlanner::add_constraints(const MatchNode& node, const std::string& prefix) {
  for (const MatchNode& predicate : query::get_conjuncts(node)) {
    if (predicate.path.empty()) continue;
    std::string path = prefix + std::string(predicate.path);
    if (predicate.kind == MatchKind::element_match_object) {
      add_constraints(predicate.children.front(), path + ".");
    } else {
      constraints_.push_back({std::move(path), &predicate, prefix.empty()});
    }
  }
}

// Without arrays, all predicates on a path apply to one value, so their bounds intersect.
IndexPlanner::KeyBounds IndexPlanner::get_single_key_bounds(
    std::span<const IndexField> fields) const {
  std::vector<ValueBounds> bounds(fields.size());
  std::vector<std::size_t> exact_counts(fields.size());
  for (std::size_t index = 0; index < fields.size(); ++index) {
    query::BoundsIntersection intersection;
    for (const Constraint& constraint : constraints_) {
      if (constraint.path != fields[index].path) continue;
      if (!query::WorkBudget::charge_attempt(count_bounds_steps(*constraint.predicate))) break;
      ValueBounds values = get_predicate_bounds(*constraint.predicate);
      const bool is_exact = constraint.is_top_level && !fields[index].is_hashed &&
                            ValueBounds::find_exact(*constraint.predicate) == values;
      exact_counts[index] += is_exact ? 1 : 0;
      intersection.add_set(std::move(values));
    }
    bounds[index] = encode_bounds(intersection.take_result(), fields[index], omits_undefined_);
  }
  KeyBounds result{query::combine_bounds(bounds, combination_limit_)};
  std::size_t exact_count = 0;
  for (std::size_t index = 0; index < result.bounds.bounded_field_count; ++index) {
    exact_count += exact_counts[index];
  }
  result.is_exact = exact_count == query::get_conjuncts(filter_).size();
  return result;
}

// With arrays, different elements can satisfy different predicates. So each field uses only one
// predicate, and of the fields that can share an array only the first is bounded.
std::vector<ValueBounds> IndexPlanner::get_multikey_bounds(
    const query::IndexSpecification& specification) const {
  const std::span<const IndexField> fields = specification.fields;
  std::vector<ValueBounds> bounds(fields.size());
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const std::string& path = fields[index].path;
    const bool can_share_array =
        std::ranges::any_of(fields.first(index), [&](const IndexField& other) {
          return get_first_component(other.path) == get_first_component(path);
        });
    if (can_share_array || has_numeric_component(path)) break;
    for (const Constraint& constraint : constraints_) {
      if (constraint.path != path || bounds[index].are_points()) continue;
      ValueBounds values = get_predicate_bounds(*constraint.predicate);
      if (can_lack_null_key(specification, fields[index]) && values.contains(get_null_key()))
        continue;
      if (values.are_points() || bounds[index].is_unbounded()) bounds[index] = std::move(values);
    }
    bounds[index] = encode_bounds(std::move(bounds[index]), fields[index], omits_undefined_);
  }
  return bounds;
}

// Returns the position of the index field at which the sort's fields start, if all fields before it
// have one value. A document's first entry there has its sort key, even with arrays.
std::optional<std::size_t> IndexPlanner::find_sort_start(
    const query::IndexSpecification& index, std::span<const ValueBounds> bounds) const {
  const auto sort_fields = sort_.get_fields();
  if (sort_fields.empty()) return std::nullopt;
  const auto start = static_cast<std::size_t>(
      std::ranges::find(index.fields, sort_fields.front().path, &IndexField::path) -
      index.fields.begin());
  if (start + sort_fields.size() > index.fields.size()) return std::nullopt;
  const bool is_reversed = index.fields[start].direction != sort_fields.front().direction;
  for (std::size_t offset = 0; offset < sort_fields.size(); ++offset) {
    const IndexField& field = index.fields[start + offset];
    if (field.path != sort_fields[offset].path || field.is_hashed ||
        can_lack_null_key(index, field) ||
        (field.direction != sort_fields[offset].direction) != is_reversed) {
      return std::nullopt;
    }
    for (std::size_t prefix = 0; prefix < start; ++prefix) {
      if (bounds[prefix].get_points().size() != 1 ||
          get_first_component(index.fields[prefix].path) == get_first_component(field.path)) {
        return std::nullopt;
      }
    }
  }
  return start;
}

// Returns the direction in which the sort continues the document key after fields that the filter
// fixes.
std::optional<Direction> IndexPlanner::find_direction_after_equalities(
    const document::ShardKeyPattern& pattern, std::span<const IndexField> fields) const {
  for (std::size_t count = 1; count < fields.size(); ++count) {
    const std::optional<Direction> direction = sort_.get_scan_direction(pattern, count);
    if (!direction) continue;
    const query::CompoundBounds bounds = get_single_key_bounds(fields.first(count)).bounds;
    if (bounds.point_field_count == count && bounds.intervals.size() == 1) return direction;
    break;
  }
  return std::nullopt;
}

ScoredPlan IndexPlanner::plan_key_scan(const document::ShardKeyPattern& pattern,
                                       bool is_partial_filter, bool allows_reversal) const {
  std::vector<IndexField> fields;
  for (const auto& [path, is_hashed] : pattern.get_fields()) {
    fields.push_back({path, Direction::ascending, is_hashed});
  }
  if (!pattern.includes_ranged_id()) fields.push_back({"_id"});
  query::CompoundBounds bounds = get_single_key_bounds(fields).bounds;
  std::optional<Direction> direction = sort_.get_scan_direction(pattern);
  bool is_reversed = false;
  if (!direction && !is_partial_filter) {
    direction = find_direction_after_equalities(pattern, fields);
    if (direction == Direction::descending && !allows_reversal) direction.reset();
    is_reversed = direction == Direction::descending;
  }
  return {{.intervals = std::move(bounds.intervals),
           .direction = direction.value_or(Direction::ascending),
           .is_sorted = direction.has_value(),
           .is_reversed_after_equalities = is_reversed},
          {bounds.point_field_count == fields.size(), get_selectivity(bounds),
           !sort_.empty() && direction}};
}

// Plans an $or whose every branch bounds the index.
std::optional<ScoredPlan> IndexPlanner::plan_union(const Index& index) const {
  const query::Sort no_sort;
  const std::size_t branch_limit = get_branch_limit(filter_, combination_limit_);
  for (const MatchNode& predicate : query::get_conjuncts(filter_)) {
    if (predicate.kind != MatchKind::any_of) continue;
    ScoredPlan result{{.index = &index, .is_sorted = sort_.empty()}, {.selectivity = 1}};
    for (const MatchNode& child : predicate.children) {
      ScoredPlan branch = IndexPlanner(child, no_sort, branch_limit).plan_index_scan(index);
      result.score.selectivity = std::min(result.score.selectivity, branch.score.selectivity);
      if (result.score.selectivity == 0) break;
      std::ranges::move(branch.plan.intervals, std::back_inserter(result.plan.intervals));
      std::ranges::move(branch.plan.multikey_intervals,
                        std::back_inserter(result.plan.multikey_intervals));
    }
    if (result.score.selectivity == 0) continue;
    document::normalize_intervals(result.plan.intervals);
    document::normalize_intervals(result.plan.multikey_intervals);
    return result;
  }
  return std::nullopt;
}

ScoredPlan IndexPlanner::plan_index_scan(const Index& index) const {
  const query::IndexSpecification& specification = index.get_specification();
  const KeyBounds single_key = get_single_key_bounds(specification.fields);
  std::optional<ScoredPlan> result;
  if (single_key.bounds.bounded_field_count == 0) result = plan_union(index);
  if (!result) {
    std::vector<ValueBounds> multikey = get_multikey_bounds(specification);
    const std::optional<std::size_t> sort_start = find_sort_start(specification, multikey);
    if (sort_start) multikey.resize(*sort_start);
    const bool is_reversed = sort_start && specification.fields[*sort_start].direction !=
                                               sort_.get_fields().front().direction;
    result = ScoredPlan{
        {.index = &index,
         .intervals = exclude_markers(single_key.bounds.intervals),
         .multikey_intervals =
             exclude_markers(query::combine_bounds(multikey, combination_limit_).intervals),
         .is_exact = single_key.is_exact,
         .direction = is_reversed ? Direction::descending : Direction::ascending,
         .is_sorted = sort_.empty() || sort_start},
        {index.is_unique() && single_key.bounds.point_field_count == specification.fields.size(),
         get_selectivity(single_key.bounds), sort_start.has_value()}};
  }
  result->plan.multikey_markers = {document::make_prefix_interval(multikey_marker_prefix)};
  return *std::move(result);
}

std::optional<ScoredPlan> IndexPlanner::plan_merged_scan(const Index& index) const {
  const std::span<const IndexField> fields = index.get_specification().fields;
  if (sort_.empty() || std::ranges::count(fields.subspan(1), sort_.get_fields().front().path,
                                          &IndexField::path) == 0) {
    return std::nullopt;
  }
  if (plan_index_scan(index).plan.is_sorted) return std::nullopt;
  IndexPlanner planner = *this;
  planner.omits_undefined_ = true;
  ScoredPlan result = planner.plan_index_scan(index);
  const query::IndexSpecification& specification = index.get_specification();
  const std::vector<ValueBounds> null_bounds = planner.get_multikey_bounds(specification);
  const std::optional<std::size_t> sort_start = find_sort_start(specification, null_bounds);
  if (!result.plan.is_sorted || !sort_start) return std::nullopt;
  const std::vector<ValueBounds> all_bounds = get_multikey_bounds(specification);
  std::vector<std::string> prefixes(1);
  for (std::size_t field = 0; field < *sort_start; ++field) {
    result.plan.null_prefix += null_bounds[field].get_points().front();
    for (const std::string& prefix : std::exchange(prefixes, {})) {
      for (const std::string& point : all_bounds[field].get_points())
        prefixes.push_back(prefix + point);
    }
    if (prefixes.size() > max_merged_prefix_count) return std::nullopt;
  }
  std::erase(prefixes, result.plan.null_prefix);
  // ScanPlan::merged_prefixes is how a later batch recognizes this plan.
  if (prefixes.empty()) return std::nullopt;
  result.plan.merged_prefixes = std::move(prefixes);
  return result;
}

bool IndexPlanner::is_index_complete(const Index& index) const {
  const query::IndexSpecification& specification = index.get_specification();
  if (specification.partial_filter.empty() && !specification.is_sparse) return true;
  if (!specification.is_sparse) return implies(filter_, index.get_partial_filter());
  return std::ranges::any_of(specification.fields, [&](const IndexField& field) {
    return !has_numeric_component(field.path) &&
           implies(filter_, {.kind = MatchKind::exists, .path = field.path});
  });
}

}  // namespace waybill::shard
