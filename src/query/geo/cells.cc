#include "query/geo/cells.h"

#include <algorithm>
#include <array>

#include "query/geo/stored_boxes.h"

namespace waybill::query::geo {
namespace {

// Of a point: about 4 cm.
constexpr int max_level = 30;
// Other geometries have cells of the multiples of level_step up to max_shape_level, because a query
// seeks its ancestors at each such level.
constexpr int level_step = 3;
constexpr int max_shape_level = 18;
// The most cells along one side of a box.
constexpr std::uint32_t stored_side_count = 2;
constexpr std::uint32_t searched_side_count = 5;
// More are replaced by the box around them.
constexpr std::size_t max_searched_box_count = 64;

std::uint32_t find_column(double coordinate, int level) {
  constexpr double column_count = 1 << max_level;
  const double column = std::clamp((coordinate + 180) / 360 * column_count, 0.0, column_count - 1);
  return static_cast<std::uint32_t>(column) >> (max_level - level);
}

// Half the number of identifiers of a cell and its descendants.
std::int64_t get_half_width(int level) { return std::int64_t{1} << 2 * (max_level - level); }

std::int64_t make_cell(std::uint32_t column, std::uint32_t row, int level) {
  std::int64_t position = 0;
  for (int bit = level; bit-- > 0;)
    position = position << 2 | (column >> bit & 1) << 1 | (row >> bit & 1);
  return (2 * position + 1) * get_half_width(level);
}

void visit_cells(const Box& box, int level, const auto& visit_cell) {
  for (auto column = find_column(box.min.x, level); column <= find_column(box.max.x, level);
       ++column) {
    for (auto row = find_column(box.min.y, level); row <= find_column(box.max.y, level); ++row)
      visit_cell(make_cell(column, row, level));
  }
}

// Returns the finest level at which each side of `box` meets at most `side_count` cells.
int find_level(const Box& box, std::uint32_t side_count) {
  int level = max_level;
  while (find_column(box.max.x, level) - find_column(box.min.x, level) >= side_count ||
         find_column(box.max.y, level) - find_column(box.min.y, level) >= side_count) {
    --level;
  }
  return level;
}

Box unite_boxes(std::span<const Box> boxes) {
  Box whole = boxes.front();
  for (const Box& box : boxes) {
    whole.min = {std::min(whole.min.x, box.min.x), std::min(whole.min.y, box.min.y)};
    whole.max = {std::max(whole.max.x, box.max.x), std::max(whole.max.y, box.max.y)};
  }
  return whole;
}

}  // namespace

std::vector<std::int64_t> list_cells(const Geometry& geometry) {
  std::vector<std::int64_t> cells;
  const auto add_cell = [&](std::int64_t cell) { cells.push_back(cell); };
  for (const Point point : geometry.points) visit_cells({point, point}, max_level, add_cell);
  if (geometry.is_point()) return cells;
  for (const Box& box : list_stored_boxes(geometry)) {
    const int level = std::min(find_level(box, stored_side_count), max_shape_level);
    visit_cells(box, level - level % level_step, add_cell);
  }
  std::ranges::sort(cells);
  cells.erase(std::unique(cells.begin(), cells.end()), cells.end());
  return cells;
}

std::vector<CellRange> list_cell_ranges(std::span<const Box> boxes) {
  if (boxes.size() > max_searched_box_count)
    return list_cell_ranges(std::array{unite_boxes(boxes)});
  std::vector<CellRange> ranges;
  for (const Box& box : boxes) {
    const int level = find_level(box, searched_side_count);
    visit_cells(box, level, [&](std::int64_t cell) {
      ranges.push_back({cell - get_half_width(level), cell + get_half_width(level)});
    });
    for (int ancestor = 0; ancestor < level && ancestor <= max_shape_level; ancestor += level_step)
      visit_cells(box, ancestor, [&](std::int64_t cell) { ranges.push_back({cell, cell + 1}); });
  }
  return ranges;
}

}  // namespace waybill::query::geo
