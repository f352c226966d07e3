// Faults single system calls of RocksDB and of the engine, whose symbols this program overrides.

#include <fcntl.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <filesystem>
#include <random>
#include <thread>

#include "base/bytes.h"
#include "storage/rocksdb/removed_range_collector.h"
#include "storage/rocksdb/space_reclaimer.h"
#include "storage/rocksdb/table_file_system.h"
#include "storage/testing/rocksdb_fixture.h"

namespace waybill::storage {
namespace {

enum class Operation : std::uint8_t { read, write, sync, look_up };

// Applies to the thread that sets it.
struct Fault {
  Operation operation = Operation::read;
  // Zero inverts a bit of a read instead.
  int error_number = 0;
  // The calls that succeed first. Negative once the fault has fired, or if there is none.
  int skipped_count = -1;
  bool is_limited_to_offset_zero = false;
};
thread_local Fault fault;
// Unless zero, one in this many reads of all threads fails.
std::atomic<std::uint64_t> read_failure_period;
// While it is true, each sync of any thread sets has_delayed_sync and takes 200 ms longer.
std::atomic<bool> delays_syncs;
std::atomic<bool> has_delayed_sync;
// If not empty, the thread cannot remove a path that ends with it.
thread_local std::string_view undeletable_suffix;

template <typename... Arguments>
long run_call(Operation operation, long number, Arguments... arguments) {
  if (fault.skipped_count < 0 || operation != fault.operation) return syscall(number, arguments...);
  if (fault.skipped_count-- > 0) return syscall(number, arguments...);
  errno = fault.error_number;
  return -1;
}

ssize_t run_read(int descriptor, const iovec* parts, int part_count, off_t offset, int flags) {
  static std::atomic<std::uint64_t> read_count;
  const std::uint64_t period = read_failure_period;
  if (period != 0 && compute_checksum("", ++read_count) % period == 0) {
    errno = EIO;
    return -1;
  }
  if (fault.is_limited_to_offset_zero && offset != 0) {
    return syscall(SYS_preadv2, descriptor, parts, part_count, offset, 0L, flags);
  }
  const long count =
      run_call(Operation::read, SYS_preadv2, descriptor, parts, part_count, offset, 0L, flags);
  if (count >= 0 || errno != 0) return count;
  const ssize_t repeated_count = run_read(descriptor, parts, part_count, offset, flags);
  if (repeated_count > 0) static_cast<char*>(parts->iov_base)[repeated_count / 2] ^= 1;
  return repeated_count;
}

}  // namespace

// The labels avoid conflicts with the C library's declarations.
ssize_t intercept_preadv2(int, const iovec*, int, off_t, int) asm("preadv2");
ssize_t intercept_pread(int, void*, std::size_t, off_t) asm("pread");
ssize_t intercept_pwrite(int, const void*, std::size_t, off_t) asm("pwrite");
int intercept_fdatasync(int) asm("fdatasync");
int intercept_access(const char*, int) asm("access");
int intercept_unlinkat(int, const char*, int) asm("unlinkat");
int intercept_remove(const char*) asm("remove");

[[gnu::used]] ssize_t intercept_preadv2(int descriptor, const iovec* parts, int part_count,
                                        off_t offset, int flags) {
  return run_read(descriptor, parts, part_count, offset, flags);
}
[[gnu::used]] ssize_t intercept_pread(int descriptor, void* buffer, std::size_t size,
                                      off_t offset) {
  const iovec part{buffer, size};
  return run_read(descriptor, &part, 1, offset, 0);
}
[[gnu::used]] ssize_t intercept_pwrite(int descriptor, const void* buffer, std::size_t size,
                                       off_t offset) {
  return run_call(Operation::write, SYS_pwrite64, descriptor, buffer, size, offset);
}
[[gnu::used]] int intercept_fdatasync(int descriptor) {
  if (delays_syncs) {
    has_delayed_sync = true;
    std::this_thread::sleep_for(200ms);
  }
  return int(run_call(Operation::sync, SYS_fdatasync, descriptor));
}
[[gnu::used]] int intercept_unlinkat(int directory, const char* path, int flags) {
  if (undeletable_suffix.empty() || !std::string_view(path).ends_with(undeletable_suffix)) {
    return int(syscall(SYS_unlinkat, directory, path, flags));
  }
  errno = EUCLEAN;
  return -1;
}
[[gnu::used]] int intercept_remove(const char* path) {
  const int result = intercept_unlinkat(AT_FDCWD, path, 0);
  return result != 0 && errno == EISDIR ? intercept_unlinkat(AT_FDCWD, path, AT_REMOVEDIR) : result;
}
[[gnu::used]] int intercept_access(const char* path, int mode) {
  return int(run_call(Operation::look_up, SYS_faccessat, AT_FDCWD, path, mode));
}

namespace {

class RocksDbFaultTest : public RocksDbStoreTest {
 protected:
  // Without its file, the ballast has nothing to release.
  Result<std::unique_ptr<Engine>> open_engine() {
    EngineResources resources{mebibyte};
    resources.ballast = std::make_shared<Ballast>(get_file_system(), directory_ + "/absent");
    resources.check_earlier_state = [this](const EngineSnapshot& state) -> Status {
      ASSIGN_OR_RETURN(const Value stored, state.get("", ReadMode::blocking, CachePolicy::bypass));
      const std::string metadata = stored ? *stored : "";
      if (std::string(metadata) >= std::to_string(oldest_logged_version_)) return {};
      return make_error(ErrorCode::corruption, "the log does not continue from {}", metadata);
    };
    return make_rocksdb_engine_factory("disable_auto_compactions=true")
        .open_engine(directory_, resources);
  }

  // Changes every value of `content_`, which spans several blocks.
  EngineBatch make_next_batch() {
    ++version_;
    content_[""] = std::to_string(version_);
    for (int key = 100; key < 130; ++key) {
      content_[std::to_string(key)] = fmt::format("{:2000}", version_);
    }
    EngineBatch batch{.removed_ranges = {{"110", "111"}}};
    for (const auto& [key, value] : content_) batch.entries.push_back({key, value});
    return batch;
  }

  void expect_content(Engine& engine) {
    const auto snapshot = engine.create_snapshot();
    for (const auto& [key, value] : content_) {
      const Result<Value> stored = snapshot->get(key, ReadMode::blocking, CachePolicy::bypass);
      ASSERT_TRUE(stored.ok() && to_optional(*stored) == value) << key;
    }
  }

  std::string get_manifest_path() {
    std::string path = directory_ + "/" + *read_file(get_file_system(), directory_ + "/CURRENT");
    path.pop_back();
    return path;
  }

  void zero_manifest_end(std::size_t byte_count) {
    const auto file = *get_file_system().open_file(get_manifest_path(), OpenMode::read_write);
    ASSERT_TRUE(file->write_at(*file->get_size() - byte_count, std::string(byte_count, 0)).ok());
  }

  void expect_open_to_report_damage() {
    const std::string manifest = *read_file(get_file_system(), get_manifest_path());
    const Result<std::unique_ptr<Engine>> engine = open_engine();
    ASSERT_FALSE(engine.ok());
    EXPECT_EQ(engine.error().code, ErrorCode::corruption);
    EXPECT_EQ(*read_file(get_file_system(), get_manifest_path()), manifest);
  }

  void expect_content_after_open() {
    const Result<std::unique_ptr<Engine>> engine = open_engine();
    ASSERT_TRUE(engine.ok()) << engine.error().to_string();
    expect_content(**engine);
  }

  // Compacts the closed engine. Returns a directory with copies of the former table files.
  std::string compact_tables() {
    const std::string copy_directory = directory_ + "/inputs";
    std::filesystem::create_directory(copy_directory);
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      if (entry.path().extension() == ".sst") std::filesystem::copy(entry, copy_directory);
    }
    rocksdb::DB* opened = nullptr;
    EXPECT_TRUE(rocksdb::DB::Open({}, directory_, &opened).ok());
    EXPECT_TRUE(std::unique_ptr<rocksdb::DB>(opened)->CompactRange({}, nullptr, nullptr).ok());
    return copy_directory;
  }

  // Calls `run_trial` with the fault at each call in turn. It must call end_fault.
  template <typename Function>
  void fault_each_call(Operation operation, int error_number, Function run_trial) {
    int index = 0;
    for (has_fired_ = true; has_fired_ && !HasFailure(); ++index) {
      SCOPED_TRACE(fmt::format("error_number={} index={}", error_number, index));
      run_trial(Fault{operation, error_number, index});
    }
    EXPECT_GT(index, 1);
  }
  void end_fault() { has_fired_ = std::exchange(fault, {}).skipped_count < 0; }

  Model content_;
  int version_ = 0;
  // The engine may fall back to this version, of one digit, or to a later one.
  int oldest_logged_version_ = 9;
  bool has_fired_ = false;
};

TEST_F(RocksDbFaultTest, AWriteSucceedsOnlyIfItsKeysAreReadable) {
  const auto engine = *open_engine();
  const std::vector<Fault> kinds = {{Operation::read, EIO},
                                    {Operation::read, EUCLEAN},
                                    {Operation::read, 0},
                                    {Operation::write, ENOSPC},
                                    {Operation::write, EDQUOT}};
  for (const Fault& kind : kinds) {
    fault_each_call(kind.operation, kind.error_number, [&](const Fault& next_fault) {
      const EngineBatch batch = make_next_batch();
      fault = next_fault;
      const Status status = engine->write(batch);
      end_fault();
      if (!status.ok()) {
        EXPECT_TRUE(is_recoverable(status.error())) << status.error().to_string();
        ASSERT_TRUE(engine->write(batch).ok());
      }
      expect_content(*engine);
    });
  }
}

TEST_F(RocksDbFaultTest, FailedReadsOfScansAndCompactionsHideNoKey) {
  const auto engine = *make_rocksdb_engine_factory(
                           "level0_file_num_compaction_trigger=2;target_file_size_base=40000;"
                           "max_bytes_for_level_base=100000;compression=kNoCompression")
                           .open_engine(directory_, {});
  std::mt19937 random(1);
  const auto draw_key = [&] { return std::to_string(1000 + random() % 400); };
  // It makes compactions keep the keys that a range tombstone covers.
  std::unique_ptr<EngineSnapshot> old_snapshot;
  int failed_scan_count = 0;
  read_failure_period = 60;
  for (int round = 0; round < 30; ++round) {
    const std::string begin = draw_key();
    EngineBatch batch{.removed_ranges = {{begin, std::to_string(std::stoi(begin) + 30)}}};
    std::erase_if(content_,
                  [&](const auto& entry) { return batch.removed_ranges[0].contains(entry.first); });
    Model changes;
    for (int count = 0; count < 60; ++count) changes[draw_key()] = fmt::format("{:4000}", round);
    for (const auto& [key, value] : changes) {
      batch.entries.push_back({key, value});
      content_[key] = value;
    }
    while (!engine->write(batch).ok()) continue;
    if (round % 8 == 0) old_snapshot = engine->create_snapshot();
    for (int count = 0; count < 10; ++count) {
      Model visited;
      const Status status = engine->create_snapshot()->visit_range(
          {"0", ""}, Direction(count % 2), ReadMode::blocking,
          [&](auto key, auto value) { return visited.emplace(key, value).second; });
      failed_scan_count += status.ok() ? 0 : 1;
      EXPECT_TRUE(status.ok() ? visited == content_ : std::ranges::includes(content_, visited));
    }
  }
  read_failure_period = 0;
  EXPECT_GT(failed_scan_count, 0);
  expect_content(*engine);
}

TEST_F(RocksDbFaultTest, AQueuedCompactionDoesNotPickAFileThatIsBeingDeleted) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  options.level0_file_num_compaction_trigger = 1;
  options.table_properties_collector_factories = {make_removed_range_collector()};
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory_, &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  ASSERT_TRUE(database->Put({}, "m", std::string(2 * mebibyte, 'x')).ok());
  ASSERT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());

  // The next compaction stays queued until the deletion syncs the MANIFEST, or for a second.
  has_delayed_sync = false;
  const auto occupy_thread = [](void* /*argument*/) {
    for (int count = 0; count < 1000 && !has_delayed_sync; ++count)
      std::this_thread::sleep_for(1ms);
  };
  for (int count = options.env->GetBackgroundThreads(); count > 0; --count) {
    options.env->Schedule(occupy_thread, nullptr);
  }
  ASSERT_TRUE(database->DeleteRange({}, database->DefaultColumnFamily(), "a", "z").ok());
  ASSERT_TRUE(database->Flush({}).ok());
  std::atomic<bool> is_running = false;
  SpaceReclaimer reclaimer(*database, is_running);
  delays_syncs = true;
  reclaimer.reclaim_space(false);
  const auto get_property = [&](const std::string& name) {
    std::uint64_t value = 0;
    database->GetIntProperty(name, &value);
    return value;
  };
  using Properties = rocksdb::DB::Properties;
  while (get_property(Properties::kBackgroundErrors) == 0 &&
         (is_running || get_property(Properties::kLiveSstFilesSize) > 0)) {
    std::this_thread::sleep_for(1ms);
  }
  delays_syncs = false;
  EXPECT_EQ(get_property(Properties::kBackgroundErrors), 0);
}

TEST_F(RocksDbFaultTest, AFileThatWasIngestedWithAWrongKeyRangeIsDamage) {
  {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.disable_auto_compactions = true;
    rocksdb::BlockBasedTableOptions table;
    table.checksum = rocksdb::kXXH3;
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    const std::string path = directory_ + "/external";
    rocksdb::SstFileWriter writer({}, options);
    ASSERT_TRUE(writer.Open(path).ok() && writer.Put("", "").ok() &&
                writer.Put("key", std::string(mebibyte, 'x')).ok() && writer.Finish().ok());
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, directory_, &opened).ok());
    const std::unique_ptr<rocksdb::DB> database(opened);
    rocksdb::IngestExternalFileOptions ingestion;
    ingestion.write_global_seqno = false;
    // These make a compaction due at the next start.
    for (int count = 0; count < 10; ++count)
      ASSERT_TRUE(database->IngestExternalFile({path}, ingestion).ok());
    fault = {Operation::read, EIO, 0, true};
    const rocksdb::Status ingested = database->IngestExternalFile({path}, ingestion);
    end_fault();
    ASSERT_TRUE(has_fired_ && ingested.ok());
  }
  const Result<std::unique_ptr<Engine>> engine =
      make_rocksdb_engine_factory().open_engine(directory_, {mebibyte});
  ASSERT_FALSE(engine.ok());
  EXPECT_TRUE(engine.error().message.ends_with("outside its recorded range"))
      << engine.error().message;
}

TEST_F(RocksDbFaultTest, AnInvertedByteOfTheManifestDoesNotOpenAnOlderState) {
  ASSERT_TRUE((*open_engine())->write(make_next_batch()).ok());
  const std::string path = get_manifest_path();
  const std::string content = *read_file(get_file_system(), path);
  const auto file = *get_file_system().open_file(path, OpenMode::read_write);
  for (std::size_t offset = 0; offset < content.size(); ++offset) {
    ASSERT_TRUE(file->write_at(offset, std::string(1, char(~content[offset]))).ok());
    const Result<std::unique_ptr<Engine>> engine = open_engine();
    ASSERT_FALSE(engine.ok()) << offset;
    EXPECT_EQ(engine.error().code, ErrorCode::corruption) << offset;
    ASSERT_TRUE(file->write_at(0, content).ok());
  }
  // An append that a crash has interrupted is no damage.
  oldest_logged_version_ = 1;
  ASSERT_TRUE(file->write_at(content.size(), content.substr(0, 12)).ok());
  const Result<std::unique_ptr<Engine>> engine = open_engine();
  ASSERT_TRUE(engine.ok()) << engine.error().to_string();
  expect_content(**engine);
}

TEST_F(RocksDbFaultTest, ATornRecordOfAnIngestionIsTruncatedOnlyIfTheLogHoldsItsWrites) {
  Model previous_content;
  {
    const auto engine = *open_engine();
    ASSERT_TRUE(engine->write(make_next_batch()).ok());
    previous_content = content_;
    ASSERT_TRUE(engine->write(make_next_batch()).ok());
  }
  zero_manifest_end(20);
  oldest_logged_version_ = 2;
  expect_open_to_report_damage();
  oldest_logged_version_ = 1;
  content_ = previous_content;
  expect_content_after_open();
  ASSERT_TRUE((*open_engine())->write(make_next_batch()).ok());
  expect_content_after_open();
}

TEST_F(RocksDbFaultTest, AnyBytesAfterTheLastRecordAreTruncated) {
  ASSERT_TRUE((*open_engine())->write(make_next_batch()).ok());
  oldest_logged_version_ = 1;
  std::mt19937 random(1);
  for (const std::size_t byte_count : {1, 6, 7, 100, 40'000}) {
    std::string bytes;
    while (bytes.size() < byte_count) bytes.push_back(char(random()));
    const auto file = *get_file_system().open_file(get_manifest_path(), OpenMode::read_write);
    ASSERT_TRUE(file->write_at(*file->get_size(), bytes).ok());
    expect_content_after_open();
  }
}

TEST_F(RocksDbFaultTest, ATornRecordOfACompactionIsTruncatedOnlyIfItsInputsExist) {
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE((*open_engine())->write(make_next_batch()).ok());
  }
  const std::string copy_directory = compact_tables();
  oldest_logged_version_ = 2;
  zero_manifest_end(20);
  expect_open_to_report_damage();
  std::filesystem::copy(copy_directory, directory_);
  expect_content_after_open();
}

TEST_F(RocksDbFaultTest, ZerosOverTheRecordsOfIngestionsAndTheirCompactionAreDamage) {
  std::size_t empty_state_bytes = 0;
  {
    const auto engine = *make_rocksdb_engine_factory("level0_file_num_compaction_trigger=2")
                             .open_engine(directory_, {mebibyte});
    empty_state_bytes = std::filesystem::file_size(get_manifest_path());
    // The first file enters the last level.
    for (int count = 0; count < 3; ++count) ASSERT_TRUE(engine->write(make_next_batch()).ok());
    while (engine->list_files().size() > 2) std::this_thread::sleep_for(1ms);
  }
  // The header of the next record stays.
  zero_manifest_end(std::filesystem::file_size(get_manifest_path()) - empty_state_bytes - 7);
  expect_open_to_report_damage();
}

TEST_F(RocksDbFaultTest, AScrubFindsAnyInvertedByteOrTruncationOfTheManifest) {
  const auto engine = *open_engine();
  ASSERT_TRUE(engine->write(make_next_batch()).ok());
  const auto is_intact = [&] {
    return make_rocksdb_engine_factory().verify_file(directory_, "CURRENT", {}).ok() &&
           engine->verify_file_list().ok();
  };
  ASSERT_TRUE(is_intact());
  const std::string path = get_manifest_path();
  const std::string content = *read_file(get_file_system(), path);
  const auto file = *get_file_system().open_file(path, OpenMode::read_write);
  for (std::size_t offset = 0; offset < content.size(); ++offset) {
    ASSERT_TRUE(file->write_at(offset, std::string(1, char(~content[offset]))).ok());
    EXPECT_FALSE(is_intact()) << offset;
    ASSERT_TRUE(file->truncate(offset).ok());
    EXPECT_FALSE(is_intact()) << offset;
    ASSERT_TRUE(file->write_at(0, content).ok());
  }
}

TEST_F(RocksDbFaultTest, AFileThatCannotBeRemovedDoesNotPreventTheStart) {
  const std::string path = directory_ + "/store";
  for (const char* name : {"/engine-1", "/engine-2", "/installing"}) {
    ASSERT_TRUE(get_file_system().create_directories(path + name).ok());
  }
  for (const char* name : {"/engine-1/undeletable", "/engine-1/other", "/installing/undeletable"}) {
    ASSERT_TRUE(replace_file(get_file_system(), path + name, "").ok());
  }
  DataDirectory directory(get_file_system(), path, make_rocksdb_engine_factory(), {});
  undeletable_suffix = "undeletable";
  const Result<OpenedEngine> opened = directory.open_current_engine();
  undeletable_suffix = {};
  ASSERT_TRUE(opened.ok()) << opened.error().to_string();
  EXPECT_FALSE(opened->removal_status.ok());
  EXPECT_FALSE(*get_file_system().path_exists(path + "/installing"));
  EXPECT_EQ(*get_file_system().list_directory(path + "/engine-1"),
            std::vector<std::string>{"undeletable"});
}

TEST_F(RocksDbFaultTest, TheEngineReopensAfterAFailedSync) {
  for (const int error_number : {EIO, ENOSPC}) {
    fault_each_call(Operation::sync, error_number, [&](const Fault& next_fault) {
      const EngineBatch batch = make_next_batch();
      {
        const auto engine = *open_engine();
        fault = next_fault;
        const Status status = engine->write(batch);
        end_fault();
        EXPECT_EQ(status.ok(), !has_fired_);
      }
      const Result<std::unique_ptr<Engine>> engine = open_engine();
      ASSERT_TRUE(engine.ok()) << engine.error().to_string();
      ASSERT_TRUE((*engine)->write(batch).ok());
      expect_content(**engine);
    });
  }
}

TEST_F(RocksDbFaultTest, AFailedSwitchToANewManifestKeepsTheCurrentOne) {
  fault_each_call(Operation::write, ENOSPC, [&](const Fault& next_fault) {
    {
      const auto engine = *make_rocksdb_engine_factory("max_manifest_file_size=1")
                               .open_engine(directory_, {mebibyte});
      const EngineBatch batch = make_next_batch();
      ASSERT_TRUE(engine->write(batch).ok());
      fault = next_fault;
      std::ignore = engine->write(batch);
      end_fault();
      // It deletes the files that RocksDB takes for obsolete.
      engine->run_maintenance(false);
      std::this_thread::sleep_for(50ms);
    }
    const Result<std::unique_ptr<Engine>> engine = open_engine();
    ASSERT_TRUE(engine.ok()) << engine.error().to_string();
    expect_content(**engine);
  });
}

TEST_F(RocksDbFaultTest, AFailedLookUpOrReadAtTheStartLosesNothing) {
  ASSERT_TRUE((*open_engine())->write(make_next_batch()).ok());
  const std::vector<Fault> kinds = {
      {Operation::look_up, EACCES}, {Operation::look_up, EUCLEAN}, {Operation::read, 0}};
  for (const Fault& kind : kinds) {
    fault_each_call(kind.operation, kind.error_number, [&](const Fault& next_fault) {
      fault = next_fault;
      Result<std::unique_ptr<Engine>> engine = open_engine();
      end_fault();
      if (!engine.ok()) engine = open_engine();
      ASSERT_TRUE(engine.ok()) << engine.error().to_string();
      expect_content(**engine);
    });
  }
}

TEST_F(RocksDbFaultTest, AFailedLookUpOfTheDamageMarkerCountsAsDamage) {
  const std::string path = directory_ + "/store";
  ASSERT_TRUE(get_file_system().create_directories(path + "/engine-1").ok());
  ASSERT_TRUE(replace_file(get_file_system(), path + "/damaged-1", "").ok());
  fault_each_call(Operation::look_up, EIO, [&](const Fault& next_fault) {
    DataDirectory directory(get_file_system(), path, make_rocksdb_engine_factory(), {});
    fault = next_fault;
    const Result<OpenedEngine> opened = directory.open_current_engine();
    end_fault();
    EXPECT_TRUE(!opened.ok() || opened->open_error || opened->has_damage_marker);
  });
}

}  // namespace
}  // namespace waybill::storage
