#include "security/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "base/bytes.h"
#include "runtime/file_system.h"
#include "security/certificates.h"
#include "security/scram.h"
#include "security/secret_file.h"
#include "security/user.h"

namespace waybill::security {
namespace {

constexpr std::size_t secret_bytes = 24;
constexpr std::size_t min_token_length = 16;

Result<User> make_root_user(Runtime& runtime, std::string_view password) {
  User user = make_user(runtime, "admin", "root");
  RoleGrant& grant = *user.add_roles();
  grant.set_role("root");
  grant.set_database("admin");
  ASSIGN_OR_RETURN(*user.mutable_credential(),
                   derive_credential(password, generate_random_bytes(runtime, scram_salt_bytes)));
  return user;
}

// Format 1 wrote the record's raw bytes. A tool that converts line ends may have changed them.
Result<User> parse_root_user(const std::string& content) {
  std::string record;
  if (absl::Base64Unescape(content, &record)) return parse_user(record);
  Result<User> user = parse_user(content);
  if (user.ok() && !user->roles().empty()) return user;
  return parse_user(absl::StrReplaceAll(absl::StripSuffix(content, "\r"), {{"\r\n", "\n"}}));
}

Result<Validity> read_validity(FileSystem& file_system, const Credentials& credentials) {
  Validity common;
  for (const std::string& path :
       {credentials.internal_tls.authority_file, credentials.internal_tls.certificate_file,
        credentials.client_tls.certificate_file}) {
    ASSIGN_OR_RETURN(const std::string pem, read_file(file_system, path));
    std::vector<Validity> periods = list_validity_periods(pem);
    // During a rotation the file lists several authorities, and one of them suffices.
    if (path == credentials.internal_tls.authority_file && !periods.empty()) {
      periods = {{std::ranges::min(periods, {}, &Validity::start).start,
                  std::ranges::max(periods, {}, &Validity::end).end}};
    }
    for (const Validity& period : periods) {
      common = {std::max(common.start, period.start), std::min(common.end, period.end)};
    }
  }
  return common;
}

}  // namespace

Status generate_credentials(Runtime& runtime, const std::string& directory,
                            const std::vector<std::string>& host_names) {
  ASSIGN_OR_RETURN(const CertificateSet certificates, generate_certificates(host_names));
  const std::string password = to_hex(generate_random_bytes(runtime, secret_bytes));
  ASSIGN_OR_RETURN(const User root_user, make_root_user(runtime, password));

  FileSystem& file_system = runtime.get_file_system();
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const auto entries, file_system.list_directory(directory));
  if (!entries.empty()) {
    return make_error(ErrorCode::already_initialized,
                      "credentials directory {} is not empty; nothing was overwritten", directory);
  }
  const std::pair<const char*, std::string> files[] = {
      {"/authority.pem", certificates.authority_certificate},
      {"/node.pem", certificates.node_certificate},
      {"/node-key.pem", certificates.node_key},
      {"/root-password", password + "\n"},
      {"/monitoring-token", to_hex(generate_random_bytes(runtime, secret_bytes)) + "\n"},
      {"/root-user", absl::Base64Escape(root_user.SerializeAsString()) + "\n"},
  };
  for (const auto& [name, content] : files) {
    RETURN_IF_ERROR(replace_file(file_system, directory + name, content));
  }
  return {};
}

Result<Credentials> load_credentials(Runtime& runtime, const std::string& directory) {
  FileSystem& file_system = runtime.get_file_system();
  for (const char* name :
       {"/node-key.pem", "/client-key.pem", "/root-user", "/root-password", "/monitoring-token"}) {
    RETURN_IF_ERROR(check_secret_file(directory + name));
  }
  Credentials credentials;
  credentials.internal_tls = {directory + "/node.pem", directory + "/node-key.pem",
                              directory + "/authority.pem"};
  credentials.client_tls = credentials.internal_tls;
  ASSIGN_OR_RETURN(const bool has_client_certificate,
                   file_system.path_exists(directory + "/client.pem"));
  if (has_client_certificate) {
    credentials.client_tls.certificate_file = directory + "/client.pem";
    credentials.client_tls.key_file = directory + "/client-key.pem";
  }
  ASSIGN_OR_RETURN(const std::string record, read_file(file_system, directory + "/root-user"));
  ASSIGN_OR_RETURN(credentials.root_user, parse_root_user(record));
  ASSIGN_OR_RETURN(credentials.validity, read_validity(file_system, credentials));
  ASSIGN_OR_RETURN(credentials.monitoring_token,
                   read_file(file_system, directory + "/monitoring-token"));
  absl::StripAsciiWhitespace(&credentials.monitoring_token);
  if (credentials.monitoring_token.size() < min_token_length) {
    return make_error(ErrorCode::bad_value, "{}/monitoring-token must have at least {} characters",
                      directory, min_token_length);
  }
  return credentials;
}

}  // namespace waybill::security
