#pragma once

#include <memory>
#include <optional>
#include <string>

#include "replication/replica_set_client.h"
#include "shard/ownership/catalog.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

// While this is true, a session without a mark on this shard may have one from a dropped
// incarnation.
inline bool lacks_inherited_marks(const Collection& collection) {
  return collection.record.metadata().pulls_inherited_marks() &&
         !collection.record.has_inherited_marks();
}

// Gets the session marks that a collection inherits from the config service: all of them in the
// background, and meanwhile each one that a write needs.
class MarkInheritance {
 public:
  MarkInheritance(LogContext& context, rpc::Client& client);

  // Returns nullopt if the session has written to no earlier incarnation.
  Task<Result<std::optional<HighWaterMark>>> read_mark(std::shared_ptr<const Schema> schema,
                                                       std::string session, MonotonicTime deadline);
  // The primary's task. It never returns.
  Task<> run_pulls();

 private:
  Task<Status> pull_marks(std::shared_ptr<const Schema> schema);

  LogContext& context_;
  replication::ReplicaSetClient config_;
};

}  // namespace waybill::shard
