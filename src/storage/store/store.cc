#include "storage/store/store.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <tuple>
#include <utility>

#include "runtime/executor.h"
#include "storage/values/value_file_engine.h"

namespace waybill::storage {
namespace {

// Shares of cache_bytes: the engine takes a tenth, the allocator an eighth, the memtables up to
// twice their limit, the scan cache up to a quarter, and the value cache whatever they leave. See
// journal/storage_cache.md.
constexpr std::uint64_t memtables_per_limit = 2;
// A value in transit is in a request, an evaluated result, a log payload, a predecessor and a
// reply.
constexpr std::uint64_t copies_per_value = 5;
constexpr std::uint64_t max_memtable_bytes = 128 * mebibyte;
// A memtable that filled faster than this is written back at full speed.
constexpr Duration min_paced_fill_duration = 2s;
constexpr Duration maintenance_interval = 1s;
// A finished garbage collection waits this long for a write-back that is due anyway.
constexpr Duration max_collection_commit_delay = 10s;
constexpr std::size_t prefetched_mutation_count = 64;

std::uint64_t get_memtable_limit_bytes(const Options& options) {
  return std::clamp<std::uint64_t>(options.cache_bytes / 8, 1, max_memtable_bytes);
}

// Members apply the same entries, and evenly loaded shards similar ones. First memtables of
// different sizes keep their write-backs apart from then on. See journal/tail_latency.md.
std::uint64_t choose_first_memtable_bytes(Runtime& runtime, std::uint64_t limit_bytes) {
  return limit_bytes - runtime.generate_random() % (limit_bytes - limit_bytes / 8);
}

std::uint64_t get_engine_cache_bytes(const Options& options) { return options.cache_bytes / 10; }

// Partly used slabs, metadata and freed pages that the allocator has not returned yet.
std::uint64_t get_allocator_bytes(const Options& options) { return options.cache_bytes / 8; }

std::uint64_t get_scan_cache_bytes(const Options& options) { return options.cache_bytes / 4; }

ValueFileOptions make_value_file_options(Runtime& runtime, const Options& options) {
  return {
      .min_value_bytes = options.min_file_value_bytes,
      .startup_key_tags = options.startup_key_tags,
      .min_value_to_delta_ratio = options.min_value_to_delta_ratio,
      .max_file_bytes = options.max_value_file_bytes,
      .relocation_memory_bytes = std::clamp(options.cache_bytes / 16, 4 * mebibyte, 128 * mebibyte),
      .random_seed = runtime.generate_random()};
}

Counter& get_read_counter(Runtime& runtime, std::string_view source) {
  return runtime.get_metrics().get_counter("waybill_storage_reads_total",
                                           "Reads by key, by where the value was found.",
                                           fmt::format("source=\"{}\"", source));
}

// A document and its session mark are not worth a second search, but a batch's misses overlap.
void prefetch_targets(ValueCache& cache, const Memtable& memtable,
                      std::span<const WriteBatch::Mutation> mutations) {
  constexpr std::size_t min_count = 4;
  if (mutations.size() < min_count) return;
  for (const WriteBatch::Mutation& mutation :
       mutations | std::views::take(prefetched_mutation_count)) {
    if (const auto* put = std::get_if<WriteBatch::KeyMutation>(&mutation)) {
      cache.queue_prefetch(put->key, PrefetchTarget::entry);
      memtable.prefetch_page(put->key);
    }
  }
  cache.run_prefetches();
}

}  // namespace

Result<std::unique_ptr<Store>> Store::open(Runtime& runtime, const std::string& directory,
                                           EngineFactory engine_factory, Options options,
                                           LogCheck check_log) {
  const EngineResources resources{
      .cache_bytes = get_engine_cache_bytes(options),
      .page_cache_bytes =
          options.memory_bytes - std::min(options.memory_bytes, options.cache_bytes),
      .batch_bytes = get_memtable_limit_bytes(options),
      .ballast = std::make_shared<Ballast>(runtime.get_file_system(), directory),
      .check_earlier_state = make_state_check(std::move(check_log), directory)};
  auto data_directory = std::make_shared<DataDirectory>(runtime.get_file_system(), directory,
                                                        std::move(engine_factory), resources,
                                                        make_value_file_options(runtime, options));
  ASSIGN_OR_RETURN(OpenedEngine opened, data_directory->open_current_engine());
  std::unique_ptr<Store> store(new Store(runtime, std::move(data_directory), options, resources));
  for (const EngineFile& file : opened.engine->list_files()) store->file_bytes_ += file.size;
  store->adopt_engine(std::move(opened));
  store->tasks_.spawn(store->run_write_back());
  store->tasks_.spawn(store->run_maintenance(), WorkClass::maintenance);
  store->tasks_.spawn(store->serve_compaction_requests(), WorkClass::maintenance);
  if (!store->is_open()) store->tasks_.spawn(store->retry_open());
  return store;
}

Store::Store(Runtime& runtime, std::shared_ptr<DataDirectory> directory, const Options& options,
             const EngineResources& resources)
    : runtime_(runtime),
      directory_(std::move(directory)),
      options_(options),
      memtable_limit_bytes_(get_memtable_limit_bytes(options)),
      write_back_threshold_bytes_(choose_first_memtable_bytes(runtime, memtable_limit_bytes_)),
      caches_(std::make_shared<Caches>(get_scan_cache_bytes(options), options)),
      pending_reads_(runtime),
      engine_mutex_(runtime),
      write_back_due_(runtime),
      memtable_written_(runtime),
      damage_changed_(runtime),
      scrubber_(runtime, directory_, options.scrub_interval, damage_changed_),
      cache_hits_(get_read_counter(runtime, "cache")),
      cache_misses_(get_read_counter(runtime, "engine")),
      disk_reads_(get_read_counter(runtime, "background")),
      written_bytes_(runtime.get_metrics().get_counter("waybill_storage_written_bytes_total",
                                                       "Bytes written back to the engine.")),
      cached_bytes_(runtime.get_metrics().get_gauge("waybill_storage_cached_bytes",
                                                    "Memory that the value cache uses.")),
      scan_cache_bytes_(runtime.get_metrics().get_gauge("waybill_storage_scan_cache_bytes",
                                                        "Memory that the scan cache uses.")),
      io_budget_(runtime, resources.limiter, options.maintenance_bytes_per_second),
      disk_space_(
          runtime, directory_->get_path(), resources.ballast,
          [this] {
            return DiskSpace::StoreSize{file_bytes_, get_unwritten_bytes(), retired_bytes_};
          },
          // Deletes and updates free no space until they are written back.
          [this](bool is_urgent) {
            if (state_.active_.get_byte_count() > 0)
              schedule_write_back(is_urgent ? Duration::zero() : options_.range_removal_delay);
          }),
      garbage_collector_(runtime,
                         {[this] { return get_space_pressure(); },
                          [this](bool is_urgent) {
                            schedule_write_back(is_urgent ? Duration::zero()
                                                          : std::min(options_.range_removal_delay,
                                                                     max_collection_commit_delay));
                          },
                          memtable_written_, io_budget_, scrubber_}),
      tasks_(runtime) {
  runtime.get_memory().set_member_limits(options.cache_bytes);
  io_budget_.watch_latency(pending_reads_.get_durations());
  state_.store_ = this;
  state_.caches_ = caches_;
  state_.active_ = Memtable(options.memtable_page_entries);
}

Store::~Store() { *is_write_back_paced_ = false; }

void Store::apply(WriteBatch batch, const AppliedPosition& position) {
  CHECK(position.index >= get_applied_index(), "index={} precedes applied_index={}", position.index,
        get_applied_index());
  CHECK(is_open(), "index={} is applied to a store that did not open", position.index);
  if (!batch.is_empty()) is_standby_ = batch.is_standby() && options_.standby_cache_interval > 1;
  const std::uint64_t previous_replay_bytes = replay_bytes_;
  const std::span mutations(batch.get_mutations());
  for (std::size_t offset = 0; offset < mutations.size(); ++offset) {
    if (offset % prefetched_mutation_count == 0) {
      prefetch_targets(cache_, state_.active_, mutations.subspan(offset));
    }
    WriteBatch::Mutation& mutation = mutations[offset];
    if (auto* range = std::get_if<KeyRange>(&mutation)) {
      state_.active_.remove_range(*range);
      cache_.invalidate_range(std::move(*range));
      schedule_write_back(disk_space_.is_full() ? Duration::zero() : options_.range_removal_delay);
      continue;
    }
    if (const auto* run = std::get_if<std::shared_ptr<const SortedRun>>(&mutation)) {
      for (std::size_t index = 0; index < (*run)->size(); ++index) {
        cache_.invalidate_key((**run)[index].key);
        if (tombstone_span_) tombstone_span_->exclude_key((**run)[index].key);
      }
      replay_bytes_ += (*run)->get_allocated_bytes();
      state_.active_.put_run(*run);
      continue;
    }
    apply_mutation(std::get<WriteBatch::KeyMutation>(mutation));
  }
  state_.position_ = position;
  state_.mutation_count_ += mutations.size();
  state_.mutation_bytes_ += replay_bytes_ - previous_replay_bytes;
  disk_space_.record_write(replay_bytes_ - previous_replay_bytes);
  handle_memtable_growth();
}

void Store::handle_memtable_growth() {
  resize_value_cache();
  if (*is_write_back_paced_ && state_.active_.get_byte_count() >= memtable_limit_bytes_ / 2) {
    *is_write_back_paced_ = false;
  }
  if (is_write_back_due()) write_back_due_.notify_all();
  if (!overload_time_ && is_overloaded()) overload_time_ = runtime_.get_monotonic_time();
}

void Store::apply_mutation(WriteBatch::KeyMutation& mutation) {
  auto& [key, value, cache_policy, delta] = mutation;
  CHECK(!key.empty());
  replay_bytes_ += key.size() + (value ? value->size() : 0);
  if (value) largest_value_bytes_ = std::max<std::uint64_t>(largest_value_bytes_, value->size());
  if (tombstone_span_ && value) tombstone_span_->exclude_key(key);
  if (!value && write_back_deadline_ == no_deadline)
    schedule_write_back(options_.range_removal_delay);
  Memtable& memtable = state_.active_;
  if (!delta.empty() && value->size() >= options_.min_delta_value_bytes) {
    deltas_.record_delta(key, memtable.find(key), value, delta);
  }
  if (cache_policy == CachePolicy::bypass) {
    cache_.invalidate_key(key);
    memtable.put(key, std::move(value), {});
  } else if (!is_standby_ || cache_.contains(key) ||
             ++standby_put_count_ % options_.standby_cache_interval == 0) {
    const bool awaits_block =
        caches_written_blocks_ && value && value->size() >= options_.min_file_value_bytes;
    Memtable::Hint& hint = cache_.put(key, value, awaits_block);
    hint = memtable.put(key, std::move(value), hint);
  } else {
    const std::uint64_t overwrite_count = memtable.get_overwrite_count();
    const Memtable::Hint hint = memtable.put(key, value, {});
    if (memtable.get_overwrite_count() > overwrite_count) cache_.put(key, std::move(value)) = hint;
  }
}

void Store::resize_value_cache() {
  const std::uint64_t scan_bytes = scan_cache_.get_byte_count();
  // The documented bound has room for this much beside cache_bytes.
  const std::uint64_t spare_bytes = options_.cache_bytes / 8 + 16 * mebibyte;
  const std::uint64_t request_bytes =
      std::max(runtime_.get_memory().get_used_bytes(), spare_bytes) - spare_bytes;
  const std::uint64_t used_bytes =
      request_bytes + get_engine_cache_bytes(options_) + engine_->get_excess_cache_bytes() +
      get_allocator_bytes(options_) + scan_bytes + get_unwritten_bytes() + charged_bytes_ +
      copies_per_value * largest_value_bytes_;
  cache_.set_capacity(options_.cache_bytes - std::min(options_.cache_bytes, used_bytes));
  cached_bytes_.set_value(double(cache_.get_byte_count()));
  scan_cache_bytes_.set_value(double(scan_bytes));
}

void Store::schedule_write_back(Duration delay) {
  write_back_deadline_ = std::min(write_back_deadline_, runtime_.get_deadline_after(delay));
  write_back_due_.notify_all();
}

std::uint64_t Store::get_unwritten_bytes() const {
  return state_.active_.get_byte_count() + state_.frozen_.get_byte_count();
}

bool Store::is_overloaded() const {
  return get_unwritten_bytes() >= memtables_per_limit * memtable_limit_bytes_;
}

Duration Store::get_write_back_stall() const {
  if (!overload_time_ || !is_overloaded()) return {};
  return runtime_.get_monotonic_time() - *overload_time_;
}

Task<> Store::wait_for_capacity() {
  while (is_overloaded()) co_await memtable_written_.wait();
}

Duration Store::measure_write_back_hang() {
  if (!write_back_) return {};
  const MonotonicTime now = runtime_.get_monotonic_time();
  const WriteProgress& progress = *write_back_->progress;
  const std::uint64_t step_count = progress.step_count;
  if (std::exchange(write_back_->step_count, step_count) != step_count || progress.is_computing) {
    write_back_->progress_time = now;
  }
  return has_headroom() ? Duration::zero() : now - write_back_->progress_time;
}

bool Store::has_headroom() const {
  return get_unwritten_bytes() <= memtable_limit_bytes_ + memtable_limit_bytes_ / 4;
}

Task<> Store::wait_for_headroom() {
  while (!has_headroom()) {
    *is_write_back_paced_ = false;
    co_await memtable_written_.wait();
  }
}

Task<Status> Store::flush(FlushSpeed speed) {
  const bool is_unchanged = state_.position_ == durable_position_ && state_.position_.index > 0 &&
                            get_unwritten_bytes() == 0;
  if (is_unchanged) co_return Status();
  if (open_error_) co_return *open_error_;
  const std::uint64_t flush_number = ++requested_flush_count_;
  if (speed == FlushSpeed::full) {
    full_speed_flush_number_ = flush_number;
    *is_write_back_paced_ = false;
  }
  write_back_due_.notify_all();
  while (completed_flush_count_ < flush_number) co_await memtable_written_.wait();
  co_return Status();
}

Task<Result<Checkpoint>> Store::create_checkpoint() {
  co_await scrubber_.wait_for_requested_pass();
  if (const Error* damage = find_damage()) co_return *damage;
  CO_RETURN_IF_ERROR(co_await flush());
  const Mutex::Lock lock = co_await engine_mutex_.lock();
  // A failed write-back may have changed the engine.
  if (write_back_error_) co_return *write_back_error_;
  Result<Checkpoint> checkpoint = co_await run_in_background(
      runtime_, ThreadPool::storage,
      [directory = directory_, engine = engine_] { return directory->create_checkpoint(*engine); });
  if (checkpoint.ok()) checkpoint->position = durable_position_;
  co_return checkpoint;
}

// A file that a compaction has replaced has its last link in the checkpoint, and freeing gibibytes
// at once blocks the disk. Steps of truncation are unsafe, because another checkpoint may share it.
Task<Status> Store::remove_checkpoint_file(const Checkpoint& checkpoint, std::size_t file_index) {
  const EngineFile& file = checkpoint.files.at(file_index);
  const std::vector<EngineFile> live_files = co_await run_in_background(
      runtime_, ThreadPool::maintenance, [engine = engine_] { return engine->list_files(); });
  if (!disk_space_.is_full() && std::ranges::count(live_files, file.name, &EngineFile::name) == 0) {
    co_await io_budget_.acquire_bytes(IoConsumer::checkpoint, file.size / deletion_cost_divisor);
  }
  co_return co_await remove_path(checkpoint.directory + "/" + file.name);
}

Task<Status> Store::remove_path(std::string path) {
  co_return co_await run_in_background(
      runtime_, ThreadPool::maintenance,
      [&file_system = runtime_.get_file_system(), path] { return file_system.remove_path(path); });
}

Task<Status> Store::add_staged_entries(std::vector<KeyValue> entries, AppliedPosition position) {
  co_return co_await run_in_background(
      runtime_, ThreadPool::bulk,
      [assembler = assembler_, entries = std::move(entries), position,
       enables_value_files = may_enable_value_files()]() mutable {
        return assembler->add_entries(std::exchange(entries, {}), position, enables_value_files);
      });
}

Task<Status> Store::finish_staged_entries() {
  co_return co_await run_in_background(
      runtime_, ThreadPool::bulk, [assembler = assembler_] { return assembler->stage_state(); });
}

Task<Status> Store::remove_staged_files() {
  co_return co_await run_in_background(
      runtime_, ThreadPool::bulk, [assembler = assembler_] { return assembler->remove_files(); });
}

Task<Status> Store::verify_staged_files() {
  const std::string path = get_staging_directory();
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                      co_await run_in_background(runtime_, ThreadPool::maintenance,
                                                 [&file_system = runtime_.get_file_system(), path] {
                                                   return file_system.list_directory(path);
                                                 }));
  for (const std::string& name : names) {
    CO_RETURN_IF_ERROR(co_await scrubber_.verify_file(path, name));
  }
  co_return Status();
}

Task<Status> Store::install_checkpoint(AppliedPosition position) {
  const Mutex::Lock lock = co_await engine_mutex_.lock();
  CO_RETURN_IF_ERROR(co_await run_in_background(
      runtime_, ThreadPool::storage,
      [directory = directory_, position] { return directory->open_staged_checkpoint(position); }));
  Result<OpenedEngine> opened = co_await run_in_background(
      runtime_, ThreadPool::storage,
      [directory = directory_, engine = engine_]() -> Result<OpenedEngine> {
        engine->stop_background_work();
        ASSIGN_OR_RETURN(OpenedEngine installed, directory->install_verified_checkpoint());
        installed.removal_status = directory->remove_obsolete_files();
        return installed;
      });
  if (!opened.ok()) {
    runtime_.stop_on_fatal_error("checkpoint install failed: " + opened.error().to_string());
    co_return std::move(opened).error();
  }
  const PinnedValues values = co_await read_pinned_keys(opened->snapshot);
  // Closing the old engine frees the disk space of its files, which can take seconds.
  auto replaced = std::tuple(engine_, state_.base_, state_.active_, state_.frozen_);
  adopt_engine(*std::move(opened), values);
  destroy_in_background(runtime_, std::move(replaced));
  memtable_written_.notify_all();
  co_return Status();
}

void Store::adopt_engine(OpenedEngine opened, const PinnedValues& pinned_values) {
  scrubber_.watch_engine(opened);
  open_error_ = std::move(opened.open_error);
  if (open_error_) WAYBILL_LOG(runtime_, error, "store_not_opened", "{}", open_error_->to_string());
  if (!opened.removal_status.ok()) {
    WAYBILL_LOG(runtime_, warning, "file_removal_failed", "{}",
                opened.removal_status.error().message);
  }
  write_back_.reset();
  write_back_error_.reset();
  overload_time_.reset();
  damage_changed_.notify_all();
  engine_ = std::move(opened.engine);
  value_files_ = std::move(opened.value_files);
  garbage_collector_.watch_engine(value_files_);
  chunked_values_ = std::move(opened.chunked_values);
  state_.base_ = std::move(opened.snapshot);
  state_.base_version_ = scan_cache_.invalidate_all();
  state_.active_.take_content();
  deltas_ = {};
  state_.frozen_ = Memtable();
  state_.position_ = durable_position_ = opened.position;
  state_.generation_ = opened.generation;
  was_opened_with_data_ = opened.position.index > 0;
  replay_bytes_ = 0;
  cache_.invalidate_range({});
  resize_value_cache();
  for (auto& [key, pinned] : pinned_keys_) {
    const auto value = pinned_values.find(key);
    pinned.base_value = value != pinned_values.end() ? value->second : std::nullopt;
  }
}

bool Store::may_enable_value_files() const {
  return get_cluster_version_() >= ClusterVersion::release_0_3;
}

SpacePressure Store::get_space_pressure() const {
  if (find_space_error() != nullptr) return SpacePressure::exhausted;
  if (disk_space_.is_full()) return SpacePressure::full;
  return disk_space_.is_low() ? SpacePressure::low : SpacePressure::none;
}

bool Store::is_write_back_due() const {
  return state_.active_.get_byte_count() >= write_back_threshold_bytes_ ||
         replay_bytes_ > options_.max_replay_bytes ||
         requested_flush_count_ > completed_flush_count_;
}

Task<> Store::retry_open() {
  Backoff backoff = make_damage_backoff();
  while (true) {
    if (open_error_ && open_error_->code == ErrorCode::out_of_disk_space) backoff.reset();
    co_await backoff.wait(runtime_);
    const Mutex::Lock lock = co_await engine_mutex_.lock();
    if (is_open()) co_return;
    Result<OpenedEngine> opened = co_await run_in_background(
        runtime_, ThreadPool::storage,
        [directory = directory_] { return directory->open_current_engine(); });
    if (opened.ok() && !opened->open_error) adopt_engine(*std::move(opened));
  }
}

Task<> Store::run_maintenance() {
  MetricsRegistry& metrics = runtime_.get_metrics();
  Gauge& file_bytes = metrics.get_gauge("waybill_storage_file_bytes",
                                        "Size of the table files and the value files.");
  Gauge& level0_files = metrics.get_gauge("waybill_storage_level0_files",
                                          "Written-back files that are not compacted yet.");
  Gauge& pending_bytes = metrics.get_gauge("waybill_storage_pending_compaction_bytes",
                                           "Bytes that compactions have yet to rewrite.");
  std::uint64_t previous_generation = state_.generation_;
  while (true) {
    const std::uint64_t generation = state_.generation_;
    // The pool is ordered, so this never overlaps a write or an install.
    const EngineStatistics statistics = co_await run_in_background(
        runtime_, ThreadPool::storage,
        [engine = engine_, is_full = disk_space_.is_full(),
         enabled_engine = may_enable_value_files() ? value_files_ : nullptr] {
          if (enabled_engine) enabled_engine->enable_files();
          return engine->run_maintenance(is_full);
        });
    if (const Status damage = engine_->take_background_damage(); !damage.ok()) {
      scrubber_.report_damage(damage.error());
    }
    file_bytes_ = statistics.file_bytes;
    retired_bytes_ = statistics.retired_bytes;
    if (std::exchange(previous_generation, generation) != generation) disk_space_.reset_growth();
    file_bytes.set_value(double(statistics.file_bytes));
    level0_files.set_value(double(statistics.level0_file_count));
    pending_bytes.set_value(double(statistics.pending_compaction_bytes));
    co_await memtable_written_.wait(runtime_.get_deadline_after(maintenance_interval));
  }
}

// An operator requests a full compaction by creating a file.
Task<> Store::serve_compaction_requests() {
  FileSystem& file_system = runtime_.get_file_system();
  const std::string path = directory_->get_path() + "/compact";
  while (true) {
    co_await sleep_for(runtime_, maintenance_interval);
    const Result<bool> is_requested =
        co_await run_in_background(runtime_, ThreadPool::storage,
                                   [&file_system, path] { return file_system.path_exists(path); });
    if (!is_requested.ok() || !*is_requested) continue;
    // The engine takes a document for live until its delete has been written back.
    if (!write_back_error_ && !(co_await flush()).ok()) continue;
    // The write-back holds it until it has released the snapshot that precedes it.
    const Mutex::Lock lock = co_await engine_mutex_.lock();
    co_await run_in_background(runtime_, ThreadPool::storage,
                               [&file_system, path, engine = engine_] {
                                 if (file_system.remove_path(path).ok())
                                   engine->request_full_compaction();
                               });
  }
}

Task<> Store::run_write_back() {
  Gauge& space_wait = get_space_wait_gauge(runtime_, "write_back");
  Backoff backoff = make_damage_backoff();
  while (true) {
    while (!write_back_ && !is_write_back_due() &&
           runtime_.get_monotonic_time() < write_back_deadline_) {
      co_await write_back_due_.wait(write_back_deadline_);
    }
    const Status status = co_await write_frozen_memtable();
    space_wait.set_value(find_space_error() != nullptr ? 1 : 0);
    if (status.ok()) {
      backoff.reset();
    } else if (is_recoverable(status.error())) {
      if (status.error().code == ErrorCode::out_of_disk_space) backoff.reset();
      co_await backoff.wait(runtime_);
    } else {
      co_return runtime_.stop_on_fatal_error("storage failed: " + status.error().to_string());
    }
  }
}

void Store::freeze_active_memtable() {
  CHECK(state_.frozen_.get_byte_count() == 0, "an unwritten memtable of {} bytes is still frozen",
        state_.frozen_.get_byte_count());
  const bool is_memtable_full = state_.active_.get_byte_count() >= write_back_threshold_bytes_;
  if (is_memtable_full) write_back_threshold_bytes_ = memtable_limit_bytes_;
  replay_bytes_ = 0;
  largest_value_bytes_ -= largest_value_bytes_ / 4;
  write_back_deadline_ = no_deadline;
  state_.frozen_ = state_.active_.take_content();
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration fill_duration = now - std::exchange(last_write_back_time_, now);
  *is_write_back_paced_ = full_speed_flush_number_ <= completed_flush_count_ &&
                          fill_duration >= min_paced_fill_duration;
  // A compaction reads and writes each byte. Below this rate, the steps of its backlog suffice.
  const bool outruns_budget =
      2 * double(state_.frozen_.get_byte_count()) >
      to_seconds(fill_duration) * double(options_.maintenance_bytes_per_second);
  write_back_ = WriteBack{
      state_.position_,
      requested_flush_count_,
      {.is_paced = is_write_back_paced_.get(),
       .fill_duration = fill_duration,
       .is_bulk = is_memtable_full && outruns_budget,
       .is_read_expected = !is_standby_ && (was_opened_with_data_ || cache_.has_evicted())}};
  write_back_->chunk_bytes = options_.value_chunk_bytes;
  write_back_->enables_value_files = may_enable_value_files();
  caches_written_blocks_ = write_back_->enables_value_files && cache_.has_evicted();
  write_back_->returns_blocks = caches_written_blocks_;
  write_back_->deltas = std::make_shared<DeltaTracker>(std::exchange(deltas_, {}));
  write_back_->progress_time = now;
}

Result<Store::WrittenMemtable> Store::write_memtable(const std::shared_ptr<ValueFileEngine>& engine,
                                                     ChunkedValues& chunked_values,
                                                     ScanCache& scan_cache,
                                                     const Memtable& memtable,
                                                     const WriteBack& write_back) {
  WriteProgress& progress = *write_back.progress;
  progress.is_computing = true;
  EngineBatch batch = memtable.to_engine_batch(
      write_back.hints, write_back.enables_value_files ? write_back.chunk_bytes : 0);
  batch.hints.step_count = &progress.step_count;
  if (write_back.enables_value_files) engine->enable_files();
  const std::string metadata = encode_metadata(write_back.position, engine->has_enabled_files());
  batch.entries.insert(batch.entries.begin(), {{}, metadata});
  write_back.deltas->add_copies(batch);
  std::vector<WrittenBlock> blocks;
  if (write_back.returns_blocks) {
    batch.observe_block = [&, entry_count = batch.entries.size()](
                              std::size_t entry_index, std::string block,
                              std::shared_ptr<const std::string> dictionary) {
      // Later entries are chunks.
      if (entry_index >= entry_count) return;
      const EngineBatch::Entry& entry = batch.entries[entry_index];
      Value compressed =
          make_compressed_value(std::move(block), std::move(dictionary), entry.value->size());
      if (compressed) blocks.push_back({entry.key, *entry.value, std::move(compressed)});
    };
  }
  progress.is_computing = false;
  RETURN_IF_ERROR(chunked_values.write_batch(*engine, batch, write_back.chunk_bytes));
  progress.is_computing = true;
  return WrittenMemtable{scan_cache.apply_batch(batch), create_owning_snapshot(engine),
                         std::move(blocks)};
}

// Repeats a failed write-back, and otherwise freezes the active memtable first.
Task<Status> Store::write_frozen_memtable() {
  const Mutex::Lock lock = co_await engine_mutex_.lock();
  if (open_error_) co_return *open_error_;
  if (!write_back_) freeze_active_memtable();
  const WriteBack write_back = *write_back_;
  CHECK(write_back.position.index >= durable_position_.index,
        "the write-back's index={} precedes durable_index={}", write_back.position.index,
        durable_position_.index);
  // The jobs keep `is_paced` alive for the hints.
  Result<WrittenMemtable> written = co_await run_in_background(
      runtime_, ThreadPool::storage,
      [directory = directory_, engine = value_files_, chunked_values = chunked_values_,
       caches = caches_, memtable = state_.frozen_, write_back,
       is_paced = is_write_back_paced_]() -> Result<WrittenMemtable> {
        RETURN_IF_ERROR(directory->prepare_write(write_back.position));
        return write_memtable(engine, *chunked_values, caches->scans, memtable, write_back);
      });
  if (!written.ok()) {
    if (find_space_error() == nullptr) {
      WAYBILL_LOG(runtime_, error, "write_back_failed", "{}", written.error().to_string());
    }
    write_back_error_ = written.error();
    damage_changed_.notify_all();
    co_return std::move(written).error();
  }
  if (std::exchange(write_back_error_, std::nullopt)) damage_changed_.notify_all();
  write_back_.reset();
  durable_position_ = write_back.position;
  completed_flush_count_ = write_back.flush_number;
  written_bytes_.increment(state_.frozen_.get_byte_count());
  file_bytes_ += state_.frozen_.get_byte_count();
  auto free_memtable = [memtable = state_.frozen_, base = state_.base_, write_back,
                        is_paced = is_write_back_paced_]() mutable {
    memtable.free_content(write_back.hints);
    // Releasing a snapshot waits for RocksDB's mutex.
    base.reset();
  };
  retire_frozen_memtable(std::move(written->base), written->version);
  co_await cache_blocks(written->blocks);
  co_await run_in_background(runtime_, ThreadPool::storage, std::move(free_memtable));
  co_return Status();
}

// Compressing a value costs twenty times as much as this.
Task<> Store::cache_blocks(std::span<WrittenBlock> blocks) {
  while (!blocks.empty()) {
    const std::span slice = blocks.first(std::min(blocks.size(), prefetched_mutation_count));
    for (const WrittenBlock& block : slice) cache_.queue_prefetch(block.key, PrefetchTarget::entry);
    cache_.run_prefetches();
    for (auto& [key, original, compressed] : slice)
      cache_.adopt_block(key, original, std::move(compressed));
    blocks = blocks.subspan(slice.size());
    co_await yield_if_needed(runtime_);
  }
}

void Store::retire_frozen_memtable(std::shared_ptr<const EngineSnapshot> base,
                                   ScanCache::Version version) {
  for (auto& [key, pinned] : pinned_keys_) {
    if (auto value = state_.frozen_.find(key)) pinned.base_value = std::move(value);
  }
  state_.frozen_ = Memtable();
  if (!is_overloaded()) overload_time_.reset();
  state_.base_ = std::move(base);
  state_.base_version_ = version;
  resize_value_cache();
  memtable_written_.notify_all();
}

const Error* Store::find_space_error() const {
  const bool is_full = write_back_error_ && write_back_error_->code == ErrorCode::out_of_disk_space;
  return is_full ? &*write_back_error_ : nullptr;
}

const Error* Store::find_damage() const {
  if (open_error_) return &*open_error_;
  const bool is_unwritable = write_back_error_ && write_back_error_->code == ErrorCode::corruption;
  return is_unwritable ? &*write_back_error_ : scrubber_.find_damage();
}

}  // namespace waybill::storage
