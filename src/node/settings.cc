#include "node/settings.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "replication/membership.h"
#include "runtime/network.h"

namespace waybill::node {
namespace {

constexpr std::size_t max_name_length = 64;

Status require_setting(const Settings& settings, std::string_view name, bool is_present) {
  if (is_present) return {};
  return make_error(ErrorCode::invalid_options, "a {} node requires the setting '{}'",
                    get_role_name(settings.role), name);
}

Status validate_spare_address(const Settings& settings) {
  ASSIGN_OR_RETURN(const HostAndPort address, parse_address(get_advertised_address(settings)));
  if (address.host != "0.0.0.0" && address.host != "::") return {};
  return make_error(ErrorCode::invalid_options,
                    "a spare that listens on {} requires the setting 'advertised_address'",
                    address.host);
}

}  // namespace

std::string_view get_role_name(Role role) {
  constexpr std::string_view names[] = {"router", "shard", "config", "spare"};
  return names[to_underlying(role)];
}

Status validate_name(std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  };
  if (!name.empty() && name.size() <= max_name_length && std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::bad_value,
                    "expected a name of 1 to {} letters, digits, '-' or '_', got '{}'",
                    max_name_length, name);
}

Status validate_settings(const Settings& settings) {
  RETURN_IF_ERROR(require_setting(settings, "name", !settings.name.empty()));
  RETURN_IF_ERROR(require_setting(settings, "cluster_id", !settings.cluster_id.empty()));
  RETURN_IF_ERROR(require_setting(settings, "listen", !settings.listen_address.empty()));
  RETURN_IF_ERROR(
      require_setting(settings, "config_members", !settings.config_members.members().empty()));
  if (settings.role == Role::router) return {};
  RETURN_IF_ERROR(require_setting(settings, "data_directory", !settings.data_directory.empty()));
  RETURN_IF_ERROR(
      require_setting(settings, "marker_directory", !settings.marker_directory.empty()));
  if (settings.role == Role::config) return {};
  if (settings.role == Role::spare) return validate_spare_address(settings);
  RETURN_IF_ERROR(require_setting(settings, "shard", !settings.set_name.empty()));
  RETURN_IF_ERROR(require_setting(settings, "members", !settings.members.members().empty()));
  if (settings.members.members_size() > replication::max_member_count) {
    return make_error(ErrorCode::invalid_options,
                      "setting 'members': a shard has {} members, not {}",
                      replication::expected_voter_count, settings.members.members_size());
  }
  if (settings.set_name != config_set_name) return {};
  return make_error(ErrorCode::invalid_options, "setting 'shard': the name '{}' is reserved",
                    config_set_name);
}

rpc::Identity make_identity(const Settings& settings) {
  rpc::Identity identity{settings.cluster_id, settings.name};
  if (settings.role == Role::shard) identity.set_name = settings.set_name;
  if (settings.role == Role::config) identity.set_name = config_set_name;
  identity.may_lack_cluster_uuid = settings.role == Role::config;
  identity.cluster->uuid = settings.cluster_uuid;
  return identity;
}

replication::ReplicaSet make_config_set(const Settings& settings) {
  replication::ReplicaSet config_set;
  config_set.set_name(std::string(config_set_name));
  for (const replication::Member& member : settings.config_members.members()) {
    if (std::cmp_less(config_set.members_size(), replication::expected_voter_count)) {
      *config_set.add_members() = member;
    } else {
      config_set.add_seed_addresses(member.address());
    }
  }
  return config_set;
}

const std::string& get_advertised_address(const Settings& settings) {
  return settings.advertised_address.empty() ? settings.listen_address
                                             : settings.advertised_address;
}

std::string get_marker_path(const Settings& settings) {
  return fmt::format("{}/{}/{}", settings.marker_directory, settings.cluster_id, settings.name);
}

}  // namespace waybill::node
