#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "messages/config_methods.h"
#include "replication/replica_set_client.h"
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

// A login that the config service has not confirmed. A shard's copy cannot, because the shard may
// have been removed. So the password may have been changed before the login.
struct UnconfirmedLogin : ListHook<> {
  std::shared_ptr<const CachedUser> user;
  // Identifies the password.
  std::string salt;
  std::uint64_t number = 0;
  // The cache has found another password before the login was confirmed.
  bool is_revoked = false;
};

// Returns "<database>.<name>", which is unambiguous because a database name has no dot.
std::string make_user_key(std::string_view database, std::string_view name);

// The built-in user and the users stored in the config service. From the first refresh on, it
// polls for changes. While the config service does not answer, it reads the shards' copies.
class UserCache {
 public:
  using Users = std::map<std::string, std::shared_ptr<CachedUser>, std::less<>>;

  UserCache(Runtime& runtime, replication::ReplicaSetClient& config_client, ShardDirectory& shards,
            const std::optional<security::User>& root_user);

  // Returns null if the user is unknown.
  std::shared_ptr<const CachedUser> find_user(std::string_view key) const;
  const Users& get_users() const { return users_; }

  // The messages.UserList.version of the stored users.
  std::uint64_t get_version() const { return version_; }
  // Whether the config service's last answer had a revocation that shards must log.
  bool has_revocation() const { return has_revocation_; }

  // Suspends until the cache holds every change completed before the call. Concurrent calls share
  // one request. Fails with timeout, or with the config service's refusal.
  Task<Status> refresh(MonotonicTime deadline);
  // The same, but settles for a shard's copy and then returns false. It waits a second, or less in
  // an outage.
  Task<Result<bool>> try_refresh();
  // Reads the copy of the shard `name`, or of the next shard in turn. Returns false if it got none.
  Task<bool> load_from_shard(MonotonicTime deadline, std::string name = {});
  // For a login with the user's cached password. The cache maintains it until it is destroyed.
  std::unique_ptr<UnconfirmedLogin> add_unconfirmed_login(std::shared_ptr<const CachedUser> user);

 private:
  Task<> poll_users();
  Task<Status> read_config_users();
  Task<Status> read_shard_users();
  replication::ReplicaSetClient* select_shard();
  void install_users(const messages::UserList& list);

  Runtime& runtime_;
  replication::ReplicaSetClient& config_client_;
  ShardDirectory& shards_;
  Users users_;
  std::uint64_t version_ = 0;
  // By number.
  IntrusiveList<UnconfirmedLogin> unconfirmed_logins_;
  std::uint64_t last_login_number_ = 0;
  bool has_revocation_ = false;
  // The last poll failed, and the config service has not listed the users since.
  bool is_config_unreachable_ = false;
  // Of the last finished loads.
  Status config_status_;
  bool has_shard_answer_ = false;
  // These select the next shard to ask.
  std::string requested_shard_name_;
  std::size_t shard_load_count_ = 0;
  CoalescedLoad config_load_;
  CoalescedLoad shard_load_;
  TaskGroup tasks_;
};

}  // namespace waybill::router::auth
