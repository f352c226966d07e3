#include "router/dispatch/dispatcher.h"

#include "router/auth/auth.h"
#include "router/commands/command_table.h"
#include "router/global_index/index_cache.h"
#include "runtime/clock_verification.h"

namespace waybill::router {
namespace {

int get_significance(const Error& error) {
  if (!is_internal_code(error.code)) return 2;
  return error.code == ErrorCode::stale_routing || error.code == ErrorCode::stale_users ||
                 error.code == ErrorCode::clock_unconfirmed
             ? 1
             : 0;
}

void set_router_time(const Context& context, messages::RequestHeader& header) {
  using Header = messages::RequestHeader;
  Runtime& runtime = context.services.runtime;
  header.set_router_time_ms(to_milliseconds(context.pinned_clock_offset
                                                ? runtime.get_monotonic_time().time_since_epoch() +
                                                      *context.pinned_clock_offset
                                                : runtime.get_wall_time().time_since_epoch()));
  if (context.is_clock_verified) {
    header.set_router_clock(Header::CLOCK_VERIFIED);
  } else if (runtime.get_agreed_clock().is_confirmed()) {
    header.set_router_clock(Header::CLOCK_CONFIRMED);
  }
}

// True for a new read or write of documents.
bool is_subject_to_admission(const Context& context) {
  const security::Privilege privilege = context.command->privilege;
  return privilege == security::Privilege::read || privilege == security::Privilege::write ||
         context.command->name == "aggregate";
}

void limit_share(CommandAdmission& admission, ShardId shard, std::uint8_t percent) {
  if (percent >= admission.percent) return;
  admission.percent = percent;
  admission.limiting_shard = shard;
}

// Returns true for a random command beyond `admitted_percent`.
bool draw_excess(Runtime& runtime, std::uint8_t admitted_percent) {
  return runtime.generate_random_below(rpc::all_percent) >= admitted_percent;
}

// Fails if the command's $$NOW differs from the agreed time.
Status check_pinned_time(const Context& context) {
  Runtime& runtime = context.services.runtime;
  const AgreedClock::Offset offset =
      AgreedClock::get_offset(runtime.get_wall_time(), runtime.get_monotonic_time());
  const Duration error = context.pinned_clock_offset.value_or(offset) - offset;
  if (std::chrono::abs(error) <= AgreedClock::max_difference) return {};
  return make_error(ErrorCode::clock_unconfirmed,
                    "the router's time was off by {} ms when the command began",
                    to_milliseconds(error));
}

// After a shard's clock_unconfirmed. Fails if the command's $$NOW is wrong: another shard may have
// used it, so only a new command can take a new one.
Task<Status> verify_command_time(Context& context, MonotonicTime deadline) {
  if (context.is_clock_verified) co_return Status();
  context.is_clock_verified = co_await verify_agreed_clock(context.services.runtime, deadline);
  co_return check_pinned_time(context);
}

}  // namespace

Task<Status> confirm_command_time(Context& context) {
  Runtime& runtime = context.services.runtime;
  const AgreedClock& clock = runtime.get_agreed_clock();
  // After a pause of this host, a request can precede every sign of it.
  CO_RETURN_IF_ERROR(co_await verify_command_time(context, context.get_deadline()));
  if (context.is_clock_verified ||
      (clock.is_confirmed() &&
       !clock.is_overtaken(runtime.get_hybrid_clock().get_time(), runtime.get_monotonic_time()))) {
    co_return check_pinned_time(context);
  }
  co_return make_error(ErrorCode::clock_unconfirmed,
                       "no second clock confirms the router's time for $$NOW");
}

Dispatcher::Dispatcher(Context& context, std::string_view collection_name)
    : context_(context),
      collection_name_(collection_name),
      attempt_timeout_(context.services.options.attempt_timeout),
      backoff_(context.services.options.minimum_backoff, context.services.options.maximum_backoff) {
  record_progress();
}

void Dispatcher::record_progress() {
  progress_time_ = context_.services.runtime.get_scheduler().get_recent_time();
  attempt_start_time_ = progress_time_;
  deadline_ = context_.get_deadline(progress_time_);
  backoff_.reset();
  failure_count_ = 0;
}

void Dispatcher::record_partial_progress() {
  if (!unanswered_time_) return record_progress();
  attempt_start_time_ = *unanswered_time_;
  exclude_attempt_time();
}

void Dispatcher::exclude_attempt_time() {
  const MonotonicTime now = context_.services.runtime.get_monotonic_time();
  progress_time_ += now - std::exchange(attempt_start_time_, now);
  deadline_ = context_.get_deadline(progress_time_);
  attempt_deadline_ = std::min(deadline_, now + attempt_timeout_);
}

void Dispatcher::record_failure(Error error) {
  if (attempt_status_.ok() || get_significance(error) > get_significance(attempt_status_.error())) {
    attempt_status_ = std::move(error);
  }
}

void Dispatcher::skip_retry() {
  if (attempt_status_.ok() || !is_stalled()) return;
  context_.services.shards.report_unreachable_shard(collection_name_);
}

Step<Result<CollectionView>> Dispatcher::begin_attempt() {
  if (CollectionView view; try_begin_attempt(view)) return view;
  return wait_for_attempt();
}

Task<Result<CollectionView>> Dispatcher::wait_for_attempt() {
  CollectionView view;
  do {
    CO_RETURN_IF_ERROR(co_await prepare_attempt());
  } while (!try_begin_attempt(view));
  co_return view;
}

bool Dispatcher::try_begin_attempt(CollectionView& view) {
  Services& services = context_.services;
  if (is_collection_hidden_) {
    view = {};
  } else if (prepared_view_) {
    view = *std::exchange(prepared_view_, std::nullopt);
  } else if (!attempt_status_.ok() || attempt_start_time_ >= deadline_ ||
             services.runtime.should_force_slow_path() ||
             !services.patterns.find_view(services.routing_cache.find_table(collection_name_),
                                          view)) {
    return false;
  }
  unanswered_time_.reset();
  attempt_deadline_ = std::min(deadline_, attempt_start_time_ + attempt_timeout_);
  if (view.exists()) attempt_position_ = view.table->get_position();
  return true;
}

Task<Status> Dispatcher::prepare_attempt() {
  Services& services = context_.services;
  if (!attempt_status_.ok()) {
    Error failure = std::exchange(attempt_status_, {}).error();
    const MonotonicTime failure_time = services.runtime.get_monotonic_time();
    Status recovery = co_await recover_from_failure(std::move(failure));
    attempt_start_time_ = services.runtime.get_monotonic_time();
    context_.profile.retry_time += attempt_start_time_ - failure_time;
    CO_RETURN_IF_ERROR(std::move(recovery));
  }
  if (attempt_start_time_ >= deadline_) {
    co_return describe_expiry(make_error(ErrorCode::timeout, "the deadline has passed"));
  }
  Result<routing::TablePointer> table = services.routing_cache.find_table(collection_name_);
  if (*table == nullptr) {
    // A name must be found absent after the snapshot's time.
    if (context_.transaction) co_await open_available_shards(context_);
    std::string name(collection_name_);
    table = co_await wait_for_catalog(CatalogWait::load,
                                      services.routing_cache.get_table(std::move(name), deadline_));
    const MonotonicTime now = services.runtime.get_monotonic_time();
    context_.profile.config_time += now - std::exchange(attempt_start_time_, now);
    if (!table.ok() && is_internal_code(table.error().code)) {
      co_return describe_expiry(std::move(table).error());
    }
  }
  if (!table.ok()) {
    // The answer came from the config service, whose time the router's clock has observed.
    context_.observe_operation_time(to_underlying(services.runtime.get_hybrid_clock().get_time()));
    if (context_.transaction && table.error().code == ErrorCode::namespace_not_found)
      CO_RETURN_IF_ERROR(co_await check_absent_in_snapshot(context_, collection_name_));
  }
  CO_ASSIGN_OR_RETURN(prepared_view_, services.patterns.make_view(std::move(table)));
  co_return {};
}

void Dispatcher::fill_header(const routing::RoutingTable& table, ShardId shard,
                             messages::RequestHeader& header) const {
  context_.services.shards.prefetch_shard(shard);
  header.set_incarnation(to_underlying(table.get_incarnation()));
  header.set_routing_version(to_underlying(table.get_version()));
  header.set_shard_version(to_underlying(table.get_shard_version(shard)));
  header.set_users_version(context_.connection.login.users_version);
  // The shard gives up first, so a queued request ends as "not applied" and not as a timeout.
  const Duration queue_timeout = (attempt_deadline_ - attempt_start_time_) * 3 / 4;
  header.set_timeout_ms(std::max<std::int64_t>(1, to_milliseconds(queue_timeout)));
  header.set_allows_extension(!context_.request.max_time);
  header.set_has_max_time(context_.request.max_time.has_value());
  set_router_time(context_, header);
  ShardState* state = context_.services.shards.find_shard(shard);
  header.set_skips_queue(state != nullptr && state->is_full_for_retries() &&
                         retained_waits_.empty());
}

void Dispatcher::observe_index_version(std::uint64_t version) {
  context_.services.global_indexes->observe_version(collection_name_, attempt_position_.incarnation,
                                                    version);
}

bool Dispatcher::is_answer(const Error& error) { return get_significance(error) > 0; }

bool Dispatcher::is_driver_retryable() const {
  const Request& request = context_.request;
  return context_.command->has_trait(CommandTrait::writes_documents)
             ? request.transaction_number.has_value()
             : request.name != "getMore";
}

bool Dispatcher::is_shard_failing(ShardId shard, const ReadSettings& settings) const {
  ShardState* state = context_.services.shards.find_shard(shard);
  return state != nullptr && state->health.is_failing(get_read_kind(settings));
}

void Dispatcher::announce_read(ShardId shard, const ReadSettings& settings) {
  CommandAdmission& admission = context_.admission;
  const ShardState* state = context_.services.shards.find_shard(shard);
  if (state == nullptr || admission.call_count > 0) return;
  limit_share(admission, shard, state->client->get_admitted_percent(get_read_kind(settings)));
}

bool Dispatcher::is_shedding(ShardId shard) const {
  const ShardState* state = context_.services.shards.find_shard(shard);
  return state != nullptr &&
         state->client->get_admitted_percent(RequestKind::write) < rpc::all_percent;
}

Dispatcher::CallPlan Dispatcher::plan_primary_call(ShardId shard, RequestKind kind) {
  CallPlan plan{shard,
                context_.services.shards.find_shard(shard),
                kind,
                {.deadline = deadline_, .search_deadline = attempt_deadline_}};
  if (plan.state != nullptr) plan.options.admission = admit_call(shard, *plan.state, kind);
  return plan;
}

Dispatcher::CallPlan Dispatcher::plan_read_call(ShardId shard, const ReadSettings& settings,
                                                messages::ReadMode mode) {
  using Policy = replication::ReplicaSetClient::Policy;
  CallPlan plan = plan_primary_call(shard, get_read_kind(settings));
  if (settings.preference == ReadPreference::primary) return plan;
  plan.options.deadline = attempt_deadline_;
  plan.options.domains = settings.domains.get();
  if (mode == messages::READ_MODE_PRIMARY) {
    plan.options.deadline =
        std::min(attempt_deadline_,
                 attempt_start_time_ + context_.services.options.preferred_primary_timeout);
  } else if (mode == messages::READ_MODE_FOLLOWER) {
    plan.options.policy = Policy::follower;
  } else {
    plan.options.policy =
        settings.preference == ReadPreference::nearest ? Policy::nearest : Policy::any_member;
  }
  return plan;
}

rpc::Admission Dispatcher::admit_call(ShardId shard, const ShardState& state, RequestKind kind) {
  if (!is_subject_to_admission(context_)) return {};
  CommandAdmission& admission = context_.admission;
  Runtime& runtime = context_.services.runtime;
  if (admission.call_count++ > 0) {
    // Bulk work is not refused, so it can still yield to a later shard's overload.
    if (admission.is_bulk && state.client->get_admitted_percent(kind) < admission.percent) {
      admission.percent = state.client->get_admitted_percent(kind);
      if (draw_excess(runtime, admission.percent)) set_work_class(runtime, WorkClass::bulk);
    }
    return {admission.percent};
  }
  // A request that has only exceeded its quantum may have been preempted.
  const TaskContext& task = runtime.get_scheduler().get_context();
  admission.is_bulk |=
      !context_.expects_reply || (task.work_class != WorkClass::point && !task.is_request);
  limit_share(admission, shard, state.client->get_admitted_percent(kind));
  RefusalPacer& refusal_pacer = context_.services.refusal_pacer;
  if (admission.percent == rpc::all_percent) refusal_pacer.record_unaffected_command();
  const bool should_wait = admission.percent < rpc::all_percent && !admission.is_bulk &&
                           state.health.is_below_limit(kind) && refusal_pacer.is_starved();
  if (should_wait) admission.percent = rpc::all_percent;
  if (admission.percent < rpc::all_percent) {
    const bool is_excess = draw_excess(runtime, admission.percent);
    admission.is_shed = is_excess && !admission.is_bulk;
    if (admission.is_bulk && is_excess) set_work_class(runtime, WorkClass::bulk);
    if (!admission.is_bulk && task.is_request)
      runtime.get_scheduler().set_context({.is_request = true});
  }
  admission.is_shed |= admission.is_router_excess && !admission.is_bulk;
  return {admission.percent, !admission.is_bulk && !should_wait};
}

bool Dispatcher::is_refusable_by_catalog() const {
  const Request& request = context_.request;
  return request.name != "getMore" && (request.transaction_number || is_unstarted());
}

Error Dispatcher::make_catalog_refusal() {
  Services& services = context_.services;
  is_refused_ = true;
  WAYBILL_PROBE(services.runtime, "router_refused_for_stalled_catalog");
  services.monitor.record_overload_refusal();
  return make_error(ErrorCode::overloaded,
                    "the routing table of {} waits for a stalled shard or for the config service, "
                    "and so do max_stalled_command_count={} commands",
                    collection_name_, services.options.max_stalled_command_count);
}

Result<Dispatcher::Wait> Dispatcher::begin_wait(ShardId shard, ShardHealth& health,
                                                RequestKind kind) {
  Services& services = context_.services;
  if (context_.admission.is_shed) {
    const ShardId limiting_shard = context_.admission.limiting_shard.value_or(shard);
    ShardState* state = services.shards.find_shard(limiting_shard);
    return state ? make_shed_error(limiting_shard, state->health) : make_shed_error(shard, health);
  }
  Wait wait{&health, kind};
  const auto retained = std::ranges::find_if(retained_waits_, [&](const Wait& other) {
    return other.health == &health && other.kind == kind;
  });
  const bool is_retry = retained != retained_waits_.end();
  if (is_retry) {
    wait.overdue_permit = std::move(retained->overdue_permit);
    retained_waits_.erase(retained);
  }
  const bool is_full = health.is_full(kind) ||
                       (is_retry && !wait.overdue_permit && health.is_full_for_retries(kind));
  const bool is_refused = is_full && services.shards.has_unaffected_traffic(shard);
  // A write that the driver cannot retry is refused only before it has sent anything.
  const bool is_unstarted_write = kind == RequestKind::write && is_unstarted();
  if (is_driver_retryable() ? is_refused || services.health_monitor.is_isolated()
                            : is_refused && is_unstarted_write) {
    health.record_call(kind, attempt_start_time_, attempt_start_time_, /*is_answered=*/false);
    return make_refusal(shard, /*outcome_unknown=*/false);
  }
  wait.permit = health.acquire_permit(kind, attempt_start_time_, is_retry);
  services.health_monitor.record_waiting_command();
  return wait;
}

void Dispatcher::end_wait(ShardId shard, Wait wait, Error* error) {
  const bool is_answered = error == nullptr || is_answer(*error);
  Services& services = context_.services;
  const MonotonicTime now =
      std::max(services.runtime.get_scheduler().get_recent_time(), attempt_start_time_);
  ShardHealth& health = *wait.health;
  health.record_call(wait.kind, attempt_start_time_, now, is_answered);
  context_.profile.record_call(shard, attempt_start_time_, now);
  if (is_answered) {
    has_answer_ |= error == nullptr || !is_internal_code(error->code) || error->outcome_unknown;
    services.health_monitor.record_answer(now);
    return;
  }
  // A command that has made other calls has started, and repeats this one.
  if (rpc::is_shed(*error) && context_.admission.call_count == 1) {
    *error = make_shed_error(shard, health);
  }
  unanswered_time_ = now;
  if (is_refused_) return;
  // A timeout may be the request's own cost, which is no reason to refuse others.
  if (error->code != ErrorCode::timeout && !wait.overdue_permit &&
      !health.is_full_for_retries(wait.kind) &&
      now - progress_time_ >= services.options.attempt_timeout) {
    wait.overdue_permit = health.acquire_overdue_permit(wait.kind);
  }
  retained_waits_.push_back(std::move(wait));
}

Error Dispatcher::make_shed_error(ShardId shard, ShardHealth& health) {
  Services& services = context_.services;
  if (!std::exchange(is_refused_, true)) {
    WAYBILL_PROBE(services.runtime, "router_shed_command");
    services.monitor.record_overload_refusal();
    if (!context_.admission.is_router_excess) health.record_shed_command();
  }
  if (context_.admission.is_router_excess) {
    return make_error(ErrorCode::overloaded,
                      "this router receives more requests than it can serve");
  }
  return make_error(ErrorCode::overloaded, "shard {} receives more requests than it can serve",
                    services.shards.get_shard_name(shard));
}

Error Dispatcher::make_refusal(ShardId shard, bool outcome_unknown) {
  Services& services = context_.services;
  is_refused_ = true;
  Error error = make_error(ErrorCode::unavailable, "this router reaches no shard");
  if (!services.health_monitor.is_isolated()) {
    WAYBILL_PROBE(services.runtime, "router_refused_for_stalled_shard");
    services.monitor.record_overload_refusal();
    error = make_error(ErrorCode::overloaded,
                       "shard {} has not served such requests for shard_stall_timeout_ms={}, and "
                       "max_stalled_command_count={} commands wait for it",
                       services.shards.get_shard_name(shard),
                       to_milliseconds(services.options.shard_stall_timeout),
                       services.options.max_stalled_command_count);
  }
  error.outcome_unknown = outcome_unknown;
  return error;
}

messages::ReadMode Dispatcher::select_read_mode(const ReadSettings& settings) const {
  switch (settings.preference) {
    case ReadPreference::secondary:
      return messages::READ_MODE_FOLLOWER;
    case ReadPreference::secondary_preferred:
    case ReadPreference::nearest:
      return messages::READ_MODE_ANY_MEMBER;
    case ReadPreference::primary_preferred:
      return failure_count_ % 2 == 0 ? messages::READ_MODE_PRIMARY : messages::READ_MODE_ANY_MEMBER;
    case ReadPreference::primary:
      break;
  }
  return messages::READ_MODE_PRIMARY;
}

Task<Status> Dispatcher::recover_from_failure(Error error) {
  Services& services = context_.services;
  const bool is_refused = std::exchange(is_refused_, false);
  if (!is_internal_code(error.code)) co_return error;
  if (is_refused && error.code != ErrorCode::stale_routing) co_return error;
  // A damaged primary hands over, unless its `detail` says that every other member is damaged too.
  if (error.code == ErrorCode::corruption && !error.detail.empty()) {
    error.message =
        fmt::format("stored data of {} is damaged: {}", collection_name_, error.message);
    co_return error;
  }
  services.monitor.record_retry();
  if (error.code == ErrorCode::stale_routing) {
    WAYBILL_PROBE(services.runtime, "router_retried_after_stale_routing");
    std::string name(collection_name_);
    Result<routing::TablePointer> table = co_await wait_for_catalog(
        CatalogWait::refresh,
        services.routing_cache.handle_stale_routing(std::move(name), attempt_position_,
                                                    std::move(error.detail), deadline_));
    if (table.ok() || table.error().code == ErrorCode::namespace_not_found) co_return {};
    co_return describe_expiry(std::move(table).error());
  }

  if (error.code == ErrorCode::stale_users) {
    CO_ASSIGN_OR_RETURN(const bool is_renewed,
                        co_await auth::recover_from_stale_users(context_, error, deadline_));
    if (is_renewed) co_return {};
  }
  if (error.code == ErrorCode::clock_unconfirmed) {
    CO_RETURN_IF_ERROR(co_await verify_command_time(context_, deadline_));
  }
  ++failure_count_;
  if (error.code == ErrorCode::timeout)
    attempt_timeout_ = std::min<Duration>(attempt_timeout_ * 2, 1min);
  // One failed connection is an ordinary failover, which must not load the config service.
  const bool is_unreachable = error.code == ErrorCode::unavailable ||
                              error.code == ErrorCode::wrong_peer ||
                              error.code == ErrorCode::follower_lagging;
  // A shard that has replaced a lost one knows nothing of incarnations that were dropped before.
  const bool is_waiting = error.code == ErrorCode::timeout ||
                          (error.code == ErrorCode::shard_behind && !error.detail.empty());
  if ((is_waiting && is_stalled()) || (is_unreachable && failure_count_ > 2)) {
    services.shards.report_unreachable_shard(collection_name_);
  }
  co_await backoff_.wait(services.runtime, deadline_);
  if (services.runtime.get_monotonic_time() >= deadline_)
    co_return describe_expiry(std::move(error));
  previous_failure_message_ = std::move(error.message);
  co_return {};
}

bool Dispatcher::is_stalled() const {
  return context_.services.runtime.get_monotonic_time() - progress_time_ >=
         context_.services.options.stall_threshold;
}

Error Dispatcher::describe_expiry(Error last_failure) const {
  const Services& services = context_.services;
  if (is_refused_) return last_failure;
  if (context_.request.max_time && last_failure.code == ErrorCode::timeout && !is_stalled()) {
    return make_error(ErrorCode::max_time_ms_expired, "operation exceeded time limit");
  }
  WAYBILL_PROBE(services.runtime, "router_request_deadline_expired");
  // The deadline may have ended the last attempt before it could report the cause.
  if (failure_count_ > 1 && previous_failure_message_ != last_failure.message) {
    last_failure.message += "; previous failure: " + previous_failure_message_;
  }
  last_failure.message = fmt::format("no shard served {} by the deadline; last failure: {}",
                                     collection_name_, last_failure.message);
  return last_failure;
}

}  // namespace waybill::router
