#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/identifiers.h"
#include "runtime/task.h"
#include "storage/store/snapshot.h"

namespace waybill::backup {

// The writes that a cut holds only as prepared, of transactions whose commit it also holds. A
// decision is later than all of its prepares, so with these writes the cut has whole transactions.
class PreparedWrites {
 public:
  // Reads the first part of a range of one shard in the cut.
  using Scanner = std::function<Task<Result<storage::ScanResult>>(ShardId, storage::KeyRange)>;

  Task<Status> load(std::set<ShardId> shards, Scanner scan);
  // Applies them to `result`, which `shard` has returned for `range`.
  void apply_to_scan(ShardId shard, const storage::KeyRange& range,
                     storage::ScanResult& result) const;

 private:
  // By storage key. Null for a deleted document.
  std::map<ShardId, std::map<std::string, storage::Value>> documents_;
};

}  // namespace waybill::backup
