#pragma once

#include <map>
#include <string>

#include "config/context.h"
#include "messages/settings_methods.h"

namespace waybill::config {

// Goal: the catalog's settings have the values of `request`.
Plan plan_settings_change(const Catalog& catalog, const messages::ChangeSettingsRequest& request,
                          HybridTime now);

// Passes the catalog's settings to the nodes, and collects the values that they use. It runs on
// every member.
class SettingsPublisher {
 public:
  SettingsPublisher(const Context& context, rpc::Server& server);

 private:
  struct Report {
    messages::NodeSettings node;
    MonotonicTime expiry_time;
  };

  Task<Result<messages::ClusterSettings>> serve_poll(const messages::PollSettingsRequest& request);
  Task<Result<messages::ListSettingsReply>> list_settings();
  // For a copy that recover-config has not read, or that a config service on old disks lacks.
  Task<> adopt_settings(messages::ClusterSettings settings);
  // So that other changes of the catalog wake no poll.
  Task<> announce_changes();
  void remove_expired_reports();
  const messages::ClusterSettings& get_settings() const {
    return context_.catalog.cluster.settings();
  }

  const Context& context_;
  // By node name.
  std::map<std::string, Report> reports_;
  Condition changed_;
  TaskGroup adoption_;
  TaskGroup tasks_;
};

}  // namespace waybill::config
