#pragma once

// Rounded arithmetic in three dimensions. The z axis points to the north pole.

#include <cmath>
#include <numbers>

#include "query/geo/geometry.h"

namespace waybill::query::geo {

inline constexpr double radians_per_degree = std::numbers::pi / 180;

struct Vector {
  double x = 0;
  double y = 0;
  double z = 0;

  Vector operator-() const { return {-x, -y, -z}; }
  Vector operator+(const Vector& other) const { return {x + other.x, y + other.y, z + other.z}; }
  Vector operator-(const Vector& other) const { return {x - other.x, y - other.y, z - other.z}; }
  Vector operator*(double factor) const { return {x * factor, y * factor, z * factor}; }
  bool operator==(const Vector&) const = default;

  double dot(const Vector& other) const { return x * other.x + y * other.y + z * other.z; }
  Vector cross(const Vector& other) const {
    return {y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x};
  }
  double get_length() const { return std::sqrt(dot(*this)); }
  Vector get_magnitudes() const { return {std::abs(x), std::abs(y), std::abs(z)}; }
  Vector normalize() const { return *this * (1 / get_length()); }
};

// Stored cells depend on the result.
inline Vector make_unit_vector(Point point) {
  const double longitude = point.x * radians_per_degree;
  const double latitude = point.y * radians_per_degree;
  return {std::cos(latitude) * std::cos(longitude), std::cos(latitude) * std::sin(longitude),
          std::sin(latitude)};
}

// Twice the cross product of two unit vectors. It is perpendicular to both even if they are close.
inline Vector compute_normal(const Vector& start, const Vector& end) {
  return (end + start).cross(end - start);
}

// In radians.
inline double compute_angle(const Vector& left, const Vector& right) {
  return std::atan2(left.cross(right).get_length(), left.dot(right));
}

}  // namespace waybill::query::geo
