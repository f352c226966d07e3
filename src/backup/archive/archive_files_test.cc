#include "backup/archive/archive_files.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

#include "base/bytes.h"
#include "runtime/real/posix_file_system.h"

namespace waybill::backup {
namespace {

HybridTime make_time(int minutes) { return make_hybrid_time(WallTime(1000h + minutes * 1min)); }

class ArchivePruningTest : public ::testing::Test {
 protected:
  ArchivePruningTest() { CHECK(mkdtemp(directory_.data()) != nullptr); }
  ~ArchivePruningTest() override { std::ignore = file_system_.remove_path(directory_); }

  // Each frame has one change, at its end.
  void append_frames(const std::vector<int>& bound_minutes) {
    ArchiveWriter writer(file_system_, directory_, /*nonce=*/0);
    for (std::size_t index = 1; index < bound_minutes.size(); ++index) {
      ArchiveFrame frame;
      frame.set_after_time(to_underlying(make_time(bound_minutes[index - 1])));
      frame.set_complete_time(to_underlying(make_time(bound_minutes[index])));
      frame.add_changes()->set_time(frame.complete_time());
      ASSERT_TRUE(writer.append_frame(frame).ok());
    }
  }

  std::size_t prune_files(int minutes) {
    return remove_files_before(file_system_, directory_, make_time(minutes)).value();
  }

  bool covers_interval(int start_minutes, int end_minutes) {
    return read_archive(file_system_, directory_, make_time(start_minutes),
                        make_time(start_minutes), make_time(end_minutes),
                        [](messages::Change&) { return Status(); })
        .ok();
  }

  PosixFileSystem file_system_;
  std::string directory_ = ::testing::TempDir() + "/archive-XXXXXX";
};

TEST_F(ArchivePruningTest, KeepsEveryChangeAfterTheTime) {
  append_frames({0, 20, 40, 60, 80, 100, 120, 140, 160, 180, 200, 220, 240});
  std::size_t removed_count = 0;
  for (int minutes = 0; minutes < 240; minutes += 7) {
    removed_count += prune_files(minutes);
    EXPECT_TRUE(covers_interval(minutes, 240)) << minutes;
  }
  EXPECT_GE(removed_count, 4);
  EXPECT_FALSE(covers_interval(100, 240));
}

TEST_F(ArchivePruningTest, KeepsAFileWhoseOnlyFrameSpansHours) {
  append_frames({0, 500, 510, 520});
  EXPECT_EQ(prune_files(400), 0);
  EXPECT_TRUE(covers_interval(400, 520));
  EXPECT_EQ(prune_files(505), 1);
  EXPECT_TRUE(covers_interval(505, 520));
}

TEST_F(ArchivePruningTest, KeepsTheEndOfAStoppedArchive) {
  append_frames({0, 100, 200});
  EXPECT_EQ(prune_files(5000), 1);
  EXPECT_EQ(find_archive_end(file_system_, directory_).time, make_time(200));
}

TEST_F(ArchivePruningTest, FindsTheEndInTheLastFrameOfAFile) {
  append_frames({0, 10, 20, 30});
  EXPECT_EQ(find_archive_end(file_system_, directory_).time, make_time(30));
}

TEST_F(ArchivePruningTest, EstimatesAnIntervalFromASampleOfItsFrames) {
  constexpr int frame_count = 400;
  std::mt19937_64 random(1);
  ArchiveWriter writer(file_system_, directory_, /*nonce=*/0);
  for (int minutes = 0; minutes < frame_count; ++minutes) {
    ArchiveFrame frame;
    frame.set_after_time(to_underlying(make_time(minutes)));
    frame.set_complete_time(to_underlying(make_time(minutes + 1)));
    messages::Change& change = *frame.add_changes();
    change.set_time(frame.complete_time());
    while (change.document().size() < 64 * kibibyte)
      append_little_endian(*change.mutable_document(), std::uint64_t{random()});
    ASSERT_TRUE(writer.append_frame(frame).ok());
  }
  int measured_count = 0;
  const auto estimate_count = [&](int start_minutes, int end_minutes) {
    measured_count = 0;
    return double(estimate_archive(file_system_, directory_, make_time(start_minutes),
                                   make_time(end_minutes),
                                   [&](const messages::Change&) {
                                     ++measured_count;
                                     return 1;
                                   })
                      .value());
  };
  EXPECT_EQ(estimate_count(5, 25), 20);
  EXPECT_NEAR(estimate_count(70, 370), 300, 32);
  EXPECT_LT(measured_count, 100);
}

}  // namespace
}  // namespace waybill::backup
