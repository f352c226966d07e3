#pragma once

#include <deque>
#include <memory>

#include "base/time.h"
#include "query/pipeline.h"
#include "router/read/document_source.h"

namespace waybill::router {

struct Services;

// Runs the router's stages of an aggregation over the documents of another source.
class PipelineSource final : public DocumentSource {
 public:
  PipelineSource(std::unique_ptr<DocumentSource> input, query::Pipeline pipeline)
      : input_(std::move(input)), pipeline_(std::move(pipeline)) {}

  Task<Status> fetch_documents(Context& context, std::size_t requested_count,
                               std::vector<std::string>& output) override;
  bool is_exhausted() const override { return input_ == nullptr; }
  std::size_t get_buffered_bytes() const override;

 private:
  // Pushes pending documents until `max_duration` has passed or the output has scan_round_bytes,
  // because stages can be slow and can enlarge documents. Finishes the pipeline after the last.
  Status process_documents(const Services& services, Duration max_duration,
                           std::vector<std::string>& output);

  // Null once the pipeline is finished.
  std::unique_ptr<DocumentSource> input_;
  query::Pipeline pipeline_;
  // Fetched from the input and not yet pushed.
  std::deque<std::string> pending_;
  std::size_t pending_bytes_ = 0;
  bool is_slow_ = false;
  bool is_first_fetch_ = true;
  bool is_input_exhausted_ = false;
};

}  // namespace waybill::router
