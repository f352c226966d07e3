#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "routing/options.h"
#include "routing/routing_table.h"
#include "runtime/task_group.h"

namespace waybill::routing {

// The table stays valid while the pointer is held. Deltas advance it in place; a new incarnation or
// shard key replaces it in the cache and leaves the old object unchanged.
using TablePointer = std::shared_ptr<const RoutingTable>;

// A router's maps. At most one request per collection is in flight to the config service.
//
// The coroutines return:
//   namespace_not_found  proven by a linearizable read that began after the call
//   timeout              no suitable answer by `deadline`; the message names the last failure
class RoutingCache {
 public:
  // Sends one request: to the config primary if request.is_linearizable(), else to any member.
  // The request outlives the task.
  using Fetcher = std::function<Task<Result<RoutingReply>>(const RoutingRequest&, MonotonicTime)>;

  RoutingCache(Runtime& runtime, Fetcher fetcher, Options options = {});
  ~RoutingCache();

  // Returns the cached table, however stale, or null.
  TablePointer find_table(std::string_view name) const;

  // Returns the cached table, or loads it.
  Task<Result<TablePointer>> get_table(std::string name, MonotonicTime deadline);

  // Returns a table at or after `minimum`, such as the position in a config reply.
  Task<Result<TablePointer>> refresh_table(std::string name, RoutingPosition minimum,
                                           MonotonicTime deadline);

  // Returns a table with which to retry a request that was sent at position `used` and refused
  // with stale_routing. `detail` is that error's detail. Does not suspend if the cache has already
  // advanced or if the carried delta continues it.
  Task<Result<TablePointer>> handle_stale_routing(std::string name, RoutingPosition used,
                                                  std::string detail, MonotonicTime deadline);

  // Returns the table as of a linearizable read that began after this call, changed or not. For
  // administration commands, and for a shard that is unreachable and may have been removed.
  Task<Result<TablePointer>> revalidate_table(std::string name, MonotonicTime deadline);

 private:
  struct Entry;
  struct Demand;

  Task<Result<TablePointer>> wait_for_table(std::string name, RoutingPosition minimum,
                                            bool needs_linearizable_read, MonotonicTime deadline);
  Task<> run_refreshes(std::shared_ptr<Entry> entry);
  RoutingRequest make_request(const Entry& entry, bool must_ask_primary) const;
  Status install_reply(Entry& entry, const RoutingRequest& request, const RoutingReply& reply);
  void install_carried_delta(std::string_view name, const RoutingDelta& delta);

  Runtime& runtime_;
  Fetcher fetcher_;
  Options options_;
  Counter& carried_delta_count_;
  std::map<std::string, std::shared_ptr<Entry>, std::less<>> entries_;
  TaskGroup refreshes_;
};

}  // namespace waybill::routing
