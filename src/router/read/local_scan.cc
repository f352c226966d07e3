#include "router/read/local_scan.h"

#include <algorithm>

#include "query/matcher.h"
#include "query/pipeline.h"
#include "query/projection.h"
#include "query/sort.h"
#include "router/context.h"
#include "runtime/executor.h"

namespace waybill::router {
namespace {

// More documents than this are evaluated on a background thread.
constexpr std::size_t max_inline_document_count = 1024;

Result<std::vector<std::string>> run_stages(DocumentView stages,
                                            const query::QueryContext& query_context,
                                            const std::vector<std::string>& documents) {
  ASSIGN_OR_RETURN(query::Pipeline pipeline, query::Pipeline::compile(stages, query_context));
  std::vector<std::string> output;
  for (const std::string& document : documents) {
    RETURN_IF_ERROR(pipeline.push(DocumentView(document), output));
  }
  RETURN_IF_ERROR(pipeline.finish(output));
  return output;
}

}  // namespace

Result<std::vector<std::string>> evaluate_scan(const messages::ScanRequest& scan,
                                               const query::QueryContext& query_context,
                                               std::vector<std::string> documents) {
  const DocumentView filter(scan.filter());
  ASSIGN_OR_RETURN(const auto matcher, query::Matcher::compile(filter, query_context));
  ASSIGN_OR_RETURN(const auto sort, query::Sort::compile(DocumentView(scan.sort())));
  ASSIGN_OR_RETURN(
      const auto projection,
      query::Projection::compile(DocumentView(scan.projection()), filter, query_context));
  std::vector<std::pair<std::string, std::size_t>> order;
  for (std::size_t index = 0; index < documents.size(); ++index) {
    const DocumentView document(documents[index]);
    ASSIGN_OR_RETURN(const bool is_match, matcher.matches(document));
    if (!is_match) continue;
    ASSIGN_OR_RETURN(std::string sort_key, sort.get_sort_key(document));
    order.emplace_back(std::move(sort_key), index);
  }
  std::ranges::sort(order);
  if (scan.limit() > 0 && order.size() > scan.limit()) order.resize(scan.limit());

  std::vector<std::string> output;
  for (const auto& [sort_key, index] : order) {
    ASSIGN_OR_RETURN(output.emplace_back(), projection.apply(DocumentView(documents[index])));
  }
  if (scan.stages().empty()) return output;
  return run_stages(DocumentView(scan.stages()), query_context, output);
}

Task<Status> LocalScan::fetch_documents(Context& context, std::size_t /*requested_count*/,
                                        std::vector<std::string>& output) {
  const query::QueryContext query_context =
      context.make_query_context(DocumentView(scan_.let_variables()));
  const auto evaluate = [&] { return evaluate_scan(scan_, query_context, std::move(documents_)); };
  std::vector<std::string> documents;
  if (documents_.size() <= max_inline_document_count) {
    CO_ASSIGN_OR_RETURN(documents, evaluate());
  } else {
    CO_ASSIGN_OR_RETURN(documents,
                        co_await run_in_background(context.services.runtime, Lane::bulk, evaluate));
  }
  is_exhausted_ = true;
  std::ranges::move(documents, std::back_inserter(output));
  co_return {};
}

std::size_t LocalScan::get_buffered_bytes() const {
  std::size_t bytes = 0;
  for (const std::string& document : documents_) bytes += document.size();
  return bytes;
}

}  // namespace waybill::router
