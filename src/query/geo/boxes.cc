#include "query/geo/boxes.h"

#include <algorithm>

#include "query/geo/vector.h"

namespace waybill::query::geo {

void add_boxes(const Box& box, std::vector<Box>& boxes) {
  // In degrees; about a millimeter.
  constexpr double margin = 1e-8;
  const double west = box.min.x - margin;
  const double east = box.max.x + margin;
  const double south = box.min.y - margin;
  const double north = box.max.y + margin;
  // A pole has every longitude.
  if (east - west >= 360 || south <= -90 || north >= 90)
    return boxes.push_back({{-180, south}, {180, north}});
  boxes.push_back({{std::max(west, -180.0), south}, {std::min(east, 180.0), north}});
  if (west < -180) boxes.push_back({{west + 360, south}, {180, north}});
  if (east > 180) boxes.push_back({{-180, south}, {east - 360, north}});
}

std::vector<Box> enclose_circle(Point center, double radius) {
  using std::numbers::pi;
  const double height = std::min(radius, pi) / radians_per_degree;
  const double sine = std::sin(std::min(radius, pi / 2)) / std::cos(center.y * radians_per_degree);
  const double width = sine < 1 ? std::asin(sine) / radians_per_degree : 180;
  std::vector<Box> boxes;
  add_boxes({{center.x - width, center.y - height}, {center.x + width, center.y + height}}, boxes);
  return boxes;
}

}  // namespace waybill::query::geo
