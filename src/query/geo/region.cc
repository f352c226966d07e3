#include "query/geo/region.h"

#include <algorithm>
#include <cmath>

#include "document/json.h"
#include "document/path.h"
#include "query/geo/boxes.h"
#include "query/work_budget.h"

namespace waybill::query::geo {
namespace {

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
    region.kind_ = is_intersection ? Kind::intersection : Kind::polygons;
    RETURN_IF_ERROR(region.parse_geometry(shape.value));
  } else if (is_intersection) {
    return make_shape_error(condition, "$geometry");
  } else if (shape.name == "$center" || shape.name == "$centerSphere") {
    RETURN_IF_ERROR(region.parse_circle(shape));
  } else if (shape.name == "$box" || shape.name == "$polygon") {
    RETURN_IF_ERROR(region.parse_planar_shape(shape));
  } else {
    return make_shape_error(condition, "$geometry, $box, $polygon, $center or $centerSphere");
  }
  return region;
}

Status Region::parse_geometry(ValueView operand) {
  ASSIGN_OR_RETURN(const Geometry geometry, Geometry::parse(operand));
  if (geometry.is_legacy && !geometry.points.front().is_on_sphere())
    return make_shape_error({"$geometry", operand}, "a longitude and a latitude");
  if (kind_ == Kind::polygons && geometry.polygons.empty())
    return make_shape_error({"$geoWithin", operand}, "a polygon");
  const WorkBudget budget;
  RETURN_IF_ERROR(charge_geometry(geometry));
  ASSIGN_OR_RETURN(shape_, make_valid_shape(geometry));
  boxes_ = shape_.list_boxes();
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
  points_ = {center};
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
  std::vector<Point>& corners = points_;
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
  if (kind_ == Kind::polygon) return is_in_planar_polygon(point, points_);
  const Point center = points_.front();
  return kind_ == Kind::box || std::hypot(point.x - center.x, point.y - center.y) <= radius_;
}

bool Region::matches_shape(const Shape& shape) const {
  if (kind_ == Kind::intersection) return shape.intersects(shape_);
  if (kind_ == Kind::polygons) return shape.is_within_polygons(shape_);
  return shape.is_within_circle(points_.front(), radius_);
}

bool Region::matches(ValueView value) const {
  if (!value.is_container()) return false;
  const Result<Geometry> geometry = Geometry::parse(value);
  if (!geometry.ok() || !charge_geometry(*geometry).ok()) return false;
  if (geometry->is_point()) {
    const Point point = geometry->points.front();
    const auto contains = [&](const Box& box) { return contains_point(box, point); };
    if (!WorkBudget::charge_match_steps(boxes_.size()).ok() ||
        std::ranges::none_of(boxes_, contains))
      return false;
    if (kind_ >= Kind::box)
      return WorkBudget::charge_match_steps(points_.size()).ok() && contains_planar_point(point);
    if (!point.is_on_sphere()) return false;
  }
  if (kind_ >= Kind::box) return false;
  const std::optional<Shape> shape = Shape::create(*geometry);
  return shape && matches_shape(*shape) && shape->is_valid();
}

}  // namespace waybill::query::geo
