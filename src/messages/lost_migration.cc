#include "messages/lost_migration.h"

#include <algorithm>
#include <set>

namespace waybill::messages {

Task<Result<bool>> has_lost_migration(Runtime& runtime, rpc::Client& client,
                                      replication::ReplicaSetClient& config_set,
                                      std::vector<std::uint32_t> donor_ids, Recovery recovery,
                                      HybridTime after_time, MonotonicTime deadline) {
  ChangesRequest request;
  request.set_after_time(std::max(to_underlying(after_time), recovery.previous_time()));
  request.set_through_time(recovery.time());
  request.set_max_bytes(512 * kibibyte);
  request.set_selects_migrations(true);
  std::set<std::uint64_t> committed_ids;
  ChangeCursor cursor;
  for (std::uint64_t time = request.after_time(); time + 1 < recovery.time();) {
    cursor.fill_request(request);
    const Result<ChangesReply> reply =
        co_await fetch_changes(runtime, client, config_set, request, deadline);
    if (!reply.ok() && reply.error().code == ErrorCode::change_stream_history_lost)
      co_return recovery.is_lossy();
    CO_RETURN_IF_ERROR(reply);
    for (const Change& change : reply->changes()) {
      if (change.time() <= request.after_time() || change.time() >= recovery.time()) continue;
      if (change.kind() == Change::MIGRATION_COMMIT &&
          std::ranges::count(donor_ids, change.shard().id()) > 0) {
        if (recovery.is_lossy()) co_return true;
        committed_ids.insert(change.migration_id());
      }
      // A commit alone may follow a power cut of the fenced donor, but this proves a lost entry.
      if (change.kind() == Change::MIGRATION_FINISH &&
          committed_ids.contains(change.migration_id()))
        co_return true;
    }
    cursor.advance(*reply);
    time = reply->complete_time();
  }
  co_return false;
}

}  // namespace waybill::messages
