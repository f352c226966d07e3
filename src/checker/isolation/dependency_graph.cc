#include "checker/isolation/dependency_graph.h"

#include <algorithm>
#include <deque>
#include <limits>
#include <utility>

#include "base/check.h"

namespace waybill::checker {
namespace {

using Node = DependencyGraph::Node;
using Edge = DependencyGraph::Edge;
using EdgeLists = std::vector<std::vector<Edge>>;

constexpr std::size_t unreached = std::numeric_limits<std::size_t>::max();
// The search of a component stops after it has visited each edge this many times on average. It is
// therefore exhaustive for up to this many nodes.
constexpr std::size_t max_visits_per_edge = 256;

// Returns the strongly connected components with more than one node. This is Tarjan's algorithm
// with an explicit stack, because a path can be as long as the history.
std::vector<std::vector<Node>> find_components(const EdgeLists& edges, DependencyType last_type) {
  struct Frame {
    Node node;
    std::size_t stack_index;
    std::size_t next_edge_index = 0;
  };
  std::vector<std::vector<Node>> components;
  std::vector<bool> is_visited(edges.size());
  // The lowest index of `stack` that a node on that stack reaches; `unreached` for other nodes.
  std::vector<std::size_t> low_links(edges.size(), unreached);
  std::vector<Node> stack;
  std::vector<Frame> frames;
  const auto visit_node = [&](Node node) {
    is_visited[node] = true;
    low_links[node] = stack.size();
    frames.push_back({node, stack.size()});
    stack.push_back(node);
  };
  for (Node root = 0; root < edges.size(); ++root) {
    if (!is_visited[root]) visit_node(root);
    while (!frames.empty()) {
      Frame& frame = frames.back();
      if (frame.next_edge_index < edges[frame.node].size()) {
        const Edge& edge = edges[frame.node][frame.next_edge_index];
        if (edge.dependency.type <= last_type) {
          if (!is_visited[edge.target]) {
            visit_node(edge.target);
            continue;
          }
          low_links[frame.node] = std::min(low_links[frame.node], low_links[edge.target]);
        }
        ++frame.next_edge_index;
        continue;
      }
      if (low_links[frame.node] == frame.stack_index) {
        const auto first = stack.begin() + frame.stack_index;
        for (auto node = first; node != stack.end(); ++node) low_links[*node] = unreached;
        if (stack.end() - first > 1) components.emplace_back(first, stack.end());
        stack.erase(first, stack.end());
      }
      frames.pop_back();
    }
  }
  return components;
}

// Breadth-first searches in which auxiliary edges have length 0.
class CycleSearch {
 public:
  CycleSearch(const EdgeLists& edges, DependencyType last_type)
      : edges_(edges), last_type_(last_type), states_(edges.size()) {}

  Cycle find_shortest_cycle(const std::vector<Node>& component) {
    std::size_t edge_count = 0;
    for (const Node node : component) {
      states_[node].is_searchable = true;
      edge_count += edges_[node].size();
    }
    visit_count_ = 0;
    Cycle shortest;
    for (const Node start : component) {
      if (visit_count_ < max_visits_per_edge * edge_count) {
        Cycle cycle = find_cycle_through(start, shortest.empty() ? unreached : shortest.size());
        if (!cycle.empty()) shortest = std::move(cycle);
      }
      // No shorter cycle contains `start`.
      states_[start].is_searchable = false;
    }
    CHECK(!shortest.empty(), "a component of {} nodes has no cycle", component.size());
    return shortest;
  }

 private:
  struct NodeState {
    bool is_searchable = false;
    // The length and the last edge of the shortest nonempty path from the start.
    std::size_t distance = unreached;
    Node predecessor = 0;
    const Edge* last_edge = nullptr;
  };

  // Returns the shortest cycle through `start` if it is shorter than `length_limit`.
  Cycle find_cycle_through(Node start, std::size_t length_limit) {
    std::vector<Node> reached_nodes;
    std::deque<std::pair<Node, std::size_t>> queue = {{start, 0}};
    while (!queue.empty()) {
      const auto [node, distance] = queue.front();
      queue.pop_front();
      if (distance >= states_[start].distance) break;
      if (distance > states_[node].distance) continue;
      visit_count_ += edges_[node].size();
      for (const Edge& edge : edges_[node]) {
        NodeState& target = states_[edge.target];
        const bool is_auxiliary = edge.dependency.type == DependencyType::none;
        const std::size_t new_distance = distance + (is_auxiliary ? 0 : 1);
        if (edge.dependency.type > last_type_ || !target.is_searchable) continue;
        if (new_distance >= std::min(target.distance, length_limit)) continue;
        target = {true, new_distance, node, &edge};
        reached_nodes.push_back(edge.target);
        queue.emplace(is_auxiliary ? queue.begin() : queue.end(), edge.target, new_distance);
      }
    }
    Cycle cycle = states_[start].distance == unreached ? Cycle() : trace_cycle(start);
    for (const Node node : reached_nodes) states_[node].distance = unreached;
    return cycle;
  }

  Cycle trace_cycle(Node start) const {
    Cycle cycle;
    Node node = start;
    do {
      const Dependency& dependency = states_[node].last_edge->dependency;
      if (dependency.type != DependencyType::none) cycle.push_back(dependency);
      node = states_[node].predecessor;
    } while (node != start);
    std::ranges::reverse(cycle);
    return cycle;
  }

  const EdgeLists& edges_;
  DependencyType last_type_;
  std::vector<NodeState> states_;
  std::size_t visit_count_ = 0;
};

}  // namespace

Node DependencyGraph::add_node() {
  edges_by_source_.emplace_back();
  return edges_by_source_.size() - 1;
}

void DependencyGraph::add_edge(Node source, Node target, Dependency dependency) {
  CHECK(source != target, "node {} depends on itself", source);
  edges_by_source_[source].push_back({target, dependency});
}

std::vector<Cycle> DependencyGraph::find_shortest_cycles(DependencyType last_type) const {
  CycleSearch search(edges_by_source_, last_type);
  std::vector<Cycle> cycles;
  for (const std::vector<Node>& component : find_components(edges_by_source_, last_type)) {
    cycles.push_back(search.find_shortest_cycle(component));
  }
  return cycles;
}

}  // namespace waybill::checker
