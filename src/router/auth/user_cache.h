#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "messages/config_methods.h"
#include "replication/replica_set_client.h"
#include "router/dispatch/poll_timer.h"
#include "router/dispatch/shard_directory.h"
#include "runtime/coalesced_load.h"
#include "security/user.h"

namespace waybill::router::auth {

// A user as the router last saw it. Connections share it, so a change reaches them in place.
struct CachedUser {
  security::User user;
  // The version of the record in the config service. Zero for the built-in user.
  std::uint64_t version = 0;
  bool is_dropped = false;
};

// Returns "<database>.<name>", which is unambiguous because a database name has no dot.
std::string make_user_key(std::string_view database, std::string_view name);

// The built-in user and the users stored in the config service. From the first refresh on, it
// polls for changes. If the config service does not answer, it also asks through the shards, which
// may still reach it. While nobody does, it keeps what it has.
class UserCache {
 public:
  using Users = std::map<std::string, std::shared_ptr<CachedUser>, std::less<>>;

  UserCache(Runtime& runtime, replication::ReplicaSetClient& config_client, ShardDirectory& shards,
            const std::optional<security::User>& root_user);

  // Returns null if the user is unknown.
  std::shared_ptr<const CachedUser> find_user(std::string_view key) const;
  const Users& get_users() const { return users_; }

  // Suspends until the cache holds every change completed before the call. Concurrent calls share
  // one request. Fails with timeout.
  Task<Status> refresh(MonotonicTime deadline);
  // The same for a caller that goes on with the cached users after a failure. It waits a second, or
  // less in an outage.
  Task<Status> try_refresh();
  // True after the process has been paused, until a poll has ended. Call try_refresh before
  // trusting a cached user.
  bool has_missed_poll() const { return poll_timer_.has_missed_poll(); }

 private:
  Task<> poll_users();
  Task<Status> load_users();
  // Sets `reply` if the call succeeds, and then notifies `answered`.
  Task<> store_reply(Task<Result<messages::ListUsersReply>> call,
                     std::optional<messages::ListUsersReply>& reply, Condition& answered);
  void install_users(const messages::ListUsersReply& reply);

  Runtime& runtime_;
  replication::ReplicaSetClient& config_client_;
  ShardDirectory& shards_;
  Users users_;
  std::uint64_t version_ = 0;
  // users_ is from a reply with is_unverified. Any later reply replaces it, and a refusal clears
  // it.
  bool is_unverified_ = false;
  PollTimer poll_timer_;
  // The last poll timed out, and no load has succeeded since.
  bool is_config_unreachable_ = false;
  // Selects the next shard to ask.
  std::size_t relay_count_ = 0;
  CoalescedLoad load_;
  TaskGroup tasks_;
};

}  // namespace waybill::router::auth
