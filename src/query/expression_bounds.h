#pragma once

// The comparisons of fields with constants that an $expr requires, which indexes and shard keys can
// serve.

#include <string>
#include <string_view>
#include <vector>

#include "query/expression/expression.h"
#include "query/value_bounds.h"

namespace waybill::query {

struct FieldComparison {
  std::string_view path;
  // Of the field with `constant`, in the order of expressions, which compares values of any types.
  MatchKind kind = MatchKind::equal;
  ValueView constant;
  Collation collation;

  // Returns a superset of the field's values in the documents without an array on `path`.
  ValueBounds find_bounds(Collation key_collation) const;
};

// Returns comparisons that hold whenever `condition` is true. They point into it.
std::vector<FieldComparison> list_field_comparisons(const Expression& condition);

// Returns `filter` with an ordinary equality for each that its $expr conjuncts require. The result
// matches the same documents.
std::string add_implied_equalities(DocumentView filter, const QueryContext& context);

}  // namespace waybill::query
