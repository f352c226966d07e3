#pragma once

#include <optional>
#include <string>

#include "replication/control/consensus.h"
#include "replication/discarded_entries.h"
#include "replication/rebuild.h"
#include "replication/shipping/fragment_compression.h"

namespace waybill::replication {

// A follower's end of the stream from one term's primary. Destroy it when the term changes.
//
// A session keeps pull_window pulls open. A pull is sent again once the entries that it brought are
// durable, so one message acknowledges a fragment and permits another. No timeout ends a session:
// only a failed connection, a gap or another pull log does, and the next one continues after the
// last byte received.
class EntryReceiver {
 public:
  EntryReceiver(MemberContext& context, Consensus& consensus, LogSet& logs, Rebuild& rebuild,
                DiscardedEntries& discarded_entries, rpc::Peer primary);

  void handle_heartbeat(const Heartbeat& heartbeat);

 private:
  // The first bytes of a record that arrives in slices.
  struct PartialRecord {
    LogIndex index = 0;
    std::string bytes;
  };

  Task<> run_sessions();
  Task<> record_empty_log();
  // Must succeed before the first pull, which may truncate the log or start a rebuild.
  Task<Status> preserve_given_up_entries();
  Task<> run_pulls(TaskGroup& session_tasks, bool is_first);
  bool is_session_current() const;
  void end_session();
  // The pull log's entries through this index must equal the primary's.
  LogIndex get_committed_index() const;
  void stop_diverged_member(LogIndex index);
  PullRequest make_request(bool starts_session);
  // Each returns the last index at which the log now equals the primary's, or nullopt if the
  // fragment does not continue the log.
  std::optional<LogIndex> accept_fragment(PullReply& reply);
  std::optional<LogIndex> append_records(LogIndex previous_index, std::string records);
  Task<> wait_for_sync(LogIndex index);

  MemberContext& context_;
  Consensus& consensus_;
  LogSet& logs_;
  Rebuild& rebuild_;
  DiscardedEntries& discarded_entries_;
  rpc::Peer primary_;
  Term term_;
  // Each session has its own connection, so nothing of an earlier one is queued or running on it.
  std::optional<rpc::Client> client_;
  std::uint64_t session_id_ = 0;
  std::uint64_t log_generation_ = 0;
  bool is_session_open_ = false;
  PartialRecord partial_;
  FragmentDecompressor decompressor_;
  // Since the last heartbeat.
  bool has_received_fragment_ = false;
  // From a failed pull until the next heartbeat.
  bool has_failed_ = false;
  Condition heartbeat_arrived_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
