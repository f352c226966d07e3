#include <gtest/gtest.h>

#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

constexpr std::size_t large_command_bytes = 4 * kibibyte;

Options make_options() {
  Options options = make_small_log_options();
  options.is_omissible = [](std::string_view payload) {
    return payload.size() >= large_command_bytes;
  };
  return options;
}

// Requires that the member returns every entry from `index` on. Returns the number of commands.
int count_commands(TestSet& set, const std::string& name, LogIndex index) {
  Replica& replica = set.get_replica(name);
  int command_count = 0;
  while (index <= replica.get_applied_index()) {
    const auto entries =
        set.get_member(name).get_runtime().run_task(replica.read_applied_entries(index, 3000));
    EXPECT_TRUE(entries.ok()) << entries.error().message;
    if (!entries.ok()) break;
    for (const EntryPointer& entry : *entries) {
      EXPECT_EQ(entry->position.index, index++);
      if (entry->kind == EntryKind::command && entry->payload.size() < large_command_bytes)
        ++command_count;
    }
  }
  return command_count;
}

void restart_member(TestSet& set, const std::string& name) {
  set.cut_power(name);
  set.start_member(name);
  set.wait_until_converged();
}

TEST(LogTrimmerTest, EntriesAreTrimmedOnceTheyExceedTheRetention) {
  Options options;
  options.max_segment_bytes = options.min_segment_bytes;
  options.log_retention = 30s;
  TestSet set(options);
  set.write_commands(100, 2000);
  set.get_world().run_for(20s);
  const LogIndex recent_index = set.get_replica("a").get_applied_index();
  set.write_commands(100, 2000);
  EXPECT_EQ(set.get_replica("a").get_first_index(), 1);

  set.get_world().run_for(20s);
  EXPECT_GT(set.get_replica("a").get_first_index(), recent_index / 2);
  EXPECT_EQ(count_commands(set, "a", recent_index), 101);
  EXPECT_EQ(set.get_member("a").get_counter("waybill_log_early_trims_total"), 0);
}

TEST(LogTrimmerTest, OmissibleCommandsDoNotDisplaceOthers) {
  TestSet set(make_options());
  for (int round = 0; round < 10; ++round) {
    set.write_commands(1);
    set.write_commands(20, 2 * large_command_bytes);
  }
  set.get_world().run_for(1s);
  EXPECT_LE(set.get_replica("a").get_status().log_bytes(), make_options().log_window_bytes);
  EXPECT_EQ(count_commands(set, "a", 1), 10);
  restart_member(set, "a");
  EXPECT_EQ(count_commands(set, "a", 1), 10);
}

TEST(LogTrimmerTest, FollowerNeverGetsACondensedEntry) {
  TestSet set(make_options());
  const std::string follower = set.list_others(set.wait_until_converged())[0];
  set.kill_member(follower);
  set.write_commands(100, 2 * large_command_bytes);
  set.start_member(follower);
  set.wait_until_converged();
  EXPECT_GT(set.get_world().get_probe_count("log_segment_condensed"), 0);
  EXPECT_EQ(set.get_member(follower).get_counter("waybill_snapshot_rebuilds_total"), 1);
  EXPECT_TRUE(set.check_commands().ok());
}

TEST(LogTrimmerTest, CondensedSegmentsAreTrimmedToTheWindow) {
  TestSet set(make_options());
  set.write_commands(50, 2 * large_command_bytes);
  set.write_commands(200, 3000);
  set.get_world().run_for(1s);
  EXPECT_LE(set.get_replica("a").get_status().log_bytes(), make_options().log_window_bytes);
  EXPECT_GT(set.get_replica("a").get_first_index(), 50);
  EXPECT_GT(set.get_member("a").get_counter("waybill_log_early_trims_total"), 0);
}

TEST(LogTrimmerTest, StartReadsOnlyTheNewestSegmentsAndKeepsTheOthers) {
  Options options;
  options.max_segment_bytes = options.verified_log_bytes = options.min_segment_bytes;
  TestSet set(options);
  set.write_commands(200, 2000);
  set.get_world().run_for(1s);
  restart_member(set, "a");
  EXPECT_GT(set.get_replica("a").get_status().first_index(), 100);
  EXPECT_EQ(set.get_world().get_probe_count("history_segment_loaded"), 0);
  EXPECT_EQ(count_commands(set, "a", 1), 200);
}

}  // namespace
}  // namespace waybill::replication::testing
