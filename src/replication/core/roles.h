#pragma once

#include <algorithm>
#include <string>
#include <variant>
#include <vector>

#include "replication/core/election.h"

// What a member knows only in one role of one term.
namespace waybill::replication {

struct Follower {
  // Empty until the term's primary has sent a heartbeat.
  std::string primary_name;
  std::string primary_address;
  // From the last heartbeat.
  std::string successor_name;
  // From a message of the primary until a timeout or a failed connection.
  bool is_primary_alive = false;
  // The primary has announced long pauses between heartbeats.
  bool is_primary_idle = false;
  MonotonicTime contact_time;
  // The election timeout plus the round trip to the primary.
  Duration timeout{};
  // Failed calls to the primary since contact_time.
  int failure_count = 0;
  MonotonicTime heartbeat_time;
  // See FollowerReport.
  Duration stream_silence{};
  bool is_stream_disconnected = false;
  // The log that is being pulled into equals the primary's through this index.
  LogIndex matched_index = 0;
  LogIndex primary_commit_index = 0;
  bool is_primary_ready = false;
  // The primary's term, from is_primary_ready on. The member's own rises before this role ends.
  Term ready_term{};
  std::uint64_t round = 0;
  LogIndex witnessed_index = 0;
  Admission admission;
  // The first and the last of the current series of clients' complaints about the primary.
  MonotonicTime first_complaint_time;
  MonotonicTime last_complaint_time = MonotonicTime::min();
};

// A member that asks for real votes. One that only asks for pre-votes keeps its role.
struct Candidate {
  MonotonicTime start_time;
  // Its term is from Core::choose_recovery_term.
  bool is_recovery = false;
  Votes votes;
  bool has_refusal = false;
};

// What a primary knows about one other member.
struct FollowerProgress {
  std::string name;
  std::string address;
  bool is_voter = false;
  // See ReplicaSet::retained_names.
  bool is_retained = false;
  // Its disk counted in this term's unanimous election, so it must witness the first entry
  // before any member ends its recovery.
  bool is_witness = false;
  // The last disk epoch that this term has assigned to the member.
  Admission admission;
  bool is_admission_granted = false;

  // From the newest report.
  std::uint64_t process_id = 0;
  std::int64_t report_time_ns = 0;
  bool is_recovering = true;
  // As witnessed_index, but also while the member is recovering. Only its memory then holds the
  // epochs, and its marker does from the end of that recovery.
  LogIndex reported_witnessed_index = 0;
  Duration peak_stall{};
  std::optional<std::uint64_t> log_limit_bytes;
  std::uint32_t space_shortage = 0;
  Duration client_cut{};
  // When client_cut last changed.
  MonotonicTime complaint_time;
  // FollowerReport::stream_silence_ns exceeds the election timeout and the round trip.
  bool is_stream_silent = false;
  // It answers heartbeats, but cannot connect to this member, and so helps no commit.
  bool is_disconnected = false;
  // When a hand-over to it last failed.
  MonotonicTime transfer_failure_time = MonotonicTime::min();
  // The longest round trip of the recent heartbeats, which decays from round_trip_time on.
  Duration round_trip{};
  MonotonicTime round_trip_time;
  // These do not advance while the member is recovering.
  LogIndex durable_index = 0;
  // Its log or its marker holds the disk epochs of the entries through this index.
  LogIndex witnessed_index = 0;
  std::uint64_t confirmed_round = 0;

  // When the answer was expected to the first heartbeat since its last report, and to the first
  // since its last report that counted toward a quorum.
  MonotonicTime silent_since = no_deadline;
  MonotonicTime unsupportive_since = no_deadline;
};

struct Primary {
  // With a third, as during a replacement, a quorum may need two of them.
  bool has_two_voting_followers() const {
    return std::ranges::count_if(followers, &FollowerProgress::is_voter) == 2;
  }

  Term term{};
  LogIndex first_index = 0;
  // See ReplicaSet::retained_names.
  bool is_retained = false;
  std::vector<FollowerProgress> followers;
  // The voters that were last the first to acknowledge an entry, and to answer a quorum exchange.
  // Empty if unknown.
  std::string fastest_name;
  std::string confirmer_name;
  // See Core::set_successor. Empty if there is none.
  std::string successor_name;
  // The consecutive acknowledgements in which another voter was ahead of the successor.
  int successor_loss_count = 0;
  // Quorum exchanges are numbered. Invariant: confirmed_round <= round.
  std::uint64_t round = 0;
  std::uint64_t confirmed_round = 0;
  MonotonicTime activity_time;
  bool is_idle = false;
  MonotonicTime heartbeat_time;
};

// Returns null if `primary` has no follower called `name`.
auto* find_follower(auto& primary, const std::string& name) {
  const auto found = std::ranges::find(primary.followers, name, &FollowerProgress::name);
  return found == primary.followers.end() ? nullptr : &*found;
}

using Role = std::variant<Follower, Candidate, Primary>;

}  // namespace waybill::replication
