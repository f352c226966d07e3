#include "query/geo/stored_boxes.h"

#include <algorithm>
#include <boost/geometry.hpp>
#include <boost/geometry/geometries/register/linestring.hpp>
#include <boost/geometry/geometries/register/point.hpp>
#include <boost/geometry/geometries/register/ring.hpp>
#include <cmath>
#include <span>

#include "query/geo/boxes.h"
#include "query/geo/vector.h"

BOOST_GEOMETRY_REGISTER_POINT_2D(waybill::query::geo::Point, double,
                                 cs::spherical_equatorial<degree>, x, y)
BOOST_GEOMETRY_REGISTER_LINESTRING(waybill::query::geo::Line)
BOOST_GEOMETRY_REGISTER_RING(waybill::query::geo::Ring)

// NOLINTBEGIN(readability-identifier-naming): Boost's names.
namespace boost::geometry::traits {

using waybill::query::geo::Polygon;
using waybill::query::geo::Ring;

template <>
struct tag<Polygon> {
  using type = polygon_tag;
};
template <>
struct ring_const_type<Polygon> {
  using type = const Ring&;
};
template <>
struct ring_mutable_type<Polygon> {
  using type = Ring&;
};
template <>
struct interior_const_type<Polygon> {
  using type = const std::vector<Ring>&;
};
template <>
struct interior_mutable_type<Polygon> {
  using type = std::vector<Ring>&;
};
template <>
struct exterior_ring<Polygon> {
  static auto& get(auto& polygon) { return polygon.exterior; }
};
template <>
struct interior_rings<Polygon> {
  static auto& get(auto& polygon) { return polygon.holes; }
};

}  // namespace boost::geometry::traits
// NOLINTEND(readability-identifier-naming)

namespace waybill::query::geo {
namespace {

namespace bg = boost::geometry;

using Envelope = bg::model::box<Point>;

bool has_pole(std::span<const Point> vertices) {
  return std::ranges::any_of(vertices, [](Point vertex) { return std::abs(vertex.y) == 90; });
}

// Turns the sphere so that the middle of some vertices has the longitude and the latitude 0. A
// vertex at a pole comes to the equator, which the first step alone does not ensure.
class Rotation {
 public:
  explicit Rotation(std::span<const Point> vertices) : swaps_axes_(has_pole(vertices)) {
    Vector sum{};
    for (const Point vertex : vertices) sum = sum + make_unit_vector(vertex);
    middle_ = make_point(sum);
  }

  Point rotate(Point point) const {
    const Vector vector = make_unit_vector({point.x - middle_.x, point.y});
    const double sine = std::sin(middle_.y * radians_per_degree);
    const double cosine = std::cos(middle_.y * radians_per_degree);
    const Vector centered{vector.x * cosine + vector.z * sine, vector.y,
                          vector.z * cosine - vector.x * sine};
    return make_point(swaps_axes_ ? Vector{centered.x, centered.z, -centered.y} : centered);
  }
  Ring rotate(Ring ring) const {
    for (Point& vertex : ring) vertex = rotate(vertex);
    return ring;
  }
  Polygon rotate(const Polygon& polygon) const {
    Polygon result{rotate(polygon.exterior)};
    for (const Ring& hole : polygon.holes) result.holes.push_back(rotate(hole));
    return result;
  }

 private:
  static Point make_point(Vector vector) {
    return {std::atan2(vector.y, vector.x) / radians_per_degree,
            std::atan2(vector.z, std::hypot(vector.x, vector.y)) / radians_per_degree};
  }

  Point middle_;
  bool swaps_axes_;
};

// Boost gives wrong answers for shapes that surround or pass a pole, which have such longitudes,
// and for those with a vertex at a pole, which has every longitude.
bool is_wide(std::span<const Point> vertices) {
  constexpr double max_longitude_difference = 45;
  if (vertices.size() > 1 && has_pole(vertices)) return true;
  return std::ranges::any_of(vertices, [&](Point vertex) {
    return std::abs(std::remainder(vertex.x - vertices.front().x, 360)) > max_longitude_difference;
  });
}

void orient_ring(Ring& ring, const Rotation& rotation, bool is_hole) {
  if ((bg::area(rotation.rotate(ring)) < 0) != is_hole) std::ranges::reverse(ring);
}

Envelope compute_envelope(Ring ring) {
  orient_ring(ring, Rotation(ring), /*is_hole=*/false);
  auto envelope = bg::return_envelope<Envelope>(Line{ring});
  if (!is_wide(ring)) return envelope;
  const Rotation rotation(ring);
  const Ring rotated = rotation.rotate(ring);
  if (bg::covered_by(rotation.rotate(Point{0, 90}), rotated)) envelope.max_corner().y = 90;
  if (bg::covered_by(rotation.rotate(Point{0, -90}), rotated)) envelope.min_corner().y = -90;
  return envelope;
}

}  // namespace

std::vector<Box> list_stored_boxes(const Geometry& geometry) {
  std::vector<Box> boxes;
  const auto add_envelope = [&](const Envelope& envelope) {
    add_boxes({envelope.min_corner(), envelope.max_corner()}, boxes);
  };
  for (const Line& line : geometry.lines) add_envelope(bg::return_envelope<Envelope>(line));
  for (const Polygon& polygon : geometry.polygons) add_envelope(compute_envelope(polygon.exterior));
  return boxes;
}

bool is_valid_in_release_0_3(Polygon polygon) {
  const Rotation rotation(polygon.exterior);
  orient_ring(polygon.exterior, rotation, /*is_hole=*/false);
  for (Ring& hole : polygon.holes) orient_ring(hole, rotation, /*is_hole=*/true);
  return bg::is_valid(is_wide(polygon.exterior) ? rotation.rotate(polygon) : polygon);
}

}  // namespace waybill::query::geo
