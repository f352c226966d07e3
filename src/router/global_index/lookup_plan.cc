#include "router/global_index/lookup_plan.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "document/key_encoding.h"
#include "messages/global_index.h"
#include "query/filter_implication.h"
#include "query/value_bounds.h"

namespace waybill::router {
namespace {

using document::Direction;
using query::MatchKind;
using query::MatchNode;
using query::ValueBounds;

constexpr std::size_t max_interval_count = 1024;

// A document without the field has no entry, and an array has those of its elements.
bool has_entries(std::string_view encoding) {
  const Result<document::Value> value = document::consume_key(encoding);
  return value.ok() && !value->view().is_nullish() && !value->view().is_array();
}

// Two conditions can match different elements of an array, so it uses only the narrowest.
std::optional<ValueBounds> find_first_values(const MatchNode& filter, std::string_view path) {
  std::optional<ValueBounds> narrowest;
  for (const MatchNode& condition : query::get_conjuncts(filter)) {
    if (condition.path != path ||
        (condition.kind != MatchKind::equal && condition.kind != MatchKind::in))
      continue;
    std::optional<ValueBounds> values = ValueBounds::find_exact(condition);
    if (values && values->are_points() && !values->get_points().empty() &&
        std::ranges::all_of(values->get_points(), has_entries) &&
        (!narrowest || values->get_points().size() < narrowest->get_points().size())) {
      narrowest = std::move(values);
    }
  }
  return narrowest;
}

// No later field has an array.
ValueBounds find_later_values(const MatchNode& filter, const query::IndexField& field) {
  const std::string null_key = document::encode_key(document::null_value);
  ValueBounds values;
  for (const MatchNode& condition : query::get_conjuncts(filter)) {
    if (condition.path != field.path) continue;
    // A condition that null satisfies may also match undefined.
    const std::optional<ValueBounds> exact = ValueBounds::find_exact(condition);
    if (exact && !exact->contains(null_key)) values = values.intersect(*exact);
  }
  if (values.is_unbounded() || field.direction == Direction::ascending) return values;
  return values.invert_encoding();
}

std::optional<LookupPlan::Order> find_order(const query::IndexSpecification& index,
                                            const query::Sort& sort,
                                            std::span<const std::size_t> fixed_bytes) {
  if (sort.empty()) return std::nullopt;
  const auto fields = std::span(index.fields).subspan(1);
  const auto sort_fields = sort.get_fields();
  const std::size_t first =
      std::ranges::find(fields, sort_fields.front().path, &query::IndexField::path) -
      fields.begin();
  if (first >= fixed_bytes.size() || first + sort_fields.size() > fields.size())
    return std::nullopt;
  const bool is_descending = fields[first].direction != sort_fields.front().direction;
  for (std::size_t position = 0; position < sort_fields.size(); ++position) {
    const query::IndexField& field = fields[first + position];
    if (field.path != sort_fields[position].path ||
        (field.direction != sort_fields[position].direction) != is_descending) {
      return std::nullopt;
    }
  }
  return LookupPlan::Order{is_descending, fixed_bytes[first]};
}

}  // namespace

std::string LookupPlan::make_sort_bound(std::string_view entry_key, bool is_unique) const {
  std::string bytes = absl::HexStringToBytes(messages::decode_entry_id(entry_key).value_or(""));
  bytes.erase(0, messages::entry_hash_bytes + order.value().fixed_bytes);
  if (!is_unique) bytes.resize(bytes.size() - std::min(bytes.size(), messages::entry_hash_bytes));
  if (order.value().is_descending) {
    for (char& byte : bytes) byte = static_cast<char>(~byte);
  }
  return bytes;
}

std::optional<LookupPlan> plan_lookup(const query::IndexSpecification& index,
                                      const MatchNode& filter, const query::Sort& sort) {
  const std::optional<ValueBounds> first_values =
      find_first_values(filter, index.fields.front().path);
  if (!first_values || first_values->get_points().size() > max_interval_count) return std::nullopt;
  if (!index.partial_filter.empty()) {
    const Result<MatchNode> partial_filter =
        query::parse_filter_for_planning(document::DocumentView(index.partial_filter));
    if (!partial_filter.ok() || !query::implies(filter, *partial_filter)) return std::nullopt;
  }
  const std::span<const std::string> points = first_values->get_points();
  LookupPlan plan{.bounded_field_count = 1};
  // The encodings of the later fields that have one value, and the size before each.
  std::string prefix;
  std::vector<std::size_t> fixed_bytes(1);
  std::vector<document::KeyInterval> suffixes(1);
  for (const query::IndexField& field : std::span(index.fields).subspan(1)) {
    const ValueBounds values = find_later_values(filter, field);
    if (values.is_unbounded() ||
        prefix.size() + values.count_bytes() > messages::max_later_field_bytes)
      break;
    if (values.are_points() && values.get_points().size() == 1) {
      fixed_bytes.push_back(prefix.append(values.get_points().front()).size());
      ++plan.bounded_field_count;
      continue;
    }
    std::vector<document::KeyInterval> intervals = values.get_intervals();
    if (intervals.empty() || intervals.size() * points.size() > max_interval_count) break;
    suffixes = std::move(intervals);
    ++plan.bounded_field_count;
    break;
  }
  plan.has_points = index.is_unique && fixed_bytes.size() == index.fields.size();
  for (const std::string& point : points) {
    const std::string start = messages::hash_entry_part(point) + prefix;
    for (const auto& [min, max] : suffixes) {
      // A document's hash can follow the prefix that `max` extends, and can begin with the byte of
      // key_space_max.
      const bool is_open = max.ends_with(document::key_space_max);
      plan.intervals.push_back(
          {messages::encode_entry_key(start + min),
           messages::encode_entry_key(
               start + max + std::string(is_open ? messages::entry_hash_bytes : 0, '\xff'))});
    }
  }
  document::normalize_intervals(plan.intervals);
  if (plan.intervals.empty()) return std::nullopt;
  if (points.size() == 1) plan.order = find_order(index, sort, fixed_bytes);
  return plan;
}

}  // namespace waybill::router
