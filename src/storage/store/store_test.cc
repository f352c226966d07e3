#include "storage/store/store.h"

#include <gtest/gtest.h>

#include <map>

#include "simulated_runtime/simulated_runtime.h"
#include "storage/memory_engine.h"
#include "storage/testing/model_checker.h"

namespace waybill::storage {
namespace {

using simulated_runtime::SimulatedRuntime;
using simulated_runtime::World;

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

TEST(StoreTest, AFullCacheKeepsTheBlocksOfWriteBacks) {
  World world(1);
  SimulatedRuntime runtime(world, "host");
  const auto store = open_memory_store(runtime, "/data", {.cache_bytes = mebibyte});
  const auto make_text = [](int number) { return fmt::format("{:2000}", number); };
  constexpr int key_count = 3000;
  for (int number = 0; number < key_count; ++number) {
    put_value(*store, std::to_string(number), make_text(number));
    if (number % 20 == 0) ASSERT_TRUE(runtime.run_task(store->flush()).ok());
  }
  // Fewer than 400 would fit uncompressed, and the cache itself compresses only what has been read.
  EXPECT_TRUE(store->has_cache_entry(std::to_string(key_count - 1000)));
  for (int number = key_count - 1; number >= 0; --number) {
    ASSERT_EQ(**runtime.run_task(store->get(std::to_string(number))), make_text(number));
  }
}

TEST(StoreTest, CachesOnlyTheBaseValuesThatAreStillCurrent) {
  for (const bool is_written_back : {false, true}) {
    World world(1);
    SimulatedRuntime runtime(world, "host");
    auto store = open_memory_store(runtime, "/data");
    const std::vector<std::string> keys{"kept", "removed", "replaced"};
    for (const std::string& key : keys) put_value(*store, key, "old");
    ASSERT_TRUE(runtime.run_task(store->flush()).ok());
    store.reset();
    store = open_memory_store(runtime, "/data");

    const Snapshot snapshot = store->get_snapshot();
    std::vector<BaseValue> values;
    for (const std::string& key : keys) ASSERT_EQ(**snapshot.get_and_record(key, values), "old");
    ASSERT_EQ(values.size(), keys.size());
    put_value(*store, "replaced", "new");
    WriteBatch removal;
    removal.remove_range({"removed", "removee"});
    store->apply(std::move(removal), {store->get_applied_index() + 1, 1});
    if (is_written_back) ASSERT_TRUE(runtime.run_task(store->flush()).ok());

    runtime.run_task(store->cache_base_values(snapshot, std::move(values)));
    EXPECT_EQ(store->has_cache_entry("kept"), !is_written_back);
    EXPECT_EQ(*runtime.run_task(store->get("removed")), nullptr);
    EXPECT_EQ(**runtime.run_task(store->get("replaced")), "new");
  }
}

TEST(StoreTest, RemovalOfACheckpointPacesOnlyItsReplacedFiles) {
  World world(1);
  SimulatedRuntime runtime(world, "host");
  FileSystem& file_system = runtime.get_file_system();
  const auto store =
      open_memory_store(runtime, "/data", {.maintenance_bytes_per_second = 16 * mebibyte});
  put_value(*store, "key", "value");
  const auto measure_removal = [&](int replaced_file_count) {
    Checkpoint checkpoint = *runtime.run_task(store->create_checkpoint());
    for (EngineFile& live_file : checkpoint.files) live_file.size = gibibyte;
    for (int index = 0; index < replaced_file_count; ++index) {
      const EngineFile& file =
          checkpoint.files.emplace_back(EngineFile{std::to_string(index), 64 * mebibyte});
      EXPECT_TRUE(replace_file(file_system, checkpoint.directory + "/" + file.name, "").ok());
    }
    const MonotonicTime start_time = runtime.get_monotonic_time();
    for (std::size_t index = 0; index < checkpoint.files.size(); ++index) {
      EXPECT_TRUE(runtime.run_task(store->remove_checkpoint_file(checkpoint, index)).ok());
    }
    EXPECT_TRUE(runtime.run_task(store->remove_checkpoint(checkpoint)).ok());
    EXPECT_FALSE(*file_system.path_exists(checkpoint.directory));
    return runtime.get_monotonic_time() - start_time;
  };
  // The budget admits two transfers at once.
  for (int count = 0; count < 3; ++count) EXPECT_LT(measure_removal(0), 1s);
  // Each file is charged a second of the budget.
  EXPECT_GE(measure_removal(10), 8s);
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
    EXPECT_EQ(*runtime.get_file_system().path_exists("/data/damaged-1"), is_damaged);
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

}  // namespace
}  // namespace waybill::storage
