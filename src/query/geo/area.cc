#include "query/geo/area.h"

#include <algorithm>
#include <functional>
#include <random>
#include <string_view>

#include "query/geo/seam.h"

namespace waybill::query::geo {
namespace {

using Path = EdgeSet::Path;
using std::numbers::pi;

std::uint64_t hash_ring(std::span<const Point> ring) {
  return std::hash<std::string_view>()(
      {reinterpret_cast<const char*>(ring.data()), ring.size_bytes()});
}

// Every vertex affects the seed, so no input can be made to lie on a great circle through the
// result. By chance, one does with a probability of about 2^-53 for each pair of vertices.
Vertex draw_reference(const Polygon& polygon, std::span<const Path> paths) {
  // The triangles of compute_signed_area are inexact near the reference.
  constexpr double min_distance = 1e-4;
  std::uint64_t seed = hash_ring(polygon.exterior);
  for (const Ring& hole : polygon.holes) seed = 3 * seed + hash_ring(hole);
  std::linear_congruential_engine<std::uint64_t, 6364136223846793005U, 1, 0> random(seed);
  const auto draw_coordinate = [&] { return static_cast<double>(random() >> 11U) * 0x1p-52 - 1; };
  while (true) {
    const Vertex reference(Vector{draw_coordinate(), draw_coordinate(), draw_coordinate()});
    const auto is_near = [&](const Vertex& vertex) {
      return (vertex.unit - reference.unit).get_length() < min_distance;
    };
    if (std::ranges::none_of(paths,
                             [&](const Path& path) { return std::ranges::any_of(path, is_near); }))
      return reference;
  }
}

// Returns the area of the side of a ring that does not contain `reference`, negated if that is the
// right side. It is the sum of the triangles between each edge and the reference's antipode.
double compute_signed_area(std::span<const Path> paths, const Vertex& reference) {
  double area = 0;
  for (const Path& path : paths) {
    for (std::size_t index = 0; index + 1 < path.size(); ++index) {
      const Vertex& start = path[index];
      const Vertex& end = path[index + 1];
      const double volume = std::abs(compute_normal(start.unit, end.unit).dot(reference.unit)) / 2;
      area -= 2 * get_side(start.direction, end.direction, reference.direction) *
              std::atan2(volume, (start.unit - reference.unit).dot(end.unit - reference.unit));
    }
  }
  return area;
}

// Exact, unlike the sign of the area of a small ring.
bool is_left_of_ring(const Vector& point, std::span<const Path> paths) {
  const Path& first = paths.front();
  const Vector& corner = first.front().direction;
  bool is_left = Departure{corner, point}.is_left_of_corner(first[first.size() - 2].direction,
                                                            first[1].direction);
  for (const Path& path : paths) {
    for (std::size_t index = 0; index + 1 < path.size(); ++index)
      is_left ^= crosses_ray(corner, point, path[index].direction, path[index + 1].direction);
  }
  return is_left;
}

// True if the smaller side of the ring contains `reference`. Of two hemispheres, that is the left.
bool encloses_reference(std::span<const Path> paths, const Vertex& reference, bool is_left) {
  constexpr double max_area_error = 1e-9;
  const double excess = std::abs(compute_signed_area(paths, reference)) - 2 * pi;
  return std::abs(excess) < max_area_error ? is_left : excess > 0;
}

// Requires a point that is not on the boundary.
bool is_in_interior(const Vertex& point, const Area& area) {
  bool is_inside = area.reference_winding == 1;
  area.boundary.has_nearby_edge(point, area.reference, [&](EdgeSet::Edge edge) {
    is_inside ^=
        crosses_ray(point.direction, area.reference.direction,
                    area.boundary.get_start(edge).direction, area.boundary.get_end(edge).direction);
    return false;
  });
  return is_inside;
}

// Returns nullopt unless `departure` starts on `edge`, before its end.
std::optional<bool> is_inward(const Departure& departure, const EdgeSet& boundary,
                              EdgeSet::Edge edge) {
  const Vector& start = boundary.get_start(edge).direction;
  const Vector& end = boundary.get_end(edge).direction;
  if (!is_on_edge(departure.start, start, end) || are_same_point(departure.start, end))
    return std::nullopt;
  return are_same_point(departure.start, start)
             ? departure.is_left_of_corner(boundary.get_previous(edge).direction, end)
             : departure.is_left_of_edge(start, end);
}

}  // namespace

std::optional<Path> make_path(std::span<const Point> points) {
  Path path;
  path.reserve(points.size());
  for (const Point point : points) {
    const Vertex vertex(point);
    if (!path.empty() && are_same_point(path.back().direction, -vertex.direction))
      return std::nullopt;
    if (path.empty() || !are_same_point(path.back().direction, vertex.direction))
      path.push_back(vertex);
  }
  return path;
}

std::optional<Area> Area::create(const Polygon& polygon) {
  std::vector<Path> paths;
  std::vector<std::uint32_t> ring_indexes;
  for (std::uint32_t ring_index = 0; ring_index <= polygon.holes.size(); ++ring_index) {
    const std::vector<Ring> loops =
        cancel_seam(ring_index == 0 ? polygon.exterior : polygon.holes[ring_index - 1]);
    if (loops.empty()) return std::nullopt;
    for (const Ring& loop : loops) {
      std::optional<Path> path = make_path(loop);
      if (!path || path->size() < 4) return std::nullopt;
      paths.push_back(*std::move(path));
      ring_indexes.push_back(ring_index);
    }
  }
  const Vertex reference = draw_reference(polygon, paths);
  int winding = 0;
  for (std::uint32_t ring_index = 0; ring_index <= polygon.holes.size(); ++ring_index) {
    const auto indexes = std::ranges::equal_range(ring_indexes, ring_index);
    const std::span ring(paths.begin() + (indexes.begin() - ring_indexes.begin()), indexes.size());
    const bool is_left = is_left_of_ring(reference.direction, ring);
    const bool is_enclosed = encloses_reference(ring, reference, is_left);
    const bool is_clockwise = is_left != is_enclosed;
    const bool is_hole = ring_index > 0;
    if (is_clockwise != is_hole) std::ranges::for_each(ring, std::ranges::reverse);
    if (is_enclosed) winding += is_hole ? -1 : 1;
  }
  return Area{EdgeSet(std::move(paths)), std::move(ring_indexes), reference, winding};
}

bool Area::contains_point(const Vertex& point) const {
  const auto has_point = [&](EdgeSet::Edge edge) {
    return is_on_edge(point.direction, boundary.get_start(edge).direction,
                      boundary.get_end(edge).direction);
  };
  return boundary.has_nearby_edge(point, point, has_point) || is_in_interior(point, *this);
}

bool Area::contains_left_side(const Vertex& start, const Vertex& end) const {
  bool is_on_boundary = false;
  const bool is_outward = boundary.has_nearby_edge(start, start, [&](EdgeSet::Edge edge) {
    const std::optional<bool> inward =
        is_inward({start.direction, end.direction, true}, boundary, edge);
    is_on_boundary |= inward.has_value();
    return inward == false;
  });
  return is_on_boundary ? !is_outward : is_in_interior(start, *this);
}

bool Area::has_exit(const Vertex& start, const Vertex& end, bool is_left_side) const {
  return boundary.has_nearby_edge(start, end, [&](EdgeSet::Edge edge) {
    const Vector& corner = boundary.get_start(edge).direction;
    if (edges_cross(start.direction, end.direction, corner, boundary.get_end(edge).direction))
      return true;
    // Otherwise the edge can only leave at its own start, or at a corner that it passes.
    const bool passes_corner = is_on_edge(corner, start.direction, end.direction) &&
                               !are_same_point(corner, end.direction);
    return (passes_corner &&
            is_inward({corner, end.direction, is_left_side}, boundary, edge) == false) ||
           is_inward({start.direction, end.direction, is_left_side}, boundary, edge) == false;
  });
}

}  // namespace waybill::query::geo
