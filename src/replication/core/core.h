#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/split_mix.h"
#include "replication/core/progress_rule.h"
#include "replication/core/recent_extreme.h"
#include "replication/core/roles.h"

namespace waybill::replication {

// One member's part in elections, commits, read confirmations and recoveries, as a state machine
// without I/O, clocks or coroutines. A step is: observe_local_state, any inputs, take_effects.
// Messages may be lost, delayed, duplicated or reordered.
//
// Invariants:
// 1. The hard state and commit_index never decrease.
// 2. commit_index <= the last index of the log.
// 3. A recovering member counts toward no quorum, and its vote only in a unanimous election.
// 4. A member ends a recovery only when every other trusted voter has witnessed its new disk
//    epoch, in the log or in the restart marker.
// 5. No timeout affects safety, and none invalidates a reply that is on its way.
// 6. An election that may lose entries has a term above those of every history that it gives up,
//    although no voter may know them.
class Core {
 public:
  struct Configuration {
    std::string name;
    // Random. Also seeds the election delays.
    std::uint64_t process_id = 0;
    Duration election_timeout{};
    Duration heartbeat_interval{};
    Duration idle_heartbeat_interval{};
    // The configured list is updated after a replacement, as the config service's is.
    bool is_configured_list_current = false;
  };

  Core(Configuration configuration, ReplicaSet members);
  // `hard_state` is durable. Before this, only the getters may be called.
  void start(const LocalState& local, HardState hard_state, DiskState disk);

  void observe_local_state(const LocalState& local);
  Effects take_effects() { return std::exchange(effects_, {}); }

  // Acts on the deadlines that have passed. No other input starts a campaign by itself.
  void handle_tick();
  MonotonicTime get_tick_deadline() const;

  // Inputs from the member's disk and from its operator.
  void handle_hard_state_sync(const HardState& durable);
  // `members` is the log's last membership, committed or not. `index` is zero if it was trimmed.
  void set_members(ReplicaSet members, LogIndex index);
  // `members` is committed, and from outside this member's log. Until the log reaches its version,
  // it decides elections.
  void learn_members(const ReplicaSet& members);
  // `evidence` is from another node. A candidate that it shows to be outdated needs trust-disk.
  void observe_commit_evidence(const CommitEvidence& evidence);
  // The first step of trust-disk. The new hard state must be durable before the second.
  void start_recovery_term() { observe_term(choose_recovery_term()); }
  void trust_disk();
  // From now on, the member neither campaigns, votes nor follows a primary.
  void retire();
  // As retire, but only for the rest of this process, whose marker must no longer change.
  void stop();
  // `disk` is from a marker that this recovering member has withdrawn. Ignored if its epoch is
  // superseded.
  void adopt_disk_state(DiskState disk);

  // A member of `members` has refused this one's heartbeat. Ends its part in the set if
  // force-members has removed it.
  void handle_expulsion(const ReplicaSet& members);

  // Inputs from other members. A granted real vote must not be sent before is_hard_state_durable.
  VoteReply handle_vote_request(const VoteRequest& request);
  // `reply` is nullopt if the call failed.
  void handle_vote_reply(const std::string& voter_name, const VoteRequest& request,
                         std::optional<VoteReply> reply);
  void handle_take_over(Term term);
  // Each of these ignores a message of an earlier term.
  void handle_heartbeat(const Heartbeat& heartbeat);
  void handle_heartbeat_reply(const FollowerReport& report, MonotonicTime send_time);
  void handle_report(const FollowerReport& report);
  void observe_term(Term term);

  // A client has asked who is primary, because a call is late. With `is_primary_silent`, the
  // primary has long answered that client nothing at all.
  void handle_discovery(bool is_primary_silent);

  // Inputs for a follower of `term`; ignored by any other member.
  enum class Failure : std::uint8_t { connection_closed, connection_refused, not_primary };
  void handle_primary_failure(Term term, Failure failure);
  // A pull has failed with its connection, or has been answered without a fragment.
  void handle_stream_state(Term term, bool is_connected);
  // A fragment has arrived, and the pull log now equals the primary's through `matched_index`.
  void handle_fragment(Term term, LogIndex matched_index, const PrimaryNotice& notice);
  void handle_commit_index(Term term, LogIndex commit_index);
  // Another member has applied the entry that the active log holds at `index`. For any role.
  void handle_committed_entry(LogIndex index);
  FollowerReport make_report() const;

  // These require the primary role.
  void step_down();
  // Makes this follower the likely winner of the next election: it campaigns first, and gets every
  // batch at once unless it is slower than the other, so that its log is the longest.
  void set_successor(std::string member_name);
  // The progress rule then prefers the other follower.
  void record_failed_transfer(const std::string& member_name);
  // Starts the next quorum exchange, which every later notice carries.
  void start_round();
  // Sends a heartbeat to the follower that is likely to answer first, or to all.
  void request_confirmation(bool includes_all);
  // These also require `member_name` to be another member.
  Heartbeat make_heartbeat(const std::string& member_name) const;
  PrimaryNotice make_notice(const std::string& member_name) const;

  const std::string& get_name() const { return configuration_.name; }
  Term get_term() const { return hard_state_.term; }
  const HardState& get_hard_state() const { return hard_state_; }
  bool is_hard_state_durable() const { return is_hard_state_durable_; }
  const DiskState& get_disk_state() const { return disk_; }
  bool is_recovering() const { return disk_.is_recovering; }
  const ReplicaSet& get_members() const { return members_; }
  // The log lists this member, but a newer committed membership does not. Or it is retired.
  bool has_been_removed() const;
  // force-members has removed the sender, whose membership is `members`. With another such member
  // it is a quorum of a history of its own, whose terms must not affect this one.
  bool is_expelled(const std::string& sender_name, const ReplicaSet& members) const;
  bool is_retired() const { return is_retired_; }
  bool is_stopped() const { return is_stopped_; }
  // The followed primary's history began with a recovery, and this log has none of its entries yet.
  // The applied state may then belong to a history that was given up.
  bool may_have_diverged() const;
  LogIndex get_commit_index() const { return commit_index_; }
  // Each returns null in another role.
  const Follower* find_follower_role() const { return std::get_if<Follower>(&role_); }
  const Primary* find_primary_role() const { return std::get_if<Primary>(&role_); }
  // Returns null unless this member is primary and `member_name` is another member.
  const FollowerProgress* find_progress(const std::string& member_name) const;
  // True if `follower` is not recovering and answers heartbeats.
  bool is_available(const FollowerProgress& follower) const;
  // The local stall, or for a primary the time that clients have not reached it, if that is longer.
  // Duration::max() once no client at all has reached it for several election timeouts.
  Duration get_stall() const;
  // Whether get_stall is the time that clients have not reached this primary.
  bool is_cut_off() const { return get_stall() > local_.stall; }
  // The voters that have not answered the current campaign.
  std::vector<std::string> list_silent_voters() const;
  // How long a running voter must be silent in a campaign to count as unreachable.
  Duration get_unreachable_duration() const { return 5 * configuration_.election_timeout; }
  // Of the current requests for pre-votes.
  Tally get_tally() const { return pre_vote_ ? pre_vote_->tally : Tally(); }

 private:
  // Requests for pre-votes are repeated until they succeed or a primary appears.
  struct PreVote {
    MonotonicTime start_time;
    Votes votes;
    Tally tally;
  };

  template <typename... Arguments>
  void write_log(LogLevel level, std::string_view event, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
    effects_.log_records.push_back(
        {level, event, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }
  Duration draw_duration(Duration maximum);
  Term choose_recovery_term();
  void set_hard_state(HardState hard_state);
  void select_members();
  CommitEvidence get_commit_evidence() const;
  std::uint64_t get_known_epoch(const std::string& member_name) const;
  void observe_disk_epoch(std::uint64_t epoch);
  void end_recovery();
  void advance_role();
  void raise_commit_index(LogIndex index);
  void become_follower();

  Follower* find_follower_of(Term term);
  void advance_follower(Follower& follower);
  void observe_notice(Follower& follower, const PrimaryNotice& notice);
  void measure_stream_silence(Follower& follower, const Heartbeat& heartbeat) const;
  void suspect_primary();
  void send_report(const Follower& follower);
  LogIndex get_acknowledged_index(const Follower& follower) const;
  Duration get_peak_stall() const;

  void set_contact_deadline(MonotonicTime deadline);
  Duration get_election_delay() const;
  bool predates_set_id() const;
  // The disks are from before an upgrade in which these members got the registered identifier.
  bool is_copy_of_registered_set() const;
  bool can_campaign() const;
  const ReplicaSet* find_newer_members(const VoteRequest& request) const;
  bool accepts_members(const VoteRequest& request) const;
  bool grant_vote(const VoteRequest& request);
  VoteReply make_vote_reply(Term term, const std::string& candidate_name) const;
  Tally count_votes(Votes votes) const;
  void request_votes(Term term, bool is_pre_vote);
  void request_pre_votes();
  void become_candidate(bool is_recovery);
  void check_campaign();

  Primary& get_primary_role();
  void become_primary(const Votes& unanimous_votes, bool is_recovery, const Tally& tally);
  void append_membership(ReplicaSet members);
  void append_disk_epoch(const std::string& member_name, std::uint64_t epoch);
  void update_followers(Primary& primary);
  void record_activity(Primary& primary) const;
  FollowerProgress* record_report(const FollowerReport& report);
  void record_stream_state(FollowerProgress& follower, const FollowerReport& report) const;
  void record_acknowledgements(Primary& primary, FollowerProgress& follower,
                               const FollowerReport& report);
  void remember_acknowledgement(const Primary& primary, const FollowerProgress& follower);
  void advance_primary(Primary& primary);
  bool is_first_entry_witnessed(const Primary& primary) const;
  MonotonicTime get_quorum_deadline(const Primary& primary) const;
  void send_heartbeat(FollowerProgress& follower);
  void tick_primary(Primary& primary);
  void apply_progress_rule(const Primary& primary);

  Configuration configuration_;
  SplitMix64 random_;
  LocalState local_;
  HardState hard_state_;
  bool is_hard_state_durable_ = true;
  DiskState disk_;
  // The log's last membership, or without one the configured list.
  ReplicaSet logged_members_;
  // The newest argument of learn_members. It may belong to another set of this name.
  ReplicaSet learned_members_;
  // The newer of those two. Decides elections and quorums.
  ReplicaSet members_;
  LogIndex membership_index_ = 0;
  LogIndex commit_index_ = 0;
  CommitEvidence commit_evidence_;
  // The last committed entry that each member acknowledged while this process was its primary.
  std::map<std::string, EntryId> acknowledged_entries_;
  Role role_;
  RecentExtreme<std::greater<>> peak_stall_{Duration::zero()};

  // Until then, a primary or the candidate that has this member's vote counts as alive.
  MonotonicTime contact_deadline_;
  // The next request for pre-votes.
  MonotonicTime campaign_time_ = no_deadline;
  // After its followers could not connect to it, this member would win again with the longest log.
  // It does not campaign until then, or until a peer's request arrives.
  MonotonicTime unreachable_until_ = MonotonicTime::min();
  Duration election_jitter_{};
  std::optional<PreVote> pre_vote_;
  // In this term, a candidate's log was shorter than this member's.
  bool has_refused_outdated_log_ = false;
  bool is_retired_ = false;
  bool is_stopped_ = false;

  Effects effects_;
};

}  // namespace waybill::replication
