#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "node/settings.h"

namespace waybill::node {

// One named field of a Settings object.
struct Setting {
  // A string that validate_name accepts.
  struct Name {
    std::string* value;
  };
  // A string that is_cluster_uuid accepts.
  struct Uuid {
    std::string* value;
  };
  // "host:port", or a port on the loopback interface.
  struct Address {
    std::string* value;
  };
  // A path in the local file system.
  struct Path {
    std::string* value;
  };
  // Accepts the suffixes KiB, MiB, GiB and TiB.
  struct Bytes {
    std::uint64_t* value;
  };
  // A Duration is in milliseconds. A ReplicaSet is "name=host:port,name=host:port".
  using Field = std::variant<std::string*, Name, Uuid, Address, Path, bool*, std::uint32_t*,
                             std::uint64_t*, Bytes, double*, Duration*, LogLevel*,
                             replication::ReplicaSet*, config::DailyWindow*>;

  std::string_view name;
  Field field;
  std::string_view description;
  // Inclusive bounds of a number.
  double minimum = 0;
  double maximum = std::numeric_limits<double>::infinity();
};

// The settings that tell a node who and where it is. Each is also a command-line flag.
std::vector<Setting> list_identity_settings(Settings& settings);
// All the others. A whole cluster can share them.
std::vector<Setting> list_tuning_settings(Settings& settings);

// The options that a running node uses. Those of other roles are null.
struct RunningOptions {
  LogLevel* log_level = nullptr;
  replication::Options* replication = nullptr;
  shard::Options* shard = nullptr;
  config::Options* config = nullptr;
  router::Options* router = nullptr;
};

// The tuning settings that `waybill cluster set` accepts. A node reads them at each use, and only
// on its state loop. A name appears once for each copy of its field.
std::vector<Setting> list_changeable_settings(const RunningOptions& options);
// Returns every role's options.
RunningOptions get_all_options(Settings& settings);

}  // namespace waybill::node
