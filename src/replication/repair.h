#pragma once

#include <optional>
#include <string>

#include "replication/rebuild.h"

namespace waybill::replication {

// Reacts to a damaged Store or a halted Applier: a member that is not primary copies an undamaged
// peer's checkpoint. Without such a peer it merges the intact parts of all members, and keeps its
// files unless that gives a whole state. The progress rule makes a damaged primary hand over.
class Repair {
 public:
  Repair(MemberContext& context, Consensus& consensus, LogSet& logs, Applier& applier,
         Rebuild& rebuild);

  // Calls Applier::load_state, after replacing a Store that is too damaged for that. Call it before
  // the log is opened, because that discards a log that does not continue the Store.
  Task<Status> load_store();
  void start();
  // The settings may name only replaced members. So a member that is starting, and refuses
  // heartbeats and votes, learns its peers from them.
  void observe_primary(rpc::Peer primary) { observed_primary_ = std::move(primary); }
  void observe_members(const ReplicaSet& members);
  // Call after each step of a primary. A member that has just been added may get an intact copy.
  void expire_last_copy();

 private:
  struct Source {
    rpc::Peer peer;
    MemberStatus status;
  };
  struct Sources {
    std::vector<Source> undamaged;
    std::vector<DamagedPeer> damaged;
    std::optional<EntryId> replicated_entry;
  };

  const Error* find_damage() const;
  void publish_damage(const Error* damage);
  Task<> watch_damage();
  Task<> run_repairs();
  Task<> check_primary();
  Task<> announce_commit(EntryId entry);
  Task<> copy_from_peer(LogIndex minimum_index);
  Task<> merge_damaged_peers(std::vector<DamagedPeer> peers, LogIndex minimum_index);
  std::vector<rpc::Peer> list_peers() const;
  // Returns the peers that have applied `minimum_index`.
  Task<Sources> find_sources(LogIndex minimum_index);

  MemberContext& context_;
  Consensus& consensus_;
  LogSet& logs_;
  Applier& applier_;
  Rebuild& rebuild_;
  // The newest membership that a peer has reported. The settings may name replaced members.
  ReplicaSet reported_set_;
  std::optional<rpc::Peer> observed_primary_;
  // The membership version of the peers that last decided Store::set_is_last_copy.
  std::uint64_t peers_version_ = 0;
  std::size_t attempt_count_ = 0;
  MonotonicTime next_copy_time_ = MonotonicTime::min();
  MonotonicTime next_merge_time_ = MonotonicTime::min();
  // Since the damage began.
  int merge_count_ = 0;
  Gauge& damaged_gauge_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
