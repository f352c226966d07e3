#include "storage/rocksdb/rocksdb_engine.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/checkpoint.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <thread>

#include "base/bytes.h"
#include "runtime/real/resource_shortage.h"
#include "storage/rocksdb/background_error_listener.h"
#include "storage/rocksdb/block_boundaries.h"
#include "storage/rocksdb/block_cache.h"
#include "storage/rocksdb/block_read_batch.h"
#include "storage/rocksdb/block_read_monitor.h"
#include "storage/rocksdb/info_log.h"
#include "storage/rocksdb/key_sample_collector.h"
#include "storage/rocksdb/removed_range_collector.h"
#include "storage/rocksdb/rocksdb_status.h"
#include "storage/rocksdb/space_reclaimer.h"
#include "storage/rocksdb/table_file.h"
#include "storage/rocksdb/table_file_system.h"
#include "storage/rocksdb/table_set_checks.h"
#include "storage/rocksdb/tombstone_limit.h"
#include "storage/rocksdb/yielding_collector.h"

namespace waybill::storage {
namespace {

// The rest of a longer scan would only evict other blocks; ScanCache serves repeated scans.
constexpr std::size_t max_block_cached_scan_entries = 128;

constexpr int compaction_trigger_file_count = 8;
// Compactions are not paced at this backlog, and writes wait above it. See measure_backlog.
constexpr int max_backlog = 6;
// The size of a full write-back.
constexpr double backlog_step_bytes = 128 * mebibyte;
// All members of a shard compact at the same time, so a compaction that is not urgent takes this
// multiple of its bytes from the I/O budget. Each step of its backlog halves that.
constexpr double relaxed_compaction_weight = 4;
// The first level holds about as much as a level 0 of pointers, and each further one this many
// times more. The upper levels thus add a seventh to the live data. See journal/compaction_style.md
// and journal/value_files.md.
constexpr std::uint64_t base_level_divisor = 2;
constexpr std::uint64_t min_base_level_bytes = 2 * mebibyte;
constexpr std::uint64_t max_table_bytes = 64 * mebibyte;
constexpr std::uint64_t max_compaction_bytes = 512 * mebibyte;
constexpr int level_size_ratio = 8;
// Level 0 must be compacted beside a deeper level or a removed range.
constexpr int concurrent_compaction_count = 2;
// Files are deleted in steps while no more than the inputs of the running compactions await that.
constexpr std::uint64_t max_trash_bytes = concurrent_compaction_count * max_compaction_bytes;
// For RocksDB, any rate enables the steps, which the I/O budget then paces. Zero disables them.
constexpr std::int64_t gradual_deletion_rate = INT64_MAX;
// New files go through the page cache if the engine has served this part of a batch's size since
// the previous batch.
constexpr std::uint64_t cached_file_read_divisor = 4;
// Reads by key bypass a page cache that can hold less than this part of the files. Its few hits
// would save less than filling it costs. See journal/miss_path.md.
constexpr std::uint64_t useful_page_cache_divisor = 4;
// See TablePolicy::fits_in_ballast.
constexpr std::uint64_t ballast_share_divisor = 4;
constexpr std::uint64_t min_block_cache_bytes = 512 * kibibyte;
constexpr std::size_t block_bytes = 16 * kibibyte;

rocksdb::Options make_options(rocksdb::Env& environment,
                              std::shared_ptr<rocksdb::Cache> block_cache,
                              std::uint64_t batch_bytes) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = std::move(block_cache);
  table.block_size = block_bytes;
  table.flush_block_policy_factory = make_block_boundary_policy();
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.cache_index_and_filter_blocks = true;
  // Every lookup consults a filter of each sorted run, so filters are whole and stay in the cache.
  table.metadata_cache_options.unpartitioned_pinning = rocksdb::PinningTier::kAll;
  // A cache miss then reads 4 KiB of an index instead of all of it.
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.checksum = rocksdb::kXXH3;

  rocksdb::Options options;
  options.env = &environment;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.statistics = make_block_read_monitor();
  options.compression = rocksdb::kLZ4Compression;
  // RocksDB's own memtable stays empty.
  options.write_buffer_size = 64 * kibibyte;
  options.level_compaction_dynamic_level_bytes = true;
  options.level0_file_num_compaction_trigger = compaction_trigger_file_count;
  options.max_bytes_for_level_base =
      std::max(batch_bytes / base_level_divisor, min_base_level_bytes);
  options.target_file_size_base = std::min(options.max_bytes_for_level_base, max_table_bytes);
  options.max_bytes_for_level_multiplier = level_size_ratio;
  // A compaction's inputs stay on the disk until it ends.
  options.max_compaction_bytes = max_compaction_bytes;
  options.max_background_compactions = concurrent_compaction_count;
  options.compaction_readahead_size = burst_bytes;
  options.access_hint_on_compaction_start = rocksdb::Options::NONE;
  options.writable_file_max_buffer_size = burst_bytes;
  options.bytes_per_sync = burst_bytes;
  options.strict_bytes_per_sync = true;
  options.avoid_unnecessary_blocking_io = true;
  // A small footprint for hosts with many nodes.
  options.allow_fallocate = false;
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.max_manifest_file_size = 16 * mebibyte;
  return options;
}

// DB::Open throws if it cannot start one of the threads that all databases share, and then leaks a
// database whose jobs go on using its environment. An empty database in memory therefore starts
// them. It stays open, because the timer's thread would end with the last database.
Status start_shared_threads() {
  static rocksdb::Env* const environment = rocksdb::NewMemEnv(rocksdb::Env::Default());
  static rocksdb::DB* database = nullptr;
  static const Status status = []() -> Status {
    try {
      return convert_status(
          rocksdb::DB::Open(make_options(*environment, make_block_cache(min_block_cache_bytes), 0),
                            "/shared-threads", &database));
    } catch (const std::system_error& error) {
      return make_system_error("create", "RocksDB's threads", error.code().value());
    }
  }();
  return status;
}

// It starts the thread that deletes files.
Result<std::shared_ptr<rocksdb::SstFileManager>> make_file_manager(rocksdb::Env& environment) {
  while (true) {
    try {
      // RocksDB deletes files at once above a ratio of obsolete to live bytes, and does not count
      // ingested files as live, so no finite ratio is safe. See limit_trash.
      return std::shared_ptr<rocksdb::SstFileManager>(rocksdb::NewSstFileManager(
          &environment, nullptr, "", gradual_deletion_rate, /*delete_existing_trash=*/false,
          nullptr,
          /*max_trash_db_ratio=*/std::numeric_limits<double>::infinity(), deletion_step_bytes));
    } catch (const std::system_error&) {
      if (!wait_for_resource(EAGAIN)) return make_system_error("create", "a thread", EAGAIN);
    }
  }
}

// Without a CURRENT file, RocksDB would create an empty database and delete the table files.
Status check_current_file(rocksdb::Env& environment, const std::string& directory) {
  std::vector<std::string> names;
  RETURN_IF_ERROR(convert_status(environment.GetChildren(directory, &names)));
  const auto is_table = [](const std::string& name) { return name.ends_with(".sst"); };
  if (std::ranges::count(names, current_file_name) > 0 || std::ranges::none_of(names, is_table))
    return {};
  return make_error(ErrorCode::corruption, "{} has table files but no CURRENT file", directory);
}

Status verify_file(const std::string& directory, const std::string& name,
                   const EngineResources& resources) {
  TablePolicy policy{.limiter = resources.limiter};
  const auto environment = rocksdb::NewCompositeEnv(make_table_file_system(policy));
  rocksdb::Options options;
  options.env = environment.get();
  if (name == current_file_name) {
    // This reads every record of the manifest that the file names.
    std::vector<std::string> families;
    return convert_status(rocksdb::DB::ListColumnFamilies(options, directory, &families));
  }
  if (!name.ends_with(".sst")) return {};
  const DirectReadScope direct_scope(true);
  const PacedReadScope paced_scope(true);
  rocksdb::SstFileReader reader(make_uncached_options(options));
  RETURN_IF_ERROR(convert_status(reader.Open(fmt::format("{}/{}", directory, name))));
  rocksdb::ReadOptions read_options;
  read_options.readahead_size = burst_bytes;
  return convert_status(reader.VerifyChecksum(read_options));
}

class RocksDbSnapshot final : public EngineSnapshot {
 public:
  RocksDbSnapshot(rocksdb::DB& database, const TablePolicy& policy,
                  std::atomic<std::uint64_t>& read_bytes)
      : database_(database),
        snapshot_(database.GetSnapshot()),
        policy_(policy),
        read_bytes_(read_bytes) {}
  ~RocksDbSnapshot() override { database_.ReleaseSnapshot(snapshot_); }

  Result<Value> get(std::string_view key, ReadMode mode, CachePolicy policy) const override {
    const DirectLookupScope direct_scope(policy == CachePolicy::bypass &&
                                         policy_.has_direct_lookups);
    return look_up_key(key, mode, policy);
  }

  OptionalValues get_many(std::span<const std::string> keys) const override {
    const bool is_direct = policy_.has_direct_lookups;
    const DirectLookupScope direct_scope(is_direct);
    OptionalValues values(keys.size());
    for (std::size_t begin = 0; begin < keys.size(); begin += BlockReadBatch::max_block_count) {
      const std::size_t end = std::min(keys.size(), begin + BlockReadBatch::max_block_count);
      const auto look_up_missing_keys = [&] {
        for (std::size_t index = begin; index < end; ++index) {
          if (values[index]) continue;
          Result<Value> value =
              look_up_key(keys[index], ReadMode::memory_only, CachePolicy::bypass);
          if (value.ok()) values[index] = *std::move(value);
        }
      };
      BlockReadBatch batch;
      look_up_missing_keys();
      {
        const ReadStallTimer::Read pending(policy_.read_stall_timer);
        batch.read_blocks(is_direct);
      }
      look_up_missing_keys();
    }
    return values;
  }

  Status visit_range(const KeyRange& range, Direction direction, ReadMode mode,
                     const Visitor& visitor) const override {
    const NonblockingReadScope scope(mode == ReadMode::memory_only);
    const DirectReadScope direct_scope(mode == ReadMode::streaming);
    const rocksdb::Slice lower_bound(range.begin);
    const rocksdb::Slice upper_bound(range.end);
    rocksdb::ReadOptions options = make_read_options();
    options.iterate_lower_bound = &lower_bound;
    if (!range.end.empty()) options.iterate_upper_bound = &upper_bound;
    if (mode == ReadMode::streaming) options.readahead_size = burst_bytes;
    options.max_skippable_internal_keys = TombstoneLimit::get_current_limit();

    const bool is_ascending = direction == Direction::ascending;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options));
    std::uint64_t visited_bytes = 0;
    const absl::Cleanup count_bytes = [&] {
      if (mode != ReadMode::streaming) read_bytes_ += visited_bytes;
    };
    std::int64_t failure_count = get_failed_block_read_count();
    is_ascending ? iterator->Seek(lower_bound) : iterator->SeekToLast();
    for (std::size_t entry_count = 1;
         failure_count == get_failed_block_read_count() && iterator->Valid(); ++entry_count) {
      const std::string_view key = iterator->key().ToStringView();
      const std::string_view value = iterator->value().ToStringView();
      visited_bytes += key.size() + value.size();
      if (!visitor(key, value)) return {};
      // The visitor may have read too.
      failure_count = get_failed_block_read_count();
      const TransientBlockScope block_scope(entry_count > max_block_cached_scan_entries);
      is_ascending ? iterator->Next() : iterator->Prev();
    }
    // The other Incomplete status, of a read that would block, has no message.
    if (iterator->status().IsIncomplete() && iterator->status().getState() != nullptr) {
      TombstoneLimit::count_skipped_keys(options.max_skippable_internal_keys);
    }
    RETURN_IF_ERROR(convert_status(iterator->status()));
    if (failure_count == get_failed_block_read_count()) return {};
    if (mode == ReadMode::memory_only) return Error{ErrorCode::unavailable};
    return make_error(ErrorCode::corruption, "RocksDB could not read a block during a scan");
  }

 private:
  Result<Value> look_up_key(std::string_view key, ReadMode mode, CachePolicy policy) const {
    const TransientLargeBlockScope block_scope(policy == CachePolicy::bypass);
    const NonblockingReadScope scope(mode == ReadMode::memory_only);
    rocksdb::PinnableSlice value;
    const rocksdb::Status status =
        database_.Get(make_read_options(), database_.DefaultColumnFamily(), key, &value);
    if (status.IsNotFound()) return Value();
    RETURN_IF_ERROR(convert_status(status));
    read_bytes_ += std::max(value.size(), block_bytes);
    return make_value(value.ToString());
  }

  rocksdb::ReadOptions make_read_options() const {
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_;
    return options;
  }

  rocksdb::DB& database_;
  const rocksdb::Snapshot* snapshot_;
  const TablePolicy& policy_;
  std::atomic<std::uint64_t>& read_bytes_;
};

class RocksDbEngine final : public Engine {
 public:
  Status open(const std::string& directory, const EngineResources& resources,
              const std::string& option_overrides) {
    RETURN_IF_ERROR(start_shared_threads());
    policy_.limiter = resources.limiter;
    policy_.ballast = resources.ballast;
    cache_bytes_ = std::max(resources.cache_bytes, min_block_cache_bytes);
    block_cache_ = make_block_cache(cache_bytes_);
    rocksdb::Options options;
    RETURN_IF_ERROR(convert_status(rocksdb::GetOptionsFromString(
        make_options(*environment_, block_cache_, resources.batch_bytes), option_overrides,
        &options)));
    options.table_properties_collector_factories = {make_yielding_collector(policy_),
                                                    make_removed_range_collector(),
                                                    make_key_sample_collector()};
    ASSIGN_OR_RETURN(options.sst_file_manager, make_file_manager(*environment_));
    options.info_log = make_info_log(directory);
    options.listeners.push_back(error_listener_);
    RETURN_IF_ERROR(check_current_file(*environment_, directory));
    const auto check_earlier_state = [&](rocksdb::DB& database) -> Status {
      if (!resources.check_earlier_state) {
        return make_error(ErrorCode::corruption, "no log holds the later writes");
      }
      return resources.check_earlier_state(RocksDbSnapshot(database, policy_, read_bytes_));
    };
    RETURN_IF_ERROR(truncate_torn_manifest_end(options, directory, check_earlier_state));
    RETURN_IF_ERROR(open_database(options, directory));
    RETURN_IF_ERROR(verify_key_ranges(*database_));
    reclaimer_.emplace(*database_, policy_.is_reclaiming);
    page_cache_bytes_ = resources.page_cache_bytes;
    choose_lookup_mode();
    resize_block_cache();
    return {};
  }

  // A batch is already sorted, so it becomes a table file without passing through RocksDB's
  // memtable.
  Status write(const EngineBatch& batch) override {
    const std::string path = fmt::format("{}/{}", database_->GetName(), batch_file_name);
    RETURN_IF_ERROR(error_listener_->check_manifest());
    // After a crash, a leftover file may be a second link to a live table.
    if (unlink(path.c_str()) != 0 && errno != ENOENT) return make_system_error("unlink", path);
    const std::uint64_t min_bypassing_bytes =
        std::max(burst_bytes, read_bytes_.exchange(0) * cached_file_read_divisor);
    policy_.bypasses_page_cache =
        policy_.has_direct_lookups ||
        (!batch.hints.is_read_expected && exceeds_size(batch, min_bypassing_bytes));
    const absl::Cleanup free_extents = [&] { policy_.batch_extents = {}; };
    Status written = write_table_file(database_->GetOptions(), policy_, batch, path);
    if (written.ok()) {
      is_bulk_ = batch.hints.is_bulk;
      if (is_bulk_) policy_.compaction_weight = 0;
      wait_for_compaction(batch.hints);
      written = ingest_file(path);
    }
    if (!written.ok()) {
      // The file may have taken the last free bytes.
      unlink(path.c_str());
      if (policy_.ballast) policy_.ballast->restore_released_bytes();
    }
    resize_block_cache();
    return written;
  }

  std::unique_ptr<EngineSnapshot> create_snapshot() override {
    return std::make_unique<RocksDbSnapshot>(*database_, policy_, read_bytes_);
  }

  Status create_checkpoint(const std::string& directory) override {
    rocksdb::Checkpoint* checkpoint = nullptr;
    RETURN_IF_ERROR(convert_status(rocksdb::Checkpoint::Create(database_.get(), &checkpoint)));
    return convert_status(
        std::unique_ptr<rocksdb::Checkpoint>(checkpoint)->CreateCheckpoint(directory));
  }

  std::vector<EngineFile> list_files() override {
    std::vector<rocksdb::LiveFileMetaData> tables;
    database_->GetLiveFilesMetaData(&tables);
    std::vector<EngineFile> files{{std::string(current_file_name)}};
    for (const auto& table : tables) files.push_back({table.relative_filename, table.size});
    return files;
  }

  EngineStatistics run_maintenance(bool is_disk_full) override {
    using Properties = rocksdb::DB::Properties;
    EngineStatistics statistics{get_property(Properties::kLiveSstFilesSize),
                                std::uint64_t(count_level0_files()),
                                get_property(Properties::kEstimatePendingCompactionBytes)};
    policy_.fits_in_ballast =
        is_disk_full && policy_.ballast &&
        statistics.file_bytes < policy_.ballast->measure_file() / ballast_share_divisor;
    limit_trash();
    error_listener_->resume_deletions(*database_);
    reclaimer_->reclaim_space(is_disk_full);
    statistics.is_requested_compaction_pending = reclaimer_->has_request();
    choose_lookup_mode();
    is_bulk_ = is_bulk_ && statistics.pending_compaction_bytes > 0;
    policy_.compaction_weight = is_bulk_ || is_disk_full ? 0 : choose_compaction_weight();
    resize_block_cache();
    return statistics;
  }

  void request_compaction(KeyRange range) override {
    reclaimer_->request_compaction(std::move(range));
  }

  void request_full_compaction() override { reclaimer_->request_full_compaction(); }

  Status verify_file_list() override { return verify_manifest_records(*database_); }

  Duration get_read_stall() const override { return policy_.read_stall_timer.get_stall(); }

  Status take_background_damage() override { return error_listener_->take_damage(); }

  std::uint64_t get_excess_cache_bytes() const override { return excess_cache_bytes_; }

  void stop_background_work() override {
    policy_.compaction_weight = 0;
    reclaimer_->stop();
    rocksdb::CancelAllBackgroundWork(database_.get(), true);
    const std::scoped_lock lock(policy_.deletion_mutex);
    policy_.is_deletion_stopped = true;
  }

 private:
  // A table file below level 0 that does not open fails only the reads of its key range, each of
  // which tries it again. The other keys stay readable for a merge with the peers' states.
  Status open_database(rocksdb::Options options, const std::string& directory) {
    rocksdb::DB* database = nullptr;
    Status opened = convert_status(rocksdb::DB::Open(options, directory, &database));
    if (!opened.ok() && opened.error().code == ErrorCode::corruption) {
      options.paranoid_checks = false;
      if (!check_manifest_is_current(options, directory).ok()) return opened;
      error_listener_->record_damage(std::move(opened));
      opened = convert_status(rocksdb::DB::Open(options, directory, &database));
    }
    database_.reset(database);
    return opened.ok() && !options.paranoid_checks ? open_level0_files(*database_) : opened;
  }

  // Without a snapshot, RocksDB 7.8 may give the file an old sequence number, and a compaction then
  // keeps the overwritten values. Or it gives 0, and a compaction drops the file's keys. See
  // journal/rocksdb_version.md.
  Status ingest_file(const std::string& path) {
    const rocksdb::ManagedSnapshot snapshot(database_.get());
    const rocksdb::SequenceNumber previous_number = database_->GetLatestSequenceNumber();
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;
    const rocksdb::Status status = database_->IngestExternalFile({path}, options);
    RETURN_IF_ERROR(error_listener_->check_manifest());
    RETURN_IF_ERROR(convert_status(status));
    CHECK(database_->GetLatestSequenceNumber() > previous_number,
          "an ingested file got no sequence number above {}", previous_number);
    return {};
  }

  // Each step of a deletion syncs its file, so on a busy disk compactions make files obsolete
  // faster than steps can delete them. Above max_trash_bytes, further files are deleted at once.
  void limit_trash() {
    const auto manager = database_->GetDBOptions().sst_file_manager;
    manager->SetDeleteRateBytesPerSecond(
        manager->GetTotalTrashSize() > max_trash_bytes ? 0 : gradual_deletion_rate);
  }

  void choose_lookup_mode() {
    const std::uint64_t file_bytes = get_property(rocksdb::DB::Properties::kLiveSstFilesSize);
    policy_.has_direct_lookups = page_cache_bytes_ < file_bytes / useful_page_cache_divisor;
    if (policy_.has_direct_lookups) policy_.bypasses_page_cache = true;
  }

  // Keeps half of cache_bytes_ for index and data blocks, however large the pinned filters are.
  void resize_block_cache() {
    const std::uint64_t capacity =
        std::max(cache_bytes_, block_cache_->GetPinnedUsage() + cache_bytes_ / 2);
    block_cache_->SetCapacity(capacity);
    excess_cache_bytes_ = capacity - cache_bytes_;
  }

  double choose_compaction_weight() const {
    const int backlog = measure_backlog();
    if (backlog >= max_backlog) return 0;
    const double weight = std::ldexp(relaxed_compaction_weight, -backlog);
    return policy_.is_reclaiming ? std::min(weight, 1.0) : weight;
  }

  std::uint64_t get_property(const std::string& name) const {
    std::uint64_t value = 0;
    database_->GetIntProperty(name, &value);
    return value;
  }

  int count_level0_files() const {
    std::string file_count = "0";
    database_->GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &file_count);
    return std::stoi(file_count);
  }

  // Returns by how many write-backs compactions are behind their trigger: in level 0 files, each of
  // which every read consults, or in the disk space that the upper levels take beyond their share.
  int measure_backlog() const {
    rocksdb::ColumnFamilyMetaData files;
    database_->GetColumnFamilyMetaData(&files);
    const double settled_bytes =
        double(files.levels.back().size) * level_size_ratio / (level_size_ratio - 1);
    const int excess_step_count = int((double(files.size) - settled_bytes) / backlog_step_bytes);
    const int step_count = std::max(int(files.levels.front().files.size()), excess_step_count);
    return std::max(0, step_count - compaction_trigger_file_count);
  }

  // RocksDB's own write stalls do not apply to ingested files. A compaction that fails is repeated
  // without end, so waiting for it would block the report of its damage, and the repair.
  void wait_for_compaction(const WriteHints& hints) {
    while (measure_backlog() > max_backlog && !error_listener_->is_compaction_failing() &&
           get_property(rocksdb::DB::Properties::kNumRunningCompactions) > 0) {
      policy_.compaction_weight = 0;
      if (hints.step_count != nullptr) ++*hints.step_count;
      std::this_thread::sleep_for(10ms);
    }
  }

  TablePolicy policy_;
  std::unique_ptr<rocksdb::Env> environment_ =
      rocksdb::NewCompositeEnv(make_table_file_system(policy_));
  std::shared_ptr<BackgroundErrorListener> error_listener_ =
      std::make_shared<BackgroundErrorListener>(policy_);
  std::atomic<std::uint64_t> excess_cache_bytes_ = 0;
  // These five are set by open.
  std::uint64_t page_cache_bytes_ = 0;
  std::uint64_t cache_bytes_ = 0;
  std::shared_ptr<rocksdb::Cache> block_cache_;
  std::unique_ptr<rocksdb::DB> database_;
  std::optional<SpaceReclaimer> reclaimer_;
  // From a write with WriteHints::is_bulk until its compactions have ended.
  bool is_bulk_ = false;
  // Since the last write.
  std::atomic<std::uint64_t> read_bytes_ = 0;
};

}  // namespace

EngineFactory make_rocksdb_engine_factory(std::string option_overrides) {
  const auto open_engine =
      [overrides = std::move(option_overrides)](
          const std::string& directory,
          const EngineResources& resources) -> Result<std::unique_ptr<Engine>> {
    auto engine = std::make_unique<RocksDbEngine>();
    RETURN_IF_ERROR(engine->open(directory, resources, overrides));
    return std::unique_ptr<Engine>(std::move(engine));
  };
  return {open_engine, verify_file, /*has_real_threads=*/true};
}

}  // namespace waybill::storage
