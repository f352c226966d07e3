#pragma once

#include <optional>

#include "replication/freshness.h"
#include "replication/protocol.h"
#include "replication/rebuild.h"

namespace waybill::replication {

// Pulls the log of one term's primary. Destroy it when the term changes.
//
// A session keeps pull_window pulls waiting at the primary, whose replies continue one another. A
// pull is sent again once the entries that it brought are durable, so one message acknowledges a
// batch and asks for the next. Any failure or gap starts a new session from the end of the log.
class Follower {
 public:
  Follower(ReplicaState& state, Freshness& freshness, Rebuild& rebuild, rpc::Peer primary);

  // The primary is alive but receives no pulls: ends the back-off after a failure.
  void handle_announcement() { announced_.notify_all(); }

 private:
  Task<> run_sessions();
  Task<> run_pulls(TaskGroup& session_tasks, std::uint64_t session_id, bool is_first);
  Task<> wait_for_sync();
  Task<> run_recoveries();
  Task<> run_recovery();

  PullRequest make_request(bool starts_session) const;
  void record_heartbeat(const PullReply& reply);
  // Returns false if the reply does not continue the log.
  bool append_records(const PullReply& reply);
  void handle_pull_error(const Error& error);
  LogIndex get_acknowledged_index() const;

  ReplicaState& state_;
  Freshness& freshness_;
  Rebuild& rebuild_;
  rpc::Peer primary_;
  // The session ends if no reply has arrived by then.
  MonotonicTime reply_deadline_{};
  int unanswered_session_count_ = 0;
  bool has_failed_ = false;
  // The greatest values in any reply.
  std::uint64_t round_ = 0;
  std::optional<std::int64_t> primary_send_time_ns_;
  Condition announced_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
