#pragma once

#include <cstdint>
#include <string_view>

#include "base/identifiers.h"

namespace waybill {

// The oldest release that can run in a cluster. Every kind of log entry, record, message and file
// that a release adds is written only from that release's cluster version on, so that a cluster can
// return to the previous release until `waybill cluster finalize-upgrade` raises the version.
//
// Each replica set logs the version: the shards first, and the config service last. Nodes learn it
// at different times, so it decides what a node sends and writes, never what it accepts.
enum class ClusterVersion : std::uint32_t {
  release_0_2 = 0,
  release_0_3 = 1,
  release_0_4 = 2,
};

inline constexpr ClusterVersion newest_cluster_version = ClusterVersion::release_0_4;

constexpr std::string_view get_cluster_version_name(ClusterVersion version) {
  switch (version) {
    case ClusterVersion::release_0_2:
      return "0.2";
    case ClusterVersion::release_0_3:
      return "0.3";
    case ClusterVersion::release_0_4:
      return "0.4";
  }
  return "unknown";
}

}  // namespace waybill
