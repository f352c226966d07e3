#pragma once

#include "messages/config_records.pb.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

// Stages the differences between the shard's copy and `users`, unless the copy is as recent. Call
// it only inside a step of `write_batch`.
void stage_users(WriteBatch& write_batch, const messages::UserList& users);
Task<Status> commit_users(LogContext& context, const messages::UserList& users);

// Serves shard_methods::read_users: a linearizable read of the copy.
Task<Result<messages::UserList>> read_users(LogContext& context,
                                            const messages::ListUsersRequest& request);

// Fails with stale_users if the shard has applied a revocation that followed `users_version`.
Status check_users_version(const LogContext& context, std::uint64_t users_version);

}  // namespace waybill::shard
