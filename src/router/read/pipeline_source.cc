#include "router/read/pipeline_source.h"

#include "router/context.h"
#include "router/evaluation.h"
#include "router/read/evaluation_step.h"

namespace waybill::router {

PipelineSource::PipelineSource(Runtime& runtime, std::unique_ptr<DocumentSource> input,
                               query::Pipeline pipeline, std::size_t stage_bytes)
    : runtime_(runtime),
      input_(std::move(input)),
      state_(std::make_shared<State>(std::move(pipeline))),
      state_bytes_(stage_bytes) {
  input_->allow_packing();
  state_->pipeline.allow_suspension(work_sizes::piece_bytes);
}

PipelineSource::~PipelineSource() {
  if (state_bytes_ > max_inline_bytes) destroy_in_background(runtime_, std::move(state_));
}

Task<Status> PipelineSource::fetch_documents(Context& context, std::size_t requested_count,
                                             std::vector<std::string>& output) {
  CHECK(!is_exhausted(), "the pipeline has finished");
  State& state = *state_;
  if (!state.has_work()) {
    // Stages may discard or absorb documents, so only the first fetch is kept small.
    const std::size_t input_count = std::exchange(is_first_fetch_, false) ? requested_count : 0;
    std::vector<std::string> documents;
    CO_RETURN_IF_ERROR(co_await input_->fetch_documents(context, input_count, documents));
    for (std::string& document : documents) {
      state.pending_bytes += document.size();
      state.pending.push_back(std::move(document));
    }
    state.is_input_exhausted = input_->is_exhausted();
  }
  CO_RETURN_IF_ERROR(context.query_memory.raise_charge(get_buffered_bytes()));
  CO_RETURN_IF_ERROR(co_await run_evaluation_step(
      context, std::bind_front(&State::process_document, state_,
                               context.services.options.scan_round_bytes)));
  const std::size_t output_bytes = std::exchange(state.output_bytes, 0);
  append_documents(std::exchange(state.output, {}), output);
  state_bytes_ = std::max(state_bytes_, state.pending_bytes + state.pipeline.get_memory_bytes());
  if (state.is_input_exhausted && !state.has_work()) input_.reset();
  co_return context.query_memory.raise_charge(get_buffered_bytes() + output_bytes);
}

Result<bool> PipelineSource::State::process_document(std::size_t max_bytes) {
  const std::size_t first_index = output.size();
  if (pipeline.is_suspended()) {
    RETURN_IF_ERROR(pipeline.resume(output));
  } else if (!pending.empty()) {
    RETURN_IF_ERROR(push_first_document());
  } else if (has_work()) {
    RETURN_IF_ERROR(pipeline.flush_document(output));
  }
  for (const std::string& result : std::span(output).subspan(first_index)) {
    output_bytes += result.size();
  }
  if (pipeline.is_saturated()) {
    is_input_exhausted = true;
    pending.clear();
    pending_bytes = first_offset = 0;
  }
  // One small input can fill a step, whose output is charged only when the step has ended.
  return has_work() &&
         output_bytes < (pipeline.is_suspended() ? work_sizes::piece_bytes : max_bytes);
}

Status PipelineSource::State::push_first_document() {
  const std::string_view documents = pending.front();
  const std::string_view document = get_first_document(documents.substr(first_offset));
  RETURN_IF_ERROR(pipeline.push(DocumentView(document), output));
  first_offset += document.size();
  if (first_offset < documents.size()) return {};
  pending_bytes -= std::exchange(first_offset, 0);
  pending.pop_front();
  return {};
}

std::size_t PipelineSource::get_buffered_bytes() const {
  if (input_ == nullptr) return 0;
  return input_->get_buffered_bytes() + state_->pending_bytes +
         state_->pipeline.get_memory_bytes() + state_->pipeline.get_compiled_bytes();
}

}  // namespace waybill::router
