#pragma once

#include <string>

#include "security/scram.h"
#include "simulation/session.h"

namespace waybill::simulation {

// One connection to Cluster::start_secure_router's router. A network error ends its login.
class UserConnection {
 public:
  UserConnection(Runtime& runtime, std::string address)
      : runtime_(runtime), router_(runtime, std::move(address)) {}

  // As a user of the database "admin". Returns the last step's result.
  Task<CommandResult> log_in(std::string user_name, std::string password);
  // Sends `json`, in which single quotes stand for double quotes, once and without a session.
  Task<CommandResult> run_command(std::string database, std::string json);
  // False once the connection has closed.
  bool is_open() const { return router_.is_open(); }

 private:
  Task<CommandResult> send_command(std::string body);

  Runtime& runtime_;
  wire::Client router_;
  security::ScramKeyCache key_cache_;
  std::string cached_password_;
};

}  // namespace waybill::simulation
