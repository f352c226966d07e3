#pragma once

// Checks that no other owned document has the keys that a change adds to unique indexes.

#include <list>
#include <memory>

#include "shard/ownership/catalog.h"
#include "shard/state/write_batch.h"
#include "shard/write/change_plan.h"

namespace waybill::shard {

// Within a step. Its time is quadratic in the number of keys that are not in memory.
Status check_unique_keys(WriteBatch& write_batch, const Schema& schema, const IntervalSet& owned,
                         const DocumentChange& change, const ChangePlan& plan);

// For any number of keys: searches a snapshot in the background, and watches later writes.
class BackgroundUniqueCheck {
 public:
  // `keys` point into `schema`, and `owned` must not change until the last call.
  Task<Status> search_snapshot(LogContext& context, std::shared_ptr<const Schema> schema,
                               IntervalSet owned, const DocumentChange& change,
                               std::vector<ChangePlan::UniqueKeys> keys);
  // Within a step. Returns false if the search must be repeated, or else true or duplicate_key.
  Result<bool> check_latest_state() const;

 private:
  struct Search;

  std::shared_ptr<const Search> search_;
  // Parallel to the search's keys.
  std::list<Overlay::Watch> watches_;
  // The storage key of a conflicting entry in the snapshot, if there is one, and its description.
  std::string conflict_key_;
  Status conflict_;
};

}  // namespace waybill::shard
