// Core's part in elections, as a voter and as a candidate.
#include <algorithm>
#include <limits>

#include "replication/core/core.h"

namespace waybill::replication {

void Core::set_contact_deadline(MonotonicTime deadline) {
  contact_deadline_ = deadline;
  campaign_time_ = deadline + get_election_delay();
}

// The primary's successor campaigns first, and the others in the order of the member list, so that
// votes are rarely split. One that has recently been stalled goes after both.
Duration Core::get_election_delay() const {
  const Follower* follower = find_follower_role();
  int rank = get_peak_stall() > configuration_.election_timeout ? 2 : 0;
  const std::string& primary_name = follower != nullptr ? follower->primary_name : "";
  const std::string& successor_name = follower != nullptr ? follower->successor_name : "";
  bool is_before = successor_name != get_name();
  for (const Member& member : members_.members()) {
    is_before &= member.name() != get_name();
    if (member.name() == primary_name || member.name() == get_name() || member.is_non_voting())
      continue;
    if (is_before || member.name() == successor_name) ++rank;
  }
  return rank * (configuration_.election_timeout / 12) + election_jitter_;
}

// Release b21c06d gave a set no identifier. Every later one logs it in the first entry of a term.
bool Core::predates_set_id() const { return members_.id() == 0 && local_.last_entry.index > 0; }

bool Core::is_copy_of_registered_set() const {
  constexpr auto get_name = &Member::name;
  return predates_set_id() && learned_members_.id() != 0 &&
         std::ranges::equal(members_.members(), learned_members_.members(), {}, get_name, get_name);
}

bool Core::can_campaign() const {
  if (local_.awaits_registry && is_recovering() && (local_.set_id != 0 || predates_set_id()))
    return false;
  if (is_retired_ || is_stopped_ || local_.now < unreachable_until_) return false;
  // A halted member cannot serve, but it may have to pass its log to the others.
  return is_voter(members_, get_name()) && !local_.is_installing &&
         (!local_.is_halted || has_refused_outdated_log_);
}

VoteReply Core::make_vote_reply(Term term, const std::string& candidate_name) const {
  VoteReply reply;
  reply.set_is_new_term(term > get_term());
  reply.set_is_recovering(is_recovering());
  reply.set_last_index(local_.last_entry.index);
  reply.set_last_term(to_underlying(local_.last_entry.term));
  reply.set_last_time(to_underlying(local_.last_entry_time));
  reply.set_commit_index(
      std::max(commit_index_, std::min(disk_.inherited_commit_index, local_.last_entry.index)));
  reply.set_process_id(configuration_.process_id);
  reply.set_disk_epoch(disk_.epoch);
  reply.set_candidate_disk_epoch(get_known_epoch(candidate_name));
  *reply.mutable_marker() = disk_.marker;
  reply.mutable_loss_bound()->set_index(local_.loss_bound.index);
  reply.mutable_loss_bound()->set_term(to_underlying(local_.loss_bound.term));
  reply.mutable_tail_bound()->set_index(local_.tail_bound.index);
  reply.mutable_tail_bound()->set_term(to_underlying(local_.tail_bound.term));
  *reply.mutable_commit_evidence() = get_commit_evidence();
  reply.set_is_trusted_by_operator(disk_.is_trusted_by_operator);
  return reply;
}

VoteReply Core::handle_vote_request(const VoteRequest& request) {
  if (is_expelled(request.candidate_name(), request.members())) {
    VoteReply refusal;
    *refusal.mutable_newer_members() = members_;
    return refusal;
  }
  unreachable_until_ = MonotonicTime::min();
  // A member with an empty disk may never campaign, and so learn its last epoch only here.
  const std::uint64_t epoch = get_disk_epoch(request.members(), get_name());
  if (disk_.is_trusted_by_operator && epoch > disk_.epoch) observe_disk_epoch(epoch);
  VoteReply reply = make_vote_reply(Term{request.term()}, request.candidate_name());
  reply.set_is_candidate_unreachable(
      pre_vote_ && local_.now - pre_vote_->start_time >= get_unreachable_duration() &&
      std::ranges::count(list_silent_voters(), request.candidate_name()) > 0);
  const ReplicaSet* newer_members = find_newer_members(request);
  if (newer_members != nullptr) *reply.mutable_newer_members() = *newer_members;
  reply.set_is_granted(grant_vote(request));
  reply.set_term(to_underlying(get_term()));
  return reply;
}

// Returns null unless this member knows a committed membership that the candidate does not.
const ReplicaSet* Core::find_newer_members(const VoteRequest& request) const {
  const auto is_newer = [&](const ReplicaSet& known) {
    if (request.has_members()) {
      return known.id() == request.members().id() && known.version() > request.members().version();
    }
    return known.version() > 0 && request.last_index() > 0 &&
           find_member(known, request.candidate_name()) == nullptr;
  };
  // A log that the candidate's outranks may be of a history that was given up.
  if (membership_index_ <= commit_index_ && is_newer(logged_members_) &&
      logged_members_.version() >= members_.version() &&
      !is_log_current({request.last_index(), Term{request.last_term()}}, local_.last_entry)) {
    return &logged_members_;
  }
  return is_newer(learned_members_) ? &learned_members_ : nullptr;
}

// A removed member's log lists it for ever. Its comparison with the voters' logs reveals that only
// while their disks are current.
bool Core::accepts_members(const VoteRequest& request) const {
  const ReplicaSet& members = request.members();
  if (request.has_members() ? members.id() == 0 : request.last_index() == 0) return true;
  if (find_newer_members(request) != nullptr) return false;
  if (local_.awaits_registry && is_recovering()) return false;
  // An empty member has only its configured list. That is the newer one if it lacks the candidate,
  // and names a member of which the candidate has never heard.
  if (!configuration_.is_configured_list_current || local_.last_entry.index > 0 ||
      !request.has_members() || !records_removals(members) ||
      find_member(logged_members_, request.candidate_name()) != nullptr) {
    return true;
  }
  return std::ranges::all_of(logged_members_.members(), [&](const Member& member) {
    return find_member(members, member.name()) != nullptr || is_removed(members, member.name());
  });
}

bool Core::grant_vote(const VoteRequest& request) {
  if (is_retired_ || is_stopped_) return false;
  const Term term{request.term()};
  if (!request.is_pre_vote()) observe_term(term);
  if (Primary* primary = std::get_if<Primary>(&role_)) {
    FollowerProgress* candidate = find_follower(*primary, request.candidate_name());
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
  if (!accepts_members(request)) return false;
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
  *request.mutable_members() = members_;
  request.mutable_members()->set_id(local_.set_id);
  for (const Member& member : members_.members()) {
    if (member.name() == get_name() || member.is_learner()) continue;
    effects_.messages.push_back({member.name(), member.address(), request});
  }
}

void Core::request_pre_votes() {
  const Duration timeout = configuration_.election_timeout;
  Follower* follower = std::get_if<Follower>(&role_);
  if (follower != nullptr && std::exchange(follower->is_primary_alive, false)) {
    write_log(LogLevel::info, "primary_silent", "primary={} silence_ms={} timeout_ms={}",
              follower->primary_name, to_milliseconds(local_.now - follower->contact_time),
              to_milliseconds(follower->timeout));
  }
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
  if (find_follower_of(term) != nullptr && can_campaign()) become_candidate(false);
}

void Core::become_candidate(bool is_recovery) {
  set_hard_state({is_recovery ? choose_recovery_term() : get_successor(get_term()), get_name()});
  become_follower();
  role_ = Candidate{local_.now, is_recovery};
  set_contact_deadline(local_.now + configuration_.election_timeout);
  // This member's vote is synced while the others sync theirs. It counts only afterwards.
  request_votes(get_term(), false);
}

void Core::handle_vote_reply(const std::string& voter_name, const VoteRequest& request,
                             std::optional<VoteReply> reply) {
  const Term term{request.term()};
  if (reply) observe_term(Term{reply->term()});
  if (reply && reply->has_newer_members()) learn_members(reply->newer_members());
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
  ReplicaSet members = members_;
  members.set_id(local_.set_id);
  if (is_copy_of_registered_set()) {
    // A quorum has acknowledged the entry with the identifier, as the lost markers would show.
    for (auto& [name, vote] : votes) {
      vote.mutable_marker()->set_entry_index(local_.last_entry.index + 1);
      vote.mutable_marker()->set_entry_term(to_underlying(local_.last_entry.term));
    }
  }
  for (auto& [name, vote] : votes) {
    const auto acknowledged = acknowledged_entries_.find(name);
    if (acknowledged == acknowledged_entries_.end() ||
        is_log_current({vote.last_index(), Term{vote.last_term()}}, acknowledged->second)) {
      continue;
    }
    // The disk is old, and nothing bounds what its member has acknowledged since.
    vote.mutable_loss_bound()->set_term(std::numeric_limits<std::uint64_t>::max());
  }
  const auto [index, term] = local_.last_entry;
  return replication::count_votes(members, get_name(), {index, term, local_.last_entry_time},
                                  votes);
}

void Core::check_campaign() {
  if (!is_hard_state_durable_ || local_.is_installing) return;
  // Members without any entry form a set with a new identifier, which has no earlier history.
  const auto needs_recovery_term = [this](const Tally& tally) {
    return tally.may_lose_entries && local_.last_entry.index > 0;
  };
  if (const Candidate* candidate = std::get_if<Candidate>(&role_)) {
    const Tally tally = count_votes(candidate->votes);
    if (tally.is_won && (candidate->is_recovery || !needs_recovery_term(tally))) {
      return become_primary(tally.is_unanimous ? Votes(candidate->votes) : Votes(),
                            candidate->is_recovery, tally);
    }
  }
  if (!pre_vote_) return;
  const Tally tally = count_votes(pre_vote_->votes);
  pre_vote_->tally = tally;
  if (tally.lost_index > 0) WAYBILL_PROBE(effects_, "marker_prevented_unanimous_election");
  if (!tally.lost_member_names.empty()) WAYBILL_PROBE(effects_, "lost_quorum_awaits_consent");
  if (tally.lacks_witnessed_entry) WAYBILL_PROBE(effects_, "witnessed_entry_awaits_consent");
  if (tally.is_won && can_campaign()) become_candidate(needs_recovery_term(tally));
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

}  // namespace waybill::replication
