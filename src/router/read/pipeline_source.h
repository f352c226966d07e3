#pragma once

#include <deque>
#include <memory>

#include "query/pipeline.h"
#include "router/read/document_source.h"
#include "runtime/executor.h"

namespace waybill::router {

// Runs the router's stages of an aggregation over the documents of another source. They run in the
// background, because a stage can take long on one document and cannot be repeated.
class PipelineSource final : public DocumentSource {
 public:
  // `pipeline` was compiled from `stage_bytes` of BSON.
  PipelineSource(Runtime& runtime, std::unique_ptr<DocumentSource> input, query::Pipeline pipeline,
                 std::size_t stage_bytes);
  ~PipelineSource() override;

  Task<Status> fetch_documents(Context& context, std::size_t requested_count,
                               std::vector<std::string>& output) override;
  bool is_exhausted() const override { return input_ == nullptr; }
  std::size_t get_buffered_bytes() const override;

 private:
  // Shared with the job of a step, which outlives this object if the command is cancelled.
  struct State {
    // Resumes the pipeline, pushes a pending document, or after the last one flushes one from the
    // pipeline. Returns false if no work remains or `output` has `max_bytes`.
    Result<bool> process_document(std::size_t max_bytes);
    Status push_first_document();
    bool has_work() const {
      return pipeline.is_suspended() || !pending.empty() ||
             (is_input_exhausted && pipeline.holds_documents());
    }

    query::Pipeline pipeline;
    // Fetched from the input and not yet pushed.
    std::deque<std::string> pending;
    std::size_t pending_bytes = 0;
    // Of the next document in the first element of `pending`, which may hold several.
    std::size_t first_offset = 0;
    bool is_input_exhausted = false;
    std::vector<std::string> output;
    std::size_t output_bytes = 0;
  };

  Runtime& runtime_;
  // Null once the pipeline is finished.
  std::unique_ptr<DocumentSource> input_;
  std::shared_ptr<State> state_;
  // The most that state_ has held.
  std::size_t state_bytes_;
  bool is_first_fetch_ = true;
};

}  // namespace waybill::router
