#include "config/config_server.h"

#include <functional>
#include <optional>
#include <utility>

#include "config/balancer/balancer.h"
#include "config/balancer/primary_balancer.h"
#include "config/commands/cluster_plans.h"
#include "config/commands/command_service.h"
#include "config/commands/read_service.h"
#include "config/commands/router_relay.h"
#include "config/operations/collection_coordinator.h"
#include "config/operations/global_index_coordinator.h"
#include "config/operations/migration_coordinator.h"
#include "config/reconciliation/catalog_verifier.h"
#include "config/reconciliation/claim_reports.h"
#include "config/reconciliation/shard_reset.h"
#include "config/topology/cluster_lifecycle.h"
#include "config/topology/commit_witness.h"
#include "config/topology/member_supervisor.h"
#include "config/topology/membership_monitor.h"
#include "config/topology/settings_publisher.h"

namespace waybill::config {
namespace {

// The work of one term as primary. Destroying it cancels that work.
struct PrimaryTasks {
  PrimaryTasks(const Context& context, CommitWitness& witness, MemberSupervisor& supervisor,
               std::uint64_t& balancer_round_count)
      : collections(context),
        migrations(context),
        balancer(context, balancer_round_count),
        tasks(context.runtime) {
    tasks.spawn(run_membership_monitor(context));
    tasks.spawn(witness.run_recording());
    tasks.spawn(supervisor.run_rounds());
    tasks.spawn(run_primary_balancer(context));
    tasks.spawn(retire_lost_sets(context));
    tasks.spawn(run_global_index_coordinator(context));
  }

  CollectionCoordinator collections;
  MigrationCoordinator migrations;
  Balancer balancer;
  TaskGroup tasks;
};

}  // namespace

struct ConfigServer::Components {
  Components(Runtime& runtime, Options server_options, rpc::Server& server, rpc::Client& client,
             storage::Store& store)
      : options(std::move(server_options)),
        log(runtime, options.replication, server, store,
            [this](bool is_primary) { handle_role_change(is_primary); }),
        shards(
            runtime, options, client, log.get_catalog(),
            [this] { return log.get_replica().get_replica_set().id(); },
            std::bind_front(&CatalogVerifier::wait_for_shard, &verifier)),
        context{runtime, options, log, log.get_catalog(), shards, verifier, claim_reports, witness},
        verifier(context),
        claim_reports(context, server),
        reads(context, server),
        relay(runtime, server, log),
        witness(context, server, relay),
        supervisor(context, server),
        settings(context, server),
        commands(context, server, balancer_round_count) {
    register_lifecycle_handlers(context, server);
  }

  void handle_role_change(bool is_primary) {
    primary_tasks.reset();
    verifier.stop_tasks();
    if (!is_primary) return;
    if (context.catalog.cluster.format_version() == 0) {
      log.append_first_change(make_initialization(context.catalog, options));
    }
    verifier.start_tasks();
    primary_tasks.emplace(context, witness, supervisor, balancer_round_count);
  }

  Options options;
  CatalogLog log;
  ShardConnections shards;
  Context context;
  CatalogVerifier verifier;
  ClaimReports claim_reports;
  std::uint64_t balancer_round_count = 0;
  ReadService reads;
  RouterRelay relay;
  CommitWitness witness;
  MemberSupervisor supervisor;
  SettingsPublisher settings;
  CommandService commands;
  std::optional<PrimaryTasks> primary_tasks;
};

ConfigServer::ConfigServer(Runtime& runtime, Options options, rpc::Server& server,
                           rpc::Client& client, storage::Store& store)
    : components_(
          std::make_unique<Components>(runtime, std::move(options), server, client, store)) {}

ConfigServer::~ConfigServer() = default;

Task<Status> ConfigServer::start() { return get_replica().start(); }

Options& ConfigServer::get_options() { return components_->options; }

replication::Replica& ConfigServer::get_replica() { return components_->log.get_replica(); }

}  // namespace waybill::config
