#include "shard/statistics/statistics.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "shard/state/write_batch.h"
#include "shard/statistics/interval_measurement.h"
#include "storage/store/range_reader.h"

namespace waybill::shard {
namespace {

// The segment limit grows with the measured total, so each scan is kept short.
constexpr std::size_t max_pieces_per_scan = 16;
// A checkpoint is due after this many journal records.
constexpr std::uint32_t max_journal_record_count = 4096;

// The bounds in a checkpoint from before a re-keying are not shard keys.
bool has_current_bounds(const messages::CollectionStatistics& checkpoint, const Schema& schema) {
  if (checkpoint.shard_key().empty()) return checkpoint.shard_version() >= schema.key_version;
  const Result<document::ShardKeyPattern> pattern =
      document::ShardKeyPattern::parse(document::DocumentView(checkpoint.shard_key()));
  return pattern.ok() && *pattern == schema.pattern;
}

}  // namespace

void Statistics::record_operation(IncarnationId incarnation, std::string_view key) {
  const auto usage = usages_.find(incarnation);
  if (usage == usages_.end()) return;
  usage->second.current_load.add_operation(key, context_.options.load_sample_count);
}

void Statistics::record_size_change(IncarnationId incarnation, std::string_view key, Size change) {
  if (change == Size()) return;
  if (change.count != 0 && uses_journal())
    context_.count_journal.add_change(incarnation, key, change);
  if (const auto found = usages_.find(incarnation); found != usages_.end()) {
    CollectionUsage& usage = found->second;
    usage.segments.add_size(key, change);
    usage.is_changed = usage.needs_checkpoint = true;
    usage.unlogged_bytes += std::abs(change.bytes);
    if (change.count == 0 ? usage.unlogged_bytes > usage.max_unlogged_bytes
                          : is_checkpoint_urgent(incarnation, usage)) {
      checkpoint_requested_.notify_all();
    }
  }
  if (measurement_ && measurement_->incarnation == incarnation &&
      measurement_->interval.contains(key)) {
    const replication::LogIndex next_index = context_.replica.get_last_position().index + 1;
    measurement_->changes.push_back({next_index, std::string(key), change});
  }
}

void Statistics::discard_segments(IncarnationId incarnation, const KeyInterval& interval) {
  if (measurement_ && measurement_->incarnation == incarnation &&
      measurement_->interval.overlaps(interval)) {
    measurement_->is_void = true;
  }
  const auto usage = usages_.find(incarnation);
  if (usage == usages_.end()) return;
  usage->second.segments.remove_segments(interval);
  usage->second.complete_version.reset();
}

void Statistics::clear() {
  usages_.clear();
  context_.count_journal.clear();
  measurement_.reset();
  load_interval_count_ = 0;
  refreshed_.notify_all();
}

bool Statistics::uses_journal() const {
  return context_.replica.get_cluster_version() >= ClusterVersion::release_0_3;
}

bool Statistics::is_checkpoint_urgent(IncarnationId incarnation,
                                      const CollectionUsage& usage) const {
  return usage.unlogged_bytes > usage.max_unlogged_bytes ||
         context_.count_journal.get_record_count(incarnation) >= max_journal_record_count;
}

Task<> Statistics::run_maintenance() {
  TaskGroup tasks(context_.runtime);
  tasks.spawn(run_measurements());
  tasks.spawn(run_checkpoints());
  MonotonicTime remeasurement_time = context_.runtime.get_deadline_after(remeasurement_interval);
  while (true) {
    co_await sleep_for(context_.runtime, context_.options.statistics_interval);
    const bool is_remeasurement_due = context_.runtime.get_monotonic_time() >= remeasurement_time;
    if (is_remeasurement_due) remeasurement_time += remeasurement_interval;
    for (auto& [incarnation, usage] : usages_) {
      usage.last_load = std::exchange(usage.current_load, {});
      if (!is_remeasurement_due) continue;
      usage.inherited_budget_bytes = static_cast<std::int64_t>(context_.options.max_segment_bytes);
      usage.is_changed = true;
    }
    ++load_interval_count_;
    refresh_requested_.notify_all();
  }
}

std::vector<IncarnationId> Statistics::list_incarnations() const {
  const auto incarnations = context_.catalog.get_collections() | std::views::keys;
  return {incarnations.begin(), incarnations.end()};
}

std::optional<IncarnationId> Statistics::find_demanded_incarnation() const {
  for (const auto& [incarnation, demand] : demands_) {
    const Collection* collection = context_.catalog.find_collection(incarnation);
    if (demand.failure.ok() && collection != nullptr && !has_exact_count(*collection)) {
      return incarnation;
    }
  }
  return std::nullopt;
}

// The collections take turns, so that a large one delays no other for longer than one scan.
Task<> Statistics::run_measurements() {
  while (true) {
    std::erase_if(usages_,
                  [&](const auto& entry) { return context_.catalog.is_dropped(entry.first); });
    bool has_work = false;
    for (const IncarnationId incarnation : list_incarnations()) {
      if (const std::optional<IncarnationId> demanded = find_demanded_incarnation()) {
        co_await advance_usage(*demanded);
      }
      if (co_await advance_usage(incarnation)) has_work = true;
      co_await yield_if_needed(context_.runtime);
    }
    refreshed_.notify_all();
    if (!has_work && !find_demanded_incarnation()) co_await refresh_requested_.wait();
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
        if (usage == usages_.end() || !(is_due || is_checkpoint_urgent(incarnation, usage->second)))
          continue;
        // It fails only when the term ends.
        std::ignore = co_await log_checkpoint(incarnation);
      }
    }
  }
}

Task<Status> Statistics::begin_measurement(const Collection& collection, KeyInterval interval) {
  const IncarnationId incarnation = collection.schema->incarnation;
  const std::uint64_t shard_version = collection.record.shard_version();
  measurement_ = Measurement{incarnation, std::move(interval)};
  Status status = co_await context_.replica.wait_for_applied(
      context_.replica.get_last_position().index, no_deadline);
  measurement_->snapshot_index = context_.replica.get_applied_index();
  const Collection* current = context_.catalog.find_collection(incarnation);
  measurement_->is_void |= current == nullptr || current->record.shard_version() != shard_version;
  co_return status;
}

// Reads the state that is applied when the task starts.
Task<Result<Statistics::CollectionUsage>> Statistics::read_usage(const Collection& collection) {
  const std::shared_ptr<const Schema> schema = collection.schema;
  const std::string checkpoint_key = make_key(segment_tag, schema->incarnation);
  storage::RangeReader reader(context_.store, storage::make_prefix_range(checkpoint_key),
                              context_.options.slice_documents);
  reader.pin_snapshot();
  CollectionUsage usage{.pattern = schema->pattern};
  replication::LogIndex checkpoint_index = 0;
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(const std::vector<storage::KeyValue> entries, co_await reader.read_chunk());
    for (const auto& [key, value] : entries) {
      if (key != checkpoint_key) {
        usage.has_earlier_journal = true;
        CO_RETURN_IF_ERROR(apply_journal_record(value, checkpoint_index, usage.segments));
        continue;
      }
      CO_ASSIGN_OR_RETURN(const auto checkpoint,
                          parse_record<messages::CollectionStatistics>(value));
      checkpoint_index = checkpoint.log_index();
      if (has_current_bounds(checkpoint, *schema)) usage.segments.import_segments(checkpoint);
    }
    co_await yield_if_needed(context_.runtime);
  }
  co_return usage;
}

Task<Status> Statistics::load_usage(const Collection& collection) {
  const IncarnationId incarnation = collection.schema->incarnation;
  Result<CollectionUsage> usage = CollectionUsage();
  const Status status = co_await begin_measurement(collection, {});
  if (status.ok() && !measurement_->is_void) {
    usage = co_await read_usage(*context_.catalog.find_collection(incarnation));
  }
  const Measurement measurement = *std::exchange(measurement_, std::nullopt);
  CO_RETURN_IF_ERROR(status);
  if (!usage.ok()) co_return usage.error();
  if (measurement.is_void) co_return Status();
  for (const auto& [index, key, change] : measurement.changes) {
    if (index > measurement.snapshot_index) usage->segments.add_size(key, change);
  }
  usage->inherited_budget_bytes = static_cast<std::int64_t>(context_.options.max_segment_bytes);
  usages_[incarnation] = *std::move(usage);
  co_return Status();
}

std::int64_t Statistics::get_segment_limit(const CollectionUsage& usage) const {
  const Options& options = context_.options;
  const std::uint64_t total_bytes = usage.segments.get_total().bytes;
  const std::uint64_t share = total_bytes / options.target_segment_count;
  return static_cast<std::int64_t>(
      std::max({options.min_segment_bytes, std::min(share, options.max_segment_bytes),
                total_bytes / options.large_segment_count}));
}

Task<bool> Statistics::advance_usage(IncarnationId incarnation) {
  const Collection* collection = context_.catalog.find_collection(incarnation);
  // The conversion of keys moves documents without record_size_change.
  if (collection == nullptr || !collection->record.has_current_keys()) co_return false;
  Status status;
  if (find_usage(*collection) == nullptr) {
    status = co_await load_usage(*collection);
  } else {
    const std::optional<KeyInterval> interval =
        select_interval(*collection, usages_.at(incarnation));
    if (!interval) co_return false;
    status = co_await measure_segments(*collection, *interval);
  }
  if (!status.ok()) {
    WAYBILL_LOG(context_.runtime, debug, "measurement_stopped", "{}", status.error().to_string());
    if (const auto demand = demands_.find(incarnation); demand != demands_.end()) {
      demand->second.failure = status;
    }
  }
  if (demands_.contains(incarnation)) refreshed_.notify_all();
  co_return status.ok();
}

// Returns the next interval to scan. Without one, it merges small segments.
std::optional<KeyInterval> Statistics::select_interval(const Collection& collection,
                                                       CollectionUsage& usage) {
  const IncarnationId incarnation = collection.schema->incarnation;
  std::optional<KeyInterval> interval;
  if (!is_complete(collection)) {
    usage.is_changed = true;
    usage.segments.remove_unowned_segments(collection.owned);
    interval = usage.segments.find_unmeasured(collection.owned);
    if (!interval) usage.complete_version = collection.record.shard_version();
    refreshed_.notify_all();
  }
  // Without a journal, every failover would repeat these scans.
  if (!interval && (uses_journal() || demands_.contains(incarnation))) {
    interval = usage.segments.find_inexact();
    usage.is_changed |= interval.has_value();
  }
  if (!usage.is_changed) return std::nullopt;
  usage.needs_checkpoint = true;
  const std::int64_t limit = get_segment_limit(usage);
  // A successor measures a small collection again, so its bytes need no frequent checkpoints.
  if (std::cmp_greater(usage.segments.get_total().bytes, context_.options.max_segment_bytes)) {
    usage.max_unlogged_bytes = limit / 8;
  }
  if (!interval) interval = usage.segments.find_oversized(limit);
  if (!interval) interval = usage.segments.find_inherited(usage.inherited_budget_bytes);
  if (interval) return interval;
  usage.is_changed = false;
  usage.segments.merge_segments(limit / 2);
  if (is_checkpoint_urgent(incarnation, usage)) checkpoint_requested_.notify_all();
  return std::nullopt;
}

Task<Status> Statistics::measure_segments(const Collection& collection, KeyInterval interval) {
  const std::shared_ptr<const Schema> schema = collection.schema;
  CollectionUsage& usage = usages_.at(schema->incarnation);
  const Status status = co_await begin_measurement(collection, interval);
  // A client waits for this scan, or for the next one.
  const auto is_paced = [this] { return demands_.empty(); };
  const Result<std::vector<MeasuredInterval>> pieces = co_await measure_interval(
      context_, schema, interval, get_segment_limit(usage) / 2, max_pieces_per_scan, is_paced);
  const Measurement measurement = *std::exchange(measurement_, std::nullopt);
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(pieces);
  if (measurement.is_void) co_return Status();

  const std::int64_t limit = get_segment_limit(usage);
  for (const MeasuredInterval& piece : *pieces) usage.segments.insert_segment(piece, limit);
  for (const auto& [index, key, change] : measurement.changes) {
    if (index > measurement.snapshot_index && key < pieces->back().interval.max)
      usage.segments.add_size(key, change);
  }
  if (pieces->back().interval.max != interval.max) usage.complete_version.reset();
  co_return Status();
}

Task<Status> Statistics::log_checkpoint(IncarnationId incarnation) {
  WriteBatch write_batch(context_);
  const WriteBatch::Step step = [&]() -> Status {
    const Collection* collection = context_.catalog.find_collection(incarnation);
    if (collection == nullptr || find_usage(*collection) == nullptr) return {};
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
  context_.count_journal.free_slots(incarnation);
  if (find_usage(*collection) != nullptr) {
    CollectionUsage& usage = usages_.at(incarnation);
    const replication::LogPosition last = context_.replica.get_last_position();
    if (std::exchange(usage.has_earlier_journal, false)) {
      write_batch.remove_range(make_earlier_journal_range(incarnation, last.term));
    }
    usage.unlogged_bytes = 0;
    if (!is_complete(*collection)) usage.segments.remove_unowned_segments(collection->owned);
    messages::CollectionStatistics checkpoint;
    checkpoint.set_shard_version(collection->record.shard_version());
    checkpoint.set_log_index(last.index + 1);
    checkpoint.set_shard_key(collection->record.metadata().shard_key());
    usage.segments.export_segments(checkpoint);
    if (!uses_journal()) {
      for (auto& segment : *checkpoint.mutable_segments()) segment.clear_is_count_exact();
    }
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
  if (found == usages_.end() || found->second.pattern != collection.schema->pattern) return nullptr;
  return &found->second;
}

bool Statistics::has_exact_count(const Collection& collection) const {
  return is_complete(collection) && !find_usage(collection)->segments.find_inexact();
}

bool Statistics::is_complete(const Collection& collection) const {
  const CollectionUsage* usage = find_usage(collection);
  return usage != nullptr && usage->complete_version == collection.record.shard_version();
}

}  // namespace waybill::shard
