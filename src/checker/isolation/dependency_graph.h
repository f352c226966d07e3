#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "checker/isolation/transaction_history.h"

namespace waybill::checker {

// Why one transaction precedes another.
enum class DependencyType : std::uint8_t {
  none,         // An auxiliary edge, which adds nothing to the length of a cycle.
  write_write,  // The other appended after it.
  write_read,   // The other read its append.
  read_write,   // It read a list that lacks the other's append.
  real_time,    // It ended before the other began.
};

struct Dependency {
  DependencyType type = DependencyType::none;
  TransactionIndex source = 0;
  ListKey key = 0;
};

// The target of each dependency is the source of the next one, or of the first.
using Cycle = std::vector<Dependency>;

class DependencyGraph {
 public:
  using Node = std::size_t;
  struct Edge {
    Node target = 0;
    Dependency dependency;
  };

  // Nodes are numbered from 0.
  Node add_node();
  // Auxiliary edges alone must not form a cycle.
  void add_edge(Node source, Node target, Dependency dependency = {});

  // Returns the shortest cycle of each strongly connected component, using the types up to
  // `last_type`. The work is linear in the size of the graph: in a component too large for an
  // exhaustive search, the result is the shortest cycle through the nodes that were tried.
  std::vector<Cycle> find_shortest_cycles(DependencyType last_type) const;

 private:
  std::vector<std::vector<Edge>> edges_by_source_;
};

}  // namespace waybill::checker
