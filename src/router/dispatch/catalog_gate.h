#pragma once

#include <map>
#include <memory>
#include <string>

#include "router/dispatch/shard_directory.h"
#include "runtime/interruptible.h"

namespace waybill::router {

// What a command can need from the config service. One of these may block while the others do not.
enum class CatalogWait : std::uint8_t {
  // A table, or the proof that the collection does not exist.
  load,
  // A table that is newer than the one that a shard refused. A drop delays it.
  refresh,
  creation,
};

// Limits the commands that wait for the config service, as a ShardHealth limits those for a shard.
//
// A drop or a creation ends only when all of its shards have answered. So commands are refused only
// while more than max_stalled_command_count have the same wait for one collection, and some shard
// is stalled or the config service has no primary. An operation that is merely long refuses none.
class CatalogGate {
 public:
  // `handle_check_demand` makes the HealthMonitor assess the shards.
  CatalogGate(Runtime& runtime, const Options& options,
              replication::ReplicaSetClient& config_client, ShardDirectory& shards,
              std::function<void()> handle_check_demand);

  // Returns the result of `task`, or nullopt if the command is refused before or during it.
  template <typename T>
  Task<std::optional<Result<T>>> run_task(std::string_view collection_name, CatalogWait wait,
                                          bool is_refusable, Task<Result<T>> task) {
    const std::shared_ptr<Queue> queue = join_queue({std::string(collection_name), wait});
    std::optional<Result<T>> result;
    if (!is_refusable) {
      result = co_await task;
    } else if (!queue->is_stalled || count_excess_commands(*queue) <= 0) {
      result = co_await Interruptible(std::move(task), queue->evicted.wait());
    }
    if (result && (result->ok() || !is_internal_code(result->error().code))) {
      queue->is_stalled = false;
    }
    co_return result;
  }

 private:
  using Key = std::pair<std::string, CatalogWait>;

  // The commands with one key, each of which holds one shared pointer to it.
  struct Queue : std::enable_shared_from_this<Queue> {
    Queue(CatalogGate& owner, Key queue_key)
        : gate(owner), key(std::move(queue_key)), evicted(gate.runtime_), tasks(gate.runtime_) {}
    ~Queue() { gate.queues_.erase(key); }

    CatalogGate& gate;
    Key key;
    bool is_stalled = false;
    Condition evicted;
    TaskGroup tasks;
  };

  std::shared_ptr<Queue> join_queue(Key key);
  std::int64_t count_excess_commands(const Queue& queue) const;
  Task<> watch_queue(Queue& queue);

  Runtime& runtime_;
  const Options& options_;
  replication::ReplicaSetClient& config_client_;
  ShardDirectory& shards_;
  std::function<void()> handle_check_demand_;
  std::map<Key, std::weak_ptr<Queue>> queues_;
};

}  // namespace waybill::router
