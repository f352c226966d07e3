#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/cluster.h"
#include "simulation/recorder.h"

namespace waybill::simulation {

// Permits the codes 14031 and 96 only to the operations in flight while a member reports such an
// error, and only if the injected faults entitle that member to it: its disk is full, or every
// member of its set is damaged.
class DiskErrorMonitor {
 public:
  DiskErrorMonitor(Cluster& cluster, Recorder& recorder);

  // Call these when the fault begins.
  void add_full_disk(const Process& member);
  void add_damaged_store(const Process& member) {
    damaged_names_.insert(member.get_name());
    formerly_damaged_names_.insert(member.get_name());
  }
  // Forgets the faults from which the members must have recovered. Call it every `interval`.
  void expire_faults(Duration interval);

 private:
  void observe_reply(const Message& reply);
  bool is_set_damaged(const Process& member) const;

  Cluster& cluster_;
  Recorder& recorder_;
  // For how much more undisturbed running time each member may take its disk to be full.
  std::map<std::string, Duration> full_duration_by_member_;
  // The last time at which a member of each set was in that map.
  std::map<std::string, Duration> full_time_by_set_;
  std::set<std::string> damaged_names_;
  // Never shrinks. A member may find a corrupt byte of obsolete data after its reads have
  // succeeded.
  std::set<std::string> formerly_damaged_names_;
  MessageRule rule_;
};

}  // namespace waybill::simulation
