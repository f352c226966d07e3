#pragma once

#include <string>

#include "config/context.h"

namespace waybill::config {

// An owner that has logged a rename serves nothing until the catalog commits it. This gives each
// owner the former name back as soon as it answers, and returns when all have answered. The rename
// stays in the catalog, at a later version. Requires that `name` stays in state RENAMING.
Task<> revert_rename(const Context& context, std::string name);

// Suspends until the calls to one of `shards` have kept failing for longer than an election takes.
Task<> wait_for_failing_shard(const Context& context, std::vector<ShardId> shards);

}  // namespace waybill::config
