#pragma once

#include <optional>
#include <span>
#include <vector>

#include "query/geo/edge_set.h"

namespace waybill::query::geo {

// Omits each vertex that is the same point as its predecessor. Returns nullopt if one is its
// antipode.
std::optional<EdgeSet::Path> make_path(std::span<const Point> points);

// A polygon on the sphere: the smaller side of its first ring without those of the others.
struct Area {
  // Takes linear time, and does not check for crossings; see is_valid_area. Returns nullopt if a
  // ring is malformed.
  static std::optional<Area> create(const Polygon& polygon);

  // These include the boundary, and require a live WorkBudget.
  bool contains_point(const Vertex& point) const;
  // True if the area contains the points immediately left of the start of the edge.
  bool contains_left_side(const Vertex& start, const Vertex& end) const;
  // Requires contains_point(start). True if the edge, or the points immediately left of it, are not
  // all in the area.
  bool has_exit(const Vertex& start, const Vertex& end, bool is_left_side) const;

  // Closed paths with the area on their left.
  EdgeSet boundary;
  // Of each path. A ring that runs both ways along the 180th meridian can have several.
  std::vector<std::uint32_t> ring_indexes;
  // A random point, which is on no great circle through two vertices.
  Vertex reference;
  // 1 if the first ring encloses `reference`, less 1 for each other ring that does.
  int reference_winding = 0;
};

}  // namespace waybill::query::geo
