#include "router/read/spilled_sort.h"

#include "router/read/evaluation_step.h"
#include "runtime/executor.h"

namespace waybill::router {

SpilledSort::SpilledSort(Runtime& runtime, query::StageResources resources, std::uint64_t limit)
    : runtime_(runtime),
      state_(std::make_shared<State>(
          query::ExternalSorter("Sort", std::move(resources), limit > 0 ? limit : SIZE_MAX))) {}

SpilledSort::~SpilledSort() { destroy_in_background(runtime_, std::move(state_)); }

Task<Status> SpilledSort::add_documents(Context& context, std::vector<ScanBuffer> buffers) {
  std::erase_if(buffers, std::mem_fn(&ScanBuffer::empty));
  std::ranges::reverse(buffers);
  state_->input = std::move(buffers);
  const auto add_document = [state = state_]() -> Result<bool> {
    const ScanBuffer::Entry entry = state->input.back().take_first_entry();
    if (state->input.back().empty()) state->input.pop_back();
    RETURN_IF_ERROR(state->sorter.add_record(entry.sort_key, entry.document));
    return !state->input.empty();
  };
  while (!state_->input.empty())
    CO_RETURN_IF_ERROR(co_await run_evaluation_step(context, add_document));
  is_empty_ = state_->sorter.empty();
  memory_bytes_ = state_->sorter.get_memory_bytes();
  co_return Status();
}

Task<Result<std::vector<std::string>>> SpilledSort::take_documents(Context& context,
                                                                   std::size_t max_bytes) {
  const auto take_document = [state = state_, max_bytes]() -> Result<bool> {
    ASSIGN_OR_RETURN(const query::SortRecord record, state->sorter.peek_record());
    state->output_bytes += state->output.emplace_back(record.value).size();
    RETURN_IF_ERROR(state->sorter.pop_record());
    return !state->sorter.empty() && state->output_bytes < max_bytes;
  };
  if (!is_empty_) CO_RETURN_IF_ERROR(co_await run_evaluation_step(context, take_document));
  is_empty_ = state_->sorter.empty();
  memory_bytes_ = state_->sorter.get_memory_bytes();
  state_->output_bytes = 0;
  co_return std::exchange(state_->output, {});
}

}  // namespace waybill::router
