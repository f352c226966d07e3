#include "query/geo/seam.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <span>

namespace waybill::query::geo {
namespace {

bool is_on_seam(Point point) { return std::abs(point.x) == 180 || std::abs(point.y) == 90; }

// Paths between two points of the meridian, by the latitude of their start.
using Paths = std::map<double, std::vector<Point>>;

// Returns false if two paths start at the same point.
bool split_ring(std::span<const Point> ring, Paths& paths) {
  // How the number of northward less southward edges changes at each latitude.
  std::map<double, int> changes;
  for (auto start = ring.begin(); start + 1 != ring.end();) {
    const auto end = std::find_if(start + 1, ring.end(), is_on_seam);
    if (end == start + 1) {
      ++changes[start->y];
      --changes[end->y];
    } else if (!paths.try_emplace(start->y, start, end + 1).second) {
      return false;
    }
    start = end;
  }
  int edge_count = 0;
  double south = -90;
  for (const auto [north, change] : changes) {
    if (std::abs(edge_count) > 1) return false;
    if (edge_count != 0) {
      const auto [start, end] = edge_count > 0 ? std::pair(south, north) : std::pair(north, south);
      if (!paths.try_emplace(start, std::vector<Point>{{180, start}, {180, end}}).second)
        return false;
    }
    edge_count += change;
    south = north;
  }
  return true;
}

}  // namespace

std::vector<Ring> cancel_seam(const Ring& ring) {
  const auto has_longitude = [&](double x) { return std::ranges::count(ring, x, &Point::x) > 0; };
  if (!has_longitude(180) || !has_longitude(-180)) return {ring};
  std::vector<Point> rotated(ring.begin(), ring.end() - 1);
  std::ranges::rotate(rotated, std::ranges::find_if(rotated, is_on_seam));
  rotated.push_back(rotated.front());
  Paths paths;
  if (!split_ring(rotated, paths)) return {};
  // As many paths end at each point as start there, so every loop closes.
  std::vector<Ring> loops;
  while (!paths.empty()) {
    Ring& loop = loops.emplace_back();
    for (auto path = paths.begin(); path != paths.end(); path = paths.find(loop.back().y)) {
      loop.insert(loop.end(), path->second.begin(), path->second.end());
      paths.erase(path);
    }
  }
  return loops;
}

}  // namespace waybill::query::geo
