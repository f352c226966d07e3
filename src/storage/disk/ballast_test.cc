#include "storage/disk/ballast.h"

#include <gtest/gtest.h>

#include <utility>

namespace waybill::storage {
namespace {

// A full disk with one file, the ballast. Another program takes every free byte during a sync,
// unless the sync is what frees them.
class ContendedDisk final : public FileSystem {
 public:
  explicit ContendedDisk(bool frees_on_sync) : frees_on_sync_(frees_on_sync) {}

  // Succeeds only with `reserved_bytes` free, of which it keeps one block.
  Status allocate_block(std::uint64_t reserved_bytes) {
    if (free_bytes_ < reserved_bytes) return make_error(ErrorCode::out_of_disk_space, "full");
    free_bytes_ -= direct_io_alignment;
    return {};
  }

  void set_free_bytes(std::uint64_t byte_count) { free_bytes_ = byte_count; }

  Result<std::unique_ptr<File>> open_file(const std::string& /*path*/, OpenMode /*mode*/) override {
    return std::unique_ptr<File>(std::make_unique<BallastFile>(*this));
  }
  Result<std::uint64_t> get_free_bytes(const std::string& /*path*/) override { return free_bytes_; }
  Status allocate_file(const std::string& /*path*/, std::uint64_t size) override {
    free_bytes_ -= size - std::exchange(file_bytes_, size);
    return {};
  }
  void read_extents(std::span<ExtentRead> /*reads*/, bool /*is_direct*/,
                    AlignedMemory& /*memory*/) override {}
  Status link_file(const std::string& /*source*/, const std::string& /*target*/) override {
    return {};
  }
  Status create_directories(const std::string& /*path*/) override { return {}; }
  Result<std::vector<std::string>> list_directory(const std::string& /*path*/) override {
    return std::vector<std::string>();
  }
  Status rename_path(const std::string& /*source*/, const std::string& /*target*/) override {
    return {};
  }
  Status remove_path(const std::string& /*path*/) override { return {}; }
  Status sync_directory(const std::string& /*path*/) override { return {}; }
  Result<bool> path_exists(const std::string& /*path*/) override { return true; }

 private:
  class BallastFile final : public File {
   public:
    explicit BallastFile(ContendedDisk& disk) : disk_(disk) {}

    Status truncate(std::uint64_t size) override {
      (disk_.frees_on_sync_ ? disk_.uncommitted_bytes_ : disk_.free_bytes_) +=
          std::exchange(disk_.file_bytes_, size) - size;
      return {};
    }
    Status sync() override {
      disk_.free_bytes_ = std::exchange(disk_.uncommitted_bytes_, 0);
      return {};
    }
    Result<std::uint64_t> get_size() override { return disk_.file_bytes_; }
    Result<std::string> read_at(std::uint64_t /*offset*/, std::size_t /*size*/) override {
      return std::string();
    }
    bool read_from_cache(std::uint64_t /*offset*/, std::span<char> /*target*/) override {
      return false;
    }
    Status write_at(std::uint64_t /*offset*/, std::string_view /*bytes*/) override { return {}; }

   private:
    ContendedDisk& disk_;
  };

  bool frees_on_sync_;
  std::uint64_t file_bytes_ = Ballast::min_bytes;
  std::uint64_t free_bytes_ = 0;
  std::uint64_t uncommitted_bytes_ = 0;
};

// The parameter is true for ext4 and false for XFS.
class BallastTest : public testing::TestWithParam<bool> {
 protected:
  ContendedDisk disk_{GetParam()};
  Ballast ballast_{disk_, "store"};
};

TEST_P(BallastTest, WriteUsesTheReleasedBytesBeforeAnotherProgram) {
  const auto write = [&] { return disk_.allocate_block(direct_io_alignment); };
  EXPECT_TRUE(ballast_.run_write(direct_io_alignment, Ballast::Priority::log, write).ok());
  EXPECT_GE(ballast_.measure_file(), Ballast::min_bytes - 32 * kibibyte);
}

TEST_P(BallastTest, CreationsTakeBackWhatTheyOnlyReserved) {
  const auto create = [&] { return disk_.allocate_block(400 * kibibyte); };
  for (int index = 0; index < 20; ++index)
    ASSERT_TRUE(ballast_.run_creation(Ballast::Priority::availability, create).ok());
  EXPECT_GE(ballast_.measure_file(), Ballast::min_bytes - mebibyte);
}

TEST_P(BallastTest, TheLogLimitEndsWhileAnEntryStillFitsBesideTheElectionShare) {
  EXPECT_EQ(ballast_.find_log_limit(), std::nullopt);
  const auto write = [&] { return disk_.allocate_block(direct_io_alignment); };
  const auto write_block = [&] {
    return ballast_.run_write(direct_io_alignment, Ballast::Priority::log, write).ok();
  };
  ASSERT_TRUE(write_block());
  EXPECT_EQ(ballast_.find_log_limit(), 512 * kibibyte);
  while (ballast_.find_log_limit() > 0) ASSERT_TRUE(write_block());
  EXPECT_TRUE(ballast_.is_log_limit_reduced());
  EXPECT_NEAR(ballast_.measure_file(), 1536 * kibibyte, 32 * kibibyte);
}

TEST_P(BallastTest, FreeBytesCountOnlyOnceTheFileHasGrownAgain) {
  const auto write = [&] { return disk_.allocate_block(direct_io_alignment); };
  ASSERT_TRUE(ballast_.run_write(direct_io_alignment, Ballast::Priority::log, write).ok());
  disk_.set_free_bytes(gibibyte);
  ASSERT_TRUE(ballast_.measure_free_bytes().ok());
  EXPECT_NE(ballast_.find_log_limit(), std::nullopt);
  ballast_.restore_released_bytes();
  ASSERT_TRUE(ballast_.measure_free_bytes().ok());
  EXPECT_EQ(ballast_.find_log_limit(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(FileSystems, BallastTest, testing::Bool());

}  // namespace
}  // namespace waybill::storage
