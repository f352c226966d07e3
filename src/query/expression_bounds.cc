#include "query/expression_bounds.h"

#include "document/builder.h"
#include "document/compare.h"
#include "query/expression/operator.h"
#include "query/name_table.h"

namespace waybill::query {
namespace {

using Kind = Expression::Kind;

// The kind of each comparison, and its kind after an exchange of the operands.
constexpr auto comparison_kinds = make_name_table<std::pair<MatchKind, MatchKind>>({
    {"$eq", {MatchKind::equal, MatchKind::equal}},
    {"$lt", {MatchKind::less, MatchKind::greater}},
    {"$lte", {MatchKind::less_or_equal, MatchKind::greater_or_equal}},
    {"$gt", {MatchKind::greater, MatchKind::less}},
    {"$gte", {MatchKind::greater_or_equal, MatchKind::less_or_equal}},
});

// A constant that is larger cannot equal a key, and the filter would grow by its size.
constexpr std::size_t max_implied_bytes = 16 * kibibyte;

void add_comparisons(const Expression& condition, std::vector<FieldComparison>& comparisons) {
  if (condition.kind != Kind::call) return;
  if (condition.definition->name == "$and") {
    for (const Expression& child : condition.children) add_comparisons(child, comparisons);
    return;
  }
  const auto* const kinds = find_by_name(comparison_kinds, condition.definition->name);
  if (kinds == nullptr) return;
  const bool is_exchanged = condition.children[0].kind == Kind::constant;
  const Expression& field = condition.children[is_exchanged ? 1 : 0];
  const Expression& constant = condition.children[is_exchanged ? 0 : 1];
  if (field.kind != Kind::field_path || field.path.empty() || constant.kind != Kind::constant)
    return;
  // Keys and filters treat an absent field as null, and expressions as less than null.
  const ValueView value = constant.constant;
  if (value.is_missing() || value.type() == BsonType::undefined || value.is_array()) return;
  comparisons.push_back(
      {field.path, is_exchanged ? kinds->second : kinds->first, value, condition.collation});
}

}  // namespace

ValueBounds FieldComparison::find_bounds(Collation key_collation) const {
  if (collation != key_collation && Collation::affects_value(constant)) return {};
  const std::string key = document::encode_key(constant, key_collation);
  if (kind == MatchKind::equal) return ValueBounds::from_points({key});
  // The key of an absent field can be on the other side of these.
  if (constant.is_null() || constant.type() == BsonType::min_key) return {};
  const bool is_inclusive = kind == MatchKind::less_or_equal || kind == MatchKind::greater_or_equal;
  const std::string successor = get_prefix_successor(key);
  if (kind == MatchKind::less || kind == MatchKind::less_or_equal)
    return ValueBounds::from_intervals({{.max = is_inclusive ? successor : key}});
  return ValueBounds::from_intervals({{.min = is_inclusive ? key : successor}});
}

std::vector<FieldComparison> list_field_comparisons(const Expression& condition) {
  std::vector<FieldComparison> comparisons;
  add_comparisons(condition, comparisons);
  return comparisons;
}

std::string add_implied_equalities(DocumentView filter, const QueryContext& context) {
  const Result<MatchNode> root = parse_filter(filter, {&context});
  if (!root.ok()) return std::string(filter.bytes());
  document::Builder extended;
  extended.begin_array("$and");
  const std::size_t empty_size = extended.size();
  for (const MatchNode& predicate : get_conjuncts(*root)) {
    if (predicate.kind != MatchKind::expression) continue;
    for (const auto& [path, kind, constant, collation] :
         list_field_comparisons(*predicate.operands->expression)) {
      if (kind != MatchKind::equal ||
          extended.size() + constant.payload().size() > max_implied_bytes) {
        continue;
      }
      extended.begin_document("").begin_document(path).append_value("$eq", constant);
      extended.end_nested().end_nested();
    }
  }
  if (extended.size() == empty_size) return std::string(filter.bytes());
  return extended.append_document("", filter).end_nested().finish();
}

}  // namespace waybill::query
