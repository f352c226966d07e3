// $facet. Each batch of its input passes through the chain of every facet before the next is read.

#include <algorithm>

#include "document/validation.h"
#include "router/context.h"
#include "router/evaluation.h"
#include "router/read/stage_sources.h"

namespace waybill::router {
namespace {

constexpr ErrorCode facet_too_large{4031700};

// What the chain of one facet has yet to read.
struct Feed {
  // Null once it has been read.
  std::shared_ptr<const std::vector<std::string>> batch;
  bool is_last_batch = false;
  // The chain has asked for another batch.
  bool is_waiting = false;
};

class FeedSource final : public DocumentSource {
 public:
  explicit FeedSource(std::shared_ptr<Feed> feed) : feed_(std::move(feed)) {}

  Task<Status> fetch_documents(Context& context, std::size_t /*requested_count*/,
                               std::vector<std::string>& output) override {
    feed_->is_waiting = feed_->batch == nullptr;
    if (feed_->is_waiting) co_return Status();
    const auto batch = std::exchange(feed_->batch, nullptr);
    for (const std::string& document : *batch) {
      output.push_back(document);
      co_await yield_if_needed(context.services.runtime, count_work_units(document.size()));
    }
    co_return Status();
  }
  bool is_exhausted() const override { return feed_->is_last_batch && feed_->batch == nullptr; }
  std::size_t get_buffered_bytes() const override { return 0; }

 private:
  std::shared_ptr<Feed> feed_;
};

struct Facet {
  bool is_finished() const { return chain->is_exhausted(); }

  std::string name;
  std::shared_ptr<Feed> feed;
  SourcePointer chain;
  std::vector<std::string> results;
};

class FacetSource final : public DocumentSource {
 public:
  FacetSource(SourcePointer input, std::vector<Facet> facets)
      : input_(std::move(input)), facets_(std::move(facets)) {}

  Task<Status> fetch_documents(Context& context, std::size_t /*requested_count*/,
                               std::vector<std::string>& output) override {
    const auto batch = std::make_shared<std::vector<std::string>>();
    CO_RETURN_IF_ERROR(co_await input_->fetch_documents(context, 0, *batch));
    for (Facet& facet : facets_) {
      if (facet.is_finished()) continue;
      *facet.feed = {batch, input_->is_exhausted(), false};
      CO_RETURN_IF_ERROR(co_await drain_facet(context, facet));
    }
    if (!std::ranges::all_of(facets_, &Facet::is_finished)) co_return Status();
    input_.reset();
    auto build = [facets = take_results()]() -> Result<std::string> {
      document::Builder result;
      for (const auto& [name, documents] : facets) {
        result.begin_array(name);
        for (const std::string& document : documents)
          result.append_document("", DocumentView(document));
        result.end_nested();
      }
      std::string bytes = result.finish();
      RETURN_IF_ERROR(document::validate_result_depth(DocumentView(bytes)));
      return bytes;
    };
    std::string result;
    if (result_bytes_ <= max_inline_bytes) {
      CO_ASSIGN_OR_RETURN(result, build());
    } else {
      CO_ASSIGN_OR_RETURN(result,
                          co_await run_in_background(context.services.runtime, ThreadPool::compute,
                                                     std::move(build)));
    }
    output.push_back(std::move(result));
    co_return Status();
  }

  bool is_exhausted() const override { return input_ == nullptr; }
  std::size_t get_buffered_bytes() const override {
    return is_exhausted() ? 0 : input_->get_buffered_bytes() + chain_bytes_ + result_bytes_;
  }

 private:
  // Runs the facet's chain until it needs another batch.
  Task<Status> drain_facet(Context& context, Facet& facet) {
    while (!facet.is_finished() && !facet.feed->is_waiting) {
      const std::size_t first_index = facet.results.size();
      chain_bytes_ -= facet.chain->get_buffered_bytes();
      CO_RETURN_IF_ERROR(co_await facet.chain->fetch_documents(context, 0, facet.results));
      chain_bytes_ += facet.chain->get_buffered_bytes();
      for (const std::string& document : std::span(facet.results).subspan(first_index))
        result_bytes_ += sizeof(std::string) + document.size();
      if (result_bytes_ > query::max_output_document_bytes) {
        co_return make_error(facet_too_large, "the result of $facet exceeds {} bytes",
                             query::max_output_document_bytes);
      }
      CO_RETURN_IF_ERROR(context.query_memory.raise_charge(get_buffered_bytes()));
    }
    facet.feed->batch = nullptr;
    co_return Status();
  }

  std::vector<std::pair<std::string, std::vector<std::string>>> take_results() {
    std::vector<std::pair<std::string, std::vector<std::string>>> results;
    for (Facet& facet : std::exchange(facets_, {}))
      results.emplace_back(std::move(facet.name), std::move(facet.results));
    return results;
  }

  std::size_t sum_chain_bytes() const {
    std::size_t byte_count = 0;
    for (const Facet& facet : facets_) byte_count += facet.chain->get_buffered_bytes();
    return byte_count;
  }

  // Null once the result has been returned.
  SourcePointer input_;
  std::vector<Facet> facets_;
  std::size_t chain_bytes_ = sum_chain_bytes();
  std::size_t result_bytes_ = 0;
};

}  // namespace

Task<Result<SourcePointer>> open_facet_source(Context& context, const QueryScope& scope,
                                              SourcePointer input, DocumentView facets) {
  std::vector<Facet> opened;
  for (const auto& [name, stages] : facets) {
    const auto feed = std::make_shared<Feed>();
    CO_ASSIGN_OR_RETURN(SourcePointer chain,
                        co_await open_stages(context, scope, std::make_unique<FeedSource>(feed),
                                             stages.as_document()));
    opened.push_back({std::string(name), feed, std::move(chain)});
  }
  co_return std::make_unique<FacetSource>(std::move(input), std::move(opened));
}

}  // namespace waybill::router
