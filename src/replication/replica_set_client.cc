#include "replication/replica_set_client.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "replication/membership.h"
#include "replication/methods.h"
#include "runtime/network.h"

namespace waybill::replication {
namespace {

// A member that failed a follower read is tried last for this many probe timeouts.
constexpr int avoidance_factor = 2;
// A busy client contacts one follower per this many attempts, which keeps a connection to each
// open. Otherwise a successor would perform a TLS handshake with every router during its election.
constexpr std::size_t attempts_per_connect = 512;
// Bounds the time by which a slow member's failure is noticed later than a fast one's.
constexpr Duration max_response_delay = 200ms;
// A share that no answer has repeated for this long no longer applies.
constexpr Duration admitted_percent_lifetime = 500ms;
// The values of localThresholdMS and heartbeatFrequencyMS in MongoDB's server selection.
constexpr Duration latency_window = 15ms;
constexpr Duration round_trip_lifetime = 10s;

// Only a handler's error has a detail.
bool is_transport_failure(const Error& error) {
  return (error.code == ErrorCode::unavailable && error.detail.empty()) ||
         error.code == ErrorCode::wrong_peer;
}

bool is_role_refusal(ErrorCode code) {
  return code == ErrorCode::not_primary || code == ErrorCode::recovering ||
         code == ErrorCode::follower_lagging;
}

bool is_for_primary(ReplicaSetClient::Policy policy) {
  using Policy = ReplicaSetClient::Policy;
  return policy == Policy::primary || policy == Policy::primary_idempotent;
}

// Returns the position of the first of CallOptions::domains that includes `domain`.
std::optional<std::ptrdiff_t> find_domain(const std::vector<std::string>* domains,
                                          const std::string& domain) {
  if (domains == nullptr) return 0;
  const auto found = std::ranges::find_if(
      *domains, [&](const std::string& other) { return other.empty() || other == domain; });
  return found == domains->end() ? std::nullopt : std::optional(found - domains->begin());
}

Error merge_outcome(Error error, bool outcome_unknown) {
  error.outcome_unknown |= outcome_unknown;
  return error;
}

void adopt_followed_members(const ClientOptions& options, ReplicaSetClient& client) {
  const ReplicaSetClient* following = options.following_client;
  if (following == nullptr ||
      following->get_replica_set().name() != client.get_replica_set().name())
    return;
  if (const auto members = following->find_live_members()) client.update_replica_set(*members);
}

}  // namespace

ReplicaSetClient::ReplicaSetClient(Runtime& runtime, rpc::Client& client, ReplicaSet replica_set,
                                   ClientOptions options)
    : runtime_(runtime),
      next_follower_index_(runtime.generate_random()),
      attempts_until_connect_(attempts_per_connect / 4 +
                              next_follower_index_ % attempts_per_connect),
      options_(options),
      client_(client),
      probes_(runtime, WorkClass::point) {
  replica_set_.set_id(replica_set.id());
  *replica_set_.mutable_seed_addresses() = replica_set.seed_addresses();
  adopt_members(std::move(replica_set));
  if (!replica_set_.seed_addresses().empty()) probes_.spawn(follow_seeds());
  // The first member usually wins the first election, and otherwise its refusal names the primary.
  // Guessing saves a connection to every other member.
  if (!members_.empty()) primary_ = members_.front();
}

void ReplicaSetClient::update_replica_set(const ReplicaSet& replica_set) {
  if (replica_set.version() > replica_set_.version()) adopt_members(replica_set);
}

void ReplicaSetClient::expect_set_id(std::uint64_t set_id) {
  if (set_id == 0 || set_id == replica_set_.id()) return;
  // The versions and terms of a former set say nothing about its successor's.
  if (replica_set_.id() != 0) {
    replica_set_.clear_version();
    primary_term_ = Term{};
    commit_time_ = HybridTime{};
  }
  replica_set_.set_id(set_id);
  for (const MemberPointer& member : members_) {
    member->peer.set_id = set_id;
    member->connection = nullptr;
  }
}

CommitEvidence ReplicaSetClient::get_commit_evidence() const {
  CommitEvidence evidence;
  evidence.set_set_id(replica_set_.id());
  evidence.set_term(to_underlying(primary_term_));
  evidence.set_time(to_underlying(commit_time_));
  return evidence;
}

bool ReplicaSetClient::is_failing_over() const {
  // A member delays its answer by up to discovery_delay.
  const MonotonicTime since = runtime_.get_monotonic_time() - 2 * options_.discovery_delay;
  const auto is_answering = [since](const MemberPointer& member) {
    return member->discovery_answer_time >= since;
  };
  const auto is_answering_voter = [&](const MemberPointer& member) {
    return is_answering(member) &&
           !replication::find_member(replica_set_, member->peer.name)->is_non_voting();
  };
  return 2 * std::ranges::count_if(members_, is_answering_voter) >
             std::ssize(members_) - count_non_voting_members(replica_set_) &&
         !(primary_ && is_answering(primary_));
}

std::uint8_t ReplicaSetClient::get_admitted_percent(RequestKind kind) const {
  const MonotonicTime now = runtime_.get_scheduler().get_recent_time();
  const auto get_percent = [now](const MemberState& member) {
    return now < member.admitted_percent_expiry ? member.admitted_percent : rpc::all_percent;
  };
  if (kind != RequestKind::follower_read) {
    return primary_ ? get_percent(*primary_) : rpc::all_percent;
  }
  std::uint8_t percent = 0;
  for (const MemberPointer& member : members_) {
    if (member != primary_) percent = std::max(percent, get_percent(*member));
  }
  return percent == 0 ? rpc::all_percent : percent;
}

void ReplicaSetClient::check_members(RequestKind kind) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  for (const MemberPointer& member : members_) {
    if ((member == primary_) != (kind == RequestKind::follower_read) &&
        is_check_due(*member, now)) {
      start_check(member);
    }
  }
}

bool ReplicaSetClient::is_check_due(const MemberState& member, MonotonicTime now) const {
  return now >= member.check_start_time + options_.discovery_delay / 2;
}

bool ReplicaSetClient::start_call(Call& call) {
  CallOptions& options = call.options;
  options.search_deadline = std::min(options.deadline, options.search_deadline);
  MemberPointer member = is_for_primary(options.policy)
                             ? primary_
                             : select_member(members_, options, options.policy != Policy::follower);
  return member && !start_attempt(call, std::move(member)).is_finished;
}

void ReplicaSetClient::list_memory(PrefetchList& list) const {
  constexpr std::size_t used_bytes = 96;
  list.add_bytes(this, used_bytes);
  if (!primary_ || primary_->connection == nullptr) return;
  // The reference count precedes it.
  list.add_bytes(reinterpret_cast<const char*>(primary_.get()) - 2 * sizeof(void*), used_bytes);
  rpc::Client::list_memory(primary_->connection, list);
}

bool ReplicaSetClient::accept_answer(const Call& call) const {
  if (!call.attempt || !call.attempt->pending.is_finished || !call.attempt->pending.status.ok()) {
    return false;
  }
  record_answer(*call.attempt);
  return true;
}

Task<Status> ReplicaSetClient::finish_call(Call& call) {
  const Policy policy = call.options.policy;
  if (!is_for_primary(policy)) return call_each_member(call, policy);
  return call_until_answered(call, call.options.deadline, policy == Policy::primary_idempotent);
}

Task<Status> ReplicaSetClient::call_until_answered(Call& call, MonotonicTime deadline,
                                                   bool is_idempotent) {
  bool outcome_unknown = false;
  std::string previous_failure;
  for (int failure_count = 0;; ++failure_count) {
    if (!call.attempt && !primary_) {
      Status found = co_await discover_primary(call.options.search_deadline);
      if (!found.ok()) co_return merge_outcome(std::move(found).error(), outcome_unknown);
    }
    if (!call.attempt) start_attempt(call, primary_);
    const MemberPointer member = call.attempt->member;
    const Term term = call.attempt->term;
    Status status = co_await finish_attempt(*call.attempt, true);
    call.attempt.reset();
    if (status.ok()) co_return status;

    Error error = merge_outcome(std::move(status).error(), outcome_unknown);
    if (!is_role_refusal(error.code) && !is_transport_failure(error)) {
      // The deadline cut this attempt short, so the failure that was being retried is the cause.
      if (!previous_failure.empty() && runtime_.get_monotonic_time() >= deadline) {
        error.message = fmt::format("{}; then: {}", previous_failure, error.message);
      }
      co_return error;
    }
    previous_failure = error.message;
    outcome_unknown = error.outcome_unknown;
    if (primary_ == member && primary_term_ == term) primary_.reset();
    observe_refusal(*member, error);
    if (outcome_unknown && !is_idempotent) co_return error;
    if (failure_count > 1) {
      co_await sleep_until(runtime_, std::min(call.options.search_deadline,
                                              runtime_.get_deadline_after(options_.retry_delay)));
    }
    if (runtime_.get_monotonic_time() >= call.options.search_deadline) {
      error.code = ErrorCode::timeout;
      error.detail.clear();
      co_return error;
    }
  }
}

Task<Status> ReplicaSetClient::call_each_member(Call& call, Policy policy) {
  const bool includes_primary = policy != Policy::follower;
  adopt_followed_members(options_, *this);
  std::vector<MemberPointer> untried = members_;
  std::optional<Error> refusal;
  std::optional<Error> shed_error;
  Error failure =
      make_error(ErrorCode::unavailable, "no member of {} answered", replica_set_.name());
  // The followers' excess must not overload the primary too.
  while (const MemberPointer member =
             call.attempt ? call.attempt->member
                          : select_member(untried, call.options, includes_primary && !shed_error)) {
    std::erase(untried, member);
    if (!call.attempt) start_attempt(call, member);
    Status status = co_await finish_attempt(*call.attempt, false);
    call.attempt.reset();
    if (status.ok()) co_return status;
    if (is_role_refusal(status.error().code)) {
      observe_refusal(*member, status.error());
      refusal = std::move(status).error();
    } else if (rpc::is_shed(status.error())) {
      shed_error = std::move(status).error();
      continue;
    } else if (is_transport_failure(status.error())) {
      failure.message = std::move(status.error().message);
    } else {
      co_return status;
    }
    member->avoid_until = runtime_.get_deadline_after(avoidance_factor * options_.probe_timeout);
  }
  if (shed_error) co_return *std::move(shed_error);
  if (call.options.domains != nullptr) {
    if (policy == Policy::any_member)
      co_return co_await call_until_answered(call, call.options.deadline, true);
    failure.message = fmt::format("no member in the failure domains '{}' answered",
                                  fmt::join(*call.options.domains, "', '"));
  } else if (includes_primary) {
    co_return refusal.value_or(failure);
  }
  if (!refusal && untried.empty()) co_return failure;
  // The untried primary may have become a follower, or left with the whole set.
  if (!refusal) primary_term_ = Term{};
  co_return make_error(ErrorCode::follower_lagging, "no follower of {} can serve the read: {}",
                       replica_set_.name(), refusal.value_or(failure).message);
}

ReplicaSetClient::MemberPointer ReplicaSetClient::select_member(
    const std::vector<MemberPointer>& untried, const CallOptions& options, bool allows_primary) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  // The primary goes last, and followers that failed recently go just before it.
  using Rank = std::tuple<bool, bool, std::ptrdiff_t>;
  std::optional<Rank> best_rank;
  absl::InlinedVector<const MemberPointer*, max_member_count> best;
  for (const MemberPointer& member : untried) {
    const bool is_primary = member == primary_ && primary_term_ != Term{};
    const std::optional<std::ptrdiff_t> position =
        find_domain(options.domains, member->failure_domain);
    if ((is_primary && !allows_primary) || !position) continue;
    const Rank rank{is_primary && options.policy != Policy::nearest, member->avoid_until > now,
                    *position};
    if (best_rank && *best_rank < rank) continue;
    if (std::exchange(best_rank, rank) != rank) best.clear();
    best.push_back(&member);
  }
  if (best.size() <= 1) return best.empty() ? nullptr : *best.front();
  Duration limit = Duration::max();
  for (const MemberPointer* candidate : best) {
    const MemberState& member = **candidate;
    if (now >= member.round_trip_expiry && is_check_due(member, now)) start_check(*candidate);
    if (member.round_trip) limit = std::min(limit, *member.round_trip + latency_window);
  }
  const auto is_far = [limit](const MemberPointer* member) {
    return (*member)->round_trip > limit;
  };
  best.erase(std::remove_if(best.begin(), best.end(), is_far), best.end());
  return *best[next_follower_index_++ % best.size()];
}

rpc::Client::PendingCall& ReplicaSetClient::start_attempt(Call& call, MemberPointer member) {
  Attempt& attempt = call.attempt.emplace(runtime_, call.reply);
  member->attempts.push_back(attempt);
  if (member->connection == nullptr) member->connection = client_.get_connection(member->peer);
  attempt.member = std::move(member);
  attempt.term = primary_term_;
  attempt.start_time = runtime_.get_scheduler().get_recent_time();
  attempt.pending.may_borrow_request = true;
  attempt.pending.admission = call.options.admission;
  attempt.pending.reply_reader = call.reply_reader;
  rpc::Client::start_call(attempt.pending, call.method, attempt.member->connection, call.request,
                          call.options.deadline);
  if (--attempts_until_connect_ == 0) connect_next_follower();
  return attempt.pending;
}

void ReplicaSetClient::connect_next_follower() {
  attempts_until_connect_ = attempts_per_connect;
  for (std::size_t count = 0; count < members_.size(); ++count) {
    const MemberPointer& member = members_[next_connect_index_++ % members_.size()];
    if (member != primary_ && !member->is_checking) return start_check(member);
  }
}

void ReplicaSetClient::start_check(const MemberPointer& member) {
  if (std::exchange(member->is_checking, true)) return;
  member->check_start_time = runtime_.get_monotonic_time();
  probes_.spawn(check_member(member));
}

Task<> ReplicaSetClient::check_member(MemberPointer member) {
  const FindPrimaryRequest request;
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  const Result<FindPrimaryReply> reply = co_await client_.call(
      find_primary_method, member->peer, request, start_time + options_.probe_timeout);
  const MonotonicTime now = runtime_.get_monotonic_time();
  member->is_checking = false;
  // One exchange may include a handshake or wait for a busy CPU, so two must agree.
  const Duration round_trip = reply.ok() ? now - start_time : options_.probe_timeout;
  const std::optional<Duration> previous = std::exchange(member->last_round_trip, round_trip);
  if (previous) member->round_trip = std::min(round_trip, *previous);
  if (previous && std::chrono::abs(round_trip - *previous) <= latency_window)
    member->round_trip_expiry = now + round_trip_lifetime;
  if (!reply.ok()) co_return;
  member->response_delay = std::min(now - start_time, max_response_delay);
  observe_reply(*member, *reply);
  observe_health(member, *reply, start_time);
}

void ReplicaSetClient::observe_health(const MemberPointer& member, const FindPrimaryReply& reply,
                                      MonotonicTime start_time) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const auto record_progress = [&](RequestKind kind, bool is_served, std::uint32_t delay_ms) {
    // Release 0.2.0 states only its role.
    if (!reply.has_delays()) {
      is_served =
          (reply.primary_name() == member->peer.name) != (kind == RequestKind::follower_read);
    }
    MonotonicTime& time = progress_times_[static_cast<std::size_t>(kind)];
    if (is_served) time = std::max(time, std::min(start_time, now - delay_ms * 1ms));
  };
  const ServiceDelays& delays = reply.delays();
  record_progress(RequestKind::read, delays.has_read_ms(), delays.read_ms());
  record_progress(RequestKind::write, delays.has_write_ms(), delays.write_ms());
  record_progress(RequestKind::follower_read, delays.has_follower_read_ms(),
                  delays.follower_read_ms());
  if (member == primary_ && !reply.is_healthy_primary()) return;
  member->confirmation_time = now;
  // Its calls stop watching, which ends the probes.
  if (!member->attempts.empty()) notify_watchers();
}

MonotonicTime ReplicaSetClient::get_check_time(const Attempt& attempt,
                                               bool requires_primary) const {
  const MemberState& member = *attempt.member;
  const Duration delay = std::max(options_.discovery_delay / 2, 2 * member.response_delay);
  const MonotonicTime time = std::max(attempt.start_time, member.late_answer_time) + delay;
  if (requires_primary && attempt.member != primary_) return time;
  return std::max(time, member.confirmation_time + std::max(delay, options_.discovery_delay));
}

void ReplicaSetClient::record_answer(const Attempt& attempt) const {
  MemberState& member = *attempt.member;
  const MonotonicTime now = runtime_.get_scheduler().get_recent_time();
  if (attempt.pending.admitted_percent > 0) {
    member.admitted_percent = attempt.pending.admitted_percent;
    member.admitted_percent_expiry = now + admitted_percent_lifetime;
  }
  if (!attempt.pending.status.ok()) return;
  const Duration latency = now - attempt.start_time;
  if (latency >= options_.discovery_delay / 2) member.late_answer_time = now;
  if (latency < member.response_delay) {
    member.response_delay -= (member.response_delay - latency) / 4;
  }
}

// Waits for the answer. While the member is quiet it is checked, and only while it fails that check
// are all members probed.
Task<Status> ReplicaSetClient::finish_attempt(Attempt& attempt, bool requires_primary) {
  const MemberPointer& member = attempt.member;
  rpc::Client::PendingCall& pending = attempt.pending;
  const Duration min_check_duration = options_.discovery_delay / 2;
  Watcher watcher(pending.finished);
  MonotonicTime now = runtime_.get_monotonic_time();
  MonotonicTime verification_time =
      attempt.start_time + options_.discovery_delay + options_.probe_timeout;
  // When the member will have failed the check that was due at last_check_time.
  MonotonicTime last_check_time = MonotonicTime::min();
  MonotonicTime discovery_time = no_deadline;
  for (; !pending.is_finished && now < pending.get_deadline();
       now = runtime_.get_monotonic_time()) {
    const MonotonicTime check_time = get_check_time(attempt, requires_primary);
    if (now >= check_time && check_time > last_check_time) {
      last_check_time = check_time;
      if (!member->is_probing && is_check_due(*member, now)) start_check(member);
      // This process may have been descheduled past check_time.
      discovery_time =
          std::max(check_time + std::max(min_check_duration, member->response_delay * 3 / 2),
                   now + min_check_duration / 2);
    }
    MonotonicTime wake_time = now < check_time ? check_time : discovery_time;
    if (now < wake_time && attempt.is_linked()) {
      watcher.unlink();
    } else {
      wake_time = no_deadline;
      if (!watcher.is_linked()) start_watching(watcher);
      CO_RETURN_IF_ERROR(check_awaitable(attempt, requires_primary));
    }
    if (now >= verification_time) {
      pending.verify_delivery();
      verification_time = now + options_.probe_timeout;
    }
    co_await pending.finished.wait(
        std::min({pending.get_deadline(), verification_time, wake_time}));
  }
  if (pending.is_finished) record_answer(attempt);
  // Calls with a timeout below discovery_delay would otherwise go to a silent member for ever.
  if (!pending.is_finished && std::max(member->late_answer_time, member->confirmation_time) <
                                  now - 2 * options_.discovery_delay) {
    start_probes();
  }
  co_return pending.take_status();
}

Status ReplicaSetClient::check_awaitable(const Attempt& attempt, bool requires_primary) {
  const MemberPointer& member = attempt.member;
  if (requires_primary && primary_ && primary_ != member) {
    WAYBILL_PROBE(runtime_, "client_abandoned_former_primary");
    // The later calls to it would each wait out their own discovery_delay.
    member->attempts.clear_and_dispose(
        [](Attempt* other) { other->pending.finished.notify_all(); });
    return merge_outcome(make_error(ErrorCode::not_primary, "{} replaced {} as primary",
                                    primary_->peer.name, member->peer.name),
                         true);
  }
  if (!requires_primary && member->unreachable_time >= attempt.start_time) {
    return make_error(ErrorCode::unavailable, "{} does not answer", member->peer.name);
  }
  Status reachable = check_any_reachable(attempt.start_time);
  if (!reachable.ok()) return merge_outcome(std::move(reachable).error(), true);
  return {};
}

Task<Status> ReplicaSetClient::discover_primary(MonotonicTime deadline) {
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  Condition changed(runtime_);
  Watcher watcher(changed);
  start_watching(watcher);
  while (!primary_) {
    CO_RETURN_IF_ERROR(check_any_reachable(start_time));
    const bool is_notified = co_await watcher.changed.wait(deadline);
    if (!is_notified) {
      co_return add_cause(make_error(
          ErrorCode::timeout, "found no primary of {} before the deadline", replica_set_.name()));
    }
  }
  co_return Status();
}

Duration ReplicaSetClient::get_silence_timeout(const MemberState& member,
                                               Duration other_probe_duration) const {
  // A member delays its answer by up to this.
  const Duration delay = options_.discovery_delay;
  // The first handshakes of a new client wait for one another.
  if (!client_.has_received_data(member.peer)) return delay + options_.probe_timeout;
  return delay + member.response_delay +
         std::clamp(std::max(member.probe_duration, other_probe_duration), delay, 2 * delay);
}

MonotonicTime ReplicaSetClient::get_activity_time(const MemberState& member) const {
  return std::max(
      {member.late_answer_time, member.confirmation_time, client_.get_credit_time(member.peer)});
}

Task<> ReplicaSetClient::probe_member(MemberPointer member) {
  // Another member's silence counts only while this one answers. Otherwise the client may be cut
  // off.
  MonotonicTime answering_since = no_deadline;
  do {
    FindPrimaryRequest request;
    request.set_minimum_term(to_underlying(primary_term_) + 1);
    request.set_accepts_self(primary_ == nullptr);
    if (commit_time_ != HybridTime{}) *request.mutable_commit_evidence() = get_commit_evidence();
    request.set_wait_ms(to_milliseconds(options_.discovery_delay));
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    member->silent_since = std::min(member->silent_since, start_time);
    for (const MemberPointer& other : members_) {
      const MonotonicTime since =
          std::max({other->silent_since, get_activity_time(*other), answering_since});
      if (since < start_time - get_silence_timeout(*other, member->probe_duration) &&
          !client_.is_handshaking(other->peer)) {
        request.add_silent_names(other->peer.name);
      }
    }
    const Result<FindPrimaryReply> reply =
        co_await client_.call(find_primary_method, member->peer, request,
                              start_time + options_.discovery_delay + options_.probe_timeout);
    answering_since = reply.ok() ? std::min(answering_since, start_time) : no_deadline;
    if (reply.ok()) {
      member->silent_since = no_deadline;
      member->discovery_answer_time = runtime_.get_monotonic_time();
      member->probe_duration = member->discovery_answer_time - start_time;
      member->unreachable_time.reset();
      observe_reply(*member, *reply);
      observe_health(member, *reply, start_time);
      co_await yield(runtime_);
    } else {
      // The probe may have waited behind earlier calls or their answers.
      if (reply.error().code != ErrorCode::timeout || get_activity_time(*member) < start_time) {
        member->unreachable_time = runtime_.get_monotonic_time();
        member->failure = reply.error();
      }
      notify_watchers();
      co_await sleep_until(runtime_, start_time + options_.discovery_delay);
    }
  } while (!watchers_.empty() && find_member(member->peer.name) == member);
  member->is_probing = false;
  member->silent_since = no_deadline;
}

// A request that one member holds must not delay the announcement to another that has restarted.
// A member that was removed may also never learn of a later change.
void ReplicaSetClient::follow_members() {
  follows_members_ = true;
  for (const MemberPointer& member : members_) {
    if (!std::exchange(member->is_polling, true)) probes_.spawn(poll_member(member));
  }
}

Task<> ReplicaSetClient::poll_member(MemberPointer member) {
  while (find_member(member->peer.name) == member) {
    const rpc::Peer peer = member->peer;
    FindPrimaryRequest request;
    request.set_known_version(replica_set_.version());
    request.set_wait_ms(to_milliseconds(membership_poll_duration));
    if (known_members_) *request.mutable_known_members() = *known_members_;
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    const MonotonicTime end_time = start_time + membership_poll_duration;
    const Result<FindPrimaryReply> reply = co_await client_.call(find_primary_method, peer, request,
                                                                 end_time + options_.probe_timeout);
    member->has_failed_poll = !reply.ok();
    if (reply.ok() && reply->replica_set().name() == replica_set_.name()) {
      const ReplicaSet& members = reply->replica_set();
      update_replica_set(members);
      if (!reply->primary_name().empty() &&
          (!known_members_ || members.id() != known_members_->id() ||
           members.version() >= known_members_->version())) {
        known_members_ = members;
      }
    }
    if (replica_set_.version() > request.known_version()) continue;
    // An early answer must not cause a busy loop.
    co_await sleep_until(runtime_, reply.ok() ? end_time : start_time + options_.probe_timeout);
  }
}

void ReplicaSetClient::start_watching(Watcher& watcher) {
  watchers_.push_back(watcher);
  start_probes();
}

void ReplicaSetClient::start_probes() {
  adopt_followed_members(options_, *this);
  for (const MemberPointer& member : members_) {
    if (!std::exchange(member->is_probing, true)) probes_.spawn(probe_member(member));
  }
}

void ReplicaSetClient::notify_watchers() {
  for (Watcher& watcher : watchers_) watcher.changed.notify_all();
}

void ReplicaSetClient::adopt_members(ReplicaSet replica_set) {
  std::vector<MemberPointer> members;
  for (const Member& member : replica_set.members()) {
    MemberPointer state = find_member(member.name());
    if (!state || state->peer.address != member.address()) {
      state = std::make_shared<MemberState>();
      state->peer = {member.name(), member.address(), replica_set_.id()};
      if (const auto address = parse_address(member.address()); address.ok())
        state->failure_domain = address->host;
    }
    if (!member.failure_domain().empty()) state->failure_domain = member.failure_domain();
    members.push_back(std::move(state));
  }
  members_ = std::move(members);
  replica_set.set_id(replica_set_.id());
  *replica_set.mutable_seed_addresses() = replica_set_.seed_addresses();
  replica_set_ = std::move(replica_set);
  if (primary_ && find_member(primary_->peer.name) != primary_) primary_.reset();
  if (!watchers_.empty()) start_probes();
  if (follows_members_) follow_members();
}

void ReplicaSetClient::observe_reply(const MemberState& sender, const FindPrimaryReply& reply) {
  if (reply.replica_set().name() != replica_set_.name()) return;
  update_replica_set(reply.replica_set());
  MemberPointer primary = find_member(reply.primary_name());
  // Followers go on naming a primary that has failed, so only its own claim restores it.
  const bool is_restored = !primary_ && reply.primary_name() == sender.peer.name;
  if (!primary || (Term{reply.term()} <= primary_term_ && !is_restored)) return;
  primary_ = std::move(primary);
  primary_term_ = Term{reply.term()};
  notify_watchers();
}

void ReplicaSetClient::observe_refusal(const MemberState& sender, const Error& error) {
  FindPrimaryReply reply;
  if (is_role_refusal(error.code) && reply.ParseFromString(error.detail)) {
    observe_reply(sender, reply);
  }
}

ReplicaSetClient::MemberPointer ReplicaSetClient::find_member(const std::string& name) const {
  const auto found =
      std::ranges::find_if(members_, [&](const auto& member) { return member->peer.name == name; });
  return found == members_.end() ? nullptr : *found;
}

Status ReplicaSetClient::check_any_reachable(MonotonicTime since) const {
  const auto is_unreachable = [since](const auto& member) {
    return member->unreachable_time >= since;
  };
  if (!std::ranges::all_of(members_, is_unreachable)) return {};
  return add_cause(
      make_error(ErrorCode::unavailable, "no member of {} is reachable", replica_set_.name()));
}

Error ReplicaSetClient::add_cause(Error error) const {
  const Error* cause = nullptr;
  std::size_t wrong_peer_count = 0;
  for (const MemberPointer& member : members_) {
    if (!member->unreachable_time) continue;
    const bool is_wrong_peer = member->failure.code == ErrorCode::wrong_peer;
    if (is_wrong_peer) ++wrong_peer_count;
    if (is_wrong_peer || cause == nullptr) cause = &member->failure;
  }
  if (cause == nullptr) return error;
  if (wrong_peer_count == members_.size()) return *cause;
  error.message += ": " + cause->message;
  return error;
}

}  // namespace waybill::replication
