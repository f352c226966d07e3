#include "shard/statistics/statistics.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "shard/state/write_batch.h"
#include "shard/statistics/interval_measurement.h"

namespace waybill::shard {
namespace {

// The segment limit grows with the measured total, so each scan is kept short.
constexpr std::size_t max_pieces_per_scan = 16;

}  // namespace

void Statistics::record_operation(IncarnationId incarnation, std::string_view key) {
  const auto usage = usages_.find(incarnation);
  if (usage == usages_.end()) return;
  usage->second.current_load.add_operation(key, context_.options.load_sample_count);
}

void Statistics::record_size_change(IncarnationId incarnation, std::string_view key, Size change) {
  const auto usage = usages_.find(incarnation);
  if (usage == usages_.end() || change == Size()) return;
  usage->second.segments.add_size(key, change);
  usage->second.is_changed = usage->second.needs_checkpoint = true;
  usage->second.unlogged_bytes += std::abs(change.bytes);
  if (change.count < 0) usage->second.unlogged_removal_count -= change.count;
  if (usage->second.is_checkpoint_urgent()) checkpoint_requested_.notify_all();
  if (measurement_ && measurement_->incarnation == incarnation &&
      measurement_->interval.contains(key)) {
    const replication::LogIndex next_index = context_.replica.get_last_position().index + 1;
    measurement_->changes.push_back({next_index, std::string(key), change});
  }
}

void Statistics::discard_segments(IncarnationId incarnation, const KeyInterval& interval) {
  const auto usage = usages_.find(incarnation);
  if (usage == usages_.end()) return;
  usage->second.segments.remove_segments(interval);
  if (measurement_ && measurement_->interval.overlaps(interval)) measurement_->is_void = true;
}

void Statistics::clear() {
  usages_.clear();
  measurement_.reset();
  load_interval_count_ = 0;
  refreshed_.notify_all();
}

Task<> Statistics::run_maintenance() {
  TaskGroup tasks(context_.runtime);
  tasks.spawn(run_measurements());
  tasks.spawn(run_checkpoints());
  while (true) {
    co_await sleep_for(context_.runtime, context_.options.statistics_interval);
    for (auto& [incarnation, usage] : usages_) {
      usage.last_load = std::exchange(usage.current_load, {});
    }
    ++load_interval_count_;
    refresh_requested_.notify_all();
  }
}

std::vector<IncarnationId> Statistics::list_incarnations() const {
  const auto incarnations = context_.catalog.get_collections() | std::views::keys;
  return {incarnations.begin(), incarnations.end()};
}

Task<> Statistics::run_measurements() {
  while (true) {
    std::erase_if(usages_,
                  [&](const auto& entry) { return context_.catalog.is_dropped(entry.first); });
    for (const IncarnationId incarnation : list_incarnations()) {
      const Status status = co_await update_usage(incarnation);
      if (!status.ok()) {
        WAYBILL_LOG(context_.runtime, debug, "measurement_stopped", "{}",
                    status.error().to_string());
      }
    }
    refreshed_.notify_all();
    co_await refresh_requested_.wait();
  }
}

Task<> Statistics::run_checkpoints() {
  while (true) {
    const MonotonicTime due_time =
        context_.runtime.get_deadline_after(context_.options.statistics_checkpoint_interval);
    for (bool is_due = false; !is_due;) {
      is_due = !co_await checkpoint_requested_.wait(due_time);
      for (const IncarnationId incarnation : list_incarnations()) {
        const auto usage = usages_.find(incarnation);
        if (usage == usages_.end() || !(is_due || usage->second.is_checkpoint_urgent())) continue;
        // It fails only when the term ends.
        std::ignore = co_await log_checkpoint(incarnation);
      }
    }
  }
}

Task<Status> Statistics::load_usage(IncarnationId incarnation, std::uint64_t key_version) {
  const std::string key = make_key(segment_tag, incarnation);
  CO_ASSIGN_OR_RETURN(const storage::Value checkpoint, co_await context_.store.get(key));
  CollectionUsage& usage = usages_[incarnation] = CollectionUsage();
  usage.key_version = key_version;
  usage.inherited_budget_bytes = static_cast<std::int64_t>(context_.options.max_segment_bytes);
  if (!checkpoint) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto statistics,
                      parse_record<messages::CollectionStatistics>(*checkpoint));
  // The bounds in a checkpoint from before a re-keying are not shard keys.
  if (statistics.shard_version() < key_version) co_return Status();
  usage.segments.import_segments(statistics);
  usage.failover_count = statistics.failover_count() + 1;
  // Makes a checkpoint urgent, so that the next primary counts this failover too.
  if (std::cmp_greater(usage.segments.get_total().bytes, context_.options.max_segment_bytes))
    usage.unlogged_removal_count = max_unlogged_removals + 1;
  co_return Status();
}

std::int64_t Statistics::get_segment_limit(const CollectionUsage& usage) const {
  const Options& options = context_.options;
  const std::uint64_t share = usage.segments.get_total().bytes / options.target_segment_count;
  return static_cast<std::int64_t>(
      std::max(options.min_segment_bytes, std::min(share, options.max_segment_bytes)));
}

Task<Status> Statistics::update_usage(IncarnationId incarnation) {
  while (const Collection* collection = context_.catalog.find_collection(incarnation)) {
    if (find_usage(*collection) == nullptr) {
      CO_RETURN_IF_ERROR(co_await load_usage(incarnation, collection->schema->key_version));
      continue;
    }
    CollectionUsage& usage = usages_.at(incarnation);
    std::optional<KeyInterval> interval;
    if (!is_complete(*collection)) {
      usage.is_changed = true;
      usage.segments.remove_unowned_segments(collection->owned);
      interval = usage.segments.find_unmeasured(collection->owned);
      if (!interval) usage.complete_version = collection->record.shard_version();
      refreshed_.notify_all();
    }
    if (!usage.is_changed) break;
    usage.needs_checkpoint = true;
    const std::int64_t limit = get_segment_limit(usage);
    // A successor measures a small collection again, so that needs no frequent checkpoints.
    if (std::cmp_greater(usage.segments.get_total().bytes, context_.options.max_segment_bytes)) {
      usage.max_unlogged_bytes = limit / 8;
    }
    if (!interval) interval = usage.segments.find_oversized(limit);
    if (!interval) interval = usage.segments.find_inherited(usage.inherited_budget_bytes);
    if (!interval) {
      usage.is_changed = false;
      usage.segments.merge_segments(limit / 2);
      if (usage.is_checkpoint_urgent()) checkpoint_requested_.notify_all();
      break;
    }
    CO_RETURN_IF_ERROR(co_await measure_segments(*collection, *interval));
  }
  co_return Status();
}

Task<Status> Statistics::measure_segments(const Collection& collection, KeyInterval interval) {
  const std::shared_ptr<const Schema> schema = collection.schema;
  const std::uint64_t shard_version = collection.record.shard_version();
  CollectionUsage& usage = usages_.at(schema->incarnation);
  measurement_ = Measurement{schema->incarnation, interval};
  // Changes staged before now are not in measurement_, so the snapshot must hold them.
  Status status = co_await context_.replica.wait_for_applied(
      context_.replica.get_last_position().index, no_deadline);
  const replication::LogIndex snapshot_index = context_.replica.get_applied_index();
  const Collection* current = context_.catalog.find_collection(schema->incarnation);
  measurement_->is_void |= current == nullptr || current->record.shard_version() != shard_version;
  const Result<std::vector<MeasuredInterval>> pieces = co_await measure_interval(
      context_, schema, interval, get_segment_limit(usage) / 2, max_pieces_per_scan);
  const Measurement measurement = *std::exchange(measurement_, std::nullopt);
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(pieces);
  if (measurement.is_void) co_return Status();

  const std::int64_t limit = get_segment_limit(usage);
  for (const MeasuredInterval& piece : *pieces) usage.segments.insert_segment(piece, limit);
  for (const auto& [index, key, change] : measurement.changes) {
    if (index > snapshot_index && key < pieces->back().interval.max)
      usage.segments.add_size(key, change);
  }
  if (pieces->back().interval.max != interval.max) usage.complete_version.reset();
  co_return Status();
}

Task<Status> Statistics::log_checkpoint(IncarnationId incarnation) {
  WriteBatch write_batch(context_);
  const WriteBatch::Step step = [&]() -> Status {
    const Collection* collection = context_.catalog.find_collection(incarnation);
    if (collection == nullptr || !is_complete(*collection)) return {};
    if (std::exchange(usages_.at(incarnation).needs_checkpoint, false))
      stage_checkpoint(write_batch, incarnation);
    return {};
  };
  co_return co_await write_batch.run_step(step);
}

void Statistics::stage_checkpoint(WriteBatch& write_batch, IncarnationId incarnation) {
  const Collection* collection = context_.catalog.find_collection(incarnation);
  if (collection == nullptr) return;
  std::string key = make_key(segment_tag, incarnation);
  if (find_usage(*collection) != nullptr) {
    CollectionUsage& usage = usages_.at(incarnation);
    usage.unlogged_bytes = usage.unlogged_removal_count = 0;
    messages::CollectionStatistics checkpoint;
    checkpoint.set_shard_version(collection->record.shard_version());
    if (usage.segments.has_inherited()) checkpoint.set_failover_count(usage.failover_count);
    usage.segments.export_segments(checkpoint);
    // Long shard keys could exceed a log entry.
    if (checkpoint.ByteSizeLong() <= document::max_document_bytes) {
      write_batch.put(std::move(key), checkpoint.SerializeAsString(), MutationKind::put_uncached);
      return;
    }
  }
  // A successor measures the segments again.
  write_batch.remove(std::move(key));
}

const Statistics::CollectionUsage* Statistics::find_usage(const Collection& collection) const {
  const auto found = usages_.find(collection.schema->incarnation);
  if (found == usages_.end() || found->second.key_version != collection.schema->key_version)
    return nullptr;
  return &found->second;
}

bool Statistics::is_complete(const Collection& collection) const {
  const CollectionUsage* usage = find_usage(collection);
  return usage != nullptr && usage->complete_version == collection.record.shard_version();
}

}  // namespace waybill::shard
