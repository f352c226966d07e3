#include "router/router.h"

#include "router/protocol/connection.h"
#include "router/services.h"

namespace waybill::router {
namespace {

// Connections above max_connection_count that are kept until their first request, which either
// displaces another connection or is refused.
constexpr std::size_t max_refused_connection_count = 64;

Task<> serve_connection(std::unique_ptr<Connection> connection) { co_await connection->serve(); }

void enter_phase(Services& services, Lifecycle lifecycle) {
  services.lifecycle = lifecycle;
  services.announce_topology_change();
}

}  // namespace

Router::Router(Runtime& runtime, rpc::Identity identity, replication::ReplicaSet config_set,
               Options options)
    : services_(std::make_unique<Services>(runtime, std::move(identity), std::move(config_set),
                                           std::move(options))),
      connection_tasks_(runtime) {}

Router::~Router() = default;

Status Router::start(const std::string& address) {
  ASSIGN_OR_RETURN(listener_, services_->runtime.get_network().listen(
                                  address, Channel::client, [this](std::unique_ptr<Stream> stream) {
                                    accept_connection(std::move(stream));
                                  }));
  port_ = listener_->get_port();
  services_->config_client.follow_members();
  services_->shards.start_loading();
  services_->health_monitor.start();
  services_->peers.start();
  return {};
}

Options& Router::get_options() { return services_->options; }

bool Router::is_ready() const {
  return services_->is_selectable() && services_->shards.is_loaded();
}

void Router::accept_connection(std::unique_ptr<Stream> stream) {
  if (services_->connection_count >=
          services_->options.max_connection_count + max_refused_connection_count &&
      !displace_connection(*services_, stream->get_peer_address())) {
    return;
  }
  connection_tasks_.spawn(
      serve_connection(std::make_unique<Connection>(*services_, std::move(stream))));
}

Task<> Router::shut_down() {
  Services& services = *services_;
  enter_phase(services, Lifecycle::quiescing);
  co_await wait_for_connections(
      services.runtime.get_deadline_after(services.options.quiesce_period));

  listener_.reset();
  enter_phase(services, Lifecycle::draining);
  co_await wait_for_connections(no_deadline);
  // Members would keep the cursors' snapshots until those time out.
  services.cursors.kill_cursors([](const CursorOwner& /*owner*/) { return true; });
  co_await services.snapshot_releaser.wait_for_releases();
}

Task<> Router::wait_for_connections(MonotonicTime deadline) {
  Runtime& runtime = services_->runtime;
  while (services_->connection_count > 0 && runtime.get_monotonic_time() < deadline) {
    co_await services_->connection_closed.wait(deadline);
  }
}

}  // namespace waybill::router
