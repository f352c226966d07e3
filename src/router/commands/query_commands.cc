#include <algorithm>

#include "router/auth/auth.h"
#include "router/catalog/statistics.h"
#include "router/changes/change_stream.h"
#include "router/commands/handlers.h"
#include "router/commands/merge_stage.h"
#include "router/commands/out_stage.h"
#include "router/protocol/namespace_name.h"
#include "router/read/collection_source.h"
#include "router/read/cursor_reply.h"
#include "router/read/point_read.h"
#include "router/read/query_plan.h"

namespace waybill::router {
namespace {

constexpr ErrorCode distinct_too_large_code{17217};

Task<Status> reply_with_plan(Context& context, const QueryPlan& plan, CursorOptions options,
                             std::optional<std::vector<std::string>> input) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<DocumentSource> source,
                      co_await open_source(context, plan, std::move(input)));
  auto cursor = std::make_unique<Cursor>(std::move(source), plan.skip, plan.limit);
  cursor->set_partial_results_flag(plan.partial_results_flag);
  co_return co_await reply_with_cursor(context, std::move(cursor), options);
}

Task<Status> run_scan(Context& context) {
  Arguments& arguments = context.request.arguments;
  const CursorOptions options{arguments.get_count("batchSize"),
                              arguments.get_boolean("singleBatch"),
                              !arguments.get_boolean("noCursorTimeout")};
  CO_ASSIGN_OR_RETURN(const QueryPlan plan, plan_find(context));
  co_return co_await reply_with_plan(context, plan, options, std::nullopt);
}

// Returns all documents of a plan whose result is small.
Task<Result<std::vector<std::string>>> collect_documents(Context& context, const QueryPlan& plan) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<DocumentSource> source,
                      co_await open_source(context, plan, std::nullopt));
  std::vector<std::string> documents;
  while (!source->is_exhausted()) {
    CO_RETURN_IF_ERROR(co_await source->fetch_documents(context, 0, documents));
  }
  co_return documents;
}

// Returns the number of documents of a plan with a limit, without holding them.
Task<Result<std::int64_t>> count_scanned_documents(Context& context, const QueryPlan& plan) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<DocumentSource> source,
                      co_await open_source(context, plan, std::nullopt));
  std::uint64_t count = 0;
  while (!source->is_exhausted() && count < plan.scan.limit()) {
    std::vector<std::string> documents;
    CO_RETURN_IF_ERROR(
        co_await source->fetch_documents(context, plan.scan.limit() - count, documents));
    count += documents.size();
  }
  co_return static_cast<std::int64_t>(count);
}

// Returns a count that includes the skipped matches, and may exceed the limit.
Task<Result<std::int64_t>> count_documents(Context& context, const QueryPlan& plan) {
  if (DocumentView(plan.scan.filter()).empty() && plan.scan.hint().empty() &&
      plan.read.preference == ReadPreference::primary &&
      !is_config_collection(plan.collection_name)) {
    CO_ASSIGN_OR_RETURN(
        const ShardSizes sizes,
        co_await measure_collection(context, plan.collection_name, /*includes_indexes=*/false));
    const DataSize estimate = sum_sizes(sizes);
    if (estimate.count - estimate.max_excess_count >= context.services.options.min_estimated_count)
      co_return estimate.count;
  }
  if (plan.limit) co_return co_await count_scanned_documents(context, plan);
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> documents,
                      co_await collect_documents(context, plan));
  co_return documents.empty() ? 0 : DocumentView(documents.front()).get("n").to_int64();
}

// Cursors also exist on pseudo-collections such as "$cmd.listCollections".
Status set_cursor_namespace(Request& request, ValueView collection) {
  if (!collection.is_string() || collection.as_string().empty()) {
    return make_error(ErrorCode::invalid_namespace, "{} requires a collection name", request.name);
  }
  request.collection_name = fmt::format("{}.{}", request.database, collection.as_string());
  return {};
}

std::string remove_first_stage(DocumentView stages) {
  document::Builder rest = document::Builder::make_array();
  auto stage = stages.begin();
  for (++stage; stage != stages.end(); ++stage) rest.append_value("", stage->value);
  return rest.finish();
}

// Returns the first field of the pipeline's first element, or an empty field if there is none.
document::Field get_first_stage(DocumentView stages) {
  const ValueView stage = stages.get_first_field().value;
  return stage.is_document() ? stage.as_document().get_first_field() : document::Field();
}

// If the last of `stages` is a $merge or an $out, returns it and sets `earlier_stages`.
document::Field split_writing_stage(DocumentView stages, std::string& earlier_stages) {
  ValueView last;
  for (const document::Field& stage : stages) last = stage.value;
  if (!last.is_document() || last.as_document().count_fields() != 1) return {};
  const document::Field writing_stage = last.as_document().get_first_field();
  if (writing_stage.name != "$merge" && writing_stage.name != "$out") return {};
  document::Builder earlier = document::Builder::make_array();
  for (const auto& [index, stage] : stages) {
    if (stage.payload().data() != last.payload().data()) earlier.append_value("", stage);
  }
  earlier_stages = earlier.finish();
  return writing_stage;
}

Task<Status> reply_after_writing(Context& context, QueryPlan plan, document::Field stage,
                                 std::optional<std::vector<std::string>> input) {
  CO_RETURN_IF_ERROR(co_await pin_collation(context, plan));
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<DocumentSource> source,
                      co_await open_source(context, plan, std::move(input)));
  CO_RETURN_IF_ERROR(co_await (stage.name == "$out"
                                   ? run_out_stage(context, *source, stage.value)
                                   : run_merge_stage(context, plan, *source, stage.value)));
  co_return co_await reply_with_cursor(context,
                                       std::make_unique<Cursor>(std::vector<std::string>()), {});
}

// $currentOp and $shardedDataDistribution check further privileges themselves.
security::Privilege select_privilege(std::string_view first_stage_name, bool has_collection) {
  using security::Privilege;
  const bool lists_statistics =
      first_stage_name == "$collStats" || first_stage_name == "$indexStats";
  if (has_collection) return lists_statistics ? Privilege::list : Privilege::read;
  return first_stage_name == "$currentOp" || first_stage_name == "$shardedDataDistribution"
             ? Privilege::authenticated
             : Privilege::read;
}

}  // namespace

Operation& create_find(Context& context, OperationStorage& storage) {
  return create_point_read(context, storage, run_scan);
}

Task<Status> run_get_more(Context& context) {
  Request& request = context.request;
  if (request.target.type() != BsonType::int64) {
    request.arguments.record_type_error("getMore", request.target, "long");
  }
  const ValueView collection = request.arguments.get_typed_value("collection", BsonType::string);
  std::optional<std::uint64_t> batch_size = request.arguments.get_count("batchSize");
  if (batch_size == 0) batch_size.reset();
  CO_RETURN_IF_ERROR(request.arguments.finish());
  CO_RETURN_IF_ERROR(set_cursor_namespace(request, collection));
  co_return co_await reply_with_next_batch(context, request.target.as_int64(), batch_size);
}

Task<Status> run_kill_cursors(Context& context) {
  Request& request = context.request;
  request.arguments.require_fields({"cursors"});
  const DocumentView ids = request.arguments.get_array("cursors");
  for (const auto& [index, id] : ids) {
    if (!id.is_integer()) request.arguments.record_type_error("cursors", id, "long");
  }
  CO_RETURN_IF_ERROR(request.arguments.finish());
  CO_RETURN_IF_ERROR(set_cursor_namespace(request, request.target));
  document::Builder missing_ids = document::Builder::make_array();
  context.reply.begin_array("cursorsKilled");
  for (const auto& [index, id] : ids) {
    const bool is_killed = context.services.cursors.kill_cursor(
        id.to_int64(), context.connection.user_name, request.collection_name);
    (is_killed ? context.reply : missing_ids).append_int64("", id.to_int64());
  }
  context.reply.end_nested()
      .append_array("cursorsNotFound", DocumentView(missing_ids.finish()))
      .append_array("cursorsAlive", {})
      .append_array("cursorsUnknown", {});
  co_return {};
}

Task<Status> run_aggregate(Context& context) {
  Request& request = context.request;
  Arguments& arguments = request.arguments;
  arguments.require_fields({"pipeline"});
  DocumentView stages = arguments.get_array("pipeline");
  const auto [stage_name, stage_options] = get_first_stage(stages);
  const bool has_collection = !request.target.is_number();
  const bool is_explain = arguments.get_boolean("explain");
  CO_RETURN_IF_ERROR(auth::authorize(
      context,
      is_explain ? security::Privilege::read : select_privilege(stage_name, has_collection),
      request.database));
  if (is_explain) co_return co_await explain_request(context, false);
  if (arguments.get_value("cursor").is_nullish()) {
    co_return make_error(
        ErrorCode::failed_to_parse,
        "The 'cursor' option is required, except for aggregate with the explain argument");
  }
  CO_ASSIGN_OR_RETURN(const CursorOptions options, read_cursor_options(arguments));
  if (has_collection) {
    CO_ASSIGN_OR_RETURN(request.collection_name,
                        make_collection_name(request.database, request.target));
  } else {
    request.collection_name = fmt::format("{}.$cmd.aggregate", request.database);
  }

  const ValueView first_stage = stages.get_first_field().value;
  if (stage_name == "$changeStream" && first_stage.as_document().count_fields() == 1) {
    CO_ASSIGN_OR_RETURN(
        std::unique_ptr<DocumentSource> stream,
        co_await open_change_stream(context, stage_options,
                                    DocumentView(remove_first_stage(stages)), has_collection));
    co_return co_await reply_with_cursor(context, std::make_unique<Cursor>(std::move(stream)),
                                         options);
  }
  std::optional<std::vector<std::string>> input;
  std::string remaining_stages;
  if (!has_collection && stage_name == "$currentOp") {
    CO_ASSIGN_OR_RETURN(input, co_await run_current_operations_stage(context, stage_options));
  } else if (first_stage.is_document()) {
    CO_ASSIGN_OR_RETURN(
        input, co_await run_source_stage(context, first_stage.as_document(), has_collection));
  }
  if (input && first_stage.as_document().count_fields() != 1) {
    co_return make_error(ErrorCode{40323}, "a pipeline stage must be an object with one field");
  }
  if (input) {
    remaining_stages = remove_first_stage(stages);
    stages = DocumentView(remaining_stages);
  }
  if (!input)
    CO_RETURN_IF_ERROR(auth::authorize(context, security::Privilege::read, request.database));
  std::string earlier_stages;
  const document::Field writing_stage = split_writing_stage(stages, earlier_stages);
  if (!writing_stage.name.empty()) stages = DocumentView(earlier_stages);
  CO_ASSIGN_OR_RETURN(const QueryPlan plan, co_await plan_aggregate(context, stages));
  if (!plan.reads_collection && (has_collection || input)) {
    co_return make_error(ErrorCode::invalid_namespace,
                         "$documents must be the first stage of {{aggregate: 1}}");
  }
  if (!has_collection && !input && plan.reads_collection) {
    co_return make_error(ErrorCode::invalid_namespace,
                         "{{aggregate: 1}} requires a stage that produces documents");
  }
  if (!writing_stage.name.empty())
    co_return co_await reply_after_writing(context, plan, writing_stage, std::move(input));
  co_return co_await reply_with_plan(context, plan, options, std::move(input));
}

Task<Status> run_count(Context& context) {
  CO_ASSIGN_OR_RETURN(const QueryPlan plan, plan_count(context));
  CO_ASSIGN_OR_RETURN(std::int64_t count, co_await count_documents(context, plan));
  count = std::max<std::int64_t>(count - static_cast<std::int64_t>(plan.skip), 0);
  if (plan.limit) count = std::min(count, static_cast<std::int64_t>(*plan.limit));
  context.reply.append_integer("n", count);
  co_return {};
}

Task<Status> run_distinct(Context& context) {
  CO_ASSIGN_OR_RETURN(const QueryPlan plan, plan_distinct(context));
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> documents,
                      co_await collect_documents(context, plan));
  context.reply.begin_array("values");
  for (const std::string& document : documents) {
    context.reply.append_value("", DocumentView(document).get("_id"));
    co_await yield_if_needed(context.services.runtime, count_work_units(document.size()));
    if (context.reply.size() > document::max_document_bytes) {
      co_return make_error(distinct_too_large_code, "distinct too big, 16mb cap");
    }
  }
  context.reply.end_nested();
  co_return {};
}

}  // namespace waybill::router
