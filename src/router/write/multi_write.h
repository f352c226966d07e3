#pragma once

#include "router/dispatch/dispatcher.h"
#include "router/write/write_command.h"

namespace waybill::router {

// Applies the multi-document statement `index` to each matching document exactly once, in batches
// on all owners, and sets its result. It never upserts. `view` is that of the attempt that
// `dispatcher` has begun. Leaves the result unset if the collection was replaced before any batch
// could have been applied.
Task<Status> execute_multi_write(Context& context, Dispatcher& dispatcher, CollectionView view,
                                 WriteCommand& command, std::size_t index);

}  // namespace waybill::router
