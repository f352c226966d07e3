#include "storage/rocksdb/table_file_system.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace waybill::storage {
namespace {

TEST(TableFileSystemTest, ANonblockingReadOfALargeBlockFailsEvenFromThePageCache) {
  const std::string path = testing::TempDir() + "large-block-" + std::to_string(getpid());
  std::string buffer(60 * kibibyte, 'x');
  std::ofstream(path) << buffer;
  TablePolicy policy;
  std::unique_ptr<rocksdb::FSRandomAccessFile> file;
  ASSERT_TRUE(make_table_file_system(policy)->NewRandomAccessFile(path, {}, &file, nullptr).ok());
  std::filesystem::remove(path);
  rocksdb::Slice bytes;
  const auto read_block = [&] {
    return file->Read(0, buffer.size(), {}, &bytes, buffer.data(), nullptr);
  };
  ASSERT_TRUE(read_block().ok());
  EXPECT_EQ(bytes.size(), buffer.size());
  const NonblockingReadScope scope(true);
  EXPECT_TRUE(read_block().IsIncomplete());
}

}  // namespace
}  // namespace waybill::storage
