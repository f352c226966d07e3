#include "query/geo/predicates.h"

#include <algorithm>
#include <array>
#include <boost/multiprecision/cpp_int.hpp>
#include <cstdint>

namespace waybill::query::geo {
namespace {

// Turns every coordinate into an integer. That of z is below 2^115, and the others at most 2^62.
constexpr double integer_scale = 0x1p62;

constexpr std::array<Vector, 3> axes{{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}};

double round_coordinate(double value) { return std::round(value * integer_scale) / integer_scale; }

int compute_exact_side(const Vector& start, const Vector& end, const Vector& point) {
  if (start == end || start == point || end == point) return 0;
  const auto scale = [](double value) { return static_cast<__int128>(value * integer_scale); };
  const auto compute_term = [&](const Vector& first, const Vector& second, const Vector& third) {
    const __int128 minor = scale(first.x) * scale(second.y) - scale(first.y) * scale(second.x);
    return boost::multiprecision::int256_t(minor) * scale(third.z);
  };
  return (compute_term(start, end, point) + compute_term(end, point, start) +
          compute_term(point, start, end))
      .sign();
}

// Returns an axis that is not on a great circle through both, or null if they define none.
const Vector* find_outside_axis(const Vector& start, const Vector& end) {
  const auto* const axis = std::ranges::find_if(
      axes, [&](const Vector& each) { return get_side(start, end, each) != 0; });
  return axis == axes.end() ? nullptr : axis;
}

// `end_side` is the side of `second_end`, and `second_start` is on the other. Two great circles
// meet twice, so that each edge crosses the other's circle does not suffice.
bool reaches_crossing(const Vector& first_start, const Vector& first_end,
                      const Vector& second_start, const Vector& second_end, int end_side) {
  return get_side(second_start, second_end, first_start) == end_side &&
         get_side(second_start, second_end, first_end) == -end_side;
}

}  // namespace

Vector make_direction(Point point) {
  const double pole_distance = 90 - std::abs(point.y);
  if (pole_distance == 0) return {0, 0, std::copysign(1, point.y)};
  const double tangent = pole_distance >= 45 ? std::tan(std::abs(point.y) * radians_per_degree)
                                             : 1 / std::tan(pole_distance * radians_per_degree);
  // The remainder is exact, so opposite meridians have exactly opposite coordinates.
  int quadrant = 0;
  const double angle = std::remquo(point.x, 90, &quadrant) * radians_per_degree;
  Vector direction{round_coordinate(std::cos(angle)), round_coordinate(std::sin(angle)),
                   round_coordinate(std::copysign(tangent, point.y))};
  for (int count = (quadrant + 4) % 4; count > 0; --count)
    direction = {-direction.y, direction.x, direction.z};
  return direction;
}

int get_side(const Vector& start, const Vector& end, const Vector& point) {
  // The differences keep the error small for close points. Each term is rounded seven times.
  constexpr double max_relative_error = 16 * 0x1p-53;
  const Vector first = end - start;
  const Vector second = point - start;
  const double determinant = start.dot(first.cross(second));
  const auto [x1, y1, z1] = first.get_magnitudes();
  const auto [x2, y2, z2] = second.get_magnitudes();
  const double term_sum =
      start.get_magnitudes().dot({y1 * z2 + z1 * y2, z1 * x2 + x1 * z2, x1 * y2 + y1 * x2});
  if (std::abs(determinant) > max_relative_error * term_sum) return determinant > 0 ? 1 : -1;
  return term_sum == 0 ? 0 : compute_exact_side(start, end, point);
}

bool are_same_point(const Vector& left, const Vector& right) {
  return left == right || (left.dot(right) > 0 && find_outside_axis(left, right) == nullptr);
}

bool is_on_edge(const Vector& point, const Vector& start, const Vector& end) {
  if (point == start || point == end) return true;
  if (get_side(start, end, point) != 0) return false;
  const Vector& axis = *find_outside_axis(start, end);
  const int axis_side = get_side(start, end, axis);
  return get_side(start, point, axis) != -axis_side && get_side(point, end, axis) != -axis_side;
}

bool edges_meet(const Vector& first_start, const Vector& first_end, const Vector& second_start,
                const Vector& second_end) {
  if (get_side(first_start, first_end, second_start) *
          get_side(first_start, first_end, second_end) >
      0)
    return false;
  return edges_cross(first_start, first_end, second_start, second_end) ||
         is_on_edge(first_start, second_start, second_end) ||
         is_on_edge(first_end, second_start, second_end) ||
         is_on_edge(second_start, first_start, first_end) ||
         is_on_edge(second_end, first_start, first_end);
}

bool edges_cross(const Vector& first_start, const Vector& first_end, const Vector& second_start,
                 const Vector& second_end) {
  const int end_side = get_side(first_start, first_end, second_end);
  return end_side != 0 && get_side(first_start, first_end, second_start) == -end_side &&
         reaches_crossing(first_start, first_end, second_start, second_end, end_side);
}

bool crosses_ray(const Vector& ray_start, const Vector& ray_end, const Vector& start,
                 const Vector& end) {
  const bool is_end_left = get_side(ray_start, ray_end, end) >= 0;
  return (get_side(ray_start, ray_end, start) >= 0) != is_end_left &&
         reaches_crossing(ray_start, ray_end, start, end, is_end_left ? 1 : -1);
}

bool Departure::is_left_of_edge(const Vector& edge_start, const Vector& edge_end) const {
  const int side = get_side(edge_start, edge_end, end);
  if (side != 0 || !is_left_side) return side >= 0;
  const Vector& axis = *find_outside_axis(edge_start, edge_end);
  return get_side(start, end, axis) == get_side(edge_start, edge_end, axis);
}

bool Departure::is_left_of_corner(const Vector& previous, const Vector& next) const {
  const bool is_left_of_first = is_left_of_edge(previous, start);
  const bool is_left_of_second = is_left_of_edge(start, next);
  return get_side(previous, start, next) > 0 ? is_left_of_first && is_left_of_second
                                             : is_left_of_first || is_left_of_second;
}

}  // namespace waybill::query::geo
