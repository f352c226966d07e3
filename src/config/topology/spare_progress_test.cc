#include "config/topology/spare_progress.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace waybill::config {
namespace {

class SpareProgressTest : public testing::Test {
 protected:
  // Advances by a minute, in which the set commits 1,000 entries.
  bool is_stalled_after(std::uint64_t copied_bytes, std::uint64_t durable_index = 0) {
    replication::MemberStatus status;
    status.set_rebuild_copied_bytes(copied_bytes);
    status.set_rebuild_total_bytes(8 * gibibyte);
    status.set_durable_index(durable_index);
    now_ += 1min;
    commit_index_ += 1000;
    progress_.observe_status(status, commit_index_, now_);
    return progress_.is_stalled(2min, now_);
  }

  MonotonicTime now_;
  std::uint64_t commit_index_ = 100'000;
  SpareProgress progress_{now_};
};

TEST_F(SpareProgressTest, SlowCopyIsProgressAndRepeatedCopyIsNot) {
  for (std::uint64_t bytes = 1; bytes <= 10; ++bytes) EXPECT_FALSE(is_stalled_after(bytes));
  EXPECT_FALSE(is_stalled_after(3));
  EXPECT_TRUE(is_stalled_after(10));
}

TEST_F(SpareProgressTest, CompleteCopyGetsTimeForItsVerification) {
  for (int minute = 0; minute < 20; ++minute) EXPECT_FALSE(is_stalled_after(8 * gibibyte));
  EXPECT_TRUE(is_stalled_after(8 * gibibyte));
}

TEST_F(SpareProgressTest, SpareMustPullFasterThanTheSetCommits) {
  for (std::uint64_t index = 0; index <= 20'000; index += 2000)
    EXPECT_FALSE(is_stalled_after(0, index));
  EXPECT_FALSE(is_stalled_after(0, 20'500));
  EXPECT_TRUE(is_stalled_after(0, 21'000));
}

TEST_F(SpareProgressTest, SpareThatKeepsUpIsNeverStalled) {
  for (int minute = 0; minute < 10; ++minute) EXPECT_FALSE(is_stalled_after(0, commit_index_));
}

}  // namespace
}  // namespace waybill::config
