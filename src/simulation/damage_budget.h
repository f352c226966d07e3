#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/cluster.h"

namespace waybill::simulation {

// Keeps the faults within the assumption that only one member per replica set has a damaged (empty,
// old, corrupt or unreadable) disk at a time, because two could hold the only copies of a write.
class DamageBudget {
 public:
  explicit DamageBudget(Cluster& cluster) : cluster_(cluster) {}

  // Counts the disk of `process` as damaged from now on. Returns false for a router, or if another
  // disk of its set is damaged.
  bool reserve_member(Process& process);
  // Counts every disk of the set as damaged for good. Returns false if one is damaged already.
  bool reserve_set(const std::string& set_name);
  // The member stays damaged while its disk has the present byte at `offset` of `path`. A byte of
  // obsolete data fails no read, but fails every checkpoint.
  void add_corrupt_byte(Process& process, std::string path, std::uint64_t offset);
  bool has_one_damaged_member(const std::string& set_name) const {
    const auto found = damaged_member_by_set_.find(set_name);
    return found != damaged_member_by_set_.end() && found->second != nullptr;
  }
  // Forgets the members that serve, have caught up with their set, and can read their whole store.
  void release_repaired_members();

 private:
  struct CorruptByte {
    std::string path;
    std::uint64_t offset = 0;
    char value = 0;
  };

  bool has_unfilled_peer(const Process& process);
  bool is_repaired(Process& member);

  Cluster& cluster_;
  std::set<const Process*> served_members_;
  std::map<const Process*, std::vector<CorruptByte>> corrupt_bytes_;
  // Null stands for every member.
  std::map<std::string, Process*> damaged_member_by_set_;
};

}  // namespace waybill::simulation
