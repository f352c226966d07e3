#include "node/spare.h"

#include "messages/spare_methods.h"
#include "replication/log/format.h"
#include "replication/membership.h"
#include "replication/replica.h"
#include "runtime/executor.h"
#include "runtime/file_system.h"

namespace waybill::node {
namespace {

namespace methods = messages::spare_methods;

constexpr Duration call_timeout = 2s;
// For a member without a primary, and for one whose set may be a former one with its own primary.
constexpr Duration short_check_interval = 1s;
constexpr Duration long_check_interval = 10s;

std::string get_assignment_path(const std::string& data_directory) {
  return data_directory + "/assignment";
}

Status write_assignment(FileSystem& file_system, const std::string& data_directory,
                        const std::string& marker_path, const messages::Assignment& assignment) {
  // It may be from a membership in another set.
  if (assignment.is_new()) RETURN_IF_ERROR(file_system.remove_path(marker_path));
  RETURN_IF_ERROR(file_system.create_directories(data_directory));
  return replace_file(file_system, get_assignment_path(data_directory),
                      replication::seal_bytes(assignment.SerializeAsString()));
}

// Returns whether the spare has an assignment now.
Task<Result<bool>> poll_assignment(Runtime& runtime, const Settings& settings,
                                   replication::ReplicaSetClient& config) {
  FileSystem& file_system = runtime.get_file_system();
  messages::PollAssignmentRequest request;
  request.mutable_spare()->set_name(settings.name);
  request.mutable_spare()->set_address(get_advertised_address(settings));
  request.mutable_spare()->set_failure_domain(settings.failure_domain);
  auto find_data = [&file_system, path = settings.data_directory + "/replication"] {
    return file_system.path_exists(path);
  };
  CO_ASSIGN_OR_RETURN(const bool has_data,
                      co_await run_in_background(runtime, ThreadPool::bulk, std::move(find_data)));
  request.set_has_data(has_data);
  Result<messages::Assignment> assignment = co_await config.call_primary_idempotent(
      methods::poll_assignment, request, runtime.get_deadline_after(call_timeout));
  if (!assignment.ok() && is_internal_code(assignment.error().code)) {
    assignment = co_await config.call_any_member(methods::poll_assignment, request,
                                                 runtime.get_deadline_after(call_timeout));
  }
  CO_RETURN_IF_ERROR(assignment);
  if (!assignment->has_replica_set()) co_return false;
  auto write = [&file_system, directory = settings.data_directory,
                marker_path = get_marker_path(settings), assignment = *std::move(assignment)] {
    return write_assignment(file_system, directory, marker_path, assignment);
  };
  CO_RETURN_IF_ERROR(co_await run_in_background(runtime, ThreadPool::bulk, std::move(write)));
  co_return true;
}

}  // namespace

Result<std::optional<messages::Assignment>> read_assignment(FileSystem& file_system,
                                                            const std::string& data_directory) {
  const std::string path = get_assignment_path(data_directory);
  ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(path));
  if (!exists) return std::nullopt;
  ASSIGN_OR_RETURN(const std::string bytes, read_file(file_system, path));
  const Result<std::string_view> body = replication::unseal_bytes(bytes);
  if (!body.ok() && body.error().code != ErrorCode::corruption) return body.error();
  // The config service repeats the assignment of a member.
  messages::Assignment assignment;
  if (!body.ok() || !assignment.ParseFromString(std::string(*body))) return std::nullopt;
  return std::optional(std::move(assignment));
}

void adopt_assignment(const messages::Assignment& assignment, Settings& settings) {
  settings.set_name = assignment.replica_set().name();
  settings.role = settings.set_name == config_set_name ? Role::config : Role::shard;
  settings.members = assignment.replica_set();
  settings.is_former_spare = true;
}

Task<> wait_for_assignment(Runtime& runtime, const Settings& settings,
                           replication::ReplicaSetClient& config, bool& is_registered) {
  std::optional<ErrorCode> logged_code;
  while (true) {
    const Result<bool> is_assigned = co_await poll_assignment(runtime, settings, config);
    if (is_assigned.ok() && *is_assigned) co_return;
    is_registered = is_assigned.ok();
    if (is_registered) {
      logged_code.reset();
    } else if (std::exchange(logged_code, is_assigned.error().code) != is_assigned.error().code) {
      WAYBILL_LOG(runtime, warning, "spare_not_registered", "{}", is_assigned.error().message);
    }
    co_await sleep_for(runtime, methods::assignment_poll_interval);
  }
}

Task<> watch_retirement(Runtime& runtime, const rpc::Identity& identity,
                        replication::ReplicaSetClient& config, replication::Replica& replica) {
  messages::CheckRetirementRequest request;
  request.set_name(identity.member_name);
  request.set_set_name(identity.set_name);
  MonotonicTime check_time;
  while (true) {
    co_await sleep_for(runtime, short_check_interval);
    const replication::MemberStatus status = replica.get_status();
    if (!status.primary_name().empty() && runtime.get_monotonic_time() < check_time) continue;
    // A new member passes through memberships that do not list it yet.
    const replication::ReplicaSet& logged = replica.get_replica_set();
    request.set_set_id(find_member(logged, request.name()) != nullptr ? logged.id() : 0);
    request.set_membership_version(logged.version());
    check_time = runtime.get_deadline_after(long_check_interval);
    const Result<messages::CheckRetirementReply> reply = co_await config.call_primary_idempotent(
        methods::check_retirement, request, runtime.get_deadline_after(call_timeout));
    if (!reply.ok() || !reply->has_members()) continue;
    // The config service's survey may be older than this member's addition.
    if (reply->members().id() == replica.get_replica_set().id() &&
        find_member(reply->members(), replica.get_status().primary_name()) != nullptr) {
      continue;
    }
    const Status retired = co_await replica.retire(reply->members());
    if (retired.ok()) co_return;
  }
}

}  // namespace waybill::node
