#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query::geo {

inline constexpr std::size_t max_vertex_count = 32'768;

// On the sphere, a longitude and a latitude in degrees.
struct Point {
  double x = 0;
  double y = 0;

  bool is_on_sphere() const { return x >= -180 && x <= 180 && y >= -90 && y <= 90; }
  bool operator==(const Point&) const = default;
};

struct Box {
  Point min;
  Point max;
};

// Their edges are the shorter arcs of great circles.
struct Line : std::vector<Point> {};
// Its last point is its first.
struct Ring : std::vector<Point> {};

struct Polygon {
  Ring exterior;
  std::vector<Ring> holes;
};

// A GeoJSON object, or a legacy pair of coordinates.
struct Geometry {
  // Accepts further elements after a legacy pair, as MongoDB does in stored documents. Does not
  // check how the edges lie; see make_valid_shape.
  static Result<Geometry> parse(ValueView value);
  // Parses one point. As in MongoDB, it ignores the `type` of a GeoJSON object.
  static Result<Geometry> parse_center(ValueView value);

  bool is_point() const { return points.size() == 1 && !is_collection; }
  std::size_t count_vertices() const;

  absl::InlinedVector<Point, 1> points;
  std::vector<Line> lines;
  std::vector<Polygon> polygons;
  // A legacy pair can be outside the range of longitudes and latitudes.
  bool is_legacy = false;
  bool is_collection = false;
};

// Charges the match steps of making a Shape of `geometry` and validating that.
Status charge_geometry(const Geometry& geometry);

// True for an array, and for a document that starts with a number.
bool has_legacy_form(ValueView value);
// Parses exactly two finite numbers.
Result<Point> parse_legacy_point(ValueView value);

// Returns the values at `path` that stand for one geometry each: an array that does not start with
// a number lists several.
std::vector<ValueView> list_locations(DocumentView document, std::string_view path);

}  // namespace waybill::query::geo
