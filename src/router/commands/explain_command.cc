#include "router/auth/auth.h"
#include "router/commands/command_table.h"
#include "router/commands/handlers.h"
#include "router/dispatch/config_calls.h"
#include "router/global_index/index_commands.h"
#include "router/protocol/namespace_name.h"
#include "router/read/collection_source.h"
#include "router/read/query_plan.h"
#include "router/read/shard_scan.h"
#include "router/read/text_search.h"
#include "router/write/write_command.h"

namespace waybill::router {
namespace {

using Statistics = std::map<ShardId, ShardScan::ShardStatistics>;

// A write is explained as the scan that finds its documents; nothing is written.
Result<QueryPlan> plan_write(Context& context, Result<WriteCommand> command) {
  if (!command.ok()) return std::move(command).error();
  if (command->statements.size() != 1) {
    return make_error(ErrorCode::invalid_length, "explained write batches must be of size 1");
  }
  const WriteStatement& statement = command->statements.front();
  QueryPlan plan{context.request.collection_name};
  plan.scan.mutable_filter()->assign(get_optional_bytes(statement.filter));
  plan.scan.mutable_sort()->assign(get_optional_bytes(statement.sort));
  plan.scan.mutable_let_variables()->assign(get_optional_bytes(command->let_variables));
  plan.scan.set_hint(statement.hint);
  plan.collation = statement.collation;
  plan.scan.set_limit(statement.is_multi ? 0 : 1);
  return plan;
}

Task<Result<QueryPlan>> plan_request(Context& context) {
  Request& request = context.request;
  const Command* command = find_command(request.name);
  if (command == nullptr) co_return make_unknown_command_error(request.name);
  CO_RETURN_IF_ERROR(auth::authorize(context, command->privilege, request.database));
  const std::string_view name = command->name;
  CO_ASSIGN_OR_RETURN(request.collection_name,
                      make_collection_name(request.database, request.target));
  if (name == "find") co_return plan_find(context);
  if (name == "count") co_return plan_count(context);
  if (name == "distinct") co_return plan_distinct(context);
  if (name == "aggregate")
    co_return co_await plan_aggregate(context, request.arguments.get_array("pipeline"));
  if (name == "update") co_return plan_write(context, parse_update(request));
  if (name == "delete") co_return plan_write(context, parse_delete(request));
  if (name == "findAndModify") co_return plan_write(context, parse_find_and_modify(request));
  co_return make_error(ErrorCode::illegal_operation, "Cannot explain cmd: {}", name);
}

std::string_view get_stage_name(const QueryPlan& plan, const Statistics& statistics) {
  if (statistics.empty()) return "EOF";
  if (statistics.size() == 1) return "SINGLE_SHARD";
  return plan.scan.sort().empty() ? "SHARD_MERGE" : "SHARD_MERGE_SORT";
}

void append_query_planner(Context& context, const QueryPlan& plan, const Statistics& statistics,
                          const Candidates* candidates) {
  document::Builder& reply = context.reply;
  reply.begin_document("queryPlanner")
      .append_int32("mongosPlannerVersion", 1)
      .begin_document("winningPlan")
      .append_string("stage", get_stage_name(plan, statistics));
  if (candidates != nullptr) {
    reply.begin_document("inputStage")
        .append_string("stage", "GLOBAL_IXSCAN")
        .append_string("indexName", candidates->index_name)
        .append_document("keyPattern", DocumentView(candidates->key_pattern))
        .begin_array("shardNames");
    for (const ShardId shard : candidates->index_shards)
      reply.append_string("", context.services.shards.get_shard_name(shard));
    reply.end_nested().end_nested();
  }
  reply.begin_array("shards");
  for (const auto& [shard, shard_statistics] : statistics) {
    reply.begin_document("")
        .append_string("shardName", context.services.shards.get_shard_name(shard))
        .append_string("namespace", plan.collection_name)
        .append_document("parsedQuery", DocumentView(plan.scan.filter()))
        .append_document("winningPlan", DocumentView(shard_statistics.plan))
        .append_array("rejectedPlans", {})
        .end_nested();
  }
  reply.end_nested().end_nested().end_nested();
  if (plan.scan.stages().empty() && plan.router_stages.empty()) return;
  reply.begin_document("splitPipeline")
      .append_array("shardsPart", DocumentView(plan.scan.stages()))
      .append_array("mergerPart", DocumentView(plan.router_stages))
      .end_nested();
}

void append_counts(document::Builder& reply, const ShardScan::ShardStatistics& statistics) {
  reply.append_integer("nReturned", static_cast<std::int64_t>(statistics.returned_count))
      .append_integer("totalKeysExamined", static_cast<std::int64_t>(statistics.examined_keys))
      .append_integer("totalDocsExamined",
                      static_cast<std::int64_t>(statistics.examined_documents));
}

void append_execution(Context& context, const QueryPlan& plan, const Statistics& statistics,
                      std::uint64_t returned_count) {
  ShardScan::ShardStatistics total{.returned_count =
                                       returned_count - std::min(returned_count, plan.skip)};
  for (const auto& [shard, shard_statistics] : statistics) {
    total.examined_keys += shard_statistics.examined_keys;
    total.examined_documents += shard_statistics.examined_documents;
  }
  document::Builder& reply = context.reply.begin_document("executionStats");
  append_counts(reply, total);
  const Duration duration = context.services.runtime.get_monotonic_time() - context.start_time;
  reply.append_integer("executionTimeMillis", to_milliseconds(duration))
      .begin_document("executionStages")
      .append_string("stage", get_stage_name(plan, statistics))
      .begin_array("shards");
  for (const auto& [shard, shard_statistics] : statistics) {
    reply.begin_document("").append_string("shardName",
                                           context.services.shards.get_shard_name(shard));
    append_counts(reply, shard_statistics);
    reply.append_document("executionStages", DocumentView(shard_statistics.plan)).end_nested();
  }
  reply.end_nested().end_nested().end_nested();
}

Task<Status> explain_plan(Context& context, QueryPlan& plan, bool includes_execution) {
  plan.scan.set_explain(true);
  // Without the config service, it explains what the router knows.
  std::ignore = co_await run_with_deadline(
      context.services.runtime, load_global_indexes(context, /*awaits_completion=*/false),
      context.services.runtime.get_deadline_after(500ms));
  const std::unique_ptr<ShardScan> owned_scan = co_await open_shard_scan(context, plan);
  ShardScan& scan = *owned_scan;
  if (!includes_execution) CO_RETURN_IF_ERROR(co_await scan.fetch_plans(context));
  std::uint64_t returned_count = 0;
  while (includes_execution && !scan.is_exhausted()) {
    std::vector<std::string> documents;
    CO_RETURN_IF_ERROR(co_await scan.fetch_documents(context, plan.scan.limit(), documents));
    returned_count += documents.size();
  }
  append_query_planner(context, plan, scan.get_statistics(), scan.get_candidates());
  if (includes_execution) append_execution(context, plan, scan.get_statistics(), returned_count);
  const DocumentView command = context.request.body;
  if (context.reply.size() + command.bytes().size() <= document::max_document_bytes) {
    context.reply.append_document("command", command);
  } else {
    context.reply.append_string("warning", "the command is omitted because of its size");
  }
  co_return {};
}

}  // namespace

Task<Status> explain_request(Context& context, bool includes_execution) {
  CO_ASSIGN_OR_RETURN(QueryPlan plan, co_await plan_request(context));
  CO_RETURN_IF_ERROR(co_await require_collation_support(context, plan.get_collation()));
  CO_RETURN_IF_ERROR(co_await bind_text_search(context, plan));
  while (true) {
    Status status = co_await explain_plan(context, plan, includes_execution);
    if (status.ok() || status.error().code != plan_needs_resolution) co_return status;
    CO_ASSIGN_OR_RETURN(plan, co_await resolve_plan(context, plan));
  }
}

Task<Status> run_explain(Context& context) {
  Request& request = context.request;
  if (!request.target.is_document())
    request.arguments.record_type_error("explain", request.target, "object");
  const std::string_view verbosity = request.arguments.get_string("verbosity");
  CO_RETURN_IF_ERROR(request.arguments.finish());
  if (!verbosity.empty() && verbosity != "queryPlanner" && verbosity != "executionStats" &&
      verbosity != "allPlansExecution") {
    co_return make_error(ErrorCode::failed_to_parse, "explain.verbosity='{}' is not valid",
                         verbosity);
  }
  // The user was authorized, and the times were checked, for the outer command.
  const std::string_view database = request.database;
  const ReadSettings read = request.read;
  CO_RETURN_IF_ERROR(parse_command_body(request.target.as_document(), request));
  if (request.database != database) {
    co_return make_error(ErrorCode::invalid_namespace, "explain.$db='{}' differs from $db='{}'",
                         request.database, database);
  }
  request.read = read;
  co_return co_await explain_request(context, verbosity != "queryPlanner");
}

}  // namespace waybill::router
