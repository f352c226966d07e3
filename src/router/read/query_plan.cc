#include "router/read/query_plan.h"

#include "document/json.h"
#include "query/expression_bounds.h"
#include "query/geo/near_stage.h"
#include "query/geo/proximity.h"
#include "query/sort.h"
#include "router/catalog/config_collections.h"
#include "router/context.h"
#include "router/dispatch/config_calls.h"
#include "router/dispatch/dispatcher.h"
#include "router/evaluation.h"
#include "router/protocol/namespace_name.h"
#include "router/read/collection_source.h"
#include "router/read/compile_stages.h"
#include "router/read/let_variables.h"
#include "router/read/local_scan.h"
#include "router/read/near_scan.h"
#include "router/read/shard_scan.h"
#include "router/read/stage_sources.h"

namespace waybill::router {
namespace {

// Reads the arguments that all queries share.
QueryPlan begin_plan(Request& request) {
  QueryPlan plan{request.collection_name, request.read};
  std::string hint = read_hint(request.arguments);
  if (!hint.empty()) plan.scan.set_hint(std::move(hint));
  plan.collation = request.arguments.get_collation();
  return plan;
}

void set_let_variables(Context& context, DocumentView variables, QueryPlan& plan) {
  std::string bytes = make_let_variables(context, variables);
  if (!bytes.empty()) plan.scan.set_let_variables(std::move(bytes));
}

bool read_disk_permission(Arguments& arguments) {
  return arguments.get_value("allowDiskUse").is_nullish() || arguments.get_boolean("allowDiskUse");
}

bool may_contain_now(std::string_view bytes) {
  // A check is always correct, and cheaper than a long search.
  return bytes.size() > max_inline_bytes || bytes.find("$$NOW") != std::string_view::npos;
}

bool may_use_now(const QueryPlan& plan) {
  const messages::ScanRequest& scan = plan.scan;
  return scan.uses_router_time() || may_contain_now(scan.filter()) ||
         may_contain_now(scan.projection()) || may_contain_now(scan.stages()) ||
         may_contain_now(scan.let_variables());
}

// Lets the equalities of an $expr select shards and use indexes with arrays.
Task<std::string> extend_filter(Context& context, const messages::ScanRequest& scan,
                                document::Collation collation) {
  return run_query_step(context.services.runtime,
                        scan.filter().size() + scan.let_variables().size(),
                        [filter = scan.filter(), collation, variables = scan.let_variables(),
                         query_context = context.make_query_context()]() mutable {
                          query_context.let_variables = DocumentView(variables);
                          query_context.collation = collation;
                          return query::add_implied_equalities(DocumentView(filter), query_context);
                        });
}

// Returns true if `order`, a sort or a hint, names $natural, and then checks it.
bool check_natural_order(Arguments& arguments, ValueView order) {
  if (!order.is_document() || order.as_document().get("$natural").is_missing()) return false;
  if (Result<query::Sort> sort = query::Sort::compile(order.as_document()); !sort.ok())
    arguments.record_error(std::move(sort).error());
  return true;
}

// Returns the `limit` of a count. A negative one means its absolute value, and zero none.
std::optional<std::uint64_t> read_count_limit(Arguments& arguments) {
  const ValueView value = arguments.get_value("limit");
  if (value.is_nullish()) return std::nullopt;
  const std::optional<std::int64_t> limit = value.to_exact_int64();
  if (!limit || limit == std::numeric_limits<std::int64_t>::min()) {
    arguments.record_error(make_error(
        value.is_number() ? ErrorCode::failed_to_parse : ErrorCode::bad_value,
        "count.limit={} is not an integer in (-2^63, 2^63)", document::format_value(value)));
    return std::nullopt;
  }
  if (limit == 0) return std::nullopt;
  return std::abs(*limit);
}

}  // namespace

void adopt_pipeline(query::PipelinePlan pipeline, QueryPlan& plan) {
  plan.scan.set_filter(std::move(pipeline.filter));
  plan.scan.set_projection(std::move(pipeline.projection));
  plan.scan.set_sort(std::move(pipeline.sort));
  plan.scan.set_limit(pipeline.limit.value_or(0));
  plan.scan.set_stages(std::move(pipeline.shard_stages));
  plan.router_stages = std::move(pipeline.router_stages);
  plan.reads_collection = pipeline.reads_collection;
  plan.scan.set_uses_router_time(may_contain_now(plan.router_stages));
}

DocumentView read_sort(Arguments& arguments) {
  const DocumentView sort = arguments.get_document("sort");
  if (!check_natural_order(arguments, sort.as_value())) return sort;
  if (!read_hint(arguments).empty() &&
      !check_natural_order(arguments, arguments.get_value("hint"))) {
    arguments.record_error(
        make_error(ErrorCode::bad_value, "a sort by $natural cannot have the hint of an index"));
  }
  return sort;
}

std::string read_hint(Arguments& arguments) {
  const ValueView hint = arguments.get_value("hint");
  if (hint.is_missing() || (hint.is_document() && hint.as_document().empty())) return {};
  if (!hint.is_string() && !hint.is_document()) {
    arguments.record_error(
        make_error(ErrorCode::failed_to_parse, "hint must be a string or an object"));
    return {};
  }
  check_natural_order(arguments, hint);
  return document::Builder().append_value("hint", hint).finish();
}

Result<QueryPlan> plan_find(Context& context) {
  Arguments& arguments = context.request.arguments;
  QueryPlan plan = begin_plan(context.request);
  set_let_variables(context, arguments.get_document("let"), plan);
  plan.scan.set_filter(std::string(get_optional_bytes(arguments.get_document("filter"))));
  plan.scan.set_projection(std::string(get_optional_bytes(arguments.get_document("projection"))));
  plan.scan.set_sort(std::string(get_optional_bytes(read_sort(arguments))));
  if (plan.scan.sort().empty())
    plan.scan.set_sort(query::geo::make_near_sort(DocumentView(plan.scan.filter())));
  // A null filter is usually an application's mistake, so it must not match every document.
  if (const ValueView filter = arguments.get_value("filter"); filter.is_null())
    arguments.record_type_error("filter", filter, "object");
  plan.skip = arguments.get_count("skip").value_or(0);
  if (const std::int64_t limit = arguments.get_count("limit").value_or(0); limit > 0) {
    plan.limit = limit;
    plan.scan.set_limit(plan.skip + limit);
  }
  arguments.refuse_fields({"min", "max"});
  arguments.refuse_booleans({"tailable", "awaitData", "returnKey", "showRecordId"});
  if (arguments.get_boolean("allowPartialResults"))
    plan.partial_results_flag = std::make_shared<bool>(false);
  plan.allows_disk_use = read_disk_permission(arguments);
  // MongoDB ignores it too.
  arguments.get_boolean("oplogReplay");
  arguments.ignore_fields({"batchSize", "singleBatch", "noCursorTimeout"});
  RETURN_IF_ERROR(arguments.finish());
  return plan;
}

Result<QueryPlan> plan_count(Context& context) {
  Arguments& arguments = context.request.arguments;
  QueryPlan plan = begin_plan(context.request);
  set_let_variables(context, {}, plan);
  const DocumentView filter = arguments.get_document("query");
  plan.skip = arguments.get_count("skip").value_or(0);
  plan.limit = read_count_limit(arguments);
  if (plan.limit) {
    // The scan ends at the last counted match, so the filter cannot fail on a later document.
    plan.scan.set_filter(std::string(get_optional_bytes(filter)));
    plan.scan.set_projection(document::Builder().append_int32("_id", 1).finish());
    plan.scan.set_limit(plan.skip + *plan.limit);
  } else {
    adopt_pipeline(query::plan_count(filter), plan);
  }
  arguments.ignore_fields({"fields"});
  RETURN_IF_ERROR(arguments.finish());
  return plan;
}

Result<QueryPlan> plan_distinct(Context& context) {
  Arguments& arguments = context.request.arguments;
  QueryPlan plan = begin_plan(context.request);
  set_let_variables(context, {}, plan);
  arguments.require_fields({"key"});
  const std::string_view path = arguments.get_string("key");
  const DocumentView filter = arguments.get_document("query");
  RETURN_IF_ERROR(arguments.finish());
  ASSIGN_OR_RETURN(query::PipelinePlan pipeline, query::plan_distinct(filter, path));
  adopt_pipeline(std::move(pipeline), plan);
  return plan;
}

Task<Result<QueryPlan>> plan_aggregate(Context& context, DocumentView stages) {
  Arguments& arguments = context.request.arguments;
  QueryPlan plan = begin_plan(context.request);
  set_let_variables(context, arguments.get_document("let"), plan);
  plan.allows_disk_use = read_disk_permission(arguments);
  arguments.get_boolean_or_number("bypassDocumentValidation");
  arguments.ignore_fields({"pipeline", "cursor", "explain"});
  CO_RETURN_IF_ERROR(arguments.finish());
  std::string completed_stages;
  if (query::geo::lacks_near_key(stages)) {
    CO_ASSIGN_OR_RETURN(const std::string path,
                        co_await find_near_path(context, plan.collection_name));
    completed_stages = query::geo::add_near_key(stages, path);
    stages = DocumentView(completed_stages);
  }
  const auto split_stages = [&] {
    return compile_stages<query::PipelinePlan>(context,
                                               {plan.scan.let_variables(), plan.get_collation()},
                                               stages.bytes(), query::split_pipeline);
  };
  Result<query::PipelinePlan> pipeline = co_await split_stages();
  // Only their validity depends on the collation, as with the order of the boundaries of $bucket.
  if (!pipeline.ok() && query::depends_on_collation(pipeline.error())) {
    CO_RETURN_IF_ERROR(co_await pin_collation(context, plan));
    pipeline = co_await split_stages();
  }
  CO_RETURN_IF_ERROR(pipeline);
  adopt_pipeline(*std::move(pipeline), plan);
  co_return plan;
}

Task<std::unique_ptr<ShardScan>> open_shard_scan(Context& context, const QueryPlan& plan) {
  messages::ScanRequest scan = plan.scan;
  if (!plan.get_collation().is_simple())
    scan.set_collation(plan.get_collation().format_specification());
  if (scan.filter().size() <= max_inline_bytes && scan.filter().find("$expr") != std::string::npos)
    scan.set_filter(co_await extend_filter(context, scan, plan.get_collation()));
  auto source = std::make_unique<ShardScan>(context.services.runtime, plan.collection_name,
                                            plan.read, std::move(scan), plan.allows_disk_use);
  if (!plan.collation) source->assume_default_collation();
  source->allow_partial_results(plan.partial_results_flag);
  co_return source;
}

Task<Result<std::unique_ptr<DocumentSource>>> open_router_stages(
    Context& context, const QueryPlan& plan, std::unique_ptr<DocumentSource> scan) {
  if (plan.router_stages.empty()) co_return scan;
  std::string variables = plan.scan.let_variables();
  // All views that the subqueries read must see one $$NOW.
  if (variables.empty() && may_have_subqueries(DocumentView(plan.router_stages)))
    variables = pin_let_variables(context, {});
  const QueryScope scope{
      plan.collection_name.substr(0, plan.collection_name.find('.')),
      plan.read,
      {std::move(variables), plan.get_collation()},
      plan.allows_disk_use,
      plan.view_depth,
      plan.enclosing_join,
      plan.pinned_clock_offset ? plan.pinned_clock_offset : context.pinned_clock_offset,
      plan.enclosing_stage_count};
  co_return co_await open_stages(context, scope, std::move(scan), DocumentView(plan.router_stages));
}

Task<Result<std::unique_ptr<DocumentSource>>> open_source(
    Context& context, const QueryPlan& plan, std::optional<std::vector<std::string>> input) {
  CO_RETURN_IF_ERROR(co_await require_collation_support(context, plan.get_collation()));
  if (!plan.reads_collection) input = {std::string(DocumentView().bytes())};
  if (!input && is_config_collection(plan.collection_name)) {
    CO_ASSIGN_OR_RETURN(input, co_await read_config_collection(context, plan.collection_name,
                                                               DocumentView(plan.scan.filter())));
  }
  if (!input) co_return co_await open_collection_source(context, plan);
  // A stream opens a source for each batch, but only its first command has pinned $$NOW.
  if (context.pinned_clock_offset && may_use_now(plan))
    CO_RETURN_IF_ERROR(co_await confirm_command_time(context));
  co_return co_await open_router_stages(
      context, plan,
      std::make_unique<LocalScan>(plan.scan, std::move(*input), plan.get_collation()));
}

}  // namespace waybill::router
