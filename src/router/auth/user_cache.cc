#include "router/auth/user_cache.h"

namespace waybill::router::auth {
namespace {

// Bounds how long a change made through another router takes to reach open connections.
constexpr Duration poll_interval = 2s;
constexpr Duration retry_delay = 100ms;

}  // namespace

std::string make_user_key(std::string_view database, std::string_view name) {
  return fmt::format("{}.{}", database, name);
}

UserCache::UserCache(Runtime& runtime, replication::ReplicaSetClient& config_client,
                     const std::optional<security::User>& root_user)
    : runtime_(runtime),
      config_client_(config_client),
      load_(runtime, Backoff(retry_delay, retry_delay), [this] { return load_users(); }),
      tasks_(runtime) {
  if (!root_user) return;
  users_.emplace(make_user_key(root_user->database(), root_user->name()),
                 std::make_shared<CachedUser>(CachedUser{*root_user}));
}

std::shared_ptr<const CachedUser> UserCache::find_user(std::string_view key) const {
  const auto found = users_.find(key);
  return found == users_.end() ? nullptr : found->second;
}

Task<Status> UserCache::refresh(MonotonicTime deadline) {
  if (tasks_.get_task_count() == 0) tasks_.spawn(poll_users());
  const bool is_loaded = co_await load_.wait_for_load(deadline);
  if (!is_loaded) co_return make_error(ErrorCode::timeout, "the config service is unreachable");
  co_return {};
}

Task<> UserCache::poll_users() {
  while (true) {
    co_await sleep_for(runtime_, poll_interval);
    load_.request_load();
  }
}

Task<Status> UserCache::load_users() {
  messages::ListUsersRequest request;
  request.set_known_version(version_);
  request.set_is_linearizable(true);
  CO_ASSIGN_OR_RETURN(
      const messages::ListUsersReply reply,
      co_await config_client_.call_primary_idempotent(messages::config_methods::list_users, request,
                                                      runtime_.get_deadline_after(poll_interval)));
  if (reply.version() > version_) install_users(reply);
  co_return {};
}

void UserCache::install_users(const messages::ListUsersReply& reply) {
  version_ = reply.version();
  for (auto& [key, cached] : users_) cached->is_dropped = cached->version != 0;
  for (const messages::UserRecord& record : reply.users()) {
    Result<security::User> user = security::parse_user(record.content());
    if (!user.ok()) {
      WAYBILL_LOG(runtime_, error, "user_refused", "user={} cause={}", record.name(),
                  user.error().message);
      continue;
    }
    std::shared_ptr<CachedUser>& cached = users_[record.name()];
    if (cached && cached->version == 0) continue;
    // Connections of a dropped user must not become those of its successor.
    if (!cached || cached->user.id() != user->id()) cached = std::make_shared<CachedUser>();
    *cached = {*std::move(user), record.version()};
  }
  std::erase_if(users_, [](const auto& entry) { return entry.second->is_dropped; });
}

}  // namespace waybill::router::auth
