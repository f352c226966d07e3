#include "query/geo/proximity.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "document/builder.h"
#include "document/json.h"
#include "query/geo/boxes.h"
#include "query/geo/sphere.h"
#include "query/work_budget.h"

namespace waybill::query::geo {
namespace {

using Unit = Proximity::Unit;

bool is_near_operator(std::string_view name) {
  return name == "$near" || name == "$nearSphere" || name == "$geoNear";
}

Error make_near_error(const Field& field, std::string_view requirement,
                      ErrorCode code = ErrorCode::bad_value) {
  return make_error(code, "{} {}, found {}", field.name, requirement,
                    document::format_value(field.value));
}

// Several limits all apply. MongoDB has its own codes for those that follow a point without
// $geometry.
Status parse_limit(const Field& limit, bool follows_bare_point, Proximity& proximity) {
  const auto select_code = [&](int legacy_code) {
    return follows_bare_point ? ErrorCode{legacy_code} : ErrorCode::bad_value;
  };
  if (limit.name != "$maxDistance" && limit.name != "$minDistance")
    return make_error(select_code(34413), "{} is not a valid argument of $near", limit.name);
  if (!limit.value.is_number() || !(limit.value.to_double() >= 0)) {
    const int type_code = limit.name == "$maxDistance" ? 16895 : 16893;
    return make_near_error(limit, "must be a non-negative number",
                           select_code(limit.value.is_number() ? type_code + 1 : type_code));
  }
  if (limit.name == "$maxDistance") {
    proximity.max_distance = std::min(proximity.max_distance, limit.value.to_double());
  } else {
    proximity.min_distance = std::max(proximity.min_distance, limit.value.to_double());
  }
  return {};
}

Status parse_center(const Field& near, Proximity& proximity) {
  if (!near.value.is_container()) return make_near_error(near, "requires a point");
  const DocumentView arguments = near.value.as_document();
  const ValueView nested = arguments.get("$geometry");
  ASSIGN_OR_RETURN(const Geometry center,
                   Geometry::parse_center(nested.is_missing() ? near.value : nested));
  proximity.center = center.points.front();
  if (!nested.is_missing()) {
    for (const Field& field : arguments) {
      if (field.name != "$geometry") RETURN_IF_ERROR(parse_limit(field, false, proximity));
    }
  } else if (center.is_legacy) {
    proximity.unit = near.name == "$nearSphere" ? Unit::radians : Unit::planar;
    if (arguments.count_fields() > 3) return make_near_error(near, "requires a point");
    if (const ValueView limit = arguments.get("2"); !limit.is_missing())
      RETURN_IF_ERROR(parse_limit({"$maxDistance", limit}, true, proximity));
  }
  if (proximity.unit == Unit::planar || proximity.center.is_on_sphere()) return {};
  return make_near_error(near, "requires a longitude and a latitude");
}

// Returns nullopt if `geometry` is invalid, or has no distance in the unit.
std::optional<double> measure_distance(const Proximity& proximity, const Geometry& geometry) {
  const Point center = proximity.center;
  const double scale = proximity.unit == Unit::meters ? earth_radius_meters : 1;
  if (geometry.is_point()) {
    const Point point = geometry.points.front();
    if (proximity.unit == Unit::planar) return std::hypot(point.x - center.x, point.y - center.y);
    if (!point.is_on_sphere()) return std::nullopt;
    return scale * compute_distance(center, point);
  }
  if (proximity.unit == Unit::planar) return std::nullopt;
  const Result<Shape> shape = make_valid_shape(geometry);
  if (!shape.ok()) return std::nullopt;
  return scale * shape->compute_distance(center);
}

void append_limited_filter(DocumentView filter, double max_distance, document::Builder& output) {
  for (const auto& [name, value] : filter) {
    if (name == "$and" && value.is_array()) {
      output.begin_array(name);
      for (const Field& clause : value.as_document()) {
        if (clause.value.is_document()) {
          append_limited_filter(clause.value.as_document(), max_distance,
                                output.begin_document(""));
          output.end_nested();
        } else {
          output.append_field(clause);
        }
      }
      output.end_nested();
    } else if (has_near_operator(value)) {
      output.begin_document(name).append_fields(value.as_document());
      output.append_double("$maxDistance", max_distance).end_nested();
    } else {
      output.append_value(name, value);
    }
  }
}

}  // namespace

Result<Proximity> Proximity::parse(DocumentView operators) {
  Proximity proximity;
  bool has_center = false;
  bool has_bare_point = false;
  for (const Field& field : operators) {
    const bool is_center = is_near_operator(field.name) && !std::exchange(has_center, true);
    has_bare_point |= is_center && field.value.is_container() &&
                      field.value.as_document().get("$geometry").is_missing();
    RETURN_IF_ERROR(is_center ? parse_center(field, proximity)
                              : parse_limit(field, has_bare_point, proximity));
  }
  return proximity;
}

std::optional<Proximity::Location> Proximity::find_nearest(DocumentView document,
                                                           std::string_view path) const {
  const WorkBudget budget;
  std::optional<Location> nearest;
  for (const ValueView value : list_locations(document, path)) {
    const Result<Geometry> geometry = Geometry::parse(value);
    if (!geometry.ok() || !charge_geometry(*geometry).ok()) continue;
    const std::optional<double> distance = measure_distance(*this, *geometry);
    if (distance && (!nearest || *distance < nearest->distance)) nearest = {*distance, value};
  }
  return nearest;
}

bool Proximity::matches(DocumentView document, std::string_view path) const {
  const std::optional<Location> nearest = find_nearest(document, path);
  return nearest && nearest->distance >= min_distance && nearest->distance <= max_distance;
}

std::vector<Box> Proximity::list_boxes() const {
  if (unit != Unit::planar)
    return enclose_circle(center, max_distance / (unit == Unit::meters ? earth_radius_meters : 1));
  const double extent = max_distance * (1 + 1e-12) + 1e-12;
  return {{{center.x - extent, center.y - extent}, {center.x + extent, center.y + extent}}};
}

double Proximity::get_degree_length() const {
  if (unit == Unit::planar) return 1;
  return std::numbers::pi / 180 * (unit == Unit::meters ? earth_radius_meters : 1);
}

bool has_near_operator(ValueView condition) {
  return condition.is_document() &&
         condition.as_document().get_first_field().name.starts_with('$') &&
         std::ranges::any_of(condition.as_document(), is_near_operator, &Field::name);
}

Field find_near_condition(DocumentView filter) {
  for (const Field& field : filter) {
    if (!field.name.starts_with('$') && has_near_operator(field.value)) return field;
    if (field.name != "$and" || !field.value.is_array()) continue;
    for (const auto& [index, clause] : field.value.as_document()) {
      const Field found =
          clause.is_document() ? find_near_condition(clause.as_document()) : Field();
      if (!found.value.is_missing()) return found;
    }
  }
  return {};
}

std::string make_near_sort(DocumentView filter) {
  const Field condition = find_near_condition(filter);
  return condition.value.is_missing() ? "" : document::Builder().append_field(condition).finish();
}

std::string limit_near_distance(DocumentView filter, double max_distance) {
  document::Builder output;
  append_limited_filter(filter, max_distance, output);
  return output.finish();
}

}  // namespace waybill::query::geo
