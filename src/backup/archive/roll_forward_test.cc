#include "backup/archive/roll_forward.h"

#include <gtest/gtest.h>

#include "backup/archive/archive_files.h"
#include "backup/backup.h"
#include "backup/backup_files.h"
#include "document/json.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::backup {
namespace {

using Documents = std::multiset<std::string>;

constexpr int document_count = 60;
constexpr int file_count = 4;
constexpr std::uint64_t incarnation = 7;
constexpr HybridTime backup_time{std::uint64_t{1000} << 32};
constexpr HybridTime end_time{std::uint64_t{2000} << 32};

// Large enough that the backup needs several partitions.
std::string make_shipment(int id, int version) {
  return document::make_document(
      fmt::format("{{'_id': {}, 'version': {}, 'label': '{:x>6000}'}}", id, version, ""));
}

// A host with a backup, and an archive that replaces a third of its documents and deletes another.
class RollForwardHost {
 public:
  explicit RollForwardHost(std::uint64_t seed) : world_(seed) {
    runtime_.emplace(world_, "host");
    write_backup();
    write_archive();
  }

  simulated_runtime::DiskFaults& get_faults() { return runtime_->get_host().disk.get_faults(); }
  FileSystem& get_file_system() { return runtime_->get_file_system(); }

  // Returns nullopt if the process has crashed.
  std::optional<Result<Manifest>> run_roll_forward() {
    std::optional<Result<Manifest>> result;
    const bool has_crash_point = get_faults().operations_until_crash > 0;
    TaskGroup tasks(*runtime_);
    tasks.spawn(store_result(result));
    const auto has_crashed = [&] {
      return has_crash_point && get_faults().operations_until_crash == 0;
    };
    EXPECT_TRUE(world_.run_until([&] { return result || has_crashed(); }));
    return has_crashed() ? std::nullopt : result;
  }

  void lose_power() {
    runtime_->lose_power();
    get_faults() = {};
    runtime_.emplace(world_, "host");
  }

  void expect_complete_output() {
    const Result<Manifest> manifest = read_manifest(get_file_system(), "/output");
    ASSERT_TRUE(manifest.ok()) << manifest.error().to_string();
    Documents documents;
    for (const DocumentFile& file : manifest->collections(0).files()) {
      DocumentReader reader = DocumentReader::open(get_file_system(), "/output", file).value();
      for (auto batch = reader.read_documents(); !batch.value().empty();
           batch = reader.read_documents()) {
        documents.insert(batch->begin(), batch->end());
      }
    }
    EXPECT_EQ(documents, expected_documents_);
    EXPECT_EQ(manifest->collections(0).ranges(0).document_bytes(), count_bytes(*manifest));
    EXPECT_EQ(get_file_system().list_directory("/output")->size(),
              manifest->collections(0).files_size() + 1);
  }

  RollForwardOptions options{.backup_directory = "/backup",
                             .archive = "/archive",
                             .output_directory = "/output",
                             .end_time = end_time,
                             .thread_count = 2,
                             .replay_bytes = 1,
                             .is_resumable = true,
                             .checkpoint_interval = 1us};

 private:
  Task<> store_result(std::optional<Result<Manifest>>& result) {
    result = co_await roll_forward(*runtime_, base_, options);
  }

  void write_backup() {
    base_.set_time(to_underlying(backup_time));
    base_.set_config_set_id(1);
    messages::ShardRecord& shard = *base_.add_shards();
    shard.set_name("shard0");
    shard.set_set_id(2);
    CollectionBackup& collection = *base_.add_collections();
    collection.mutable_metadata()->set_incarnation(incarnation);
    collection.mutable_metadata()->set_shard_key(document::make_document("{'_id': 1}"));
    collection.add_ranges();
    CHECK(get_file_system().create_directories("/backup").ok());
    for (int index = 0; index < file_count; ++index) {
      DocumentFile& file = *collection.add_files();
      file.set_name(fmt::format("{}.bson", index));
      DocumentWriter writer = DocumentWriter::open(get_file_system(), "/backup", file).value();
      for (int id = index; id < document_count; id += file_count) {
        const std::string shipment = make_shipment(id, 0);
        CHECK(writer.append_documents(std::array{std::string_view(shipment)}).ok());
      }
      file = writer.get_summary();
    }
    CHECK(write_manifest(get_file_system(), "/backup", base_).ok());
  }

  void write_archive() {
    ArchiveFrame frame;
    frame.set_after_time(to_underlying(backup_time));
    frame.set_complete_time(to_underlying(end_time));
    const auto append_frame = [&](std::string_view name, std::uint64_t set_id) {
      ArchiveWriter writer(get_file_system(), get_set_directory("/archive", name, set_id), 0);
      CHECK(writer.append_frame(frame).ok());
    };
    append_frame("config", 1);
    for (int id = 0; id < document_count; ++id) {
      if (id % 3 != 2) expected_documents_.insert(make_shipment(id, id % 3));
      if (id % 3 == 0) continue;
      messages::Change& change = *frame.add_changes();
      change.set_time(to_underlying(backup_time) + id);
      change.set_incarnation(incarnation);
      change.set_document_key(document::make_document(fmt::format("{{'_id': {}}}", id)));
      if (id % 3 == 1) change.set_document(make_shipment(id, 1));
    }
    append_frame("shard0", 2);
  }

  simulated_runtime::World world_;
  std::optional<simulated_runtime::SimulatedRuntime> runtime_;
  Manifest base_;
  Documents expected_documents_;
};

TEST(RollForwardTest, ContinuesAfterAPowerLossAtAnyCall) {
  int partly_filled_count = 0;
  int partly_replayed_count = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    for (int crash_point = 1; !HasFailure(); ++crash_point) {
      SCOPED_TRACE(fmt::format("seed={} crash_point={}", seed, crash_point));
      RollForwardHost host(seed);
      host.get_faults().operations_until_crash = crash_point;
      if (host.run_roll_forward()) break;
      host.lose_power();
      RollForwardRecord record;
      const std::string path = get_roll_forward_progress_path("/output");
      const bool has_record = read_record(host.get_file_system(), path, record).ok();
      const auto is_partial = [](int count, int total) { return count > 0 && count < total; };
      partly_filled_count += int{is_partial(record.finished_sources_size(), file_count + 1)};
      partly_replayed_count +=
          int{is_partial(record.replayed_partitions_size(), record.partition_bytes_size())};
      if (has_record || !*host.get_file_system().path_exists("/output/manifest")) {
        const Result<Manifest> resumed = *host.run_roll_forward();
        ASSERT_TRUE(resumed.ok()) << resumed.error().to_string();
      }
      host.expect_complete_output();
    }
  }
  EXPECT_GT(partly_filled_count, 0);
  EXPECT_GT(partly_replayed_count, 0);
}

TEST(RollForwardTest, RefusesToContinueAnotherCommand) {
  RollForwardHost host(1);
  host.get_faults().operations_until_crash = 12;
  ASSERT_FALSE(host.run_roll_forward());
  host.lose_power();
  ASSERT_EQ(*find_interrupted_end_time(host.get_file_system(), "/output"), end_time);
  host.options.is_resumable = false;
  EXPECT_TRUE(host.run_roll_forward()->error().message.ends_with("the roll-forward in it"));
  host.options.is_resumable = true;
  host.options.end_time = HybridTime{to_underlying(end_time) - 1};
  EXPECT_TRUE(host.run_roll_forward()->error().message.ends_with("or empty the directory"));
}

}  // namespace
}  // namespace waybill::backup
