#include "router/dispatch/dispatcher.h"
#include "runtime/interruptible.h"

namespace waybill::router {
namespace {

// A call cannot be evicted during its first wait, so that is much shorter than any stall.
constexpr Duration max_first_wait = 30ms;
// A shard's memory changes only with its connection.
constexpr std::uint64_t operations_per_memory_list = 64;
// The prefetched parts of a write's reply and of a read's.
constexpr std::size_t small_reply_bytes = 256;
constexpr std::size_t document_reply_bytes = 2560;

}  // namespace

Dispatcher::Call::Call(Dispatcher& dispatcher, const CallPlan& plan,
                       const rpc::MethodDescriptor& method,
                       const google::protobuf::MessageLite& request,
                       google::protobuf::MessageLite& reply, rpc::ReplyReader* reply_reader)
    : dispatcher_(dispatcher),
      state_(plan.state),
      shard_(plan.shard),
      kind_(plan.kind),
      call_{method, request, reply, plan.options, reply_reader} {}

Dispatcher::Call::~Call() {
  if (!wait_) return;
  Context& context = dispatcher_.context_;
  context.profile.record_call(shard_, dispatcher_.attempt_start_time_,
                              context.services.runtime.get_monotonic_time());
}

Progress Dispatcher::Call::run_step(Status task_status) {
  switch (stage_) {
    case Stage::unsent:
      return send_request();
    case Stage::sent:
      return check_reply();
    case Stage::waiting:
      return finish_call(std::move(task_status));
    case Stage::loading_shards:
      break;
  }
  return task_status;
}

Progress Dispatcher::Call::send_request() {
  if (state_ == nullptr) {
    stage_ = Stage::loading_shards;
    return load_unknown_shard();
  }
  ASSIGN_OR_RETURN(wait_, dispatcher_.begin_wait(shard_, state_->health, kind_));
  Runtime& runtime = dispatcher_.context_.services.runtime;
  dispatcher_.context_.profile.begin_call(shard_);
  client_ = state_->client.get();
  stage_ = Stage::sent;
  if (!client_->start_call(call_) || state_->health.is_stalled(kind_) ||
      runtime.should_force_slow_path()) {
    return check_reply();
  }
  list_memory(call_.attempt->pending.caller_memory);
  if (dispatcher_.context_.operation_number % operations_per_memory_list == 0)
    dispatcher_.context_.services.shards.update_memory_list(shard_);
  return {call_.attempt->pending.finished,
          std::min(client_->get_check_time(call_), call_.attempt->start_time + max_first_wait)};
}

void Dispatcher::Call::list_memory(PrefetchList& list) const {
  const Context& context = dispatcher_.context_;
  list.add_object(*this);
  list.add_object(dispatcher_);
  list.add_object(context);
  list.add_bytes(context.reply.get_end(),
                 std::min(context.reply.get_spare_bytes(),
                          kind_ == RequestKind::write ? small_reply_bytes : document_reply_bytes));
  list.add_object(context.connection);
  list.add_bytes(state_, 1);
  state_->health.list_memory(kind_, list);
  list.add_bytes(client_, 64);
  list.add_bytes(call_.attempt->member.get(), 64);
}

Progress Dispatcher::Call::check_reply() {
  const bool is_answered = client_->accept_answer(call_);
  if (is_answered && !dispatcher_.context_.services.shards.has_missed_poll())
    return finish_call({});
  stage_ = Stage::waiting;
  return wait_for_reply(is_answered);
}

Task<Status> Dispatcher::Call::wait_for_reply(bool is_answered) {
  Services& services = dispatcher_.context_.services;
  // Empty if the call is evicted.
  std::optional<Status> status;
  if (is_answered) {
    status.emplace();
  } else if (!dispatcher_.is_driver_retryable()) {
    status = co_await client_->finish_call(call_);
  } else if (!services.health_monitor.is_isolated()) {
    status = co_await Interruptible(client_->finish_call(call_),
                                    state_->health.wait_for_eviction(kind_));
  }
  call_.attempt.reset();
  is_evicted_ = !status;
  if (services.shards.has_missed_poll()) co_await services.shards.wait_for_poll();
  co_return std::move(status).value_or(Status());
}

Status Dispatcher::Call::finish_call(Status status) {
  if (is_evicted_) {
    status = dispatcher_.make_refusal(shard_, /*outcome_unknown=*/kind_ == RequestKind::write);
  } else if (state_->is_replaced(*client_)) {
    status = make_error(ErrorCode::wrong_peer, "shard {} was reset during the request",
                        dispatcher_.context_.services.shards.get_shard_name(shard_));
  }
  dispatcher_.end_wait(shard_, *std::exchange(wait_, std::nullopt),
                       status.ok() ? nullptr : &status.error());
  return status;
}

// Reloads the shards, then fails so that the attempt is repeated.
Task<Status> Dispatcher::Call::load_unknown_shard() const {
  CO_RETURN_IF_ERROR(
      co_await dispatcher_.context_.services.shards.reload_shards(dispatcher_.attempt_deadline_));
  co_return make_error(ErrorCode::unavailable, "the address of shard {} is unknown", shard_);
}

}  // namespace waybill::router
