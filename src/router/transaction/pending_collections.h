// `create` and `createIndexes` in a transaction. The catalog changes only when the transaction
// writes to the collection or begins its commit, and an abort after that leaves an empty
// collection.

#pragma once

#include <string>

#include "base/result.h"
#include "runtime/task.h"

namespace waybill::router {

struct Context;
struct PendingCollection;
struct Transaction;

// For a statement: returns the definition of its collection, or null if the collection exists.
Task<Result<PendingCollection*>> add_pending_collection(Context& context);

// Creates the collection as the transaction has defined it, if it has.
Task<Status> create_pending_collection(Context& context, Transaction& transaction,
                                       std::string name);

// Precedes the commit. After a failure, the transaction is still active or has been aborted.
Task<Status> create_pending_collections(Context& context, Transaction& transaction);

}  // namespace waybill::router
