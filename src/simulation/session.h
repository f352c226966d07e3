#pragma once

#include <deque>
#include <string>

#include "document/bson.h"
#include "simulation/cluster.h"
#include "wire/client.h"

namespace waybill::simulation {

enum class CommandKind : std::uint8_t {
  // Sent once: a write without a transaction number, getMore, or an administration command.
  unrepeated,
  retryable_write,
  primary_read,
  linearizable_read,
  follower_read,
  // Read preference nearest, secondaryPreferred or primaryPreferred.
  any_member_read,
};

constexpr bool may_read_follower(CommandKind kind) {
  return kind == CommandKind::follower_read || kind == CommandKind::any_member_read;
}

struct RetryPolicy {
  int max_attempt_count = 2;
  // The client abandons an attempt after this long, although the router may continue it.
  Duration attempt_timeout = 30s;
  Duration max_retry_delay = 0s;
  // Sent as maxTimeMS, except on getMore, unless it is zero.
  Duration max_time = 0s;
};

struct CommandResult {
  document::DocumentView get_reply() const { return document::DocumentView(reply); }
  // Returns an integer field of the reply, or 0 if it is missing.
  std::int64_t get_integer(std::string_view path) const;

  // Whether the last attempt was answered with ok: 1.
  bool is_ok = false;
  // The last reply; empty after a network error or a timeout.
  std::string reply;
  std::int32_t error_code = 0;
  // Whether an attempt failed without the promise that it wrote nothing.
  bool has_unknown_attempt = false;
};

// A causally consistent session as a driver implements it, with one command in flight. It sends
// each retry to another router.
class Session {
 public:
  Session(Cluster& cluster, std::int64_t id, RetryPolicy policy);

  // `json` is the command without its session fields. Single quotes stand for double quotes.
  Task<CommandResult> run_command(std::string database, std::string json, CommandKind kind);

  // Continues as a new session on the same connections. Until its first reply, only the lag bound
  // restricts its follower reads.
  void restart_session(std::int64_t id) {
    id_ = id;
    operation_time_ = 0;
  }
  // Makes the next retryable write a retry of the last, as after the loss of its reply.
  void reuse_transaction_number() { --transaction_number_; }
  // For the following commands, or for the retry that is being held.
  void select_router(std::size_t index) { router_index_ = index; }
  // While held, a command that has to be retried waits.
  void hold_retries(bool is_held);
  bool is_waiting_to_retry() const { return retries_released_.has_waiters(); }
  void set_policy(const RetryPolicy& policy) { policy_ = policy; }
  // Describes the last attempt that failed.
  const std::string& get_last_failure() const { return last_failure_; }
  std::int64_t get_id() const { return id_; }
  // The highest operationTime of all replies. Any write that a shard logs after it has served the
  // session's next command has a later time.
  std::uint64_t get_operation_time() const { return operation_time_; }
  // The highest $clusterTime of all replies, which each command carries.
  HybridTime get_cluster_time() const;

 private:
  std::string add_session_fields(const std::string& database, document::DocumentView command,
                                 CommandKind kind);
  // Updates `result` and returns whether the command may be retried.
  bool record_attempt(const Result<std::string_view>& reply, CommandKind kind,
                      CommandResult& result);
  void observe_times(document::DocumentView reply);

  Runtime& runtime_;
  std::int64_t id_;
  RetryPolicy policy_;
  simulated_runtime::Random random_;
  std::deque<wire::Client> routers_;
  std::size_t router_index_ = 0;
  std::int64_t transaction_number_ = 0;
  std::uint64_t operation_time_ = 0;
  // The $clusterTime document with the highest time.
  std::string cluster_time_;
  std::string last_failure_;
  bool are_retries_held_ = false;
  Condition retries_released_;
};

}  // namespace waybill::simulation
