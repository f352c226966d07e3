#pragma once

#include <cstdint>
#include <vector>

#include "query/geo/sphere.h"

namespace waybill::query::geo {

// The condition of $geoWithin or $geoIntersects.
class Region {
 public:
  static Result<Region> parse(const Field& condition);

  // False for a value that is not a valid geometry. Charges match steps.
  bool matches(ValueView value) const;
  // Every match meets one of these.
  const std::vector<Box>& get_boxes() const { return boxes_; }

 private:
  enum class Kind : std::uint8_t {
    // On the sphere.
    intersection,
    polygons,
    spherical_circle,
    // In the plane. These contain only points.
    box,
    circle,
    polygon,
  };

  Status parse_geometry(ValueView operand);
  Status parse_planar_shape(const Field& shape);
  Status parse_circle(const Field& shape);
  bool contains_planar_point(Point point) const;
  bool matches_shape(const Shape& shape) const;

  Kind kind_ = Kind::intersection;
  // Of $geometry.
  Shape shape_;
  // The center of a circle, or the corners of a planar shape.
  std::vector<Point> points_;
  double radius_ = 0;
  std::vector<Box> boxes_;
};

}  // namespace waybill::query::geo
