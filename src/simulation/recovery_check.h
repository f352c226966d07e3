#pragma once

#include "simulation/client.h"
#include "simulation/replica_monitor.h"

namespace waybill::simulation {

// Once the faults have ended, all of RecoveryCheck::run must succeed within this time.
inline constexpr Duration recovery_timeout = 30s;

// Requires that the cluster serves every key through every router and from followers, finishes its
// migrations, has correct indexes, one copy of each document and identical replicas, and finally
// drops each collection without leaving data behind.
class RecoveryCheck {
 public:
  // `collections` are all that may exist.
  RecoveryCheck(Cluster& cluster, Recorder& recorder, ReplicaMonitor& monitor,
                std::vector<std::string> collections);

  // Records a violation for the first step that does not succeed in time.
  Task<> run();

 private:
  // Returns false to be repeated.
  using Step = Task<bool> (RecoveryCheck::*)();

  Task<bool> repeat_step(const char* description, Step step);
  Task<bool> read_through_every_router();
  Task<bool> write_every_key();
  Task<bool> read_from_followers();
  Task<bool> finish_migrations();
  Task<bool> verify_indexes();
  Task<bool> count_stored_documents();
  Task<bool> wait_for_convergence() { return monitor_.wait_for_convergence(deadline_); }
  Task<bool> drop_collections();
  Task<bool> count_leftover_keys();

  Task<bool> read_every_key(CommandKind kind);
  // Counts on the primaries of the registered shards. Returns nullopt if that is not possible now.
  Task<std::optional<std::size_t>> count_stored_keys(std::vector<std::string_view> prefixes);

  Cluster& cluster_;
  Recorder& recorder_;
  Runtime& runtime_;
  ReplicaMonitor& monitor_;
  std::vector<std::string> collections_;
  std::vector<std::string> recorded_collections_;
  Client client_;
  MonotonicTime deadline_;
};

}  // namespace waybill::simulation
