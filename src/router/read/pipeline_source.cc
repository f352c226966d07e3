#include "router/read/pipeline_source.h"

#include "router/context.h"
#include "runtime/executor.h"

namespace waybill::router {
namespace {

// A step over more bytes than this runs on a background thread, so it delays no other command.
constexpr std::size_t max_inline_bytes = 128 * kibibyte;

}  // namespace

Task<Status> PipelineSource::fetch_documents(Context& context, std::size_t requested_count,
                                             std::vector<std::string>& output) {
  // Stages may discard or absorb documents, so only the first fetch is kept small.
  const std::size_t input_count = std::exchange(is_first_fetch_, false) ? requested_count : 0;
  std::vector<std::string> documents;
  CO_RETURN_IF_ERROR(co_await input_->fetch_documents(context, input_count, documents));
  is_input_exhausted_ = input_->is_exhausted();

  std::size_t work_bytes = is_input_exhausted_ ? pipeline_.get_memory_bytes() : 0;
  for (const std::string& document : documents) work_bytes += document.size();
  const auto process = [&] { return process_documents(documents, output); };
  if (work_bytes <= max_inline_bytes) {
    CO_RETURN_IF_ERROR(process());
  } else {
    CO_RETURN_IF_ERROR(co_await run_in_background(context.services.runtime, Lane::bulk, process));
  }
  if (is_input_exhausted_) input_.reset();
  co_return context.query_memory.raise_charge(get_buffered_bytes());
}

Status PipelineSource::process_documents(const std::vector<std::string>& documents,
                                         std::vector<std::string>& output) {
  for (const std::string& document : documents) {
    if (pipeline_.is_saturated()) break;
    RETURN_IF_ERROR(pipeline_.push(DocumentView(document), output));
  }
  is_input_exhausted_ |= pipeline_.is_saturated();
  return is_input_exhausted_ ? pipeline_.finish(output) : Status();
}

std::size_t PipelineSource::get_buffered_bytes() const {
  return input_ == nullptr ? 0 : input_->get_buffered_bytes() + pipeline_.get_memory_bytes();
}

}  // namespace waybill::router
