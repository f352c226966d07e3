#include "router/read/local_scan.h"

#include <algorithm>

#include "base/work_sizes.h"
#include "query/matcher.h"
#include "query/pipeline.h"
#include "query/projection.h"
#include "query/sort.h"
#include "router/context.h"
#include "router/read/evaluation_step.h"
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

  std::size_t get_byte_count() const { return byte_count_; }
  std::vector<std::string> take_documents() { return std::move(documents_); }

 private:
  std::vector<std::string> documents_;
  std::size_t byte_count_ = 0;
  std::size_t limit_bytes_ = query::default_pipeline_memory_bytes;
};

// Evaluates the constant fields of a scan, as a shard would over a collection, one document at a
// time.
class ScanEvaluation {
 public:
  ScanEvaluation(messages::ScanRequest scan, const query::QueryContext& query_context,
                 std::vector<std::string> documents)
      : scan_(std::move(scan)),
        query_context_(query_context),
        documents_(std::move(documents)),
        output_(documents_) {
    query_context_.let_variables = DocumentView(scan_.let_variables());
  }

  // Returns false once is_complete.
  Result<bool> advance() {
    if (!is_compiled_) {
      RETURN_IF_ERROR(compile());
    } else if (filtered_count_ < documents_.size()) {
      RETURN_IF_ERROR(filter_document());
    } else if (pipeline_ && pipeline_->is_suspended()) {
      std::vector<std::string> results;
      RETURN_IF_ERROR(pipeline_->resume(results));
      RETURN_IF_ERROR(add_results(std::move(results)));
    } else if (projected_count_ < order_.size()) {
      RETURN_IF_ERROR(project_document());
    } else if (pipeline_ && pipeline_->holds_documents()) {
      std::vector<std::string> results;
      RETURN_IF_ERROR(pipeline_->flush_document(results));
      RETURN_IF_ERROR(add_results(std::move(results)));
    } else {
      is_complete_ = true;
    }
    return !is_complete_;
  }

  bool is_complete() const { return is_complete_; }
  std::size_t get_memory_bytes() const {
    return output_.get_byte_count() + (pipeline_ ? pipeline_->get_memory_bytes() : 0);
  }
  std::vector<std::string> take_documents() { return output_.take_documents(); }

 private:
  Status compile() {
    const DocumentView filter(scan_.filter());
    ASSIGN_OR_RETURN(matcher_, query::Matcher::compile(filter, query_context_));
    ASSIGN_OR_RETURN(sort_,
                     query::Sort::compile(DocumentView(scan_.sort()), query_context_.collation));
    ASSIGN_OR_RETURN(projection_, query::Projection::compile(DocumentView(scan_.projection()),
                                                             filter, query_context_));
    if (!scan_.stages().empty()) {
      ASSIGN_OR_RETURN(pipeline_,
                       query::Pipeline::compile(DocumentView(scan_.stages()), query_context_));
      pipeline_->allow_suspension(work_sizes::piece_bytes);
    }
    is_compiled_ = true;
    return {};
  }

  Status filter_document() {
    const DocumentView document(documents_[filtered_count_]);
    ASSIGN_OR_RETURN(const bool is_match, matcher_.matches(document));
    if (is_match) {
      ASSIGN_OR_RETURN(std::string sort_key, sort_.get_sort_key(document));
      order_.emplace_back(std::move(sort_key), filtered_count_);
    }
    if (++filtered_count_ < documents_.size()) return {};
    std::ranges::sort(order_);
    if (scan_.limit() > 0 && order_.size() > scan_.limit()) order_.resize(scan_.limit());
    return {};
  }

  Status project_document() {
    const DocumentView document(documents_[order_[projected_count_++].second]);
    ASSIGN_OR_RETURN(std::string projected, projection_.apply(document));
    if (!pipeline_) return output_.add_document(std::move(projected));
    std::vector<std::string> results;
    RETURN_IF_ERROR(pipeline_->push(DocumentView(projected), results));
    return add_results(std::move(results));
  }

  Status add_results(std::vector<std::string> results) {
    for (std::string& result : results) RETURN_IF_ERROR(output_.add_document(std::move(result)));
    return {};
  }

  messages::ScanRequest scan_;
  query::QueryContext query_context_;
  std::vector<std::string> documents_;
  BoundedOutput output_;
  query::Matcher matcher_;
  query::Sort sort_;
  query::Projection projection_;
  std::optional<query::Pipeline> pipeline_;
  // The sort key of each match, and its index in documents_.
  std::vector<std::pair<std::string, std::size_t>> order_;
  std::size_t filtered_count_ = 0;
  std::size_t projected_count_ = 0;
  bool is_compiled_ = false;
  bool is_complete_ = false;
};

}  // namespace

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
  query::QueryContext query_context = context.make_query_context();
  query_context.collation = collation_;
  auto evaluation =
      std::make_shared<ScanEvaluation>(std::move(scan_), query_context, std::move(documents_));
  while (!evaluation->is_complete()) {
    CO_RETURN_IF_ERROR(co_await run_evaluation_step(
        context, std::bind_front(&ScanEvaluation::advance, evaluation)));
    CO_RETURN_IF_ERROR(context.query_memory.raise_charge(evaluation->get_memory_bytes()));
  }
  is_exhausted_ = true;
  append_documents(evaluation->take_documents(), output);
  destroy_in_background(context.services.runtime, std::move(evaluation));
  co_return {};
}

std::size_t LocalScan::get_buffered_bytes() const {
  std::size_t bytes = 0;
  for (const std::string& document : documents_) bytes += document.size();
  return bytes;
}

}  // namespace waybill::router
