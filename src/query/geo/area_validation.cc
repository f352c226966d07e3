#include "query/geo/area_validation.h"

#include <algorithm>
#include <array>
#include <set>

namespace waybill::query::geo {
namespace {

// The sweep of Shamos and Hoey, with the area's reference as the north pole. A meridian turns
// eastward, and the edges that it meets are kept in their order from north to south. Two edges that
// cross become neighbors before it reaches their crossing. If none do, the rings are nested
// correctly exactly if every meridian enters and leaves the area in turn.
class Sweep {
 public:
  explicit Sweep(const Area& area)
      : area_(area),
        pole_(area.reference.direction),
        shared_vertex_counts_(area.ring_indexes.back() + 1) {
    const EdgeSet& boundary = area.boundary;
    edges_.reserve(boundary.get_edges().size());
    for (const EdgeSet::Edge edge : boundary.get_edges()) {
      const Vector* const start = &boundary.get_start(edge).direction;
      const Vector* const end = &boundary.get_end(edge).direction;
      const bool is_eastward = get_side(*start, *end, pole_) > 0;
      const std::size_t path_edge_count = boundary.get_paths()[edge.path_index].size() - 1;
      edges_.push_back({is_eastward ? start : end, is_eastward ? end : start, is_eastward,
                        area.ring_indexes[edge.path_index],
                        edges_.size() - 1 + (edge.start_index == 0 ? path_edge_count : 0)});
    }
  }

  bool check_area() && {
    if (area_.reference_winding < 0) return false;
    const std::vector<Edge*> corners = sort_corners();
    // The first turn only adds the edges that the first meridian meets.
    for (Edge* const corner : corners) {
      for (Edge* const edge : list_edges(*corner, /*is_west_end=*/true)) {
        const bool is_initial =
            edge != nullptr && !is_in_first_half(*edge->west) && is_in_first_half(*edge->east);
        if (is_initial && (!insert_edge(*edge) || crosses_neighbor(*edge))) return false;
      }
    }
    if (!check_neighbors(active_.begin(), active_.end())) return false;
    for (auto first = corners.begin(); first != corners.end();) {
      const auto end = std::find_if(first + 1, corners.end(), [&](const Edge* corner) {
        return !are_same_point(corner->get_start(), (*first)->get_start());
      });
      if (!pass_point({first, end})) return false;
      first = end;
    }
    return true;
  }

 private:
  struct Edge;

  // Compares the edge that is being inserted, or a point, with the edges that the meridian meets.
  struct IsNorthOf {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): the standard's name.

    bool operator()(const Edge* left, const Edge* right) const {
      return left->is_active ? left->locate_edge(*right) < 0 : right->locate_edge(*left) > 0;
    }
    bool operator()(const Edge* edge, const Vector& point) const {
      return edge->locate_point(point) < 0;
    }
    bool operator()(const Vector& point, const Edge* edge) const {
      return edge->locate_point(point) > 0;
    }
  };
  using ActiveEdges = std::set<const Edge*, IsNorthOf>;

  // Also stands for the corner at its start.
  struct Edge {
    const Vector* west = nullptr;
    const Vector* east = nullptr;
    // Then the area is north of it.
    bool is_eastward = false;
    std::uint32_t ring_index = 0;
    std::size_t previous_index = 0;
    bool is_active = false;
    ActiveEdges::iterator position{};

    const Vector& get_start() const { return is_eastward ? *west : *east; }
    // These return 1 for north and -1 for south.
    int locate_point(const Vector& point) const { return get_side(*west, *east, point); }
    int locate_edge(const Edge& later) const {
      const int side = locate_point(*later.west);
      return side != 0 ? side : locate_point(*later.east);
    }
  };

  bool is_in_first_half(const Vector& point) const {
    return get_side(pole_, {pole_.y, pole_.z, pole_.x}, point) > 0;
  }

  std::vector<Edge*> sort_corners() {
    std::vector<Edge*> corners;
    corners.reserve(edges_.size());
    for (Edge& edge : edges_) corners.push_back(&edge);
    const auto second_half = std::ranges::partition(
        corners, [&](const Edge* corner) { return is_in_first_half(corner->get_start()); });
    const auto is_west_of = [&](const Edge* left, const Edge* right) {
      return get_side(left->get_start(), right->get_start(), pole_) > 0;
    };
    std::sort(corners.begin(), second_half.begin(), is_west_of);
    std::ranges::sort(second_half, is_west_of);
    return corners;
  }

  // Returns the edges of `corner` whose western end is there, or else those whose eastern end is.
  // The other elements are null.
  std::array<Edge*, 2> list_edges(Edge& corner, bool is_west_end) {
    Edge& previous = edges_[corner.previous_index];
    return {corner.is_eastward == is_west_end ? &corner : nullptr,
            previous.is_eastward != is_west_end ? &previous : nullptr};
  }

  // Returns false if it overlaps another.
  bool insert_edge(Edge& edge) {
    if (edge.is_active) return false;
    std::tie(edge.position, edge.is_active) = active_.insert(&edge);
    return edge.is_active;
  }

  static bool do_edges_cross(const Edge* left, const Edge* right) {
    return edges_cross(*left->west, *left->east, *right->west, *right->east);
  }

  bool crosses_neighbor(const Edge& edge) const {
    const auto next = std::next(edge.position);
    return (edge.position != active_.begin() && do_edges_cross(*std::prev(edge.position), &edge)) ||
           (next != active_.end() && do_edges_cross(&edge, *next));
  }

  // Checks each edge of the range against what is north of it.
  bool check_neighbors(ActiveEdges::iterator edge, ActiveEdges::iterator end) const {
    for (; edge != end; ++edge) {
      const Edge* const north = edge == active_.begin() ? nullptr : *std::prev(edge);
      const bool is_area_north =
          north != nullptr ? !north->is_eastward : area_.reference_winding == 1;
      if ((*edge)->is_eastward != is_area_north ||
          (north != nullptr && do_edges_cross(north, *edge)))
        return false;
    }
    return true;
  }

  // `corners` are all those at one point, and `passing` are the edges through it.
  bool check_contacts(std::span<Edge* const> corners,
                      std::ranges::subrange<ActiveEdges::iterator> passing) {
    if (corners.size() == 1 && passing.empty()) return true;
    std::set<std::uint32_t> ring_indexes;
    const auto is_new_ring = [&](const Edge* edge) {
      return ring_indexes.insert(edge->ring_index).second;
    };
    if (!std::ranges::all_of(corners, is_new_ring)) return false;
    if (ring_indexes.contains(0)) {
      for (const std::uint32_t index : ring_indexes) {
        if (index > 0 && ++shared_vertex_counts_[index] > 1) return false;
      }
    }
    return std::ranges::distance(passing) <= 1 && std::ranges::all_of(passing, is_new_ring);
  }

  bool pass_point(std::span<Edge* const> corners) {
    for (Edge* const corner : corners) {
      for (Edge* const edge : list_edges(*corner, /*is_west_end=*/false)) {
        if (edge != nullptr && std::exchange(edge->is_active, false)) active_.erase(edge->position);
      }
    }
    const auto [first, end] = active_.equal_range(corners.front()->get_start());
    if (!check_contacts(corners, {first, end})) return false;
    const auto north = first == active_.begin() ? active_.end() : std::prev(first);
    for (Edge* const corner : corners) {
      for (Edge* const edge : list_edges(*corner, /*is_west_end=*/true)) {
        if (edge != nullptr && !insert_edge(*edge)) return false;
      }
    }
    return check_neighbors(north == active_.end() ? active_.begin() : std::next(north),
                           end == active_.end() ? end : std::next(end));
  }

  const Area& area_;
  const Vector pole_;
  std::vector<Edge> edges_;
  ActiveEdges active_;
  // Of each hole with the first ring.
  std::vector<int> shared_vertex_counts_;
};

}  // namespace

bool is_valid_area(const Area& area) { return Sweep(area).check_area(); }

}  // namespace waybill::query::geo
