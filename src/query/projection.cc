#include "query/projection.h"

#include "query/matcher.h"
#include "query/projection/projection_tree.h"
#include "query/work_budget.h"

namespace waybill::query {

struct ProjectionProgram {
  std::string specification;
  ProjectionTree tree;
  // Compiled only if the positional operator needs it.
  Matcher matcher;
};

Result<Projection> Projection::compile(DocumentView specification, DocumentView filter,
                                       const QueryContext& context) {
  const WorkBudget budget;
  Projection projection;
  if (specification.empty()) return projection;
  auto program = std::make_shared<ProjectionProgram>();
  program->specification = specification.bytes();
  ASSIGN_OR_RETURN(program->tree, parse_projection(DocumentView(program->specification),
                                                   ProjectionSyntax::find, context));
  if (program->tree.has_positional_operator) {
    ASSIGN_OR_RETURN(program->matcher, Matcher::compile(filter, context));
  }
  projection.program_ = std::move(program);
  return projection;
}

Result<std::string> Projection::apply(DocumentView document) const {
  const WorkBudget budget;
  if (!program_) return std::string(document.bytes());
  ASSIGN_OR_RETURN(const auto matched_index, program_->matcher.find_matched_index(document));
  ASSIGN_OR_RETURN(std::string result, apply_projection(program_->tree, document, matched_index));
  RETURN_IF_ERROR(check_result_size(result));
  return result;
}

bool has_positional_field(DocumentView projection) {
  return std::ranges::any_of(projection,
                             [](const Field& field) { return field.name.ends_with(".$"); });
}

}  // namespace waybill::query
