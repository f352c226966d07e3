#pragma once

#include <filesystem>
#include <vector>

#include "runtime/real/real_runtime.h"
#include "storage/rocksdb/rocksdb_engine.h"
#include "storage/testing/store_helpers.h"

namespace waybill::storage {

// A base class, so that the directory outlives the members of derived fixtures. Detached jobs of a
// destroyed Store create and remove files until their runtime is destroyed.
class TemporaryDirectoryTest : public testing::Test {
 protected:
  ~TemporaryDirectoryTest() override {
    std::error_code error;
    std::filesystem::remove_all(directory_, error);
    EXPECT_FALSE(error) << error.message();
  }
  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }

  std::string directory_ = testing::TempDir() + "waybill-store-XXXXXX";
};

// Opens RocksDB stores in a temporary directory.
class RocksDbStoreTest : public TemporaryDirectoryTest {
 protected:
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
};

}  // namespace waybill::storage
