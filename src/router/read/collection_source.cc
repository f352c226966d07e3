#include "router/read/collection_source.h"

#include "messages/collection_metadata.h"
#include "query/key_groups.h"
#include "router/catalog/views.h"
#include "router/dispatch/config_calls.h"
#include "router/evaluation.h"
#include "router/protocol/namespace_name.h"
#include "router/read/let_variables.h"
#include "router/read/near_scan.h"
#include "router/read/shard_scan.h"
#include "router/read/stage_sources.h"
#include "router/read/text_search.h"

namespace waybill::router {
namespace {

bool may_finish_groups(const QueryPlan& plan) {
  const std::string& stages = plan.scan.stages();
  return !stages.empty() && stages.size() + plan.router_stages.size() <= max_inline_bytes &&
         plan.get_collation().is_simple() &&
         !query::list_group_key_paths(DocumentView(stages)).empty();
}

// Opens the scan and the router's stages. The shards finish a $group on the shard key.
Task<Result<SourcePointer>> open_grouping_source(Context& context, QueryPlan plan) {
  Dispatcher dispatcher(context, plan.collection_name);
  CO_ASSIGN_OR_RETURN(const CollectionView view, co_await dispatcher.begin_attempt());
  std::unique_ptr<ShardScan> scan = co_await open_shard_scan(context, plan);
  std::optional<query::KeyGroupPlan> groups;
  if (view.exists()) {
    groups = query::plan_key_groups(DocumentView(plan.scan.stages()),
                                    DocumentView(plan.router_stages), *view.pattern);
  }
  if (groups) {
    scan->finish_groups_on_shards(view.pattern, std::move(groups->finishing_stages));
    plan.router_stages = std::move(groups->router_stages);
  }
  co_return co_await open_router_stages(context, plan, std::move(scan));
}

class CollectionSource final : public DocumentSource {
 public:
  explicit CollectionSource(QueryPlan plan) : plan_(std::move(plan)) {}

  Task<Status> open(Context& context) {
    if (may_finish_groups(*plan_)) {
      CO_ASSIGN_OR_RETURN(source_, co_await open_grouping_source(context, *plan_));
    } else {
      SourcePointer scan = make_near_scan(*plan_);
      if (scan == nullptr) scan = co_await open_shard_scan(context, *plan_);
      CO_ASSIGN_OR_RETURN(source_, co_await open_router_stages(context, *plan_, std::move(scan)));
    }
    if (allows_packing_) source_->allow_packing();
    co_return Status();
  }

  Task<Status> fetch_documents(Context& context, std::size_t requested_count,
                               std::vector<std::string>& output) override {
    return plan_ ? fetch_first_documents(context, requested_count, output)
                 : source_->fetch_documents(context, requested_count, output);
  }
  void allow_packing() override {
    allows_packing_ = true;
    source_->allow_packing();
  }
  Status check_document(std::string_view document) const override {
    return source_->check_document(document);
  }
  bool is_exhausted() const override { return source_->is_exhausted(); }
  std::size_t get_buffered_bytes() const override {
    return source_->get_buffered_bytes() +
           (plan_ ? plan_->scan.filter().size() + plan_->router_stages.size() : 0);
  }

 private:
  Task<Status> fetch_first_documents(Context& context, std::size_t requested_count,
                                     std::vector<std::string>& output) {
    const std::size_t old_count = output.size();
    while (true) {
      Status status = co_await source_->fetch_documents(context, requested_count, output);
      // After its first document, the scan fails instead if its collection is replaced.
      if (output.size() > old_count) plan_.reset();
      if (status.ok() || status.error().code != plan_needs_resolution) co_return status;
      CO_ASSIGN_OR_RETURN(plan_, co_await resolve_plan(context, *plan_));
      CO_RETURN_IF_ERROR(co_await open(context));
    }
  }

  std::optional<QueryPlan> plan_;
  SourcePointer source_;
  bool allows_packing_ = false;
};

// From its shard, so that queries continue while the config service is down.
Task<Result<messages::GetReply>> read_view_options(Context& context, Dispatcher& dispatcher,
                                                   const CollectionView& view,
                                                   const ReadSettings& read) {
  constexpr auto method = messages::shard_methods::get_documents;
  const ShardId shard = view.table->get_owners().front();
  messages::GetRequest request;
  dispatcher.fill_header(*view.table, shard, *request.mutable_header());
  request.set_returns_options(true);
  if (!context.transaction)
    co_return co_await dispatcher.call_for_read(method, shard, request, read);
  CO_RETURN_IF_ERROR(co_await check_view_in_snapshot(context, dispatcher, shard, request));
  // A snapshot holds only documents.
  co_return co_await dispatcher.call_primary(method, shard, request);
}

// Returns the plan that reads the view's source. plan.default_collation is the view's.
Task<Result<QueryPlan>> expand_view(Context& context, QueryPlan plan, DocumentView options) {
  if (plan.get_collation() != plan.default_collation) {
    co_return make_error(option_not_supported_on_view,
                         "a query cannot override the collation of the view {}",
                         plan.collection_name);
  }
  if (++plan.view_depth > max_view_depth)
    co_return make_error(view_depth_exceeded, "views are nested more than {} levels deep",
                         max_view_depth);
  plan.collation = plan.default_collation;
  CO_ASSIGN_OR_RETURN(plan.collection_name,
                      make_collection_name(messages::get_database_part(plan.collection_name),
                                           options.get("viewOn")));
  messages::ScanRequest& scan = plan.scan;
  const std::string_view stages = options.get("pipeline").payload();
  if (scan.let_variables().empty() && stages.find("$$") != std::string_view::npos)
    scan.set_let_variables(pin_let_variables(context, {}));
  if (plan.pinned_clock_offset && stages.find("$$NOW") != std::string_view::npos)
    context.pinned_clock_offset = plan.pinned_clock_offset;
  if (query::may_draw_random_numbers(DocumentView(stages))) {
    for (EnclosingJoin* join = plan.enclosing_join.get(); join != nullptr;
         join = join->parent.get())
      join->has_random_view = true;
  }
  query::PipelinePlan query{scan.filter(), scan.projection(), scan.sort(),
                            std::nullopt,  scan.stages(),     plan.router_stages};
  if (scan.limit() > 0)
    query.limit = static_cast<std::int64_t>(std::min<std::uint64_t>(scan.limit(), INT64_MAX));
  const auto prepend = [query = std::move(query)](DocumentView view_stages,
                                                  const query::QueryContext& query_context) {
    return query::prepend_stages(view_stages, query, query_context);
  };
  CO_ASSIGN_OR_RETURN(query::PipelinePlan combined,
                      co_await compile_stages<query::PipelinePlan>(
                          context, {scan.let_variables(), plan.get_collation()}, stages, prepend,
                          scan.ByteSizeLong() + plan.router_stages.size()));
  adopt_pipeline(std::move(combined), plan);
  CO_RETURN_IF_ERROR(co_await bind_text_search(context, plan));
  co_return plan;
}

}  // namespace

Task<Result<QueryPlan>> resolve_plan(Context& context, QueryPlan plan) {
  const std::string name = plan.collection_name;
  Dispatcher dispatcher(context, name);
  while (true) {
    CO_ASSIGN_OR_RETURN(const CollectionView view, co_await dispatcher.begin_attempt());
    CO_ASSIGN_OR_RETURN(plan.default_collation, document::Collation::parse(view.get_collation()));
    if (!view.is_view()) co_return plan;
    Result<messages::GetReply> reply =
        co_await read_view_options(context, dispatcher, view, plan.read);
    if (reply.ok()) {
      context.observe_operation_time(reply->operation_time());
      co_return co_await expand_view(context, std::move(plan), DocumentView(reply->options()));
    }
    if (!is_internal_code(reply.error().code)) co_return std::move(reply).error();
    dispatcher.record_failure(std::move(reply).error());
  }
}

Task<Status> pin_collation(Context& context, QueryPlan& plan) {
  if (plan.collation || plan.collection_name.ends_with(".$cmd.aggregate")) co_return Status();
  CO_ASSIGN_OR_RETURN(const CollectionView view,
                      co_await revalidate_collection(context, plan.collection_name));
  CO_ASSIGN_OR_RETURN(plan.collation, document::Collation::parse(view.get_collation()));
  co_return Status();
}

Task<Result<SourcePointer>> open_collection_source(Context& context, QueryPlan plan) {
  CO_RETURN_IF_ERROR(co_await bind_text_search(context, plan));
  auto source = std::make_unique<CollectionSource>(std::move(plan));
  CO_RETURN_IF_ERROR(co_await source->open(context));
  co_return source;
}

}  // namespace waybill::router
