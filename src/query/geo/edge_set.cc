#include "query/geo/edge_set.h"

#include <algorithm>
#include <bit>

#include "query/work_budget.h"

namespace waybill::query::geo {
namespace {

constexpr std::size_t max_leaf_edge_count = 4;
constexpr std::size_t steps_per_edge = 2;
// Exceeds the rounding errors of unit vectors and of their products.
constexpr double margin = 1e-14;

Vector get_minimum(const Vector& left, const Vector& right) {
  return {std::min(left.x, right.x), std::min(left.y, right.y), std::min(left.z, right.z)};
}

Vector get_maximum(const Vector& left, const Vector& right) { return -get_minimum(-left, -right); }

bool precedes(const Vector& left, const Vector& right) {
  return left.x <= right.x && left.y <= right.y && left.z <= right.z;
}

}  // namespace

struct EdgeSet::Search {
  Bounds bounds;
  Vector normal;
  absl::FunctionRef<bool(Edge)> predicate;
  std::size_t step_count = 0;

  bool may_meet(const Bounds& node) const {
    // The second condition is that the plane of the arc meets the box.
    return precedes(node.min, bounds.max) && precedes(bounds.min, node.max) &&
           std::abs(normal.dot(node.min + node.max)) <=
               normal.get_magnitudes().dot(node.max - node.min) + 4 * margin;
  }
};

EdgeSet::EdgeSet(std::vector<Path> paths) : paths_(std::move(paths)) {
  for (std::uint32_t path_index = 0; path_index < paths_.size(); ++path_index) {
    for (std::uint32_t index = 0; index + 1 < paths_[path_index].size(); ++index)
      edges_.push_back({index, path_index});
  }
  nodes_.resize(2 * std::bit_ceil((edges_.size() + max_leaf_edge_count - 1) / max_leaf_edge_count));
  build_node(0, edges_);
}

EdgeSet::Bounds EdgeSet::enclose_arc(const Vertex& start, const Vertex& end) {
  // At least the distance between the arc and its chord.
  const Vector chord = end.unit - start.unit;
  const double bulge = chord.dot(chord) / 4 + margin;
  const Vector padding{bulge, bulge, bulge};
  return {get_minimum(start.unit, end.unit) - padding, get_maximum(start.unit, end.unit) + padding};
}

EdgeSet::Bounds EdgeSet::build_node(std::size_t node_index, std::span<const Edge> edges) {
  Bounds bounds{{1, 1, 1}, {-1, -1, -1}};
  const auto include = [&](const Bounds& part) {
    bounds = {get_minimum(bounds.min, part.min), get_maximum(bounds.max, part.max)};
  };
  if (edges.size() <= max_leaf_edge_count) {
    for (const Edge edge : edges) include(enclose_arc(get_start(edge), get_end(edge)));
  } else {
    include(build_node(2 * node_index + 1, edges.first(edges.size() / 2)));
    include(build_node(2 * node_index + 2, edges.subspan(edges.size() / 2)));
  }
  return nodes_[node_index] = bounds;
}

bool EdgeSet::search_node(std::size_t node_index, std::span<const Edge> edges,
                          Search& search) const {
  ++search.step_count;
  if (!search.may_meet(nodes_[node_index])) return false;
  if (edges.size() > max_leaf_edge_count) {
    return search_node(2 * node_index + 1, edges.first(edges.size() / 2), search) ||
           search_node(2 * node_index + 2, edges.subspan(edges.size() / 2), search);
  }
  search.step_count += steps_per_edge * edges.size();
  return std::ranges::any_of(edges, search.predicate);
}

bool EdgeSet::has_nearby_edge(const Vertex& start, const Vertex& end,
                              absl::FunctionRef<bool(Edge)> predicate) const {
  Search search{enclose_arc(start, end), compute_normal(start.unit, end.unit), predicate};
  const bool is_found = search_node(0, edges_, search);
  WorkBudget::get_remaining().match_steps -= static_cast<std::int64_t>(search.step_count);
  return is_found;
}

}  // namespace waybill::query::geo
