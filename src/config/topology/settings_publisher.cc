#include "config/topology/settings_publisher.h"

#include <algorithm>

#include "config/reconciliation/catalog_verifier.h"

namespace waybill::config {
namespace {

namespace methods = messages::settings_methods;
using messages::ClusterSettings;

// Every change of the cluster record logs the settings.
constexpr std::size_t max_settings_bytes = 4 * kibibyte;

}  // namespace

Plan plan_settings_change(const Catalog& catalog, const messages::ChangeSettingsRequest& request,
                          HybridTime now) {
  const ClusterSettings& current = catalog.cluster.settings();
  std::map<std::string, std::string> values;
  for (const auto& setting : current.values()) values[setting.name()] = setting.value();
  const auto former_values = values;
  for (const std::string& name : request.removed_names()) values.erase(name);
  for (const auto& setting : request.values()) values[setting.name()] = setting.value();
  CatalogChange change;
  if (values == former_values) return change;
  ClusterSettings& settings = *edit_cluster(catalog, change).mutable_settings();
  settings.set_version(std::max(current.version() + 1, to_underlying(now)));
  settings.clear_values();
  for (const auto& [name, value] : values) {
    messages::SettingValue& added = *settings.add_values();
    added.set_name(name);
    added.set_value(value);
  }
  if (settings.ByteSizeLong() <= max_settings_bytes) return change;
  return make_error(ErrorCode::bad_value, "the cluster's settings would exceed {} bytes",
                    max_settings_bytes);
}

SettingsPublisher::SettingsPublisher(const Context& context, rpc::Server& server)
    : context_(context),
      changed_(context.runtime),
      adoption_(context.runtime),
      tasks_(context.runtime) {
  tasks_.spawn(announce_changes());
  server.register_handler(methods::poll_settings,
                          [this](auto&& request) { return serve_poll(request); });
  server.register_handler(methods::list_settings,
                          [this](auto&& /*request*/) { return list_settings(); });
}

Task<Result<ClusterSettings>> SettingsPublisher::serve_poll(
    const messages::PollSettingsRequest& request) {
  const MonotonicTime deadline = context_.runtime.get_deadline_after(methods::poll_duration);
  if (!reports_.contains(request.node().node_name())) remove_expired_reports();
  reports_[request.node().node_name()] = {request.node(), deadline + methods::poll_timeout};
  const std::uint64_t known_version = request.known().version();
  if (known_version > get_settings().version() && adoption_.get_task_count() == 0 &&
      context_.verifier.is_verified() && context_.verifier.check_catalog().ok()) {
    adoption_.spawn(adopt_settings(request.known()));
  }
  while (get_settings().version() <= known_version) {
    if (!co_await changed_.wait(deadline)) break;
  }
  co_return get_settings();
}

Task<Result<messages::ListSettingsReply>> SettingsPublisher::list_settings() {
  remove_expired_reports();
  messages::ListSettingsReply reply;
  *reply.mutable_settings() = get_settings();
  for (const auto& [name, report] : reports_) *reply.add_nodes() = report.node;
  co_return std::move(reply);
}

Task<> SettingsPublisher::adopt_settings(ClusterSettings settings) {
  // The next poll repeats a failed attempt.
  std::ignore = co_await context_.log.commit_plan(
      context_.runtime.get_deadline_after(context_.options.request_wait), [&]() -> Plan {
        CatalogChange change;
        if (settings.version() > get_settings().version())
          *edit_cluster(context_.catalog, change).mutable_settings() = settings;
        return change;
      });
}

Task<> SettingsPublisher::announce_changes() {
  while (true) {
    const std::uint64_t version = get_settings().version();
    while (get_settings().version() == version) co_await context_.log.wait_for_change();
    changed_.notify_all();
  }
}

void SettingsPublisher::remove_expired_reports() {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  std::erase_if(reports_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
}

}  // namespace waybill::config
