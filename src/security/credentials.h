#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/real/tls.h"
#include "runtime/runtime.h"
#include "security/certificates.h"
#include "security/user.pb.h"

// A credentials directory, readable only by its owner:
//
//   authority.pem           public; clients and nodes trust it
//   authority-key.pem       signs further certificates; nodes do not read it
//   node.pem, node-key.pem  the host's certificate and key, for nodes and for clients
//   root-user               record of the built-in user "root" in database "admin", in base64
//   root-password           that user's password; nodes do not read it
//   monitoring-token        password for the HTTP port
//   client.pem, client-key.pem   optional; the ports for clients and HTTP present these instead
namespace waybill::security {

struct Credentials {
  TlsFiles internal_tls;
  TlsFiles client_tls;
  // node.pem is a read-only certificate. The directory then has no root-user.
  bool is_read_only = false;
  User root_user;
  std::string monitoring_token;
  // The period in which all of the certificates are valid.
  Validity validity;
};

// Creates the directory, which must be missing or empty. `host_names` are the names or addresses
// under which clients reach routers; loopback is always included. Blocks.
Status generate_credentials(Runtime& runtime, const std::string& directory,
                            const std::vector<std::string>& host_names);

// Creates `directory` with a new certificate, signed with the authority's key in
// `source_directory`. It gets neither that key nor root-password. A read-only directory also gets
// client.pem, for `host_names`. Blocks.
Status issue_credentials(Runtime& runtime, const std::string& source_directory,
                         const std::string& directory, const std::vector<std::string>& host_names,
                         bool is_read_only);

// Changes with the content of the files that a node reloads. Blocks.
std::uint64_t compute_credentials_checksum(FileSystem& file_system, const std::string& directory);

// Fails unless a node with these credentials would accept its own connections. Blocks.
Status verify_credentials(FileSystem& file_system, const Credentials& credentials);

// Fails if other users have access to a key, a password or a token. Blocks.
Result<Credentials> load_credentials(Runtime& runtime, const std::string& directory);

}  // namespace waybill::security
