#pragma once

#include <string>
#include <vector>

#include "messages/settings.pb.h"
#include "node/setting_table.h"
#include "replication/replica_set_client.h"

namespace waybill::node {

// Applies the values of `waybill cluster set` to a running node. A member also stores them, so that
// they are in force from its start.
class SettingsFollower {
 public:
  // `settings` and the options outlive the follower. Applies the stored values; blocks.
  static Result<std::unique_ptr<SettingsFollower>> create(Runtime& runtime,
                                                          const Settings& settings,
                                                          const RunningOptions& options);

  const messages::ClusterSettings& get_applied_settings() const { return applied_; }
  // Never returns.
  Task<> run_polls(rpc::Client& client, const replication::ReplicaSetClient& config);

 private:
  struct Field {
    Setting setting;
    // From the node's own settings.
    std::string own_value;
  };

  SettingsFollower(Runtime& runtime, const Settings& settings, const RunningOptions& options);

  void apply_settings(messages::ClusterSettings settings);
  messages::PollSettingsRequest make_request() const;
  Task<> poll_member(rpc::Client& client, rpc::Peer member,
                     const messages::PollSettingsRequest& request);
  Task<> store_settings();
  std::string get_file_path() const { return settings_.data_directory + "/cluster-settings"; }

  Runtime& runtime_;
  const Settings& settings_;
  std::vector<Field> fields_;
  messages::ClusterSettings applied_;
  std::uint64_t stored_version_ = 0;
};

}  // namespace waybill::node
