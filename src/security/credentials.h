#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/real/tls.h"
#include "runtime/runtime.h"
#include "security/certificates.h"
#include "security/user.pb.h"

// A credentials directory, the same on every host of a cluster, readable only by its owner:
//
//   authority.pem           public; clients and nodes trust it
//   node.pem, node-key.pem  every node's certificate and key, for nodes and for clients
//   root-user               record of the built-in user "root" in database "admin", in base64
//   root-password           that user's password; nodes do not read it
//   monitoring-token        password for the HTTP port
//   client.pem, client-key.pem   optional; routers present these to clients instead of node.pem
namespace waybill::security {

struct Credentials {
  TlsFiles internal_tls;
  TlsFiles client_tls;
  User root_user;
  std::string monitoring_token;
  // The period in which all of the certificates are valid.
  Validity validity;
};

// Creates the directory, which must be missing or empty. `host_names` are the names or addresses
// under which clients reach routers; loopback is always included. Blocks.
Status generate_credentials(Runtime& runtime, const std::string& directory,
                            const std::vector<std::string>& host_names);

// Fails if other users have access to a key, a password or a token. Blocks.
Result<Credentials> load_credentials(Runtime& runtime, const std::string& directory);

}  // namespace waybill::security
