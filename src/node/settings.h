#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/logger.h"
#include "base/result.h"
#include "config/options.h"
#include "replication/options.h"
#include "router/options.h"
#include "rpc/io/io_options.h"
#include "rpc/method.h"
#include "shard/options.h"
#include "storage/options.h"

namespace waybill::node {

enum class Role : std::uint8_t { router, shard, config, spare };

std::string_view get_role_name(Role role);

// The name of the config service's replica set.
inline constexpr std::string_view config_set_name = "config";

// Everything that configures one node. setting_table.cc names the fields that operators can set.
struct Settings {
  Role role = Role::router;
  std::string name;
  std::string cluster_id;
  // From `waybill cluster init`. See is_required_in_settings.
  std::string cluster_uuid;
  // A shard member's replica set.
  std::string set_name;
  // Members of one set belong in different failure domains. Empty: the host of the member's
  // address.
  std::string failure_domain;
  // "host:port". A router serves clients there, and a member the internal protocol.
  std::string listen_address;
  // Where other nodes reach a spare. Empty: listen_address.
  std::string advertised_address;
  // Empty disables the HTTP port.
  std::string metrics_address;
  std::string data_directory;
  // Memory-backed storage that does not survive a reboot.
  std::string marker_directory;
  // A shard member's set at its first start; the set's name is ignored. A member that is not listed
  // waits to be added.
  replication::ReplicaSet members;
  // The first three are the config service at its first start. Clients only ask the others for its
  // members.
  replication::ReplicaSet config_members;
  // `role`, `set_name` and `members` are from the config service's assignment.
  bool is_former_spare = false;

  // These apply to a real process only.
  std::string credentials_directory;
  std::string pid_file;
  LogLevel log_level = LogLevel::info;
  std::uint32_t read_thread_count = 32;
  Duration pacing_period = 3ms;

  // The longest that a stopping member spends on handing over leadership, and then on a flush.
  Duration shutdown_timeout = 2s;
  // Required on the HTTP port, except for the health checks, unless it is empty.
  std::string monitoring_token;
  // When the first of the loaded certificates expires. Absent without credentials.
  std::optional<WallTime> certificate_expiry;

  // Of a shard member.
  rpc::IoOptions io;
  storage::Options storage;
  // Node sets initial_set, directory and marker_path, and passes the result to its role.
  replication::Options replication;
  shard::Options shard;
  config::Options config;
  router::Options router;
};

// Checks that the settings that the role requires are present and consistent.
Status validate_settings(const Settings& settings);

// Names appear in paths, URIs and logs: 1 to 64 letters, digits, '-' and '_'.
Status validate_name(std::string_view name);

rpc::Identity make_identity(const Settings& settings);
replication::ReplicaSet make_config_set(const Settings& settings);
const std::string& get_advertised_address(const Settings& settings);
std::string get_marker_path(const Settings& settings);

}  // namespace waybill::node
