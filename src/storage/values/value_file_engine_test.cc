#include "storage/values/value_file_engine.h"

#include <gtest/gtest.h>

#include <random>

#include "simulated_runtime/simulated_runtime.h"
#include "storage/memory_engine.h"
#include "storage/testing/store_helpers.h"

namespace waybill::storage {
namespace {

using simulated_runtime::SimulatedRuntime;
using simulated_runtime::World;
using Next = CollectionStep::Next;

constexpr const char* directory = "/data";
constexpr std::size_t large_value_bytes = 200;
constexpr int key_count = 60;

enum class WriteFault : std::uint8_t { none, before_commit, after_commit };

// The key engine's own syncs would otherwise make the names of the value files durable.
std::string get_key_directory(const std::string& path) { return path + "/keys"; }

class FaultyEngine final : public Engine {
 public:
  FaultyEngine(std::unique_ptr<Engine> engine, WriteFault& fault)
      : engine_(std::move(engine)), fault_(fault) {}

  Status write(const EngineBatch& batch) override {
    const WriteFault fault = std::exchange(fault_, WriteFault::none);
    if (fault != WriteFault::before_commit) RETURN_IF_ERROR(engine_->write(batch));
    return fault == WriteFault::none ? Status() : Error{ErrorCode::out_of_disk_space};
  }
  std::unique_ptr<EngineSnapshot> create_snapshot() override { return engine_->create_snapshot(); }
  Status create_checkpoint(const std::string& path) override {
    return engine_->create_checkpoint(get_key_directory(path));
  }
  std::vector<EngineFile> list_files() override { return engine_->list_files(); }
  void stop_background_work() override {}

 private:
  std::unique_ptr<Engine> engine_;
  WriteFault& fault_;
};

Result<Model> scan_all(const EngineSnapshot& snapshot) {
  Model content;
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    return content.emplace(key, value).second;
  };
  RETURN_IF_ERROR(snapshot.visit_range({"", std::string(first_catalog_key)}, Direction::ascending,
                                       ReadMode::blocking, add_entry));
  return content;
}

struct Change {
  EngineBatch to_batch() const {
    EngineBatch batch{.removed_ranges = removed_ranges};
    for (const auto& [key, value] : entries) {
      if (copies.contains(key)) batch.copies.push_back({batch.entries.size(), copies.at(key)});
      batch.entries.push_back({key, value});
    }
    return batch;
  }
  Model apply_to(Model model) const {
    for (const KeyRange& range : removed_ranges) {
      std::erase_if(model, [&](const auto& entry) { return range.contains(entry.first); });
    }
    for (const auto& [key, value] : entries) {
      model.erase(key);
      if (value) model[key] = *value;
    }
    return model;
  }

  std::vector<KeyRange> removed_ranges;
  std::map<std::string, std::optional<std::string>> entries;
  std::map<std::string, CommonSpans> copies;
};

// Compresses two of three values, with two dictionaries.
void compress_values(EngineBatch& batch) {
  static constexpr std::array<std::string_view, 2> dictionaries{"", "field0=1;field9=2;field18="};
  for (std::size_t index = 0; index < batch.entries.size(); ++index) {
    auto& [key, value, compression] = batch.entries[index];
    if (!value || index % 3 == dictionaries.size()) continue;
    const std::string_view& dictionary = dictionaries.at(index % 3);
    std::string& block =
        batch.buffers.emplace_back(Lz4Encoder::bound_compressed_bytes(value->size()), '\0');
    block.resize(Lz4Encoder(dictionary).compress_value(*value, block.data()));
    if (block.size() >= value->size()) continue;
    compression = {&dictionary, std::uint32_t(value->size())};
    value = block;
  }
}

// A host with one engine, and the content that the engine should have.
class EngineHost {
 public:
  explicit EngineHost(std::uint64_t seed = 1) : world_(seed), random_(seed) {
    runtime_.emplace(world_, "host");
    EXPECT_TRUE(get_file_system().create_directories(directory).ok());
    EXPECT_TRUE(open_engine().ok());
  }

  FileSystem& get_file_system() { return runtime_->get_file_system(); }
  simulated_runtime::Disk& get_disk() { return runtime_->get_host().disk; }
  std::uint64_t draw_below(std::uint64_t bound) { return random_() % bound; }

  Result<std::unique_ptr<ValueFileEngine>> open_directory(const std::string& path) {
    EngineFactory factory = make_memory_engine_factory(get_file_system());
    factory.open_engine = [this, open = factory.open_engine](
                              const std::string& engine_path,
                              const EngineResources& resources) -> Result<std::unique_ptr<Engine>> {
      const std::string key_path = get_key_directory(engine_path);
      RETURN_IF_ERROR(get_file_system().create_directories(key_path));
      ASSIGN_OR_RETURN(std::unique_ptr<Engine> opened, open(key_path, resources));
      return std::make_unique<FaultyEngine>(std::move(opened), write_fault);
    };
    options.random_seed = random_();
    return ValueFileEngine::open(get_file_system(), path, factory,
                                 {.page_cache_bytes = draw_below(2) == 0 ? 0 : UINT64_MAX},
                                 options);
  }
  std::unique_ptr<Engine> open_key_engine() {
    return *make_memory_engine_factory(get_file_system())
                .open_engine(get_key_directory(directory), {});
  }
  Status open_engine() {
    engine.reset();
    ASSIGN_OR_RETURN(engine, open_directory(directory));
    return {};
  }
  void lose_power() {
    runtime_->lose_power();
    get_disk().get_faults() = {};
    engine.reset();
    runtime_.emplace(world_, "host");
  }

  static std::string format_key(std::uint64_t number) { return fmt::format("k{:02}", number); }
  std::string draw_value(std::size_t size) {
    std::string value;
    while (value.size() < size) value += fmt::format("field{}={};", value.size(), draw_below(1000));
    return value.substr(0, size);
  }
  // Puts a large value under every `stride`th key.
  Change make_large_puts(int stride) {
    Change change;
    for (int number = 0; number < key_count; number += stride) {
      change.entries[format_key(number)] = draw_value(large_value_bytes);
    }
    return change;
  }
  Change draw_change() {
    Change change;
    if (draw_below(8) == 0) {
      const std::uint64_t first = draw_below(key_count);
      change.removed_ranges.push_back({format_key(first), format_key(first + 1 + draw_below(9))});
    }
    for (std::uint64_t count = draw_below(25); count > 0; --count) {
      std::optional<std::string>& value = change.entries[format_key(draw_below(key_count))];
      if (draw_below(8) != 0) value = draw_value(draw_below(2 * large_value_bytes));
    }
    for (const auto& [key, value] : change.apply_to(model)) {
      if (!change.entries.contains(key) && draw_below(6) == 0) add_edit(change, key);
    }
    return change;
  }
  void add_edit(Change& change, const std::string& key) {
    Edit edit = draw_edit(model.at(key), random_);
    change.entries[key] = std::move(edit.value);
    change.copies[key] = std::move(edit.copies);
  }

  Status write_change(const Change& change) {
    attempted_model = change.apply_to(model);
    EngineBatch batch = change.to_batch();
    if (compresses_values && engine->has_enabled_files()) compress_values(batch);
    RETURN_IF_ERROR(engine->write(batch));
    model = attempted_model;
    return {};
  }
  // Returns what the last step asks for.
  Result<Next> run_steps(int max_count = INT32_MAX, SpacePressure pressure = SpacePressure::none) {
    engine->run_maintenance(pressure == SpacePressure::full);
    Next next = Next::step;
    for (int count = 0; count < max_count && next == Next::step; ++count) {
      ASSIGN_OR_RETURN(const CollectionStep step, engine->run_collection_step(pressure));
      next = step.next;
    }
    return next;
  }
  void collect_all(SpacePressure pressure = SpacePressure::none) {
    // Samples load, and a conversion goes on, only after a run_maintenance.
    for (int idle_count = 0, count = 0; idle_count < 4; ++count) {
      ASSERT_LT(count, 1000);
      const bool is_idle = *run_steps(INT32_MAX, pressure) == Next::nothing;
      idle_count = is_idle ? idle_count + 1 : 0;
      if (!is_idle) ASSERT_TRUE(write_change({}).ok());
    }
  }
  // Leaves a finished collection whose victims hold the values of the odd keys.
  void prepare_collection() {
    engine->enable_files();
    ASSERT_TRUE(write_change(make_large_puts(1)).ok());
    collect_all();
    ASSERT_TRUE(write_change(make_large_puts(2)).ok());
    ASSERT_NE(*run_steps(), Next::nothing);
  }

  Model read_model() const { return *scan_all(*engine->create_snapshot()); }
  std::vector<std::string> list_value_files() {
    std::vector<std::string> names = *get_file_system().list_directory(directory);
    std::erase_if(names, [](const std::string& name) { return !ValueFileId::parse_name(name); });
    return names;
  }
  Status verify_file(const std::string& name) {
    return verify_value_file({get_file_system(), directory, {}, options},
                             ValueFileId::parse_name(name).value());
  }
  // Every file on the disk is listed and intact.
  void expect_only_listed_files() {
    EXPECT_EQ(list_value_files().size(), engine->get_statistics().file_count);
    for (const std::string& name : list_value_files()) EXPECT_TRUE(verify_file(name).ok()) << name;
  }

 private:
  World world_;
  std::optional<SimulatedRuntime> runtime_;
  std::mt19937_64 random_;

 public:
  ValueFileOptions options{
      .min_value_bytes = 50, .min_value_to_delta_ratio = 2, .max_file_bytes = 2 * kibibyte};
  bool compresses_values = false;
  WriteFault write_fault = WriteFault::none;
  std::unique_ptr<ValueFileEngine> engine;
  Model model;
  // That of the last write, even if it failed.
  Model attempted_model;
};

// Converts, writes, collects, makes a checkpoint and restarts, until a call fails.
Status run_script(EngineHost& host) {
  RETURN_IF_ERROR(host.write_change(host.make_large_puts(1)));
  for (int round = 0; round < 12; ++round) {
    host.engine->enable_files();
    RETURN_IF_ERROR(host.run_steps(int(host.draw_below(30))));
    RETURN_IF_ERROR(host.write_change(host.draw_change()));
    if (round == 5) RETURN_IF_ERROR(host.engine->create_checkpoint("/checkpoint"));
    if (round == 8) RETURN_IF_ERROR(host.open_engine());
  }
  return {};
}

TEST(ValueFileEngineTest, APowerLossAtAnyCallLeavesTheOldOrTheNewState) {
  std::uint64_t collected_file_count = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    for (int crash_point = 1; !HasFailure(); ++crash_point) {
      SCOPED_TRACE(fmt::format("seed={} crash_point={}", seed, crash_point));
      EngineHost host(seed);
      host.compresses_values = seed > 4;
      host.get_disk().get_faults().operations_until_crash = crash_point;
      std::ignore = run_script(host);
      if (host.get_disk().get_faults().operations_until_crash > 0) {
        collected_file_count += host.engine->get_statistics().collected_file_count;
        break;
      }
      host.lose_power();
      const Status opened = host.open_engine();
      ASSERT_TRUE(opened.ok()) << opened.error().to_string();
      ASSERT_TRUE(host.engine->take_background_damage().ok());
      if (host.read_model() != host.model) host.model = host.attempted_model;
      EXPECT_EQ(host.read_model(), host.model);
      host.expect_only_listed_files();
      host.engine->enable_files();
      host.collect_all(SpacePressure::full);
      EXPECT_EQ(host.read_model(), host.model);
    }
  }
  EXPECT_GT(collected_file_count, 0);
}

TEST(ValueFileEngineTest, SnapshotsMatchTheModelWhileWritesInterleaveWithCollections) {
  for (std::uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    EngineHost host(seed);
    host.compresses_values = seed > 20;
    std::vector<std::pair<std::unique_ptr<EngineSnapshot>, Model>> snapshots(3);
    for (int round = 0; round < 150; ++round) {
      if (round == 5) host.engine->enable_files();
      ASSERT_TRUE(host.run_steps(int(host.draw_below(12))).ok());
      const Change change = host.draw_change();
      host.write_fault = WriteFault(host.draw_below(3));
      while (!host.write_change(change).ok()) ASSERT_TRUE(host.run_steps(4).ok());
      snapshots[host.draw_below(snapshots.size())] = {host.engine->create_snapshot(), host.model};
      for (const auto& [snapshot, model] : snapshots) {
        if (snapshot) ASSERT_EQ(*scan_all(*snapshot), model);
      }
    }
    snapshots.clear();
    host.collect_all();
    host.expect_only_listed_files();
    const ValueFileStatistics statistics = host.engine->get_statistics();
    EXPECT_GT(statistics.collected_file_count, 50);
    EXPECT_LE(statistics.garbage_bytes, statistics.file_bytes / 4);
    EXPECT_LT(statistics.file_bytes, 2 * key_count * large_value_bytes);
    EXPECT_FALSE(statistics.is_converting);
  }
}

TEST(ValueFileEngineTest, AFailedWriteKeepsTheFilesOfBothOutcomes) {
  for (const WriteFault fault : {WriteFault::before_commit, WriteFault::after_commit}) {
    EngineHost host;
    host.prepare_collection();
    host.write_fault = fault;
    ASSERT_FALSE(host.write_change(host.make_large_puts(7)).ok());
    ASSERT_TRUE(host.run_steps(INT32_MAX, SpacePressure::exhausted).ok());
    EXPECT_EQ(host.read_model(), host.model);
    // The power loss could otherwise undo a wrong deletion.
    ASSERT_TRUE(host.get_file_system().sync_directory(directory).ok());
    host.lose_power();
    ASSERT_TRUE(host.open_engine().ok());
    ASSERT_TRUE(host.engine->take_background_damage().ok());
    EXPECT_EQ(host.read_model(),
              fault == WriteFault::after_commit ? host.attempted_model : host.model);
    host.expect_only_listed_files();
  }
}

TEST(ValueFileEngineTest, SmallEditsWriteNoRecordUntilTheirDeltaReachesItsLimit) {
  EngineHost host;
  host.engine->enable_files();
  ASSERT_TRUE(host.write_change({.entries = {{"k", host.draw_value(1000)}}}).ok());
  for (int count = 0; count < 100; ++count) {
    Change change;
    host.add_edit(change, "k");
    ASSERT_TRUE(host.write_change(change).ok());
    ASSERT_EQ(host.read_model(), host.model);
    const auto keys = host.open_key_engine();
    EXPECT_LE((*keys->create_snapshot()->get("k", ReadMode::blocking, CachePolicy::keep))->size(),
              sizeof(ValuePointer::Bytes) + host.model["k"].size() / 2);
  }
  EXPECT_GT(host.list_value_files().size(), 1);
  EXPECT_LT(host.list_value_files().size(), 10);
}

TEST(ValueFileEngineTest, ACollectionThatStartsDuringAWriteKeepsTheRecordsOfItsDeltas) {
  EngineHost host;
  host.engine->enable_files();
  ASSERT_TRUE(host.write_change(host.make_large_puts(1)).ok());
  host.collect_all();
  Change change = host.make_large_puts(2);
  for (int number = 1; number < key_count; number += 2) {
    host.add_edit(change, EngineHost::format_key(number));
  }
  host.write_fault = WriteFault::before_commit;
  ASSERT_FALSE(host.write_change(change).ok());
  ASSERT_TRUE(host.run_steps().ok());
  ASSERT_TRUE(host.write_change(change).ok());
  host.collect_all();
  EXPECT_GT(host.engine->get_statistics().collected_file_count, 0);
  EXPECT_EQ(host.read_model(), host.model);
}

TEST(ValueFileEngineTest, ACheckpointSurvivesAPowerLoss) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    EngineHost host(seed);
    host.prepare_collection();
    ASSERT_TRUE(host.engine->create_checkpoint("/checkpoint").ok());
    host.lose_power();
    const Result<Model> content =
        scan_all(*(*host.open_directory("/checkpoint"))->create_snapshot());
    ASSERT_TRUE(content.ok()) << content.error().to_string();
    EXPECT_EQ(*content, host.model);
  }
}

TEST(ValueFileEngineTest, AVictimStaysUntilItsLastSnapshotAndCheckpointEnd) {
  EngineHost host;
  host.prepare_collection();
  auto snapshot = host.engine->create_snapshot();
  ASSERT_TRUE(host.engine->create_checkpoint("/checkpoint").ok());
  const Model old_model = host.model;
  ASSERT_TRUE(host.write_change({.removed_ranges = {{"k", "l"}}}).ok());
  const std::vector<std::string> names = host.list_value_files();
  host.collect_all();
  EXPECT_EQ(host.engine->get_statistics().file_count, 0);
  EXPECT_GT(host.list_value_files().size(), names.size() / 2);
  EXPECT_EQ(*scan_all(*snapshot), old_model);
  snapshot.reset();
  host.collect_all();
  EXPECT_EQ(host.list_value_files(), std::vector<std::string>());
  EXPECT_EQ(*scan_all(*(*host.open_directory("/checkpoint"))->create_snapshot()), old_model);
}

TEST(ValueFileEngineTest, AnyInvertedByteFailsTheScrubAndAtMostOneKey) {
  EngineHost host;
  host.engine->enable_files();
  ASSERT_TRUE(host.write_change(host.make_large_puts(10)).ok());
  const std::string name = host.list_value_files().at(0);
  const std::string path = fmt::format("{}/{}", directory, name);
  const auto snapshot = host.engine->create_snapshot();
  for (std::size_t offset = 0; offset < read_file(host.get_file_system(), path)->size(); ++offset) {
    host.get_disk().corrupt_byte(path, offset);
    EXPECT_EQ(host.verify_file(name).error().code, ErrorCode::corruption) << offset;
    std::vector<std::string> failed_keys;
    for (const auto& [key, expected] : host.model) {
      const Result<Value> value = snapshot->get(key, ReadMode::blocking, CachePolicy::bypass);
      if (value.ok()) EXPECT_EQ(**value, expected) << offset;
      if (!value.ok()) failed_keys.push_back(key);
    }
    ASSERT_LE(failed_keys.size(), 1) << offset;
    // A scan visits every key before the damaged one.
    std::size_t visited_count = 0;
    const Status scanned =
        snapshot->visit_range({"k", "l"}, Direction::ascending, ReadMode::blocking,
                              [&](std::string_view, std::string_view) { return ++visited_count; });
    EXPECT_EQ(scanned.ok(), failed_keys.empty());
    const auto end = failed_keys.empty() ? host.model.end() : host.model.find(failed_keys[0]);
    EXPECT_EQ(visited_count, std::distance(host.model.begin(), end));
    host.get_disk().corrupt_byte(path, offset);
  }
}

TEST(ValueFileEngineTest, ADamagedLiveRecordKeepsItsFileAndNoOther) {
  EngineHost host;
  host.engine->enable_files();
  Change removals;
  for (int number = 1; number < key_count; ++number) {
    removals.entries[EngineHost::format_key(number)] = std::nullopt;
  }
  ASSERT_TRUE(host.write_change(host.make_large_puts(1)).ok());
  ASSERT_TRUE(host.write_change(removals).ok());
  const std::string name = host.list_value_files().at(0);
  const std::string path = fmt::format("{}/{}", directory, name);
  host.get_disk().corrupt_byte(path, record_header_bytes);
  int failure_count = 0;
  for (int second = 0; second < 200; ++second) {
    const Result<Next> next = host.run_steps();
    if (!next.ok()) EXPECT_EQ(next.error().code, ErrorCode::corruption);
    failure_count += next.ok() ? 0 : 1;
    ASSERT_TRUE(host.write_change({}).ok());
  }
  EXPECT_GE(failure_count, 2);
  EXPECT_LE(failure_count, 5);
  EXPECT_EQ(host.list_value_files(), std::vector{name});
  host.get_disk().corrupt_byte(path, record_header_bytes);
  EXPECT_EQ(host.read_model(), host.model);
}

TEST(ValueFileEngineTest, AMissingOrTruncatedFileIsDamageThatFailsOnlyItsOwnKeys) {
  for (const bool is_missing : {false, true}) {
    EngineHost host;
    host.engine->enable_files();
    ASSERT_TRUE(host.write_change(host.make_large_puts(1)).ok());
    const std::string path = fmt::format("{}/{}", directory, host.list_value_files().at(0));
    FileSystem& file_system = host.get_file_system();
    const std::string content = *read_file(file_system, path);
    ASSERT_TRUE((*file_system.open_file(path, OpenMode::read_write))->truncate(500).ok());
    if (is_missing) ASSERT_TRUE(file_system.remove_path(path).ok());
    ASSERT_TRUE(host.open_engine().ok());
    host.engine->run_maintenance(/*is_disk_full=*/false);
    EXPECT_EQ(host.engine->take_background_damage().error().code, ErrorCode::corruption);

    const auto snapshot = host.engine->create_snapshot();
    std::vector<std::string> failed_keys;
    for (const auto& [key, expected] : host.model) {
      const Result<Value> value = snapshot->get(key, ReadMode::blocking, CachePolicy::bypass);
      if (value.ok()) {
        EXPECT_EQ(**value, expected) << key;
      } else {
        EXPECT_EQ(value.error().code, ErrorCode::corruption) << key;
        failed_keys.push_back(key);
      }
    }
    ASSERT_FALSE(failed_keys.empty());
    EXPECT_EQ(failed_keys.front() == "k00", is_missing);
    EXPECT_LT(failed_keys.size(), key_count / 2);
    EXPECT_EQ(scan_all(*snapshot).error().code, ErrorCode::corruption);

    // The cause was temporary.
    ASSERT_TRUE((*file_system.open_file(path, OpenMode::read_write))->write_at(0, content).ok());
    EXPECT_EQ(*scan_all(*snapshot), host.model);
  }
}

TEST(ValueFileEngineTest, AStartThatMissesAListedFileDeletesNoUnlistedOne) {
  EngineHost host;
  host.prepare_collection();
  const std::string path = fmt::format("{}/{}", directory, host.list_value_files().at(0));
  ASSERT_TRUE(host.get_file_system().remove_path(path).ok());
  const std::vector<std::string> names = host.list_value_files();
  ASSERT_TRUE(host.open_engine().ok());
  ASSERT_GE(names.size(), host.engine->get_statistics().file_count);
  EXPECT_EQ(host.list_value_files(), names);
}

TEST(ValueFileEngineTest, ValuesThatAStartReadsStayInTheKeyEngine) {
  EngineHost host;
  host.options.startup_key_tags = "c";
  ASSERT_TRUE(host.open_engine().ok());
  host.engine->enable_files();
  const std::string value = host.draw_value(large_value_bytes);
  ASSERT_TRUE(host.write_change({.entries = {{std::string(1, 0), value}, {"c1", value}}}).ok());
  host.collect_all();
  EXPECT_EQ(host.list_value_files(), std::vector<std::string>());
}

TEST(ValueFileEngineTest, AWriteThatFindsNoSpaceLeavesNoFileAndTakesThoseOfACollection) {
  EngineHost host;
  host.prepare_collection();
  const Change change = host.make_large_puts(3);
  host.get_disk().get_faults().is_full = true;
  EXPECT_EQ(host.write_change(change).error().code, ErrorCode::out_of_disk_space);
  EXPECT_EQ(*host.run_steps(INT32_MAX, SpacePressure::exhausted), Next::nothing);
  host.expect_only_listed_files();
  host.get_disk().get_faults().is_full = false;
  ASSERT_TRUE(host.write_change(change).ok());
  host.collect_all();
  EXPECT_EQ(host.read_model(), host.model);
}

TEST(ValueFileEngineTest, TheKeyEngineHasOnlyTheValuesUntilFilesAreEnabled) {
  EngineHost host;
  const auto read_key_engine = [&] {
    Model content;
    const auto engine = host.open_key_engine();
    EXPECT_TRUE(engine->create_snapshot()
                    ->visit_range({}, Direction::ascending, ReadMode::blocking,
                                  [&](std::string_view key, std::string_view value) {
                                    return content.emplace(key, value).second;
                                  })
                    .ok());
    return content;
  };
  ASSERT_TRUE(host.write_change(host.make_large_puts(1)).ok());
  host.collect_all();
  EXPECT_EQ(read_key_engine(), host.model);
  EXPECT_EQ(host.list_value_files(), std::vector<std::string>());

  host.engine->enable_files();
  EXPECT_EQ(*host.run_steps(INT32_MAX, SpacePressure::low), Next::nothing);
  EXPECT_TRUE(host.engine->get_statistics().is_converting);
  host.collect_all();
  EXPECT_FALSE(host.engine->get_statistics().is_converting);
  const Model stored = read_key_engine();
  for (const auto& [key, value] : host.model) {
    EXPECT_EQ(stored.at(key).size(), sizeof(ValuePointer::Bytes)) << key;
  }
  // A value with the bytes of a pointer is still a value.
  ASSERT_TRUE(host.write_change({.entries = {{"k00", stored.at("k01")}}}).ok());
  ASSERT_TRUE(host.open_engine().ok());
  EXPECT_TRUE(host.engine->has_enabled_files());
  EXPECT_EQ(host.read_model(), host.model);
}

TEST(ValueFileEngineTest, OnlyValuesThatResembleOneAnotherGetADictionary) {
  for (const bool is_random : {false, true}) {
    EngineHost host;
    host.options.max_file_bytes = 16 * kibibyte;
    ASSERT_TRUE(host.open_engine().ok());
    host.engine->enable_files();
    Change change = host.make_large_puts(1);
    const std::string common_bytes = host.draw_value(large_value_bytes);
    for (auto& [key, value] : change.entries) {
      value = common_bytes + key;
      if (is_random) std::ranges::generate(*value, [&] { return char(host.draw_below(256)); });
    }
    ASSERT_TRUE(host.write_change(change).ok());
    ASSERT_TRUE(host.open_engine().ok());
    EXPECT_EQ(host.read_model(), host.model);
    const ValueDirectory files(host.get_file_system(), directory, {}, host.options);
    const auto keys = host.open_key_engine();
    const Catalog catalog = *Catalog::load(files, *keys->create_snapshot());
    EXPECT_EQ(catalog.find_newest_dictionary() == nullptr, is_random);
    EXPECT_EQ(catalog.sum_file_bytes() < key_count * large_value_bytes / 2, !is_random);
  }
}

TEST(ValueFileEngineTest, CompressedValuesOfManyWritesShareTheirDictionary) {
  EngineHost host;
  host.compresses_values = true;
  host.engine->enable_files();
  const auto count_dictionaries = [&] {
    int count = 0;
    const Visitor visitor = [&](auto /*key*/, auto /*value*/) { return ++count > 0; };
    EXPECT_TRUE(host.open_key_engine()
                    ->create_snapshot()
                    ->visit_range(make_prefix_range("\xFF\xFFvd"), Direction::ascending,
                                  ReadMode::blocking, visitor)
                    .ok());
    return count;
  };
  ASSERT_TRUE(host.write_change(host.make_large_puts(20)).ok());
  ASSERT_EQ(count_dictionaries(), 1);
  ASSERT_TRUE(host.open_engine().ok());
  ASSERT_TRUE(host.write_change(host.make_large_puts(21)).ok());
  EXPECT_EQ(count_dictionaries(), 1);
  EXPECT_EQ(host.read_model(), host.model);
}

TEST(ValueFileEngineTest, OldFilesAreMergedOnceUnlessTheyAreInKeyOrder) {
  constexpr int batch_count = 100;
  constexpr int batch_key_count = 8;
  for (const bool is_ordered : {false, true}) {
    EngineHost host;
    host.engine->enable_files();
    for (int batch = 0; batch < batch_count; ++batch) {
      Change change;
      for (int index = 0; index < batch_key_count; ++index) {
        const int number =
            is_ordered ? batch * batch_key_count + index : index * batch_count + batch;
        change.entries[fmt::format("k{:04}", number)] = host.draw_value(large_value_bytes);
      }
      ASSERT_TRUE(host.write_change(change).ok());
      ASSERT_TRUE(host.run_steps().ok());
    }
    host.collect_all();
    EXPECT_EQ(host.engine->get_statistics().collected_file_count, is_ordered ? 0 : 80);
    ASSERT_TRUE(host.open_engine().ok());
    for (int count = 0; count < 3; ++count) host.collect_all();
    EXPECT_EQ(host.engine->get_statistics().collected_file_count, 0);
    EXPECT_EQ(host.read_model(), host.model);
  }
}

TEST(ValueFileEngineTest, ATenthOfTheValuesIsFreedOnlyIfItWasARange) {
  for (const bool is_range : {false, true}) {
    EngineHost host;
    host.options.max_file_bytes = 8 * kibibyte;
    ASSERT_TRUE(host.open_engine().ok());
    host.engine->enable_files();
    Change removal;
    for (int batch = 0; batch < 10; ++batch) {
      Change change;
      for (int index = 0; index < 30; ++index) {
        const std::string key = fmt::format("k{:02}{}", index, batch);
        change.entries[key] = host.draw_value(large_value_bytes);
        if (!is_range && index < 3) removal.entries[key] = std::nullopt;
      }
      ASSERT_TRUE(host.write_change(change).ok());
    }
    host.collect_all();
    if (is_range) removal.removed_ranges = {{"k00", "k03"}};
    ASSERT_TRUE(host.write_change(removal).ok());
    host.collect_all();
    EXPECT_GT(host.engine->get_statistics().garbage_bytes, 0);
    for (int second = 0; second < 120; ++second) host.engine->run_maintenance(false);
    host.collect_all();
    EXPECT_EQ(host.engine->get_statistics().garbage_bytes == 0, is_range);
    EXPECT_EQ(host.read_model(), host.model);
  }
}

TEST(ValueFileEngineTest, LongKeysDoNotStayInMemory) {
  for (const std::size_t key_bytes : {500, 12'000}) {
    EngineHost host;
    host.options.max_file_bytes = mebibyte;
    ASSERT_TRUE(host.open_engine().ok());
    host.engine->enable_files();
    Change change;
    for (int number = 0; number < 200; ++number) {
      change.entries[fmt::format("{:<{}}", number, key_bytes)] = host.draw_value(large_value_bytes);
    }
    ASSERT_TRUE(host.write_change(change).ok());
    host.collect_all();
    EXPECT_LT(host.engine->get_excess_cache_bytes(), 8 * kibibyte);
    EXPECT_TRUE(host.read_model() == host.model);
  }
}

TEST(ValueFileEngineTest, SmallFilesAreMerged) {
  EngineHost host;
  host.options.max_file_bytes = mebibyte;
  ASSERT_TRUE(host.open_engine().ok());
  host.engine->enable_files();
  for (int number = 0; number < 500; ++number) {
    const std::string key = std::to_string(number);
    ASSERT_TRUE(host.write_change({.entries = {{key, host.draw_value(large_value_bytes)}}}).ok());
    ASSERT_TRUE(host.run_steps().ok());
    EXPECT_LE(host.list_value_files().size(), 35);
  }
  const ValueFileStatistics statistics = host.engine->get_statistics();
  EXPECT_LT(statistics.relocated_bytes, 4 * statistics.file_bytes);
  EXPECT_EQ(host.read_model(), host.model);
}

}  // namespace
}  // namespace waybill::storage
