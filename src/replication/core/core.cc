#include "replication/core/core.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"

namespace waybill::replication {
namespace {

// A killed process may reset the stream, the control connection and one from its accept queue
// before its port refuses a connection.
constexpr int max_immediate_reports = 4;

// Returns the highest value that a majority of the voters has reached. The primary is a voter with
// `own_value`; each voting follower has its `field`.
template <typename Value>
Value find_quorum_value(const Primary& primary, Value own_value, Value FollowerProgress::* field) {
  std::array<Value, max_member_count> values{own_value};
  std::size_t count = 1;
  for (const FollowerProgress& follower : primary.followers) {
    if (follower.is_voter) values.at(count++) = follower.*field;
  }
  const auto quorum = values.begin() + count / 2;
  std::nth_element(values.begin(), quorum, values.begin() + count, std::greater<>());
  return *quorum;
}

auto* find_by_name(auto& followers, const std::string& name) {
  const auto found = std::ranges::find(followers, name, &FollowerProgress::name);
  return found == followers.end() ? nullptr : &*found;
}

Admission make_admission(std::uint64_t process_id, std::uint64_t disk_epoch, LogIndex index) {
  Admission admission;
  admission.set_process_id(process_id);
  admission.set_disk_epoch(disk_epoch);
  admission.set_index(index);
  return admission;
}

}  // namespace

// Every role

Core::Core(Configuration configuration, ReplicaSet members)
    : configuration_(std::move(configuration)),
      random_(configuration_.process_id),
      members_(std::move(members)) {}

void Core::start(const LocalState& local, HardState hard_state, DiskState disk) {
  hard_state_ = std::move(hard_state);
  disk_ = std::move(disk);
  observe_local_state(local);
  // The hard state may be older than the log, or lost.
  if (local.last_entry.term > get_term()) set_hard_state({local.last_entry.term});
  if (is_recovering()) write_log(LogLevel::info, "recovery_started", "{}", disk_.recovery_reason);
  become_follower();
  set_contact_deadline(local.now + configuration_.election_timeout);
}

void Core::observe_local_state(const LocalState& local) {
  Follower* follower = std::get_if<Follower>(&role_);
  if (follower != nullptr && local.log_generation != local_.log_generation) {
    follower->matched_index = 0;
  }
  local_ = local;
  CHECK(local.durable_index <= local.last_entry.index, "durable_index={} exceeds last_index={}",
        local.durable_index, local.last_entry.index);
  raise_commit_index(local.applied_index);
  // Damage is not remembered after its repair.
  const Duration stall = get_stall();
  stall_history_.record_stall(local.now, stall == Duration::max() ? Duration::zero() : stall);
  advance_role();
}

void Core::advance_role() {
  if (Follower* follower = std::get_if<Follower>(&role_)) advance_follower(*follower);
  if (Primary* primary = std::get_if<Primary>(&role_)) advance_primary(*primary);
}

void Core::raise_commit_index(LogIndex index) {
  commit_index_ = std::max(commit_index_, index);
  CHECK(commit_index_ <= local_.last_entry.index, "commit_index={} exceeds last_index={}",
        commit_index_, local_.last_entry.index);
}

void Core::handle_tick() {
  if (Primary* primary = std::get_if<Primary>(&role_)) return tick_primary(*primary);
  if (local_.now >= campaign_time_) request_pre_votes();
}

MonotonicTime Core::get_tick_deadline() const {
  const Primary* primary = find_primary_role();
  if (primary == nullptr) return campaign_time_;
  return std::min(primary->heartbeat_time, get_quorum_deadline(*primary));
}

Duration Core::draw_duration(Duration maximum) {
  return Duration(random_() % (maximum.count() + 1));
}

void Core::set_hard_state(HardState hard_state) {
  CHECK(hard_state.term > get_term() ||
            (hard_state.term == get_term() && hard_state_.voted_name.empty()),
        "term={} vote='{}' cannot follow term={} vote='{}'", hard_state.term, hard_state.voted_name,
        get_term(), hard_state_.voted_name);
  if (hard_state.term > get_term()) has_refused_outdated_log_ = false;
  hard_state_ = std::move(hard_state);
  is_hard_state_durable_ = false;
}

void Core::handle_hard_state_sync(const HardState& durable) {
  if (durable != hard_state_) return;
  is_hard_state_durable_ = true;
  // The candidate's time starts when the vote can count, so a slow disk cannot prevent an election.
  const Follower* follower = find_follower_role();
  const Candidate* candidate = std::get_if<Candidate>(&role_);
  if (!hard_state_.voted_name.empty() && (follower == nullptr || follower->primary_name.empty()) &&
      (candidate == nullptr || !candidate->has_refusal)) {
    set_contact_deadline(local_.now + configuration_.election_timeout);
  }
  check_campaign();
  advance_role();
}

void Core::set_members(ReplicaSet members, LogIndex index) {
  members_ = std::move(members);
  membership_index_ = index;
  observe_disk_epoch(get_disk_epoch(members_, get_name()));
  if (Primary* primary = std::get_if<Primary>(&role_)) update_followers(*primary);
  advance_role();
}

std::uint64_t Core::get_known_epoch(const std::string& member_name) const {
  const auto* witnessed = std::ranges::find(disk_.witnessed_epochs, compute_checksum(member_name),
                                            &MemberEpoch::name_hash);
  return std::max(get_disk_epoch(members_, member_name),
                  witnessed == disk_.witnessed_epochs.end() ? 0 : witnessed->disk_epoch);
}

void Core::observe_disk_epoch(std::uint64_t epoch) {
  if (epoch == disk_.epoch) disk_.is_trusted_by_operator = false;
  if (epoch <= disk_.epoch) return;
  const std::uint64_t own_epoch = std::exchange(disk_.epoch, epoch);
  if (disk_.is_trusted_by_operator) {
    ++disk_.epoch;
  } else if (!is_recovering()) {
    WAYBILL_PROBE(effects_, "superseded_disk_refused");
    disk_.is_recovering = true;
    disk_.recovery_reason = fmt::format(
        "this disk has epoch {}, and the member has since run on another disk with epoch {}",
        own_epoch, epoch);
    write_log(LogLevel::info, "recovery_started", "{}", disk_.recovery_reason);
  }
}

void Core::end_recovery() {
  disk_.is_recovering = false;
  disk_.marker.Clear();
}

void Core::trust_disk() {
  if (!is_recovering()) return;
  write_log(LogLevel::warning, "disk_trusted", "an operator ended the recovery at index {}",
            local_.last_entry.index);
  disk_.is_trusted_by_operator = true;
  ++disk_.epoch;
  end_recovery();
  if (find_primary_role() != nullptr) append_disk_epoch(get_name(), disk_.epoch);
  if (const Follower* follower = find_follower_role()) send_report(*follower);
}

void Core::observe_term(Term term) {
  if (term <= get_term()) return;
  if (find_primary_role() != nullptr) WAYBILL_PROBE(effects_, "primary_saw_newer_term");
  set_hard_state({term});
  become_follower();
}

void Core::become_follower() {
  role_ = Follower();
  pre_vote_.reset();
  election_jitter_ = draw_duration(configuration_.election_timeout / 24);
  const MonotonicTime campaign_time = campaign_time_;
  set_contact_deadline(local_.now + configuration_.election_timeout);
  contact_deadline_ = local_.now;
  campaign_time_ = std::min(campaign_time_, campaign_time);
}

Duration Core::get_stall() const {
  Duration stall = local_.stall;
  if (const Primary* primary = find_primary_role()) {
    for (const FollowerProgress& follower : primary->followers) {
      if (!follower.is_voter || !is_available(follower)) continue;
      stall = std::max(stall, follower.client_cut - follower.round_trip);
    }
  }
  return stall;
}

Duration Core::get_peak_stall() const { return std::max(stall_history_.get_peak(), local_.stall); }

void Core::handle_discovery(bool is_primary_silent) {
  if (Primary* primary = std::get_if<Primary>(&role_)) record_activity(*primary);
  Follower* follower = std::get_if<Follower>(&role_);
  if (follower != nullptr && is_primary_silent) {
    if (follower->last_complaint_time < local_.now - 2 * configuration_.election_timeout) {
      follower->first_complaint_time = local_.now;
    }
    follower->last_complaint_time = local_.now;
  }
  suspect_primary();
}

// The follower

Follower* Core::find_follower_of(Term term) {
  return term == get_term() ? std::get_if<Follower>(&role_) : nullptr;
}

void Core::handle_heartbeat(const Heartbeat& heartbeat) {
  const Term term{heartbeat.term()};
  observe_term(term);
  if (term == get_term() && std::holds_alternative<Candidate>(role_)) become_follower();
  Follower* follower = find_follower_of(term);
  if (follower == nullptr) return;
  if (follower->primary_name.empty()) {
    const Member* member = find_member(members_, heartbeat.primary_name());
    follower->primary_name = heartbeat.primary_name();
    follower->primary_address = member != nullptr ? member->address() : heartbeat.primary_address();
    write_log(LogLevel::info, "following", "primary={} term={}", follower->primary_name, term);
  }
  const Duration idle_delay = Duration(heartbeat.interval_ns()) - configuration_.heartbeat_interval;
  follower->is_primary_idle = idle_delay > Duration::zero();
  follower->timeout = configuration_.election_timeout + Duration(heartbeat.round_trip_ns());
  set_contact_deadline(local_.now + std::max(idle_delay, {}) + follower->timeout);
  if (heartbeat.admission().process_id() == configuration_.process_id) {
    follower->admission = heartbeat.admission();
  }
  // The log of every primary has each epoch that a member has used, so none is forgotten here.
  if (heartbeat.membership_index() > follower->witnessed_index &&
      heartbeat.members().members_size() <= max_member_count) {
    follower->witnessed_index = heartbeat.membership_index();
    disk_.witnessed_epochs = {};
    std::ranges::transform(
        heartbeat.members().members(), disk_.witnessed_epochs.begin(), [](const Member& member) {
          return MemberEpoch{compute_checksum(member.name()), member.disk_epoch()};
        });
  }
  observe_notice(*follower, heartbeat.notice());
}

void Core::handle_fragment(Term term, LogIndex matched_index, const PrimaryNotice& notice) {
  Follower* follower = find_follower_of(term);
  if (follower == nullptr) return;
  // On a congested link, heartbeats may queue behind the fragments.
  set_contact_deadline(std::max(contact_deadline_, local_.now + follower->timeout));
  follower->matched_index = std::max(follower->matched_index, matched_index);
  observe_notice(*follower, notice);
}

void Core::observe_notice(Follower& follower, const PrimaryNotice& notice) {
  pre_vote_.reset();
  follower.is_primary_alive = true;
  follower.is_primary_ready |= notice.is_ready();
  follower.contact_time = local_.now;
  follower.failure_count = 0;
  follower.round = std::max(follower.round, notice.round());
  if (notice.report_process_id() == configuration_.process_id && !is_recovering()) {
    effects_.lag_sample = {MonotonicTime(Duration(notice.report_time_ns())),
                           HybridTime{notice.hybrid_time()}, notice.commit_index()};
  }
  handle_commit_index(get_term(), notice.commit_index());
}

void Core::handle_commit_index(Term term, LogIndex commit_index) {
  Follower* follower = find_follower_of(term);
  if (follower == nullptr) return;
  follower->primary_commit_index = std::max(follower->primary_commit_index, commit_index);
  advance_follower(*follower);
}

void Core::handle_committed_entry(LogIndex index) {
  if (local_.is_staging || index <= commit_index_) return;
  WAYBILL_PROBE(effects_, "commit_learned_from_damaged_member");
  raise_commit_index(index);
}

void Core::advance_follower(Follower& follower) {
  if (local_.is_staging) return;
  raise_commit_index(std::min(follower.primary_commit_index, follower.matched_index));
  const Admission& admission = follower.admission;
  if (!is_recovering() || admission.index() == 0) return;
  // This member may have voted in this term before it lost its disk.
  if (hard_state_.voted_name.empty()) set_hard_state({get_term(), follower.primary_name});
  if (get_acknowledged_index(follower) < admission.index() ||
      admission.disk_epoch() != disk_.epoch) {
    return;
  }
  WAYBILL_PROBE(effects_, "recovered_from_primary");
  write_log(LogLevel::info, "recovery_finished", "holds the log of {} through index {}",
            follower.primary_name, admission.index());
  end_recovery();
  send_report(follower);
}

LogIndex Core::get_acknowledged_index(const Follower& follower) const {
  if (local_.is_staging || !is_hard_state_durable_) return 0;
  return std::min(follower.matched_index, local_.durable_index);
}

FollowerReport Core::make_report() const {
  FollowerReport report;
  report.set_member_name(get_name());
  report.set_term(to_underlying(get_term()));
  report.set_process_id(configuration_.process_id);
  report.set_time_ns(local_.now.time_since_epoch().count());
  report.set_is_recovering(is_recovering());
  report.set_disk_epoch(disk_.epoch);
  report.set_peak_stall_ns(get_peak_stall().count());
  const Follower* follower = find_follower_role();
  if (follower == nullptr) return report;
  report.set_durable_index(get_acknowledged_index(*follower));
  report.set_round(follower->round);
  if (is_hard_state_durable_) report.set_witnessed_index(follower->witnessed_index);
  if (follower->last_complaint_time >= local_.now - 2 * configuration_.election_timeout) {
    report.set_client_cut_ns(
        (follower->last_complaint_time - follower->first_complaint_time).count());
  }
  return report;
}

void Core::send_report(const Follower& follower) {
  if (follower.primary_name.empty()) return;
  effects_.messages.push_back({follower.primary_name, follower.primary_address, make_report()});
}

// Makes the primary of an idle set prove that it is alive as soon as an active one would have to.
void Core::suspect_primary() {
  const Follower* follower = find_follower_role();
  if (follower == nullptr || !follower->is_primary_idle) return;
  const MonotonicTime deadline =
      std::max(follower->contact_time, local_.now - configuration_.election_timeout / 2) +
      follower->timeout;
  if (contact_deadline_ <= deadline) return;
  set_contact_deadline(deadline);
  send_report(*follower);
}

void Core::handle_primary_failure(Term term, Failure failure) {
  Follower* follower = find_follower_of(term);
  if (follower == nullptr || !follower->is_primary_alive) return;
  if (failure == Failure::connection_closed) {
    // A live primary answers with a heartbeat, and the host of a dead one refuses.
    if (++follower->failure_count <= max_immediate_reports) send_report(*follower);
    return suspect_primary();
  }
  follower->is_primary_alive = false;
  // A primary that has stepped down may have named a successor, which goes first.
  const bool is_dead = failure == Failure::connection_refused;
  if (is_dead) WAYBILL_PROBE(effects_, "refused_connection_started_election");
  const Duration delay = is_dead ? Duration::zero() : configuration_.heartbeat_interval;
  set_contact_deadline(std::min(contact_deadline_, local_.now + delay));
}

// Elections

void Core::set_contact_deadline(MonotonicTime deadline) {
  contact_deadline_ = deadline;
  campaign_time_ = deadline + get_election_delay();
}

// The followers campaign in the order of the member list, so that votes are rarely split. One that
// has recently been stalled goes after both.
Duration Core::get_election_delay() const {
  const Follower* follower = find_follower_role();
  int rank = get_peak_stall() > configuration_.election_timeout ? 2 : 0;
  for (const Member& member : members_.members()) {
    if (member.name() == get_name()) break;
    if (follower == nullptr || member.name() != follower->primary_name) ++rank;
  }
  return rank * (configuration_.election_timeout / 12) + election_jitter_;
}

bool Core::can_campaign() const {
  // A halted member cannot serve, but it may have to pass its log to the others.
  return is_voter(members_, get_name()) && !local_.is_installing &&
         (!local_.is_halted || has_refused_outdated_log_);
}

VoteReply Core::make_vote_reply(Term term, const std::string& candidate_name) const {
  VoteReply reply;
  reply.set_is_new_term(term > get_term());
  reply.set_is_recovering(is_recovering());
  reply.set_process_id(configuration_.process_id);
  reply.set_disk_epoch(disk_.epoch);
  reply.set_candidate_disk_epoch(get_known_epoch(candidate_name));
  *reply.mutable_marker() = disk_.marker;
  reply.set_is_trusted_by_operator(disk_.is_trusted_by_operator);
  return reply;
}

VoteReply Core::handle_vote_request(const VoteRequest& request) {
  VoteReply reply = make_vote_reply(Term{request.term()}, request.candidate_name());
  reply.set_is_granted(grant_vote(request));
  reply.set_term(to_underlying(get_term()));
  return reply;
}

bool Core::grant_vote(const VoteRequest& request) {
  const Term term{request.term()};
  if (!request.is_pre_vote()) observe_term(term);
  if (Primary* primary = std::get_if<Primary>(&role_)) {
    FollowerProgress* candidate = find_by_name(primary->followers, request.candidate_name());
    if (candidate != nullptr) send_heartbeat(*candidate);
    return false;
  }
  const std::string& voted_name = hard_state_.voted_name;
  if (request.is_pre_vote()) {
    suspect_primary();
    const bool is_voting = !voted_name.empty() && !is_hard_state_durable_;
    if (term <= get_term() || local_.now < contact_deadline_ || is_voting) return false;
  } else if (term < get_term() || (!voted_name.empty() && voted_name != request.candidate_name())) {
    return false;
  }
  if (!is_log_current({request.last_index(), Term{request.last_term()}}, local_.last_entry)) {
    if (!std::exchange(has_refused_outdated_log_, true) && request.is_pre_vote()) {
      campaign_time_ = local_.now;
    }
    return false;
  }
  if (request.is_pre_vote()) return true;
  if (voted_name.empty()) set_hard_state({term, request.candidate_name()});
  pre_vote_.reset();
  set_contact_deadline(local_.now + configuration_.election_timeout);
  return true;
}

void Core::request_votes(Term term, bool is_pre_vote) {
  VoteRequest request;
  request.set_candidate_name(get_name());
  request.set_term(to_underlying(term));
  request.set_last_index(local_.last_entry.index);
  request.set_last_term(to_underlying(local_.last_entry.term));
  request.set_is_pre_vote(is_pre_vote);
  for (const Member& member : members_.members()) {
    if (member.name() == get_name() || member.is_learner()) continue;
    effects_.messages.push_back({member.name(), member.address(), request});
  }
}

void Core::request_pre_votes() {
  const Duration timeout = configuration_.election_timeout;
  if (Follower* follower = std::get_if<Follower>(&role_)) follower->is_primary_alive = false;
  // The requests become rarer the longer they fail.
  const Duration elapsed = pre_vote_ ? local_.now - pre_vote_->start_time : Duration::zero();
  campaign_time_ =
      local_.now + std::clamp(elapsed / 4, timeout / 12, timeout) + draw_duration(timeout / 12);
  if (!can_campaign()) campaign_time_ = local_.now + timeout;
  if (!can_campaign() || !is_hard_state_durable_) return;
  if (!pre_vote_) pre_vote_ = {local_.now};
  request_votes(get_successor(get_term()), true);
  check_campaign();
}

void Core::handle_take_over(Term term) {
  if (find_follower_of(term) != nullptr && can_campaign()) become_candidate();
}

void Core::become_candidate() {
  set_hard_state({get_successor(get_term()), get_name()});
  become_follower();
  role_ = Candidate{local_.now};
  set_contact_deadline(local_.now + configuration_.election_timeout);
  // This member's vote is synced while the others sync theirs. It counts only afterwards.
  request_votes(get_term(), false);
}

void Core::handle_vote_reply(const std::string& voter_name, const VoteRequest& request,
                             std::optional<VoteReply> reply) {
  const Term term{request.term()};
  if (reply) observe_term(Term{reply->term()});
  Candidate* candidate = std::get_if<Candidate>(&role_);
  Votes* votes = nullptr;
  if (request.is_pre_vote() && pre_vote_ && term == get_successor(get_term())) {
    votes = &pre_vote_->votes;
  } else if (!request.is_pre_vote() && candidate != nullptr && term == get_term()) {
    votes = &candidate->votes;
  }
  if (votes == nullptr) return;
  votes->erase(voter_name);
  if (reply) {
    observe_disk_epoch(reply->candidate_disk_epoch());
    if (reply->disk_epoch() < get_known_epoch(voter_name)) reply->set_is_recovering(true);
    votes->emplace(voter_name, *reply);
  }
  if (reply && !request.is_pre_vote() && !reply->is_granted() &&
      !std::exchange(candidate->has_refusal, true)) {
    // Candidates that start within a round trip of each other split the vote again.
    set_contact_deadline(local_.now);
    campaign_time_ += draw_duration(3 * (local_.now - candidate->start_time));
  }
  check_campaign();
}

Tally Core::count_votes(Votes votes) const {
  VoteReply& own_vote = votes[get_name()] = make_vote_reply(get_successor(get_term()), get_name());
  own_vote.set_is_granted(true);
  return replication::count_votes(members_, get_name(), local_.last_entry, votes);
}

void Core::check_campaign() {
  if (!is_hard_state_durable_ || local_.is_installing) return;
  if (const Candidate* candidate = std::get_if<Candidate>(&role_)) {
    const Tally tally = count_votes(candidate->votes);
    if (tally.is_won) return become_primary(tally.is_unanimous ? Votes(candidate->votes) : Votes());
  }
  if (!pre_vote_) return;
  const Tally tally = count_votes(pre_vote_->votes);
  pre_vote_->lost_index = tally.lost_index;
  if (tally.lost_index > 0) WAYBILL_PROBE(effects_, "marker_prevented_unanimous_election");
  if (tally.is_won && can_campaign()) become_candidate();
}

std::vector<std::string> Core::list_silent_voters() const {
  std::vector<std::string> names;
  for (const Member& member : members_.members()) {
    if (pre_vote_ && member.name() != get_name() && !member.is_learner() &&
        !pre_vote_->votes.contains(member.name())) {
      names.push_back(member.name());
    }
  }
  return names;
}

// The primary

Primary& Core::get_primary_role() {
  CHECK(find_primary_role() != nullptr, "{} is not the primary of term {}", get_name(), get_term());
  return std::get<Primary>(role_);
}

const FollowerProgress* Core::find_progress(const std::string& member_name) const {
  const Primary* primary = find_primary_role();
  return primary == nullptr ? nullptr : find_by_name(primary->followers, member_name);
}

bool Core::is_available(const FollowerProgress& follower) const {
  return !follower.is_recovering &&
         follower.silent_since > local_.now - configuration_.election_timeout / 2;
}

void Core::become_primary(const Votes& unanimous_votes) {
  CHECK(hard_state_.voted_name == get_name() && local_.last_entry.term < get_term(),
        "{} won term {} with vote='{}' and last_term={}", get_name(), get_term(),
        hard_state_.voted_name, local_.last_entry.term);
  write_log(LogLevel::info, "election_won", "term={} last_index={}", get_term(),
            local_.last_entry.index);
  if (is_recovering()) WAYBILL_PROBE(effects_, "recovered_by_unanimous_election");
  ReplicaSet members = members_;
  set_disk_epoch(members, get_name(), disk_.epoch + (is_recovering() ? 1 : 0));
  for (const auto& [name, vote] : unanimous_votes) {
    const std::uint64_t epoch = std::max(vote.disk_epoch(), get_disk_epoch(members, name));
    set_disk_epoch(members, name, epoch + (vote.is_recovering() ? 1 : 0));
  }
  pre_vote_.reset();
  campaign_time_ = no_deadline;
  Primary& primary = role_.emplace<Primary>();
  primary.first_index = local_.last_entry.index + 1;
  primary.activity_time = primary.heartbeat_time = local_.now;
  append_membership(std::move(members));
  for (FollowerProgress& follower : primary.followers) {
    const auto vote = unanimous_votes.find(follower.name);
    if (vote == unanimous_votes.end()) continue;
    follower.is_witness = !vote->second.is_recovering();
    if (follower.is_witness) continue;
    follower.admission = make_admission(
        vote->second.process_id(), get_disk_epoch(members_, follower.name), primary.first_index);
  }
  tick_primary(primary);
}

void Core::step_down() {
  get_primary_role();
  become_follower();
}

void Core::append_membership(ReplicaSet members) {
  local_.last_entry = {local_.last_entry.index + 1, get_term()};
  effects_.memberships.push_back(members);
  members_ = std::move(members);
  membership_index_ = local_.last_entry.index;
  observe_disk_epoch(get_disk_epoch(members_, get_name()));
  update_followers(get_primary_role());
}

void Core::append_disk_epoch(const std::string& member_name, std::uint64_t epoch) {
  ReplicaSet members = members_;
  set_disk_epoch(members, member_name, epoch);
  append_membership(std::move(members));
}

// A removed member never receives its removal, so its log cannot outrank those of the voters.
void Core::update_followers(Primary& primary) {
  std::erase_if(primary.followers, [this](const FollowerProgress& follower) {
    return find_member(members_, follower.name) == nullptr;
  });
  for (const Member& member : members_.members()) {
    if (member.name() == get_name()) continue;
    FollowerProgress* follower = find_by_name(primary.followers, member.name());
    if (follower == nullptr) {
      follower = &primary.followers.emplace_back(member.name(), member.address());
      primary.heartbeat_time = local_.now;
    }
    follower->is_voter = !member.is_learner();
  }
  primary.fastest_name.clear();
  primary.confirmer_name.clear();
}

void Core::record_activity(Primary& primary) const {
  primary.activity_time = local_.now;
  if (std::exchange(primary.is_idle, false)) primary.heartbeat_time = local_.now;
}

void Core::handle_report(const FollowerReport& report) { record_report(report); }

// Only a reply can start an admission. A request may come from a process that has long ended.
void Core::handle_heartbeat_reply(const FollowerReport& report, MonotonicTime send_time) {
  FollowerProgress* follower = record_report(report);
  if (follower == nullptr) return;
  follower->round_trip = std::min(local_.now - send_time, configuration_.election_timeout);
  if (!follower->is_recovering) return;
  const std::uint64_t epoch =
      std::max(report.disk_epoch(), get_disk_epoch(members_, follower->name));
  const Admission& admission = follower->admission;
  if (admission.process_id() == report.process_id() && admission.disk_epoch() == epoch) return;
  // No earlier process of the member counts from this entry on, so a quorum of witnesses
  // consists of all other voters.
  follower->admission = make_admission(report.process_id(), epoch + 1, local_.last_entry.index + 1);
  follower->is_admission_granted = false;
  append_disk_epoch(report.member_name(), epoch + 1);
}

// Returns null if the report is of no use to this member.
FollowerProgress* Core::record_report(const FollowerReport& report) {
  observe_term(Term{report.term()});
  Primary* primary = std::get_if<Primary>(&role_);
  if (primary == nullptr || Term{report.term()} != get_term()) return nullptr;
  FollowerProgress* follower = find_by_name(primary->followers, report.member_name());
  if (follower == nullptr) return nullptr;
  if (std::exchange(follower->process_id, report.process_id()) != report.process_id()) {
    follower->durable_index = follower->witnessed_index = 0;
  } else if (report.time_ns() < follower->report_time_ns) {
    return nullptr;
  }
  const std::uint64_t epoch = get_disk_epoch(members_, follower->name);
  follower->report_time_ns = report.time_ns();
  follower->is_recovering = report.is_recovering() || report.disk_epoch() < epoch;
  follower->peak_stall = Duration(report.peak_stall_ns());
  follower->client_cut = Duration(report.client_cut_ns());
  follower->silent_since = no_deadline;
  if (follower->client_cut > Duration::zero()) record_activity(*primary);
  // A member that recovers through a unanimous election needs only this primary to do so.
  if (!follower->is_recovering || (follower->admission.index() == primary->first_index &&
                                   follower->admission.process_id() == report.process_id())) {
    follower->unsupportive_since = no_deadline;
  }
  if (follower->is_recovering) {
    follower->is_witness = false;
  } else {
    // trust-disk has chosen this epoch.
    if (report.disk_epoch() > epoch) append_disk_epoch(report.member_name(), report.disk_epoch());
    record_acknowledgements(*primary, *follower, report);
  }
  advance_primary(*primary);
  return follower;
}

void Core::record_acknowledgements(Primary& primary, FollowerProgress& follower,
                                   const FollowerReport& report) {
  const LogIndex index = std::min(report.durable_index(), local_.last_entry.index);
  const std::uint64_t round = std::min(report.round(), primary.round);
  const auto is_behind = [&](const FollowerProgress& other) { return other.durable_index < index; };
  if (follower.is_voter && round > primary.confirmed_round) primary.confirmer_name = follower.name;
  if (follower.is_voter && std::ranges::all_of(primary.followers, is_behind)) {
    primary.fastest_name = primary.confirmer_name = follower.name;
  }
  follower.durable_index = std::max(follower.durable_index, index);
  follower.witnessed_index = std::max({follower.witnessed_index, index, report.witnessed_index()});
  follower.confirmed_round = std::max(follower.confirmed_round, round);
}

bool Core::is_first_entry_witnessed(const Primary& primary) const {
  return local_.durable_index >= primary.first_index &&
         std::ranges::none_of(primary.followers, [&](const FollowerProgress& follower) {
           return follower.is_witness && follower.witnessed_index < primary.first_index;
         });
}

void Core::advance_primary(Primary& primary) {
  if (std::min(local_.applied_index, local_.durable_index) < local_.last_entry.index) {
    record_activity(primary);
  }
  // The first entry assigns this member's disk epoch. While no quorum holds that entry, a later
  // election could assign the same epoch to another disk of this member.
  if (is_recovering() && is_first_entry_witnessed(primary) &&
      find_quorum_value(primary, local_.durable_index, &FollowerProgress::durable_index) >=
          primary.first_index) {
    end_recovery();
  }
  const LogIndex own_index = is_recovering() ? 0 : local_.durable_index;
  const LogIndex index = find_quorum_value(primary, own_index, &FollowerProgress::durable_index);
  // An entry of an earlier term can be replaced even when a majority holds it.
  if (index >= primary.first_index) raise_commit_index(index);
  primary.confirmed_round =
      std::max(primary.confirmed_round,
               find_quorum_value(primary, primary.round, &FollowerProgress::confirmed_round));

  for (FollowerProgress& follower : primary.followers) {
    const LogIndex admission_index = follower.admission.index();
    if (admission_index == 0 || follower.is_admission_granted) continue;
    // A unanimous election compared this log with that of every voter, after its process started.
    follower.is_admission_granted =
        admission_index == primary.first_index
            ? is_first_entry_witnessed(primary)
            : find_quorum_value(primary, own_index, &FollowerProgress::witnessed_index) >=
                  admission_index;
    if (follower.is_admission_granted) send_heartbeat(follower);
  }
}

void Core::start_round() {
  Primary& primary = get_primary_role();
  ++primary.round;
  record_activity(primary);
  advance_primary(primary);
}

void Core::request_confirmation(bool includes_all) {
  Primary& primary = get_primary_role();
  // With a third follower, as during a replacement, a quorum may need two of them.
  includes_all |= primary.confirmer_name.empty() || primary.followers.size() != 2;
  for (FollowerProgress& follower : primary.followers) {
    if (follower.is_voter && (includes_all || follower.name == primary.confirmer_name)) {
      send_heartbeat(follower);
    }
  }
}

PrimaryNotice Core::make_notice(const std::string& member_name) const {
  const FollowerProgress* follower = find_progress(member_name);
  CHECK(follower != nullptr, "{} is no follower of {}", member_name, get_name());
  PrimaryNotice notice;
  // A follower must not serve an entry that reads on this member do not see yet.
  notice.set_commit_index(local_.applied_index);
  notice.set_round(find_primary_role()->round);
  notice.set_is_ready(local_.applied_index >= find_primary_role()->first_index);
  // Every quorum of at most four voters includes this member or that follower.
  if (follower->is_voter && !follower->is_recovering && membership_index_ <= local_.applied_index) {
    notice.set_report_process_id(follower->process_id);
    notice.set_report_time_ns(follower->report_time_ns);
    notice.set_hybrid_time(to_underlying(local_.hybrid_time));
  }
  return notice;
}

Heartbeat Core::make_heartbeat(const std::string& member_name) const {
  Heartbeat heartbeat;
  *heartbeat.mutable_notice() = make_notice(member_name);
  heartbeat.set_primary_name(get_name());
  heartbeat.set_primary_address(find_member(members_, get_name())->address());
  heartbeat.set_term(to_underlying(get_term()));
  heartbeat.set_interval_ns((find_primary_role()->is_idle ? configuration_.idle_heartbeat_interval
                                                          : configuration_.heartbeat_interval)
                                .count());
  heartbeat.set_last_index(local_.last_entry.index);
  const FollowerProgress& follower = *find_progress(member_name);
  if (follower.witnessed_index < membership_index_) {
    *heartbeat.mutable_members() = members_;
    heartbeat.set_membership_index(membership_index_);
  }
  heartbeat.set_round_trip_ns(follower.round_trip.count());
  if (follower.is_recovering && follower.is_admission_granted) {
    *heartbeat.mutable_admission() = follower.admission;
  }
  return heartbeat;
}

void Core::send_heartbeat(FollowerProgress& follower) {
  const MonotonicTime answer_time = local_.now + follower.round_trip;
  follower.silent_since = std::min(follower.silent_since, answer_time);
  follower.unsupportive_since = std::min(follower.unsupportive_since, answer_time);
  effects_.messages.push_back({follower.name, follower.address, make_heartbeat(follower.name)});
}

MonotonicTime Core::get_quorum_deadline(const Primary& primary) const {
  const MonotonicTime since =
      find_quorum_value(primary, no_deadline, &FollowerProgress::unsupportive_since);
  return since == no_deadline ? no_deadline : since + 2 * configuration_.election_timeout;
}

void Core::tick_primary(Primary& primary) {
  if (local_.now >= get_quorum_deadline(primary)) {
    WAYBILL_PROBE(effects_, "primary_lost_quorum");
    write_log(LogLevel::warning, "quorum_lost", "term={}", get_term());
    return become_follower();
  }
  if (local_.now < primary.heartbeat_time) return;
  const Duration idle_interval = configuration_.idle_heartbeat_interval;
  primary.is_idle = local_.now - primary.activity_time > idle_interval &&
                    idle_interval > configuration_.heartbeat_interval;
  primary.heartbeat_time =
      local_.now + (primary.is_idle ? idle_interval : configuration_.heartbeat_interval);
  for (FollowerProgress& follower : primary.followers) send_heartbeat(follower);
  apply_progress_rule(primary);
}

void Core::apply_progress_rule(const Primary& primary) {
  const Duration stall = get_stall();
  if (stall < configuration_.election_timeout) return;
  const bool is_cut_off = stall > local_.stall;
  const FollowerProgress* healthiest = nullptr;
  for (const FollowerProgress& follower : primary.followers) {
    const bool is_reachable = !is_cut_off || follower.client_cut > Duration::zero();
    if (follower.is_voter && is_available(follower) && is_reachable &&
        is_healthier(follower.peak_stall, stall) &&
        (healthiest == nullptr || follower.peak_stall < healthiest->peak_stall)) {
      healthiest = &follower;
    }
  }
  if (healthiest != nullptr) effects_.healthier_name = healthiest->name;
}

}  // namespace waybill::replication
