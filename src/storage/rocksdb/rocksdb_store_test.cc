#include <deque>
#include <filesystem>
#include <random>
#include <thread>

#include "storage/testing/model_checker.h"
#include "storage/testing/rocksdb_fixture.h"

namespace waybill::storage {
namespace {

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

TEST_F(RocksDbStoreTest, ObsoleteFilesDoNotQueueBehindABacklogOfDeletions) {
  // A sparse file, whose deletion in paced steps takes hours.
  const std::string backlog_path = directory_ + "/999999.sst.trash";
  ASSERT_TRUE(get_file_system().open_file(backlog_path, OpenMode::read_write).ok());
  std::filesystem::resize_file(backlog_path, 1024 * gibibyte);
  const EngineResources resources{mebibyte};
  resources.limiter->set_bytes_per_second(32 * mebibyte);
  const auto engine = *make_rocksdb_engine_factory().open_engine(directory_, resources);
  engine->run_maintenance(false);
  // The eighth file of level 0 starts a compaction, which makes all of them obsolete.
  for (int count = 0; count < 9; ++count) {
    ASSERT_TRUE(engine->write({.entries = {{"key", "value"}}}).ok());
  }
  const auto count_tables = [&] {
    return std::ranges::count_if(*get_file_system().list_directory(directory_),
                                 [](const auto& name) { return name.find(".sst") != name.npos; });
  };
  // The backlog's file, the compaction's output and the ninth write-back remain.
  for (int count = 0; count < 10'000 && count_tables() > 3; ++count) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_LE(count_tables(), 3);
  EXPECT_TRUE(*get_file_system().path_exists(backlog_path));
  engine->stop_background_work();
}

TEST_F(RocksDbStoreTest, DeletesTheInputsOfACompactionThatEndsDuringALookUp) {
  const auto engine = *make_rocksdb_engine_factory().open_engine(directory_, {mebibyte});
  const std::string value(mebibyte, 'x');
  std::vector<std::jthread> readers;
  // The eighth file of level 0 starts a compaction.
  for (int count = 0; count < 9; ++count) {
    ASSERT_TRUE(engine->write({.entries = {{"key", value}}}).ok());
    if (count % 4 != 0) continue;
    readers.emplace_back([&engine](const std::stop_token& token) {
      while (!token.stop_requested()) {
        std::ignore =
            engine->create_snapshot()->get("key", ReadMode::blocking, CachePolicy::bypass);
      }
    });
  }
  const auto wait_until = [&](const auto& predicate) {
    for (int count = 0; count < 3000 && !predicate(); ++count) std::this_thread::sleep_for(10ms);
    return predicate();
  };
  ASSERT_TRUE(wait_until([&] { return engine->run_maintenance(false).level0_file_count < 8; }));
  readers.clear();
  EXPECT_TRUE(wait_until([&] {
    engine->run_maintenance(false);
    const std::vector<std::string> names = *get_file_system().list_directory(directory_);
    const auto is_table = [](const std::string& name) { return name.ends_with(".sst"); };
    // The engine also lists its CURRENT file.
    return std::ranges::count_if(names, is_table) == std::ssize(engine->list_files()) - 1;
  }));
  engine->stop_background_work();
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

// RocksDB 7.8.3 gives sequence number 0 to a first file that is ingested without a snapshot. A
// compaction then drops its keys while a snapshot with sequence number 0 exists.
TEST_F(RocksDbStoreTest, ACompactionUnderTheFirstSnapshotKeepsTheFirstBatch) {
  for (const bool is_reopened : {false, true}) {
    SCOPED_TRACE(fmt::format("is_reopened={}", is_reopened));
    const std::string directory = fmt::format("{}/{}", directory_, is_reopened);
    ASSERT_TRUE(get_file_system().create_directories(directory).ok());
    const EngineFactory factory = make_rocksdb_engine_factory();
    auto engine = *factory.open_engine(directory, {mebibyte});
    ASSERT_TRUE(engine->write({.entries = {{"b", "first"}}}).ok());
    if (is_reopened) {
      engine.reset();
      engine = *factory.open_engine(directory, {mebibyte});
    }
    const auto first_snapshot = engine->create_snapshot();
    // Eight files of level 0 start a compaction, and their keys enclose the first file's.
    for (int count = 0; count < 8; ++count) {
      ASSERT_TRUE(engine->write({.entries = {{"a", "later"}, {"c", "later"}}}).ok());
    }
    const auto is_compacted = [&] { return engine->run_maintenance(false).level0_file_count < 8; };
    for (int count = 0; count < 60'000 && !is_compacted(); ++count)
      std::this_thread::sleep_for(1ms);
    ASSERT_TRUE(is_compacted());
    const auto latest_snapshot = engine->create_snapshot();
    for (const EngineSnapshot* snapshot : {first_snapshot.get(), latest_snapshot.get()}) {
      EXPECT_EQ(to_optional(*snapshot->get("b", ReadMode::blocking, CachePolicy::keep)), "first");
    }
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

// Has the keys from 10,000 to 19,999 in several table files of the last level, and one file above.
class UnopenableTableTest : public RocksDbStoreTest {
 protected:
  std::unique_ptr<Engine> open_engine() { return *factory_.open_engine(directory_, {mebibyte}); }

  // Returns the path of a file in the middle of the keys.
  std::string create_tables() {
    const auto engine = open_engine();
    const std::string value(100, 'x');
    for (int first = 10'000; first < 20'000; first += 2000) {
      std::deque<std::string> keys;
      EngineBatch batch;
      for (int number = first; number < first + 2000; ++number) {
        batch.entries.push_back({keys.emplace_back(std::to_string(number)), value});
      }
      EXPECT_TRUE(engine->write(batch).ok());
    }
    std::vector<std::string> names = *get_file_system().list_directory(directory_);
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".sst"); });
    // A scan seeks past this range, into the file of the keys from 14,000 to 15,999.
    EXPECT_TRUE(engine->write({.removed_ranges = {{"13000", "14500"}}}).ok());
    return directory_ + "/" + names.at(2);
  }

  static Result<int> count_keys(Engine& engine, const KeyRange& range) {
    int key_count = 0;
    RETURN_IF_ERROR(engine.create_snapshot()->visit_range(
        range, Direction::ascending, ReadMode::blocking,
        [&](auto /*key*/, auto /*value*/) { return ++key_count > 0; }));
    return key_count;
  }

  const EngineFactory factory_ = make_rocksdb_engine_factory("disable_auto_compactions=true");
};

TEST_F(UnopenableTableTest, ItIsDamageThatFailsOnlyItsOwnRange) {
  const std::string path = create_tables();
  const std::string content = *read_file(get_file_system(), path);
  for (const bool is_missing : {false, true}) {
    ASSERT_TRUE(is_missing ? get_file_system().remove_path(path).ok()
                           : replace_file(get_file_system(), path, content.substr(0, 999)).ok());
    const auto engine = open_engine();
    EXPECT_EQ(engine->take_background_damage().error().code, ErrorCode::corruption);
    engine->run_maintenance(/*is_disk_full=*/false);
    EXPECT_EQ(*count_keys(*engine, {"10000", "12500"}), 2500);
    EXPECT_EQ(*count_keys(*engine, {"16000", "20000"}), 4000);
    for (const char* begin : {"10000", "13500", "15000"}) {
      const Result<int> key_count = count_keys(*engine, {begin, "20000"});
      ASSERT_FALSE(key_count.ok()) << *key_count << " keys from " << begin;
      EXPECT_EQ(key_count.error().code, ErrorCode::corruption);
    }
    EXPECT_EQ(
        engine->create_snapshot()->get("15000", ReadMode::blocking, CachePolicy::keep).error().code,
        ErrorCode::corruption);
    EXPECT_TRUE(engine->write({.entries = {{"30000", "x"}}}).ok());

    // The cause was temporary.
    ASSERT_TRUE(replace_file(get_file_system(), path, content).ok());
    EXPECT_EQ(*count_keys(*engine, {"10000", "20000"}), 8500);
  }
}

TEST_F(UnopenableTableTest, TheEngineDoesNotOpenIfItsManifestMayLackRecords) {
  const std::string path = create_tables();
  const std::string unlisted_path = directory_ + "/000999.sst";
  ASSERT_TRUE(get_file_system().rename_path(path, unlisted_path).ok());
  EXPECT_EQ(factory_.open_engine(directory_, {mebibyte}).error().code, ErrorCode::corruption);
  EXPECT_TRUE(*get_file_system().path_exists(unlisted_path));
}

TEST_F(RocksDbStoreTest, ACopyThatLacksAFileIsRefused) {
  const auto source = open_store("source");
  put_value(*source, "key", std::string(2000, 'x'));
  Checkpoint checkpoint = *runtime_.run_task(source->create_checkpoint());
  ASSERT_EQ(std::erase_if(checkpoint.files,
                          [](const EngineFile& file) { return file.name.ends_with(".values"); }),
            1);
  const auto target = open_store("target");
  stage_checkpoint(get_file_system(), checkpoint, *target);
  EXPECT_EQ(runtime_.run_task(target->install_checkpoint(checkpoint.position)).error().code,
            ErrorCode::corruption);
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
