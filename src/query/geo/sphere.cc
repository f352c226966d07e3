#include "query/geo/sphere.h"

#include <algorithm>
#include <array>

#include "query/geo/area_validation.h"
#include "query/geo/boxes.h"
#include "query/work_budget.h"

namespace waybill::query::geo {
namespace {

using Edge = EdgeSet::Edge;
using Path = EdgeSet::Path;
using std::numbers::pi;

// Like std::ranges::any_of, but also true if the match steps are exceeded.
bool search_within_budget(const auto& range, const auto& predicate) {
  return std::ranges::any_of(range, [&](const auto& element) {
    return --WorkBudget::get_remaining().match_steps < 0 || predicate(element);
  });
}

// NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): the argument is a part of a Shape.
const EdgeSet& get_outline(const EdgeSet& line) { return line; }
const EdgeSet& get_outline(const Area& area) { return area.boundary; }

bool contains_point(const Vertex& part, const Vertex& point) {
  return are_same_point(part.direction, point.direction);
}
bool contains_point(const EdgeSet& line, const Vertex& point) {
  return line.has_nearby_edge(point, point, [&](Edge edge) {
    return is_on_edge(point.direction, line.get_start(edge).direction,
                      line.get_end(edge).direction);
  });
}
bool contains_point(const Area& area, const Vertex& point) { return area.contains_point(point); }

bool do_edges_meet(const EdgeSet& left, const EdgeSet& right) {
  if (left.get_edges().size() > right.get_edges().size()) return do_edges_meet(right, left);
  return search_within_budget(left.get_edges(), [&](Edge left_edge) {
    const Vertex& start = left.get_start(left_edge);
    const Vertex& end = left.get_end(left_edge);
    return right.has_nearby_edge(start, end, [&](Edge right_edge) {
      return edges_meet(start.direction, end.direction, right.get_start(right_edge).direction,
                        right.get_end(right_edge).direction);
    });
  });
}

bool do_parts_meet(const auto& left, const auto& right) {
  if constexpr (std::is_same_v<decltype(left), const Vertex&>) {
    return contains_point(right, left);
  } else if constexpr (std::is_same_v<decltype(right), const Vertex&>) {
    return contains_point(left, right);
  } else {
    const auto contains_path_start = [](const auto& outer, const auto& inner) {
      return search_within_budget(get_outline(inner).get_paths(), [&](const Path& path) {
        return contains_point(outer, path.front());
      });
    };
    return contains_path_start(left, right) || contains_path_start(right, left) ||
           do_edges_meet(get_outline(left), get_outline(right));
  }
}

bool is_within_area(const Vertex& point, const Area& area) { return area.contains_point(point); }

bool is_within_area(const EdgeSet& edges, const Area& area, bool is_left_side = false) {
  return !search_within_budget(edges.get_edges(), [&](Edge edge) {
    return (edge.start_index == 0 && !area.contains_point(edges.get_start(edge))) ||
           area.has_exit(edges.get_start(edge), edges.get_end(edge), is_left_side);
  });
}

bool is_within_area(const Area& inner, const Area& outer) {
  // With its boundary in `outer`, `inner` contains each region outside `outer` wholly or not at
  // all.
  return is_within_area(inner.boundary, outer, /*is_left_side=*/true) &&
         !search_within_budget(outer.boundary.get_paths(), [&](const Path& path) {
           return inner.contains_left_side(path[1], path[0]);
         });
}

double compute_edge_distance(const Vector& point, const Vector& start, const Vector& end) {
  const Vector normal = compute_normal(start, end);
  const Vector tangent = normal.cross(point);
  if (tangent.dot(start - point) < 0 && tangent.dot(end - point) > 0)
    return std::atan2(std::abs(normal.dot(point)), tangent.get_length());
  return std::min(compute_angle(point, start), compute_angle(point, end));
}

double compute_outline_distance(const Vertex& point, const Vertex& part) {
  return compute_angle(point.unit, part.unit);
}

double compute_outline_distance(const Vertex& point, const auto& part) {
  const EdgeSet& edges = get_outline(part);
  double distance = pi;
  for (const Edge edge : edges.get_edges()) {
    distance = std::min(distance, compute_edge_distance(point.unit, edges.get_start(edge).unit,
                                                        edges.get_end(edge).unit));
  }
  return distance;
}

double compute_part_distance(const Vertex& point, const auto& part) {
  return contains_point(part, point) ? 0 : compute_outline_distance(point, part);
}

// Appends boxes with the latitudes of `part` and the longitudes of each of `paths`.
void add_part_boxes(const auto& part, std::span<const Path> paths, std::vector<Box>& boxes) {
  const double north = 90 - compute_part_distance(Vertex(Point{0, 90}), part) / radians_per_degree;
  const double south = compute_part_distance(Vertex(Point{0, -90}), part) / radians_per_degree - 90;
  const auto get_longitude = [](const Vertex& vertex) {
    return std::atan2(vertex.direction.y, vertex.direction.x) / radians_per_degree;
  };
  for (const Path& path : paths) {
    double longitude = get_longitude(path.front());
    Box box{{longitude, south}, {longitude, north}};
    for (const Vertex& vertex : path) {
      longitude += std::remainder(get_longitude(vertex) - longitude, 360);
      box.min.x = std::min(box.min.x, longitude);
      box.max.x = std::max(box.max.x, longitude);
    }
    add_boxes(box, boxes);
  }
}

}  // namespace

double compute_distance(Point left, Point right) {
  // Equal points get equal distances.
  const auto make_vector = [](Point point) {
    if (std::abs(point.y) == 90) return make_direction(point);
    return make_unit_vector({point.x == -180 ? 180 : point.x, point.y});
  };
  return compute_angle(make_vector(left), make_vector(right));
}

std::optional<Shape> Shape::create(const Geometry& geometry) {
  Shape shape;
  for (const Point point : geometry.points) shape.points_.emplace_back(point);
  for (const Line& line : geometry.lines) {
    std::optional<Path> path = make_path(line);
    if (!path) return std::nullopt;
    if (path->size() == 1) {
      shape.points_.push_back(path->front());
    } else {
      shape.lines_.emplace_back(std::vector<Path>(1, *path));
    }
  }
  for (const Polygon& polygon : geometry.polygons) {
    std::optional<Area> area = Area::create(polygon);
    if (!area) return std::nullopt;
    shape.areas_.push_back(*std::move(area));
  }
  return shape;
}

bool Shape::has_part(const auto& predicate) const {
  return search_within_budget(points_, predicate) || search_within_budget(lines_, predicate) ||
         search_within_budget(areas_, predicate);
}

bool Shape::is_valid() const { return std::ranges::all_of(areas_, is_valid_area); }

std::vector<Box> Shape::list_boxes() const {
  std::vector<Box> boxes;
  for (const Vertex& point : points_) add_part_boxes(point, std::array{Path{point}}, boxes);
  for (const EdgeSet& line : lines_) add_part_boxes(line, line.get_paths(), boxes);
  for (const Area& area : areas_) {
    const auto outer_count = static_cast<std::size_t>(std::ranges::count(area.ring_indexes, 0U));
    add_part_boxes(area, area.boundary.get_paths().first(outer_count), boxes);
  }
  return boxes;
}

bool Shape::intersects(const Shape& other) const {
  return has_part([&](const auto& part) {
    return other.has_part([&](const auto& other_part) { return do_parts_meet(part, other_part); });
  });
}

bool Shape::is_within_polygons(const Shape& other) const {
  return !has_part([&](const auto& part) {
    return !search_within_budget(other.areas_,
                                 [&](const Area& area) { return is_within_area(part, area); });
  });
}

bool Shape::is_within_circle(Point center, double radius) const {
  if (radius > pi / 2) {
    const Point antipode{center.x > 0 ? center.x - 180 : center.x + 180, -center.y};
    return compute_distance(antipode) >= pi - radius;
  }
  // The circle is convex, so its vertices decide for an edge.
  const Vertex middle(center);
  const auto is_within = [&](const Vertex& vertex) {
    return compute_angle(middle.unit, vertex.unit) <= radius || contains_point(middle, vertex);
  };
  const auto are_within = [&](const EdgeSet& edges) {
    return std::ranges::all_of(
        edges.get_paths(), [&](const Path& path) { return std::ranges::all_of(path, is_within); });
  };
  return std::ranges::all_of(points_, is_within) && std::ranges::all_of(lines_, are_within) &&
         std::ranges::all_of(areas_, are_within, &Area::boundary);
}

double Shape::compute_distance(Point point) const {
  const Vertex vertex(point);
  double distance = pi;
  const auto include_part = [&](const auto& part) {
    if (distance > 0) distance = std::min(distance, compute_part_distance(vertex, part));
  };
  std::ranges::for_each(points_, include_part);
  std::ranges::for_each(lines_, include_part);
  std::ranges::for_each(areas_, include_part);
  return distance;
}

Result<Shape> make_valid_shape(const Geometry& geometry) {
  std::optional<Shape> shape = Shape::create(geometry);
  if (shape && shape->is_valid()) return *std::move(shape);
  return make_error(
      ErrorCode::bad_value,
      "the edges of a polygon cannot cross or overlap, and its first ring must contain the others");
}

}  // namespace waybill::query::geo
