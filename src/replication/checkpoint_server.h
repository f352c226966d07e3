#pragma once

#include <map>
#include <optional>

#include "replication/log/log_set.h"
#include "replication/member_context.h"
#include "replication/protocol.h"

namespace waybill::replication {

// Creates checkpoints of the Store for members that rebuild, and serves their files in chunks. It
// keeps one checkpoint per member. Any role serves, because a Store holds only committed entries.
class CheckpointServer {
 public:
  CheckpointServer(MemberContext& context, const LogSet& logs);

  Task<Result<CheckpointManifest>> create_checkpoint(const CheckpointRequest& request);
  Task<Result<ChunkReply>> read_chunk(const ChunkRequest& request);
  CheckpointUpdateReply update_checkpoint(const CheckpointUpdate& request);

  // The log must keep the entries after this index, because a rebuilding member has yet to pull
  // them.
  LogIndex get_pinned_index() const;

 private:
  struct Session {
    std::string member_name;
    // Nullopt during the creation.
    std::optional<Result<storage::Checkpoint>> checkpoint;
    std::optional<LogIndex> pinned_index;
    MonotonicTime last_use_time{};
    bool needs_files = true;
    // The member no longer needs this many of the first files.
    std::size_t copied_file_count = 0;
  };

  bool is_affordable(LogIndex pinned_index) const;
  // Returns false if the session has expired instead.
  Task<bool> wait_for_change(const Session& session);
  Task<Status> remove_files_after_use(Session& session);
  void end_session(std::uint64_t checkpoint_id);
  Task<> run_session(std::uint64_t checkpoint_id);

  MemberContext& context_;
  const LogSet& logs_;
  std::map<std::uint64_t, Session> sessions_;
  Condition sessions_changed_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
