#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "query/geo/predicates.h"

namespace waybill::query::geo {

struct Vertex {
  explicit Vertex(Point point) : direction(make_direction(point)), unit(make_unit_vector(point)) {}
  explicit Vertex(const Vector& exact) : direction(exact), unit(exact.normalize()) {}

  // For the predicates.
  Vector direction;
  // For bounds, areas and distances.
  Vector unit;
};

// The edges of a line or of a polygon, with a tree of their bounding boxes.
class EdgeSet {
 public:
  using Path = std::vector<Vertex>;

  struct Edge {
    std::uint32_t start_index = 0;
    std::uint32_t path_index = 0;
  };

  // Every two consecutive vertices of a path must form an edge.
  explicit EdgeSet(std::vector<Path> paths);

  std::span<const Path> get_paths() const { return paths_; }
  std::span<const Edge> get_edges() const { return edges_; }
  const Vertex& get_start(Edge edge) const { return paths_[edge.path_index][edge.start_index]; }
  const Vertex& get_end(Edge edge) const { return paths_[edge.path_index][edge.start_index + 1]; }
  // Returns the vertex before the start. Requires a closed path.
  const Vertex& get_previous(Edge edge) const {
    const Path& path = paths_[edge.path_index];
    return path[edge.start_index == 0 ? path.size() - 2 : edge.start_index - 1];
  }

  // True if `predicate` holds for one of a superset of the edges that meet the arc from `start` to
  // `end`, which can be one point. Requires a live WorkBudget, which it charges but does not obey.
  bool has_nearby_edge(const Vertex& start, const Vertex& end,
                       absl::FunctionRef<bool(Edge)> predicate) const;

 private:
  struct Bounds {
    Vector min;
    Vector max;
  };
  struct Search;

  static Bounds enclose_arc(const Vertex& start, const Vertex& end);
  Bounds build_node(std::size_t node_index, std::span<const Edge> edges);
  bool search_node(std::size_t node_index, std::span<const Edge> edges, Search& search) const;

  std::vector<Path> paths_;
  std::vector<Edge> edges_;
  // Node i has the children 2i + 1 and 2i + 2, each with a half of its edges.
  std::vector<Bounds> nodes_;
};

}  // namespace waybill::query::geo
