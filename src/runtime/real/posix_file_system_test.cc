#include "runtime/real/posix_file_system.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <future>

namespace waybill {
namespace {

TEST(PosixFileSystemTest, AFailedLookUpIsNotAMissingPath) {
  PosixFileSystem file_system;
  const std::string path = testing::TempDir() + "symlink-loop-" + std::to_string(getpid());
  EXPECT_FALSE(*file_system.path_exists(path));
  ASSERT_EQ(symlink(path.c_str(), path.c_str()), 0);
  const Result<bool> exists = file_system.path_exists(path);
  EXPECT_EQ(unlink(path.c_str()), 0);
  ASSERT_FALSE(exists.ok());
  EXPECT_EQ(exists.error().code, ErrorCode::io_error);
}

TEST(PosixFileSystemTest, ConcurrentRemovalsOfOneDirectoryAllSucceed) {
  const std::string path = testing::TempDir() + "concurrent-removal-" + std::to_string(getpid());
  const auto remove_directory = [&] {
    const Status status = PosixFileSystem().remove_path(path);
    EXPECT_TRUE(status.ok()) << status.error().message;
    EXPECT_FALSE(std::filesystem::exists(path));
  };
  for (int round = 0; round < 10; ++round) {
    for (int index = 0; index < 100; ++index) {
      const std::string directory = fmt::format("{}/{}", path, index);
      std::filesystem::create_directories(directory);
      ASSERT_TRUE(std::ofstream(directory + "/file").is_open());
    }
    std::array<std::future<void>, 3> removals;
    for (auto& removal : removals) removal = std::async(std::launch::async, remove_directory);
  }
}

}  // namespace
}  // namespace waybill
