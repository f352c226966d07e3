#pragma once

// Exact predicates on points of the sphere. An edge is the shorter arc between two points that are
// neither equal nor antipodal, and includes both. Left is as seen from outside the sphere.

#include "query/geo/geometry.h"
#include "query/geo/vector.h"

namespace waybill::query::geo {

// The only step that rounds, by about a nanometer. The result is (cos x, sin x, tan y) and not a
// unit vector, so the points of one meridian are exactly on one great circle, as are those of the
// equator. Every argument below is such a result, or consists of multiples of 2^-62 in [-1, 1].
Vector make_direction(Point point);

// Returns 1 if `point` is left of the great circle from `start` to `end`, -1 if right, and else 0.
int get_side(const Vector& start, const Vector& end, const Vector& point);

bool are_same_point(const Vector& left, const Vector& right);
bool is_on_edge(const Vector& point, const Vector& start, const Vector& end);

bool edges_meet(const Vector& first_start, const Vector& first_end, const Vector& second_start,
                const Vector& second_end);
// True if the edges have exactly one common point, which is an end of neither.
bool edges_cross(const Vector& first_start, const Vector& first_end, const Vector& second_start,
                 const Vector& second_end);
// The same, except that an end of the second edge on the first counts as left of it. So the number
// of such crossings of a ring is odd if the ring separates the ends of the first edge.
bool crosses_ray(const Vector& ray_start, const Vector& ray_end, const Vector& start,
                 const Vector& end);

// The first points of the edge from `start` to `end`.
struct Departure {
  const Vector& start;
  const Vector& end;
  // Instead, the points immediately left of those.
  bool is_left_side = false;

  // These are true for points on the edges too. The first requires `start` on the given edge.
  bool is_left_of_edge(const Vector& edge_start, const Vector& edge_end) const;
  // Of the path from `previous` through `start` to `next`.
  bool is_left_of_corner(const Vector& previous, const Vector& next) const;
};

}  // namespace waybill::query::geo
