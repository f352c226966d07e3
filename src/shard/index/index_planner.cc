#include "shard/index/index_planner.h"

#include <algorithm>

#include "document/path.h"
#include "query/expression_bounds.h"
#include "query/filter_implication.h"
#include "query/path_values.h"
#include "query/work_budget.h"
#include "shard/conversions.h"
#include "shard/index/derived_keys.h"
#include "shard/index/key_predicates.h"

namespace waybill::shard {
namespace {

using document::Direction;
using document::KeyInterval;
using query::has_numeric_component;
using query::IndexField;
using query::MatchKind;
using query::MatchNode;
using query::ValueBounds;

// Each costs a seek in every batch. Release 0.2 merges at most the second number.
constexpr std::size_t max_merged_prefix_count = 256;
constexpr std::size_t max_null_prefix_count = 128;
// With more merged prefixes, their combinations with the intervals are limited.
constexpr std::size_t max_unlimited_prefix_count = 3;
// Of all prefixes of a merged plan.
constexpr std::size_t max_merged_prefix_bytes = 4 * mebibyte;
// The branches of an $or repeat the bounds of the other conjuncts only within this many bytes for
// each permitted combination.
constexpr std::size_t repeated_bytes_per_combination = 64;

std::string get_null_key() { return document::encode_key(document::null_value); }

std::string_view get_first_component(std::string_view path) {
  return document::split_path(path).head;
}

// A sparse index omits the null key of an array element that lacks the field.
bool can_lack_null_key(const query::IndexSpecification& index, const IndexField& field) {
  return index.is_sparse && field.path.find('.') != std::string::npos;
}

// Returns the values of which a matching document has at least one as a key.
ValueBounds get_predicate_bounds(const MatchNode& predicate, const IndexField& field,
                                 bool reads_escapes = true) {
  if (field.is_derived()) return find_derived_bounds(field, predicate);
  if (predicate.kind == MatchKind::element_match_value) {
    query::BoundsIntersection values;
    for (const MatchNode& condition : query::get_conjuncts(predicate.children.front())) {
      values.add_set(ValueBounds::find_superset(condition, field.collation, reads_escapes));
    }
    return values.take_result();
  }
  // A range from MinKey or to MaxKey also matches an array as a whole, which is not a key.
  const document::BsonType type = predicate.operand.type();
  const bool is_extreme =
      type == document::BsonType::min_key || type == document::BsonType::max_key;
  return is_extreme && predicate.kind != MatchKind::equal
             ? ValueBounds()
             : ValueBounds::find_superset(predicate, field.collation, reads_escapes);
}

// Converts bounds on values into bounds on the keys of `field`.
ValueBounds encode_bounds(ValueBounds bounds, const IndexField& field,
                          bool omits_undefined = false) {
  if (field.is_hashed) return bounds.hash_values();
  if (!omits_undefined && bounds.are_points() && bounds.contains(get_null_key())) {
    std::vector points(bounds.get_points().begin(), bounds.get_points().end());
    points.push_back(document::encode_key(document::undefined_value));
    bounds = ValueBounds::from_points(std::move(points));
  }
  return field.direction == Direction::descending ? bounds.invert_encoding() : bounds;
}

bool has_one_point(const ValueBounds& bounds) { return bounds.get_points().size() == 1; }

// Returns every concatenation of one point of each of `fields`, in ascending order.
std::optional<std::vector<std::string>> list_prefixes(std::span<const ValueBounds> fields,
                                                      std::size_t max_count) {
  std::vector<std::string> prefixes(1);
  std::size_t max_prefix_bytes = 0;
  for (const ValueBounds& field : fields) {
    const std::size_t count = prefixes.size() * field.get_points().size();
    if (count == 0 || count > max_count) return std::nullopt;
    max_prefix_bytes += std::ranges::max(field.get_points(), {}, &std::string::size).size();
    if (count * max_prefix_bytes > max_merged_prefix_bytes) return std::nullopt;
    for (const std::string& prefix : std::exchange(prefixes, {})) {
      for (const std::string& point : field.get_points()) prefixes.push_back(prefix + point);
    }
  }
  return prefixes;
}

std::vector<KeyInterval> exclude_markers(std::span<const KeyInterval> intervals) {
  const KeyInterval keys{.max = std::string(multikey_marker_prefix)};
  return document::intersect_interval_sets(intervals, {&keys, 1});
}

}  // namespace

IndexPlanner::IndexPlanner(const MatchNode& filter, const query::Sort& sort,
                           const PlanRequest& request)
    : IndexPlanner(filter, sort, request, query::max_combination_count) {}

IndexPlanner::IndexPlanner(const MatchNode& filter, const query::Sort& sort,
                           const PlanRequest& request, std::size_t combination_limit)
    : filter_(filter), sort_(sort), request_(request), combination_limit_(combination_limit) {
  add_constraints(filter, {});
  for (const MatchNode& predicate : query::get_conjuncts(filter)) {
    if (predicate.kind == MatchKind::any_of) branch_count_ += predicate.children.size();
  }
}

IndexPlanner IndexPlanner::make_branch_planner(const MatchNode& branch) const {
  static const query::Sort no_sort;
  static const PlanRequest branch_request;
  return {branch, no_sort, branch_request, combination_limit_ / branch_count_};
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
std::vector<IndexPlanner::FieldBounds> IndexPlanner::get_field_bounds(Fields fields) const {
  std::vector<FieldBounds> bounds(fields.size());
  for (std::size_t index = 0; index < fields.size(); ++index) {
    query::BoundsIntersection intersection;
    for (const auto& [path, predicate, is_top_level] : constraints_) {
      if (path != fields[index].path) continue;
      if (!query::WorkBudget::charge_attempt(count_bounds_steps(*predicate))) break;
      ValueBounds values = get_predicate_bounds(*predicate, fields[index]);
      if (is_top_level && fields[index].has_values() &&
          ValueBounds::find_exact(*predicate, fields[index].collation) == values)
        bounds[index].exact_conjuncts.push_back(predicate);
      intersection.add_set(std::move(values));
    }
    bounds[index].values = intersection.take_result();
  }
  return bounds;
}

void IndexPlanner::add_expression_bounds(Fields fields, std::span<FieldBounds> bounds) const {
  // Each intersection copies the field's bounds.
  std::size_t remaining_count = 8;
  for (const MatchNode& predicate : query::get_conjuncts(filter_)) {
    if (predicate.kind != MatchKind::expression || predicate.operands == nullptr) continue;
    for (const auto& comparison : query::list_field_comparisons(*predicate.operands->expression)) {
      const auto field = std::ranges::find(fields, comparison.path, &IndexField::path);
      if (field == fields.end() || field->is_derived()) continue;
      ValueBounds& values = bounds[static_cast<std::size_t>(field - fields.begin())].values;
      values = values.intersect(comparison.find_bounds(field->collation));
      if (--remaining_count == 0) return;
    }
  }
}

IndexPlanner::KeyBounds IndexPlanner::combine_field_bounds(
    Fields fields, std::span<const FieldBounds> bounds) const {
  std::vector<ValueBounds> encoded;
  encoded.reserve(fields.size());
  for (std::size_t index = 0; index < fields.size(); ++index)
    encoded.push_back(encode_bounds(bounds[index].values, fields[index]));
  query::CompoundBounds combined = query::combine_bounds(encoded, combination_limit_);
  KeyBounds result{std::move(combined.intervals),
                   combined.point_field_count + combined.bounded_field_count,
                   combined.point_field_count};
  for (const FieldBounds& field : bounds.first(combined.bounded_field_count))
    std::ranges::copy(field.exact_conjuncts, std::back_inserter(result.exact_conjuncts));
  return result;
}

// Like combine_field_bounds, with the bounds of the $or conjuncts.
IndexPlanner::KeyBounds IndexPlanner::get_key_bounds(Fields fields,
                                                     std::span<const FieldBounds> bounds) const {
  KeyBounds result = combine_field_bounds(fields, bounds);
  if (branch_count_ == 0) return result;
  std::size_t byte_count = 0;
  for (const FieldBounds& field : bounds) byte_count += field.values.count_bytes();
  if (byte_count * branch_count_ > combination_limit_ * repeated_bytes_per_combination) bounds = {};
  query::Intersection<std::vector<KeyInterval>, &document::intersect_interval_sets> intervals;
  intervals.add_set(std::move(result.intervals));
  for (const MatchNode& predicate : query::get_conjuncts(filter_)) {
    if (predicate.kind != MatchKind::any_of) continue;
    std::optional<KeyBounds> branches = unite_branch_bounds(predicate, fields, bounds);
    if (!branches) continue;
    intervals.add_set(std::move(branches->intervals));
    result.selectivity = std::max(result.selectivity, branches->selectivity);
    std::ranges::copy(branches->exact_conjuncts, std::back_inserter(result.exact_conjuncts));
  }
  result.intervals = intervals.take_result();
  return result;
}

// Returns nullopt unless every branch bounds the key, together with `bounds` if it has any.
std::optional<IndexPlanner::KeyBounds> IndexPlanner::unite_branch_bounds(
    const MatchNode& disjunction, Fields fields, std::span<const FieldBounds> bounds) const {
  KeyBounds result{.selectivity = 2 * fields.size(), .exact_conjuncts = {&disjunction}};
  for (const MatchNode& child : disjunction.children) {
    const IndexPlanner planner = make_branch_planner(child);
    std::vector<FieldBounds> branch_bounds = planner.get_field_bounds(fields);
    const auto is_unbounded = [](const FieldBounds& field) { return field.values.is_unbounded(); };
    if (planner.branch_count_ == 0 && std::ranges::all_of(branch_bounds, is_unbounded))
      return std::nullopt;
    for (std::size_t index = 0; index < bounds.size(); ++index)
      branch_bounds[index].values = branch_bounds[index].values.intersect(bounds[index].values);
    KeyBounds branch = planner.get_key_bounds(fields, branch_bounds);
    if (branch.selectivity == 0 || !query::WorkBudget::charge_attempt(branch.intervals.size()))
      return std::nullopt;
    result.selectivity = std::min(result.selectivity, branch.selectivity);
    if (branch.exact_conjuncts.size() < query::get_conjuncts(child).size())
      result.exact_conjuncts.clear();
    std::ranges::move(branch.intervals, std::back_inserter(result.intervals));
  }
  document::normalize_intervals(result.intervals);
  return result;
}

// With arrays, different elements can satisfy different predicates. So each field uses only one
// predicate, and of the fields that can share an array only the first is bounded.
std::vector<ValueBounds> IndexPlanner::get_multikey_bounds(
    const query::IndexSpecification& specification, bool omits_undefined) const {
  const Fields fields = specification.fields;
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
      // See plan_index_scan for why these bounds may not become tighter.
      ValueBounds values =
          get_predicate_bounds(*constraint.predicate, fields[index], /*reads_escapes=*/false);
      if (can_lack_null_key(specification, fields[index]) && values.contains(get_null_key()))
        continue;
      if (values.are_points() || bounds[index].is_unbounded()) bounds[index] = std::move(values);
    }
    bounds[index] = encode_bounds(std::move(bounds[index]), fields[index], omits_undefined);
  }
  return bounds;
}

// Returns the multikey intervals of an $or whose every branch bounds the index's first field.
std::optional<std::vector<KeyInterval>> IndexPlanner::find_multikey_union(
    const query::IndexSpecification& specification) const {
  const Fields first_field = Fields(specification.fields).first(1);
  const auto find_branch_intervals = [&](const MatchNode& branch) {
    const IndexPlanner planner = make_branch_planner(branch);
    ValueBounds first_bounds = std::move(planner.get_field_bounds(first_field).front().values);
    if (encode_bounds(std::move(first_bounds), first_field.front()).is_unbounded())
      return planner.find_multikey_union(specification);
    return std::optional(query::combine_bounds(planner.get_multikey_bounds(specification),
                                               planner.combination_limit_)
                             .intervals);
  };
  for (const MatchNode& predicate : query::get_conjuncts(filter_)) {
    if (predicate.kind != MatchKind::any_of) continue;
    std::vector<KeyInterval> intervals;
    const bool is_bounded = std::ranges::all_of(predicate.children, [&](const MatchNode& child) {
      std::optional<std::vector<KeyInterval>> branch = find_branch_intervals(child);
      if (branch) std::ranges::move(*branch, std::back_inserter(intervals));
      return branch.has_value();
    });
    if (!is_bounded) continue;
    document::normalize_intervals(intervals);
    return intervals;
  }
  return std::nullopt;
}

// Returns the position of the index field at which the sort's fields start. Among the entries with
// the same fields before it, a document's first has its sort key, even with arrays.
std::optional<std::size_t> IndexPlanner::find_sort_start(
    const query::IndexSpecification& index) const {
  const auto sort_fields = sort_.get_fields();
  if (sort_fields.empty() || sort_.is_by_distance() ||
      sort_.get_collation() != index.get_collation())
    return std::nullopt;
  const auto start = static_cast<std::size_t>(
      std::ranges::find(index.fields, sort_fields.front().path, &IndexField::path) -
      index.fields.begin());
  if (start + sort_fields.size() > index.fields.size()) return std::nullopt;
  const bool is_reversed = index.fields[start].direction != sort_fields.front().direction;
  for (std::size_t offset = 0; offset < sort_fields.size(); ++offset) {
    const IndexField& field = index.fields[start + offset];
    if (field.path != sort_fields[offset].path || !field.has_values() ||
        can_lack_null_key(index, field) ||
        (field.direction != sort_fields[offset].direction) != is_reversed) {
      return std::nullopt;
    }
    for (std::size_t prefix = 0; prefix < start; ++prefix) {
      if (get_first_component(index.fields[prefix].path) == get_first_component(field.path)) {
        return std::nullopt;
      }
    }
  }
  return start;
}

Direction IndexPlanner::get_sort_direction(const IndexField& first_field) const {
  return first_field.direction == sort_.get_fields().front().direction ? Direction::ascending
                                                                       : Direction::descending;
}

// Returns the direction in which the sort continues the document key after fields that the filter
// fixes.
std::optional<Direction> IndexPlanner::find_direction_after_equalities(
    const document::ShardKeyPattern& pattern, Fields fields) const {
  for (std::size_t count = 1; count < fields.size(); ++count) {
    const std::optional<Direction> direction = sort_.get_scan_direction(pattern, count);
    if (!direction) continue;
    const Fields fixed_fields = fields.first(count);
    const KeyBounds bounds = combine_field_bounds(fixed_fields, get_field_bounds(fixed_fields));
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
  KeyBounds bounds = get_key_bounds(fields, get_field_bounds(fields));
  std::optional<Direction> direction = sort_.get_scan_direction(pattern);
  bool is_reversed = false;
  if (!direction && !is_partial_filter) {
    direction = find_direction_after_equalities(pattern, fields);
    if (direction == Direction::descending && !allows_reversal) direction.reset();
    is_reversed = direction == Direction::descending;
  }
  return {
      {.intervals = std::move(bounds.intervals),
       .is_exact = bounds.exact_conjuncts.size() == query::get_conjuncts(filter_).size(),
       .is_bounded = bounds.selectivity > 0,
       .direction = direction.value_or(Direction::ascending),
       .is_sorted = direction.has_value(),
       .is_reversed_after_equalities = is_reversed},
      {bounds.point_field_count == fields.size(), bounds.selectivity, !sort_.empty() && direction}};
}

void IndexPlanner::complete_index_plan(ScoredPlan& scored,
                                       std::vector<const MatchNode*> exact_conjuncts,
                                       std::size_t merged_field_count) const {
  ScanPlan& plan = scored.plan;
  const Fields fields = plan.index->get_specification().fields;
  const auto find_field = [&](std::string_view path) -> std::optional<std::size_t> {
    for (std::size_t index = merged_field_count; index < fields.size(); ++index) {
      if (fields[index].path == path && fields[index].has_values()) return index;
    }
    return std::nullopt;
  };
  const bool has_original_strings = fields.front().collation.is_simple();
  std::ranges::sort(exact_conjuncts);
  plan.is_exact = true;
  for (const MatchNode& predicate : query::get_conjuncts(filter_)) {
    if (std::ranges::binary_search(exact_conjuncts, &predicate)) continue;
    const std::optional<std::string_view> path =
        request_.compiled_filter != nullptr && has_original_strings
            ? find_key_predicate_path(predicate)
            : std::nullopt;
    const std::optional<std::size_t> field_index = path ? find_field(*path) : std::nullopt;
    if (field_index) plan.key_predicates.push_back({*field_index, &predicate});
    plan.is_exact &= field_index.has_value();
  }
  std::ranges::stable_sort(plan.key_predicates, {}, &KeyPredicate::field_index);
  if (const std::optional<std::size_t> field_index = find_field(request_.distinct_path);
      field_index && (has_original_strings || fields.front().collation == request_.collation)) {
    plan.distinct_field_count = *field_index + 1;
    plan.merges_distinct_nulls = request_.merges_distinct_nulls;
    scored.score.serves_distinct = true;
  }
  plan.is_bounded = scored.score.selectivity > 0;
  plan.intervals = exclude_markers(plan.intervals);
  plan.multikey_intervals = exclude_markers(plan.multikey_intervals);
  plan.multikey_markers = {document::make_prefix_interval(multikey_marker_prefix)};
}

// A scan can continue on another release, which must derive the same direction and the same
// multikey_intervals. The other intervals only have to hold every match.
ScoredPlan IndexPlanner::plan_index_scan(const Index& index) const {
  const query::IndexSpecification& specification = index.get_specification();
  const Fields fields = specification.fields;
  std::vector<FieldBounds> field_bounds = get_field_bounds(fields);
  std::optional<std::vector<KeyInterval>> multikey_intervals;
  if (branch_count_ > 0 && encode_bounds(field_bounds[0].values, fields[0]).is_unbounded())
    multikey_intervals = find_multikey_union(specification);
  std::optional<std::size_t> sort_start;
  if (!multikey_intervals) {
    std::vector<ValueBounds> multikey = get_multikey_bounds(specification);
    sort_start = find_sort_start(specification);
    if (sort_start && !std::ranges::all_of(std::span(multikey).first(*sort_start), has_one_point))
      sort_start.reset();
    if (sort_start) multikey.resize(*sort_start);
    multikey_intervals = query::combine_bounds(multikey, combination_limit_).intervals;
  }
  add_expression_bounds(fields, field_bounds);
  KeyBounds bounds = get_key_bounds(fields, field_bounds);
  ScoredPlan result{
      {.index = &index,
       .intervals = std::move(bounds.intervals),
       .multikey_intervals = *std::move(multikey_intervals),
       .direction = sort_start ? get_sort_direction(fields[*sort_start]) : Direction::ascending,
       .is_sorted = sort_.empty() || sort_start},
      {index.is_unique() && bounds.point_field_count == fields.size(), bounds.selectivity,
       sort_start.has_value()}};
  complete_index_plan(result, std::move(bounds.exact_conjuncts), 0);
  return result;
}

std::optional<ScoredPlan> IndexPlanner::plan_merged_scan(const Index& index,
                                                         MergePolicy policy) const {
  const query::IndexSpecification& specification = index.get_specification();
  const std::optional<std::size_t> sort_start = find_sort_start(specification);
  if (policy == MergePolicy::none || !sort_start) return std::nullopt;
  std::vector<ValueBounds> listed = get_multikey_bounds(specification, /*omits_undefined=*/true);
  std::vector<ValueBounds> selected = get_multikey_bounds(specification);
  listed.resize(*sort_start);
  selected.resize(*sort_start);
  const bool merges_all = policy == MergePolicy::all;
  std::optional<std::vector<std::string>> prefixes =
      list_prefixes(selected, merges_all ? max_merged_prefix_count : max_null_prefix_count);
  if (!prefixes || (!merges_all && (listed.empty() || !std::ranges::all_of(listed, has_one_point))))
    return std::nullopt;
  std::string prefix;
  for (const ValueBounds& field : listed) prefix += field.get_points().front();
  std::erase(*prefixes, prefix);

  const Fields fields = specification.fields;
  const Fields sort_fields = fields.subspan(*sort_start);
  std::vector<FieldBounds> field_bounds = get_field_bounds(fields);
  add_expression_bounds(fields, field_bounds);
  KeyBounds bounds = get_key_bounds(sort_fields, std::span(field_bounds).subspan(*sort_start));
  // Each interval repeats the prefix, and takes a seek for every prefix.
  const bool has_many_seeks =
      prefixes->size() > max_unlimited_prefix_count &&
      bounds.intervals.size() * prefixes->size() > query::max_combination_count;
  if (has_many_seeks || bounds.intervals.size() * prefix.size() > max_merged_prefix_bytes)
    bounds = {.intervals = {get_hull(bounds.intervals)}};
  for (KeyInterval& interval : bounds.intervals)
    interval = {prefix + interval.min, prefix + interval.max};
  for (std::size_t position = 0; position < *sort_start; ++position) {
    const auto& [values, exact_conjuncts] = field_bounds[position];
    if (encode_bounds(values, fields[position]) == selected[position])
      std::ranges::copy(exact_conjuncts, std::back_inserter(bounds.exact_conjuncts));
  }
  ScoredPlan result{{.index = &index,
                     .intervals = std::move(bounds.intervals),
                     .multikey_intervals = {document::make_prefix_interval(prefix)},
                     .direction = get_sort_direction(sort_fields.front()),
                     .is_merged = true,
                     .common_prefix = std::move(prefix),
                     .merged_prefixes = *std::move(prefixes)},
                    {.selectivity = 2 * *sort_start + bounds.selectivity, .provides_sort = true}};
  complete_index_plan(result, std::move(bounds.exact_conjuncts), *sort_start);
  return result;
}

bool IndexPlanner::is_index_complete(const Index& index) const {
  const query::IndexSpecification& specification = index.get_specification();
  const auto implies_partial_filter = [&] {
    const Result<const query::MatchNode*> partial_filter = index.get_partial_filter();
    return partial_filter.ok() && implies(filter_, **partial_filter);
  };
  if (specification.has_derived_field()) {
    const auto is_required = [&](const Constraint& constraint) {
      return std::ranges::any_of(specification.fields, [&](const IndexField& field) {
        return field.is_derived() && field.path == constraint.path &&
               !has_numeric_component(field.path) &&
               !find_derived_bounds(field, *constraint.predicate).is_unbounded();
      });
    };
    return std::ranges::any_of(constraints_, is_required) && implies_partial_filter();
  }
  if (specification.partial_filter.empty() && !specification.is_sparse) return true;
  if (!specification.is_sparse) return implies_partial_filter();
  return std::ranges::any_of(specification.fields, [&](const IndexField& field) {
    return !has_numeric_component(field.path) &&
           implies(filter_, {.kind = MatchKind::exists, .path = field.path});
  });
}

}  // namespace waybill::shard
