#pragma once

// The values of index fields that are computed from a document, such as the cells of a geometry.

#include <vector>

#include "base/cluster_version.h"
#include "query/index_specification.h"
#include "query/value_bounds.h"

namespace waybill::shard {

// Charges an attempt on the loop thread for computing keys from `byte_count` bytes of text or of a
// geometry. Fails if that attempt has to be repeated in the background.
Status charge_key_derivation(std::size_t byte_count);

// Fails if a geometry that `index` takes from `document` is invalid, unless the geometries are
// those of `indexed_document`. Only new entries are checked: release 0.3.0 has indexed some invalid
// polygons, and their documents must remain possible to move, restore, update and delete.
// A restore therefore checks only that every node of `cluster_version` can maintain the entries.
Status check_geometries(const query::IndexSpecification& index, ClusterVersion cluster_version,
                        document::DocumentView document,
                        document::DocumentView indexed_document = {}, bool is_restore = false);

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
