#include "cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <random>
#include <set>
#include <thread>

#include "cluster/health_check.h"
#include "cluster/host_limits.h"
#include "cluster/process.h"
#include "cluster/supervisor.h"
#include "node/settings_report.h"
#include "node/spare_report.h"
#include "replication/membership.h"
#include "runtime/real/posix_file_system.h"

namespace waybill::cluster {
namespace {

using node::Role;

// Drivers look for a router that went away once per heartbeatFrequencyMS, by default 10 s. If the
// next router stopped earlier, they might know of none.
constexpr Duration router_rediscovery_time = 11s;

std::string make_absolute(const std::string& directory) {
  return (std::filesystem::absolute(directory) / "").lexically_normal().parent_path();
}

std::string make_shard_name(std::size_t index) { return fmt::format("shard{}", index); }

Result<Layout> create_layout(FileSystem& file_system, const std::string& directory,
                             const StartOptions& options) {
  std::random_device random;
  Layout layout{.directory = directory,
                .cluster_id = fmt::format("{:08x}{:08x}", random(), random()),
                .awaits_init = true,
                .next_port = options.base_port.value_or(StartOptions::default_base_port)};
  std::vector<NodeLayout> nodes;
  while (nodes.size() < options.router_count.value_or(StartOptions::default_router_count)) {
    nodes.push_back({fmt::format("router-{}", nodes.size()), Role::router});
  }
  std::ranges::copy(make_members(Role::config, std::string(node::config_set_name)),
                    std::back_inserter(nodes));
  auto& shards = layout.unregistered_shards;
  while (shards.size() < options.shard_count.value_or(StartOptions::default_shard_count)) {
    shards.push_back(make_shard_name(shards.size()));
    std::ranges::copy(make_members(Role::shard, shards.back()), std::back_inserter(nodes));
  }
  RETURN_IF_ERROR(layout.add_nodes(std::move(nodes)));
  // destroy() deletes these paths, so they must not hold anything else.
  for (const std::string& path : layout.list_owned_paths()) {
    ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(path));
    if (!exists) continue;
    return make_error(ErrorCode::invalid_options, "{} holds no cluster, but {} already exists",
                      directory, path);
  }
  return layout;
}

Status add_spares(Layout& layout, std::size_t spare_count) {
  std::vector<NodeLayout> spares;
  for (std::size_t index = 0; index < spare_count; ++index) {
    const std::string name = fmt::format("spare-{}", index);
    if (!layout.find_node(name).ok())
      spares.push_back({.name = name, .role = Role::spare, .is_spare = true});
  }
  if (!spares.empty()) RETURN_IF_ERROR(layout.add_nodes(std::move(spares)));
  return {};
}

bool may_have_retired_nodes(const Layout& layout) {
  return std::ranges::any_of(
      layout.nodes, [](const NodeLayout& node) { return node.is_spare || node.is_retired; });
}

// `reports` are of all members of `layout`.
std::set<std::string> list_retired_names(const Layout& layout,
                                         const std::vector<node::MemberReport>& reports) {
  std::set<std::string> names;
  if (!may_have_retired_nodes(layout)) return names;
  std::vector<replication::ReplicaSet> sets = layout.get_replica_sets();
  node::adopt_reported_members(sets, reports);
  for (const node::MemberReport& report : reports) {
    const auto set = std::ranges::find(sets, report.set_name, &replication::ReplicaSet::name);
    if (replication::is_removed(*set, report.peer.name) ||
        layout.find_node(report.peer.name)->is_retired ||
        (report.status.ok() && report.status->state() == "retired")) {
      names.insert(report.peer.name);
    }
  }
  return names;
}

// The operator starts those, so the layout lacks them. Each returned set has only that member.
std::vector<replication::ReplicaSet> list_non_voting_members(
    const std::vector<node::MemberReport>& reports) {
  std::vector<replication::ReplicaSet> sets;
  for (const node::MemberReport& report : reports) {
    if (!report.status.ok() || report.status->state() != "primary") continue;
    for (const replication::Member& member : report.status->replica_set().members()) {
      if (!member.is_non_voting()) continue;
      sets.emplace_back().set_name(report.set_name);
      *sets.back().add_members() = member;
    }
  }
  return sets;
}

// Returns the options that give the cluster's shape, unless `options` agree with it.
std::optional<std::string> find_shape_conflict(const Layout& layout, const StartOptions& options) {
  const std::size_t shard_count = layout.get_replica_sets().size() - 1;
  const std::size_t router_count = layout.select_nodes(Role::router).size();
  const std::uint16_t base_port = layout.nodes.front().port;
  if (options.shard_count.value_or(shard_count) != shard_count ||
      options.router_count.value_or(router_count) != router_count ||
      options.base_port.value_or(base_port) != base_port) {
    return fmt::format("--shards {} --routers {} --base-port {}", shard_count, router_count,
                       base_port);
  }
  return std::nullopt;
}

// The port makes the name unique for the cluster's lifetime.
NodeLayout make_successor(const Layout& layout, const NodeLayout& peer, std::string replaced_name) {
  return {.name = fmt::format("{}-{}", peer.set_name, layout.next_port),
          .role = peer.role,
          .set_name = peer.set_name,
          .replaced_name = std::move(replaced_name)};
}

// Returns the node of an interrupted replacement of `removed`, or else adds a node to `layout`.
Result<NodeLayout> find_or_add_replacement(Layout& layout, const NodeLayout& removed) {
  for (const NodeLayout& node : layout.nodes) {
    if (node.set_name != removed.set_name || node.replaced_name.empty()) continue;
    if (node.replaced_name == removed.name) return node;
    return make_error(ErrorCode::illegal_operation,
                      "the replacement of {0} by {1} is unfinished; run 'replace-member {0}' first",
                      node.replaced_name, node.name);
  }
  ASSIGN_OR_RETURN(const auto nodes,
                   layout.add_nodes({make_successor(layout, removed, removed.name)}));
  return nodes.front();
}

}  // namespace

Result<LocalCluster> LocalCluster::open(const std::string& directory) {
  PosixFileSystem file_system;
  ASSIGN_OR_RETURN(Layout layout, load_layout(file_system, make_absolute(directory)));
  return connect(std::move(layout));
}

Result<LocalCluster> LocalCluster::connect(Layout layout) {
  raise_open_file_limit();
  ASSIGN_OR_RETURN(const node::Settings settings, make_node_settings(layout, layout.nodes.front()));
  ASSIGN_OR_RETURN(auto administrator, Administrator::connect(settings));
  return LocalCluster(std::move(layout), std::move(administrator));
}

Status check_start_options(const Layout& layout, const StartOptions& options) {
  if (const std::optional<std::string> shape = find_shape_conflict(layout, options)) {
    return make_error(ErrorCode::invalid_options, "the cluster in {} has {}", layout.directory,
                      *shape);
  }
  for (const std::string& assignment : options.assignments) {
    Layout changed = layout;
    RETURN_IF_ERROR(changed.add_setting(assignment));
    if (changed.settings != layout.settings) {
      return make_error(ErrorCode::invalid_options, "the cluster in {} does not have --set {}",
                        layout.directory, assignment);
    }
  }
  return {};
}

Result<LocalCluster> LocalCluster::start(const std::string& directory,
                                         const StartOptions& options) {
  PosixFileSystem file_system;
  Result<Layout> layout = load_layout(file_system, make_absolute(directory));
  if (!layout.ok() && layout.error().code == ErrorCode::not_found) {
    layout = create_layout(file_system, make_absolute(directory), options);
  }
  RETURN_IF_ERROR(layout);
  if (const std::optional<std::string> shape = find_shape_conflict(*layout, options))
    fmt::print(stderr, "The existing cluster keeps {}.\n", *shape);
  for (const std::string& assignment : options.assignments) {
    RETURN_IF_ERROR(layout->add_setting(assignment));
  }
  RETURN_IF_ERROR(add_spares(*layout, options.spare_count));
  RETURN_IF_ERROR(file_system.create_directories(layout->directory));
  ASSIGN_OR_RETURN(LocalCluster cluster, connect(*std::move(layout)));
  RETURN_IF_ERROR(cluster.administrator_->check_certificates());
  RETURN_IF_ERROR(check_host(cluster.get_runtime(), cluster.layout_, cluster.layout_.nodes));
  RETURN_IF_ERROR(save_layout(file_system, cluster.layout_));
  if (cluster.layout_.awaits_init) RETURN_IF_ERROR(cluster.initialize());
  RETURN_IF_ERROR(cluster.start_and_register(cluster.layout_.list_active_nodes()));
  return cluster;
}

Status LocalCluster::update_layout(const std::function<Status()>& edit) {
  const std::string directory = layout_.directory;
  const FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock.is_open() || flock(lock.get(), LOCK_EX) != 0)
    return make_system_error("lock", directory);
  FileSystem& file_system = get_runtime().get_file_system();
  ASSIGN_OR_RETURN(layout_, load_layout(file_system, directory));
  RETURN_IF_ERROR(edit());
  return save_layout(file_system, layout_);
}

Status LocalCluster::initialize() {
  RETURN_IF_ERROR(start_nodes(get_runtime(), layout_, layout_.select_nodes(Role::config)));
  ASSIGN_OR_RETURN(const messages::ClusterDescription cluster,
                   administrator_->initialize_cluster());
  return record_cluster(cluster);
}

Status LocalCluster::record_cluster(const messages::ClusterDescription& cluster) {
  return update_layout([&] {
    layout_.cluster_uuid = cluster.cluster_uuid();
    layout_.awaits_init = false;
    return Status();
  });
}

Status LocalCluster::start_and_register(const std::vector<NodeLayout>& nodes) {
  RETURN_IF_ERROR(start_nodes(get_runtime(), layout_, nodes));
  RETURN_IF_ERROR(wait_until_serving(*administrator_, layout_, nodes));
  if (layout_.unregistered_shards.empty()) return {};
  const std::vector<std::string> names = layout_.unregistered_shards;
  for (const std::string& name : names)
    RETURN_IF_ERROR(administrator_->register_shard(layout_.get_replica_set(name)));
  return update_layout([&] {
    for (const std::string& name : names) std::erase(layout_.unregistered_shards, name);
    return Status();
  });
}

std::vector<replication::ReplicaSet> LocalCluster::list_current_sets() {
  std::vector<replication::ReplicaSet> sets = layout_.get_replica_sets();
  if (may_have_retired_nodes(layout_))
    node::adopt_reported_members(sets, administrator_->query_members(sets));
  return sets;
}

Status LocalCluster::record_retirements() {
  if (!may_have_retired_nodes(layout_)) return {};
  const std::set<std::string> names =
      list_retired_names(layout_, administrator_->query_members(layout_.get_replica_sets()));
  return update_layout([&] {
    for (NodeLayout& node : layout_.nodes) node.is_retired = names.contains(node.name);
    return Status();
  });
}

std::string LocalCluster::describe_nodes() {
  document::Builder builder;
  builder.append_string("uri", layout_.get_uri())
      .append_string("cluster_id", layout_.cluster_id)
      .begin_array("nodes");
  const auto begin_node = [&](const NodeLayout& node, std::string_view state) {
    builder.begin_document("")
        .append_string("name", node.name)
        .append_string("role", node::get_role_name(node.role))
        .append_string("state", state)
        .append_string("address", node.get_address())
        .append_int32("port", node.port);
  };
  const auto get_state = [](const NodeProbe& probe) {
    return probe.health == Health::unreachable ? "unreachable" : "running";
  };
  const auto finish_node = [&](const NodeLayout& node) {
    const std::optional<pid_t> pid = find_lock_owner(layout_.get_pid_path(node));
    pid ? builder.append_int32("pid", *pid) : builder.append_null("pid");
    builder.append_int32("metrics_port", node.metrics_port)
        .append_string("data_directory", layout_.get_data_directory(node))
        .append_string("log_file", layout_.get_log_path(node))
        .end_nested();
  };

  const std::vector<NodeLayout> routers = layout_.select_nodes(Role::router);
  const std::vector<NodeProbe> probes = probe_nodes(get_runtime(), routers);
  for (std::size_t index = 0; index < routers.size(); ++index) {
    begin_node(routers[index], get_state(probes[index]));
    if (!probes[index].release.empty()) builder.append_string("release", probes[index].release);
    finish_node(routers[index]);
  }
  auto reports = administrator_->query_members(layout_.get_replica_sets());
  const std::set<std::string> retired_names = list_retired_names(layout_, reports);
  std::erase_if(reports,
                [&](const auto& report) { return retired_names.contains(report.peer.name); });
  for (const node::MemberReport& report : reports) {
    node::append_member_fields(builder.begin_document(""), report);
    finish_node(*layout_.find_node(report.peer.name));
  }
  for (const node::MemberReport& report :
       administrator_->query_members(list_non_voting_members(reports))) {
    node::append_member_fields(builder.begin_document(""), report);
    builder.end_nested();
  }
  for (const std::string& name : retired_names) {
    const NodeLayout node = *layout_.find_node(name);
    begin_node(node, "retired");
    finish_node(node);
  }
  const std::vector<NodeLayout> spares = layout_.select_nodes(Role::spare);
  const std::vector<NodeProbe> spare_probes = probe_nodes(get_runtime(), spares);
  for (std::size_t index = 0; index < spares.size(); ++index) {
    begin_node(spares[index], get_state(spare_probes[index]));
    finish_node(spares[index]);
  }
  std::vector<node::Problem> problems = administrator_->find_problems(reports);
  for (std::size_t index = 0; index < routers.size(); ++index) {
    if (probes[index].health != Health::unreachable) continue;
    problems.push_back({false, routers[index].name + " is unreachable"});
  }
  node::append_cluster_fields(builder.end_nested(), reports);
  node::append_settings(
      builder, get_runtime().run_task(administrator_->get_observer().list_settings(reports)));
  node::append_replacements(
      builder, get_runtime().run_task(administrator_->get_observer().list_spares(reports)),
      problems);
  node::append_problems(builder, problems);
  return builder.finish();
}

Status LocalCluster::start_node(const std::string& name) {
  ASSIGN_OR_RETURN(const NodeLayout node, layout_.find_node(name));
  if (!wait_for_exit(layout_, node)) {
    return make_error(ErrorCode::illegal_operation, "{} is already running", name);
  }
  RETURN_IF_ERROR(administrator_->check_certificates());
  return start_nodes(get_runtime(), layout_, {node});
}

Status LocalCluster::stop_node(const std::string& name) {
  ASSIGN_OR_RETURN(const NodeLayout node, layout_.find_node(name));
  return stop_nodes(layout_, {node}, SIGTERM);
}

Status LocalCluster::restart_nodes(const std::vector<std::string>& assignments) {
  for (const std::string& assignment : assignments) {
    if (assignment.starts_with("credentials_directory=") ||
        assignment.starts_with("election_timeout_ms=")) {
      return make_error(ErrorCode::invalid_options,
                        "all nodes must change '{}' together: stop the cluster, then start it",
                        assignment.substr(0, assignment.find('=')));
    }
    RETURN_IF_ERROR(layout_.add_setting(assignment));
  }
  RETURN_IF_ERROR(record_retirements());
  RETURN_IF_ERROR(wait_until_ready(get_runtime(), layout_, layout_.list_active_nodes()));
  RETURN_IF_ERROR(update_layout([&]() -> Status {
    for (const std::string& assignment : assignments)
      RETURN_IF_ERROR(layout_.add_setting(assignment));
    return {};
  }));
  std::chrono::steady_clock::time_point next_router_time;
  for (const NodeLayout& node : layout_.list_active_nodes()) {
    if (node.role == Role::router) std::this_thread::sleep_until(next_router_time);
    // A router finishes its running commands, however long they take.
    const Duration drain_wait = node.role == Role::router ? Duration(24h) : Duration::zero();
    RETURN_IF_ERROR(stop_nodes(layout_, {node}, SIGTERM, drain_wait));
    RETURN_IF_ERROR(start_nodes(get_runtime(), layout_, {node}));
    RETURN_IF_ERROR(wait_until_ready(get_runtime(), layout_, {node}));
    next_router_time = std::chrono::steady_clock::now() + router_rediscovery_time;
    fmt::print(stderr, "Restarted {}.\n", node.name);
  }
  return {};
}

Status LocalCluster::stop() {
  // A failure, as on a full disk, only makes the next start include the retired members.
  std::ignore = record_retirements();
  // Routers first, so that their running commands can finish.
  RETURN_IF_ERROR(stop_nodes(layout_, layout_.select_nodes(Role::router), SIGTERM));
  return stop_nodes(layout_, layout_.nodes, SIGTERM);
}

Status LocalCluster::destroy() {
  RETURN_IF_ERROR(stop_nodes(layout_, layout_.nodes, SIGKILL));
  ASSIGN_OR_RETURN(const node::Settings settings,
                   make_node_settings(layout_, layout_.nodes.front()));
  FileSystem& file_system = get_runtime().get_file_system();
  RETURN_IF_ERROR(file_system.remove_path(
      std::filesystem::path(node::get_marker_path(settings)).parent_path()));
  for (const std::string& path : layout_.list_owned_paths()) {
    RETURN_IF_ERROR(file_system.remove_path(path));
  }
  // Fails, as intended, if other files remain.
  rmdir(layout_.directory.c_str());
  return {};
}

Result<replication::ReplicaSet> LocalCluster::add_shard(bool should_register) {
  RETURN_IF_ERROR(administrator_->check_certificates());
  std::string name;
  std::vector<NodeLayout> members;
  RETURN_IF_ERROR(update_layout([&]() -> Status {
    name = make_shard_name(layout_.get_replica_sets().size() - 1);
    ASSIGN_OR_RETURN(members, layout_.add_nodes(make_members(Role::shard, name)));
    if (should_register) layout_.unregistered_shards.push_back(name);
    return check_host(get_runtime(), layout_, members);
  }));
  RETURN_IF_ERROR(start_and_register(members));
  return layout_.get_replica_set(name);
}

Result<NodeLayout> LocalCluster::replace_member(const std::string& name) {
  ASSIGN_OR_RETURN(const NodeLayout removed, layout_.find_node(name));
  if (removed.set_name.empty()) {
    return make_error(ErrorCode::illegal_operation, "{} is a {}, not a member", name,
                      node::get_role_name(removed.role));
  }
  NodeLayout added;
  RETURN_IF_ERROR(update_layout([&]() -> Status {
    ASSIGN_OR_RETURN(added, find_or_add_replacement(layout_, removed));
    return check_host(get_runtime(), layout_, {added});
  }));
  RETURN_IF_ERROR(start_nodes(get_runtime(), layout_, {added}));

  const replication::ReplicaSet replica_set = layout_.get_replica_set(removed.set_name);
  replication::Member member;
  member.set_name(added.name);
  member.set_address(added.get_address());
  RETURN_IF_ERROR(administrator_->replace_member(replica_set, name, member));
  RETURN_IF_ERROR(stop_nodes(layout_, {removed}, SIGTERM));
  RETURN_IF_ERROR(get_runtime().get_file_system().remove_path(layout_.get_data_directory(removed)));
  RETURN_IF_ERROR(update_layout([&] {
    std::erase_if(layout_.nodes, [&](const NodeLayout& node) { return node.name == name; });
    for (NodeLayout& node : layout_.nodes) {
      if (node.name == added.name) node.replaced_name.clear();
    }
    return Status();
  }));
  return added;
}

Status LocalCluster::force_members(const replication::ReplicaSet& replica_set,
                                   const std::string& kept_name) {
  ASSIGN_OR_RETURN(const NodeLayout kept, layout_.find_node(kept_name));
  // The new members name the set as what they replace, so that a repeat finds them.
  const auto is_added = [&](const NodeLayout& node) { return node.replaced_name == kept.set_name; };
  std::vector<NodeLayout> added;
  RETURN_IF_ERROR(update_layout([&]() -> Status {
    while (std::ranges::count_if(layout_.nodes, is_added) + 1 < members_per_set) {
      RETURN_IF_ERROR(layout_.add_nodes({make_successor(layout_, kept, kept.set_name)}));
    }
    std::ranges::copy_if(layout_.nodes, std::back_inserter(added), is_added);
    return check_host(get_runtime(), layout_, added);
  }));
  RETURN_IF_ERROR(start_nodes(get_runtime(), layout_, added));
  replication::ReplicaSet former = replica_set;
  auto& members = *former.mutable_members();
  members.erase(std::remove_if(members.begin(), members.end(),
                               [&](const replication::Member& member) {
                                 return !member.is_non_voting() &&
                                        is_added(*layout_.find_node(member.name()));
                               }),
                members.end());
  replication::ReplicaSet added_set;
  for (const NodeLayout& node : added) {
    replication::Member& member = *added_set.add_members();
    member.set_name(node.name);
    member.set_address(node.get_address());
  }
  RETURN_IF_ERROR(administrator_->force_members(former, kept_name, added_set));
  return update_layout([&] {
    for (NodeLayout& node : layout_.nodes) {
      if (node.set_name != kept.set_name || node.name == kept_name) continue;
      node.is_retired = !is_added(node);
      node.replaced_name.clear();
    }
    return Status();
  });
}

}  // namespace waybill::cluster
