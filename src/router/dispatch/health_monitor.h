#pragma once

#include <functional>

#include "router/dispatch/shard_directory.h"

namespace waybill::router {

// Assesses each ShardHealth while commands wait, and tells a stalled shard from a router that is
// cut off. It sends nothing while calls are answered in time.
//
// The router is isolated if it reaches no member of any shard, unless the config service answers
// and cannot reach the stalled shard either. Drivers are then sent to other routers.
class HealthMonitor {
 public:
  // `handle_isolation_change` is called after is_isolated() has changed.
  HealthMonitor(Runtime& runtime, const Options& options, rpc::Client& rpc_client,
                replication::ReplicaSetClient& config_client, ShardDirectory& shards,
                std::function<void()> handle_isolation_change);

  void start();
  void record_waiting_command() { command_waiting_.notify_one(); }
  void record_answer(MonotonicTime now) { contact_time_ = now; }
  bool is_isolated() const { return is_isolated_; }

 private:
  Task<> watch_shards();
  // Returns when to call it again, or no_deadline if nothing remains to watch.
  MonotonicTime assess_shards(bool was_paused);
  Task<> check_isolation(ShardId stalled_shard);
  Task<bool> is_cut_off(ShardId stalled_shard);
  void set_isolated(bool is_isolated);

  Runtime& runtime_;
  const Duration timeout_;
  const Duration check_interval_;
  rpc::Client& rpc_client_;
  replication::ReplicaSetClient& config_client_;
  ShardDirectory& shards_;
  std::function<void()> handle_isolation_change_;
  Condition command_waiting_;
  // When any shard last answered, or the last check for isolation ended.
  MonotonicTime contact_time_;
  bool is_checking_isolation_ = false;
  bool is_isolated_ = false;
  Gauge& isolated_gauge_;
  TaskGroup tasks_;
};

}  // namespace waybill::router
