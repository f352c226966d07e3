#pragma once

#include "query/geo/area.h"

namespace waybill::query::geo {

// True if no edges cross or overlap, no ring touches itself, and the holes are inside the first
// ring and outside each other. As in MongoDB, a hole can share only one vertex with the first ring.
// Takes O(n log n) time for n vertices.
bool is_valid_area(const Area& area);

}  // namespace waybill::query::geo
