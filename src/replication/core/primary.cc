// The primary role of Core.
#include <algorithm>
#include <array>

#include "replication/core/core.h"

namespace waybill::replication {
namespace {

// A long round trip is forgotten after this multiple of its length.
constexpr int round_trip_decay_divisor = 8;
// Of two equally fast followers, one loses this many times in a row with a probability of 1/256.
constexpr int max_successor_loss_count = 8;
// In election timeouts: enough for the other members to elect one of themselves.
constexpr int unreachable_timeout_factor = 10;
// Of ReplicaSet.recoveries, which every refusal to a client carries.
constexpr int max_recovery_count = 4;

// Returns the highest value that a majority of the voters has reached. The primary is a voter with
// `own_value`; each voting follower has its `field`.
template <typename Value>
Value find_majority_value(const Primary& primary, Value own_value,
                          Value FollowerProgress::* field) {
  std::array<Value, max_member_count> values{own_value};
  std::size_t count = 1;
  for (const FollowerProgress& follower : primary.followers) {
    if (follower.is_voter) values.at(count++) = follower.*field;
  }
  const auto quorum = values.begin() + count / 2;
  std::nth_element(values.begin(), quorum, values.begin() + count, std::greater<>());
  return *quorum;
}

// As find_majority_value, but the retained voters of a replacement are a quorum too.
template <typename Value>
Value find_quorum_value(const Primary& primary, Value own_value, Value FollowerProgress::* field) {
  std::optional<Value> retained_value;
  if (primary.is_retained) retained_value = own_value;
  for (const FollowerProgress& follower : primary.followers) {
    if (follower.is_retained)
      retained_value = std::min(retained_value.value_or(follower.*field), follower.*field);
  }
  const Value majority_value = find_majority_value(primary, own_value, field);
  return std::max(majority_value, retained_value.value_or(majority_value));
}

// `own_index` is the last entry that the primary has witnessed. While the old member of a
// replacement and its successor both recover, no majority is trusted. The retained voters then
// confirm the term. Neither of the others can be trusted again without the epochs that its process
// has reported.
bool is_admission_witnessed(const Primary& primary, LogIndex own_index, LogIndex admission_index) {
  constexpr auto field = &FollowerProgress::witnessed_index;
  const auto knows_epoch = [&](const FollowerProgress& follower) {
    return !follower.is_voter ||
           std::max(follower.witnessed_index, follower.reported_witnessed_index) >= admission_index;
  };
  return find_majority_value(primary, own_index, field) >= admission_index ||
         (find_quorum_value(primary, own_index, field) >= admission_index &&
          own_index >= admission_index && std::ranges::all_of(primary.followers, knows_epoch));
}

Admission make_admission(std::uint64_t process_id, std::uint64_t disk_epoch, LogIndex index) {
  Admission admission;
  admission.set_process_id(process_id);
  admission.set_disk_epoch(disk_epoch);
  admission.set_index(index);
  return admission;
}

void add_recovery(ReplicaSet& members, Term term, EntryId last_entry) {
  auto& recoveries = *members.mutable_recoveries();
  if (recoveries.size() >= max_recovery_count) {
    // Power cuts must not displace the last accepted loss.
    const bool is_first_lossy = recoveries[0].term() == members.lossy_term();
    recoveries.erase(recoveries.begin() + (is_first_lossy ? 1 : 0));
  }
  Recovery& recovery = *recoveries.Add();
  recovery.set_term(to_underlying(term));
  recovery.set_last_index(last_entry.index);
  recovery.set_last_term(to_underlying(last_entry.term));
}

}  // namespace

Primary& Core::get_primary_role() {
  CHECK(find_primary_role() != nullptr, "{} is not the primary of term {}", get_name(), get_term());
  return std::get<Primary>(role_);
}

const FollowerProgress* Core::find_progress(const std::string& member_name) const {
  const Primary* primary = find_primary_role();
  return primary == nullptr ? nullptr : find_follower(*primary, member_name);
}

bool Core::is_available(const FollowerProgress& follower) const {
  return !follower.is_recovering &&
         follower.silent_since > local_.now - configuration_.election_timeout / 2;
}

void Core::become_primary(const Votes& unanimous_votes, bool is_recovery, const Tally& tally) {
  CHECK(hard_state_.voted_name == get_name() && local_.last_entry.term < get_term(),
        "{} won term {} with vote='{}' and last_term={}", get_name(), get_term(),
        hard_state_.voted_name, local_.last_entry.term);
  write_log(LogLevel::info, "election_won", "term={} last_index={}", get_term(),
            local_.last_entry.index);
  if (is_recovering()) WAYBILL_PROBE(effects_, "recovered_by_unanimous_election");
  ReplicaSet members = members_;
  if (local_.set_id != 0 && tally.is_lossy) members.set_lossy_term(to_underlying(get_term()));
  if (Term{members.logged_closing_term()} != local_.last_entry.term)
    members.set_unlogged_closing_term(to_underlying(local_.last_entry.term));
  members.set_logged_closing_term(to_underlying(get_term()));
  if (is_copy_of_registered_set()) members.set_id(learned_members_.id());
  if (is_recovery) add_recovery(members, get_term(), local_.last_entry);
  // A lost history may have assigned epochs that no voter knows.
  const auto get_next_epoch = [&](std::uint64_t epoch) {
    return std::max(epoch + 1, is_recovery ? to_underlying(get_term()) : 0);
  };
  set_disk_epoch(members, get_name(), is_recovering() ? get_next_epoch(disk_.epoch) : disk_.epoch);
  for (const auto& [name, vote] : unanimous_votes) {
    const std::uint64_t epoch = std::max(vote.disk_epoch(), get_disk_epoch(members, name));
    set_disk_epoch(members, name, vote.is_recovering() ? get_next_epoch(epoch) : epoch);
  }
  pre_vote_.reset();
  campaign_time_ = no_deadline;
  Primary& primary = role_.emplace<Primary>();
  primary.term = get_term();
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
  if (!members.retained_names().empty()) members.set_retained_term(to_underlying(get_term()));
  effects_.memberships.push_back(members);
  logged_members_ = members_ = std::move(members);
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
    FollowerProgress* follower = find_follower(primary, member.name());
    if (follower == nullptr) {
      follower = &primary.followers.emplace_back(member.name(), member.address());
      primary.heartbeat_time = local_.now;
    }
    follower->is_voter = !member.is_learner();
    follower->is_retained = is_retained(members_, member.name());
  }
  primary.is_retained = is_retained(members_, get_name());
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
  // On a congested link, one short round trip is no sign that the next will be short.
  const Duration decay = (local_.now - std::exchange(follower->round_trip_time, local_.now)) /
                         round_trip_decay_divisor;
  follower->round_trip =
      std::max(std::min(local_.now - send_time, 3 * configuration_.election_timeout),
               follower->round_trip - decay);
  if (!follower->is_recovering) return;
  const std::uint64_t epoch =
      std::max(report.disk_epoch(), get_disk_epoch(members_, follower->name));
  const Admission& admission = follower->admission;
  if (admission.process_id() == report.process_id() && admission.disk_epoch() == epoch) return;
  // No earlier process of the member counts from this entry on, so a majority of witnesses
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
  FollowerProgress* follower = find_follower(*primary, report.member_name());
  if (follower == nullptr) return nullptr;
  if (std::exchange(follower->process_id, report.process_id()) != report.process_id()) {
    remember_acknowledgement(*primary, *follower);
    follower->durable_index = follower->witnessed_index = 0;
  } else if (report.time_ns() < follower->report_time_ns) {
    return nullptr;
  }
  const std::uint64_t epoch = get_disk_epoch(members_, follower->name);
  follower->report_time_ns = report.time_ns();
  follower->is_recovering = report.is_recovering() || report.disk_epoch() < epoch;
  follower->reported_witnessed_index = report.witnessed_index();
  follower->peak_stall = Duration(report.peak_stall_ns());
  follower->log_limit_bytes =
      report.has_log_limit_bytes() ? std::optional(report.log_limit_bytes()) : std::nullopt;
  follower->space_shortage = report.space_shortage();
  const Duration client_cut(report.client_cut_ns());
  if (std::exchange(follower->client_cut, client_cut) != client_cut)
    follower->complaint_time = local_.now;
  follower->silent_since = no_deadline;
  // Refused writes resume only after a report of free space.
  if (follower->client_cut > Duration::zero() || follower->log_limit_bytes == 0 ||
      follower->space_shortage != 0) {
    record_activity(*primary);
  }
  record_stream_state(*follower, report);
  if (follower->is_disconnected) {
    // It has already been of no help for longer than the quorum's timeout.
    follower->unsupportive_since = local_.now - 2 * configuration_.election_timeout;
    // A member that recovers through a unanimous election needs only this primary to do so.
  } else if (!follower->is_recovering ||
             (follower->admission.index() == primary->first_index &&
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
  if (follower->client_cut > Duration::zero()) apply_progress_rule(*primary);
  return follower;
}

// Heartbeats use this member's own connections, so they succeed while its port is blocked. A silent
// stream alone may be a slow link or disk. It takes a failed connection, or routers' complaints
// while no request at all arrives, to show that this member is unreachable.
void Core::record_stream_state(FollowerProgress& follower, const FollowerReport& report) const {
  const Duration timeout = configuration_.election_timeout;
  const Duration silence = Duration(report.stream_silence_ns()) - follower.round_trip;
  follower.is_stream_silent = silence >= timeout;
  follower.is_disconnected = follower.is_stream_silent &&
                             ((report.is_stream_disconnected() && silence >= 2 * timeout) ||
                              (is_cut_off() && local_.now - local_.request_time >= 2 * timeout));
}

void Core::record_failed_transfer(const std::string& member_name) {
  FollowerProgress* follower = find_follower(get_primary_role(), member_name);
  if (follower != nullptr) follower->transfer_failure_time = local_.now;
}

void Core::set_successor(std::string member_name) {
  Primary& primary = std::get<Primary>(role_);
  primary.successor_name = std::move(member_name);
  primary.successor_loss_count = 0;
  primary.heartbeat_time = local_.now;
}

void Core::remember_acknowledgement(const Primary& primary, const FollowerProgress& follower) {
  const LogIndex index = std::min(follower.durable_index, commit_index_);
  if (index >= primary.first_index) acknowledged_entries_[follower.name] = {index, primary.term};
}

void Core::record_acknowledgements(Primary& primary, FollowerProgress& follower,
                                   const FollowerReport& report) {
  const LogIndex index = std::min(report.durable_index(), local_.last_entry.index);
  const std::uint64_t round = std::min(report.round(), primary.round);
  const auto is_behind = [&](const FollowerProgress& other) {
    return !other.is_voter || other.durable_index < index;
  };
  if (follower.is_voter && round > primary.confirmed_round) primary.confirmer_name = follower.name;
  const bool is_first = follower.is_voter && std::ranges::all_of(primary.followers, is_behind);
  const bool is_rival = !primary.successor_name.empty() && follower.name != primary.successor_name;
  if (is_rival && index > follower.durable_index) {
    primary.successor_loss_count =
        is_first ? std::min(primary.successor_loss_count + 1, max_successor_loss_count) : 0;
  }
  if (is_first && (!is_rival || primary.successor_loss_count == max_successor_loss_count)) {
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
      find_majority_value(primary, local_.durable_index, &FollowerProgress::durable_index) >=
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
            : is_admission_witnessed(primary, own_index, admission_index);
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
  includes_all |= primary.confirmer_name.empty() || !primary.has_two_voting_followers();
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
  // Every majority of at most four voters includes this member or that follower.
  const bool intersects_quorums =
      follower->is_voter && (members_.retained_names().empty() || follower->is_retained ||
                             find_primary_role()->is_retained);
  if (intersects_quorums && !follower->is_recovering && membership_index_ <= local_.applied_index) {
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
  heartbeat.set_successor_name(find_primary_role()->successor_name);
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
    if (std::ranges::any_of(primary.followers, &FollowerProgress::is_disconnected)) {
      WAYBILL_PROBE(effects_, "unreachable_primary_stepped_down");
      write_log(LogLevel::warning, "primary_unreachable",
                "the followers answer heartbeats, but cannot connect to this member");
      unreachable_until_ =
          local_.now + unreachable_timeout_factor * configuration_.election_timeout;
    }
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
  // A follower that cannot pull has no stall of its own.
  const auto get_rank = [](const FollowerProgress& follower) {
    return std::tuple(follower.is_stream_silent, follower.transfer_failure_time,
                      follower.peak_stall);
  };
  const FollowerProgress* healthiest = nullptr;
  for (const FollowerProgress& follower : primary.followers) {
    const bool is_reachable = !is_cut_off() || follower.client_cut > Duration::zero();
    if (follower.is_voter && is_available(follower) && is_reachable &&
        is_healthier(follower.peak_stall, stall) &&
        (healthiest == nullptr || get_rank(follower) < get_rank(*healthiest))) {
      healthiest = &follower;
    }
  }
  if (healthiest != nullptr) effects_.healthier_name = healthiest->name;
}

}  // namespace waybill::replication
