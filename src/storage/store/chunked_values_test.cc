#include "storage/store/chunked_values.h"

#include "simulated_runtime/simulated_runtime.h"
#include "storage/memory_engine.h"
#include "storage/testing/store_helpers.h"

namespace waybill::storage {
namespace {

using namespace std::string_literals;

class ChunkedValuesTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(runtime_.get_file_system().create_directories("/engine").ok());
    engine_ = *factory_.open_engine("/engine", {});
  }

  // Loads the sizes for each batch, as after a restart.
  void write_batch(EngineBatch batch) {
    ASSERT_TRUE((*ChunkedValues::load(*engine_))->write_batch(*engine_, batch, 4).ok());
  }

  static Model read_snapshot(const EngineSnapshot& snapshot) {
    Model content;
    const auto add_entry = [&](auto key, auto value) { return content.emplace(key, value).second; };
    EXPECT_TRUE(snapshot.visit_range({}, Direction::ascending, ReadMode::blocking, add_entry).ok());
    return content;
  }
  Model read_values() { return read_snapshot(*create_owning_snapshot(engine_)); }
  std::size_t count_stored_keys() { return read_snapshot(*engine_->create_snapshot()).size(); }

  simulated_runtime::World world_{1};
  simulated_runtime::SimulatedRuntime runtime_{world_, "host"};
  EngineFactory factory_ = make_memory_engine_factory(runtime_.get_file_system());
  std::shared_ptr<Engine> engine_;
};

TEST_F(ChunkedValuesTest, EveryKindOfChangeRemovesExactlyTheOldChunks) {
  // The second key starts like a chunk key of the first.
  const std::string neighbor = "a\0\0\0\0\0\1"s;
  write_batch({.entries = {{"a", "0123456789"}, {neighbor, "neighbor"}, {"b", "01234"}}});
  EXPECT_EQ(count_stored_keys(), 5 + 4 + 4);
  write_batch({.entries = {{"a", "01234"}}});
  EXPECT_EQ(count_stored_keys(), 4 + 4 + 4);
  write_batch({.entries = {{"a", "0"}, {"b", std::nullopt}}});
  EXPECT_EQ(count_stored_keys(), 1 + 4);
  EXPECT_EQ(read_values(), (Model{{"a", "0"}, {neighbor, "neighbor"}}));
  write_batch({.removed_ranges = {{"a", "b"}}});
  EXPECT_EQ(count_stored_keys(), 0);
}

TEST_F(ChunkedValuesTest, AValueThatLooksLikeAMarkerKeepsItsBytes) {
  const std::string value(20, '\xFF');
  EngineBatch batch{.entries = {{"key", value}}};
  ASSERT_TRUE(ChunkedValues().write_batch(*engine_, batch, 100).ok());
  EXPECT_EQ(read_values(), (Model{{"key", value}}));
}

TEST_F(ChunkedValuesTest, PinsOfLargeValuesWaitForEarlierOnes) {
  const Options options{.cache_bytes = 1, .value_chunk_bytes = 10};
  const auto store = *Store::open(runtime_, "/store", factory_, options);
  get_memory_budget(runtime_, MemoryUse::large_values).set_limit(200);
  for (const char* key : {"a", "b", "c"}) put_value(*store, key, std::string(100, 'x'));
  ASSERT_TRUE(runtime_.run_task(store->flush()).ok());
  std::optional first = runtime_.run_task(store->pin_keys({"a"}));
  const auto second = runtime_.run_task(store->pin_keys({"b"}));
  std::optional<Result<Store::Pin>> third;
  TaskGroup tasks(runtime_);
  tasks.spawn(task_internal::store_result(store->pin_keys({"c"}), third, nullptr));
  world_.run_for(1s);
  EXPECT_FALSE(third);
  // Replication does not wait behind the requests.
  EXPECT_TRUE(runtime_.run_task(store->get("c")).ok());
  EXPECT_FALSE(third);
  first.reset();
  world_.run_for(100ms);
  EXPECT_TRUE(third);
}

}  // namespace
}  // namespace waybill::storage
