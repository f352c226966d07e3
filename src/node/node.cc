#include "node/node.h"

#include "config/config_server.h"
#include "messages/cluster_methods.h"
#include "messages/config_methods.h"
#include "messages/node_methods.h"
#include "messages/settings_methods.h"
#include "messages/shard_record.h"
#include "node/clock_monitor.h"
#include "node/cluster_follower.h"
#include "node/monitor.h"
#include "node/read_only_methods.h"
#include "node/settings_follower.h"
#include "node/spare.h"
#include "node/version.h"
#include "replication/log/log_check.h"
#include "replication/methods.h"
#include "replication/replica.h"
#include "router/router.h"
#include "rpc/server_connection.h"
#include "shard/shard_server.h"

namespace waybill::node {
namespace {

// A client that follows the config members tries each of three within 1.5 s.
constexpr Duration config_announcement_wait = 2s;

}  // namespace

Result<std::unique_ptr<Node>> Node::create(Runtime& runtime, Settings settings,
                                           storage::EngineFactory engine_factory) {
  RETURN_IF_ERROR(validate_settings(settings));
  std::unique_ptr<Node> node(new Node(runtime, std::move(settings), std::move(engine_factory)));
  RETURN_IF_ERROR(node->start_role());
  return node;
}

Node::Node(Runtime& runtime, Settings settings, storage::EngineFactory engine_factory)
    : runtime_(runtime),
      settings_(std::move(settings)),
      engine_factory_(std::move(engine_factory)),
      tasks_(runtime) {}

Status Node::start_role() {
  if (settings_.role == Role::spare) {
    ASSIGN_OR_RETURN(const std::optional<messages::Assignment> assignment,
                     read_assignment(runtime_.get_file_system(), settings_.data_directory));
    if (assignment) adopt_assignment(*assignment, settings_);
  }
  identity_ = make_identity(settings_);
  client_ = std::make_unique<rpc::Client>(runtime_, identity_);
  RETURN_IF_ERROR(settings_.role == Role::router ? start_router() : start_server());
  const bool is_member = settings_.role == Role::shard || settings_.role == Role::config;
  monitor_ = std::make_unique<Monitor>(runtime_, *this, *client_);
  if (is_member) RETURN_IF_ERROR(start_member());
  RETURN_IF_ERROR(monitor_->start());
  if (settings_.role == Role::spare) {
    tasks_.spawn(run_spare());
  } else {
    start_clock_monitor();
    RETURN_IF_ERROR(start_settings_follower());
  }
  if (is_member) {
    tasks_.spawn(watch_retirement(runtime_, identity_, monitor_->get_observer().get_config_client(),
                                  *replica_));
  }
  WAYBILL_LOG(runtime_, info, "node_started", "role={} address={} version={}",
              get_role_name(settings_.role), settings_.listen_address, get_product_version());
  return {};
}

Task<> Node::run_spare() {
  co_await wait_for_assignment(runtime_, settings_, monitor_->get_observer().get_config_client(),
                               is_registered_spare_);
  // The handshakes state the node's set, so its connections cannot be kept.
  server_->stop();
  server_.reset();
  monitor_.reset();
  client_.reset();
  const Status started = start_role();
  if (!started.ok()) runtime_.stop_on_fatal_error(started.error().to_string());
}

Task<Result<replication::ReplicaSet>> Node::locate_config() {
  // Also without a primary: the election may need a former spare that has lost its assignment.
  if (settings_.role == Role::config) {
    replication::MemberStatus status = replica_->get_status();
    if (status.replica_set().id() != 0 && status.state() != "retired")
      co_return std::move(*status.mutable_replica_set());
  }
  auto members = monitor_->get_observer().get_config_client().find_live_members();
  if (members) co_return *std::move(members);
  co_return make_error(ErrorCode::unavailable, "{} reaches no config member", settings_.name);
}

Node::~Node() {
  if (server_) server_->stop();
}

Status Node::start_router() {
  router::Options options = settings_.router;
  options.product_version = get_product_version();
  options.describe_cluster = [this] { return monitor_->get_observer().describe_members(); };
  router_ = std::make_unique<router::Router>(runtime_, identity_, make_config_set(settings_),
                                             std::move(options));
  return router_->start(settings_.listen_address);
}

// The port is claimed first, so that a second process of this member changes no file.
Status Node::start_server() {
  server_ = std::make_unique<rpc::Server>(runtime_, identity_);
  if (settings_.role == Role::shard)
    server_->get_connection_group().configure_io_threads(settings_.io);
  server_->register_handler(messages::get_node_status_method,
                            [this](auto&& /*request*/) { return describe_node(); });
  server_->register_handler(replication::locate_config_method,
                            [this](auto&& /*request*/) { return locate_config(); });
  permit_read_only_methods(*server_);
  return server_->listen(settings_.listen_address);
}

Status Node::start_member() {
  ASSIGN_OR_RETURN(directory_cluster_, claim_data_directory(runtime_.get_file_system(),
                                                            settings_.data_directory, identity_));
  RETURN_IF_ERROR(adopt_cluster(identity_, directory_cluster_));
  storage::Options store_options = settings_.storage;
  // A shard loads its catalog and its transactions at the start, and the config service everything.
  store_options.startup_key_tags = "ct";
  if (settings_.role != Role::shard) store_options.min_file_value_bytes = UINT64_MAX;
  ASSIGN_OR_RETURN(
      store_,
      storage::Store::open(
          runtime_, settings_.data_directory + "/store", std::move(engine_factory_), store_options,
          replication::make_log_check(runtime_.get_file_system(), make_replication_options())));
  store_->set_version_source([this] { return directory_cluster_.version; });
  if (settings_.role == Role::shard) {
    shard::Options options = settings_.shard;
    options.replication = make_replication_options();
    options.config_set = make_config_set(settings_);
    options.client.following_client = &monitor_->get_observer().get_config_client();
    config_client_ = std::make_unique<replication::ReplicaSetClient>(
        runtime_, *client_, options.config_set,
        replication::ClientOptions{.following_client = options.client.following_client});
    shard_server_ = std::make_unique<shard::ShardServer>(runtime_, std::move(options), *server_,
                                                         *client_, *store_);
    replica_ = &shard_server_->get_replica();
    replica_->set_registry([this](Duration timeout) { return read_registration(timeout); });
    tasks_.spawn(await_recovery(shard_server_->start()));
  } else {
    config::Options options = settings_.config;
    options.replication = make_replication_options();
    config_server_ = std::make_unique<config::ConfigServer>(runtime_, std::move(options), *server_,
                                                            *client_, *store_);
    replica_ = &config_server_->get_replica();
    tasks_.spawn(await_recovery(config_server_->start()));
  }
  tasks_.spawn(
      follow_cluster(runtime_, *replica_, identity_, settings_.data_directory, directory_cluster_));
  return {};
}

Task<Result<replication::Registration>> Node::read_registration(Duration timeout) {
  messages::ListShardsRequest request;
  request.set_is_linearizable(true);
  request.set_skips_verification(true);
  CO_ASSIGN_OR_RETURN(
      const messages::ListShardsReply reply,
      co_await config_client_->call_primary_idempotent(
          messages::config_methods::list_shards, request, runtime_.get_deadline_after(timeout)));
  const auto shard = std::ranges::find(reply.shards(), client_->get_identity().set_name,
                                       &messages::ShardRecord::name);
  if (shard == reply.shards().end()) co_return replication::Registration();
  replication::Registration registration{messages::make_replica_set(*shard)};
  messages::ReadCommitEvidenceRequest evidence_request;
  evidence_request.set_set_id(shard->set_id());
  Result<replication::CommitEvidence> evidence = co_await config_client_->call_primary_idempotent(
      messages::cluster_methods::read_commit_evidence, evidence_request,
      runtime_.get_deadline_after(timeout + messages::cluster_methods::max_evidence_delay));
  // Release 0.2.0 collects none.
  if (!evidence.ok() && evidence.error().code == ErrorCode::command_not_found)
    co_return registration;
  CO_ASSIGN_OR_RETURN(registration.commit_evidence, std::move(evidence));
  co_return registration;
}

void Node::start_clock_monitor() {
  runtime_.get_agreed_clock().require_agreement();
  if (server_) register_clock_handler(runtime_, *server_);
  tasks_.spawn(run_clock_monitor(
                   runtime_, *client_,
                   [this]() -> const replication::ReplicaSet& {
                     return router_ ? monitor_->get_observer().get_config_client().get_replica_set()
                                    : replica_->get_replica_set();
                   }),
               WorkClass::control);
}

Status Node::start_settings_follower() {
  RunningOptions options{.log_level = &runtime_.get_logger().get_minimum_level()};
  if (replica_ != nullptr) options.replication = &replica_->get_options();
  if (shard_server_) options.shard = &shard_server_->get_options();
  if (config_server_) options.config = &config_server_->get_options();
  if (router_) options.router = &router_->get_options();
  ASSIGN_OR_RETURN(settings_follower_, SettingsFollower::create(runtime_, settings_, options));
  if (server_) {
    server_->register_handler(messages::settings_methods::read_own_settings,
                              [this](auto&& /*request*/) { return read_own_settings(); });
  }
  tasks_.spawn(
      settings_follower_->run_polls(*client_, monitor_->get_observer().get_config_client()));
  return {};
}

Task<Result<messages::ClusterSettings>> Node::read_own_settings() {
  co_return settings_follower_->get_applied_settings();
}

replication::Options Node::make_replication_options() const {
  replication::Options options = settings_.replication;
  options.initial_set = settings_.role == Role::shard || settings_.is_former_spare
                            ? settings_.members
                            : make_config_set(settings_);
  options.initial_set.clear_seed_addresses();
  options.initial_set.set_name(identity_.set_name);
  options.is_initial_set_current = settings_.role == Role::config;
  if (settings_.role == Role::config) options.announcement_wait = config_announcement_wait;
  options.directory = settings_.data_directory + "/replication";
  options.marker_path = get_marker_path(settings_);
  return options;
}

Task<> Node::await_recovery(Task<Status> recovery) {
  const Status status = co_await recovery;
  if (!status.ok()) runtime_.stop_on_fatal_error("recovery failed: " + status.error().to_string());
}

Task<Result<messages::NodeStatus>> Node::describe_node() {
  messages::NodeStatus status;
  status.set_release(std::string(get_product_version()));
  status.set_newest_cluster_version(to_underlying(newest_cluster_version));
  status.set_directory_cluster_version(to_underlying(directory_cluster_.version));
  status.set_cluster_uuid(identity_.cluster->uuid);
  status.set_failure_domain(settings_.failure_domain);
  if (shard_server_) status.set_lost_collection_count(shard_server_->get_lost_collection_count());
  status.set_clock_error_seconds(measure_clock_error(runtime_) / 1s);
  if (settings_.certificate_expiry) {
    status.set_certificate_remaining_seconds(
        (*settings_.certificate_expiry - runtime_.get_wall_time()) / 1s);
  }
  co_return status;
}

bool Node::is_ready() const {
  if (is_stopping_) return false;
  if (router_) return router_->is_ready();
  if (replica_ == nullptr) return is_registered_spare_;
  const replication::MemberStatus status = replica_->get_status();
  return replica_->is_serving() && !status.primary_name().empty() && !status.is_late() &&
         !status.is_behind();
}

Task<> Node::shut_down() {
  is_stopping_ = true;
  WAYBILL_LOG(runtime_, info, "node_stopping", "shutting down");
  if (router_) co_return co_await router_->shut_down();
  if (replica_ == nullptr) co_return;

  // Flushing shortens the replay at the next start, and nothing depends on its success.
  (void)co_await run_with_deadline(runtime_, store_->flush(),
                                   runtime_.get_deadline_after(settings_.shutdown_timeout));
  const bool was_primary = replica_->is_primary();
  const Status status = co_await replica_->transfer_leadership(
      runtime_.get_deadline_after(settings_.shutdown_timeout));
  if (!status.ok()) {
    WAYBILL_LOG(runtime_, warning, "handover_failed", "{}", status.error().to_string());
  } else if (was_primary) {
    // Keeps voting for the successor, and redirecting routers to it.
    co_await sleep_for(runtime_, settings_.replication.get_heartbeat_interval());
  }
  co_await replica_->deposit_marker();
}

}  // namespace waybill::node
