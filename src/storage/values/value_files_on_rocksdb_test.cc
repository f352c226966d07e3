#include "storage/testing/rocksdb_fixture.h"
#include "storage/values/value_file_engine.h"

namespace waybill::storage {
namespace {

class ValueFilesOnRocksDbTest : public RocksDbStoreTest {
 protected:
  // The log continues from any state.
  Result<std::unique_ptr<ValueFileEngine>> open_engine() {
    return ValueFileEngine::open(
        get_file_system(), directory_, make_rocksdb_engine_factory("disable_auto_compactions=true"),
        {.check_earlier_state = [](const EngineSnapshot&) { return Status(); }},
        {.max_file_bytes = 64 * kibibyte, .random_seed = ++opening_count_ << 32});
  }

  static void run_steps(ValueFileEngine& engine) {
    while (engine.run_collection_step(SpacePressure::none)->next == CollectionStep::Next::step) {
    }
  }

  // Leaves the last record of the MANIFEST as the commit of a collection.
  void collect_first_file(bool deletes_victim) {
    const auto engine = *open_engine();
    engine->enable_files();
    ASSERT_TRUE(engine->write({.entries = {{"kept", value_}, {"removed", value_}}}).ok());
    run_steps(*engine);
    ASSERT_TRUE(engine->write({.entries = {{"removed", std::nullopt}}}).ok());
    run_steps(*engine);
    ASSERT_TRUE(engine->write({}).ok());
    ASSERT_EQ(engine->get_statistics().collected_file_count, 1);
    if (deletes_victim) run_steps(*engine);
  }

  void tear_last_manifest_record() {
    std::string name = *read_file(get_file_system(), directory_ + "/CURRENT");
    name.pop_back();
    const auto file = *get_file_system().open_file(directory_ + "/" + name, OpenMode::read_write);
    ASSERT_TRUE(file->write_at(*file->get_size() - 20, std::string(20, 0)).ok());
  }

  Model read_directory() {
    Model files;
    const std::vector<std::string> names = *get_file_system().list_directory(directory_);
    for (const std::string& name : names) {
      if (!name.starts_with("LOG"))
        files[name] = *read_file(get_file_system(), directory_ + "/" + name);
    }
    return files;
  }

  static std::string make_incompressible_value(std::uint64_t seed = 0) {
    std::string value;
    while (value.size() < 8 * kibibyte) append_little_endian(value, compute_checksum(value, seed));
    return value;
  }

  const std::string value_ = make_incompressible_value();
  std::uint64_t opening_count_ = 0;
};

TEST_F(ValueFilesOnRocksDbTest, ATornCommitOfACollectionOpensTheStateWithItsVictim) {
  collect_first_file(/*deletes_victim=*/false);
  tear_last_manifest_record();
  const auto engine = *open_engine();
  EXPECT_EQ(**engine->create_snapshot()->get("kept", ReadMode::blocking, CachePolicy::keep),
            value_);
}

TEST_F(ValueFilesOnRocksDbTest, ADamagedCommitOfACollectionChangesNoFileIfItsVictimIsGone) {
  collect_first_file(/*deletes_victim=*/true);
  tear_last_manifest_record();
  const Model files = read_directory();
  EXPECT_EQ(open_engine().error().code, ErrorCode::corruption);
  EXPECT_TRUE(read_directory() == files);
}

TEST_F(ValueFilesOnRocksDbTest, AStoreFreesRemovedValuesWithoutFurtherWrites) {
  const auto store = open_store("store", {.range_removal_delay = 1ms});
  const auto count_value_files = [&] {
    const std::vector<std::string> names =
        *get_file_system().list_directory(directory_ + "/store/engine-1");
    return std::ranges::count_if(names,
                                 [](const std::string& name) { return name.ends_with(".values"); });
  };
  WriteBatch removals;
  for (int number = 0; number < 500; ++number) {
    put_value(*store, std::to_string(number), make_incompressible_value(number));
    removals.remove(std::to_string(number));
  }
  ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
  ASSERT_GT(count_value_files(), 0);
  store->apply(std::move(removals), store->get_applied_position());
  ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
  for (int count = 0; count < 60'000 && count_value_files() > 0; ++count)
    runtime_.run_task(sleep_briefly());
  EXPECT_EQ(count_value_files(), 0);
}

TEST_F(ValueFilesOnRocksDbTest, EveryReadModeFollowsPointersWithAndWithoutThePageCache) {
  for (const std::uint64_t memory_bytes : {std::uint64_t{0}, UINT64_MAX}) {
    const std::string name = std::to_string(memory_bytes);
    const Options options{.memory_bytes = memory_bytes};
    Model model;
    {
      const auto store = open_store(name, options);
      for (int number = 0; number < 3000; ++number) {
        const std::string key = std::to_string(number * 7 % 2000);
        model[key] = value_.substr(number % 100, 100 + number * 13 % 5000);
        put_value(*store, key, model[key]);
        if (number % 700 == 0) ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
      }
      ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
    }
    const auto store = open_store(name, options);
    EXPECT_TRUE(read_content(*store, ReadMode::blocking) == model);
    EXPECT_TRUE(read_content(*store, ReadMode::streaming) == model);
    const Model sizes = read_content(*store, ReadMode::sizes);
    // The scans above have loaded the table files' blocks.
    EXPECT_TRUE(read_content(*store, ReadMode::sizes_in_memory) == sizes);
    std::vector<std::string> keys;
    for (const auto& [key, value] : model) keys.push_back(key);
    const auto pin = *runtime_.run_task(store->pin_keys(keys));
    for (const auto& [key, value] : model) {
      ASSERT_EQ(sizes.at(key).size(), value.size()) << key;
      ASSERT_TRUE(to_optional(store->get_cached(key).value()) == value) << key;
    }
  }
}

}  // namespace
}  // namespace waybill::storage
