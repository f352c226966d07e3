#include "backup/cluster_snapshot.h"

#include <algorithm>
#include <limits>

#include "config/catalog/catalog_storage.h"
#include "config/commands/cluster_plans.h"
#include "messages/config_methods.h"
#include "messages/global_index.h"
#include "messages/lost_ranges.h"
#include "messages/shard_record.h"
#include "shard/conversions.h"
#include "shard/records.pb.h"
#include "shard/state/storage_keys.h"

namespace waybill::backup {
namespace {

constexpr Duration renewal_interval = 6s;
constexpr Duration hold_call_timeout = 1s;
// The time lies this far ahead, so that the members learn it before they pass it.
constexpr Duration first_margin = 2s;
constexpr int max_attempts = 5;

}  // namespace

Task<Status> ClusterSnapshot::acquire() {
  for (int attempt = 1;;) {
    catalog_ = {};
    last_entry_times_.clear();
    undropped_parts_.clear();
    is_converting_keys_ = false;
    CO_ASSIGN_OR_RETURN(const std::string reason, co_await try_acquire(attempt * first_margin));
    if (reason.empty()) co_return Status();
    co_await release();
    // Sharding or converting a large collection takes many attempts. An unavailable shard fails an
    // attempt.
    const bool is_rekeying = std::ranges::any_of(catalog_.collections, [](const auto& entry) {
      return entry.second.record.state() == config::CollectionRecord::REKEYING;
    });
    if (!is_rekeying && !is_converting_keys_ && attempt++ == max_attempts) {
      co_return make_error(ErrorCode::conflicting_operation_in_progress,
                           "found no consistent cut in {} attempts: {}", max_attempts, reason);
    }
  }
}

Task<> ClusterSnapshot::release() {
  renewal_.cancel_all();
  // A member that misses this request drops the snapshot after hold_duration_.
  std::ignore = co_await hold_on_members(Duration::zero(), hold_call_timeout);
}

Task<Result<bool>> ClusterSnapshot::reacquire(const Manifest& manifest) {
  CO_RETURN_IF_ERROR(co_await find_latest_time());
  if (manifest.config_set_id() != config_set_id_) {
    co_return make_error(ErrorCode::invalid_options,
                         "the interrupted backup is of another cluster; delete its directory");
  }
  time_ = HybridTime{manifest.time()};
  const replication::HoldSnapshotRequest request = make_hold_request(hold_duration_);
  last_entry_times_ = {manifest.last_entry_times().begin(), manifest.last_entry_times().end()};
  // Every set has passed the time, so a current member accepts only the renewal of its hold.
  for (replication::ReplicaSetClient* set : list_sets()) {
    const auto replies = co_await send_hold({set}, request, 5 * hold_call_timeout);
    if (std::ranges::any_of(replies, [](const auto& reply) { return reply.ok(); })) continue;
    co_await release();
    co_return false;
  }
  renewal_.spawn(renew_holds());
  const Result<std::string> reason = co_await load_cut();
  if (!reason.ok() && reason.error().code != ErrorCode::snapshot_unavailable)
    co_return reason.error();
  if (reason.ok() && reason->empty()) co_return true;
  co_await release();
  co_return false;
}

Task<> ClusterSnapshot::report_backup(HybridTime time) {
  replication::HoldSnapshotRequest request;
  request.set_time(to_underlying(time));
  request.set_is_backed_up(true);
  std::ignore = co_await send_hold({&cluster_.config}, request, hold_call_timeout);
}

Task<Result<std::string>> ClusterSnapshot::try_acquire(Duration margin) {
  Runtime& runtime = cluster_.runtime;
  CO_ASSIGN_OR_RETURN(HybridTime latest_time, co_await find_latest_time());
  for (const auto& [id, shard] : shards_) {
    const replication::ReplicaSet& replica_set = shard->get_replica_set();
    if (replica_set.id() != 0) continue;
    co_await sleep_for(runtime, margin);
    co_return fmt::format("the config service has not confirmed the identity of {}; see its log",
                          replica_set.name());
  }
  CO_ASSIGN_OR_RETURN(std::string repair, co_await find_shard_under_repair());
  if (!repair.empty()) {
    co_await sleep_for(runtime, margin);
    co_return repair;
  }
  // The cut must follow the end of each repair.
  latest_time = std::max(latest_time, runtime.get_hybrid_clock().get_time());
  // Members tell holds apart by their time, so jobs that start in one second need different ones.
  time_ =
      HybridTime{to_underlying(make_hybrid_time(WallTime(get_seconds(latest_time) * 1s) + margin)) +
                 runtime.generate_random_below(std::numeric_limits<std::int32_t>::max())};
  const MonotonicTime passed_time = runtime.get_deadline_after(margin);
  const Status held = co_await hold_on_members(hold_duration_, margin);
  if (!held.ok()) co_return held.error().message;
  renewal_.spawn(renew_holds());
  // Reading pushes the members' clocks past the time, so wait until they get there anyway.
  co_await sleep_until(runtime, passed_time);
  co_return co_await load_cut();
}

Task<Result<std::string>> ClusterSnapshot::load_cut() {
  CO_RETURN_IF_ERROR(co_await capture_on_sets());
  config::ScanFunction scan = [this](const storage::ScanRequest& request) {
    return scan_set(cluster_.config, request.range);
  };
  CO_ASSIGN_OR_RETURN(catalog_, co_await config::load_catalog(std::move(scan)));
  CO_RETURN_IF_ERROR(config::require_shards(catalog_));
  std::set<ShardId> shard_ids;
  for (const auto& [id, shard] : shards_) shard_ids.insert(id);
  PreparedWrites::Scanner scan_stored = [this](ShardId shard, storage::KeyRange range) {
    return scan_set(*shards_.at(shard), std::move(range));
  };
  CO_RETURN_IF_ERROR(co_await prepared_writes_.load(std::move(shard_ids), std::move(scan_stored)));
  std::string reason = find_unstable_collection();
  for (const auto& [id, shard] : shards_) {
    CO_ASSIGN_OR_RETURN(std::string mismatch, co_await find_mismatched_keys(id));
    if (reason.empty()) reason = std::move(mismatch);
  }
  co_return reason;
}

Task<Result<storage::ScanResult>> ClusterSnapshot::scan_shard(ShardId shard,
                                                              storage::KeyRange range) {
  CO_ASSIGN_OR_RETURN(storage::ScanResult result, co_await scan_set(*shards_.at(shard), range));
  prepared_writes_.apply_to_scan(shard, range, result);
  co_return result;
}

Task<Result<std::string>> ClusterSnapshot::find_shard_under_repair() {
  std::vector<Task<Result<bool>>> calls;
  calls.reserve(shards_.size());
  for (const auto& [id, shard] : shards_)
    calls.push_back(is_under_repair(cluster_.runtime, *shard));
  const auto replies = co_await when_all(cluster_.runtime, std::move(calls));
  auto reply = replies.begin();
  for (const auto& [id, shard] : shards_) {
    CO_ASSIGN_OR_RETURN(const bool is_unconfirmed, *reply++);
    if (is_unconfirmed) {
      co_return fmt::format("{} awaits its repair; see shard_unconfirmed in its log",
                            shard->get_replica_set().name());
    }
  }
  co_return std::string();
}

Task<Result<std::string>> ClusterSnapshot::find_mismatched_keys(ShardId id) {
  replication::ReplicaSetClient& shard = *shards_.at(id);
  std::map<IncarnationId, const config::Collection*> owned_collections;
  for (const auto& [name, collection] : catalog_.collections) {
    if (!collection.record.has_tombstones() && collection.get_table().get_range_count(id) > 0)
      owned_collections[collection.get_incarnation()] = &collection;
  }
  storage::KeyRange range = storage::make_prefix_range(shard::collection_tag);
  std::string mismatch;
  while (true) {
    CO_ASSIGN_OR_RETURN(const storage::ScanResult result, co_await scan_set(shard, range));
    for (const auto& [key, value] : result.entries) {
      CO_ASSIGN_OR_RETURN(const auto record, shard::parse_record<shard::CollectionRecord>(value));
      if (record.is_dropped()) continue;
      if (!record.has_current_keys()) {
        is_converting_keys_ = true;
        co_return fmt::format("shard {} is converting its keys", id);
      }
      const auto owned = owned_collections.find(IncarnationId{record.metadata().incarnation()});
      if (owned == owned_collections.end()) continue;
      if (!record.lost_ranges().intervals().empty() &&
          owned->second->record.state() != config::CollectionRecord::DROPPING) {
        co_return messages::make_lost_range_error(shard.get_replica_set().name(),
                                                  owned->second->get_name());
      }
      const bool has_same_key =
          owned->second->record.metadata().shard_key() == record.metadata().shard_key();
      if (owned->second->record.state() == config::CollectionRecord::DROPPING) {
        if (has_same_key) undropped_parts_.emplace(id, owned->first);
      } else if (!has_same_key) {
        mismatch = fmt::format("{} has lost the shard key of {}, and awaits its repair",
                               shard.get_replica_set().name(), owned->second->get_name());
      }
    }
    if (result.is_complete) co_return mismatch;
    range = result.remaining_range;
  }
}

Task<Status> ClusterSnapshot::capture_on_sets() {
  // No key is this small, so the scan only waits for the snapshot.
  const storage::KeyRange no_keys{"", std::string(1, '\0')};
  std::vector<Task<Result<storage::ScanResult>>> scans;
  for (replication::ReplicaSetClient* set : list_sets()) scans.push_back(scan_set(*set, no_keys));
  for (const auto& scan : co_await when_all(cluster_.runtime, std::move(scans))) {
    CO_RETURN_IF_ERROR(scan);
  }
  co_return Status();
}

std::string ClusterSnapshot::find_unstable_collection() const {
  for (const auto& [name, collection] : catalog_.collections) {
    // The shard's log commits a re-keying, so the catalog may name the former shard key.
    if (collection.record.state() == config::CollectionRecord::REKEYING) {
      return fmt::format("{} is being sharded", name);
    }
    for (const ShardId owner : collection.get_table().get_owners()) {
      if (!shards_.contains(owner))
        return fmt::format("{} is on a shard that was just added", name);
    }
  }
  return {};
}

std::optional<std::string> ClusterSnapshot::find_name_in_cut(
    const config::Collection& collection) const {
  // A restore builds a global index again.
  if (!collection.is_visible() || messages::is_entry_collection(collection.get_name()))
    return std::nullopt;
  const auto is_renamed_to_collection = [&](const auto& entry) {
    const config::CollectionRecord& record = entry.second.record;
    return record.state() == config::CollectionRecord::RENAMING &&
           record.rekeyed_metadata().name() == collection.get_name();
  };
  // A drop cannot be undone, and some shards may already have deleted their part.
  if (collection.record.state() == config::CollectionRecord::DROPPING &&
      !(is_drop_pending(collection) &&
        std::ranges::any_of(catalog_.collections, is_renamed_to_collection))) {
    return std::nullopt;
  }
  if (collection.record.state() != config::CollectionRecord::RENAMING) return collection.get_name();
  const std::string& new_name = collection.record.rekeyed_metadata().name();
  const config::Collection* target = catalog_.find_collection(new_name);
  return target != nullptr && is_drop_pending(*target) ? collection.get_name() : new_name;
}

bool ClusterSnapshot::is_drop_pending(const config::Collection& collection) const {
  return collection.is_visible() &&
         std::ranges::all_of(collection.get_table().get_owners(), [&](ShardId owner) {
           return undropped_parts_.contains({owner, collection.get_incarnation()});
         });
}

std::vector<replication::ReplicaSetClient*> ClusterSnapshot::list_sets() const {
  std::vector sets{&cluster_.config};
  for (const auto& [id, shard] : shards_) sets.push_back(shard.get());
  return sets;
}

Task<Result<HybridTime>> ClusterSnapshot::find_latest_time() {
  Runtime& runtime = cluster_.runtime;
  messages::ListShardsRequest request;
  request.set_is_linearizable(true);
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply listed,
                      co_await call_with_retries(runtime, cluster_.config,
                                                 messages::config_methods::list_shards, request));
  config_set_id_ = listed.config_set_id();
  cluster_uuid_ = listed.cluster_uuid();
  cluster_.config.expect_set_id(config_set_id_);
  shards_.clear();
  for (const messages::ShardRecord& shard : listed.shards()) {
    shards_.emplace(ShardId{shard.id()},
                    std::make_unique<replication::ReplicaSetClient>(
                        runtime, cluster_.client, messages::make_replica_set(shard)));
  }
  std::vector<Task<Result<replication::LogTimeReply>>> calls;
  for (replication::ReplicaSetClient* set : list_sets()) calls.push_back(get_log_time(*set));
  const auto replies = co_await when_all(runtime, std::move(calls));
  // The logs of an idle cluster end long before the time of its next write.
  CO_ASSIGN_OR_RETURN(HybridTime latest_time, co_await read_cluster_time(cluster_));
  for (const auto& reply : replies) {
    if (!reply.ok()) co_return reply.error();
    latest_time = std::max(latest_time, HybridTime{reply->time()});
  }
  co_return latest_time;
}

Task<Result<replication::LogTimeReply>> ClusterSnapshot::get_log_time(
    replication::ReplicaSetClient& set) {
  const replication::Empty request;
  auto reply =
      co_await call_with_retries(cluster_.runtime, set, replication::get_log_time_method, request);
  if (reply.ok()) set.update_replica_set(reply->replica_set());
  co_return reply;
}

replication::HoldSnapshotRequest ClusterSnapshot::make_hold_request(Duration duration) const {
  replication::HoldSnapshotRequest request;
  request.set_time(to_underlying(time_));
  request.set_duration_ms(to_milliseconds(duration));
  return request;
}

Task<std::vector<Result<replication::Empty>>> ClusterSnapshot::send_hold(
    const std::vector<replication::ReplicaSetClient*>& sets,
    const replication::HoldSnapshotRequest& request, Duration timeout) {
  std::vector<rpc::Peer> peers;
  for (const replication::ReplicaSetClient* set : sets) {
    std::ranges::copy(list_peers(set->get_replica_set()), std::back_inserter(peers));
  }
  const MonotonicTime deadline = cluster_.runtime.get_deadline_after(timeout);
  std::vector<Task<Result<replication::Empty>>> calls;
  calls.reserve(peers.size());
  for (const rpc::Peer& peer : peers) {
    calls.push_back(
        cluster_.client.call(replication::hold_snapshot_method, peer, request, deadline));
  }
  co_return co_await when_all(cluster_.runtime, std::move(calls));
}

Task<Status> ClusterSnapshot::hold_on_members(Duration duration, Duration timeout) {
  const auto replies = co_await send_hold(list_sets(), make_hold_request(duration), timeout);
  for (const auto& reply : replies) {
    if (!reply.ok() && (reply.error().code == ErrorCode::conflicting_operation_in_progress ||
                        reply.error().code == ErrorCode::overloaded)) {
      co_return reply.error();
    }
  }
  co_return Status();
}

Task<> ClusterSnapshot::renew_holds() {
  while (true) {
    co_await sleep_for(cluster_.runtime, renewal_interval);
    // A member that has restarted refuses. The others still serve the snapshot.
    std::ignore = co_await hold_on_members(hold_duration_, hold_call_timeout);
  }
}

Task<Result<storage::ScanResult>> ClusterSnapshot::scan_set(replication::ReplicaSetClient& set,
                                                            storage::KeyRange range) {
  Runtime& runtime = cluster_.runtime;
  replication::ScanSnapshotRequest request;
  request.set_time(to_underlying(time_));
  request.set_begin(range.begin);
  request.set_end(range.end);
  const MonotonicTime deadline = runtime.get_deadline_after(request_timeout);
  while (true) {
    const MonotonicTime attempt_deadline = runtime.get_deadline_after(request_timeout / 4);
    Result<replication::ScanSnapshotReply> reply =
        co_await set.call_any_member(replication::scan_snapshot_method, request, attempt_deadline);
    if (reply.ok() && reply->keys_size() == reply->values_size()) {
      // A member that was behind accepts a renewal as a first hold, also after an accepted loss.
      const std::uint64_t time = reply->applied_time();
      if (time != 0 &&
          last_entry_times_.try_emplace(set.get_replica_set().id(), time).first->second != time) {
        co_return make_error(ErrorCode::snapshot_unavailable,
                             "{} has given up writes of the backup's cut; take another backup",
                             set.get_replica_set().name());
      }
      storage::ScanResult result{{}, !reply->has_resume_key(), {reply->resume_key(), range.end}};
      for (int index = 0; index < reply->keys_size(); ++index) {
        result.entries.push_back(
            {std::move(*reply->mutable_keys(index)), std::move(*reply->mutable_values(index))});
      }
      co_return result;
    }
    if (runtime.get_monotonic_time() >= deadline) {
      co_return make_error(
          ErrorCode::unavailable, "no member of {} serves the backup's snapshot: {}",
          set.get_replica_set().name(), reply.ok() ? "malformed reply" : reply.error().message);
    }
    co_await sleep_for(runtime, 100ms);
  }
}

}  // namespace waybill::backup
