#include "query/join/join.h"

#include "query/work_budget.h"

namespace waybill::query {

Status Join::add_input(std::string document) {
  const WorkBudget budget;
  input_bytes_ += document.size();
  return request_results(DocumentView(inputs_.emplace_back(std::move(document))));
}

Status Join::emit_output(std::vector<std::string>& output) {
  const WorkBudget budget;
  RETURN_IF_ERROR(emit_results(get_first_input(), output));
  input_bytes_ -= inputs_.front().size();
  inputs_.pop_front();
  if (inputs_.empty()) clear_results();
  return {};
}

std::deque<std::string> Join::take_inputs() {
  clear_results();
  input_bytes_ = 0;
  return std::exchange(inputs_, {});
}

}  // namespace waybill::query
