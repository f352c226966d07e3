#pragma once

// The values of index fields that are computed from a document, such as the cells of a geometry.

#include <vector>

#include "query/index_specification.h"
#include "query/value_bounds.h"

namespace waybill::shard {

// Requires field.is_derived(). Returns none if the document has nothing to index.
Result<std::vector<document::Value>> derive_values(const query::IndexSpecification& index,
                                                   const query::IndexField& field,
                                                   document::DocumentView document);

// Returns the values of which every match of `predicate` has one. They are unbounded unless it is a
// predicate that `field` serves.
query::ValueBounds find_derived_bounds(const query::IndexField& field,
                                       const query::MatchNode& predicate);

// Fails if `filter` has an operator that requires an index which is not among `indexes`.
Status check_required_indexes(const query::MatchNode& filter,
                              std::span<const query::IndexSpecification> indexes);

}  // namespace waybill::shard
