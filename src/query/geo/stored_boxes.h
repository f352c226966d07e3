#pragma once

// What the entries of 2dsphere indexes depend on, as release 0.3.0 computes it with Boost.Geometry.
// An entry is found again by computing it again, so these results must never change. They are wrong
// for some shapes, but never by enough to leave a part outside its cells.

#include <vector>

#include "query/geo/geometry.h"

namespace waybill::query::geo {

// Returns the boxes around the lines and polygons. Takes linear time, and accepts invalid polygons.
std::vector<Box> list_stored_boxes(const Geometry& geometry);

// False if release 0.3.0 cannot compute the entries of `polygon`. Can take quadratic time.
bool is_valid_in_release_0_3(Polygon polygon);

}  // namespace waybill::query::geo
