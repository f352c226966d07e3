#include "cluster/supervisor.h"

#include <csignal>
#include <deque>
#include <fstream>
#include <map>
#include <set>
#include <thread>

#include "cluster/health_check.h"
#include "cluster/host_limits.h"
#include "cluster/process.h"

namespace waybill::cluster {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration start_timeout = 120s;
constexpr Duration follower_timeout = 5s;
constexpr Duration stop_timeout = 15s;
constexpr Duration exit_timeout = 3s;
constexpr Duration poll_interval = 10ms;
constexpr std::size_t log_tail_line_count = 5;

// Returns false if `predicate` is still false after `timeout`.
bool wait_until(const auto& predicate, Duration timeout) {
  const auto deadline = Clock::now() + timeout;
  while (true) {
    const auto poll_time = Clock::now();
    if (predicate()) return true;
    if (Clock::now() > deadline) return false;
    // Polling many nodes must leave them most of the time.
    std::this_thread::sleep_for(poll_interval + (Clock::now() - poll_time));
  }
}

bool is_running(const Layout& layout, const NodeLayout& node) {
  return find_lock_owner(layout.get_pid_path(node)).has_value();
}

std::vector<NodeLayout> select_stopped_nodes(const Layout& layout, std::vector<NodeLayout> nodes) {
  std::erase_if(nodes, [&](const NodeLayout& node) { return is_running(layout, node); });
  return nodes;
}

Error describe_exit(const Layout& layout, const NodeLayout& node) {
  std::ifstream log(layout.get_log_path(node));
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > log_tail_line_count) lines.pop_front();
  }
  return make_error(ErrorCode::operation_failed, "{} exited; {} ends with:\n{}", node.name,
                    layout.get_log_path(node), fmt::join(lines, "\n"));
}

Result<pid_t> spawn_node(const Layout& layout, const NodeLayout& node) {
  // Not synced: it is rewritten at every start.
  std::ofstream file(layout.get_settings_path(node));
  file << format_node_settings(layout, node) << std::flush;
  if (!file) return make_system_error("write", layout.get_settings_path(node));
  const node::Role role = node.is_spare ? node::Role::spare : node.role;
  return spawn_detached_process(
      {std::string(node::get_role_name(role)), "--settings", layout.get_settings_path(node)},
      layout.get_log_path(node));
}

Status wait_until_listening(RealRuntime& runtime, const Layout& layout,
                            std::vector<NodeLayout> pending,
                            const std::map<std::string, pid_t>& pids) {
  Status status;
  const auto poll_nodes = [&] {
    const std::vector<NodeProbe> probes = probe_nodes(runtime, pending);
    std::vector<NodeLayout> remaining;
    for (std::size_t index = 0; index < pending.size(); ++index) {
      if (has_child_exited(pids.at(pending[index].name))) {
        status = describe_exit(layout, pending[index]);
        return true;
      }
      if (probes[index].health == Health::unreachable) remaining.push_back(pending[index]);
    }
    pending = std::move(remaining);
    return pending.empty();
  };
  if (wait_until(poll_nodes, start_timeout)) return status;
  return make_error(ErrorCode::timeout, "{} does not listen after {} s; see {}",
                    pending.front().name, to_seconds(start_timeout),
                    layout.get_log_path(pending.front()));
}

void remove_ready_nodes(RealRuntime& runtime, std::vector<NodeLayout>& nodes) {
  const std::vector<NodeProbe> probes = probe_nodes(runtime, nodes);
  std::vector<NodeLayout> remaining;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (probes[index].health != Health::ready) remaining.push_back(std::move(nodes[index]));
  }
  nodes = std::move(remaining);
}

// Removes the sets that have a primary. Returns what the first of the others is waiting for.
// Fails if a set waits for an operator.
Result<std::string> remove_sets_with_primary(Administrator& administrator,
                                             std::vector<replication::ReplicaSet>& replica_sets) {
  std::set<std::string> elected;
  std::map<std::string, std::string> explanations;
  for (const node::MemberReport& report : administrator.query_members(replica_sets)) {
    if (report.awaits_consent()) {
      return make_error(ErrorCode::illegal_operation,
                        "the nodes are running, but {} is waiting for {}", report.peer.name,
                        report.status->waiting_for());
    }
    if (report.status.ok() && report.status->state() == "primary") elected.insert(report.set_name);
    explanations[report.set_name] +=
        fmt::format("\n  {}: {}", report.peer.name,
                    report.status.ok()
                        ? report.status->state() + ", waiting for " + report.status->waiting_for()
                        : report.status.error().message);
  }
  std::erase_if(replica_sets, [&](const auto& set) { return elected.contains(set.name()); });
  if (replica_sets.empty()) return std::string();
  const std::string& name = replica_sets.front().name();
  return fmt::format("{} has no primary:{}", name, explanations[name]);
}

}  // namespace

Status check_host(Runtime& runtime, const Layout& layout, const std::vector<NodeLayout>& nodes) {
  const std::vector<NodeLayout> stopped = select_stopped_nodes(layout, nodes);
  RETURN_IF_ERROR(
      check_demands(measure_demands(layout.directory, stopped.size(), layout.nodes.size())));
  for (const NodeLayout& node : stopped) {
    for (const std::string& address : {node.get_address(), node.get_metrics_address()}) {
      const auto listener = runtime.get_network().listen(address, Channel::plain, [](auto) {});
      if (!listener.ok()) {
        return make_error(ErrorCode::invalid_options, "{} cannot use its port: {}", node.name,
                          listener.error().message);
      }
    }
  }
  return {};
}

Status start_nodes(RealRuntime& runtime, const Layout& layout,
                   const std::vector<NodeLayout>& nodes) {
  RETURN_IF_ERROR(runtime.get_file_system().create_directories(layout.directory + "/logs"));
  RETURN_IF_ERROR(runtime.get_file_system().create_directories(layout.directory + "/run"));
  const std::vector<NodeLayout> stopped = select_stopped_nodes(layout, nodes);
  std::map<std::string, pid_t> pids;
  const auto spawn_nodes = [&]() -> Status {
    for (const NodeLayout& node : stopped) {
      ASSIGN_OR_RETURN(const pid_t pid, spawn_node(layout, node));
      pids[node.name] = pid;
    }
    return wait_until_listening(runtime, layout, stopped, pids);
  };
  Status status = spawn_nodes();
  if (status.ok()) return status;
  for (const auto& [name, pid] : pids) {
    if (!has_child_exited(pid)) kill(pid, SIGKILL);
  }
  RETURN_IF_ERROR(stop_nodes(layout, stopped, SIGKILL));
  return status;
}

Status wait_until_serving(Administrator& administrator, const Layout& layout,
                          const std::vector<NodeLayout>& nodes) {
  std::vector<NodeLayout> routers;
  std::vector<NodeLayout> members;
  for (const NodeLayout& node : nodes)
    (node.role == node::Role::router ? routers : members).push_back(node);
  std::vector<replication::ReplicaSet> replica_sets = layout.get_replica_sets();
  std::erase_if(replica_sets, [&](const replication::ReplicaSet& replica_set) {
    return std::ranges::count(members, replica_set.name(), &NodeLayout::set_name) == 0;
  });

  Result<std::string> wait_reason = std::string();
  std::vector<NodeLayout> exited;
  const auto is_serving_or_failed = [&] {
    exited = select_stopped_nodes(layout, nodes);
    wait_reason = remove_sets_with_primary(administrator, replica_sets);
    if (!wait_reason.ok()) return true;
    if (wait_reason->empty()) remove_ready_nodes(administrator.get_runtime(), routers);
    if (wait_reason->empty() && !routers.empty())
      wait_reason = routers.front().name + " is not ready";
    return wait_reason->empty() || !exited.empty();
  };
  wait_until(is_serving_or_failed, start_timeout);
  if (!exited.empty()) return describe_exit(layout, exited.front());
  RETURN_IF_ERROR(wait_reason);
  if (!wait_reason->empty()) {
    return make_error(ErrorCode::timeout, "the nodes are running, but after {} s {}",
                      to_seconds(start_timeout), *wait_reason);
  }
  const auto are_members_ready = [&] {
    remove_ready_nodes(administrator.get_runtime(), members);
    return members.empty();
  };
  wait_until(are_members_ready, follower_timeout);
  return {};
}

Status wait_until_ready(RealRuntime& runtime, const Layout& layout, std::vector<NodeLayout> nodes) {
  std::vector<NodeLayout> exited;
  const auto are_ready_or_failed = [&] {
    remove_ready_nodes(runtime, nodes);
    exited = select_stopped_nodes(layout, nodes);
    return nodes.empty() || !exited.empty();
  };
  wait_until(are_ready_or_failed, start_timeout);
  if (!exited.empty()) return describe_exit(layout, exited.front());
  if (nodes.empty()) return {};
  return make_error(ErrorCode::timeout, "{} is not ready after {} s", nodes.front().name,
                    to_seconds(start_timeout));
}

bool wait_for_exit(const Layout& layout, const NodeLayout& node) {
  return wait_until([&] { return !is_running(layout, node); }, exit_timeout);
}

Status stop_nodes(const Layout& layout, const std::vector<NodeLayout>& nodes, int signal,
                  Duration extra_wait) {
  std::vector<NodeLayout> running = nodes;
  const auto have_exited = [&] {
    std::erase_if(running, [&](const NodeLayout& node) { return !is_running(layout, node); });
    return running.empty();
  };
  for (const int next_signal : {signal, SIGKILL}) {
    for (const NodeLayout& node : running) {
      const std::optional<pid_t> pid = find_lock_owner(layout.get_pid_path(node));
      if (pid && kill(*pid, next_signal) != 0 && errno != ESRCH) {
        return make_system_error("signal", node.name);
      }
      if (pid) kill(*pid, SIGCONT);
    }
    if (wait_until(have_exited, stop_timeout + std::exchange(extra_wait, {}))) return {};
  }
  return make_error(ErrorCode::timeout, "{} did not exit after SIGKILL", running.front().name);
}

}  // namespace waybill::cluster
