#pragma once

#include "config/context.h"

namespace waybill::config {

// Makes sure that the registered set `former` never again commits an entry, before `successor`
// replaces it. A member is retired once it has stored that, or its address serves another set.
//
// Fails with illegal_operation if the members that are not retired could be a quorum, unless
// `are_members_stopped`. Retires none if too few answer.
Task<Status> retire_former_members(const Context& context, messages::ShardRecord former,
                                   messages::ShardRecord successor, bool are_members_stopped);

}  // namespace waybill::config
