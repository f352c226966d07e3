#pragma once

// Chooses among the plans of a query by reading their first index entries and documents. No
// statistics and no earlier choice are kept; see journal/query_planner.md.

#include "shard/read/document_cursor.h"

namespace waybill::shard {

// Both require cursor.has_alternatives(), and leave the cursor with the cheapest plan. A plan whose
// trial fails is not preferred; the scan itself reports errors.

// Returns false, and changes nothing, if the choice needs the disk or more than about a quantum.
bool try_select_plan(StoreContext& context, DocumentCursor& cursor);
// The job owns `cursor` while it runs.
Task<> select_plan_in_background(StoreContext& context, DocumentCursor& cursor);

}  // namespace waybill::shard
