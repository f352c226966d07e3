#pragma once

#include <deque>

#include "simulation/client.h"
#include "simulation/parameter_source.h"
#include "simulation/user_connection.h"

namespace waybill::simulation {

// Creates users, reads and writes as each of them through a router that requires logins, and takes
// their access away through other routers. No shard may serve a user's command that starts after
// the revocation was acknowledged, and no command may be refused before it was sent.
class RevocationWorkload {
 public:
  // The users' writes match documents of `collection`, and change none.
  RevocationWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source,
                     std::string collection);

  void start();
  void stop() { tasks_.cancel_all(); }

 private:
  enum class Access : std::uint8_t { granted, being_revoked, revoked };

  Task<> run_rounds(Client& administrator, std::string address);
  Task<bool> is_cluster_finalized();
  Task<> revoke_access(Client& administrator, std::string user_name, Access& access);
  Task<> use_access(std::string address, std::string user_name, const Access& access);
  std::string draw_command();

  Cluster& cluster_;
  Recorder& recorder_;
  Runtime& runtime_;
  simulated_runtime::Random random_;
  std::string collection_;
  bool is_enabled_;
  std::int64_t user_count_ = 0;
  std::deque<Client> administrators_;
  TaskGroup tasks_;
};

}  // namespace waybill::simulation
