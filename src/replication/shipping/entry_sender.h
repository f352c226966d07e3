#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "replication/control/consensus.h"
#include "replication/shipping/fragment_compression.h"
#include "replication/shipping/group_commit.h"
#include "replication/shipping/record_runs.h"
#include "rpc/shared_reply.h"

namespace waybill::replication {

// The primary's end of one follower's stream. Each pull permits one fragment, and waits without a
// timeout until there is one. Fragments continue one another, and nothing is sent twice unless the
// follower starts a new session. A caller that suspends holds a shared pointer to it.
//
// A non-voting member gets only committed entries, so its log is evidence of commits after a
// reboot.
class EntrySender {
 public:
  EntrySender(MemberContext& context, Consensus& consensus, std::shared_ptr<Log> log,
              const GroupCommit& group_commit, RecordRuns& runs, std::string follower_name);

  Task<Result<rpc::SharedReply<PullReply>>> serve_pull(const PullRequest& request);
  // Call after GroupCommit has released entries.
  void wake_pull();
  // Call after the commit index may have risen.
  void observe_commit() {
    if (is_non_voting_) wake_pull();
  }
  // Fails the waiting pulls with `error`. The log and the GroupCommit are not used afterwards.
  void close(Error error);

 private:
  struct Session {
    std::uint64_t process_id = 0;
    std::uint64_t id = 0;

    bool operator==(const Session&) const = default;
  };

  Status join_session(const PullRequest& request);
  Status check_session(Session session) const;
  // Returns the last entry through `index` that the follower may receive.
  LogIndex limit_index(LogIndex index) const;
  bool has_released_entries() const;
  bool is_reply_due() const;
  Task<> read_entries();
  void add_slice(rpc::SharedReply<PullReply>& reply);
  // Returns null unless entries_ is empty and runs_ continues from sent_entry_, which must be set.
  const RecordRuns::Run* find_next_run() const;
  void add_run(rpc::SharedField& field, const RecordRuns::Run& run);
  void add_encoded_runs(rpc::SharedField& field);
  // Takes one fragment's entries from entries_.
  RecordRuns::Run encode_run();
  void compress_records(rpc::SharedReply<PullReply>& reply);
  rpc::SharedReply<PullReply> build_reply();

  MemberContext& context_;
  Consensus& consensus_;
  std::shared_ptr<Log> log_;
  const GroupCommit& group_commit_;
  RecordRuns& runs_;
  std::string follower_name_;
  bool is_non_voting_ = false;
  std::optional<Error> closing_error_;

  Session session_;
  // The follower learns where the stream starts, or that it cannot, even without entries.
  bool is_position_due_ = false;
  // The last entry that has been sent whole. Nullopt if the log cannot supply the next.
  std::optional<EntryId> sent_entry_;
  // The sent part of the next record.
  std::uint64_t sent_record_bytes_ = 0;
  // The entries after sent_entry_ that have been read.
  std::deque<EntryPointer> entries_;
  bool is_reading_ = false;
  // Between the last acknowledged fragment and its pull, on the network alone.
  Duration round_trip_{};
  FragmentCompressor compressor_;
  Condition reply_due_;
};

}  // namespace waybill::replication
