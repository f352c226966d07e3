#pragma once

#include <vector>

#include "query/geo/geometry.h"

namespace waybill::query::geo {

// GeoJSON draws a polar cap or a belt as a ring that runs along the 180th meridian in both
// directions. Returns the loops that remain without those edges, or none if they are ambiguous.
std::vector<Ring> cancel_seam(const Ring& ring);

}  // namespace waybill::query::geo
