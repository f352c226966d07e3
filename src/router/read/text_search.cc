#include "router/read/text_search.h"

#include "messages/collection_metadata.h"
#include "query/text/score_stages.h"
#include "query/text/search.h"
#include "router/dispatch/config_calls.h"
#include "router/read/compile_stages.h"
#include "router/read/let_variables.h"

namespace waybill::router {

Task<Result<std::string>> bind_text_index(Context& context, std::string collection_name,
                                          std::string let_variables) {
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await list_collections(context, "", collection_name));
  // The query then has no results, or is bound again for the view's source.
  if (catalog.collections().empty() || catalog.collections(0).metadata().is_view())
    co_return let_variables;
  CO_ASSIGN_OR_RETURN(const auto indexes,
                      messages::parse_indexes(catalog.collections(0).metadata()));
  for (const query::IndexSpecification& index : indexes) {
    if (index.text == nullptr || index.is_hidden) continue;
    if (let_variables.empty()) let_variables = pin_let_variables(context, {});
    co_return query::pin_text_index(DocumentView(let_variables), DocumentView(index.document));
  }
  co_return query::text::make_missing_index_error();
}

Task<Status> bind_text_search(Context& context, QueryPlan& plan) {
  messages::ScanRequest& scan = plan.scan;
  const ValueView operand = query::text::find_text_operand(DocumentView(scan.filter()));
  if (operand.is_missing()) co_return Status();
  CO_RETURN_IF_ERROR(query::text::Search::parse(operand, nullptr));
  if (!scan.hint().empty())
    co_return make_error(ErrorCode::bad_value, "a query with $text cannot have a hint");
  CO_ASSIGN_OR_RETURN(
      *scan.mutable_let_variables(),
      co_await bind_text_index(context, plan.collection_name, scan.let_variables()));
  // Those of a pipeline have been replaced already.
  if (!query::text::reads_score(DocumentView(scan.sort()).as_value()) &&
      !query::text::reads_score(DocumentView(scan.projection()).as_value())) {
    co_return Status();
  }
  query::PipelinePlan find{scan.filter(), scan.projection(), scan.sort()};
  if (scan.limit() > 0)
    find.limit = static_cast<std::int64_t>(std::min<std::uint64_t>(scan.limit(), INT64_MAX));
  CO_ASSIGN_OR_RETURN(query::PipelinePlan pipeline,
                      co_await compile_stages<query::PipelinePlan>(
                          context, {scan.let_variables(), plan.get_collation()},
                          query::text::make_find_stages(find), query::split_pipeline));
  adopt_pipeline(std::move(pipeline), plan);
  co_return Status();
}

}  // namespace waybill::router
