#include "router/auth/user_cache.h"

namespace waybill::router::auth {
namespace {

// With the delay that PollTimer tolerates, it bounds how long a change made through another router
// takes to reach open connections.
constexpr Duration poll_interval = 1500ms;
constexpr Duration load_timeout = 2s;
// A load that has no answer asks a further shard after each such delay.
constexpr Duration relay_delay = 250ms;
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
      poll_timer_(runtime, poll_interval, refresh_timeout),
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

Task<Status> UserCache::try_refresh() {
  return refresh(
      runtime_.get_deadline_after(is_config_unreachable_ ? outage_timeout : refresh_timeout));
}

Task<> UserCache::poll_users() {
  while (true) {
    const MonotonicTime deadline = co_await poll_timer_.begin_poll();
    const bool is_loaded = co_await load_.wait_for_load(deadline);
    poll_timer_.end_poll();
    // A timeout during a pause says nothing about the config service.
    if (!is_loaded && !has_missed_poll()) is_config_unreachable_ = true;
  }
}

Task<> UserCache::store_reply(Task<Result<messages::ListUsersReply>> call,
                              std::optional<messages::ListUsersReply>& reply, Condition& answered) {
  Result<messages::ListUsersReply> result = co_await call;
  // A shard has shown that the catalog is outdated.
  if (!result.ok() && result.error().code == ErrorCode::illegal_operation && is_unverified_)
    install_users({});
  if (!result.ok()) co_return;
  reply = *std::move(result);
  answered.notify_all();
}

Task<Status> UserCache::load_users() {
  using messages::config_methods::list_users;
  messages::ListUsersRequest request;
  request.set_known_version(is_unverified_ ? 0 : version_);
  request.set_is_linearizable(true);
  const MonotonicTime deadline = runtime_.get_deadline_after(load_timeout);
  std::optional<messages::ListUsersReply> reply;
  Condition answered(runtime_);
  TaskGroup calls(runtime_);
  calls.spawn(store_reply(config_client_.call_primary_idempotent(list_users, request, deadline),
                          reply, answered));
  while (true) {
    co_await answered.wait(std::min(deadline, runtime_.get_deadline_after(relay_delay)));
    if (reply) break;
    if (runtime_.get_monotonic_time() >= deadline)
      co_return make_error(ErrorCode::timeout, "neither the config service nor a shard answered");
    auto& shards = shards_.get_shards();
    if (shards.empty()) continue;
    const auto shard =
        std::next(shards.begin(), static_cast<std::ptrdiff_t>(relay_count_++ % shards.size()));
    calls.spawn(store_reply(shard->second.client->call_any_member(list_users, request, deadline),
                            reply, answered));
  }
  is_config_unreachable_ = false;
  if (is_unverified_ || reply->version() > version_) install_users(*reply);
  co_return {};
}

void UserCache::install_users(const messages::ListUsersReply& reply) {
  version_ = reply.version();
  is_unverified_ = reply.is_unverified();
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
