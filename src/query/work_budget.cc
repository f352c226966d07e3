#include "query/work_budget.h"

namespace waybill::query {

Error WorkBudget::make_match_limit_error() {
  return make_error(ErrorCode::operation_failed,
                    "a filter, projection or update exceeded the limit of {} comparisons for one "
                    "document",
                    max_match_steps);
}

}  // namespace waybill::query
