#pragma once

#include <map>

#include "simulation/cluster.h"
#include "simulation/recorder.h"

namespace waybill::simulation {

// Periodically records the digest of every member's applied state, and checks that no term has two
// primaries and that each primary's log reaches every index committed before its term.
class ReplicaMonitor {
 public:
  ReplicaMonitor(Cluster& cluster, Recorder& recorder);

  // Waits until the members of each set serve, have the same applied index and can read their
  // stores, and records their digests. Returns false after `deadline`.
  Task<bool> wait_for_convergence(MonotonicTime deadline);
  // The highest that a member of the set has had in any sample.
  std::uint64_t get_commit_index(const std::string& set_name) {
    return latest_commit_by_set_[set_name].commit_index();
  }

 private:
  Task<> sample_periodically();
  void sample_member(Process& member);
  void check_primary(const Process& member, const replication::MemberStatus& status);
  bool has_converged(const std::string& set_name);

  Cluster& cluster_;
  Recorder& recorder_;
  std::map<std::string, std::uint64_t> sampled_index_by_member_;
  std::map<std::pair<std::string, std::uint64_t>, std::string> primary_by_term_;
  // The status of the member with the highest commit index so far.
  std::map<std::string, replication::MemberStatus> latest_commit_by_set_;
  TaskGroup tasks_;
};

// Returns one line per member with its role and log indexes.
std::string describe_members(Cluster& cluster);

}  // namespace waybill::simulation
