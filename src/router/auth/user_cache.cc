#include "router/auth/user_cache.h"

#include <ranges>

#include "messages/shard_methods.h"

namespace waybill::router::auth {
namespace {

// Bounds how long a change made through another router takes to reach the commands that neither a
// shard nor the config service checks.
constexpr Duration poll_interval = 1500ms;
constexpr Duration config_timeout = 2s;
constexpr Duration shard_timeout = 500ms;
// How long try_refresh waits for the config service before it asks a shard.
constexpr Duration shard_delay = 250ms;
constexpr Duration refresh_timeout = 1s;
// Long enough to notice that an outage has ended.
constexpr Duration outage_timeout = 200ms;
constexpr Duration retry_delay = 100ms;

}  // namespace

std::string make_user_key(std::string_view database, std::string_view name) {
  return fmt::format("{}.{}", database, name);
}

UserCache::UserCache(Runtime& runtime, replication::ReplicaSetClient& config_client,
                     ShardDirectory& shards, const std::optional<security::User>& root_user)
    : runtime_(runtime),
      config_client_(config_client),
      shards_(shards),
      config_load_(runtime, Backoff(retry_delay, retry_delay),
                   [this] { return read_config_users(); }),
      shard_load_(runtime, Backoff(retry_delay, retry_delay),
                  [this] { return read_shard_users(); }),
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
  const bool is_loaded = co_await config_load_.wait_for_load(deadline);
  if (is_loaded) co_return config_status_;
  co_return make_error(ErrorCode::timeout, "the config service did not list the users: {}",
                       config_status_.ok() ? "it does not answer" : config_status_.error().message);
}

Task<Result<bool>> UserCache::try_refresh() {
  const MonotonicTime deadline =
      runtime_.get_deadline_after(is_config_unreachable_ ? outage_timeout : refresh_timeout);
  if (!is_config_unreachable_) {
    const Status status = co_await refresh(runtime_.get_deadline_after(shard_delay));
    if (status.ok()) co_return true;
  }
  const bool has_copy = co_await load_from_shard(deadline);
  if (has_copy) co_return false;
  CO_RETURN_IF_ERROR(co_await refresh(deadline));
  co_return true;
}

std::unique_ptr<UnconfirmedLogin> UserCache::add_unconfirmed_login(
    std::shared_ptr<const CachedUser> user) {
  auto login = std::make_unique<UnconfirmedLogin>();
  login->salt = user->user.credential().salt();
  login->user = std::move(user);
  login->number = ++last_login_number_;
  unconfirmed_logins_.push_back(*login);
  return login;
}

Task<bool> UserCache::load_from_shard(MonotonicTime deadline, std::string name) {
  if (!name.empty()) requested_shard_name_ = std::move(name);
  const bool is_finished = co_await shard_load_.wait_for_load(deadline);
  if (!is_finished) co_return false;
  co_return has_shard_answer_;
}

Task<> UserCache::poll_users() {
  while (true) {
    co_await sleep_for(runtime_, poll_interval);
    const Status status = co_await refresh(runtime_.get_deadline_after(refresh_timeout));
    if (status.ok()) continue;
    is_config_unreachable_ = true;
    shard_load_.request_load();
  }
}

// Fails, and so is repeated, unless the config service lists the users or refuses to.
Task<Status> UserCache::read_config_users() {
  messages::ListUsersRequest request;
  request.set_known_version(version_);
  request.set_is_linearizable(true);
  const std::uint64_t last_login_number = last_login_number_;
  const Result<messages::UserList> list = co_await config_client_.call_primary_idempotent(
      messages::config_methods::list_users, request, runtime_.get_deadline_after(config_timeout));
  config_status_ = list.ok() ? Status() : Status(list.error());
  if (!list.ok()) co_return is_internal_code(list.error().code) ? config_status_ : Status();
  is_config_unreachable_ = false;
  has_revocation_ = list->revocation_version() != 0;
  install_users(*list);
  while (!unconfirmed_logins_.empty() && unconfirmed_logins_.front().number <= last_login_number)
    unconfirmed_logins_.pop_front();
  co_return {};
}

// Never fails, so that it is repeated only on request.
Task<Status> UserCache::read_shard_users() {
  replication::ReplicaSetClient* shard = select_shard();
  if (shard == nullptr) co_return {};
  messages::ListUsersRequest request;
  request.set_known_version(version_);
  const Result<messages::UserList> list = co_await shard->call_primary_idempotent(
      messages::shard_methods::read_users, request, runtime_.get_deadline_after(shard_timeout));
  has_shard_answer_ = list.ok() && list->version() != 0;
  if (has_shard_answer_) install_users(*list);
  co_return {};
}

replication::ReplicaSetClient* UserCache::select_shard() {
  const std::string name = std::exchange(requested_shard_name_, {});
  auto& shards = shards_.get_shards();
  if (shards.empty()) return nullptr;
  // A removed shard may have had the same name.
  for (auto& [id, state] : shards | std::views::reverse) {
    if (state.client->get_replica_set().name() == name) return state.client.get();
  }
  const auto index = static_cast<std::ptrdiff_t>(shard_load_count_++ % shards.size());
  return std::next(shards.begin(), index)->second.client.get();
}

void UserCache::install_users(const messages::UserList& list) {
  if (list.version() <= version_) return;
  version_ = list.version();
  for (auto& [key, cached] : users_) cached->is_dropped = cached->version != 0;
  for (const messages::UserRecord& record : list.users()) {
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
  for (UnconfirmedLogin& login : unconfirmed_logins_)
    login.is_revoked |= login.user->user.credential().salt() != login.salt;
}

}  // namespace waybill::router::auth
