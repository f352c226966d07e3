#pragma once

// Runs the statements of an unordered command that lack the shard key side by side, so that they
// share messages and commits. Each follows its own protocol; see journal/keyless_batches.md.

#include <vector>

#include "router/write/write_command.h"

namespace waybill::router {

// Returns the pending statements from `first_index` on that may run together. They lack the shard
// key, and have equalities with different values on one field, so that they rarely share a
// document.
std::vector<std::size_t> select_concurrent_statements(const Context& context,
                                                      const WriteCommand& command,
                                                      std::size_t first_index,
                                                      const CollectionView& view);

// Sets the results of those that succeed at their first attempt, and leaves the others pending.
// Fails if a multi-document statement does, since that cannot begin again.
Task<Status> run_concurrent_statements(Context& context, WriteCommand& command,
                                       std::vector<std::size_t> indexes, CollectionView view);

}  // namespace waybill::router
