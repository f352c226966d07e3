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

// Each file is its name, with a leading slash, and its content.
Status create_directory(FileSystem& file_system, const std::string& directory,
                        const std::vector<std::pair<const char*, std::string>>& files) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const auto entries, file_system.list_directory(directory));
  if (!entries.empty()) {
    return make_error(ErrorCode::already_initialized,
                      "credentials directory {} is not empty; nothing was overwritten", directory);
  }
  for (const auto& [name, content] : files) {
    RETURN_IF_ERROR(replace_file(file_system, directory + name, content));
  }
  return {};
}

Status check_secret_files(const std::string& directory) {
  for (const char* name : {"/authority-key.pem", "/node-key.pem", "/client-key.pem", "/root-user",
                           "/root-password", "/monitoring-token"}) {
    RETURN_IF_ERROR(check_secret_file(directory + name));
  }
  return {};
}

Result<KeyPair> read_authority(FileSystem& file_system, const std::string& directory) {
  KeyPair authority;
  ASSIGN_OR_RETURN(authority.certificate, read_file(file_system, directory + "/authority.pem"));
  const std::string key_path = directory + "/authority-key.pem";
  ASSIGN_OR_RETURN(const bool has_key, file_system.path_exists(key_path));
  if (!has_key) {
    return make_error(ErrorCode::bad_value,
                      "{} does not exist. Release 0.2.0 discarded that key; see 'Replacing the "
                      "credentials' in security.md",
                      key_path);
  }
  ASSIGN_OR_RETURN(authority.key, read_file(file_system, key_path));
  return authority;
}

}  // namespace

Status generate_credentials(Runtime& runtime, const std::string& directory,
                            const std::vector<std::string>& host_names) {
  const KeyPair authority = generate_authority();
  ASSIGN_OR_RETURN(const KeyPair node, issue_node_certificate(authority, host_names));
  const std::string password = to_hex(generate_random_bytes(runtime, secret_bytes));
  ASSIGN_OR_RETURN(const User root_user, make_root_user(runtime, password));
  return create_directory(
      runtime.get_file_system(), directory,
      {{"/authority.pem", authority.certificate},
       {"/authority-key.pem", authority.key},
       {"/node.pem", node.certificate},
       {"/node-key.pem", node.key},
       {"/root-password", password + "\n"},
       {"/monitoring-token", to_hex(generate_random_bytes(runtime, secret_bytes)) + "\n"},
       {"/root-user", absl::Base64Escape(root_user.SerializeAsString()) + "\n"}});
}

Status issue_credentials(Runtime& runtime, const std::string& source_directory,
                         const std::string& directory, const std::vector<std::string>& host_names,
                         bool is_read_only) {
  FileSystem& file_system = runtime.get_file_system();
  RETURN_IF_ERROR(check_secret_files(source_directory));
  ASSIGN_OR_RETURN(const KeyPair authority, read_authority(file_system, source_directory));
  ASSIGN_OR_RETURN(const KeyPair node, is_read_only
                                           ? issue_read_only_certificate(authority)
                                           : issue_node_certificate(authority, host_names));
  std::vector<std::pair<const char*, std::string>> files{{"/authority.pem", authority.certificate},
                                                         {"/node.pem", node.certificate},
                                                         {"/node-key.pem", node.key},
                                                         {"/monitoring-token", ""}};
  ASSIGN_OR_RETURN(files.back().second,
                   read_file(file_system, source_directory + "/monitoring-token"));
  if (is_read_only) {
    ASSIGN_OR_RETURN(const KeyPair server, issue_monitoring_certificate(authority, host_names));
    files.emplace_back("/client.pem", server.certificate);
    files.emplace_back("/client-key.pem", server.key);
  } else {
    ASSIGN_OR_RETURN(std::string user, read_file(file_system, source_directory + "/root-user"));
    files.emplace_back("/root-user", std::move(user));
  }
  return create_directory(file_system, directory, files);
}

std::uint64_t compute_credentials_checksum(FileSystem& file_system, const std::string& directory) {
  std::string state;
  for (const char* name : {"/authority.pem", "/node.pem", "/node-key.pem", "/client.pem",
                           "/client-key.pem", "/monitoring-token"}) {
    const Result<std::string> content = read_file(file_system, directory + name);
    state += content.ok() ? *content : content.error().message;
  }
  return compute_checksum(state);
}

Status verify_credentials(FileSystem& file_system, const Credentials& credentials) {
  const TlsFiles& files = credentials.internal_tls;
  RETURN_IF_ERROR(TlsContext::create(files, /*is_mutual=*/true));
  RETURN_IF_ERROR(TlsContext::create(credentials.client_tls, /*is_mutual=*/false));
  ASSIGN_OR_RETURN(const std::string chain, read_file(file_system, files.certificate_file));
  ASSIGN_OR_RETURN(const std::string authorities, read_file(file_system, files.authority_file));
  Status verified = verify_certificate(chain, authorities, TlsRole::client);
  if (verified.ok() && !credentials.is_read_only)
    verified = verify_certificate(chain, authorities, TlsRole::server);
  if (!verified.ok()) {
    return make_error(ErrorCode::bad_value, "{} is not valid under {}: {}", files.certificate_file,
                      files.authority_file, verified.error().message);
  }
  // Only clients know the authority of client.pem.
  const std::string& client_file = credentials.client_tls.certificate_file;
  if (client_file == files.certificate_file) return {};
  ASSIGN_OR_RETURN(const std::string client_chain, read_file(file_system, client_file));
  if (is_role_permitted(client_chain, TlsRole::server)) return {};
  return make_error(ErrorCode::bad_value, "{} is not a certificate for a TLS server", client_file);
}

Result<Credentials> load_credentials(Runtime& runtime, const std::string& directory) {
  FileSystem& file_system = runtime.get_file_system();
  RETURN_IF_ERROR(check_secret_files(directory));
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
  const Result<std::string> certificate = read_file(file_system, directory + "/node.pem");
  credentials.is_read_only = certificate.ok() && is_read_only(*certificate);
  if (!credentials.is_read_only) {
    ASSIGN_OR_RETURN(const std::string record, read_file(file_system, directory + "/root-user"));
    ASSIGN_OR_RETURN(credentials.root_user, parse_root_user(record));
  }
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
