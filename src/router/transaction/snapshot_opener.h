#pragma once

#include <map>
#include <vector>

#include "messages/transaction.pb.h"
#include "router/dispatch/shard_directory.h"
#include "runtime/task_group.h"

namespace waybill::router {

// Precedes a snapshot's first use of a shard with an exchange with its primary. That starts the
// recording of previous versions there, and brings the router's hybrid clock past every write that
// the shard has acknowledged. Concurrent snapshots share one exchange per shard.
class SnapshotOpener {
 public:
  SnapshotOpener(Runtime& runtime, ShardDirectory& shards)
      : runtime_(runtime), shards_(shards), answered_(runtime), tasks_(runtime, WorkClass::point) {}

  // Returns the shards that have answered a request sent after the call. It leaves out those that
  // are overdue, so an unavailable shard delays only the transactions that need it.
  Task<std::vector<std::uint32_t>> open_available_shards(MonotonicTime deadline);
  // Waits for such an answer from each of `shards`, and returns their latest applied time.
  Task<Result<HybridTime>> open_shards(std::vector<ShardId> shards, MonotonicTime deadline);

  // True if no open_available_shards has ended lately, so that a shard may stop its recording.
  bool is_broadcast_due() const;

  // Makes the transaction with `retry_hash` open all shards, on whichever router it begins.
  Task<> announce_retry(std::uint64_t retry_hash, MonotonicTime deadline);
  bool is_retry_announced(ShardId shard, std::uint64_t retry_hash) const;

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
    messages::OpenSnapshotRequest next_request;
    messages::OpenSnapshotReply last_reply;
  };

  // Returns the number of a request that has not been sent yet.
  std::uint64_t request_exchange(ShardId shard);
  Task<> run_exchanges(ShardId shard, Exchange& exchange);

  Runtime& runtime_;
  ShardDirectory& shards_;
  std::map<ShardId, Exchange> exchanges_;
  MonotonicTime next_broadcast_time_ = MonotonicTime::min();
  Condition answered_;
  TaskGroup tasks_;
};

}  // namespace waybill::router
