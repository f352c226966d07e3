#include <absl/strings/str_split.h>

#include "messages/shard_record.h"
#include "router/auth/auth.h"
#include "router/catalog/catalog_documents.h"
#include "router/commands/handlers.h"
#include "router/dispatch/config_calls.h"
#include "router/protocol/namespace_name.h"
#include "router/write/write_command.h"
#include "runtime/network.h"

namespace waybill::router {
namespace {

namespace methods = messages::config_methods;

constexpr Duration migration_poll_interval = 50ms;

Task<Result<messages::BalancerStatusReply>> configure_balancer(Context& context,
                                                               std::optional<bool> is_enabled) {
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  messages::ConfigureBalancerRequest request;
  if (is_enabled) request.set_is_enabled(*is_enabled);
  co_return co_await call_config(context, methods::configure_balancer, request);
}

// Parses "<set name>/<host:port>,<host:port>,...".
Result<messages::AddShardRequest> parse_connection_string(ValueView value) {
  const std::string_view text = value.is_string() ? value.as_string() : "";
  const std::size_t separator = text.find('/');
  if (separator == std::string_view::npos || separator == 0) {
    return make_error(ErrorCode::failed_to_parse, "addShard='{}' is not '<name>/<host:port>,...'",
                      text);
  }
  messages::AddShardRequest request;
  request.mutable_name()->assign(text.substr(0, separator));
  const std::vector<std::string> addresses =
      absl::StrSplit(std::string(text.substr(separator + 1)), ',');
  for (const std::string& address : addresses) {
    RETURN_IF_ERROR(parse_address(address));
    request.add_addresses(address);
  }
  return request;
}

Task<Status> set_collection_balancing(Context& context) {
  CO_ASSIGN_OR_RETURN(const WriteCommand command, parse_update(context.request));
  const WriteStatement& statement = command.statements.front();
  const ValueView name = statement.filter.get("_id");
  const ValueView is_disabled = statement.document.get_path("$set.noBalance");
  if (command.statements.size() != 1 || !name.is_string() || !is_disabled.is_boolean() ||
      statement.filter.count_fields() != 1 || statement.document.count_fields() != 1 ||
      statement.document.get("$set").as_document().count_fields() != 1) {
    co_return make_unsupported_error(
        "an update of config.collections other than {$set: {noBalance}} by _id");
  }
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await list_collections(context, "", name.as_string()));
  const bool is_match = !name.as_string().empty() && !catalog.collections().empty();
  const bool is_change =
      is_match && catalog.collections(0).is_balancing_disabled() != is_disabled.as_boolean();
  if (is_change) {
    messages::ConfigureBalancerRequest request;
    request.mutable_collection()->assign(name.as_string());
    request.set_is_enabled(!is_disabled.as_boolean());
    CO_RETURN_IF_ERROR(co_await call_config(context, methods::configure_balancer, request));
  }
  context.reply.append_int32("n", is_match ? 1 : 0).append_int32("nModified", is_change ? 1 : 0);
  co_return {};
}

Task<Status> change_shard_zone(Context& context, bool is_addition) {
  Arguments& arguments = context.request.arguments;
  const ValueView name = context.request.target;
  if (!name.is_string()) arguments.record_type_error(context.request.name, name, "string");
  arguments.require_fields({"zone"});
  messages::ChangeShardZoneRequest request;
  request.mutable_zone()->assign(arguments.get_string("zone"));
  CO_RETURN_IF_ERROR(arguments.finish());
  CO_RETURN_IF_ERROR(check_name_is_utf8(request.zone()));
  CO_RETURN_IF_ERROR(co_await require_finalized_upgrade(context, context.request.name));
  request.mutable_shard_name()->assign(name.as_string());
  request.set_is_addition(is_addition);
  CO_RETURN_IF_ERROR(co_await call_config(context, methods::change_shard_zone, request));
  co_return {};
}

}  // namespace

Task<Status> run_add_shard_to_zone(Context& context) { return change_shard_zone(context, true); }

Task<Status> run_remove_shard_from_zone(Context& context) {
  return change_shard_zone(context, false);
}

Task<Status> run_list_shards(Context& context) {
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply reply, co_await list_shards(context));
  context.reply.begin_array("shards");
  for (const messages::ShardRecord& shard : reply.shards()) {
    context.reply.append_document("", DocumentView(describe_shard(shard)));
  }
  context.reply.end_nested();
  co_return {};
}

Task<Status> run_add_shard(Context& context) {
  const std::string_view name = context.request.arguments.get_string("name");
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  CO_ASSIGN_OR_RETURN(messages::AddShardRequest request,
                      parse_connection_string(context.request.target));
  if (!name.empty() && name != request.name()) {
    co_return make_error(ErrorCode::invalid_options,
                         "addShard.name='{}' must equal the replica set's name '{}'", name,
                         request.name());
  }
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply list, co_await list_shards(context));
  request.set_min_shard_id(messages::get_min_shard_id(list, request.name()));
  CO_ASSIGN_OR_RETURN(const messages::ShardRecord shard,
                      co_await call_config(context, methods::add_shard, request));
  context.services.shards.start_loading();
  context.reply.append_string("shardAdded", shard.name());
  co_return {};
}

Task<Status> run_remove_shard(Context& context) {
  const ValueView name = context.request.target;
  if (!name.is_string()) context.request.arguments.record_type_error("removeShard", name, "string");
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  messages::RemoveShardRequest request;
  request.mutable_name()->assign(name.as_string());
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply list, co_await list_shards(context));
  request.set_max_shard_id(list.last_shard_id());
  CO_ASSIGN_OR_RETURN(const auto progress,
                      co_await call_config(context, methods::remove_shard, request));
  document::Builder& reply = context.reply.append_string("shard", request.name());
  if (progress.state() == messages::RemoveShardReply::COMPLETED) {
    reply.append_string("msg", "removeshard completed successfully")
        .append_string("state", "completed");
    co_return {};
  }
  const bool is_started = progress.state() == messages::RemoveShardReply::STARTED;
  reply.append_string("msg", is_started ? "draining started successfully" : "draining ongoing")
      .append_string("state", is_started ? "started" : "ongoing")
      .begin_document("remaining")
      .append_int64("chunks", static_cast<std::int64_t>(progress.remaining_range_count()))
      .append_int64("dbs", 0)
      .append_int64("jumboChunks", 0)
      .end_nested()
      .append_array("dbsToMove", {});
  co_return {};
}

Task<Status> run_balancer_start(Context& context) {
  CO_RETURN_IF_ERROR(co_await configure_balancer(context, true));
  co_return {};
}

// Like MongoDB's, it returns once the migrations that were running have ended.
Task<Status> run_balancer_stop(Context& context) {
  CO_ASSIGN_OR_RETURN(messages::BalancerStatusReply status,
                      co_await configure_balancer(context, false));
  std::uint64_t last_id = 0;
  for (const messages::ActiveMigration& migration : status.migrations())
    last_id = std::max(last_id, migration.id());
  const auto was_running = [last_id](const messages::ActiveMigration& migration) {
    return migration.id() <= last_id;
  };
  while (std::ranges::any_of(status.migrations(), was_running)) {
    co_await sleep_for(context.services.runtime, migration_poll_interval);
    CO_ASSIGN_OR_RETURN(status, co_await configure_balancer(context, std::nullopt));
  }
  co_return {};
}

Task<Status> run_balancer_status(Context& context) {
  CO_ASSIGN_OR_RETURN(const auto status, co_await configure_balancer(context, std::nullopt));
  context.reply.append_string("mode", status.is_enabled() ? "full" : "off")
      .append_boolean("inBalancerRound", !status.migrations().empty())
      .append_int64("numBalancerRounds", static_cast<std::int64_t>(status.round_count()));
  co_return {};
}

Task<Status> update_collection_balancing(Context& context) {
  CO_RETURN_IF_ERROR(auth::authorize(context, security::Privilege::cluster_admin, "admin"));
  co_return co_await run_catalog_command(context, set_collection_balancing);
}

}  // namespace waybill::router
