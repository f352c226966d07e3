#include "node/settings_follower.h"

#include <algorithm>
#include <map>

#include "messages/settings_methods.h"
#include "node/setting_parser.h"
#include "replication/log/format.h"
#include "runtime/executor.h"
#include "runtime/file_system.h"

namespace waybill::node {
namespace {

namespace methods = messages::settings_methods;

constexpr Duration retry_delay = 1s;

}  // namespace

Result<std::unique_ptr<SettingsFollower>> SettingsFollower::create(Runtime& runtime,
                                                                   const Settings& settings,
                                                                   const RunningOptions& options) {
  std::unique_ptr<SettingsFollower> follower(new SettingsFollower(runtime, settings, options));
  if (settings.role == Role::router) return follower;
  FileSystem& file_system = runtime.get_file_system();
  ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(follower->get_file_path()));
  if (!exists) return follower;
  // The config service supplies the content of an unreadable file again.
  const Result<std::string> bytes = read_file(file_system, follower->get_file_path());
  if (!bytes.ok()) return follower;
  const Result<std::string_view> body = replication::unseal_bytes(*bytes);
  if (messages::ClusterSettings stored; body.ok() && stored.ParseFromString(std::string(*body))) {
    follower->stored_version_ = stored.version();
    follower->apply_settings(std::move(stored));
  }
  return follower;
}

SettingsFollower::SettingsFollower(Runtime& runtime, const Settings& settings,
                                   const RunningOptions& options)
    : runtime_(runtime), settings_(settings) {
  for (const Setting& setting : list_changeable_settings(options))
    fields_.push_back({setting, format_setting(setting)});
}

void SettingsFollower::apply_settings(messages::ClusterSettings settings) {
  applied_ = std::move(settings);
  for (const auto& [setting, own_value] : fields_) {
    const auto found =
        std::ranges::find(applied_.values(), setting.name, &messages::SettingValue::name);
    const std::string& value = found == applied_.values().end() ? own_value : found->value();
    if (value == format_setting(setting)) continue;
    if (const Status status = apply_setting(setting, value); status.ok()) {
      WAYBILL_LOG(runtime_, info, "setting_changed", "{}={}", setting.name, value);
    } else {
      WAYBILL_LOG(runtime_, error, "setting_refused", "{}", status.error().message);
    }
  }
}

messages::PollSettingsRequest SettingsFollower::make_request() const {
  std::map<std::string_view, std::string> values;
  for (const Field& field : fields_) values[field.setting.name] = format_setting(field.setting);
  if (settings_.role != Role::router)
    values["election_timeout_ms"] = fmt::to_string(settings_.replication.election_timeout / 1.0ms);
  messages::PollSettingsRequest request;
  *request.mutable_known() = applied_;
  messages::NodeSettings& node = *request.mutable_node();
  node.set_node_name(settings_.name);
  node.set_version(applied_.version());
  for (const auto& [name, value] : values) {
    messages::SettingValue& added = *node.add_values();
    added.set_name(std::string(name));
    added.set_value(value);
  }
  return request;
}

Task<> SettingsFollower::run_polls(rpc::Client& client,
                                   const replication::ReplicaSetClient& config) {
  while (true) {
    const messages::PollSettingsRequest request = make_request();
    const auto has_changed = [&] { return applied_.version() != request.known().version(); };
    const MonotonicTime retry_time = runtime_.get_deadline_after(retry_delay);
    TaskGroup polls(runtime_);
    const replication::ReplicaSet& config_set = config.get_replica_set();
    for (const replication::Member& member : config_set.members())
      polls.spawn(poll_member(client, {member.name(), member.address(), config_set.id()}, request));
    while (polls.get_task_count() > 0 && !has_changed())
      co_await polls.wait_until_below(polls.get_task_count());
    polls.cancel_all();
    co_await store_settings();
    if (!has_changed()) co_await sleep_until(runtime_, retry_time);
  }
}

Task<> SettingsFollower::poll_member(rpc::Client& client, rpc::Peer member,
                                     const messages::PollSettingsRequest& request) {
  Result<messages::ClusterSettings> reply = co_await client.call(
      methods::poll_settings, member, request,
      runtime_.get_deadline_after(methods::poll_duration + methods::poll_timeout));
  if (reply.ok() && reply->version() > applied_.version()) apply_settings(*std::move(reply));
}

Task<> SettingsFollower::store_settings() {
  const std::uint64_t version = applied_.version();
  if (settings_.role == Role::router || stored_version_ == version) co_return;
  auto write = [&file_system = runtime_.get_file_system(), path = get_file_path(),
                bytes = replication::seal_bytes(applied_.SerializeAsString())] {
    return replace_file(file_system, path, bytes);
  };
  const Status written = co_await run_in_background(runtime_, ThreadPool::bulk, std::move(write));
  if (written.ok()) {
    stored_version_ = version;
  } else {
    WAYBILL_LOG(runtime_, warning, "settings_not_stored", "{}", written.error().message);
  }
}

}  // namespace waybill::node
