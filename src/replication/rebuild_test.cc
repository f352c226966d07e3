#include <gtest/gtest.h>

#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

constexpr const char* rebuild_counter = "waybill_snapshot_rebuilds_total";
constexpr const char* transfer_counter = "waybill_rebuild_transferred_bytes_total";

// Starts with one follower that is stopped and has fallen off the log.
class RebuildTest : public ::testing::Test {
 protected:
  RebuildTest()
      : set_(make_small_log_options(), 1, {.maintenance_bytes_per_second = 50 * kibibyte}) {
    set_.write_commands(3);
    primary_ = set_.wait_until_converged();
    follower_ = set_.list_others(primary_).front();
    set_.kill_member(follower_);
    set_.write_commands(100, 1000);
  }

  MemberStatus get_follower_status() { return set_.get_replica(follower_).get_status(); }

  void wait_for_copied_bytes(std::uint64_t byte_count) {
    ASSERT_TRUE(set_.get_world().run_until(
        [&] { return get_follower_status().rebuild_copied_bytes() >= byte_count; }));
  }

  TestSet set_;
  std::string primary_;
  std::string follower_;
};

TEST_F(RebuildTest, LogStaysWithinItsWindow) {
  set_.get_world().run_for(1s);
  const MemberStatus status = set_.get_replica(primary_).get_status();
  EXPECT_GT(status.first_index(), 10);
  EXPECT_LE(status.log_bytes(), make_small_log_options().log_window_bytes);
}

TEST_F(RebuildTest, CopyThatOutlastsTheLogWindowCompletes) {
  set_.start_member(follower_);
  wait_for_copied_bytes(1);
  const LogIndex start_index = set_.get_replica(primary_).get_last_position().index;
  LogIndex first_index = 0;
  while (get_follower_status().state() == "rebuilding") {
    first_index = set_.get_replica(primary_).get_status().first_index();
    set_.write_commands(1);
  }
  EXPECT_GT(first_index, start_index + 100);
  EXPECT_TRUE(set_.check_commands().ok());
  EXPECT_EQ(set_.get_member(follower_).get_counter(rebuild_counter), 1);
}

TEST_F(RebuildTest, AnInstallThatHangsStopsTheMember) {
  set_.start_member(follower_);
  wait_for_copied_bytes(1);
  set_.get_world().get_host(follower_).hung_pools = {ThreadPool::storage};
  set_.get_world().run_for(10min);
  ASSERT_TRUE(set_.get_member(follower_).get_runtime().get_fatal_error());

  set_.kill_member(follower_);
  set_.get_world().get_host(follower_).hung_pools.clear();
  set_.start_member(follower_);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(RebuildTest, StagedEntriesCountOnlyAfterTheSwap) {
  set_.start_member(follower_);
  wait_for_copied_bytes(1);
  for (const std::string& name : set_.list_others(primary_)) {
    if (name != follower_) set_.kill_member(name);
  }
  set_.write_commands(1);
  EXPECT_EQ(set_.get_member(follower_).get_counter(rebuild_counter), 1);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(RebuildTest, CopyEndsAlthoughItsPullsFallBehindByManyLogWindows) {
  set_.start_member(follower_);
  wait_for_copied_bytes(1);
  set_.get_world().get_fabric().get_link_shaper().set_bandwidth(primary_, follower_,
                                                                100 * kibibyte);
  set_.write_commands(100, 10'000);
  set_.get_world().run_for(30s);
  EXPECT_TRUE(set_.check_commands().ok());
  EXPECT_EQ(set_.get_world().get_probe_count("rebuild_chunk_reused"), 0);
  EXPECT_EQ(set_.get_member(follower_).get_counter(rebuild_counter), 1);
}

TEST(CheckpointStreamTest, SlowLinkCarriesEachChunkOnce) {
  Options options = make_small_log_options();
  options.rebuild_chunk_bytes = 64 * kibibyte;
  TestSet set(options);
  const std::string primary = set.wait_until_converged();
  const std::string follower = set.list_others(primary).front();
  set.kill_member(follower);
  set.write_commands(100, 10'000);
  // The copy takes several checkpoint timeouts, and each chunk longer than an update interval.
  simulated_runtime::LinkShaper& links = set.get_world().get_fabric().get_link_shaper();
  links.set_bandwidth(primary, follower, 25 * kibibyte);
  set.start_member(follower);
  set.get_world().run_for(60s);
  EXPECT_EQ(set.get_member(follower).get_counter(rebuild_counter), 1);
  EXPECT_LT(links.get_sent_bytes(primary, follower), 1'300'000);
}

TEST_F(RebuildTest, RestartedCopyReusesItsChunks) {
  set_.start_member(follower_);
  wait_for_copied_bytes(64 * kibibyte);
  const std::uint64_t total_bytes = get_follower_status().rebuild_total_bytes();
  set_.kill_member(follower_);
  set_.start_member(follower_);
  EXPECT_TRUE(set_.check_commands().ok());
  EXPECT_LT(set_.get_member(follower_).get_counter(transfer_counter), total_bytes - 32 * kibibyte);
}

TEST_F(RebuildTest, CopyStartsAgainWhenItsSourceDies) {
  set_.start_member(follower_);
  wait_for_copied_bytes(16 * kibibyte);
  set_.kill_member(primary_);
  set_.write_commands(5);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(RebuildTest, CrashAtEveryDiskOperationIsSafe) {
  set_.kill_member(primary_);
  set_.start_member(primary_);
  for (int operation_count = 1;; ++operation_count) {
    set_.start_member(follower_);
    set_.get_disk(follower_).get_faults().operations_until_crash = operation_count;
    TestMember& member = set_.get_member(follower_);
    ASSERT_TRUE(set_.get_world().run_until([&] {
      return member.get_runtime().has_crashed() || member.get_counter(rebuild_counter) > 0;
    }));
    const bool has_crashed = member.get_runtime().has_crashed();
    operation_count % 2 == 0 ? set_.kill_member(follower_) : set_.cut_power(follower_);
    set_.start_member(follower_);
    ASSERT_TRUE(set_.check_commands().ok()) << "operation_count=" << operation_count;
    if (!has_crashed) break;
    set_.kill_member(follower_);
    // The primary keeps its log for an interrupted copy until then.
    set_.get_world().run_for(Options().checkpoint_timeout);
    set_.write_commands(40);
  }
}

}  // namespace
}  // namespace waybill::replication::testing
