#include "config/commands/command_service.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "base/scoped_count.h"
#include "config/commands/cluster_plans.h"
#include "config/commands/collection_plans.h"
#include "config/commands/index_plans.h"
#include "config/commands/range_plans.h"
#include "config/commands/rename_plans.h"
#include "config/commands/user_plans.h"
#include "config/commands/zone_plans.h"
#include "config/reconciliation/catalog_recovery.h"
#include "config/reconciliation/catalog_verifier.h"
#include "config/reconciliation/shard_repair.h"
#include "config/reconciliation/shard_reset.h"
#include "config/topology/membership_monitor.h"
#include "config/topology/settings_publisher.h"
#include "config/topology/shard_registration.h"
#include "config/topology/user_replication.h"
#include "messages/config_methods.h"
#include "messages/shard_methods.h"
#include "query/index_specification.h"

namespace waybill::config {
namespace {

namespace methods = messages::config_methods;
using document::KeyInterval;

// The most pieces that find_median_key asks for, and the factor between the sizes that it tries.
constexpr std::uint32_t median_piece_count = 4096;
constexpr std::uint64_t median_piece_growth = 64;

KeyInterval resolve_interval(const routing::RoutingTable& table,
                             const messages::MoveRangeRequest& request) {
  const routing::RangeView range = request.has_find_key() ? table.find_range(request.find_key())
                                   : request.has_min() || request.max().empty()
                                       ? table.find_range(request.min())
                                       : table.find_range_below(request.max());
  return {request.has_min() ? request.min() : std::string(range.min),
          request.has_max() ? request.max() : std::string(range.max)};
}

}  // namespace

CommandService::CommandService(const Context& context, rpc::Server& server,
                               const std::uint64_t& balancer_round_count)
    : context_(context),
      catalog_(context.catalog),
      balancer_round_count_(balancer_round_count),
      commands_(context),
      marks_(context) {
  add_handler(server, methods::drop_database, &CommandService::drop_database);
  add_handler(server, methods::create_collection, &CommandService::create_collection);
  add_handler(server, methods::shard_collection, &CommandService::shard_collection);
  add_handler(server, methods::rename_collection, &CommandService::rename_collection);
  add_handler(server, methods::create_indexes, &CommandService::create_indexes);
  add_handler(server, methods::drop_indexes, &CommandService::drop_indexes);
  add_handler(server, methods::modify_collection, &CommandService::modify_collection);
  add_handler(server, methods::split_ranges, &CommandService::split_ranges);
  add_handler(server, methods::merge_ranges, &CommandService::merge_ranges);
  add_handler(server, methods::move_range, &CommandService::move_range);
  add_handler(server, methods::update_zone_range, &CommandService::update_zone_range);
  add_planner(server, methods::change_shard_zone, CommandKind::single_change, &plan_shard_zone);
  server.register_handler(methods::read_inherited_marks, [this](auto&& request) {
    return admit_request(waiting_mark_request_count_,
                         marks_.read_inherited_marks(request, get_request_deadline()));
  });
  server.register_handler(methods::record_absent_write, [this](auto&& request) {
    return admit_request(waiting_mark_request_count_,
                         marks_.record_absent_write(request, get_request_deadline()));
  });
  server.register_handler(methods::add_shard, [this](auto&& request) {
    if (request.accepts_data_loss()) context_.verifier.exclude_lost_shard(request.name());
    if (request.is_member_update() && catalog_.resolve_shard(request.name()).ok() &&
        context_.verifier.check_catalog().ok()) {
      return add_shard(request);
    }
    return admit_request(waiting_command_count_, add_shard(request));
  });
  add_handler(server, methods::remove_shard, &CommandService::remove_shard);
  add_handler(server, methods::configure_balancer, &CommandService::configure_balancer);
  add_handler(server, messages::settings_methods::change_settings,
              &CommandService::change_settings);
  server.register_handler(methods::recover_catalog,
                          [this](auto&& request) { return recover_catalog(context_, request); });
  add_planner(server, methods::drop_collection, CommandKind::operation, &plan_drop);
  add_planner(server, methods::enable_sharding, CommandKind::single_change,
              &plan_database_creation);
  add_handler(server, methods::change_user, &CommandService::change_user);
  add_handler(server, methods::await_revocations, &CommandService::await_revocations);
  // It needs no other shard's confirmation of the catalog, and a whole shard waits for it.
  server.register_handler(methods::confirm_shard,
                          [this](auto&& request) { return confirm_shard_and_users(request); });
  // A fenced range waits for this answer, so it is never refused for load.
  server.register_handler(methods::decide_migration,
                          [this](auto&& request) { return decide_migration(request); });
}

template <typename Request, typename Reply>
void CommandService::add_handler(rpc::Server& server, rpc::Method<Request, Reply> method,
                                 Task<Result<Reply>> (CommandService::*handler)(const Request&)) {
  server.register_handler(method, [this, handler](const Request& request) {
    return admit_request(waiting_command_count_, (this->*handler)(request));
  });
}

template <typename Request>
void CommandService::add_planner(rpc::Server& server,
                                 rpc::Method<Request, messages::ConfigAcknowledgement> method,
                                 CommandKind kind,
                                 Plan (*planner)(const Catalog&, const Request&)) {
  server.register_handler(method, [this, kind, planner](const Request& request) {
    CommandRunner::Command command{
        request.identity(), kind, [this, planner, &request] { return planner(catalog_, request); }};
    if constexpr (std::is_same_v<Request, messages::EnableShardingRequest>)
      command.database = request.database();
    return admit_request(waiting_command_count_, acknowledge_command(std::move(command)));
  });
}

template <typename Reply>
Task<Result<Reply>> CommandService::admit_request(std::size_t& waiting_count,
                                                  Task<Result<Reply>> handler) {
  if (waiting_count >= context_.options.max_waiting_requests) {
    co_return make_error(ErrorCode::overloaded, "{} requests are waiting at the config service",
                         waiting_count);
  }
  const ScopedCount waiting(waiting_count);
  CO_RETURN_IF_ERROR(co_await context_.verifier.wait_until_verified(get_request_deadline()));
  co_return co_await handler;
}

Task<Result<messages::ConfigAcknowledgement>> CommandService::acknowledge_command(
    CommandRunner::Command command) {
  CO_RETURN_IF_ERROR(co_await commands_.run_command(std::move(command)));
  co_return messages::ConfigAcknowledgement();
}

CommandService::ChangeReply CommandService::change_collection(const std::string& name,
                                                              CommandRunner::Command command) {
  CO_RETURN_IF_ERROR(co_await commands_.run_command(std::move(command)));
  messages::CollectionChangeReply reply;
  if (const Collection* collection = catalog_.find_collection(name);
      collection != nullptr && collection->is_visible()) {
    reply.set_incarnation(to_underlying(collection->get_incarnation()));
    reply.set_routing_version(to_underlying(collection->get_table().get_version()));
  }
  co_return reply;
}

template <typename Request, typename Planner>
CommandService::ChangeReply CommandService::change_referenced(const Request& request,
                                                              CommandKind kind, Planner planner,
                                                              std::string found_key) {
  const auto plan_referenced = [this, &request, planner]() -> Plan {
    ASSIGN_OR_RETURN(const Collection* collection,
                     catalog_.resolve_collection(request.collection()));
    return planner(*collection);
  };
  return change_collection(request.collection().name(), {.identity = request.identity(),
                                                         .kind = kind,
                                                         .planner = plan_referenced,
                                                         .found_key = std::move(found_key)});
}

Task<Result<messages::ConfigAcknowledgement>> CommandService::change_user(
    const messages::ChangeUserRequest& request) {
  const auto planner = [this, &request] {
    return plan_user_change(catalog_, request, context_.runtime.generate_hybrid_time());
  };
  return acknowledge_command({request.identity(), CommandKind::single_change, planner});
}

Task<Result<messages::ConfigAcknowledgement>> CommandService::await_revocations(
    const messages::AwaitRevocationsRequest& /*request*/) {
  const MonotonicTime deadline = get_request_deadline();
  CO_RETURN_IF_ERROR(co_await context_.log.prepare_linearizable_read(deadline));
  CO_RETURN_IF_ERROR(co_await context_.verifier.wait_for_revocations(deadline));
  co_return messages::ConfigAcknowledgement();
}

Task<Result<messages::ConfirmShardReply>> CommandService::confirm_shard_and_users(
    const messages::ConfirmShardRequest& request) {
  CO_ASSIGN_OR_RETURN(messages::ConfirmShardReply reply, co_await confirm_shard(context_, request));
  if (reply.difference().empty() || !reply.unconfirmed_incarnations().empty())
    attach_users(context_, request.catalog().users_version(), reply);
  co_return reply;
}

Task<Result<messages::ConfigAcknowledgement>> CommandService::drop_database(
    const messages::DropDatabaseRequest& request) {
  const messages::CommandIdentity& identity = request.identity();
  const IncarnationId last_incarnation{
      identity.is_continuation() ? 0 : std::numeric_limits<std::uint64_t>::max()};
  CommandRunner::Command command{
      request.identity(), CommandKind::database_drop,
      [&] { return plan_database_drop(catalog_, request.name(), last_incarnation); }};
  CO_RETURN_IF_ERROR(co_await commands_.run_command(std::move(command)));
  // A primary of release 0.3 leaves the record. Its removal needs a ticket of its own, or a late
  // request could undo enableSharding.
  if (!identity.is_continuation() && is_database_empty(catalog_, request.name())) {
    co_return commands_.request_continuation();
  }
  co_return messages::ConfigAcknowledgement();
}

CommandService::ChangeReply CommandService::create_collection(
    const messages::CreateCollectionRequest& request) {
  const auto planner = [this, &request] {
    return add_origin(
        plan_creation(catalog_, request.name(), context_.runtime.generate_hybrid_time(),
                      request.options(), request.collation()),
        catalog_.find_collection(request.name()), request.origin());
  };
  return change_collection(request.name(),
                           {.identity = request.identity(),
                            .kind = CommandKind::operation,
                            .planner = planner,
                            .database = messages::get_database_part(request.name())});
}

CommandService::ChangeReply CommandService::shard_collection(
    const messages::ShardCollectionRequest& request) {
  // A new hashed collection gets ranges on every shard that answers. Later commands wait for a
  // request that has a ticket, so only the first one probes.
  const auto pattern =
      document::ShardKeyPattern::parse(document::DocumentView(request.shard_key()));
  if (!request.identity().has_ticket() && pattern.ok() && pattern->has_hashed_prefix() &&
      catalog_.find_collection(request.name()) == nullptr) {
    CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
    co_await probe_available_shards(context_);
  }
  const auto planner = [this, &request, operation_id = std::uint64_t{0}]() mutable {
    return add_origin(
        plan_sharding(catalog_, request, context_.runtime.generate_hybrid_time(), operation_id),
        catalog_.find_collection(request.name()), request.origin());
  };
  CommandRunner::Command command{request.identity(), CommandKind::operation, planner};
  command.database = messages::get_database_part(request.name());
  co_return co_await change_collection(request.name(), std::move(command));
}

CommandService::ChangeReply CommandService::rename_collection(
    const messages::RenameCollectionRequest& request) {
  if (!request.identity().has_ticket()) {
    CO_RETURN_IF_ERROR(co_await check_owners_answer(request.collection()));
  }
  const auto planner = [this, &request]() -> Plan {
    // This command has not started, so another one has renamed a source that is missing.
    RETURN_IF_ERROR(catalog_.resolve_collection(request.collection()));
    return plan_rename(catalog_, request);
  };
  CommandRunner::Command command{request.identity(), CommandKind::operation, planner};
  command.database = messages::get_database_part(request.target());
  co_return co_await change_collection(request.target(), std::move(command));
}

CommandService::ChangeReply CommandService::create_indexes(
    const messages::CreateIndexesRequest& request) {
  std::uint64_t operation_id = 0;
  co_return co_await change_referenced(
      request, CommandKind::operation, [&](const Collection& collection) {
        return plan_index_creation(catalog_, collection, request,
                                   context_.runtime.generate_hybrid_time(), operation_id);
      });
}

CommandService::ChangeReply CommandService::drop_indexes(
    const messages::DropIndexesRequest& request) {
  co_return co_await change_referenced(request, CommandKind::operation,
                                       [&](const Collection& collection) {
                                         return plan_index_removal(catalog_, collection, request);
                                       });
}

CommandService::ChangeReply CommandService::modify_collection(
    const messages::ModifyCollectionRequest& request) {
  co_return co_await change_referenced(
      request, CommandKind::operation, [&](const Collection& collection) {
        return plan_collection_change(catalog_, collection, request);
      });
}

CommandService::ChangeReply CommandService::split_ranges(
    const messages::SplitRangesRequest& request) {
  std::vector<std::string> keys(request.split_keys().begin(), request.split_keys().end());
  std::string median_key = request.identity().found_key();
  if (request.has_find_key()) {
    if (median_key.empty()) {
      CO_ASSIGN_OR_RETURN(median_key, co_await find_median_key(request));
    }
    keys.push_back(median_key);
  }
  std::ranges::sort(keys);
  co_return co_await change_referenced(
      request, CommandKind::single_change,
      [&](const Collection& collection) { return plan_split(collection, keys); }, median_key);
}

CommandService::ChangeReply CommandService::merge_ranges(
    const messages::MergeRangesRequest& request) {
  const KeyInterval interval{request.min(), request.max()};
  co_return co_await change_referenced(
      request, CommandKind::single_change,
      [&](const Collection& collection) { return plan_merge(catalog_, collection, interval); });
}

CommandService::ChangeReply CommandService::update_zone_range(
    const messages::UpdateZoneRangeRequest& request) {
  co_return co_await change_referenced(
      request, CommandKind::single_change, [&](const Collection& collection) {
        return plan_zone_range(catalog_, collection, request.range());
      });
}

CommandService::ChangeReply CommandService::move_range(const messages::MoveRangeRequest& request) {
  // An aborted migration is followed by another, under a new ticket, unless the recipient's failure
  // is permanent.
  co_return co_await change_referenced(
      request, CommandKind::operation, [&](const Collection& collection) -> Plan {
        ASSIGN_OR_RETURN(const messages::ShardRecord* recipient,
                         catalog_.resolve_shard(request.recipient()));
        return plan_move(catalog_, collection,
                         {.interval = resolve_interval(collection.get_table(), request),
                          .recipient = ShardId{recipient->id()},
                          .reason = std::string(client_move_reason)});
      });
}

Task<Result<messages::MigrationDecision>> CommandService::decide_migration(
    const messages::DecideMigrationRequest& request) {
  CO_RETURN_IF_ERROR(co_await context_.verifier.wait_until_verified(get_request_deadline()));
  const MigrationId id{request.id()};
  messages::MigrationDecision decision;
  CO_RETURN_IF_ERROR(co_await context_.log.reach_goal(get_request_deadline(), [&] {
    Plan plan = plan_migration_decision(catalog_, id, request.should_commit(), request.reason());
    if (is_goal_reached(plan)) {
      decision = describe_decision(catalog_, *catalog_.find_migration(id),
                                   context_.options.max_carried_ranges);
    }
    return plan;
  }));
  co_return std::move(decision);
}

Task<Result<messages::ShardRecord>> CommandService::add_shard(
    const messages::AddShardRequest& request) {
  Result<messages::ShardRecord> shard = co_await register_shard(context_, commands_, request);
  if (shard.ok()) co_await context_.verifier.publish_shard_list();
  co_return shard;
}

Task<Result<messages::RemoveShardReply>> CommandService::remove_shard(
    const messages::RemoveShardRequest& request) {
  messages::RemoveShardReply reply;
  const auto planner = [&]() -> Plan {
    ASSIGN_OR_RETURN(const messages::ShardRecord* shard, catalog_.resolve_shard(request.name()));
    if (shard->id() > request.max_shard_id()) {
      return make_error(ErrorCode::shard_not_found,
                        "shard '{}' was added after this removeShard began", request.name());
    }
    return plan_shard_removal(catalog_, request.name(), reply);
  };
  CommandRunner::Command command{request.identity(), CommandKind::single_change, planner, &reply};
  CO_RETURN_IF_ERROR(co_await commands_.run_command(std::move(command)));
  if (reply.state() == messages::RemoveShardReply::COMPLETED)
    co_await context_.verifier.publish_shard_list();
  co_return reply;
}

Task<Result<messages::BalancerStatusReply>> CommandService::configure_balancer(
    const messages::ConfigureBalancerRequest& request) {
  CommandRunner::Command command{request.identity(), CommandKind::single_change,
                                 [&] { return plan_balancer_switch(catalog_, request); }};
  command.needs_witnesses = request.has_is_enabled();
  CO_RETURN_IF_ERROR(co_await commands_.run_command(std::move(command)));
  messages::BalancerStatusReply reply;
  reply.set_is_enabled(catalog_.cluster.is_balancer_enabled());
  reply.set_enforces_tickets(true);
  reply.set_round_count(balancer_round_count_);
  for (const auto& [id, migration] : catalog_.migrations) {
    if (migration.state() != MigrationRecord::UNDECIDED) continue;
    const messages::MigrationDescription& description = migration.description();
    messages::ActiveMigration& active = *reply.add_migrations();
    active.set_id(description.id());
    active.set_collection(description.collection().name());
    active.set_min(description.min());
    active.set_max(description.max());
    active.set_donor_id(description.donor().id());
    active.set_recipient_id(description.recipient().id());
    active.set_reason(migration.start_reason());
  }
  co_return std::move(reply);
}

Task<Result<messages::ClusterSettings>> CommandService::change_settings(
    const messages::ChangeSettingsRequest& request) {
  if (context_.log.get_replica().get_cluster_version() < ClusterVersion::release_0_3) {
    co_return make_error(ErrorCode::illegal_operation,
                         "'cluster set' requires 'waybill cluster finalize-upgrade'");
  }
  CommandRunner::Command command{request.identity(), CommandKind::single_change, [&] {
                                   return plan_settings_change(
                                       catalog_, request, context_.runtime.generate_hybrid_time());
                                 }};
  CO_RETURN_IF_ERROR(co_await commands_.run_command(std::move(command)));
  co_return catalog_.cluster.settings();
}

// A rename stops the requests of every owner until all have logged it, and cannot be undone.
Task<Status> CommandService::check_owners_answer(const messages::CollectionReference& reference) {
  CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
  const Result<const Collection*> collection = catalog_.resolve_collection(reference);
  if (!collection.ok()) co_return Status();
  // An owner looks up the mark of any one session after a quorum exchange.
  messages::ReadMarksRequest probe;
  probe.set_incarnation(reference.incarnation());
  probe.set_session("probe");
  std::vector<Task<Result<messages::ReadMarksReply>>> calls;
  for (const ShardId owner : (*collection)->get_table().get_owners()) {
    calls.push_back(context_.shards.call_shard(owner, messages::shard_methods::read_marks, probe));
  }
  for (const auto& reply : co_await when_all(context_.runtime, std::move(calls))) {
    if (reply.ok()) continue;
    messages::CommandStatus status;
    status.set_is_stalled(true);
    co_return Error{
        .code = ErrorCode::timeout,
        .message = fmt::format("cannot rename {} while one of its shards does not answer: {}",
                               reference.name(), reply.error().message),
        .detail = status.SerializeAsString()};
  }
  co_return Status();
}

// The range's size is unknown, so its owner divides it into pieces, ever larger until they cover
// it.
Task<Result<std::string>> CommandService::find_median_key(
    const messages::SplitRangesRequest& request) {
  CO_RETURN_IF_ERROR(co_await context_.log.prepare_linearizable_read(get_request_deadline()));
  CO_ASSIGN_OR_RETURN(const Collection* collection,
                      catalog_.resolve_collection(request.collection()));
  const routing::RangeView range = collection->get_table().find_range(request.find_key());
  messages::SplitKeysRequest division;
  division.set_incarnation(request.collection().incarnation());
  division.mutable_interval()->set_min(std::string(range.min));
  division.mutable_interval()->set_max(std::string(range.max));
  division.set_max_key_count(median_piece_count);
  for (std::uint64_t piece_bytes = 1;; piece_bytes *= median_piece_growth) {
    division.set_piece_bytes(piece_bytes);
    CO_ASSIGN_OR_RETURN(
        const messages::SplitKeysReply pieces,
        co_await context_.shards.call_shard(range.shard, messages::shard_methods::find_split_keys,
                                            division, context_.options.shard_scan_timeout));
    if (pieces.keys().empty()) {
      co_return make_error(ErrorCode::illegal_operation,
                           "cannot split a range of {} that has fewer than two shard key values",
                           request.collection().name());
    }
    if (pieces.piece_bytes_size() > pieces.keys_size())
      co_return pieces.keys(pieces.keys_size() / 2);
  }
}

MonotonicTime CommandService::get_request_deadline() const {
  return context_.runtime.get_deadline_after(context_.options.request_wait);
}

}  // namespace waybill::config
