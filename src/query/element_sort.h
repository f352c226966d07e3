#pragma once

// The order of an array's elements under $sortArray and the $sort of $push.

#include <span>

#include "query/query_context.h"

namespace waybill::query {

// True for 1, -1, or a document of paths with those values.
bool is_valid_element_sort(ValueView sort);

// Requires a valid `sort`. The order is unspecified if the WorkBudget's match steps run out.
void sort_elements(ValueView sort, std::span<ValueView> elements, Collation collation);

}  // namespace waybill::query
