#include "shard/administration/user_replication.h"

#include <absl/container/flat_hash_set.h>

#include "shard/ownership/catalog.h"
#include "shard/state/storage_keys.h"

namespace waybill::shard {

void stage_users(WriteBatch& write_batch, const messages::UserList& users) {
  const UserCopy& copy = write_batch.get_context().catalog.get_users();
  if (users.version() <= copy.get_version()) return;
  const UserCopy::Records& records = copy.get_records();
  absl::flat_hash_set<std::string_view> names;
  for (const messages::UserRecord& user : users.users()) {
    names.insert(user.name());
    const auto stored = records.find(user.name());
    if (stored != records.end() && stored->second.version() == user.version()) continue;
    write_batch.put(concatenate_key(user_tag, user.name()), user.SerializeAsString(),
                    MutationKind::put_uncached);
  }
  for (const auto& [name, record] : records) {
    if (!names.contains(name)) write_batch.remove(concatenate_key(user_tag, name));
  }
  messages::UserList versions;
  versions.set_version(users.version());
  versions.set_revocation_version(users.revocation_version());
  write_batch.put(std::string(user_tag), versions.SerializeAsString(), MutationKind::put_uncached);
}

Task<Status> commit_users(LogContext& context, const messages::UserList& users) {
  WriteBatch write_batch(context);
  const WriteBatch::Step step = [&] {
    stage_users(write_batch, users);
    return Status();
  };
  co_return co_await write_batch.commit_step(step);
}

Task<Result<messages::UserList>> read_users(LogContext& context,
                                            const messages::ListUsersRequest& request) {
  CO_ASSIGN_OR_RETURN(const replication::Term term, context.replica.check_primary());
  CO_RETURN_IF_ERROR(
      co_await context.replica.confirm_primary(term, get_request_deadline(context.runtime)));
  const UserCopy& copy = context.catalog.get_users();
  messages::UserList list;
  list.set_version(copy.get_version());
  if (list.version() > request.known_version()) {
    for (const auto& [name, record] : copy.get_records()) *list.add_users() = record;
  }
  co_return list;
}

Status check_users_version(const LogContext& context, std::uint64_t users_version) {
  if (!context.catalog.get_users().is_stale(users_version)) return {};
  return messages::make_stale_users_error(users_version,
                                          context.options.replication.initial_set.name());
}

}  // namespace waybill::shard
