#pragma once

// Geometry on the unit sphere, by Boost.Geometry. Distances are in radians, and every point must be
// on the sphere. A polygon includes its boundary.

#include <span>
#include <vector>

#include "query/geo/geometry.h"

namespace waybill::query::geo {

// MongoDB's value.
inline constexpr double earth_radius_meters = 6'378'100;

bool are_antipodal(Point left, Point right);
// Orients each ring so that it encloses its smaller side. Returns false if the polygon is invalid.
bool normalize_polygon(Polygon& polygon);

// From `point` to the nearest point of `geometry`.
double compute_distance(Point point, const Geometry& geometry);
bool intersects(const Geometry& left, const Geometry& right);
// True if each part of `geometry` is within one of `polygons`.
bool is_within_polygons(const Geometry& geometry, std::span<const Polygon> polygons);
bool is_within_circle(const Geometry& geometry, Point center, double radius);

// These return boxes that together contain their argument. None crosses the 180th meridian.
std::vector<Box> enclose_circle(Point center, double radius);
std::vector<Box> enclose_geometry(const Geometry& geometry);

}  // namespace waybill::query::geo
