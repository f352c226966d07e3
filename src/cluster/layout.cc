#include "cluster/layout.h"

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "cluster/host_limits.h"
#include "node/setting_parser.h"
#include "node/spare.h"
#include "node/toml.h"
#include "replication/membership.h"

namespace waybill::cluster {
namespace {

using node::Role;

constexpr std::int64_t layout_format_version = 1;
constexpr std::string_view credentials_setting = "credentials_directory";
// The members share one file system, so none may take the default tenth of it.
constexpr std::int64_t local_log_window_bytes = 256 * mebibyte;

std::string format_toml(const toml::table& table) {
  std::ostringstream text;
  text << table << '\n';
  return text.str();
}

// Returns the members of a set as the settings of `reader` list them.
std::string format_members(const Layout& layout, std::string_view set_name,
                           const NodeLayout& reader) {
  std::vector<std::string> entries;
  for (const NodeLayout& node : layout.nodes) {
    const bool is_joining = node.name == reader.name && !reader.replaced_name.empty();
    if (node.set_name == set_name && !node.is_spare && !is_joining)
      entries.push_back(node.name + "=" + node.get_address());
  }
  if (set_name != node::config_set_name)
    entries.resize(std::min<std::size_t>(entries.size(), replication::max_member_count));
  for (const NodeLayout& node : layout.nodes) {
    if (node.is_spare && set_name == node::config_set_name)
      entries.push_back(node.name + "=" + node.get_address());
  }
  return fmt::to_string(fmt::join(entries, ","));
}

void update_role(NodeLayout& node) {
  if (node.is_spare) node.role = Role::spare;
  if (node.set_name.empty()) return;
  node.role = node.set_name == node::config_set_name ? Role::config : Role::shard;
}

Result<NodeLayout> parse_node(const toml::node& value, const std::string& path) {
  const toml::node_view fields(value);
  NodeLayout node{.name = fields["name"].value_or(""),
                  .set_name = fields["set"].value_or(""),
                  .port = fields["port"].value_or(std::uint16_t{0}),
                  .metrics_port = fields["metrics_port"].value_or(std::uint16_t{0}),
                  .replaced_name = fields["replaces"].value_or(""),
                  .is_spare = fields["is_spare"].value_or(false),
                  .is_retired = fields["is_retired"].value_or(false)};
  update_role(node);
  if (node::validate_name(node.name).ok() && node.port != 0 && node.metrics_port != 0) return node;
  return node::locate_error("a node requires a valid name, port and metrics_port", path, value);
}

Status parse_settings(const toml::table& table, Layout& layout) {
  for (const auto& [name, value] : table) {
    const Result<std::string> text = node::format_toml_value(value);
    const Status status =
        text.ok() ? layout.add_setting(fmt::format("{}={}", name.str(), *text)) : text.error();
    if (!status.ok()) {
      return node::locate_error(status.error().message, layout.get_file_path(), value);
    }
  }
  return {};
}

Status parse_layout(const toml::table& table, Layout& layout) {
  const std::string path = layout.get_file_path();
  const std::int64_t format_version = table["format_version"].value_or(std::int64_t{0});
  if (format_version != layout_format_version) {
    return make_error(ErrorCode::unsupported_format,
                      "{} has format_version {}, but this release reads version {}", path,
                      format_version, layout_format_version);
  }
  layout.cluster_id = table["cluster_id"].value_or("");
  layout.cluster_uuid = table["cluster_uuid"].value_or("");
  layout.awaits_init = table["awaits_init"].value_or(false);
  layout.next_port = table["next_port"].value_or(0U);
  const toml::array* nodes = table["nodes"].as_array();
  const toml::array* unregistered_shards = table["unregistered_shards"].as_array();
  const toml::table* settings = table["settings"].as_table();
  if (!node::validate_name(layout.cluster_id).ok() || layout.next_port == 0 || nodes == nullptr ||
      unregistered_shards == nullptr || settings == nullptr) {
    return make_error(ErrorCode::failed_to_parse,
                      "{} requires cluster_id, next_port, nodes, settings and unregistered_shards",
                      path);
  }
  for (const toml::node& value : *nodes) {
    ASSIGN_OR_RETURN(layout.nodes.emplace_back(), parse_node(value, path));
  }
  for (const toml::node& name : *unregistered_shards) {
    layout.unregistered_shards.emplace_back(name.value_or(""));
  }
  if (layout.select_nodes(Role::config).empty()) {
    return make_error(ErrorCode::failed_to_parse, "{} lists no config member", path);
  }
  return parse_settings(*settings, layout);
}

}  // namespace

std::vector<std::string> Layout::list_owned_paths() const {
  std::vector<std::string> paths{directory + "/logs", directory + "/run"};
  for (const NodeLayout& node : nodes) paths.push_back(get_data_directory(node));
  paths.push_back(get_file_path());
  return paths;
}

Result<NodeLayout> Layout::find_node(std::string_view name) const {
  const auto node = std::ranges::find(nodes, name, &NodeLayout::name);
  if (node != nodes.end()) return *node;
  return make_error(ErrorCode::node_not_found,
                    "the cluster in {} has no node '{}'; 'waybill cluster status' lists its nodes",
                    directory, name);
}

std::vector<NodeLayout> Layout::select_nodes(Role role) const {
  std::vector<NodeLayout> selected;
  std::ranges::copy_if(nodes, std::back_inserter(selected),
                       [role](const NodeLayout& node) { return node.role == role; });
  return selected;
}

std::vector<NodeLayout> Layout::list_active_nodes() const {
  std::vector<NodeLayout> active = nodes;
  std::erase_if(active, [](const NodeLayout& node) { return node.is_retired; });
  return active;
}

std::vector<replication::ReplicaSet> Layout::get_replica_sets() const {
  std::vector<replication::ReplicaSet> replica_sets{get_replica_set(node::config_set_name)};
  for (const NodeLayout& node : select_nodes(Role::shard)) {
    if (std::ranges::count(replica_sets, node.set_name, &replication::ReplicaSet::name) == 0) {
      replica_sets.push_back(get_replica_set(node.set_name));
    }
  }
  return replica_sets;
}

replication::ReplicaSet Layout::get_replica_set(std::string_view set_name) const {
  replication::ReplicaSet replica_set;
  replica_set.set_name(std::string(set_name));
  for (const NodeLayout& node : nodes) {
    if (node.set_name != set_name) continue;
    replication::Member& member = *replica_set.add_members();
    member.set_name(node.name);
    member.set_address(node.get_address());
  }
  return replica_set;
}

std::string Layout::get_uri() const {
  std::string hosts;
  for (const NodeLayout& router : select_nodes(Role::router)) {
    hosts += (hosts.empty() ? "" : ",") + router.get_address();
  }
  const auto credentials = settings.find(std::string(credentials_setting));
  if (credentials == settings.end()) return fmt::format("mongodb://{}/", hosts);
  return fmt::format("mongodb://{}/?tls=true&tlsCAFile={}/authority.pem", hosts,
                     credentials->second);
}

Result<std::vector<NodeLayout>> Layout::add_nodes(std::vector<NodeLayout> added) {
  const std::size_t last_port = next_port + 2 * added.size() - 1;
  if (last_port > std::numeric_limits<std::uint16_t>::max()) {
    return make_error(ErrorCode::invalid_options,
                      "{} nodes need ports {} to {}, but the highest port is 65535", added.size(),
                      next_port, last_port);
  }
  for (NodeLayout& node : added) node.port = next_port++;
  for (NodeLayout& node : added) node.metrics_port = next_port++;
  nodes.insert(nodes.end(), added.begin(), added.end());
  return added;
}

Status Layout::add_setting(std::string_view assignment) {
  node::Settings scratch;
  RETURN_IF_ERROR(node::apply_assignment(scratch, assignment));
  const std::string name(assignment.substr(0, assignment.find('=')));
  std::string value(assignment.substr(name.size() + 1));
  if (name.ends_with("_directory") && value.empty()) {
    settings.erase(name);
    return {};
  }
  if (name != credentials_setting &&
      std::ranges::count(node::list_identity_settings(scratch), name, &node::Setting::name) > 0) {
    return make_error(ErrorCode::invalid_options,
                      "setting '{}' differs between nodes and cannot be set for a cluster", name);
  }
  if (name.ends_with("_directory")) value = std::filesystem::absolute(value).lexically_normal();
  settings[name] = std::move(value);
  return {};
}

std::vector<NodeLayout> make_members(Role role, const std::string& set_name) {
  std::vector<NodeLayout> members;
  members.reserve(members_per_set);
  for (std::uint32_t index = 0; index < members_per_set; ++index) {
    members.push_back({fmt::format("{}-{}", set_name, index), role, set_name});
  }
  return members;
}

Result<Layout> load_layout(FileSystem& file_system, const std::string& directory) {
  Layout layout{.directory = directory};
  ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(layout.get_file_path()));
  if (!exists) {
    return make_error(ErrorCode::not_found, "{} holds no cluster: it has no cluster.toml",
                      directory);
  }
  ASSIGN_OR_RETURN(const std::string text, read_file(file_system, layout.get_file_path()));
  ASSIGN_OR_RETURN(const toml::table table, node::parse_toml(text, layout.get_file_path()));
  RETURN_IF_ERROR(parse_layout(table, layout));
  for (NodeLayout& node : layout.nodes) {
    if (!node.is_spare) continue;
    ASSIGN_OR_RETURN(const std::optional<messages::Assignment> assignment,
                     node::read_assignment(file_system, layout.get_data_directory(node)));
    if (assignment) node.set_name = assignment->replica_set().name();
    // Without its data, a replaced spare is a spare again.
    node.is_retired &= assignment.has_value();
    update_role(node);
  }
  return layout;
}

Status save_layout(FileSystem& file_system, const Layout& layout) {
  toml::array nodes;
  for (const NodeLayout& node : layout.nodes) {
    nodes.push_back(toml::table{{"name", node.name},
                                {"set", node.is_spare ? "" : node.set_name},
                                {"port", node.port},
                                {"metrics_port", node.metrics_port},
                                {"replaces", node.replaced_name},
                                {"is_spare", node.is_spare},
                                {"is_retired", node.is_retired}});
  }
  toml::array unregistered_shards;
  for (const std::string& name : layout.unregistered_shards) unregistered_shards.push_back(name);
  toml::table settings;
  for (const auto& [name, value] : layout.settings) settings.insert(name, value);
  const toml::table table{{"format_version", layout_format_version},
                          {"cluster_id", layout.cluster_id},
                          {"cluster_uuid", layout.cluster_uuid},
                          {"awaits_init", layout.awaits_init},
                          {"next_port", layout.next_port},
                          {"unregistered_shards", unregistered_shards},
                          {"settings", settings},
                          {"nodes", nodes}};
  return replace_file(file_system, layout.get_file_path(), format_toml(table));
}

std::string format_node_settings(const Layout& layout, const NodeLayout& node) {
  toml::table table{{"name", node.name},
                    {"cluster_id", layout.cluster_id},
                    {"listen", node.get_address()},
                    {"metrics_listen", node.get_metrics_address()},
                    {"config_members", format_members(layout, node::config_set_name, node)},
                    {"pid_file", layout.get_pid_path(node)}};
  if (!layout.cluster_uuid.empty()) table.insert("cluster_uuid", layout.cluster_uuid);
  for (const auto& [name, value] : layout.settings) table.insert(name, value);
  if (node.role != Role::router) {
    table.insert("data_directory", layout.get_data_directory(node));
    const std::size_t member_count = std::ranges::count_if(
        layout.nodes, [](const NodeLayout& other) { return other.role != Role::router; });
    table.insert("cache_bytes", std::int64_t(choose_cache_bytes(member_count)));
    table.insert("log_window_bytes", local_log_window_bytes);
  }
  if (node.role == Role::shard && !node.is_spare) {
    table.insert("shard", node.set_name);
    table.insert("members", format_members(layout, node.set_name, node));
    table.insert("io_thread_count", std::int64_t(choose_io_thread_count(layout.nodes.size())));
  }
  return "# Generated from ../cluster.toml at each start.\n" + format_toml(table);
}

Result<node::Settings> make_node_settings(const Layout& layout, const NodeLayout& node) {
  node::Settings settings = make_default_settings(node.role);
  RETURN_IF_ERROR(node::apply_settings_text(settings, format_node_settings(layout, node),
                                            layout.get_settings_path(node)));
  return settings;
}

}  // namespace waybill::cluster
