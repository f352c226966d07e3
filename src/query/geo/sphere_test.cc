#include "query/geo/sphere.h"

#include <gtest/gtest.h>

#include <random>

#include "query/geo/cells.h"
#include "query/work_budget.h"

namespace waybill::query::geo {
namespace {

using Points = std::vector<Point>;

Ring make_ring(Points points) {
  points.push_back(points.front());
  return {std::move(points)};
}

Geometry make_polygon(Points exterior, const std::vector<Points>& holes = {}) {
  Polygon polygon{make_ring(std::move(exterior))};
  for (const Points& hole : holes) polygon.holes.push_back(make_ring(hole));
  return {.polygons = {polygon}};
}

Geometry make_line(Points points) { return {.lines = {Line{std::move(points)}}}; }
Geometry make_point(double x, double y) { return {.points = {{x, y}}}; }

Points make_rectangle(double west, double south, double east, double north) {
  return {{west, south}, {east, south}, {east, north}, {west, north}};
}

bool is_valid(const Geometry& geometry) { return make_valid_shape(geometry).ok(); }

bool is_within(const Geometry& inner, const Geometry& outer) {
  const WorkBudget budget;
  return make_valid_shape(inner).value().is_within_polygons(make_valid_shape(outer).value());
}

bool intersects(const Geometry& left, const Geometry& right) {
  const WorkBudget budget;
  return make_valid_shape(left).value().intersects(make_valid_shape(right).value());
}

TEST(SphereTest, PolygonIncludesItsBoundaryAtEveryScale) {
  for (const double size : {1e-9, 1e-6, 0.3, 25.0}) {
    const double west = 13.4;
    const double east = west + size;
    const Geometry square = make_polygon(make_rectangle(west, 0, east, size));
    EXPECT_TRUE(is_within(make_point(west, size / 3), square));
    EXPECT_TRUE(is_within(make_point(west + size / 3, 0), square));
    EXPECT_FALSE(intersects(make_point(west - 1e-12, size / 3), square));
    EXPECT_TRUE(is_within(square, square));
    EXPECT_TRUE(is_within(make_polygon(make_rectangle(west, 0, east, size / 2)), square));
    EXPECT_TRUE(is_within(make_line({{east, size / 5}, {east, size}}), square));
    EXPECT_FALSE(is_within(make_line({{east, size / 5}, {east, 2 * size}}), square));
    const Geometry neighbor = make_polygon(make_rectangle(east, size / 4, east + size, size / 2));
    EXPECT_TRUE(intersects(neighbor, square));
    EXPECT_FALSE(is_within(neighbor, square));
  }
}

TEST(SphereTest, ExcludesHoles) {
  const Points exterior = make_rectangle(0, -10, 20, 10);
  const Points hole{{0, 0}, {10, -5}, {10, 5}};
  const Geometry frame = make_polygon(exterior, {hole});
  EXPECT_TRUE(is_within(frame, frame));
  EXPECT_TRUE(is_within(frame, make_polygon(exterior)));
  EXPECT_FALSE(is_within(make_polygon(exterior), frame));
  EXPECT_FALSE(is_within(make_polygon(hole), frame));
  EXPECT_TRUE(is_within({.lines = {Line{make_ring(hole)}}}, frame));
  EXPECT_TRUE(is_within(make_line({{0, -5}, {0, 5}}), frame));
  EXPECT_FALSE(is_within(make_line({{0, 0}, {5, 0}}), frame));
  EXPECT_FALSE(intersects(make_polygon(make_rectangle(7, -1, 8, 1)), frame));
}

TEST(SphereTest, RefusesInvalidPolygons) {
  const Points square = make_rectangle(0, 0, 10, 10);
  EXPECT_FALSE(is_valid(make_polygon({{0, 0}, {1e-9, 1e-9}, {1e-9, 0}, {0, 1e-9}})));
  EXPECT_FALSE(is_valid(make_polygon({{5, 0}, {5, 1}, {5, 2}})));
  EXPECT_FALSE(is_valid(make_polygon({{0, 0}, {4, 0}, {4, 4}, {2, 0}, {0, 4}})));
  EXPECT_FALSE(is_valid(make_polygon(square, {make_rectangle(20, 1, 21, 2)})));
  EXPECT_FALSE(is_valid(make_polygon(square, {make_rectangle(-1, -1, 11, 11)})));
  EXPECT_FALSE(is_valid(make_polygon(square, {make_rectangle(0, 1, 2, 2)})));
  EXPECT_FALSE(
      is_valid(make_polygon(square, {make_rectangle(1, 1, 9, 9), make_rectangle(2, 2, 3, 3)})));
  EXPECT_FALSE(is_valid(make_polygon(square, {{{0, 2}, {3, 3}, {0, 4}, {-3, 3}}})));
  EXPECT_FALSE(is_valid(make_polygon(square, {{{0, 0}, {6, 4}, {10, 10}, {4, 6}}})));
  EXPECT_TRUE(is_valid(make_polygon(square, {{{0, 0}, {6, 1}, {6, 3}}, {{0, 0}, {1, 6}, {3, 6}}})));
}

TEST(SphereTest, JoinsRingsAlongThe180thMeridian) {
  const Geometry cap = make_polygon(
      {{-180, -90}, {180, -90}, {180, -80}, {180, -70}, {60, -70}, {-60, -70}, {-180, -70}});
  const Geometry belt = make_polygon(
      {{-180, -5}, {-60, -5}, {60, -5}, {180, -5}, {180, 5}, {60, 5}, {-60, 5}, {-180, 5}});
  EXPECT_TRUE(is_within(make_point(77, -90), cap));
  EXPECT_TRUE(is_within(make_line({{170, -85}, {-170, -85}}), cap));
  EXPECT_TRUE(is_within(make_polygon(make_rectangle(170, -1, -170, 1)), belt));
  EXPECT_FALSE(intersects(cap, belt));
  EXPECT_FALSE(intersects(make_point(0, 90), belt));
  EXPECT_TRUE(intersects(make_point(180, 7), make_point(-180, 7)));
}

TEST(SphereTest, HemisphereIsLeftOfItsRing) {
  EXPECT_TRUE(is_within(make_point(1, 1), make_polygon({{0, 0}, {120, 0}, {-120, 0}})));
  EXPECT_FALSE(is_within(make_point(1, 1), make_polygon({{0, 0}, {-120, 0}, {120, 0}})));
}

TEST(SphereTest, BoxesAndCellsContainTheEdges) {
  std::mt19937_64 random(1);
  const auto draw_number = [&] { return static_cast<double>(random() >> 11U) * 0x1p-52 - 1; };
  const auto make_degrees = [](const Vector& vector) {
    return Point{std::atan2(vector.y, vector.x) / radians_per_degree,
                 std::atan2(vector.z, std::hypot(vector.x, vector.y)) / radians_per_degree};
  };
  const WorkBudget budget;
  for (std::size_t round = 0; round < 20'000; ++round) {
    const Vector center =
        make_unit_vector(std::array<Point, 3>{{{13, 52}, {180, -20}, {0, 90}}}[round % 3]);
    const double size = std::pow(10, 5 * draw_number() - 4);
    std::array<Vector, 3> corners;
    for (Vector& corner : corners)
      corner = center + Vector{draw_number(), draw_number(), draw_number()} * size;
    const Geometry triangle = make_polygon(
        {make_degrees(corners[0]), make_degrees(corners[1]), make_degrees(corners[2])});
    const Point point =
        make_degrees(corners[0] + corners[1] + corners[2] * static_cast<double>(round % 2));
    ASSERT_TRUE(std::ranges::any_of(make_valid_shape(triangle).value().list_boxes(),
                                    [&](const Box& box) {
                                      return point.x >= box.min.x && point.x <= box.max.x &&
                                             point.y >= box.min.y && point.y <= box.max.y;
                                    }))
        << round;
    const std::vector<std::int64_t> cells = list_cells(triangle);
    ASSERT_TRUE(std::ranges::any_of(list_cell_ranges(std::array{Box{point, point}}),
                                    [&](CellRange range) {
                                      return std::ranges::lower_bound(cells, range.first) !=
                                             std::ranges::lower_bound(cells, range.end);
                                    }))
        << round;
  }
}

}  // namespace
}  // namespace waybill::query::geo
