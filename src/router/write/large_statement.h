#pragma once

#include <map>
#include <optional>

#include "router/dispatch/collection_view.h"
#include "router/dispatch/shard_directory.h"
#include "runtime/condition.h"

namespace waybill::router {

class Dispatcher;
struct WriteCommand;
struct WriteStatement;

// A shard commits large writes one at a time. So a router sends it one at a time, and the others
// wait here, where they hold no copy of their document and no memory of the shard. The holder
// of a permit does not wait at a fence: the shard refuses it, and it waits without the permit.
class LargeStatementQueues {
 public:
  using Permit = std::optional<Mutex::Lock>;

  LargeStatementQueues(Runtime& runtime, ShardDirectory& shards)
      : runtime_(runtime), shards_(shards) {}

  // Returns an empty permit at once if the statement names no single key, or if its shard is
  // stalled and its ShardHealth limits the wait. Fails with `overloaded` at `deadline`.
  Task<Result<Permit>> acquire_permit(const WriteStatement& statement, const CollectionView& view,
                                      MonotonicTime deadline);

 private:
  Runtime& runtime_;
  ShardDirectory& shards_;
  std::map<ShardId, Mutex> mutexes_;
};

// Waits, through a small read, until the statement's key is not fenced. Fails with the error of
// that attempt.
Task<Status> wait_until_unfenced(Dispatcher& dispatcher, const WriteStatement& statement,
                                 const CollectionView& view);

// Sets WriteStatement::document_copy, and uses the loop for no more than a quantum at a time.
Task<> copy_large_document(Runtime& runtime, WriteCommand& command, std::size_t index);

}  // namespace waybill::router
