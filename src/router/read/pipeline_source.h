#pragma once

#include <memory>

#include "query/pipeline.h"
#include "router/read/document_source.h"

namespace waybill::router {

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
  Status process_documents(const std::vector<std::string>& documents,
                           std::vector<std::string>& output);

  // Null once the pipeline is finished.
  std::unique_ptr<DocumentSource> input_;
  query::Pipeline pipeline_;
  bool is_first_fetch_ = true;
  bool is_input_exhausted_ = false;
};

}  // namespace waybill::router
