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

// Collects results, which expressions can make much larger than the documents that they come from.
class BoundedOutput {
 public:
  explicit BoundedOutput(const std::vector<std::string>& input) {
    for (const std::string& document : input) limit_bytes_ += document.size();
  }

  Status add_document(std::string document) {
    byte_count_ += documents_.emplace_back(std::move(document)).size();
    if (byte_count_ <= limit_bytes_) return {};
    return make_error(ErrorCode::query_memory_limit_exceeded, "the result exceeds {} bytes",
                      limit_bytes_);
  }

  std::vector<std::string> take_documents() { return std::move(documents_); }

 private:
  std::vector<std::string> documents_;
  std::size_t byte_count_ = 0;
  std::size_t limit_bytes_ = query::default_pipeline_memory_bytes;
};

Result<std::vector<std::string>> run_stages(DocumentView stages,
                                            const query::QueryContext& query_context,
                                            const std::vector<std::string>& documents) {
  ASSIGN_OR_RETURN(query::Pipeline pipeline, query::Pipeline::compile(stages, query_context));
  BoundedOutput output(documents);
  for (std::size_t index = 0; index <= documents.size(); ++index) {
    std::vector<std::string> results;
    RETURN_IF_ERROR(index < documents.size()
                        ? pipeline.push(DocumentView(documents[index]), results)
                        : pipeline.finish(results));
    for (std::string& result : results) RETURN_IF_ERROR(output.add_document(std::move(result)));
  }
  return output.take_documents();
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

  BoundedOutput output(documents);
  for (const auto& [sort_key, index] : order) {
    ASSIGN_OR_RETURN(std::string projected, projection.apply(DocumentView(documents[index])));
    RETURN_IF_ERROR(output.add_document(std::move(projected)));
  }
  if (scan.stages().empty()) return output.take_documents();
  return run_stages(DocumentView(scan.stages()), query_context, output.take_documents());
}

Task<Result<std::vector<std::string>>> filter_documents(Context& context, std::string filter,
                                                        std::vector<std::string> documents) {
  if (DocumentView(filter).empty()) co_return documents;
  messages::ScanRequest request;
  request.set_filter(std::move(filter));
  LocalScan scan(std::move(request), std::move(documents));
  std::vector<std::string> matches;
  CO_RETURN_IF_ERROR(co_await scan.fetch_documents(context, 0, matches));
  co_return matches;
}

Task<Status> LocalScan::fetch_documents(Context& context, std::size_t /*requested_count*/,
                                        std::vector<std::string>& output) {
  auto evaluate = [scan = std::move(scan_), query_context = context.make_query_context(),
                   input = std::move(documents_)]() mutable {
    query_context.let_variables = DocumentView(scan.let_variables());
    return evaluate_scan(scan, query_context, std::move(input));
  };
  CO_ASSIGN_OR_RETURN(std::vector<std::string> documents,
                      co_await run_in_background(context.services.runtime, ThreadPool::compute,
                                                 std::move(evaluate)));
  is_exhausted_ = true;
  append_documents(std::move(documents), output);
  co_return {};
}

std::size_t LocalScan::get_buffered_bytes() const {
  std::size_t bytes = 0;
  for (const std::string& document : documents_) bytes += document.size();
  return bytes;
}

}  // namespace waybill::router
