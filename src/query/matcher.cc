#include "query/matcher.h"

#include "query/match/match_node.h"
#include "query/work_budget.h"

namespace waybill::query {

struct MatchProgram {
  std::string filter;
  MatchNode root;
};

Result<Matcher> Matcher::compile(DocumentView filter, const QueryContext& context) {
  const WorkBudget budget;
  Matcher matcher;
  if (filter.empty()) return matcher;
  auto program = std::make_shared<MatchProgram>();
  program->filter = filter.bytes();
  ASSIGN_OR_RETURN(program->root, parse_filter(DocumentView(program->filter), {&context}));
  matcher.program_ = std::move(program);
  return matcher;
}

Result<bool> Matcher::matches(DocumentView document) const {
  if (!program_) return true;
  return MatchEvaluator().match_document(program_->root, document);
}

const MatchNode* Matcher::find_root() const { return program_ ? &program_->root : nullptr; }

Result<std::optional<std::uint32_t>> Matcher::find_matched_index(DocumentView document) const {
  MatchEvaluator evaluator;
  if (program_) RETURN_IF_ERROR(evaluator.match_document(program_->root, document));
  return evaluator.get_matched_index();
}

}  // namespace waybill::query
