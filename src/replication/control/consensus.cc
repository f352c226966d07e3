#include "replication/control/consensus.h"

#include "replication/control/removal_file.h"
#include "replication/membership.h"
#include "rpc/frame.h"

namespace waybill::replication {
namespace {

// A real vote includes a sync. This only frees the call: elections never wait for it.
constexpr int vote_call_timeouts = 64;
// Enough for the voter to give up its own connections, and for an election and a hand-over.
constexpr Duration reverse_stream_offer_duration = 10s;

Core::Configuration make_configuration(const MemberContext& context) {
  const Options& options = context.options;
  return {context.name,
          context.runtime.generate_random(),
          options.election_timeout,
          options.get_heartbeat_interval(),
          options.idle_heartbeat_interval,
          options.is_initial_set_current};
}

}  // namespace

Consensus::Consensus(MemberContext& context, const rpc::Identity& identity, LogSet& logs,
                     Listener& listener)
    : context_(context),
      logs_(logs),
      listener_(listener),
      committed_members_(context.options.initial_set),
      core_(make_configuration(context), committed_members_),
      hard_state_file_(context.runtime, context.options, context.store.get_ballast()),
      marker_(context.runtime),
      client_(context.runtime, identity),
      tick_due_(context.runtime),
      hard_state_changed_(context.runtime),
      hard_state_synced_(context.runtime),
      role_changed_(context.runtime),
      members_changed_(context.runtime),
      commit_advanced_(context.runtime),
      progress_changed_(context.runtime),
      tasks_(context.runtime, WorkClass::control) {
  bind_client(client_);
}

void Consensus::bind_client(rpc::Client& client) const {
  client.bind_set_id([this] { return get_set_id(); });
  client.bind_reverse_streams(context_.server.get_reverse_streams());
}

Task<Status> Consensus::start() {
  if (const Entry* entry = logs_.get_active_log()->get_term_index().find_established_membership()) {
    CO_ASSIGN_OR_RETURN(const ReplicaSet established, parse_members(entry->payload));
    logged_set_id_ = established.id();
  }
  co_await loss_bound_.load();
  co_await loss_bound_.raise(logs_.get_active_log()->get_last_discarded_entry());
  co_await tail_bound_.load();
  co_await tail_bound_.raise(logs_.get_active_log()->get_last_tail_entry());
  CO_RETURN_IF_ERROR(co_await hard_state_file_.open());
  const std::optional<ReplicaSet> removal = co_await read_removal(context_);
  CO_ASSIGN_OR_RETURN(const bool has_retired, co_await has_retirement_file(context_));
  const HardState& hard_state = hard_state_file_.get_durable_state();
  CO_RETURN_IF_ERROR(marker_.open(context_.options.marker_path));
  CO_ASSIGN_OR_RETURN(DiskState disk,
                      marker_.validate_disk(hard_state, logs_.get_active_log()->get_term_index(),
                                            context_.applied_position.index));
  start_time_ = context_.runtime.get_monotonic_time();
  core_.start(observe_local_state(), hard_state, std::move(disk));
  refresh_members();
  if (removal) run_step([&](Core& core) { core.learn_members(*removal); });
  if (has_retired || is_retired_) run_step([](Core& core) { core.retire(); });
  tasks_.spawn(run_hard_state_writes());
  tasks_.spawn(run_ticks());
  co_return Status();
}

Task<> Consensus::adopt_marker(std::string_view records) {
  co_await wait_for_hard_state_sync();
  const Log& log = *logs_.get_active_log();
  // Each of these shows that an ordinary recovery has begun.
  if (!core_.is_recovering() || is_primary() || context_.is_rebuilding ||
      log.get_durable_index() < log.get_last_index()) {
    co_return;
  }
  marker_.write_own_records(records);
  Result<DiskState> disk = marker_.validate_disk(
      hard_state_file_.get_durable_state(), log.get_term_index(), context_.applied_position.index);
  if (disk.ok()) run_step([&](Core& core) { core.adopt_disk_state(*std::move(disk)); });
}

LocalState Consensus::observe_local_state() const {
  const Log& log = *logs_.get_active_log();
  LocalState local{.now = context_.runtime.get_monotonic_time(),
                   .wall_time = context_.runtime.get_wall_time(),
                   .hybrid_time = context_.runtime.get_hybrid_clock().get_time(),
                   .set_id = get_set_id(),
                   .last_entry = to_entry_id(log.get_last_position()),
                   .last_entry_time = log.get_last_position().time,
                   .loss_bound = loss_bound_.get_entry(),
                   .tail_bound = tail_bound_.get_entry(),
                   .durable_index = log.get_durable_index(),
                   .applied_index = context_.applied_position.index,
                   .log_generation = logs_.get_generation(),
                   .is_staging = logs_.is_staging(),
                   .awaits_registry = context_.awaits_registry};
  listener_.complete_local_state(local);
  return local;
}

void Consensus::execute_effects() {
  Runtime& runtime = context_.runtime;
  Effects effects = core_.take_effects();
  for (const std::size_t index : effects.probe_indexes) runtime.record_probe(index);
  for (const auto& [level, event, message] : effects.log_records) {
    if (runtime.get_logger().is_enabled(level)) {
      runtime.get_logger().write_record(level, event, message);
    }
  }
  if (!core_.is_hard_state_durable()) hard_state_changed_.notify_all();
  if (!core_.is_recovering() && !core_.is_stopped()) {
    marker_.update(hard_state_file_.get_durable_state(), logs_.get_active_log()->get_durable_id(),
                   core_.get_commit_index(), core_.get_disk_state());
  }
  if (effects.removal) {
    tasks_.spawn(write_removal(context_, *std::move(effects.removal)));
    members_changed_.notify_all();
  }
  publish_role();
  for (const ReplicaSet& members : effects.memberships) listener_.append_membership(members);
  for (Effects::Message& message : effects.messages) {
    rpc::Peer peer{std::move(message.member_name), std::move(message.address)};
    tasks_.spawn_inline(std::visit(
        [&](auto& body) { return send_message(std::move(peer), std::move(body)); }, message.body));
  }
  if (core_.get_tick_deadline() < tick_deadline_) tick_due_.notify_all();
  if (std::exchange(published_.commit_index, core_.get_commit_index()) < core_.get_commit_index()) {
    commit_advanced_.notify_all();
  }
  if (effects.lag_sample) listener_.handle_lag_sample(*effects.lag_sample);
  if (!is_primary()) return;
  progress_changed_.notify_all();
  listener_.handle_progress();
  if (effects.healthier_name) listener_.handle_healthier_follower(*effects.healthier_name);
}

void Consensus::publish_role() {
  const Follower* follower = core_.find_follower_role();
  const std::string_view followed_name =
      follower != nullptr ? follower->primary_name : std::string_view();
  const bool is_new_role = published_.term != core_.get_term() ||
                           published_.is_primary != is_primary() ||
                           published_.followed_name != followed_name;
  if (is_new_role) is_serving_primary_ = false;
  std::string_view alive_name = is_serving_primary_ ? context_.name : std::string_view();
  if (follower != nullptr && follower->is_primary_alive) alive_name = followed_name;
  if (!is_new_role && published_.alive_primary_name == alive_name) return;
  published_ = {core_.get_term(), is_primary(), std::string(followed_name), std::string(alive_name),
                published_.commit_index};
  role_changed_.notify_all();
  progress_changed_.notify_all();
  if (is_new_role) listener_.handle_role_change();
}

void Consensus::set_serving_primary(bool is_serving) {
  CHECK(is_primary(), "{} is not the primary of term {}", context_.name, core_.get_term());
  is_serving_primary_ = is_serving;
  publish_role();
}

// A later reply would be of no use to a primary, and a campaign has repeated its request by then.
MonotonicTime Consensus::get_reply_deadline() const {
  return context_.runtime.get_deadline_after(3 * context_.options.election_timeout);
}

Task<> Consensus::send_message(rpc::Peer peer, Heartbeat heartbeat) {
  const MonotonicTime send_time = context_.runtime.get_monotonic_time();
  const Result<FollowerReport> report =
      co_await client_.call(heartbeat_method, peer, heartbeat, get_reply_deadline());
  if (report.ok()) {
    run_step([&](Core& core) { core.handle_heartbeat_reply(*report, send_time); });
  } else if (ReplicaSet members; report.error().code == ErrorCode::node_not_found &&
                                 members.ParseFromString(report.error().detail)) {
    run_step([&](Core& core) { core.handle_expulsion(members); });
  }
}

Task<> Consensus::send_message(rpc::Peer peer, FollowerReport report) {
  const Result<Heartbeat> heartbeat =
      co_await client_.call(report_method, peer, report, get_reply_deadline());
  if (heartbeat.ok()) {
    handle_heartbeat(*heartbeat);
  } else {
    handle_primary_error(Term{report.term()}, heartbeat.error());
  }
}

Task<> Consensus::send_message(rpc::Peer peer, VoteRequest request) {
  const MonotonicTime deadline = request.is_pre_vote()
                                     ? get_reply_deadline()
                                     : context_.runtime.get_deadline_after(
                                           vote_call_timeouts * context_.options.election_timeout);
  const Result<VoteReply> reply = co_await client_.call(vote_method, peer, request, deadline);
  run_step([&](Core& core) {
    core.handle_vote_reply(peer.name, request, reply.ok() ? std::optional(*reply) : std::nullopt);
  });
  // The voter's calls may have failed before this process started.
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  if (reply.ok() && reply->is_candidate_unreachable() &&
      now - start_time_ >= core_.get_unreachable_duration() &&
      offer_deadlines_.insert_or_assign(peer, now + reverse_stream_offer_duration).second) {
    tasks_.spawn(offer_reverse_streams(peer));
  }
}

// Each of the voter's clients needs a stream of its own, so a used one is replaced.
Task<> Consensus::offer_reverse_streams(rpc::Peer voter) {
  Runtime& runtime = context_.runtime;
  WAYBILL_LOG(runtime, warning, "member_unreachable",
              "{} cannot connect to this member, which opens connections for it", voter.name);
  while (runtime.get_monotonic_time() < offer_deadlines_.at(voter)) {
    const Member* member = find_member(core_.get_members(), context_.name);
    if (member != nullptr) context_.server.offer_reverse_stream(voter, member->address());
    co_await sleep_for(runtime, context_.options.get_heartbeat_interval());
  }
  context_.server.withdraw_reverse_stream(voter);
  offer_deadlines_.erase(voter);
}

FollowerReport Consensus::handle_heartbeat(const Heartbeat& heartbeat) {
  FollowerReport report = run_step([&](Core& core) {
    core.handle_heartbeat(heartbeat);
    return core.make_report();
  });
  if (heartbeat.term() == report.term()) listener_.handle_heartbeat(heartbeat);
  return report;
}

Status Consensus::handle_report(const FollowerReport& report) {
  if (context_.is_started) run_step([&](Core& core) { core.handle_report(report); });
  if (!is_primary() || Term{report.term()} != core_.get_term()) {
    return make_refusal(ErrorCode::not_primary,
                        fmt::format("is not the primary of term {}", report.term()));
  }
  if (core_.find_progress(report.member_name()) != nullptr) return {};
  return make_error(ErrorCode::node_not_found, "{} is not a member of replica set {}",
                    report.member_name(), core_.get_members().name());
}

Task<Result<VoteReply>> Consensus::handle_vote_request(const VoteRequest& request) {
  VoteReply reply = run_step([&](Core& core) { return core.handle_vote_request(request); });
  if (reply.is_granted() && !request.is_pre_vote()) co_await wait_for_hard_state_sync();
  // The reply's frame carries the hybrid time to the candidate.
  if (reply.is_granted()) observe_reserved_time();
  co_return reply;
}

Task<Status> Consensus::store_reserved_time(Term term, HybridTime time) {
  CO_RETURN_IF_ERROR(co_await hard_state_file_.raise_reserved_time(time));
  if (core_.get_term() == term && !core_.is_recovering()) co_return Status();
  co_return make_refusal(ErrorCode::not_primary, fmt::format("is no voter of term {}", term));
}

Task<Status> Consensus::retire(std::uint64_t set_id) {
  const std::uint64_t own_id = core_.get_members().id();
  if (own_id != 0 && own_id != set_id) {
    co_return make_error(ErrorCode::wrong_peer, "{} is in the set with id={:016x}, not id={:016x}",
                         context_.name, own_id, set_id);
  }
  if (is_primary() || !get_primary_name().empty()) {
    co_return make_error(ErrorCode::illegal_operation, "the set of {} has a primary",
                         context_.name);
  }
  is_retired_ = true;
  if (context_.is_started) run_step([](Core& core) { core.retire(); });
  WAYBILL_LOG(context_.runtime, warning, "member_retired", "set_id={:016x}", set_id);
  co_return co_await write_retirement_file(context_);
}

void Consensus::handle_primary_error(Term term, const Error& error) {
  if (error.code != ErrorCode::not_primary && error.code != ErrorCode::unavailable) return;
  Core::Failure failure = Core::Failure::not_primary;
  if (error.code == ErrorCode::unavailable) {
    failure = error.outcome_unknown ? Core::Failure::connection_closed
                                    : Core::Failure::connection_refused;
  }
  run_step([&](Core& core) { core.handle_primary_failure(term, failure); });
}

Task<> Consensus::run_ticks() {
  while (true) {
    tick_deadline_ = core_.get_tick_deadline();
    co_await tick_due_.wait(tick_deadline_);
    run_step([](Core& core) { core.handle_tick(); });
  }
}

Task<> Consensus::run_hard_state_writes() {
  while (true) {
    while (core_.is_hard_state_durable()) co_await hard_state_changed_.wait();
    const Status written = co_await hard_state_file_.write_state(core_.get_hard_state());
    if (!written.ok()) {
      context_.runtime.stop_on_fatal_error("cannot write the vote: " + written.error().message);
      co_return;
    }
    run_step(
        [&](Core& core) { core.handle_hard_state_sync(hard_state_file_.get_durable_state()); });
    hard_state_synced_.notify_all();
  }
}

Task<> Consensus::wait_for_hard_state_sync() {
  while (!core_.is_hard_state_durable()) co_await hard_state_synced_.wait();
}

// Addresses in options.initial_set override the logged ones.
Result<ReplicaSet> Consensus::parse_members(std::string_view payload) const {
  const ReplicaSet& initial_set = context_.options.initial_set;
  ReplicaSet replica_set;
  if (!rpc::parse_body(payload, replica_set)) {
    return make_error(ErrorCode::corruption, "a membership entry is malformed");
  }
  if (replica_set.name() != initial_set.name()) {
    return make_error(ErrorCode::invalid_replica_set_config,
                      "the data belongs to replica set {}, but the settings name {}",
                      replica_set.name(), initial_set.name());
  }
  for (Member& member : *replica_set.mutable_members()) {
    const Member* configured = find_member(initial_set, member.name());
    if (configured != nullptr) member.set_address(configured->address());
  }
  return replica_set;
}

Status Consensus::set_committed_members(std::string_view payload) {
  ASSIGN_OR_RETURN(committed_members_, parse_members(payload));
  members_changed_.notify_all();
  return {};
}

void Consensus::refresh_members() {
  const Entry* entry = logs_.get_active_log()->get_term_index().find_last_membership();
  Result<ReplicaSet> members =
      entry == nullptr ? committed_members_ : parse_members(entry->payload);
  if (!members.ok()) return context_.runtime.stop_on_fatal_error(members.error().message);
  // Every term begins with a membership, so the last applied one has the last applied entry's term.
  const Term term = entry == nullptr ? context_.applied_position.term : entry->position.term;
  if (term != Term{members->retained_term()}) members->clear_retained_names();
  const LogIndex index = entry == nullptr ? 0 : entry->position.index;
  run_step([&](Core& core) { core.set_members(*members, index); });
}

FindPrimaryReply Consensus::describe_primary() const {
  FindPrimaryReply reply;
  // A client that a new primary refuses would wait for its next round of questions.
  const Follower* follower = core_.find_follower_role();
  if (follower == nullptr || follower->is_primary_ready) reply.set_primary_name(get_primary_name());
  reply.set_term(to_underlying(core_.get_term()));
  *reply.mutable_replica_set() =
      core_.has_been_removed() ? core_.get_members() : committed_members_;
  return reply;
}

Error Consensus::make_refusal(ErrorCode code, std::string_view reason) const {
  Error error = make_error(code, "{} {}", context_.name, reason);
  error.detail = describe_primary().SerializeAsString();
  return error;
}

Status Consensus::check_serving() const {
  if (context_.is_rebuilding) return make_refusal(ErrorCode::recovering, "is rebuilding");
  if (context_.damage && !is_primary()) {
    return make_refusal(ErrorCode::recovering, "has damaged data: " + context_.damage->message);
  }
  if (!context_.is_started || core_.is_recovering()) {
    return make_refusal(ErrorCode::recovering, "is recovering");
  }
  if (core_.has_been_removed()) return make_refusal(ErrorCode::recovering, "has been removed");
  if (core_.may_have_diverged()) {
    return make_refusal(ErrorCode::recovering, "lacks the entries since its set's recovery");
  }
  return {};
}

}  // namespace waybill::replication
