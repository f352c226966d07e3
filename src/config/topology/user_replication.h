#pragma once

#include "config/context.h"

namespace waybill::config {

// Whether shards keep a copy of the users. See messages.UserList.
bool are_users_replicated(const Context& context);

// Omits the records unless the catalog's version is above `known_version`.
messages::UserList make_user_list(const Context& context, std::uint64_t known_version);

// Sets the field `users` of a message to a shard, if the shard's copy of `known_version` is older.
template <typename Message>
void attach_users(const Context& context, std::uint64_t known_version, Message& message) {
  if (are_users_replicated(context) && context.catalog.cluster.users_version() > known_version)
    *message.mutable_users() = make_user_list(context, known_version);
}

}  // namespace waybill::config
