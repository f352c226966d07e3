#pragma once

#include <functional>
#include <optional>
#include <set>

#include "router/dispatch/shard_directory.h"

namespace waybill::router {

// Tells a stalled shard from slow requests, and a stalled shard from a router that is cut off. It
// sends nothing while calls are answered in time or no command waits.
//
// A gate is stalled once neither a call nor a probe has been answered for shard_stall_timeout. A
// probe costs the shard nothing, but waits for what any request of the gate's kind waits for. A
// shard whose followers answer while its primary does not is about to have another primary, and
// gets Options::get_failover_timeout instead. A primary that answers reads is not being replaced,
// so its writes are stalled after three quarters of the timeout.
//
// The router is isolated if it reaches no member of any shard, unless the config service answers
// and cannot reach the stalled shard either. Drivers are then sent to other routers.
class StallDetector {
 public:
  // `handle_isolation_change` is called after is_isolated() has changed.
  StallDetector(Runtime& runtime, const Options& options, rpc::Client& rpc_client,
                replication::ReplicaSetClient& config_client, ShardDirectory& shards,
                std::function<void()> handle_isolation_change);

  void start();
  void record_waiting_command() { command_waiting_.notify_one(); }
  void record_answer(MonotonicTime now) { contact_time_ = now; }
  bool is_isolated() const { return is_isolated_; }

 private:
  Task<> watch_gates();
  // Returns the time of the next check, or nullopt if nothing remains to watch.
  std::optional<MonotonicTime> check_gates();
  Task<> probe_gate(ShardId shard, ShardState& state, ShardGate& gate);
  void handle_stall(ShardId shard, ShardGate& gate);
  // Returns false if the gate has made no progress after `progress_time` by `deadline`.
  Task<bool> wait_for_progress(ShardState& state, ShardGate& gate, MonotonicTime progress_time,
                               MonotonicTime deadline);
  Task<bool> send_probe(ShardState& state, RequestKind kind, MonotonicTime deadline);
  Task<> check_isolation(ShardId stalled_shard);
  Task<bool> is_cut_off(ShardId stalled_shard);
  void set_isolated(bool is_isolated);

  Runtime& runtime_;
  const Duration timeout_;
  const Duration failover_timeout_;
  const Duration check_interval_;
  rpc::Client& rpc_client_;
  replication::ReplicaSetClient& config_client_;
  ShardDirectory& shards_;
  std::function<void()> handle_isolation_change_;
  Condition command_waiting_;
  std::set<std::pair<ShardId, RequestKind>> probed_gates_;
  // When any shard last answered, or the last check for isolation ended.
  MonotonicTime contact_time_;
  bool is_checking_isolation_ = false;
  bool is_isolated_ = false;
  Gauge& isolated_gauge_;
  TaskGroup tasks_;
};

}  // namespace waybill::router
