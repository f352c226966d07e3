#include "storage/store.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <map>
#include <random>
#include <thread>

#include "runtime/executor.h"
#include "runtime/real/real_runtime.h"
#include "simulated_runtime/simulated_runtime.h"
#include "storage/memory_engine.h"
#include "storage/rocksdb_engine.h"

namespace waybill::storage {
namespace {

using simulated_runtime::SimulatedRuntime;
using simulated_runtime::World;
using Model = std::map<std::string, std::string>;
using Entries = std::vector<std::pair<std::string, std::string>>;

std::optional<std::string> to_optional(const Value& value) {
  return value ? std::optional(*value) : std::nullopt;
}

std::optional<std::string> find_value(const Model& model, const std::string& key) {
  return model.contains(key) ? std::optional(model.at(key)) : std::nullopt;
}

Model read_content(const Store& store, ReadMode mode = ReadMode::blocking) {
  Model content;
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    return content.emplace(key, value).second;
  };
  EXPECT_TRUE(store.get_snapshot().visit_range({}, Direction::ascending, add_entry, mode).ok());
  return content;
}

// Applies random batches to a store and to a reference model, and compares concurrent reads.
class ModelChecker {
 public:
  explicit ModelChecker(std::uint64_t seed) : random_(seed) {}

  Options draw_options() {
    return {.cache_bytes = 1ULL << (8 + random_() % 12),
            .max_replay_bytes = 1ULL << (10 + random_() % 10),
            .max_inline_tombstones = std::uint32_t(1 + random_() % 6),
            .memtable_page_entries = std::uint32_t(2 + random_() % 8),
            .tracked_range_removals = std::uint32_t(random_() % 8),
            .scan_segment_bytes = 1U << (4 + random_() % 6),
            .min_cached_scan_entries = std::uint32_t(random_() % 4)};
  }

  Task<> run_workload(Runtime& runtime, Store& store, int batch_count) {
    TaskGroup readers(runtime);
    for (int batch = 0; batch < batch_count; ++batch) {
      co_await store.wait_for_capacity();
      apply_random_batch(store);
      readers.spawn_inline(check_get(store));
      if (random_() % 4 == 0) readers.spawn_inline(check_scan(store));
      readers.spawn_inline(check_cached_scan(runtime, store));
      readers.spawn_inline(check_snapshot_get(runtime, store));
      readers.spawn_inline(check_pin(runtime, store));
      if (random_() % 4 == 0) co_await sleep_for(runtime, 100us);
    }
    co_await readers.wait_until_empty();
  }

  // Checks that a reopened store holds the state at its position, and forgets later states.
  void check_recovery(const Store& store) {
    ASSERT_LT(store.get_applied_index(), states_.size());
    states_.resize(store.get_applied_index() + 1);
    EXPECT_EQ(read_content(store), states_.back());
  }

  const Model& get_model() const { return states_.back(); }

 private:
  // Half of the keys differ only after the prefix that a memtable compares first.
  std::string draw_key() {
    const std::uint64_t number = random_() % 100;
    return std::string(number % 2 == 0 ? 1 : 47, 'k') + std::to_string(number);
  }
  KeyRange draw_range() { return {draw_key(), draw_key()}; }

  // Also puts the run's entries in `model`.
  Value draw_run(Model& model) {
    Model entries;
    for (std::uint64_t count = 1 + random_() % 12; count > 0; --count) {
      entries[draw_key()] = random_() % 3 == 0 ? "" : std::to_string(random_());
    }
    std::string bytes;
    for (const auto& [key, value] : entries) {
      SortedRun::append_entry(bytes, {key, value});
      model[key] = value;
      if (value.empty()) model.erase(key);
    }
    return make_value(std::move(bytes));
  }

  void apply_random_batch(Store& store) {
    Model model = get_model();
    WriteBatch batch;
    if (random_() % 2 == 0) batch.mark_as_standby();
    for (std::uint64_t count = random_() % 8; count > 0; --count) {
      const std::uint64_t choice = random_() % 40;
      const std::string key = draw_key();
      if (choice == 0) {
        const KeyRange range = draw_range();
        std::erase_if(model, [&](const auto& entry) { return range.contains(entry.first); });
        batch.remove_range(range);
      } else if (choice > 33) {
        batch.put_run(draw_run(model));
      } else if (choice < 8) {
        model.erase(key);
        batch.remove(key);
      } else {
        model[key] = choice == 8 ? "" : std::to_string(random_());
        batch.put(key, model[key], choice % 3 == 0 ? CachePolicy::bypass : CachePolicy::keep);
      }
    }
    store.apply(std::move(batch), {states_.size(), 1, HybridTime{states_.size()}});
    states_.push_back(std::move(model));
  }

  Task<> check_get(Store& store) {
    const std::string key = draw_key();
    const Result<Value> value = co_await store.get(key);
    EXPECT_EQ(to_optional(*value), find_value(get_model(), key)) << key;
  }

  Task<> check_pin(Runtime& runtime, Store& store) {
    const std::vector<std::string> keys = {draw_key(), draw_key(), draw_key()};
    const Result<Store::Pin> pin = co_await store.pin_keys(keys);
    co_await sleep_for(runtime, 1ms * (random_() % 4));
    for (const std::string& key : keys) {
      EXPECT_EQ(to_optional(store.get_cached(key).value()), find_value(get_model(), key)) << key;
    }
  }

  Task<> check_scan(Store& store) {
    const Snapshot snapshot = store.get_snapshot();
    ScanRequest request{random_() % 8 == 0 ? KeyRange() : draw_range(), Direction(random_() % 2),
                        1 + random_() % 30};
    Entries expected;
    for (const auto& entry : get_model()) {
      if (request.range.contains(entry.first)) expected.emplace_back(entry);
    }
    if (request.direction == Direction::descending) std::ranges::reverse(expected);

    Entries actual;
    for (bool is_complete = false; !is_complete;) {
      const Result<ScanResult> result = co_await store.scan(snapshot, request);
      EXPECT_LE(result->entries.size(), request.max_entries);
      for (const KeyValue& entry : result->entries) actual.emplace_back(entry.key, entry.value);
      is_complete = result->is_complete;
      request.range = result->remaining_range;
    }
    EXPECT_EQ(actual, expected);
  }

  Task<> check_snapshot_get(Runtime& runtime, Store& store) {
    const Snapshot snapshot = store.get_snapshot();
    const std::string key = draw_key();
    const std::optional<std::string> expected = find_value(get_model(), key);
    co_await sleep_for(runtime, 100us * (random_() % 20));
    const Result<Value> value = co_await run_in_background(
        runtime, ThreadPool::read, [snapshot, key] { return snapshot.get(key); });
    EXPECT_EQ(to_optional(*value), expected) << key;
  }

  // The snapshot may be several write-backs old when it is read.
  Task<> check_cached_scan(Runtime& runtime, Store& store) {
    const Snapshot snapshot = store.get_snapshot();
    const KeyRange range = random_() % 4 == 0 ? KeyRange() : draw_range();
    const std::size_t limit = 1 + random_() % 100;
    Entries expected;
    for (const auto& entry : get_model()) {
      if (range.contains(entry.first) && expected.size() < limit) expected.emplace_back(entry);
    }
    if (random_() % 2 == 0) co_await sleep_for(runtime, 1ms * (random_() % 20));
    Entries actual;
    const auto add_entry = [&](std::string_view key, std::string_view value) {
      actual.emplace_back(key, value);
      return actual.size() < limit;
    };
    const auto mode = ReadMode(random_() % 3);
    const Status status =
        snapshot.visit_range(range, Direction::ascending, add_entry, mode, CachePolicy::keep);
    store.resize_value_cache();
    // A memory_only scan may fail after a prefix.
    if (!status.ok() && mode == ReadMode::memory_only)
      expected.resize(std::min(expected.size(), actual.size()));
    EXPECT_EQ(actual, expected);
  }

  std::mt19937_64 random_;
  // By applied index.
  std::vector<Model> states_{1};
};

void stage_checkpoint(FileSystem& file_system, const Checkpoint& checkpoint, const Store& target) {
  ASSERT_TRUE(file_system.create_directories(target.get_staging_directory()).ok());
  for (const EngineFile& file : checkpoint.files) {
    const std::string bytes = *read_file(file_system, checkpoint.directory + "/" + file.name);
    EXPECT_EQ(bytes.size(), file.size);
    ASSERT_TRUE(
        replace_file(file_system, target.get_staging_directory() + "/" + file.name, bytes).ok());
  }
}

void put_value(Store& store, const std::string& key, const std::string& value) {
  WriteBatch batch;
  batch.put(key, value);
  store.apply(std::move(batch), {store.get_applied_index() + 1, 1});
}

std::unique_ptr<Store> open_memory_store(Runtime& runtime, const std::string& directory,
                                         Options options = {}) {
  return *Store::open(runtime, directory, make_memory_engine_factory(runtime.get_file_system()),
                      options);
}

TEST(StoreTest, MatchesModelAndRecoversToAnAppliedIndexAfterPowerLoss) {
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world(seed);
    ModelChecker checker(seed);
    std::uint64_t durable_index = 0;
    for (int restart = 0; restart < 3; ++restart) {
      SimulatedRuntime runtime(world, "host");
      const auto store = open_memory_store(runtime, "/data", checker.draw_options());
      EXPECT_GE(store->get_applied_index(), durable_index);
      checker.check_recovery(*store);
      runtime.run_task(checker.run_workload(runtime, *store, 150));
      durable_index = store->get_durable_index();
      runtime.lose_power();
    }
  }
}

TEST(StoreTest, PowerLossDuringInstallLeavesTheOldOrTheNewState) {
  std::map<Model, int> outcome_counts;
  for (int crash_point = 1; crash_point <= 20; ++crash_point) {
    World world(crash_point);
    {
      SimulatedRuntime runtime(world, "host");
      const auto source = open_memory_store(runtime, "/source");
      const auto target = open_memory_store(runtime, "/target");
      put_value(*source, "new", "1");
      put_value(*target, "old", "1");
      ASSERT_TRUE(runtime.run_task(target->flush()).ok());
      const Checkpoint checkpoint = *runtime.run_task(source->create_checkpoint());
      stage_checkpoint(runtime.get_file_system(), checkpoint, *target);
      runtime.get_host().disk.get_faults().operations_until_crash = crash_point;
      std::optional<Status> status;
      TaskGroup tasks(runtime);
      tasks.spawn(task_internal::store_result(target->install_checkpoint(checkpoint.position),
                                              status, nullptr));
      world.run_for(10s);
      runtime.lose_power();
      runtime.get_host().disk.get_faults() = {};
    }
    SimulatedRuntime runtime(world, "host");
    ++outcome_counts[read_content(*open_memory_store(runtime, "/target"))];
  }
  EXPECT_EQ(outcome_counts.size(), 2);
  EXPECT_TRUE(outcome_counts.contains({{"old", "1"}}));
  EXPECT_TRUE(outcome_counts.contains({{"new", "1"}}));
}

TEST(StoreTest, AStandbyBatchCachesOnlyRewrittenAndSampledKeys) {
  World world(1);
  SimulatedRuntime runtime(world, "host");
  const auto store = open_memory_store(runtime, "/data", {.standby_cache_interval = 4});
  WriteBatch batch;
  batch.mark_as_standby();
  for (const char* key : {"once", "twice", "twice", "fourth"}) batch.put(key, "value");
  store->apply(std::move(batch), {1, 1});
  const Counter& hits =
      runtime.get_metrics().get_counter("waybill_storage_reads_total", "", "source=\"cache\"");
  for (const auto& [key, hit_count] : {std::pair("once", 0), {"twice", 1}, {"fourth", 2}}) {
    EXPECT_EQ(to_optional(*runtime.run_task(store->get(key))), "value");
    EXPECT_EQ(hits.get_value(), hit_count) << key;
  }
}

TEST(ProbePolicyTest, SamplesWhileMostProbesFailAndResumesAfterwards) {
  ProbePolicy policy(0.5);
  const auto count_probes = [&](bool has_failed) {
    int probe_count = 0;
    for (int count = 0; count < 3200; ++count) {
      if (!policy.should_probe()) continue;
      policy.record_probe(has_failed);
      ++probe_count;
    }
    return probe_count;
  };
  count_probes(true);
  EXPECT_EQ(count_probes(true), 100);
  count_probes(false);
  EXPECT_EQ(count_probes(false), 3200);
}

TEST(StoreTest, StopsTheNodeWhenAFlushFails) {
  World world(1);
  SimulatedRuntime runtime(world, "host");
  const auto store = open_memory_store(runtime, "/data", {.max_replay_bytes = 1});
  runtime.get_host().disk.get_faults().sync_failure_count = 1;
  put_value(*store, "key", "value");
  world.run_for(10s);
  EXPECT_TRUE(runtime.get_fatal_error());
  EXPECT_EQ(store->get_durable_index(), 0);
}

// The first value of the memory engine's file is the metadata.
constexpr std::uint64_t second_value_offset = 28;

TEST(StoreTest, DamageFailsOnlyItsKeyAndIsKnownAfterARestart) {
  World world(1);
  for (int restart = 0; restart < 3; ++restart) {
    SimulatedRuntime runtime(world, "host");
    const auto store = open_memory_store(runtime, "/data");
    if (restart == 0) {
      put_value(*store, "damaged", "1");
      put_value(*store, "intact", "2");
      ASSERT_TRUE(runtime.run_task(store->flush()).ok());
      runtime.get_host().disk.corrupt_byte("/data/engine-1/table", second_value_offset);
      continue;
    }
    EXPECT_EQ(store->find_damage() != nullptr, restart == 2);
    EXPECT_EQ(runtime.run_task(store->get("damaged")).error().code, ErrorCode::corruption);
    EXPECT_EQ(to_optional(*runtime.run_task(store->get("intact"))), "2");
    EXPECT_EQ(runtime.run_task(store->create_checkpoint()).error().code, ErrorCode::corruption);
    world.run_for(10s);
    EXPECT_NE(store->find_damage(), nullptr);
    EXPECT_FALSE(runtime.get_fatal_error());
  }
}

TEST(StoreTest, TheScrubFindsUnreadDamageAndClearsDamageThatIsGone) {
  World world(1);
  SimulatedRuntime runtime(world, "host");
  const auto store = open_memory_store(runtime, "/data", {.scrub_interval = 1min});
  put_value(*store, "key", "value");
  ASSERT_TRUE(runtime.run_task(store->flush()).ok());
  for (const bool is_damaged : {true, false}) {
    runtime.get_host().disk.corrupt_byte("/data/engine-1/table", second_value_offset);
    world.run_for(121s);
    EXPECT_EQ(store->find_damage() != nullptr, is_damaged);
    EXPECT_EQ(runtime.get_file_system().path_exists("/data/damaged-1"), is_damaged);
  }
}

TEST(StoreTest, OpensLaterIfItsDamageWasTemporary) {
  World world(1);
  SimulatedRuntime runtime(world, "host");
  {
    const auto store = open_memory_store(runtime, "/data");
    put_value(*store, "key", "value");
    ASSERT_TRUE(runtime.run_task(store->flush()).ok());
  }
  runtime.get_host().disk.corrupt_byte("/data/engine-1/table", 0);
  const auto store = open_memory_store(runtime, "/data");
  world.run_for(10s);
  EXPECT_FALSE(store->is_open());
  runtime.get_host().disk.corrupt_byte("/data/engine-1/table", 0);
  world.run_for(1min);
  EXPECT_EQ(store->find_damage(), nullptr);
  EXPECT_EQ(read_content(*store), (Model{{"key", "value"}}));
}

TEST(StoreTest, RefusesAnUnknownFormatVersion) {
  World world(1);
  SimulatedRuntime runtime(world, "host");
  const EngineFactory factory = make_memory_engine_factory(runtime.get_file_system());
  ASSERT_TRUE(runtime.get_file_system().create_directories("/data/engine-1").ok());
  const auto engine = *factory.open_engine("/data/engine-1", {});
  std::string metadata = encode_metadata({});
  metadata[0] = 99;
  ASSERT_TRUE(engine->write({.entries = {{"", metadata}}}).ok());
  EXPECT_EQ(Store::open(runtime, "/data", factory).error().code, ErrorCode::unsupported_format);
}

class RocksDbStoreTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { EXPECT_TRUE(get_file_system().remove_path(directory_).ok()); }

  FileSystem& get_file_system() { return runtime_.get_file_system(); }
  std::unique_ptr<Store> open_store(const std::string& name, Options options = {}) {
    return open_store(name, options, make_rocksdb_engine_factory());
  }
  std::unique_ptr<Store> open_store(const std::string& name, Options options,
                                    const EngineFactory& factory) {
    // A detached job of the previous Store may still hold its engine, and with it the lock file.
    for (int count = 0;; ++count) {
      auto store = Store::open(runtime_, directory_ + "/" + name, factory, options);
      if (store.ok() || count == 60'000) return *std::move(store);
      runtime_.run_task(sleep_briefly());
    }
  }
  Task<> sleep_briefly() { co_await sleep_for(runtime_, 1ms); }

  std::vector<std::string> list_tables(const std::string& name) {
    const std::string engine_path = directory_ + "/" + name + "/engine-1/";
    std::vector<std::string> paths = *get_file_system().list_directory(engine_path);
    std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".sst"); });
    for (std::string& path : paths) path.insert(0, engine_path);
    return paths;
  }

  RealRuntime runtime_{{.log_level = LogLevel::off}};
  std::string directory_ = testing::TempDir() + "waybill-store-XXXXXX";
};

TEST_F(RocksDbStoreTest, MatchesModelAcrossRestarts) {
  ModelChecker checker(1);
  std::uint64_t durable_index = 0;
  for (int restart = 0; restart < 5 && !HasFailure(); ++restart) {
    const auto store = open_store("store", checker.draw_options());
    EXPECT_GE(store->get_applied_index(), durable_index);
    checker.check_recovery(*store);
    runtime_.run_task(checker.run_workload(runtime_, *store, 400));
    durable_index = store->get_durable_index();
  }
  EXPECT_GT(durable_index, 0);
}

// The first write-back bypasses the page cache. The second follows reads, so it does not.
TEST_F(RocksDbStoreTest, RecoversLargeWriteBacksWithAndWithoutPrecedingReads) {
  std::mt19937_64 random(1);
  Model expected;
  for (int restart = 0; restart < 3; ++restart) {
    const auto store = open_store("store");
    EXPECT_EQ(read_content(*store, ReadMode::streaming), expected);
    EXPECT_EQ(read_content(*store), expected);
    for (int count = 0; count < 1000; ++count) {
      const std::string key = std::to_string(random());
      expected[key] = std::string(random() % 4000, char(random()));
      put_value(*store, key, expected[key]);
    }
    ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
  }
}

TEST_F(RocksDbStoreTest, ReportsFiltersThatExceedTheBlockCache) {
  const auto engine = *make_rocksdb_engine_factory().open_engine(directory_, {mebibyte});
  EXPECT_EQ(engine->get_excess_cache_bytes(), 0);
  std::vector<std::string> keys;
  for (int number = 1'000'000; number < 2'000'000; ++number) keys.push_back(std::to_string(number));
  EngineBatch batch;
  for (const std::string& key : keys) batch.entries.push_back({key, ""});
  ASSERT_TRUE(engine->write(batch).ok());
  EXPECT_GT(engine->get_excess_cache_bytes(), mebibyte);
}

TEST_F(RocksDbStoreTest, AStoppedEngineLeavesItsObsoleteFiles) {
  const auto list_files = [&] { return *get_file_system().list_directory(directory_); };
  const auto count_trash = [&] {
    return std::ranges::count_if(list_files(),
                                 [](const auto& name) { return name.ends_with(".trash"); });
  };
  const EngineResources resources{mebibyte};
  resources.limiter->set_bytes_per_second(128 * mebibyte);
  const auto engine = *make_rocksdb_engine_factory().open_engine(directory_, resources);
  const std::string value(12 * mebibyte, 'x');
  for (int count = 0; count < 9; ++count) {
    ASSERT_TRUE(engine->write({.entries = {{"key", value}}}).ok());
  }
  // The eighth file of level 0 starts a compaction, all of whose inputs are then deleted in steps.
  for (int count = 0; count < 60'000 && count_trash() < 2; ++count)
    std::this_thread::sleep_for(1ms);
  ASSERT_GE(count_trash(), 2);
  engine->stop_background_work();
  const std::vector<std::string> names = list_files();
  std::this_thread::sleep_for(300ms);
  EXPECT_EQ(list_files(), names);
}

TEST_F(RocksDbStoreTest, InstallReplacesDataCacheAndPinnedKeys) {
  ModelChecker checker(2);
  const auto source = open_store("source");
  runtime_.run_task(checker.run_workload(runtime_, *source, 100));
  const Checkpoint checkpoint = *runtime_.run_task(source->create_checkpoint());
  EXPECT_EQ(checkpoint.position, source->get_applied_position());
  {
    const auto target = open_store("target");
    put_value(*target, "cached", "1");
    put_value(*target, "pinned", "1");
    const auto pin = runtime_.run_task(target->pin_keys({"pinned"}));
    stage_checkpoint(get_file_system(), checkpoint, *target);
    ASSERT_TRUE(runtime_.run_task(target->install_checkpoint(checkpoint.position)).ok());
    EXPECT_EQ(target->get_cached("pinned"), Value());
    EXPECT_EQ(*runtime_.run_task(target->get("cached")), Value());
    EXPECT_EQ(*target->get_snapshot().compute_digest(), *source->get_snapshot().compute_digest());
  }
  const auto target = open_store("target");
  EXPECT_EQ(target->get_applied_position(), checkpoint.position);
  EXPECT_EQ(read_content(*target), checker.get_model());
}

TEST_F(RocksDbStoreTest, KeepsTheOldStateIfTheCheckpointIsEmpty) {
  const auto store = open_store("store");
  put_value(*store, "key", "value");
  stage_checkpoint(get_file_system(), {}, *store);
  EXPECT_EQ(runtime_.run_task(store->install_checkpoint({})).error().code, ErrorCode::corruption);
  EXPECT_EQ(read_content(*store), (Model{{"key", "value"}}));
}

TEST_F(RocksDbStoreTest, ACopyWithAnyInvertedByteOfATableIsRefused) {
  const auto source = open_store("source");
  for (int index = 0; index < 20; ++index) put_value(*source, std::to_string(index), "value");
  const Checkpoint checkpoint = *runtime_.run_task(source->create_checkpoint());
  const auto target = open_store("target");
  stage_checkpoint(get_file_system(), checkpoint, *target);
  ASSERT_TRUE(runtime_.run_task(target->verify_staged_files()).ok());
  for (const EngineFile& listed : checkpoint.files) {
    if (!listed.name.ends_with(".sst")) continue;
    const auto file = *get_file_system().open_file(
        target->get_staging_directory() + "/" + listed.name, OpenMode::read_write);
    for (std::uint64_t offset = 0; offset < listed.size; ++offset) {
      const std::string byte = *file->read_at(offset, 1);
      ASSERT_TRUE(file->write_at(offset, std::string(1, char(~byte[0]))).ok());
      EXPECT_FALSE(runtime_.run_task(target->verify_staged_files()).ok()) << offset;
      ASSERT_TRUE(file->write_at(offset, byte).ok());
    }
  }
}

// RocksDB 7.8.3 reuses an old sequence number for a file that is ingested without a snapshot.
TEST_F(RocksDbStoreTest, AnEngineWithoutSnapshotsKeepsTheNewestValues) {
  const auto engine = *make_rocksdb_engine_factory().open_engine(directory_, {mebibyte});
  std::mt19937_64 random(1);
  Model expected;
  for (int count = 0; count < 200; ++count) {
    const std::string key = std::to_string(random() % 20);
    expected[key] = std::to_string(count);
    ASSERT_TRUE(engine->write({.entries = {{key, expected[key]}}}).ok());
  }
  const auto snapshot = engine->create_snapshot();
  for (const auto& [key, value] : expected) {
    EXPECT_EQ(to_optional(*snapshot->get(key, ReadMode::blocking, CachePolicy::keep)), value);
  }
}

TEST_F(RocksDbStoreTest, WriteBacksContinueAfterACompactionMeetsDamage) {
  std::mt19937_64 random(1);
  const auto store = open_store("store");
  for (int index = 0; index < 10'000; ++index) {
    put_value(*store, std::to_string(index), std::to_string(random()));
  }
  ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
  const auto table = *get_file_system().open_file(list_tables("store").at(0), OpenMode::read_write);
  ASSERT_TRUE(table->write_at(*table->get_size() / 2, "damage").ok());
  int count_after_damage = 0;
  for (int count = 0; count < 1000 && count_after_damage < 2; ++count) {
    for (int index = 0; index < 10'000; ++index) {
      put_value(*store, fmt::format("a{}", index), std::to_string(random()));
    }
    ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
    if (store->find_damage() != nullptr) ++count_after_damage;
  }
  EXPECT_EQ(count_after_damage, 2);
}

TEST_F(RocksDbStoreTest, AScanOverManyRemovedKeysLeavesTheLoopOnlyOnce) {
  for (const bool is_written_back : {false, true}) {
    for (const Direction direction : {Direction::ascending, Direction::descending}) {
      const auto store = open_store(fmt::format("{}-{}", is_written_back, int(direction)));
      WriteBatch removals;
      for (int number = 10'000; number < 20'000; ++number) {
        put_value(*store, std::to_string(number), "value");
        if (number != 15'000) removals.remove(std::to_string(number));
      }
      ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
      store->apply(std::move(removals), store->get_applied_position());
      if (is_written_back) ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
      // Fills the page cache.
      EXPECT_EQ(read_content(*store).size(), 1);
      std::string first_key;
      const auto read_first_key = [&] {
        const auto stop = [&](std::string_view key, std::string_view /*value*/) {
          first_key = key;
          return false;
        };
        return store->get_snapshot().visit_range({"1", "2"}, direction, stop,
                                                 ReadMode::memory_only);
      };
      ASSERT_FALSE(read_first_key().ok());
      for (int count = 0; count < 10'000 && !read_first_key().ok(); ++count) {
        runtime_.run_task(sleep_briefly());
      }
      EXPECT_EQ(first_key, "15000");
      EXPECT_EQ(read_content(*store).size(), 1);
    }
  }
}

// RocksDB 7.8.3 drops the error, and with it the rest of the file.
TEST_F(RocksDbStoreTest, AScanReportsACorruptBlockThatATombstoneOfItsFileCovers) {
  const auto engine = *make_rocksdb_engine_factory().open_engine(directory_, {mebibyte});
  std::mt19937_64 random(1);
  Model content;
  for (int index = 10'000; index < 20'000; ++index) {
    content[std::to_string(index)] = std::to_string(random());
  }
  EngineBatch batch;
  for (const auto& [key, value] : content) batch.entries.push_back({key, value});
  ASSERT_TRUE(engine->write(batch).ok());
  // With it, the compaction writes the tombstone and the keys that it covers to one file.
  const auto old_snapshot = engine->create_snapshot();
  for (int count = 0; count < 8; ++count) {
    ASSERT_TRUE(engine->write({.removed_ranges = {{"11000", "19000"}}}).ok());
  }
  for (int count = 0; count < 60'000 && engine->list_files().size() > 2; ++count) {
    std::this_thread::sleep_for(1ms);
  }
  const EngineFile table = engine->list_files().back();
  const auto file =
      *get_file_system().open_file(directory_ + "/" + table.name, OpenMode::read_write);
  ASSERT_TRUE(file->write_at(table.size / 2, "damage").ok());

  int key_count = 0;
  const Status status = engine->create_snapshot()->visit_range(
      {}, Direction::ascending, ReadMode::blocking,
      [&](auto /*key*/, auto /*value*/) { return ++key_count > 0; });
  ASSERT_FALSE(status.ok()) << "the scan returned " << key_count << " of 2000 keys";
  EXPECT_EQ(status.error().code, ErrorCode::corruption);
}

TEST_F(RocksDbStoreTest, AScanUnderARangeTombstoneReportsACorruptBlock) {
  std::mt19937_64 random(1);
  {
    const auto store = open_store("store");
    for (int index = 10'000; index < 20'000; ++index) {
      put_value(*store, std::to_string(index), std::to_string(random()));
    }
    ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
  }
  const auto table = *get_file_system().open_file(list_tables("store").at(0), OpenMode::read_write);
  ASSERT_TRUE(table->write_at(*table->get_size() / 2, "damage").ok());

  // One of these tombstones ends in the damaged block.
  int failure_count = 0;
  const auto store =
      open_store("store", {}, make_rocksdb_engine_factory("disable_auto_compactions=true"));
  for (int end = 14'000; end < 17'000; end += 100) {
    WriteBatch batch;
    batch.remove_range({std::to_string(end - 100), std::to_string(end)});
    store->apply(std::move(batch), store->get_applied_position());
    ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
    int key_count = 0;
    const Status status = store->get_snapshot().visit_range(
        {}, Direction::ascending, [&](auto /*key*/, auto /*value*/) { return ++key_count > 0; });
    if (status.ok()) {
      EXPECT_EQ(key_count, 10'000 - (end - 13'900));
    } else {
      EXPECT_EQ(status.error().code, ErrorCode::corruption);
      ++failure_count;
    }
  }
  EXPECT_GT(failure_count, 0);
}

// Starts with ten key prefixes, '0' to '9', of equal size in one table file.
class ReclamationTest : public RocksDbStoreTest {
 protected:
  static constexpr int key_count = 20'000;

  void SetUp() override {
    RocksDbStoreTest::SetUp();
    store_ = open_store("store", {.range_removal_delay = 1ms});
    std::mt19937_64 random(1);
    for (int index = 0; index < key_count; ++index) {
      std::string value;
      while (value.size() < 1000) append_little_endian(value, random());
      put_value(*store_, make_key(index), value);
    }
    ASSERT_TRUE(runtime_.run_task(store_->flush()).ok());
    initial_bytes_ = measure_files();
  }
  void TearDown() override {
    store_.reset();
    RocksDbStoreTest::TearDown();
  }

  static std::string make_key(int index) { return fmt::format("{}/{}", index % 10, index); }

  double measure_files() {
    double byte_count = 0;
    for (const auto& entry : std::filesystem::directory_iterator(directory_ + "/store/engine-1")) {
      std::error_code error;
      const std::uintmax_t size = entry.file_size(error);
      if (!error) byte_count += double(size);
    }
    return byte_count;
  }

  Task<bool> wait_for_share(double share) {
    const MonotonicTime deadline = runtime_.get_deadline_after(60s);
    while (measure_files() > initial_bytes_ * share) {
      if (runtime_.get_monotonic_time() > deadline) co_return false;
      co_await sleep_for(runtime_, 10ms);
    }
    co_return true;
  }

  std::unique_ptr<Store> store_;
  double initial_bytes_ = 0;
};

TEST_F(ReclamationTest, FreesARemovedTenthWithoutFurtherWrites) {
  WriteBatch batch;
  batch.remove_range(make_prefix_range("3"));
  store_->apply(std::move(batch), store_->get_applied_position());
  EXPECT_TRUE(runtime_.run_task(wait_for_share(0.91)));
  EXPECT_EQ(read_content(*store_).size(), key_count * 9 / 10);
}

TEST_F(ReclamationTest, FreesARangeThatWasRemovedBeforeARestart) {
  {
    // The snapshot prevents the compaction in this process.
    const Snapshot snapshot = store_->get_snapshot();
    WriteBatch batch;
    batch.remove_range(make_prefix_range("3"));
    store_->apply(std::move(batch), store_->get_applied_position());
    ASSERT_TRUE(runtime_.run_task(store_->flush()).ok());
    store_.reset();
  }
  ASSERT_GE(measure_files(), initial_bytes_);
  store_ = open_store("store");
  EXPECT_TRUE(runtime_.run_task(wait_for_share(0.91)));
}

TEST_F(ReclamationTest, FreesKeysThatWereRemovedOneByOne) {
  WriteBatch batch;
  for (int index = 0; index < key_count; index += 3) batch.remove(make_key(index));
  store_->apply(std::move(batch), store_->get_applied_position());
  ASSERT_TRUE(runtime_.run_task(store_->flush()).ok());
  EXPECT_TRUE(runtime_.run_task(wait_for_share(0.7)));
}

TEST_F(RocksDbStoreTest, KeepsItsFilesIfOneIsTruncatedOrMissing) {
  for (const std::string_view suffix : {".sst", "CURRENT"}) {
    for (const bool is_removed : {false, true}) {
      const std::string name = fmt::format("{}-{}", suffix, is_removed);
      SCOPED_TRACE(name);
      {
        const auto store = open_store(name);
        put_value(*store, "key", "value");
        ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
      }
      const std::string engine_path = directory_ + "/" + name + "/engine-1/";
      const std::vector<std::string> files = *get_file_system().list_directory(engine_path);
      for (const std::string& file : files) {
        if (!file.ends_with(suffix)) continue;
        ASSERT_TRUE(is_removed ? get_file_system().remove_path(engine_path + file).ok()
                               : replace_file(get_file_system(), engine_path + file, "x").ok());
      }
      const std::vector<std::string> tables = list_tables(name);
      const auto store = open_store(name);
      EXPECT_FALSE(store->is_open());
      EXPECT_EQ(runtime_.run_task(store->get("key")).error().code, ErrorCode::corruption);
      EXPECT_EQ(list_tables(name), tables);
    }
  }
}

}  // namespace
}  // namespace waybill::storage
