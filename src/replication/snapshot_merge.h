#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replication/administration.pb.h"
#include "replication/applier.h"
#include "rpc/client.h"

namespace waybill::replication {

struct DamagedPeer {
  rpc::Peer peer;
  MemberStatus status;
};

// Stages a whole state from the snapshots of damaged peers and from this member's damaged Store.
// The state is that of the newest snapshot. A key range that is unreadable there is read from an
// older one, and this member's log supplies the changes between the two.
class SnapshotMerge {
 public:
  // Requires a paused `applier`, and `peers` that have applied at least as much.
  SnapshotMerge(MemberContext& context, LogSet& logs, Applier& applier, rpc::Client& client,
                std::vector<DamagedPeer> peers)
      : context_(context),
        logs_(logs),
        applier_(applier),
        client_(client),
        peers_(std::move(peers)) {}

  // True if this member's Store is a source. An entry that fails on undamaged files may mean that
  // their content is wrong.
  static bool can_read_own_store(const MemberContext& context) {
    return context.is_started && context.store.find_damage() != nullptr;
  }

  // Fills the Store's staging directory, and returns the state's position. Fails with `corruption`
  // at a key that no source can read.
  Task<Result<LogPosition>> stage_state();

 private:
  struct Hold {
    rpc::Peer peer;
    HybridTime time{};
  };
  struct Source {
    // Absent for this member's Store.
    std::optional<Hold> hold;
    LogPosition position;
  };
  // All keys from a request's `begin` to `resume_key`, or without one to the end.
  struct Chunk {
    std::vector<storage::KeyValue> entries;
    std::optional<std::string> resume_key;
  };

  Task<> choose_holds();
  Task<std::optional<HybridTime>> find_future_time();
  // Starts, renews or with zero ends the holds. Returns those that the peers have accepted.
  Task<std::vector<Hold>> send_holds(Duration duration);
  Task<> renew_holds();
  Task<Status> find_sources();
  Task<Result<LogPosition>> wait_for_position(const Hold& hold);
  Task<Status> copy_entries();
  Task<Result<Chunk>> read_any_source(std::string begin);
  Task<Result<Chunk>> read_and_replay(Source source, std::string begin);
  Task<Result<Chunk>> read_chunk(const Source& source, std::string begin);
  Task<Result<ScanSnapshotReply>> scan_peer(const Hold& hold, storage::KeyRange range);
  std::uint64_t get_batch_bytes() const;

  MemberContext& context_;
  LogSet& logs_;
  Applier& applier_;
  rpc::Client& client_;
  std::vector<DamagedPeer> peers_;
  std::vector<Hold> holds_;
  // In the order in which they are tried.
  std::vector<Source> sources_;
  // The highest of the sources' positions.
  LogPosition position_;
};

}  // namespace waybill::replication
