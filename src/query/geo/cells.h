#pragma once

// The keys of geospatial indexes: the cells of a quadtree over the square [-180, 180] x [-180,
// 180], whose outer cells extend without end. A cell's identifier is the middle of those of its
// descendants, which are consecutive. These are stored.

#include <cstdint>
#include <span>
#include <vector>

#include "query/geo/geometry.h"

namespace waybill::query::geo {

// The identifiers in [first, end).
struct CellRange {
  std::int64_t first = 0;
  std::int64_t end = 0;
};

// Returns a few cells that together contain `geometry`, sorted and distinct. A point has one.
std::vector<std::int64_t> list_cells(const Geometry& geometry);

// Returns ranges with a result of list_cells for every geometry that meets one of `boxes`.
std::vector<CellRange> list_cell_ranges(std::span<const Box> boxes);

}  // namespace waybill::query::geo
