#include "checker/isolation/isolation.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "checker/isolation/anomalies.h"
#include "checker/isolation/dependency_graph.h"
#include "checker/isolation/version_order.h"

namespace waybill::checker {
namespace {

using Node = DependencyGraph::Node;
using enum DependencyType;

// Returns a graph in which node i is the commit of transaction i.
DependencyGraph make_commit_graph(const TransactionHistory& history) {
  DependencyGraph graph;
  for (std::size_t index = 0; index < history.size(); ++index) graph.add_node();
  return graph;
}

// Adds the dependencies of one key. `get_write_node` returns the node of a writer that must follow
// the previous writer's commit. `get_read_node` is called once per read.
void add_dependencies(DependencyGraph& graph, const VersionOrder& order,
                      const std::function<Node(TransactionIndex)>& get_write_node,
                      const std::function<Node(TransactionIndex)>& get_read_node) {
  const std::vector<TransactionIndex>& writers = order.writers;
  const auto add_write_write = [&](TransactionIndex first, TransactionIndex second) {
    if (first != second)
      graph.add_edge(first, get_write_node(second), {write_write, first, order.key});
  };
  for (std::size_t index = 1; index < writers.size(); ++index) {
    add_write_write(writers[index - 1], writers[index]);
  }
  // Replaces an edge from each reader of the longest list to each unobserved writer.
  const Node unobserved_node = graph.add_node();
  for (const TransactionIndex writer : order.unobserved_writers) {
    graph.add_edge(unobserved_node, writer);
    if (!writers.empty()) add_write_write(writers.back(), writer);
  }
  for (const auto& [reader, event_count] : order.reads) {
    const Node read_node = get_read_node(reader);
    if (event_count > 0) {
      const TransactionIndex writer = writers[event_count - 1];
      graph.add_edge(writer, read_node, {write_read, writer, order.key});
    }
    graph.add_edge(read_node, event_count < writers.size() ? writers[event_count] : unobserved_node,
                   {read_write, reader, order.key});
  }
}

// Each transaction has a node for its snapshot, which precedes its commit. Read-write edges lead
// from a snapshot to a commit, and all others from a commit to a snapshot. A cycle thus cannot have
// two consecutive read-write edges, which is exactly what snapshot isolation allows.
DependencyGraph build_snapshot_graph(const TransactionHistory& history,
                                     const std::vector<VersionOrder>& orders) {
  DependencyGraph graph = make_commit_graph(history);
  for (TransactionIndex index = 0; index < history.size(); ++index) {
    graph.add_edge(graph.add_node(), index);
  }
  const auto get_snapshot_node = [&](TransactionIndex index) { return history.size() + index; };
  for (const VersionOrder& order : orders)
    add_dependencies(graph, order, get_snapshot_node, get_snapshot_node);
  return graph;
}

// Each commit, and each read of one key, takes effect at one instant between the start and the end
// of its transaction. The reads of one snapshot have separate nodes: journal/isolation_checker.md.
DependencyGraph build_real_time_graph(const TransactionHistory& history,
                                      const std::vector<VersionOrder>& orders) {
  DependencyGraph graph = make_commit_graph(history);
  // A chain with one node per end time replaces the edges between all pairs of transactions.
  std::vector<Duration> end_times;
  end_times.reserve(history.size());
  for (const Transaction& transaction : history) end_times.push_back(transaction.end_time);
  std::ranges::sort(end_times);
  const Node first_time_node = history.size();
  for (std::size_t index = 0; index < end_times.size(); ++index) {
    const Node node = graph.add_node();
    if (node > first_time_node) graph.add_edge(node - 1, node);
  }
  const auto find_time_node = [&](Duration time) -> Node {
    return first_time_node + (std::ranges::lower_bound(end_times, time) - end_times.begin());
  };
  const auto add_interval = [&](Node node, TransactionIndex index, bool has_ended) {
    const Node start_node = find_time_node(history[index].start_time);
    if (start_node > first_time_node) graph.add_edge(start_node - 1, node);
    if (has_ended)
      graph.add_edge(node, find_time_node(history[index].end_time), {real_time, index});
  };
  for (TransactionIndex index = 0; index < history.size(); ++index) {
    // A commit with an unknown outcome may take effect after the client stopped waiting.
    add_interval(index, index, history[index].outcome == Outcome::completed);
  }
  const auto add_read_node = [&](TransactionIndex reader) {
    const Node node = graph.add_node();
    add_interval(node, reader, true);
    return node;
  };
  for (const VersionOrder& order : orders)
    add_dependencies(graph, order, std::identity(), add_read_node);
  return graph;
}

std::size_t count_dependencies(const Cycle& cycle, DependencyType type) {
  return std::ranges::count(cycle, type, &Dependency::type);
}

AnomalyType classify_snapshot_cycle(const Cycle& cycle) {
  const std::size_t read_write_count = count_dependencies(cycle, read_write);
  if (read_write_count > 1) return AnomalyType::g_nonadjacent;
  if (read_write_count == 1) return AnomalyType::g_single;
  return count_dependencies(cycle, write_read) > 0 ? AnomalyType::g1c : AnomalyType::g0;
}

AnomalyType classify_real_time_cycle(const TransactionHistory& history, const Cycle& cycle) {
  const auto is_missed_by_snapshot = [&](const Dependency& dependency) {
    return dependency.type == read_write && !history[dependency.source].is_single_document;
  };
  if (std::ranges::any_of(cycle, is_missed_by_snapshot)) return AnomalyType::stale_snapshot;
  const auto missed = std::ranges::find(cycle, read_write, &Dependency::type);
  if (missed == cycle.end()) return AnomalyType::real_time_order;
  const bool is_seen_at_other_key = std::ranges::any_of(cycle, [&](const Dependency& dependency) {
    return dependency.type != real_time && dependency.key != missed->key;
  });
  return is_seen_at_other_key ? AnomalyType::partial_commit : AnomalyType::real_time_order;
}

std::string describe_dependency(const Dependency& dependency, TransactionIndex target) {
  const auto& [type, source, key] = dependency;
  if (type == write_write)
    return fmt::format("T{} appended to key {} before T{}", source, key, target);
  if (type == write_read)
    return fmt::format("T{} appended to key {}, and T{} read that", source, key, target);
  if (type == read_write)
    return fmt::format("T{} read key {} without the append of T{}", source, key, target);
  return fmt::format("T{} ended before T{} began", source, target);
}

void report_cycle(AnomalyReport& report, AnomalyType type, Cycle cycle) {
  std::ranges::rotate(cycle, std::ranges::min_element(cycle, {}, &Dependency::source));
  std::string description = fmt::format("a cycle of {} dependencies:", cycle.size());
  std::vector<TransactionIndex> transactions;
  for (std::size_t index = 0; index < cycle.size(); ++index) {
    description +=
        "\n  " + describe_dependency(cycle[index], cycle[(index + 1) % cycle.size()].source);
    transactions.push_back(cycle[index].source);
  }
  report.add_anomaly(type, std::move(description), std::move(transactions));
}

Status validate_transaction(const Transaction& transaction, TransactionIndex index) {
  if (transaction.end_time < transaction.start_time) {
    return make_error(ErrorCode::bad_value, "the end_time of T{} precedes its start_time", index);
  }
  for (const Step& step : transaction.steps) {
    if (transaction.is_single_document && step.key != transaction.steps.front().key) {
      return make_error(ErrorCode::bad_value, "single-document operation T{} has several keys",
                        index);
    }
  }
  return {};
}

}  // namespace

Result<Violations> check_isolation(const TransactionHistory& history) {
  for (TransactionIndex index = 0; index < history.size(); ++index) {
    RETURN_IF_ERROR(validate_transaction(history[index], index));
  }
  AnomalyReport report(history);
  ASSIGN_OR_RETURN(const std::vector<VersionOrder> orders, infer_version_orders(history, report));

  // One search per type, so that a short cycle does not hide a longer one of a more severe type.
  // Each search reports the cycles that the preceding ones could not find.
  const DependencyGraph snapshot_graph = build_snapshot_graph(history, orders);
  for (const DependencyType last_type : {write_write, write_read, read_write}) {
    for (const Cycle& cycle : snapshot_graph.find_shortest_cycles(last_type)) {
      if (count_dependencies(cycle, last_type) > 0)
        report_cycle(report, classify_snapshot_cycle(cycle), cycle);
    }
  }
  for (const Cycle& cycle :
       build_real_time_graph(history, orders).find_shortest_cycles(real_time)) {
    // A cycle without a real-time edge is in the snapshot graph too.
    if (count_dependencies(cycle, real_time) > 0)
      report_cycle(report, classify_real_time_cycle(history, cycle), cycle);
  }
  return report.get_violations();
}

}  // namespace waybill::checker
