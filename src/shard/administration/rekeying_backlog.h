#pragma once

#include <list>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "shard/ownership/catalog.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

class RekeyingBacklog;

// The backlogs that exist on a primary. Each adds and removes itself.
using RekeyingBacklogs = std::list<RekeyingBacklog*>;

// The storage keys of the documents that have changed since a re-keying's last round. While it is
// full, the collection's writes wait, which bounds its memory and the duration of a round.
class RekeyingBacklog {
 public:
  RekeyingBacklog(LogContext& context, RekeyingBacklogs& backlogs, const Schema& schema);
  RekeyingBacklog(const RekeyingBacklog&) = delete;
  RekeyingBacklog& operator=(const RekeyingBacklog&) = delete;
  // Lets writes continue.
  ~RekeyingBacklog();

  // Receives each entry just before it is applied.
  void collect_changes(std::span<const Mutation> mutations);
  bool empty() const { return keys_.empty(); }
  // Returns the keys in ascending order, and empties the backlog.
  std::vector<std::string> take_keys();
  // Makes writes wait until the destruction.
  void pause_writes();

 private:
  void update_pause();

  LogContext& context_;
  RekeyingBacklogs& backlogs_;
  IncarnationId incarnation_;
  std::string document_prefix_;
  std::set<std::string> keys_;
  // Of the versions that were written under keys_.
  std::size_t byte_count_ = 0;
  bool is_pause_requested_ = false;
  bool is_paused_ = false;
};

}  // namespace waybill::shard
