// The state that a member has in every role: its term, commit index and disk epoch.
#include "replication/core/core.h"

#include <algorithm>

#include "base/bytes.h"
#include "replication/core/commit_evidence.h"

namespace waybill::replication {
namespace {

// In election timeouts: how long no request may reach a primary of which routers complain, until
// its stall is unlimited.
constexpr int max_request_silence_factor = 4;
constexpr Duration::rep max_counted_caller_count = 20;

}  // namespace

Core::Core(Configuration configuration, ReplicaSet members)
    : configuration_(std::move(configuration)),
      random_(configuration_.process_id),
      logged_members_(members),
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
  // An unlimited stall, such as damage, is not remembered after its end.
  const Duration stall = get_stall();
  peak_stall_.record_sample(local.now, stall == Duration::max() ? Duration::zero() : stall);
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

// The terms of a lost history are unknown, but there is less than one election per microsecond, so
// the time exceeds them. The hybrid time brings the voters' clocks. If all clocks are behind, the
// step still exceeds the terms of ordinary elections, and the random part separates two recoveries.
Term Core::choose_recovery_term() {
  const Duration time = std::max<Duration>(local_.wall_time.time_since_epoch(),
                                           std::chrono::seconds(get_seconds(local_.hybrid_time)));
  const std::uint64_t minimum_term =
      std::max(to_underlying(get_term()), commit_evidence_.term()) + min_recovery_term_step;
  return Term{std::max<std::uint64_t>(time / 1us, minimum_term) +
              random_() % min_recovery_term_step};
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
  logged_members_ = std::move(members);
  membership_index_ = index;
  select_members();
  observe_disk_epoch(get_disk_epoch(logged_members_, get_name()));
  if (Primary* primary = std::get_if<Primary>(&role_)) update_followers(*primary);
  advance_role();
}

void Core::learn_members(const ReplicaSet& members) {
  const bool is_known =
      members.id() == learned_members_.id() && members.version() <= learned_members_.version();
  if (is_known || members.id() == 0 || find_primary_role() != nullptr) return;
  learned_members_ = members;
  const std::uint64_t version = members_.version();
  select_members();
  if (members_.version() == version) return;
  // The votes so far were requested from other members.
  if (std::holds_alternative<Candidate>(role_)) become_follower();
  pre_vote_.reset();
  if (!has_been_removed()) return;
  WAYBILL_PROBE(effects_, "member_learned_its_removal");
  write_log(LogLevel::warning, "member_removed", "membership version {} does not list {}",
            members.version(), get_name());
  effects_.removal = members;
}

void Core::handle_expulsion(const ReplicaSet& members) {
  if (members.id() != local_.set_id || get_generation(members) <= get_generation(members_) ||
      find_member(members, get_name()) != nullptr) {
    return;
  }
  if (find_primary_role() != nullptr) step_down();
  learn_members(members);
}

void Core::observe_commit_evidence(const CommitEvidence& evidence) {
  merge_evidence(commit_evidence_, evidence);
}

// A follower that is behind knows more than its log holds.
CommitEvidence Core::get_commit_evidence() const {
  CommitEvidence evidence = commit_evidence_;
  const Follower* follower = find_follower_role();
  if (follower == nullptr || follower->ready_term == Term{}) return evidence;
  CommitEvidence announced;
  announced.set_set_id(local_.set_id);
  announced.set_term(to_underlying(follower->ready_term));
  announced.set_index(follower->primary_commit_index);
  merge_evidence(evidence, announced);
  return evidence;
}

void Core::select_members() {
  const bool is_outdated = learned_members_.id() == local_.set_id &&
                           learned_members_.version() > logged_members_.version();
  members_ = is_outdated && find_primary_role() == nullptr
                 ? merge_members(logged_members_, learned_members_)
                 : logged_members_;
}

bool Core::has_been_removed() const {
  if (is_retired_) return true;
  return members_.version() > logged_members_.version() &&
         find_member(logged_members_, get_name()) != nullptr &&
         find_member(members_, get_name()) == nullptr;
}

bool Core::is_expelled(const std::string& sender_name, const ReplicaSet& members) const {
  return get_generation(members) < get_generation(members_) &&
         find_member(members_, sender_name) == nullptr;
}

bool Core::may_have_diverged() const {
  const Follower* follower = find_follower_role();
  return follower != nullptr && !follower->primary_name.empty() &&
         follows_recovery(local_.last_entry.term, get_term());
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
  write_log(LogLevel::warning, "disk_trusted", "an operator trusts the log through index {}",
            local_.last_entry.index);
  disk_.is_trusted_by_operator = true;
  // As the term does, this exceeds every epoch that the member has forgotten.
  disk_.epoch = std::max(disk_.epoch + 1, to_underlying(get_term()));
  end_recovery();
  if (find_primary_role() != nullptr) append_disk_epoch(get_name(), disk_.epoch);
  if (const Follower* follower = find_follower_role()) send_report(*follower);
}

void Core::retire() {
  is_retired_ = true;
  become_follower();
}

void Core::stop() {
  is_stopped_ = true;
  become_follower();
}

void Core::adopt_disk_state(DiskState disk) {
  CHECK(is_recovering() && find_primary_role() == nullptr, "{} cannot adopt a marker in term {}",
        get_name(), get_term());
  if (disk.epoch < disk_.epoch) return;
  disk_ = std::move(disk);
  // As after a restart, the member has no admission and has witnessed only what the marker names.
  become_follower();
  if (is_recovering()) return;
  WAYBILL_PROBE(effects_, "recovered_by_withdrawn_marker");
  write_log(LogLevel::info, "recovery_finished",
            "the disk holds all that its deposited marker names");
}

void Core::observe_term(Term term) {
  if (term <= get_term()) return;
  if (find_primary_role() != nullptr) WAYBILL_PROBE(effects_, "primary_saw_newer_term");
  set_hard_state({term});
  become_follower();
}

void Core::become_follower() {
  if (const Primary* primary = find_primary_role()) {
    for (const FollowerProgress& follower : primary->followers)
      remember_acknowledgement(*primary, follower);
  }
  commit_evidence_ = get_commit_evidence();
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
  const Primary* primary = find_primary_role();
  if (primary == nullptr) return stall;
  // The absence of requests confirms a complaint. While others arrive, its client may have lost
  // only a few packets, and gets the time for a further retransmission. The more callers an
  // election would disturb, the longer it gets.
  const Duration timeout = configuration_.election_timeout;
  for (const FollowerProgress& follower : primary->followers) {
    const Duration cut = follower.client_cut - follower.round_trip;
    if (follower.is_voter && is_available(follower) && cut > Duration::zero()) {
      const Duration request_silence = follower.complaint_time - local_.request_time;
      // A primary that serves nobody must not wait for twice the stalls that its followers
      // remember. It would remember that wait, and so double it for the next primary.
      if (std::min(cut + timeout, request_silence) >= max_request_silence_factor * timeout) {
        return Duration::max();
      }
      const bool is_confirmed = request_silence >= timeout;
      const Duration allowance =
          timeout / 2 * std::clamp<Duration::rep>(local_.caller_count, 1, max_counted_caller_count);
      stall = std::max(stall, is_confirmed ? cut + timeout : cut - allowance);
    }
  }
  return stall;
}

Duration Core::get_peak_stall() const { return std::max(peak_stall_.get_value(), local_.stall); }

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

}  // namespace waybill::replication
