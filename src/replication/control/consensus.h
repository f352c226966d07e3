#pragma once

#include <map>
#include <string>
#include <type_traits>

#include "replication/control/hard_state_file.h"
#include "replication/control/loss_bound.h"
#include "replication/control/restart_marker.h"
#include "replication/core/core.h"
#include "replication/log/log_set.h"
#include "replication/member_context.h"
#include "replication/protocol.h"
#include "rpc/client.h"

namespace waybill::replication {

// Runs the Core: supplies its clock and timer, stores its hard state and marker, and carries its
// messages on connections that no entries use.
class Consensus {
 public:
  // Each runs inside a step, and may start another.
  class Listener {
   public:
    // Sets is_installing, is_halted and stall.
    virtual void complete_local_state(LocalState& local) const = 0;
    // The term, the role or the followed primary has changed.
    virtual void handle_role_change() = 0;
    // A heartbeat has arrived from the followed primary.
    virtual void handle_heartbeat(const Heartbeat& heartbeat) = 0;
    virtual void handle_lag_sample(const LagSample& sample) = 0;
    // These follow only steps of a primary.
    virtual void append_membership(const ReplicaSet& members) = 0;
    virtual void handle_progress() = 0;
    virtual void handle_healthier_follower(const std::string& member_name) = 0;

   protected:
    ~Listener() = default;
  };

  Consensus(MemberContext& context, const rpc::Identity& identity, LogSet& logs,
            Listener& listener);

  // Requires the active log and the applied position. Steps may follow its success.
  Task<Status> start();

  const Core& get_core() const { return core_; }
  // Calls `input` with the Core, carries out the effects, and returns the result of `input`.
  template <typename Input>
  auto run_step(const Input& input) {
    core_.observe_local_state(observe_local_state());
    if constexpr (std::is_void_v<std::invoke_result_t<Input, Core&>>) {
      input(core_);
      execute_effects();
    } else {
      auto result = input(core_);
      execute_effects();
      return result;
    }
  }
  // A step without an input, for a change of the local state.
  void run_step() {
    run_step([](Core& /*core*/) {});
  }

  FollowerReport handle_heartbeat(const Heartbeat& heartbeat);
  // Fails unless this member is the primary of the sender.
  Status handle_report(const FollowerReport& report);
  Task<Result<VoteReply>> handle_vote_request(const VoteRequest& request);
  // Durably ends this disk's part in the set `set_id`. Refused while the member knows a primary.
  Task<Status> retire(std::uint64_t set_id);
  // Succeeds if `time` is durable here before this member has voted in a term after `term`.
  Task<Status> store_reserved_time(Term term, HybridTime time);
  // Advances the hybrid clock to the stored time. Call it before a vote or a term's first entry.
  void observe_reserved_time() {
    context_.runtime.get_hybrid_clock().observe_time(hard_state_file_.get_reserved_time());
  }
  // Reports a failed call to the primary of `term`.
  void handle_primary_error(Term term, const Error& error);

  // Call after a membership entry has been appended or removed, or the committed one has changed.
  void refresh_members();
  // Takes the payload of an applied membership entry.
  Status set_committed_members(std::string_view payload);
  const ReplicaSet& get_committed_members() const { return committed_members_; }
  // The committed identifier of the set that this disk belongs to, or zero.
  std::uint64_t get_set_id() const {
    return committed_members_.id() != 0 ? committed_members_.id() : logged_set_id_;
  }

  bool is_primary() const { return core_.find_primary_role() != nullptr; }
  // A primary names itself to clients only while it serves.
  bool is_serving_primary() const { return is_serving_primary_; }
  void set_serving_primary(bool is_serving);
  // The primary of the current term while it is believed to be alive, otherwise empty.
  const std::string& get_primary_name() const { return published_.alive_primary_name; }
  FindPrimaryReply describe_primary() const;
  // Returns a refusal that tells a ReplicaSetClient which member is primary.
  Error make_refusal(ErrorCode code, std::string_view reason) const;
  // Fails with `recovering` while the applied state must not be served.
  Status check_serving() const;

  // Makes the withdrawn `records` this member's marker, and validates the disk as a restart would.
  // No effect unless the member is recovering.
  Task<> adopt_marker(std::string_view records);
  RestartMarker& get_marker() { return marker_; }
  LossBound& get_loss_bound() { return loss_bound_; }
  MonotonicTime get_reply_deadline() const;
  rpc::Client& get_control_client() { return client_; }
  // Makes `client` refuse the members of a set with another identifier, and use reverse streams.
  void bind_client(rpc::Client& client) const;

  // Notified when the term, the role or get_primary_name changes.
  Condition& get_role_condition() { return role_changed_; }
  // Notified when the membership of describe_primary may have changed.
  Condition& get_members_condition() { return members_changed_; }
  Condition& get_commit_condition() { return commit_advanced_; }
  // Notified after each step of a primary, and at the end of that role.
  Condition& get_progress_condition() { return progress_changed_; }
  Task<> wait_for_hard_state_sync();

 private:
  // The Core's state as of the last effects.
  struct Published {
    Term term{};
    bool is_primary = false;
    std::string followed_name;
    std::string alive_primary_name;
    LogIndex commit_index = 0;
  };

  LocalState observe_local_state() const;
  Result<ReplicaSet> parse_members(std::string_view payload) const;
  void execute_effects();
  void publish_role();
  Task<> send_message(rpc::Peer peer, Heartbeat heartbeat);
  Task<> send_message(rpc::Peer peer, FollowerReport report);
  Task<> send_message(rpc::Peer peer, VoteRequest request);
  Task<> offer_reverse_streams(rpc::Peer voter);
  Task<> run_ticks();
  Task<> run_hard_state_writes();

  MemberContext& context_;
  LogSet& logs_;
  Listener& listener_;
  ReplicaSet committed_members_;
  // Found in the log at the start, when the store may not have been written back that far.
  std::uint64_t logged_set_id_ = 0;
  Core core_;
  HardStateFile hard_state_file_;
  RestartMarker marker_;
  LossBound loss_bound_{context_, "loss-bound"};
  // From RecoveredLog::last_tail_entry.
  LossBound tail_bound_{context_, "tail-bound"};
  rpc::Client client_;
  Published published_;
  bool is_serving_primary_ = false;
  // Also before the Core has started.
  bool is_retired_ = false;
  MonotonicTime start_time_;
  // Until when offer_reverse_streams runs, by voter.
  std::map<rpc::Peer, MonotonicTime> offer_deadlines_;
  MonotonicTime tick_deadline_ = no_deadline;
  Condition tick_due_;
  Condition hard_state_changed_;
  Condition hard_state_synced_;
  Condition role_changed_;
  Condition members_changed_;
  Condition commit_advanced_;
  Condition progress_changed_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
