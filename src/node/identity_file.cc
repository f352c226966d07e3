#include "node/identity_file.h"

#include <absl/strings/str_split.h>

#include <vector>

#include "base/bytes.h"

namespace waybill::node {
namespace {

// The file's lines are the format, the owner, from format 2 the cluster's UUID, and a checksum of
// the others. Later formats must keep the first and the last line, so that this release can tell
// them from damage.
constexpr std::size_t checksum_line_bytes = 17;

std::string get_file_path(const std::string& directory) { return directory + "/identity"; }

std::string format_version_line(ClusterVersion version) {
  return fmt::format("waybill data directory, format {}", to_underlying(version) + 1);
}

std::string format_owner_line(const rpc::Identity& identity) {
  return fmt::format("member {} of set {} in cluster {}", identity.member_name, identity.set_name,
                     identity.cluster_id);
}

std::string append_checksum(std::string_view body) {
  return fmt::format("{}{:016x}\n", body, compute_checksum(body));
}

bool is_intact(std::string_view content) {
  return content.size() > checksum_line_bytes &&
         content == append_checksum(content.substr(0, content.size() - checksum_line_bytes));
}

Result<ClusterVersion> parse_version_line(const std::string& directory, std::string_view line) {
  for (ClusterVersion version{}; version <= newest_cluster_version;
       version = get_successor(version)) {
    if (line == format_version_line(version)) return version;
  }
  return make_error(ErrorCode::unsupported_format,
                    "{} is a '{}', but this release reads up to '{}'", directory, line,
                    format_version_line(newest_cluster_version));
}

}  // namespace

Status write_identity_file(FileSystem& file_system, const std::string& directory,
                           const rpc::Identity& identity, const DirectoryCluster& cluster) {
  std::string body =
      fmt::format("{}\n{}\n", format_version_line(cluster.version), format_owner_line(identity));
  if (cluster.version >= ClusterVersion::release_0_3) body += cluster.uuid + '\n';
  const Status written = replace_file(file_system, get_file_path(directory), append_checksum(body));
  if (written.ok()) return {};
  return make_error(written.error().code, "cannot initialize data_directory {}: {}", directory,
                    written.error().message);
}

Result<DirectoryCluster> claim_data_directory(FileSystem& file_system, const std::string& directory,
                                              const rpc::Identity& identity) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  std::string content;
  ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(get_file_path(directory)));
  if (exists) {
    ASSIGN_OR_RETURN(content, read_file(file_system, get_file_path(directory)));
  }
  DirectoryCluster cluster;
  // The log and the store check their own formats and hold the cluster's version and UUID, so
  // damage to this file alone loses nothing.
  if (!is_intact(content)) {
    RETURN_IF_ERROR(write_identity_file(file_system, directory, identity, cluster));
    return cluster;
  }
  std::vector<std::string> lines = absl::StrSplit(content, '\n');
  lines.resize(3);
  ASSIGN_OR_RETURN(cluster.version, parse_version_line(directory, lines[0]));
  if (lines[1] != format_owner_line(identity)) {
    return make_error(ErrorCode::invalid_options, "data_directory {} belongs to {}, not to {}",
                      directory, lines[1], format_owner_line(identity));
  }
  if (cluster.version >= ClusterVersion::release_0_3) cluster.uuid = lines[2];
  return cluster;
}

}  // namespace waybill::node
