#include "runtime/real/posix_file_system.h"

#include <gtest/gtest.h>
#include <unistd.h>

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

}  // namespace
}  // namespace waybill
