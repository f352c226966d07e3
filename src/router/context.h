#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "document/builder.h"
#include "messages/query_context.h"
#include "router/auth/login.h"
#include "router/auth/required_privilege.h"
#include "router/operations/operation_profile.h"
#include "router/operations/query_shape.h"
#include "router/protocol/request.h"
#include "router/read/query_memory.h"
#include "router/services.h"

namespace waybill::router {

struct Transaction;

// What a connection keeps between commands.
struct ConnectionState {
  explicit ConnectionState(Runtime& runtime) : changed(runtime) {}

  // Equal for the connections of one user from one host with the same driver and application.
  // Limits are shared fairly among clients.
  std::uint64_t get_client_id() const {
    return user_name.empty() ? client_checksum : client_checksum + compute_checksum(user_name);
  }

  // Notified when a request arrives, the connection closes or the router's lifecycle advances.
  Condition changed;
  // Of the wait for a request or for a shard's reply. It is here, and not in a coroutine's frame,
  // to be prefetched before its notification.
  std::optional<WaitAwaiter> awaiter;
  std::int64_t id = 0;
  std::string peer_address;
  std::string application_name;
  // "<database>.<name>" of the authenticated user, who owns the connection's sessions and cursors.
  // Empty without authentication.
  std::string user_name;
  auth::Login login;
  // False while credentials are required but missing: requests must be small and must not pause
  // for longer than client_timeout.
  bool is_trusted = true;
  // Accepted above max_connection_count: its first command is refused, then it is closed.
  bool is_over_limit = false;
  bool is_closed = false;
  // The RequestBacklog sheds the current request.
  bool has_excess_request = false;
  // The running command has written one of the ContendedKeys.
  bool has_contended_write = false;
  // The client reaches the router through a load balancer, so its cursors end with the connection.
  bool is_load_balanced = false;
  // Of the peer's host and the handshake's `client`.
  std::uint64_t client_checksum = 0;
  SessionLimiter::ConnectionUsage session_usage;
  // Set while a request above max_inline_bytes runs.
  std::shared_ptr<const LargeRequest> large_request;
  // Set while a handler runs.
  Context* running_command = nullptr;
};

// Whether a command is admitted, which is decided once, before its first call to a shard.
struct CommandAdmission {
  // The least share that those of its shards admit that are known at the decision.
  std::uint8_t percent = rpc::all_percent;
  // The shard that admits that share, if it is below all_percent.
  std::optional<ShardId> limiting_shard;
  // Set before the decision for work that waits under overload, and is not refused.
  bool is_bulk = false;
  // Set before the decision if the RequestBacklog sheds the request.
  bool is_router_excess = false;
  bool is_shed = false;
  std::uint32_t call_count = 0;
};

// One command in execution.
struct Context {
  // The reply follows the bytes of `reply_frame`.
  Context(Services& router_services, ConnectionState& connection_state,
          std::string reply_frame = {})
      : services(router_services),
        connection(connection_state),
        start_time(services.runtime.get_scheduler().get_recent_time()),
        interrupted(services.runtime),
        query_memory(services),
        reply(std::move(reply_frame)) {}

  // Returns the deadline of work that starts at `now`: maxTimeMS bounds the whole command, and
  // request_timeout, or a write's lower wtimeout, each step of a command without it.
  MonotonicTime get_deadline(MonotonicTime now) const {
    if (request.max_time) return start_time + *request.max_time;
    return now + std::min(services.options.request_timeout,
                          request.write_timeout.value_or(Duration::max()));
  }
  MonotonicTime get_deadline() const { return get_deadline(services.runtime.get_monotonic_time()); }

  void observe_operation_time(std::uint64_t time) {
    operation_time = std::max(operation_time, HybridTime{time});
  }

  query::QueryContext make_query_context(DocumentView let_variables = {}) const {
    return messages::make_query_context(services.runtime, let_variables.bytes());
  }

  // Cancels the handler. `cause` is a literal that completes "operation was interrupted by".
  void interrupt(std::string_view cause) {
    interruption_cause = cause;
    interrupted.notify_all();
    if (awaited_condition != nullptr) awaited_condition->notify_all();
  }

  std::string format_shape() const {
    return cursor_shape.empty() ? format_query_shape(request) : cursor_shape;
  }

  Services& services;
  ConnectionState& connection;
  const MonotonicTime start_time;
  // Null if the request names none that exists.
  const Command* command = nullptr;
  // Rises with each command of this router.
  std::uint64_t operation_number = 0;
  // False for an unacknowledged write, which continues after its client has gone.
  bool expects_reply = true;
  Condition interrupted;
  // Set while the command's Operation waits for a condition, instead of `interrupted`.
  Condition* awaited_condition = nullptr;
  // Empty until the command is interrupted.
  std::string_view interruption_cause;
  CommandAdmission admission;
  OperationProfile profile;
  // auth::authorize adds each privilege that it grants. A cursor requires them again.
  mutable auth::RequiredPrivileges required_privileges;
  // For a getMore, the shape of the query that opened the cursor.
  std::string cursor_shape;
  // For a getMore of a tailable cursor, how long it may wait for a first document.
  Duration await_time{};
  QueryMemory query_memory;
  Request request;
  // Null unless the command is a transaction's statement, or reads a snapshot.
  std::shared_ptr<Transaction> transaction;
  // The handler appends its fields. They are discarded if it fails.
  document::Builder reply;
  // BSON: further fields of the error reply, such as keyPattern.
  std::string error_details;
  // The latest state that the command observed. Zero: the router's clock is reported.
  HybridTime operation_time{};
  // Set by an awaitable hello: the connection runs the command again after the reply.
  bool should_repeat = false;
  // Of the clock that gave the command its $$NOW, if that is pinned.
  std::optional<AgreedClock::Offset> pinned_clock_offset;
  // Peers have confirmed that clock since the command began.
  bool is_clock_verified = false;
};

}  // namespace waybill::router
