#pragma once

#include "shard/ownership/catalog.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

// Fails for an entry collection from an accepted loss of log entries until its index has been
// rebuilt. Only this replica set knows of the loss, so it can neither tell that a key is unique nor
// pass the entries on.
inline Status check_no_lost_holders(const LogContext& context, const Collection& collection) {
  if (collection.record.metadata().required_backfill_number() <= 1 ||
      context.replica.get_replica_set().lossy_term() <= collection.record.complete_term()) {
    return {};
  }
  return make_error(ErrorCode::range_lost, "{} may lack entries until its index has been rebuilt",
                    collection.schema->name);
}

}  // namespace waybill::shard
