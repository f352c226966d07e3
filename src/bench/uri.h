#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace waybill::bench {

// The parts of a mongodb:// connection string that the load generator supports.
struct Uri {
  // "host:port" of each router.
  std::vector<std::string> addresses;
  std::string user;
  std::string password;
  std::string authentication_database = "admin";
  bool uses_tls = false;
  std::string tls_ca_file;
};

// Refuses an unsupported option by name. Error messages never include the password.
Result<Uri> parse_uri(const std::string& text);

}  // namespace waybill::bench
