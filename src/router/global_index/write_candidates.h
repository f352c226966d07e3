#pragma once

#include "router/global_index/candidates.h"
#include "router/write/write_command.h"

namespace waybill::router {

// Below that of every search of all shards, which therefore voids it.
inline constexpr std::uint64_t indexed_attempt = 1;

// For a statement's first attempt: returns the only keys that it has to search, or nullopt if it
// has to search all that its filter selects.
//
// A driver's retry could find other candidates, and so miss the record of the first run. The first
// run that uses an index therefore records that under its session, and every other searches all.
Task<Result<std::optional<std::vector<std::string>>>> find_write_candidates(Context& context,
                                                                            CollectionView view,
                                                                            WriteCommand& command,
                                                                            std::size_t index);

}  // namespace waybill::router
