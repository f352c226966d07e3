#pragma once

#include "base/hybrid_clock.h"
#include "config/commands/plan.h"

namespace waybill::config {

// Of all serialized UserRecords. Every router and every shard receives them in one message.
inline constexpr std::size_t max_users_bytes = 4 * mebibyte;

// Every change of an existing user is a revocation; see messages.UserList.
Plan plan_user_change(const Catalog& catalog, const messages::ChangeUserRequest& request,
                      HybridTime now);

// Adds `recovered` to the catalog's users, as a revocation of every earlier list.
void add_recovered_users(const Catalog& catalog, const messages::UserList& recovered,
                         HybridTime now, CatalogChange& change);

}  // namespace waybill::config
