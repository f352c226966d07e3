#pragma once

#include <map>
#include <vector>

#include "router/dispatch/shard_directory.h"
#include "runtime/task_group.h"

namespace waybill::router {

// Precedes each snapshot with an exchange with every shard's primary. That starts the recording of
// previous versions there, and brings the router's hybrid clock past every acknowledged write,
// through whichever router. Concurrent snapshots share one exchange per shard.
class SnapshotOpener {
 public:
  SnapshotOpener(Runtime& runtime, ShardDirectory& shards)
      : runtime_(runtime), shards_(shards), answered_(runtime), tasks_(runtime, WorkClass::point) {}

  // Returns the shards that have answered a request sent after the call. It leaves out those that
  // are overdue, so an unavailable shard delays only the transactions that need it.
  Task<std::vector<std::uint32_t>> open_available_shards(MonotonicTime deadline);
  // Waits for such an answer from each of `shards`, and returns their latest applied time.
  Task<Result<HybridTime>> open_shards(std::vector<ShardId> shards, MonotonicTime deadline);

 private:
  // The requests to one shard are numbered, and sent one at a time.
  struct Exchange {
    std::uint64_t required_number = 0;
    std::uint64_t sent_number = 0;
    std::uint64_t answered_number = 0;
    bool is_running = false;
    // Until the first request since the last answer, no_deadline.
    MonotonicTime overdue_time = no_deadline;
    Duration last_duration{};
    HybridTime applied_time{};
  };

  // Returns the number of a request that has not been sent yet.
  std::uint64_t request_exchange(ShardId shard);
  Task<> run_exchanges(ShardId shard, Exchange& exchange);

  Runtime& runtime_;
  ShardDirectory& shards_;
  std::map<ShardId, Exchange> exchanges_;
  Condition answered_;
  TaskGroup tasks_;
};

}  // namespace waybill::router
