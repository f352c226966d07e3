#include "router/read/collection_source.h"

#include "router/dispatch/config_calls.h"
#include "router/read/shard_scan.h"
#include "router/read/stage_sources.h"

namespace waybill::router {
namespace {

class CollectionSource final : public DocumentSource {
 public:
  explicit CollectionSource(QueryPlan plan) : plan_(std::move(plan)) {}

  Task<Status> open(Context& context) {
    CO_ASSIGN_OR_RETURN(source_, co_await open_router_stages(
                                     context, *plan_, co_await open_shard_scan(context, *plan_)));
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
  bool is_partial() const override { return source_->is_partial(); }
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

}  // namespace

Task<Result<QueryPlan>> resolve_plan(Context& context, QueryPlan plan) {
  Dispatcher dispatcher(context, plan.collection_name);
  CO_ASSIGN_OR_RETURN(const CollectionView view, co_await dispatcher.begin_attempt());
  CO_ASSIGN_OR_RETURN(plan.default_collation, document::Collation::parse(view.get_collation()));
  co_return plan;
}

Task<Status> pin_collation(Context& context, QueryPlan& plan) {
  if (plan.collation || plan.collection_name.ends_with(".$cmd.aggregate")) co_return Status();
  CO_ASSIGN_OR_RETURN(const CollectionView view,
                      co_await revalidate_collection(context, plan.collection_name));
  CO_ASSIGN_OR_RETURN(plan.collation, document::Collation::parse(view.get_collation()));
  co_return Status();
}

Task<Result<SourcePointer>> open_collection_source(Context& context, QueryPlan plan) {
  auto source = std::make_unique<CollectionSource>(std::move(plan));
  CO_RETURN_IF_ERROR(co_await source->open(context));
  co_return source;
}

}  // namespace waybill::router
