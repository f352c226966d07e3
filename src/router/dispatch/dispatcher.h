#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "messages/shard_methods.h"
#include "router/context.h"
#include "router/protocol/namespace_name.h"
#include "router/protocol/operation.h"
#include "router/transaction/snapshot_calls.h"
#include "runtime/await_calls.h"
#include "runtime/backoff.h"
#include "runtime/step.h"

namespace waybill::router {

// Sends one operation's requests to the shards of a collection, and decides whether and when a
// failed attempt is repeated. Every request that it sends must be safe to repeat:
//
//   while (true) {
//     view = co_await dispatcher.begin_attempt();
//     ... build requests from view.table without suspending, with fill_header ...
//     reply = co_await dispatcher.call_primary(...);
//     if (reply.ok()) break;
//     dispatcher.record_failure(reply.error());
//   }
//
// An Operation uses try_begin_attempt, a plan_ method and a Call, which need no coroutine.
class Dispatcher {
  // The command's wait for one shard.
  struct Wait {
    ShardHealth* health;
    RequestKind kind;
    ShardHealth::Permit permit;
    ShardHealth::Permit overdue_permit;
  };

 public:
  // Where and how a call is sent.
  struct CallPlan {
    ShardId shard;
    // Null if the shard is unknown.
    ShardState* state;
    RequestKind kind;
    replication::ReplicaSetClient::CallOptions options;
  };

  // One call to a shard. It is not started if it is refused, and abandoned if it is evicted. It
  // fails after the reply of a set that has been replaced, because that set's writes are lost.
  class Call final : public Operation {
   public:
    // The other arguments must outlive the call.
    Call(Dispatcher& dispatcher, const CallPlan& plan, const rpc::MethodDescriptor& method,
         const google::protobuf::MessageLite& request, google::protobuf::MessageLite& reply,
         rpc::ReplyReader* reply_reader = nullptr);
    ~Call() override;

    Progress run_step(Status task_status) override;
    // Updates the profile and the shard's state after a success. Required for a write.
    template <typename Reply>
    void record_reply(const Reply& reply) const {
      dispatcher_.context_.profile.record_reply(reply);
      if constexpr (requires { reply.global_index_version(); }) {
        if (reply.global_index_version() != 0)
          dispatcher_.observe_index_version(reply.global_index_version());
      }
      if constexpr (std::is_same_v<Reply, messages::WriteReply>) {
        state_->client->observe_commit_time(HybridTime{reply.operation_time()});
      }
    }

   private:
    enum class Stage : std::uint8_t { unsent, sent, waiting, loading_shards };

    Progress send_request();
    void list_memory(PrefetchList& list) const;
    Progress check_reply();
    // Follows a call that was not answered promptly, and a pause of this router.
    Task<Status> wait_for_reply(bool is_answered);
    Status finish_call(Status status);
    Task<Status> load_unknown_shard() const;

    Dispatcher& dispatcher_;
    ShardState* state_;
    replication::ReplicaSetClient* client_ = nullptr;
    ShardId shard_;
    RequestKind kind_;
    Stage stage_ = Stage::unsent;
    bool is_evicted_ = false;
    // Set from the start of the call to its end.
    std::optional<Wait> wait_;
    replication::ReplicaSetClient::Call call_;
  };

  // `collection_name` must outlive the dispatcher. A collection of `config` appears to be absent,
  // because the only ones that shards store hold global indexes' entries, which are other
  // databases' values.
  Dispatcher(Context& context, std::string_view collection_name);
  // Lifts that rule, for requests whose replies and errors give the client no entry.
  void allow_entry_collection() { is_collection_hidden_ = false; }

  // Returns the table for the next attempt. After a recorded failure it first refreshes the table
  // or backs off, and returns the failure if it is final or the deadline has passed. The view is
  // empty only if a linearizable read found no such collection.
  Step<Result<CollectionView>> begin_attempt();
  // The same in steps. If the first returns false, await the second and call the first again.
  bool try_begin_attempt(CollectionView& view);
  Task<Status> prepare_attempt();

  std::string_view get_collection_name() const { return collection_name_; }

  void fill_header(const routing::RoutingTable& table, ShardId shard,
                   messages::RequestHeader& header) const;

  // Keeps the most significant failure of the attempt.
  void record_failure(Error error);
  // Part of the operation is done: restarts request_timeout and the back-off.
  void record_progress();
  // Some of the attempt's calls have advanced the operation. That is record_progress if every shard
  // answered, also with a refusal as stale. Otherwise the time until the last unanswered call ended
  // counts toward request_timeout, so that other shards' work does not hide an unavailable one.
  void record_partial_progress();
  // The attempt's calls so far have succeeded, and it makes another. Their time does not count
  // toward request_timeout, but that of earlier failures does.
  void exclude_attempt_time();
  // The operation returns partial results without another attempt. If a shard has stalled it, the
  // table is revalidated in the background, because that shard may have been removed.
  void skip_retry();
  bool has_failed_attempt() const { return !attempt_status_.ok(); }

  // True if the calls to `shard` that a read with `settings` would make have been failing.
  bool is_shard_failing(ShardId shard, const ReadSettings& settings) const;

  // The next round also reads from `shard`, so the command's admission depends on that shard too.
  void announce_read(ShardId shard, const ReadSettings& settings);
  // True if `shard` admits only a part of the writes.
  bool is_shedding(ShardId shard) const;

  // Awaits `task`, which needs the config service, unless the CatalogGate refuses the command.
  template <typename T>
  Task<Result<T>> wait_for_catalog(CatalogWait wait, Task<Result<T>> task) {
    std::optional<Result<T>> result = co_await context_.services.catalog_gate.run_task(
        collection_name_, wait, is_refusable_by_catalog(), std::move(task));
    if (!result) co_return make_catalog_refusal();
    co_return *std::move(result);
  }

  // Each decides the command's admission if this is its first call, so make the call at once.
  CallPlan plan_primary_call(ShardId shard, RequestKind kind);
  // Sets request.options from `settings`, and selects the members that the read preference allows.
  template <typename Request>
  CallPlan plan_read(ShardId shard, Request& request, const ReadSettings& settings) {
    const messages::ReadMode mode = select_read_mode(settings);
    if (settings.after_time != HybridTime{})
      request.mutable_options()->set_after_time(to_underlying(settings.after_time));
    if (mode != messages::READ_MODE_PRIMARY) {
      request.mutable_options()->set_mode(mode);
      request.mutable_options()->set_max_lag_ms(settings.max_lag_ms);
    }
    return plan_read_call(shard, settings, mode);
  }

  // `request` must stay valid until the task completes.
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_primary(rpc::Method<Request, Reply> method, ShardId shard,
                                   const Request& request) {
    constexpr bool is_write = std::is_same_v<Request, messages::WriteRequest> ||
                              std::is_same_v<Request, messages::LocateRequest> ||
                              std::is_same_v<Request, messages::TransactionWriteRequest>;
    return run_call(plan_primary_call(shard, is_write ? RequestKind::write : RequestKind::read),
                    method, request);
  }

  // Calls a member as plan_read decides.
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_for_read(rpc::Method<Request, Reply> method, ShardId shard,
                                    Request& request, const ReadSettings& settings) {
    if (context_.transaction) return read_snapshot(context_, *this, shard, request);
    return run_call(plan_read(shard, request, settings), method, request);
  }

 private:
  template <typename Request, typename Reply>
  Task<Result<Reply>> run_call(CallPlan plan, rpc::Method<Request, Reply> method,
                               const Request& request) {
    Reply reply;
    Call call(*this, plan, method, request, reply);
    CO_RETURN_IF_ERROR(co_await run_operation(call));
    call.record_reply(reply);
    co_return std::move(reply);
  }

  Task<Result<CollectionView>> wait_for_attempt();
  void observe_index_version(std::uint64_t version);
  CallPlan plan_read_call(ShardId shard, const ReadSettings& settings, messages::ReadMode mode);
  static bool is_answer(const Error& error);
  static RequestKind get_read_kind(const ReadSettings& settings) {
    return settings.preference == ReadPreference::primary ? RequestKind::read
                                                          : RequestKind::follower_read;
  }
  bool is_unstarted() const { return !has_answer_ && failure_count_ == 0; }
  bool is_refusable_by_catalog() const;
  Error make_catalog_refusal();
  bool is_driver_retryable() const;
  // Decides the command's admission if this is its first call.
  rpc::Admission admit_call(ShardId shard, const ShardState& state, RequestKind kind);
  Result<Wait> begin_wait(ShardId shard, ShardHealth& health, RequestKind kind);
  // `error` is null if the call succeeded.
  void end_wait(ShardId shard, Wait wait, Error* error);
  Error make_shed_error(ShardId shard, ShardHealth& health);
  Error make_refusal(ShardId shard, bool outcome_unknown);
  messages::ReadMode select_read_mode(const ReadSettings& settings) const;
  Task<Status> recover_from_failure(Error error);
  bool is_stalled() const;
  Error describe_expiry(Error last_failure) const;

  Context& context_;
  std::string_view collection_name_;
  bool is_collection_hidden_ = is_config_collection(collection_name_);
  MonotonicTime progress_time_;
  MonotonicTime deadline_;
  MonotonicTime attempt_start_time_;
  // Limits the search for a primary, the waits inside the shard, and a follower's read, which
  // another member can serve. A request that has reached the primary is awaited until deadline_,
  // because a copy would only queue behind it.
  MonotonicTime attempt_deadline_;
  // When the attempt's last unanswered call ended.
  std::optional<MonotonicTime> unanswered_time_;
  Duration attempt_timeout_;
  Backoff backoff_;
  routing::RoutingPosition attempt_position_;
  // The result of prepare_attempt, until try_begin_attempt takes it.
  std::optional<CollectionView> prepared_view_;
  // The failure of the current attempt.
  Status attempt_status_;
  // Failures since the last progress, other than stale routing.
  int failure_count_ = 0;
  std::string previous_failure_message_;
  // The router refused a call of the current attempt, so the attempt is not repeated.
  bool is_refused_ = false;
  // A shard has executed a call, so a refusal could leave a write partly applied.
  bool has_answer_ = false;
  // Those of failed calls. The command still waits for those shards while it backs off.
  std::vector<Wait> retained_waits_;
};

// For a command whose $$NOW no shard checks. Fails with clock_unconfirmed if it is wrong, or if
// the router's time is in doubt and no second clock confirms it.
Task<Status> confirm_command_time(Context& context);

}  // namespace waybill::router
