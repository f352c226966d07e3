#pragma once

#include <optional>

// A command's calls to shards while Context::transaction is set.

#include <string_view>

#include "base/hybrid_clock.h"
#include "base/identifiers.h"
#include "base/result.h"
#include "runtime/task.h"

namespace waybill::messages {
class GetReply;
class GetRequest;
class ScanReply;
class ScanRequest;
class SnapshotContext;
class TransactionWriteRequest;
}  // namespace waybill::messages

namespace waybill::router {

class Dispatcher;
struct Context;

// Neither changes a time that the snapshot already has. The default is the router's hybrid time.
void set_snapshot_time(Context& context, std::optional<HybridTime> time = std::nullopt);
Task<> open_available_shards(Context& context);

// Opens `shard` on its first use. The first statement's concurrent calls set the snapshot's time.
Task<Status> fill_snapshot_context(Context& context, ShardId shard,
                                   std::string_view collection_name,
                                   messages::SnapshotContext& snapshot);

// Each takes the place of Dispatcher::call_for_read.
Task<Result<messages::GetReply>> read_snapshot(Context& context, Dispatcher& dispatcher,
                                               ShardId shard, const messages::GetRequest& read);
Task<Result<messages::ScanReply>> read_snapshot(Context& context, Dispatcher& dispatcher,
                                                ShardId shard, const messages::ScanRequest& read);

// For a name that has no collection now. Fails unless it had none at the snapshot's time.
Task<Status> check_absent_in_snapshot(Context& context, std::string_view collection_name);

// For a name that is a view now. Fails if it has been dropped or renamed since the snapshot's time.
// `probe` is a request without keys for the view's `shard`.
Task<Status> check_view_in_snapshot(Context& context, Dispatcher& dispatcher, ShardId shard,
                                    const messages::GetRequest& probe);

// Fails if a shard on which the transaction has written has aborted it.
Task<Status> check_participants(Context& context);

}  // namespace waybill::router
