#pragma once

// Boxes of longitudes and latitudes, of which none crosses the 180th meridian.

#include <vector>

#include "query/geo/geometry.h"

namespace waybill::query::geo {

// Appends boxes that contain `box` and its rounding errors. Its longitudes can be beyond the 180th
// meridian. Stored cells depend on the result.
void add_boxes(const Box& box, std::vector<Box>& boxes);

// `radius` is in radians.
std::vector<Box> enclose_circle(Point center, double radius);

}  // namespace waybill::query::geo
