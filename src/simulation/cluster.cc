#include "simulation/cluster.h"

#include <algorithm>

#include "messages/catalog_command.h"
#include "messages/cluster_methods.h"
#include "messages/config_methods.h"
#include "security/user.h"

namespace waybill::simulation {
namespace {

constexpr int members_per_set = 3;
constexpr const char* secure_router_name = "router-secure";
constexpr const char* cluster_id = "simulation";

// The members of equal index in all shards have the same host in their addresses, so that
// the balancer moves primaries. Faults still affect each process separately.
std::string make_address(const std::string& name) {
  constexpr std::string_view prefix = "shard";
  if (!name.starts_with(prefix)) return name + ":7000";
  return fmt::format("host{}:{}", name.substr(name.find('-') + 1),
                     7000 + std::stoi(name.substr(prefix.size())));
}

std::string make_spare_name(int index) { return fmt::format("{}-{}", spare_set_name, index); }

replication::ReplicaSet make_initial_set(const std::string& set_name) {
  replication::ReplicaSet replica_set;
  replica_set.set_name(set_name);
  for (int index = 0; index < members_per_set; ++index) {
    replication::Member& member = *replica_set.add_members();
    member.set_name(fmt::format("{}-{}", set_name, index));
    member.set_address(make_address(member.name()));
  }
  return replica_set;
}

}  // namespace

Cluster::Cluster(simulated_runtime::World& world, ClusterOptions options)
    : world_(world),
      options_(std::move(options)),
      message_tap_(world),
      client_runtime_(world, client_host_name),
      rpc_client_(client_runtime_, {.cluster_id = cluster_id,
                                    .member_name = client_host_name,
                                    .may_lack_cluster_uuid = true}) {
  start_members(node::Role::config, config_set_name);
  for (int index = 0; index < options_.shard_count; ++index) start_shard();
  for (int index = 0; index < options_.router_count; ++index) {
    start_process(node::Role::router, fmt::format("router-{}", index), "");
  }
  for (int index = 0; index < options_.spare_count; ++index)
    start_process(node::Role::spare, make_spare_name(index), "");
}

template <typename Request, typename Reply>
Task<Result<Reply>> Cluster::call_config_until_accepted(rpc::Method<Request, Reply> method,
                                                        Request request, MonotonicTime deadline) {
  while (true) {
    Result<Reply> reply =
        co_await get_set_client(config_set_name)
            .call_primary_idempotent(method, request, client_runtime_.get_deadline_after(2s));
    if (reply.ok() || client_runtime_.get_monotonic_time() >= deadline) co_return reply;
    co_await sleep_for(client_runtime_, 50ms);
  }
}

// The routers and shards have been running without the setting, and restart with it.
Task<Status> Cluster::initialize_cluster(MonotonicTime deadline) {
  messages::InitializeClusterRequest request;
  request.set_cluster_version(to_underlying(options_.initial_cluster_version));
  CO_ASSIGN_OR_RETURN(const messages::ClusterDescription cluster,
                      co_await call_config_until_accepted(
                          messages::cluster_methods::initialize_cluster, request, deadline));
  is_initialized_ = true;
  options_.settings.cluster_uuid = cluster.cluster_uuid();
  for (Process& process : processes_) {
    process.set_cluster_uuid(cluster.cluster_uuid());
    if (process.get_set_name() == config_set_name || !process.is_running()) continue;
    process.kill();
    process.start();
  }
  co_return {};
}

Task<Status> Cluster::register_shards(MonotonicTime deadline) {
  if (!is_initialized_) CO_RETURN_IF_ERROR(co_await initialize_cluster(deadline));
  for (const std::string& name : shard_names_) {
    CO_RETURN_IF_ERROR(co_await register_shard(name, deadline));
  }
  co_return {};
}

std::string Cluster::start_shard() {
  shard_names_.push_back(fmt::format("shard{}", shard_names_.size()));
  start_members(node::Role::shard, shard_names_.back());
  return shard_names_.back();
}

Task<Status> Cluster::register_shard(std::string name, MonotonicTime deadline) {
  messages::AddShardRequest request;
  request.set_name(name);
  request.set_min_shard_id(registered_names_.size() + 1);
  const replication::ReplicaSet replica_set = make_initial_set(name);
  for (const replication::Member& member : replica_set.members()) {
    request.add_addresses(member.address());
  }
  while (true) {
    messages::CatalogCommand command(client_runtime_, get_set_client(config_set_name),
                                     messages::config_methods::add_shard, request);
    const auto reply = co_await command.call_primary(client_runtime_.get_deadline_after(2s));
    if (reply.ok()) {
      registered_names_.insert(name);
      co_return {};
    }
    if (client_runtime_.get_monotonic_time() >= deadline) co_return reply.error();
    co_await sleep_for(client_runtime_, 50ms);
  }
}

Task<Status> Cluster::finalize_upgrade(MonotonicTime deadline) {
  CO_RETURN_IF_ERROR(co_await call_config_until_accepted(
      messages::cluster_methods::finalize_upgrade, {}, deadline));
  co_return {};
}

Process& Cluster::start_successor(const std::string& set_name) {
  start_process(set_name == config_set_name ? node::Role::config : node::Role::shard,
                fmt::format("{}-{}", set_name, get_members(set_name).size()), set_name);
  return processes_.back();
}

Process& Cluster::start_secure_router() {
  start_process(node::Role::router, secure_router_name, "");
  return processes_.back();
}

Process& Cluster::get_process(const std::string& name) {
  const auto process = std::ranges::find(processes_, name, &Process::get_name);
  CHECK(process != processes_.end(), "no node is named {}", name);
  return *process;
}

std::vector<Process*> Cluster::get_members(const std::string& set_name) {
  std::vector<Process*> members;
  for (Process& process : processes_) {
    if (process.get_set_name() == set_name) members.push_back(&process);
  }
  return members;
}

Process* Cluster::find_primary(const std::string& set_name) {
  Process* primary = nullptr;
  for (Process& process : processes_) {
    if (process.get_set_name() != set_name || !process.is_primary()) continue;
    if (!primary || primary->get_status().term() < process.get_status().term()) primary = &process;
  }
  return primary;
}

std::vector<std::string> Cluster::get_set_names() const {
  std::vector<std::string> names = shard_names_;
  names.push_back(config_set_name);
  return names;
}

std::vector<std::string> Cluster::get_router_addresses() {
  std::vector<std::string> addresses;
  for (const Process* router : get_members("")) {
    if (router->get_name() != secure_router_name) addresses.push_back(router->get_address());
  }
  return addresses;
}

replication::ReplicaSetClient& Cluster::get_set_client(const std::string& set_name) {
  return set_clients_
      .try_emplace(set_name, client_runtime_, rpc_client_, make_initial_set(set_name))
      .first->second;
}

void Cluster::start_members(node::Role role, const std::string& set_name) {
  const replication::ReplicaSet replica_set = make_initial_set(set_name);
  for (const auto& member : replica_set.members()) start_process(role, member.name(), set_name);
}

void Cluster::start_process(node::Role role, const std::string& name, const std::string& set_name) {
  node::Settings settings = options_.settings;
  settings.role = role;
  settings.name = name;
  settings.cluster_id = cluster_id;
  settings.set_name = set_name;
  settings.listen_address = make_address(name);
  settings.data_directory = data_directory;
  settings.marker_directory = simulated_runtime::memory_backed_directory;
  if (!set_name.empty()) settings.members = make_initial_set(set_name);
  settings.config_members = make_initial_set(config_set_name);
  for (int index = 0; index < options_.spare_count; ++index) {
    replication::Member& seed = *settings.config_members.add_members();
    seed.set_name(make_spare_name(index));
    seed.set_address(make_address(seed.name()));
  }
  if (name == secure_router_name)
    settings.router.root_user = security::make_user(client_runtime_, "admin", "root");
  processes_.emplace_back(world_, std::move(settings)).start();
}

}  // namespace waybill::simulation
