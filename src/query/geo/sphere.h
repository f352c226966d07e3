#pragma once

// Relations on the unit sphere. Distances are in radians. A polygon includes its boundary.

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "query/geo/area.h"

namespace waybill::query::geo {

// MongoDB's value.
inline constexpr double earth_radius_meters = 6'378'100;

double compute_distance(Point left, Point right);

// A geometry in the form that relations need. They require a live WorkBudget. If they exceed its
// match steps, they end early with a meaningless result, as they have for an invalid shape.
class Shape {
 public:
  // Takes linear time. Requires points on the sphere. Returns nullopt for some invalid geometries.
  static std::optional<Shape> create(const Geometry& geometry);

  bool is_valid() const;
  // Returns boxes that together contain the shape.
  std::vector<Box> list_boxes() const;

  bool intersects(const Shape& other) const;
  // True if each part is within one polygon of `other`.
  bool is_within_polygons(const Shape& other) const;
  // These take linear time, and never end early.
  bool is_within_circle(Point center, double radius) const;
  double compute_distance(Point point) const;

 private:
  bool has_part(const auto& predicate) const;

  absl::InlinedVector<Vertex, 1> points_;
  std::vector<EdgeSet> lines_;
  std::vector<Area> areas_;
};

// Returns the shape of `geometry`, or an error if that is not valid.
Result<Shape> make_valid_shape(const Geometry& geometry);

}  // namespace waybill::query::geo
