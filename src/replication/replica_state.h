#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "replication/administration.pb.h"
#include "replication/ballot.h"
#include "replication/election_timeout.h"
#include "replication/log/log.h"
#include "replication/membership.h"
#include "rpc/client.h"
#include "storage/store.h"

namespace waybill::replication {

// A candidate is asking for real votes. A member that only asks for pre-votes is still a follower.
enum class Role : std::uint8_t { follower, candidate, primary };

// What a follower knows about the primary of its current term.
struct PrimaryContact {
  // The entries of the log that is being pulled into equal the primary's through this index.
  LogIndex matched_index = 0;
  LogIndex commit_index = 0;
};

// The state that the parts of one Replica share.
//
// Invariant: applied index <= commit_index <= the log's last index, except inside the swap that
// ends a rebuild.
struct ReplicaState {
  ReplicaState(Runtime& node_runtime, Options replica_options, const rpc::Identity& identity,
               storage::Store& node_store);

  Term get_term() const { return ballot.get_term(); }
  // Opens the log in options.directory/`log_name`, so that it follows the entry `anchor`.
  Task<Result<std::shared_ptr<Log>>> open_log(const std::string& log_name, LogPosition anchor);
  // The log that pulled entries go to.
  Log& get_pull_log() const { return staging_log ? *staging_log : *log; }

  // Raises commit_index, if `index` is higher.
  void advance_commit_index(LogIndex index);
  // Takes note of a commit index that the primary of the current term has sent.
  void observe_primary_commit(LogIndex index);
  // Abandons the pulls in flight and starts again from the last entry of get_pull_log().
  void restart_pulls();
  // Restarts the election timeout after a message from a primary or a candidate. An idle primary's
  // next message follows `idle_delay` later than an active one's would.
  void record_contact(Duration idle_delay = {});
  // Makes the primary of an idle set prove that it is alive as soon as an active one would have to.
  void suspect_primary();
  void forget_primary();

  // Parses a membership entry's payload. Addresses in options.initial_set override the logged ones.
  Result<ReplicaSet> parse_members(const std::string& payload) const;
  // Recomputes `members`. Call after the log or committed_members has changed.
  void refresh_members();
  // Starts a recovery if `disk_epoch`, from some member's log, supersedes this member's disk.
  void observe_disk_epoch(std::uint64_t disk_epoch);

  // Fails with `recovering` while the applied state must not be served.
  Status check_serving() const;
  FindPrimaryReply describe_primary() const;
  // Returns a refusal that tells a ReplicaSetClient which member is primary.
  Error make_refusal(ErrorCode code, std::string_view reason) const;

  Runtime& runtime;
  const Options options;
  const std::string name;
  const std::uint64_t process_id;
  storage::Store& store;
  rpc::Client client;
  Ballot ballot;
  ElectionTimeout election_timeout;
  // Runs after a log's durable index has risen and the marker has recorded it.
  std::function<void()> handle_log_sync;
  // Null until the Replica starts.
  std::shared_ptr<Log> log;
  // During a rebuild, the entries after the checkpoint. They count only once it is installed.
  std::shared_ptr<Log> staging_log;

  // From the last membership entry, committed or not. Decides elections and quorums.
  ReplicaSet members;
  ReplicaSet committed_members;

  bool is_started = false;
  bool is_rebuilding = false;
  // Why the applied state cannot be trusted. Set by Repair.
  std::optional<Error> damage;
  Role role = Role::follower;
  // The primary of the current term while it is believed to be alive, otherwise empty.
  std::string primary_name;
  PrimaryContact contact;
  // The primary counts as failed if nothing more arrives from it by then.
  MonotonicTime contact_deadline{};
  // The time of the last record_contact, and whether its idle_delay was positive.
  MonotonicTime contact_time{};
  bool is_primary_idle = false;
  // Until then, this member campaigns late, because its disk was slow while it was primary.
  MonotonicTime slow_disk_deadline = MonotonicTime::min();
  std::uint64_t pull_session_id = 0;

  LogIndex commit_index = 0;
  LogPosition applied_position;

  // Notified when role, primary_name or the term changes, or contact_deadline comes closer.
  Condition role_changed;
  Condition commit_advanced;
  Condition log_synced;
  // Notified when the log has a new segment or has been replaced.
  Condition log_grown;
  Condition pull_session_ended;
};

}  // namespace waybill::replication
