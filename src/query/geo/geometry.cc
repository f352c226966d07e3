#include "query/geo/geometry.h"

#include <algorithm>
#include <cmath>

#include "document/json.h"
#include "query/path_values.h"
#include "query/work_budget.h"

namespace waybill::query::geo {
namespace {

bool are_antipodal(Point left, Point right) {
  return left.y == -right.y && (std::abs(left.y) == 90 || std::abs(left.x - right.x) == 180);
}

Error make_geometry_error(std::string_view requirement, ValueView value) {
  return make_error(ErrorCode::bad_value, "{}, found {}", requirement,
                    document::format_value(value));
}

// Parses the first two elements.
Result<Point> parse_coordinates(ValueView value) {
  const DocumentView elements = value.is_container() ? value.as_document() : DocumentView();
  auto element = elements.begin();
  const ValueView x = element->value;
  const ValueView y = x.is_missing() ? ValueView() : (++element)->value;
  if (x.is_number() && y.is_number() && std::isfinite(x.to_double()) &&
      std::isfinite(y.to_double()))
    return Point{x.to_double(), y.to_double()};
  return make_geometry_error("a point must be two finite numbers", value);
}

Status check_reference_system(ValueView system) {
  if (system.is_missing()) return {};
  const ValueView name =
      system.is_document() ? system.as_document().get_path("properties.name") : ValueView();
  if (name.is_string() &&
      (name.as_string() == "EPSG:4326" || name.as_string() == "urn:ogc:def:crs:OGC:1.3:CRS84"))
    return {};
  return make_geometry_error("any other crs than EPSG:4326 is not supported", system);
}

class GeoJsonParser {
 public:
  Status add_object(ValueView value, bool allows_collection) {
    const DocumentView object = value.is_document() ? value.as_document() : DocumentView();
    const std::string_view type =
        object.get("type").is_string() ? object.get("type").as_string() : "";
    RETURN_IF_ERROR(check_reference_system(object.get("crs")));
    const ValueView coordinates = object.get("coordinates");
    if (type == "Point") return add_point(coordinates);
    if (type == "LineString") return add_line(coordinates);
    if (type == "Polygon") return add_polygon(coordinates);
    geometry_.is_collection = true;
    if (type == "MultiPoint") return add_each(coordinates, &GeoJsonParser::add_point);
    if (type == "MultiLineString") return add_each(coordinates, &GeoJsonParser::add_line);
    if (type == "MultiPolygon") return add_each(coordinates, &GeoJsonParser::add_polygon);
    if (type == "GeometryCollection" && allows_collection)
      return add_each(object.get("geometries"), &GeoJsonParser::add_member);
    return make_geometry_error("a geometry must have a GeoJSON type", value);
  }

  Status add_center(ValueView value) {
    const DocumentView object = value.is_document() ? value.as_document() : DocumentView();
    RETURN_IF_ERROR(check_reference_system(object.get("crs")));
    return add_point(object.get("coordinates"));
  }

  Geometry take_geometry() { return std::move(geometry_); }

 private:
  Status add_each(ValueView array, Status (GeoJsonParser::*add_element)(ValueView)) {
    if (!array.is_array() || array.as_document().empty())
      return make_geometry_error("GeoJSON requires an array with at least one element", array);
    for (const Field& element : array.as_document())
      RETURN_IF_ERROR((this->*add_element)(element.value));
    return {};
  }

  Status add_member(ValueView value) { return add_object(value, false); }

  Result<Point> parse_position(ValueView value) {
    if (++vertex_count_ > max_vertex_count)
      return make_error(ErrorCode::bad_value, "a geometry has at most {} vertices",
                        max_vertex_count);
    ASSIGN_OR_RETURN(const Point point, parse_coordinates(value));
    if (point.is_on_sphere()) return point;
    return make_geometry_error("a longitude must be in [-180, 180] and a latitude in [-90, 90]",
                               value);
  }

  Status add_point(ValueView value) {
    ASSIGN_OR_RETURN(geometry_.points.emplace_back(), parse_position(value));
    return {};
  }

  // Omits the points that repeat their predecessor.
  Status parse_vertices(ValueView array, std::vector<Point>& vertices) {
    if (!array.is_array()) return make_geometry_error("GeoJSON requires an array of points", array);
    for (const Field& element : array.as_document()) {
      ASSIGN_OR_RETURN(const Point point, parse_position(element.value));
      if (!vertices.empty() && vertices.back() == point) continue;
      if (!vertices.empty() && std::abs(point.y) == 90 && vertices.back().y == point.y) {
        // A pole has every longitude. A ring must keep its first and its last vertex.
        if (vertices.size() > 1) vertices.back() = point;
        continue;
      }
      if (!vertices.empty() && are_antipodal(vertices.back(), point))
        return make_geometry_error("an edge cannot end at the antipode of its start",
                                   element.value);
      vertices.push_back(point);
    }
    return {};
  }

  Status add_line(ValueView array) {
    Line& line = geometry_.lines.emplace_back();
    RETURN_IF_ERROR(parse_vertices(array, line));
    return line.size() >= 2 ? Status()
                            : make_geometry_error("a line must have 2 different vertices", array);
  }

  Status add_ring(ValueView array) {
    Polygon& polygon = geometry_.polygons.back();
    Ring& ring = polygon.exterior.empty() ? polygon.exterior : polygon.holes.emplace_back();
    RETURN_IF_ERROR(parse_vertices(array, ring));
    if (ring.size() >= 4 && ring.front() == ring.back()) return {};
    return make_geometry_error("a ring must have 3 different vertices and end at its first", array);
  }

  Status add_polygon(ValueView array) {
    geometry_.polygons.emplace_back();
    return add_each(array, &GeoJsonParser::add_ring);
  }

  Geometry geometry_;
  std::size_t vertex_count_ = 0;
};

}  // namespace

bool has_legacy_form(ValueView value) {
  return value.is_array() ||
         (value.is_document() && value.as_document().get_first_field().value.is_number());
}

Result<Point> parse_legacy_point(ValueView value) {
  if (value.is_container() && value.as_document().count_fields() == 2)
    return parse_coordinates(value);
  return make_geometry_error("a point must be two finite numbers", value);
}

Result<Geometry> Geometry::parse(ValueView value) {
  if (has_legacy_form(value)) {
    ASSIGN_OR_RETURN(const Point point, parse_coordinates(value));
    return Geometry{.points = {point}, .is_legacy = true};
  }
  GeoJsonParser parser;
  RETURN_IF_ERROR(parser.add_object(value, true));
  return parser.take_geometry();
}

Result<Geometry> Geometry::parse_center(ValueView value) {
  if (has_legacy_form(value)) return parse(value);
  GeoJsonParser parser;
  RETURN_IF_ERROR(parser.add_center(value));
  return parser.take_geometry();
}

std::size_t Geometry::count_vertices() const {
  std::size_t count = points.size();
  for (const Line& line : lines) count += line.size();
  for (const Polygon& polygon : polygons) {
    count += polygon.exterior.size();
    for (const Ring& hole : polygon.holes) count += hole.size();
  }
  return count;
}

Status charge_geometry(const Geometry& geometry) {
  // The validation takes longer than the steps, but the largest document must stay searchable.
  constexpr std::size_t steps_per_vertex = 8;
  constexpr std::size_t attempt_steps_per_vertex = 64;
  const std::size_t vertex_count = geometry.count_vertices();
  if (!geometry.polygons.empty())
    WorkBudget::charge_attempt(attempt_steps_per_vertex * vertex_count);
  return WorkBudget::charge_match_steps(steps_per_vertex * vertex_count);
}

std::vector<ValueView> list_locations(DocumentView document, std::string_view path) {
  std::vector<ValueView> locations;
  for (const ValueView value : list_leaf_values(document, path, /*expands_last_array=*/false)) {
    if (!value.is_array() || value.as_document().get_first_field().value.is_number()) {
      locations.push_back(value);
      continue;
    }
    for (const Field& element : value.as_document()) locations.push_back(element.value);
  }
  std::erase_if(locations, [](ValueView value) {
    return value.is_nullish() || value.is_identical(DocumentView().as_value());
  });
  return locations;
}

}  // namespace waybill::query::geo
