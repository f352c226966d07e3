#pragma once

#include <concepts>
#include <utility>

#include "messages/config.pb.h"
#include "replication/replica_set_client.h"

namespace waybill::messages {

template <typename Request>
concept CommandRequest = requires(Request request) {
  { request.mutable_identity() } -> std::same_as<CommandIdentity*>;
};

// True for the timeout with which the config service says that a command's work is advancing.
bool is_progress_report(const Error& error);

// The sender's knowledge of one command of the config service. See CommandIdentity.
class CommandProgress {
 public:
  // Prepares `identity` for an attempt that its sender awaits until `deadline`.
  void set_start_deadline(CommandIdentity& identity, MonotonicTime deadline) const;

  // Returns true if `error` only gave `identity` a new ticket. Sets error.outcome_unknown if any
  // attempt may have had an effect, and replaces `error` if the outcome can no longer be learned.
  bool observe_error(Error& error, CommandIdentity& identity, MonotonicTime now);

 private:
  // The primary issued the ticket at `issue_time_us_` of its clock, before `receipt_time_` of ours.
  std::int64_t issue_time_us_ = 0;
  MonotonicTime receipt_time_;
  bool may_have_used_ticket_ = false;
  bool may_have_effect_ = false;
};

// One command of the config service. It takes effect at most once, however often it is called.
template <CommandRequest Request, typename Reply>
class CatalogCommand {
 public:
  CatalogCommand(Runtime& runtime, replication::ReplicaSetClient& config,
                 rpc::Method<Request, Reply> method, Request request)
      : runtime_(runtime), config_(config), method_(method), request_(std::move(request)) {}

  CommandIdentity& get_identity() { return *request_.mutable_identity(); }

  // As ReplicaSetClient::call_primary_idempotent. The command does not start after `deadline`.
  Task<Result<Reply>> call_primary(MonotonicTime deadline) {
    CommandIdentity& identity = get_identity();
    while (true) {
      progress_.set_start_deadline(identity, deadline);
      Result<Reply> reply = co_await config_.call_primary_idempotent(method_, request_, deadline);
      const MonotonicTime now = runtime_.get_monotonic_time();
      if (reply.ok() || !progress_.observe_error(reply.error(), identity, now) || now >= deadline) {
        co_return reply;
      }
    }
  }

 private:
  Runtime& runtime_;
  replication::ReplicaSetClient& config_;
  rpc::Method<Request, Reply> method_;
  Request request_;
  CommandProgress progress_;
};

// A request of any other method, behind the interface of CatalogCommand.
template <typename Request, typename Reply>
struct IdempotentCall {
  Task<Result<Reply>> call_primary(MonotonicTime deadline) {
    return set.call_primary_idempotent(method, request, deadline);
  }

  replication::ReplicaSetClient& set;
  rpc::Method<Request, Reply> method;
  const Request& request;
};

// Returns an object whose call_primary(deadline) can be repeated. `request` must outlive it.
template <typename Request, typename Reply>
auto make_repeatable_call(Runtime& runtime, replication::ReplicaSetClient& set,
                          rpc::Method<Request, Reply> method, const Request& request) {
  if constexpr (CommandRequest<Request>) {
    return CatalogCommand(runtime, set, method, request);
  } else {
    return IdempotentCall<Request, Reply>{set, method, request};
  }
}

}  // namespace waybill::messages
