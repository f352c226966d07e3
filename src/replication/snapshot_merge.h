#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replication/administration.pb.h"
#include "replication/member_context.h"
#include "rpc/client.h"

namespace waybill::replication {

// Stages a whole state from peers that are each damaged. The peers hold a snapshot of one time,
// which is identical on all of them, and each key is read from a peer that can read it.
class SnapshotMerge {
 public:
  SnapshotMerge(MemberContext& context, rpc::Client& client, std::vector<rpc::Peer> sources)
      : context_(context), client_(client), sources_(std::move(sources)) {}

  // Fills the Store's staging directory, and returns the state's position. Fails with `corruption`
  // at a key that no source can read. Requires the primary among the sources.
  Task<Result<LogPosition>> stage_state();

 private:
  Task<Status> choose_time();
  // Starts, renews or with zero ends the hold. Returns the sources that have accepted that.
  Task<std::vector<rpc::Peer>> hold_snapshots(Duration duration);
  Task<Status> copy_entries();
  Task<Result<ScanSnapshotReply>> scan_any_source(std::string begin);
  Status check_position(const ScanSnapshotReply& reply);

  MemberContext& context_;
  rpc::Client& client_;
  std::vector<rpc::Peer> sources_;
  // Selects the source. It changes only after a failure.
  std::size_t failure_count_ = 0;
  HybridTime time_{};
  MonotonicTime renewal_time_{};
  // From the first reply on.
  std::optional<LogPosition> position_;
};

}  // namespace waybill::replication
