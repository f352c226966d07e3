#include "router/read/pipeline_source.h"

#include "router/context.h"
#include "runtime/executor.h"

namespace waybill::router {
namespace {

// A step over more bytes than this runs on a background thread, so it delays no other command.
constexpr std::size_t max_inline_bytes = 128 * kibibyte;
// A step ends after this time. One that does so on the loop thread moves the later ones off it.
constexpr Duration inline_step_duration = 1ms;
constexpr Duration background_step_duration = 50ms;

// A step without a fetch reaches no shard, whose requests make this check.
Status check_deadline(const Context& context) {
  if (context.services.runtime.get_monotonic_time() < context.get_deadline()) return {};
  return make_error(ErrorCode::max_time_ms_expired, "operation exceeded time limit");
}

}  // namespace

Task<Status> PipelineSource::fetch_documents(Context& context, std::size_t requested_count,
                                             std::vector<std::string>& output) {
  if (pending_.empty()) {
    // Stages may discard or absorb documents, so only the first fetch is kept small.
    const std::size_t input_count = std::exchange(is_first_fetch_, false) ? requested_count : 0;
    std::vector<std::string> documents;
    CO_RETURN_IF_ERROR(co_await input_->fetch_documents(context, input_count, documents));
    for (std::string& document : documents) {
      pending_bytes_ += document.size();
      pending_.push_back(std::move(document));
    }
    is_input_exhausted_ = input_->is_exhausted();
  } else {
    CO_RETURN_IF_ERROR(check_deadline(context));
  }

  const std::size_t work_bytes =
      pending_bytes_ + (is_input_exhausted_ ? pipeline_.get_memory_bytes() : 0);
  if (work_bytes <= max_inline_bytes && !is_slow_) {
    CO_RETURN_IF_ERROR(process_documents(context.services, inline_step_duration, output));
    is_slow_ = !pending_.empty();
  } else {
    const auto process = [&] {
      return process_documents(context.services, background_step_duration, output);
    };
    CO_RETURN_IF_ERROR(co_await run_in_background(context.services.runtime, Lane::bulk, process));
  }
  if (is_input_exhausted_ && pending_.empty()) input_.reset();
  co_return context.query_memory.raise_charge(get_buffered_bytes());
}

Status PipelineSource::process_documents(const Services& services, Duration max_duration,
                                         std::vector<std::string>& output) {
  const MonotonicTime end_time = services.runtime.get_deadline_after(max_duration);
  std::size_t output_bytes = 0;
  while (!pending_.empty() && !pipeline_.is_saturated()) {
    const std::size_t first_index = output.size();
    RETURN_IF_ERROR(pipeline_.push(DocumentView(pending_.front()), output));
    pending_bytes_ -= pending_.front().size();
    pending_.pop_front();
    for (const std::string& result : std::span(output).subspan(first_index)) {
      output_bytes += result.size();
    }
    if (output_bytes >= services.options.scan_round_bytes ||
        services.runtime.get_monotonic_time() >= end_time) {
      break;
    }
  }
  if (pipeline_.is_saturated()) {
    is_input_exhausted_ = true;
    pending_.clear();
    pending_bytes_ = 0;
  }
  return is_input_exhausted_ && pending_.empty() ? pipeline_.finish(output) : Status();
}

std::size_t PipelineSource::get_buffered_bytes() const {
  if (input_ == nullptr) return 0;
  return input_->get_buffered_bytes() + pending_bytes_ + pipeline_.get_memory_bytes();
}

}  // namespace waybill::router
