#include "query/geo/region.h"

#include <algorithm>
#include <cmath>

#include "document/json.h"
#include "document/path.h"
#include "query/geo/sphere.h"
#include "query/work_budget.h"

namespace waybill::query::geo {
namespace {

constexpr std::size_t steps_per_vertex = 8;

Error make_shape_error(const Field& shape, std::string_view requirement) {
  return make_error(ErrorCode::bad_value, "{} requires {}, found {}", shape.name, requirement,
                    document::format_value(shape.value));
}

bool contains_point(const Box& box, Point point) {
  return point.x >= box.min.x && point.x <= box.max.x && point.y >= box.min.y &&
         point.y <= box.max.y;
}

// The boundary is inside. If edges cross, so is each point whose ray crosses an odd number of them.
bool is_in_planar_polygon(Point point, std::span<const Point> corners) {
  bool is_inside = false;
  Point start = corners.back();
  for (const Point end : corners) {
    const double side =
        (end.x - start.x) * (point.y - start.y) - (end.y - start.y) * (point.x - start.x);
    const Box box{{std::min(start.x, end.x), std::min(start.y, end.y)},
                  {std::max(start.x, end.x), std::max(start.y, end.y)}};
    if (side == 0 && contains_point(box, point)) return true;
    if ((start.y > point.y) != (end.y > point.y) && (side > 0) == (end.y > start.y))
      is_inside = !is_inside;
    start = end;
  }
  return is_inside;
}

}  // namespace

Result<Region> Region::parse(const Field& condition) {
  Field shape;
  for (const Field& field :
       condition.value.is_document() ? condition.value.as_document() : DocumentView()) {
    // MongoDB ignores it too: every document is returned once.
    if (field.name == "$uniqueDocs") continue;
    if (!shape.name.empty()) return make_shape_error(condition, "only one shape");
    shape = field;
  }
  Region region;
  const bool is_intersection = condition.name == "$geoIntersects";
  if (shape.name == "$geometry") {
    RETURN_IF_ERROR(region.parse_geometry(shape.value));
    if (!is_intersection && region.geometry_.polygons.empty())
      return make_shape_error(condition, "a polygon");
    region.kind_ = is_intersection ? Kind::intersection : Kind::polygons;
  } else if (is_intersection) {
    return make_shape_error(condition, "$geometry");
  } else if (shape.name == "$center" || shape.name == "$centerSphere") {
    RETURN_IF_ERROR(region.parse_circle(shape));
  } else if (shape.name == "$box" || shape.name == "$polygon") {
    RETURN_IF_ERROR(region.parse_planar_shape(shape));
  } else {
    return make_shape_error(condition, "$geometry, $box, $polygon, $center or $centerSphere");
  }
  region.vertex_count_ = region.geometry_.count_vertices();
  return region;
}

Status Region::parse_geometry(ValueView operand) {
  ASSIGN_OR_RETURN(geometry_, Geometry::parse(operand));
  if (geometry_.is_legacy && !geometry_.points.front().is_on_sphere())
    return make_shape_error({"$geometry", operand}, "a longitude and a latitude");
  boxes_ = enclose_geometry(geometry_);
  return {};
}

Status Region::parse_circle(const Field& shape) {
  const DocumentView parts =
      shape.value.is_container() ? shape.value.as_document() : DocumentView();
  if (parts.count_fields() != 2) return make_shape_error(shape, "a center and a radius");
  auto part = parts.begin();
  ASSIGN_OR_RETURN(const Point center, parse_legacy_point(part->value));
  const ValueView radius = (++part)->value;
  if (!radius.is_number() || !(radius.to_double() >= 0))
    return make_shape_error(shape, "a non-negative radius");
  geometry_.points = {center};
  radius_ = radius.to_double();
  if (shape.name == "$center") {
    kind_ = Kind::circle;
    const double extent = radius_ * (1 + 1e-12) + 1e-12;
    boxes_ = {{{center.x - extent, center.y - extent}, {center.x + extent, center.y + extent}}};
    return {};
  }
  if (!center.is_on_sphere()) return make_shape_error(shape, "a longitude and a latitude");
  kind_ = Kind::spherical_circle;
  boxes_ = enclose_circle(center, radius_);
  return {};
}

Status Region::parse_planar_shape(const Field& shape) {
  kind_ = shape.name == "$box" ? Kind::box : Kind::polygon;
  auto& corners = geometry_.points;
  for (const Field& corner :
       shape.value.is_container() ? shape.value.as_document() : DocumentView()) {
    if (kind_ == Kind::box && corners.size() == 2) break;
    ASSIGN_OR_RETURN(corners.emplace_back(), parse_legacy_point(corner.value));
  }
  if (corners.size() < (kind_ == Kind::box ? 2 : 3) || corners.size() > max_vertex_count)
    return make_shape_error(
        shape, kind_ == Kind::box ? "two points" : fmt::format("3 to {} points", max_vertex_count));
  const auto [west, east] = std::ranges::minmax(corners, {}, &Point::x);
  const auto [south, north] = std::ranges::minmax(corners, {}, &Point::y);
  boxes_ = {{{west.x, south.y}, {east.x, north.y}}};
  return {};
}

bool Region::contains_planar_point(Point point) const {
  if (kind_ == Kind::polygon) return is_in_planar_polygon(point, geometry_.points);
  const Point center = geometry_.points.front();
  return kind_ == Kind::box || std::hypot(point.x - center.x, point.y - center.y) <= radius_;
}

bool Region::matches(ValueView value) const {
  if (!value.is_container()) return false;
  const Result<Geometry> geometry = Geometry::parse(value);
  if (!geometry.ok()) return false;
  if (geometry->is_point()) {
    const auto contains = [&](const Box& box) {
      return contains_point(box, geometry->points.front());
    };
    if (!WorkBudget::charge_match_steps(boxes_.size()).ok() ||
        std::ranges::none_of(boxes_, contains))
      return false;
  }
  // The parts of two geometries are compared pair by pair.
  const std::size_t part_count =
      geometry->points.size() + geometry->lines.size() + geometry->polygons.size();
  if (!WorkBudget::charge_match_steps(steps_per_vertex *
                                      (vertex_count_ * part_count + geometry->count_vertices()))
           .ok())
    return false;
  if (kind_ >= Kind::box)
    return geometry->is_point() && contains_planar_point(geometry->points.front());
  if (geometry->is_legacy && !geometry->points.front().is_on_sphere()) return false;
  if (kind_ == Kind::intersection) return intersects(*geometry, geometry_);
  if (kind_ == Kind::polygons) return is_within_polygons(*geometry, geometry_.polygons);
  return is_within_circle(*geometry, geometry_.points.front(), radius_);
}

}  // namespace waybill::query::geo
