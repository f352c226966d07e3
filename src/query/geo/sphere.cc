#include "query/geo/sphere.h"

#include <algorithm>
#include <boost/geometry.hpp>
#include <boost/geometry/geometries/register/linestring.hpp>
#include <boost/geometry/geometries/register/point.hpp>
#include <boost/geometry/geometries/register/ring.hpp>
#include <cmath>
#include <concepts>
#include <numbers>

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

using std::numbers::pi;
constexpr double radians_per_degree = pi / 180;
// In degrees; about a millimeter. It exceeds the rounding errors of every box.
constexpr double box_margin = 1e-8;

bool has_part(const Geometry& geometry, const auto& predicate) {
  return std::ranges::any_of(geometry.points, predicate) ||
         std::ranges::any_of(geometry.lines, predicate) ||
         std::ranges::any_of(geometry.polygons, predicate);
}

Point find_antipode(Point point) { return {point.x > 0 ? point.x - 180 : point.x + 180, -point.y}; }

std::span<const Point> get_outline(const Point& point) { return {&point, 1}; }
std::span<const Point> get_outline(const std::vector<Point>& vertices) { return vertices; }
std::span<const Point> get_outline(const Polygon& polygon) { return polygon.exterior; }

bool has_pole(std::span<const Point> vertices) {
  return std::ranges::any_of(vertices, [](Point vertex) { return std::abs(vertex.y) == 90; });
}

// Turns the sphere so that the middle of some vertices has the longitude and the latitude 0. A
// vertex at a pole comes to the equator, which the first step alone does not ensure.
class Rotation {
 public:
  explicit Rotation(std::span<const Point> vertices) : swaps_axes_(has_pole(vertices)) {
    Vector sum{};
    for (const Point vertex : vertices) {
      const Vector vector = make_vector(vertex);
      sum = {sum.x + vector.x, sum.y + vector.y, sum.z + vector.z};
    }
    middle_ = make_point(sum);
  }

  Point rotate(Point point) const {
    const Vector vector = make_vector({point.x - middle_.x, point.y});
    const double sine = std::sin(middle_.y * radians_per_degree);
    const double cosine = std::cos(middle_.y * radians_per_degree);
    const Vector centered{vector.x * cosine + vector.z * sine, vector.y,
                          vector.z * cosine - vector.x * sine};
    return make_point(swaps_axes_ ? Vector{centered.x, centered.z, -centered.y} : centered);
  }
  template <std::derived_from<std::vector<Point>> Vertices>
  Vertices rotate(Vertices vertices) const {
    for (Point& vertex : vertices) vertex = rotate(vertex);
    return vertices;
  }
  Polygon rotate(const Polygon& polygon) const {
    Polygon result{rotate(polygon.exterior)};
    for (const Ring& hole : polygon.holes) result.holes.push_back(rotate(hole));
    return result;
  }

 private:
  struct Vector {
    double x;
    double y;
    double z;
  };

  static Vector make_vector(Point point) {
    const double longitude = point.x * radians_per_degree;
    const double latitude = point.y * radians_per_degree;
    return {std::cos(latitude) * std::cos(longitude), std::cos(latitude) * std::sin(longitude),
            std::sin(latitude)};
  }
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

// Returns `relate(left, right)`, after a rotation away from the poles if one is wide. Other shapes
// keep their exact coordinates, so that a point on an edge stays there.
auto relate_parts(const auto& left, const auto& right, const auto& relate) {
  const bool is_right_wide = is_wide(get_outline(right));
  if (!is_right_wide && !is_wide(get_outline(left))) return relate(left, right);
  const Rotation rotation(is_right_wide ? get_outline(right) : get_outline(left));
  return relate(rotation.rotate(left), rotation.rotate(right));
}

bool is_covered(const auto& part, const auto& area) {
  return relate_parts(
      part, area, [](const auto& left, const auto& right) { return bg::covered_by(left, right); });
}

// `west` and `east` can be beyond the 180th meridian.
void add_boxes(double west, double south, double east, double north, std::vector<Box>& boxes) {
  west -= box_margin;
  east += box_margin;
  south -= box_margin;
  north += box_margin;
  // A pole has every longitude.
  if (east - west >= 360 || south <= -90 || north >= 90)
    return boxes.push_back({{-180, south}, {180, north}});
  boxes.push_back({{std::max(west, -180.0), south}, {std::min(east, 180.0), north}});
  if (west < -180) boxes.push_back({{west + 360, south}, {180, north}});
  if (east > 180) boxes.push_back({{-180, south}, {east - 360, north}});
}

bg::model::box<Point> compute_envelope(const std::vector<Point>& vertices) {
  return bg::return_envelope<bg::model::box<Point>>(Line{vertices});
}

void add_boxes(const bg::model::box<Point>& box, std::vector<Box>& boxes) {
  add_boxes(box.min_corner().x, box.min_corner().y, box.max_corner().x, box.max_corner().y, boxes);
}

}  // namespace

bool are_antipodal(Point left, Point right) {
  return left.y == -right.y && (std::abs(left.y) == 90 || std::abs(left.x - right.x) == 180);
}

bool normalize_polygon(Polygon& polygon) {
  const Rotation rotation(polygon.exterior);
  const auto orient_ring = [&](Ring& ring, bool is_hole) {
    if ((bg::area(rotation.rotate(ring)) < 0) != is_hole) std::ranges::reverse(ring);
  };
  orient_ring(polygon.exterior, false);
  for (Ring& hole : polygon.holes) orient_ring(hole, true);
  return bg::is_valid(is_wide(polygon.exterior) ? rotation.rotate(polygon) : polygon);
}

double compute_distance(Point point, const Geometry& geometry) {
  double distance = pi;
  has_part(geometry, [&](const auto& part) {
    distance = std::min<double>(distance,
                                relate_parts(point, part, [](const auto& left, const auto& right) {
                                  return bg::distance(left, right);
                                }));
    return distance == 0;
  });
  return distance;
}

bool intersects(const Geometry& left, const Geometry& right) {
  return has_part(left, [&](const auto& left_part) {
    return has_part(right, [&](const auto& right_part) {
      return relate_parts(left_part, right_part, [](const auto& first, const auto& second) {
        return bg::intersects(first, second);
      });
    });
  });
}

bool is_within_polygons(const Geometry& geometry, std::span<const Polygon> polygons) {
  return !has_part(geometry, [&](const auto& part) {
    return std::ranges::none_of(polygons,
                                [&](const Polygon& polygon) { return is_covered(part, polygon); });
  });
}

bool is_within_circle(const Geometry& geometry, Point center, double radius) {
  if (radius > pi / 2) return compute_distance(find_antipode(center), geometry) >= pi - radius;
  // The circle is convex, so its vertices decide for an edge.
  const auto are_within = [&](std::span<const Point> points) {
    return std::ranges::all_of(points,
                               [&](Point point) { return bg::distance(center, point) <= radius; });
  };
  return are_within(geometry.points) && std::ranges::all_of(geometry.lines, are_within) &&
         std::ranges::all_of(geometry.polygons, are_within, &Polygon::exterior);
}

std::vector<Box> enclose_circle(Point center, double radius) {
  const double height = std::min(radius, pi) / radians_per_degree;
  const double sine = std::sin(std::min(radius, pi / 2)) / std::cos(center.y * radians_per_degree);
  const double width = sine < 1 ? std::asin(sine) / radians_per_degree : 180;
  std::vector<Box> boxes;
  add_boxes(center.x - width, center.y - height, center.x + width, center.y + height, boxes);
  return boxes;
}

std::vector<Box> enclose_geometry(const Geometry& geometry) {
  std::vector<Box> boxes;
  for (const Point point : geometry.points) add_boxes(point.x, point.y, point.x, point.y, boxes);
  for (const Line& line : geometry.lines) add_boxes(compute_envelope(line), boxes);
  for (const Polygon& polygon : geometry.polygons) {
    bg::model::box<Point> box = compute_envelope(polygon.exterior);
    if (is_wide(polygon.exterior)) {
      if (is_covered(Point{0, 90}, polygon.exterior)) box.max_corner().y = 90;
      if (is_covered(Point{0, -90}, polygon.exterior)) box.min_corner().y = -90;
    }
    add_boxes(box, boxes);
  }
  return boxes;
}

}  // namespace waybill::query::geo
