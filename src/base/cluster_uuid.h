#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// A cluster's UUID, in the canonical text form of RFC 9562.
namespace waybill {

// For `waybill cluster init`: a UUID of version 4.
std::string make_random_cluster_uuid(std::uint64_t high_bits, std::uint64_t low_bits);
// For a cluster that an earlier release has formed: a UUID of version 8, which is a function of the
// identifier of its config service.
std::string derive_cluster_uuid(std::uint64_t config_set_id);

bool is_cluster_uuid(std::string_view text);
// True if `uuid` is from make_random_cluster_uuid. The nodes of an upgraded cluster have settings
// that precede its UUID, so they may omit it.
bool is_required_in_settings(std::string_view uuid);

}  // namespace waybill
