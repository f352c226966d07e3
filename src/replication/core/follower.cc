// The follower role of Core.
#include <algorithm>

#include "base/bytes.h"
#include "replication/core/core.h"

namespace waybill::replication {
namespace {

// A killed process may reset the stream, the control connection and one from its accept queue
// before its port refuses a connection.
constexpr int max_immediate_reports = 4;

}  // namespace

Follower* Core::find_follower_of(Term term) {
  return term == get_term() ? std::get_if<Follower>(&role_) : nullptr;
}

void Core::handle_heartbeat(const Heartbeat& heartbeat) {
  if (is_retired_ || is_stopped_) return;
  const Term term{heartbeat.term()};
  observe_term(term);
  if (term == get_term() && std::holds_alternative<Candidate>(role_)) become_follower();
  Follower* follower = find_follower_of(term);
  if (follower == nullptr) return;
  unreachable_until_ = MonotonicTime::min();
  measure_stream_silence(*follower, heartbeat);
  if (follower->primary_name.empty()) {
    const Member* member = find_member(members_, heartbeat.primary_name());
    follower->primary_name = heartbeat.primary_name();
    follower->primary_address = member != nullptr ? member->address() : heartbeat.primary_address();
    write_log(LogLevel::info, "following", "primary={} term={}", follower->primary_name, term);
  }
  const Duration idle_delay = Duration(heartbeat.interval_ns()) - configuration_.heartbeat_interval;
  follower->successor_name = heartbeat.successor_name();
  follower->is_primary_idle = idle_delay > Duration::zero();
  follower->timeout = configuration_.election_timeout + Duration(heartbeat.round_trip_ns());
  set_contact_deadline(local_.now + std::max(idle_delay, {}) + follower->timeout);
  if (heartbeat.admission().process_id() == configuration_.process_id) {
    follower->admission = heartbeat.admission();
  }
  // The set serves without that membership, so a recovery has given it up.
  if (heartbeat.notice().is_ready() && heartbeat.has_members() &&
      heartbeat.members().version() < learned_members_.version()) {
    learned_members_.Clear();
    select_members();
  }
  // The log of every primary has each epoch that a member has used, so none is forgotten here.
  if (heartbeat.membership_index() > follower->witnessed_index &&
      heartbeat.members().members_size() - count_non_voting_members(heartbeat.members()) <=
          max_member_count) {
    follower->witnessed_index = heartbeat.membership_index();
    disk_.witnessed_epochs = {};
    auto next = disk_.witnessed_epochs.begin();
    for (const Member& member : heartbeat.members().members()) {
      if (!member.is_non_voting()) *next++ = {compute_checksum(member.name()), member.disk_epoch()};
    }
  }
  observe_notice(*follower, heartbeat.notice());
}

// Only the time in which heartbeats do arrive counts, so that neither a partition nor a congested
// link does. Pulls that wait for this member's disk are not open.
void Core::measure_stream_silence(Follower& follower, const Heartbeat& heartbeat) const {
  const MonotonicTime previous_time = std::exchange(follower.heartbeat_time, local_.now);
  if (follower.primary_name.empty() || follower.matched_index >= heartbeat.last_index() ||
      get_acknowledged_index(follower) < follower.matched_index) {
    return;
  }
  follower.stream_silence +=
      std::min(local_.now - previous_time, configuration_.heartbeat_interval);
}

void Core::handle_fragment(Term term, LogIndex matched_index, const PrimaryNotice& notice) {
  Follower* follower = find_follower_of(term);
  if (follower == nullptr) return;
  // On a congested link, heartbeats may queue behind the fragments.
  set_contact_deadline(std::max(contact_deadline_, local_.now + follower->timeout));
  follower->matched_index = std::max(follower->matched_index, matched_index);
  follower->stream_silence = {};
  follower->is_stream_disconnected = false;
  observe_notice(*follower, notice);
}

void Core::observe_notice(Follower& follower, const PrimaryNotice& notice) {
  pre_vote_.reset();
  follower.is_primary_alive = true;
  follower.is_primary_ready |= notice.is_ready();
  if (notice.is_ready()) follower.ready_term = get_term();
  follower.contact_time = local_.now;
  follower.failure_count = 0;
  follower.round = std::max(follower.round, notice.round());
  if (notice.report_process_id() == configuration_.process_id && !is_recovering() &&
      !may_have_diverged()) {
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
  if (local_.log_limit_bytes) report.set_log_limit_bytes(*local_.log_limit_bytes);
  report.set_space_shortage(local_.space_shortage);
  const Follower* follower = find_follower_role();
  if (follower == nullptr) return report;
  report.set_durable_index(get_acknowledged_index(*follower));
  report.set_round(follower->round);
  report.set_stream_silence_ns(follower->stream_silence.count());
  report.set_is_stream_disconnected(follower->is_stream_disconnected);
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

void Core::handle_stream_state(Term term, bool is_connected) {
  Follower* follower = find_follower_of(term);
  if (follower == nullptr) return;
  follower->is_stream_disconnected = !is_connected;
  if (is_connected) follower->stream_silence = {};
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

}  // namespace waybill::replication
