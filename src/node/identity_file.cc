#include "node/identity_file.h"

#include "base/bytes.h"

namespace waybill::node {
namespace {

// The file has three lines: the format, the owner, and a checksum of the first two. Later formats
// must keep the first and the last line, so that this release can tell them from damage.
constexpr std::string_view format_line = "waybill data directory, format 1\n";
constexpr std::size_t checksum_line_bytes = 17;

std::string append_checksum(std::string_view body) {
  return fmt::format("{}{:016x}\n", body, compute_checksum(body));
}

bool is_intact(std::string_view content) {
  return content.size() > checksum_line_bytes &&
         content == append_checksum(content.substr(0, content.size() - checksum_line_bytes));
}

std::string_view get_first_line(std::string_view text) { return text.substr(0, text.find('\n')); }

}  // namespace

Status claim_data_directory(FileSystem& file_system, const std::string& directory,
                            const rpc::Identity& identity) {
  const std::string path = directory + "/identity";
  const std::string owner = fmt::format("member {} of set {} in cluster {}", identity.member_name,
                                        identity.set_name, identity.cluster_id);
  const std::string expected = append_checksum(fmt::format("{}{}\n", format_line, owner));
  RETURN_IF_ERROR(file_system.create_directories(directory));
  std::string content;
  ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(path));
  if (exists) {
    ASSIGN_OR_RETURN(content, read_file(file_system, path));
  }
  if (content == expected) return {};
  // The log and the store check their own formats, so damage to this file alone loses nothing.
  if (!is_intact(content)) {
    const Status written = replace_file(file_system, path, expected);
    if (written.ok()) return {};
    return make_error(written.error().code, "cannot initialize data_directory {}: {}", directory,
                      written.error().message);
  }
  if (!content.starts_with(format_line)) {
    return make_error(ErrorCode::unsupported_format, "{} is a '{}', but this release reads '{}'",
                      directory, get_first_line(content), get_first_line(format_line));
  }
  return make_error(ErrorCode::invalid_options, "data_directory {} belongs to {}, not to {}",
                    directory, get_first_line(std::string_view(content).substr(format_line.size())),
                    owner);
}

}  // namespace waybill::node
