#pragma once

#include "simulation/client.h"
#include "simulation/replica_monitor.h"

namespace waybill::simulation {

// Once the faults have ended, all of RecoveryCheck::run must succeed within this time.
inline constexpr Duration recovery_timeout = 30s;

// Reads every key through every router, writes every key, waits for migrations to end and for
// identical replicas, and drops each collection, which fails if an earlier operation is stuck.
class RecoveryCheck {
 public:
  RecoveryCheck(Cluster& cluster, Recorder& recorder, ReplicaMonitor& monitor,
                std::vector<std::string> collections);

  // Records a violation for the first step that does not succeed in time.
  Task<> run();

 private:
  using Step = Task<bool> (RecoveryCheck::*)(const std::string& collection);

  Task<bool> repeat_step(const char* description, Step step);
  Task<bool> read_from_primaries(const std::string& collection);
  Task<bool> read_from_followers(const std::string& collection);
  Task<bool> read_through_indexes(const std::string& collection);
  Task<bool> write_every_key(const std::string& collection);
  Task<bool> finish_migrations(const std::string& collection);
  Task<bool> drop_collection(const std::string& collection);
  Task<bool> read_selection(const std::string& collection, Selection selection, CommandKind kind);

  Cluster& cluster_;
  Recorder& recorder_;
  ReplicaMonitor& monitor_;
  std::vector<std::string> collections_;
  Client client_;
  MonotonicTime deadline_;
};

}  // namespace waybill::simulation
