#include "query/value_bounds.h"

#include <algorithm>
#include <limits>

#include "document/compare.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

using document::encode_key;
using document::KeyInterval;
using document::TypeRank;

// Each interval repeats the values of the leading fields. They may take this many bytes for each
// permitted combination, or this multiple of the fields' own bytes.
constexpr std::size_t bytes_per_combination = 256;
constexpr std::size_t max_repetition_factor = 32;
// The time to build and to normalize one interval.
constexpr std::size_t steps_per_interval = 8;

std::size_t sum_bytes(std::span<const KeyInterval> intervals) {
  std::size_t byte_count = 0;
  for (const KeyInterval& interval : intervals)
    byte_count += interval.min.size() + interval.max.size();
  return byte_count;
}

// `field_bytes` is the size of the intervals of each field so far, the suffixes included.
bool can_combine(std::span<const KeyInterval> prefixes, std::span<const KeyInterval> suffixes,
                 std::size_t field_bytes, std::size_t combination_limit) {
  const std::size_t count = prefixes.size() * suffixes.size();
  if (count <= 1) return true;
  if (prefixes.size() > 1 && suffixes.size() > 1 &&
      (count > combination_limit || !WorkBudget::charge_attempt(count * steps_per_interval))) {
    return false;
  }
  return sum_bytes(prefixes) * suffixes.size() + sum_bytes(suffixes) * prefixes.size() <=
         combination_limit * bytes_per_combination + field_bytes * max_repetition_factor;
}

KeyInterval get_prefix_range(const std::string& prefix) {
  return {prefix, get_prefix_successor(prefix)};
}

std::string get_rank_prefix(TypeRank rank) { return std::string(1, static_cast<char>(rank)); }

std::string complement_bytes(std::string key) {
  for (char& byte : key) byte = static_cast<char>(~byte);
  return key;
}

// Maps a boundary between ascending encodings to the same boundary between descending ones.
std::string invert_boundary(const std::string& boundary) {
  if (boundary == document::key_space_max) return std::string(document::key_space_min);
  return get_prefix_successor(complement_bytes(boundary));
}

// False if the predicate compares strings in another order than the keys have.
bool has_comparable_operands(const MatchNode& predicate, Collation key_collation) {
  if (predicate.collation == key_collation) return true;
  return !Collation::affects_value(predicate.operand) &&
         (predicate.kind != MatchKind::in ||
          std::ranges::none_of(predicate.operands->values, Collation::affects_value));
}

ValueBounds get_range_bounds(MatchKind kind, ValueView operand, Collation collation) {
  const bool is_inclusive = kind == MatchKind::less_or_equal || kind == MatchKind::greater_or_equal;
  const KeyInterval equal = get_prefix_range(encode_key(operand, collation));
  if (operand.is_null() || document::is_nan(operand)) {
    return ValueBounds::from_points(is_inclusive ? std::vector{equal.min}
                                                 : std::vector<std::string>());
  }
  const TypeRank rank = document::get_type_rank(operand.type());
  KeyInterval range;
  if (rank != TypeRank::min_key && rank != TypeRank::max_key) {
    range = get_prefix_range(get_rank_prefix(rank));
  }
  if (rank == TypeRank::number) {
    range.min = encode_key(Value::make_double(-std::numeric_limits<double>::infinity()));
  }
  if (kind == MatchKind::less || kind == MatchKind::less_or_equal) {
    range.max = is_inclusive ? equal.max : equal.min;
  } else {
    range.min = is_inclusive ? equal.min : equal.max;
  }
  return ValueBounds::from_intervals({range});
}

void add_regex_intervals(const Regex& regex, Collation key_collation, bool reads_escapes,
                         std::vector<KeyInterval>& intervals) {
  std::string prefix = get_rank_prefix(TypeRank::string);
  if (key_collation.is_simple()) {
    document::append_escaped_text(
        prefix,
        get_regex_prefix(regex.get_pattern(), regex.get_options(), reads_escapes).value_or(""));
  }
  intervals.push_back(get_prefix_range(prefix));
  intervals.push_back(get_prefix_range(get_rank_prefix(TypeRank::regex)));
}

}  // namespace

std::string get_prefix_successor(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return std::string(document::key_space_max);
  prefix.back() = static_cast<char>(static_cast<std::uint8_t>(prefix.back()) + 1);
  return prefix;
}

ValueBounds ValueBounds::from_points(std::vector<std::string> points) {
  if (!std::ranges::is_sorted(points)) std::ranges::sort(points);
  points.erase(std::unique(points.begin(), points.end()), points.end());
  ValueBounds bounds;
  bounds.are_points_ = true;
  bounds.points_ = std::move(points);
  bounds.intervals_.clear();
  return bounds;
}

ValueBounds ValueBounds::from_intervals(std::vector<KeyInterval> intervals) {
  document::normalize_intervals(intervals);
  ValueBounds bounds;
  bounds.intervals_ = std::move(intervals);
  return bounds;
}

std::optional<ValueBounds> ValueBounds::find_exact(const MatchNode& predicate,
                                                   Collation key_collation) {
  if (predicate.operand.is_array() || !has_comparable_operands(predicate, key_collation))
    return std::nullopt;
  switch (predicate.kind) {
    case MatchKind::equal:
      return from_points({encode_key(predicate.operand, key_collation)});
    case MatchKind::less:
    case MatchKind::less_or_equal:
    case MatchKind::greater:
    case MatchKind::greater_or_equal:
      return get_range_bounds(predicate.kind, predicate.operand, key_collation);
    case MatchKind::in: {
      const MatchOperands& operands = *predicate.operands;
      if (!operands.regexes.empty() || std::ranges::any_of(operands.values, &ValueView::is_array)) {
        return std::nullopt;
      }
      std::vector<std::string> points;
      points.reserve(operands.values.size());
      for (const ValueView value : operands.values)
        points.push_back(encode_key(value, key_collation));
      return from_points(std::move(points));
    }
    default:
      return std::nullopt;
  }
}

ValueBounds ValueBounds::find_superset(const MatchNode& predicate, Collation key_collation,
                                       bool reads_escapes) {
  if (std::optional<ValueBounds> exact = find_exact(predicate, key_collation))
    return *std::move(exact);
  if (!has_comparable_operands(predicate, key_collation)) return {};
  if (predicate.kind != MatchKind::regex && predicate.kind != MatchKind::in) return {};
  std::vector<KeyInterval> intervals;
  for (const ValueView value : predicate.operands->values) {
    // A null also matches undefined, which only a list of points accounts for.
    if (value.is_array() || value.is_null()) return {};
    intervals.push_back(get_prefix_range(encode_key(value, key_collation)));
  }
  for (const Regex& regex : predicate.operands->regexes)
    add_regex_intervals(regex, key_collation, reads_escapes, intervals);
  return from_intervals(std::move(intervals));
}

bool ValueBounds::is_unbounded() const {
  return intervals_.size() == 1 && intervals_.front() == KeyInterval();
}

bool ValueBounds::contains(std::string_view key) const {
  return are_points_ ? std::ranges::binary_search(points_, key)
                     : document::interval_set_contains(intervals_, key);
}

std::size_t ValueBounds::count_bytes() const {
  std::size_t byte_count = sum_bytes(intervals_);
  for (const std::string& point : points_) byte_count += point.size();
  return byte_count;
}

ValueBounds ValueBounds::intersect(const ValueBounds& other) const {
  if (is_unbounded()) return other;
  if (!are_points_ && other.are_points_) return other.intersect(*this);
  ValueBounds result = *this;
  std::erase_if(result.points_, [&](const std::string& point) { return !other.contains(point); });
  result.intervals_ = document::intersect_interval_sets(intervals_, other.intervals_);
  return result;
}

ValueBounds ValueBounds::hash_values() const {
  if (!are_points_) return intervals_.empty() ? *this : ValueBounds();
  std::vector<std::string> hashes;
  hashes.reserve(points_.size());
  for (const std::string& point : points_) {
    hashes.push_back(encode_key(Value::make_int64(document::hash_encoded_value(point))));
  }
  return from_points(std::move(hashes));
}

ValueBounds ValueBounds::invert_encoding() const {
  ValueBounds result = *this;
  for (std::string& point : result.points_) point = complement_bytes(std::move(point));
  for (KeyInterval& interval : result.intervals_) {
    interval = {invert_boundary(interval.max), invert_boundary(interval.min)};
  }
  std::ranges::reverse(result.points_);
  std::ranges::reverse(result.intervals_);
  return result;
}

std::vector<KeyInterval> ValueBounds::get_intervals() const {
  std::vector<KeyInterval> intervals = intervals_;
  for (const std::string& point : points_) {
    intervals.push_back(document::make_prefix_interval(point));
  }
  return intervals;
}

CompoundBounds combine_bounds(std::span<const ValueBounds> fields, std::size_t combination_limit) {
  CompoundBounds result{.intervals = {KeyInterval()}};
  std::size_t field_bytes = 0;
  for (const ValueBounds& field : fields) {
    if (field.is_unbounded()) break;
    std::vector<KeyInterval> suffixes = field.get_intervals();
    field_bytes += sum_bytes(suffixes);
    if (result.bounded_field_count > 0 &&
        !can_combine(result.intervals, suffixes, field_bytes, combination_limit)) {
      break;
    }
    if (result.bounded_field_count++ == 0) {
      result.intervals = std::move(suffixes);
    } else {
      for (const KeyInterval& prefix : std::exchange(result.intervals, {})) {
        for (const KeyInterval& suffix : suffixes) {
          result.intervals.push_back({prefix.min + suffix.min, prefix.min + suffix.max});
        }
      }
    }
    if (!field.are_points()) break;
    ++result.point_field_count;
  }
  return result;
}

}  // namespace waybill::query
