#include "simulation/revocation_workload.h"

#include <fmt/printf.h>

#include "base/cluster_version.h"
#include "document/json.h"
#include "messages/config_methods.h"

namespace waybill::simulation {
namespace {

// With two, one user's revocation makes the router's users stale for the other.
constexpr int concurrent_user_count = 2;
constexpr Duration retry_delay = 100ms;
constexpr Duration max_command_interval = 40ms;
constexpr const char* password = "secret";

// A router answers by itself that an absent collection has no match.
bool has_reached_document(const CommandResult& result) {
  if (!result.is_ok) return false;
  const document::ValueView cursor = result.get_reply().get("cursor");
  if (cursor.is_missing()) return result.get_integer("n") > 0;
  return !cursor.as_document().get("firstBatch").as_document().empty();
}

}  // namespace

RevocationWorkload::RevocationWorkload(Cluster& cluster, Recorder& recorder,
                                       ParameterSource& source, std::string collection)
    : cluster_(cluster),
      recorder_(recorder),
      runtime_(cluster.get_client_runtime()),
      random_(cluster.get_world().get_random().fork()),
      collection_(std::move(collection)),
      is_enabled_(source.draw_switch("revocations", 0.2)),
      tasks_(runtime_) {}

void RevocationWorkload::start() {
  if (!is_enabled_) return;
  const std::string address = cluster_.start_secure_router().get_address();
  for (int index = 0; index < concurrent_user_count; ++index) {
    tasks_.spawn(run_rounds(administrators_.emplace_back(cluster_, recorder_), address));
  }
}

Task<> RevocationWorkload::run_rounds(Client& administrator, std::string address) {
  while (true) {
    const bool is_finalized = co_await is_cluster_finalized();
    if (is_finalized) break;
    co_await sleep_for(runtime_, retry_delay);
  }
  while (true) {
    co_await sleep_for(runtime_, retry_delay);
    const std::string name = fmt::format("contractor{}", ++user_count_);
    administrator.session.select_router(random_.draw_below(cluster_.get_router_addresses().size()));
    const CommandResult creation = co_await administrator.administration.run_command(
        "admin",
        fmt::sprintf("{'createUser': '%s', 'pwd': '%s', 'roles': ['readWriteAnyDatabase']}", name,
                     password));
    if (!creation.is_ok) continue;
    Access access = Access::granted;
    TaskGroup user(runtime_);
    user.spawn(use_access(address, name, access));
    co_await sleep_for(runtime_, random_.draw_duration(50ms, 1s));
    co_await revoke_access(administrator, name, access);
    co_await sleep_for(runtime_, random_.draw_duration(100ms, 1s));
  }
}

Task<bool> RevocationWorkload::is_cluster_finalized() {
  const messages::ListShardsRequest request;
  const auto reply = co_await cluster_.get_set_client(config_set_name)
                         .call_primary_idempotent(messages::config_methods::list_shards, request,
                                                  runtime_.get_deadline_after(1s));
  if (!reply.ok()) co_return false;
  co_return ClusterVersion{reply->cluster_version()} >= ClusterVersion::release_0_3;
}

Task<> RevocationWorkload::revoke_access(Client& administrator, std::string user_name,
                                         Access& access) {
  const std::string command =
      random_.draw_boolean(0.5)
          ? fmt::sprintf("{'dropUser': '%s'}", user_name)
          : fmt::sprintf("{'revokeRolesFromUser': '%s', 'roles': ['readWriteAnyDatabase']}",
                         user_name);
  access = Access::being_revoked;
  while (true) {
    const CommandResult result =
        co_await administrator.administration.run_command("admin", command);
    // An emptied config service knows no user.
    const bool is_gone = ErrorCode{result.error_code} == ErrorCode::user_not_found &&
                         recorder_.get_lost_sets().empty();
    if (result.is_ok || is_gone) break;
    co_await sleep_for(runtime_, retry_delay);
  }
  access = Access::revoked;
}

Task<> RevocationWorkload::use_access(std::string address, std::string user_name,
                                      const Access& access) {
  UserConnection connection(runtime_, std::move(address));
  for (bool is_logged_in = false;;) {
    co_await sleep_for(runtime_, random_.draw_duration(0s, max_command_interval));
    if (!is_logged_in || !connection.is_open()) {
      const CommandResult login = co_await connection.log_in(user_name, password);
      is_logged_in = login.is_ok;
      continue;
    }
    const bool is_revoked = access == Access::revoked;
    const std::string command = draw_command();
    const CommandResult result = co_await connection.run_command(database_name, command);
    const bool is_refused = ErrorCode{result.error_code} == ErrorCode::unauthorized;
    if (is_revoked ? has_reached_document(result) : is_refused && access == Access::granted) {
      recorder_.add_violation(
          "revocation",
          fmt::format("{} the revocation of {}, {} got {}", is_revoked ? "after" : "before",
                      user_name, command, document::to_json(result.get_reply())));
      co_return;
    }
  }
}

std::string RevocationWorkload::draw_command() {
  const std::uint64_t key = random_.draw_below(key_count);
  if (random_.draw_boolean(0.5))
    return fmt::sprintf("{'find': '%s', 'filter': {'_id': %d}, 'singleBatch': true}", collection_,
                        key);
  return fmt::sprintf(
      "{'update': '%s', 'updates': [{'q': {'_id': %d}, 'u': {'$unset': {'absent': 1}}}]}",
      collection_, key);
}

}  // namespace waybill::simulation
