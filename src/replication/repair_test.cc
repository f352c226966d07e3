#include <gtest/gtest.h>

#include "replication/methods.h"
#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

constexpr const char* table_path = "/data/store/engine-1/table";
constexpr std::uint64_t metadata_offset = 0;
constexpr std::uint64_t command_offset = 5000;
constexpr std::array member_names = {"a", "b", "c"};

// Starts with commands that are in every member's table file and in no log.
const std::string log_directory = "/data/replication/log";

class RepairTest : public ::testing::Test {
 protected:
  RepairTest() : set_(make_small_log_options()) {
    set_.write_commands(100, 1000);
    primary_ = set_.wait_until_converged();
    follower_ = set_.list_others(primary_).front();
    set_.get_world().run_for(1s);
  }

  void damage_command(const std::string& name) {
    set_.get_disk(name).corrupt_byte(table_path, command_offset);
  }
  // The remaining segment begins after the peers' stores.
  void keep_only_last_segment(const std::string& name) {
    auto segments = set_.get_disk(name).capture_image(log_directory);
    std::erase_if(segments, [](const auto& file) { return !file.first.ends_with(".segment"); });
    segments.erase(segments.begin(), std::prev(segments.end()));
    set_.get_disk(name).restore_image(log_directory, segments);
  }
  // Damages one command in the member's table file, and returns its log index.
  LogIndex damage_nth_command(const std::string& name, std::size_t number) {
    const auto commands = set_.get_member(name).read_commands();
    const auto& [index, command] = *std::next(commands.begin(), std::ptrdiff_t(number));
    const std::string table =
        set_.get_disk(name).capture_image("/data/store/engine-1").at("table").value();
    set_.get_disk(name).corrupt_byte(table_path, table.find(command));
    return index;
  }
  void write_dependent_command(LogIndex index) {
    ASSERT_TRUE(set_.get_replica(primary_).append_entry(make_dependent_command(index)).ok());
  }
  void expect_three_repairs() {
    set_.get_world().run_for(1min);
    EXPECT_EQ(count_repairs(), 3);
    set_.write_commands(1);
    EXPECT_TRUE(set_.check_commands().ok());
  }
  void scrub_member(const std::string& name) { set_.get_member(name).get_store().request_scrub(); }
  std::string get_damage(const std::string& name) {
    return set_.get_replica(name).get_status().damage();
  }
  std::uint64_t count_repairs() { return set_.get_world().get_probe_count("store_repaired"); }
  void expect_one_repair() {
    ASSERT_TRUE(set_.get_world().run_until([&] { return count_repairs() == 1; }));
    set_.write_commands(3);
    EXPECT_TRUE(set_.check_commands().ok());
    EXPECT_EQ(count_repairs(), 1);
  }

  TestSet set_;
  std::string primary_;
  std::string follower_;
};

TEST_F(RepairTest, DamagedPrimaryHandsOverAndIsRepaired) {
  damage_command(primary_);
  scrub_member(primary_);
  expect_one_repair();
  EXPECT_NE(set_.find_primary(), primary_);
}

TEST_F(RepairTest, PrimaryNoLongerClaimsTheLastCopyOnceALearnerIsAdded) {
  for (const char* name : member_names) damage_command(name);
  for (const char* name : member_names) scrub_member(name);
  // Between two of the primary's checks of its peers, which are an election timeout apart.
  set_.get_world().run_for(2100ms);
  primary_ = set_.wait_for_primary();
  storage::Store& store = set_.get_member(primary_).get_store();
  const auto claims_last_copy = [&] {
    Error error{ErrorCode::corruption, "damaged"};
    store.report_read_error(store.get_snapshot(), error);
    return !error.detail.empty();
  };
  ASSERT_TRUE(claims_last_copy());
  ChangeMembersRequest request;
  *request.mutable_added() = make_member("d");
  request.set_removed_name(set_.list_others(primary_)[0]);
  request.set_timeout_ms(20);
  std::ignore = set_.call_member(primary_, change_members_method, request);
  ASSERT_EQ(set_.get_replica(primary_).get_status().replica_set().members_size(), 4);
  EXPECT_FALSE(claims_last_copy());
}

TEST_F(RepairTest, DamageDoesNotSpreadThroughARebuild) {
  damage_command(primary_);
  set_.kill_member(follower_);
  set_.write_commands(100, 1000);
  set_.start_member(follower_);
  expect_one_repair();
  EXPECT_EQ(set_.get_world().get_probe_count("damaged_checkpoint_refused"), 1);
}

TEST_F(RepairTest, DamagedFollowerKeepsTheQuorumWhileItIsRepaired) {
  set_.kill_member(set_.list_others(primary_).back());
  damage_command(follower_);
  scrub_member(follower_);
  ASSERT_TRUE(
      set_.get_world().run_until([&] { return set_.get_state(follower_) == "rebuilding"; }));
  ASSERT_TRUE(set_.get_replica(primary_).append_entry("x").ok());
  const LogIndex index = set_.get_replica(primary_).get_last_position().index;
  ASSERT_TRUE(set_.get_world().run_until(
      [&] { return set_.get_replica(primary_).get_applied_index() == index; }));
  EXPECT_EQ(count_repairs(), 0);
  expect_one_repair();
}

TEST_F(RepairTest, StoreThatDoesNotOpenIsReplacedAfterAPowerCutOfTheSet) {
  for (const char* name : member_names) set_.cut_power(name);
  set_.get_disk(primary_).corrupt_byte(table_path, metadata_offset);
  for (const char* name : member_names) set_.start_member(name);
  expect_one_repair();
}

TEST_F(RepairTest, WinnerOfARecoveryIsRepairedByPeersThatLackItsFirstEntry) {
  for (const char* name : member_names) set_.cut_power(name);
  for (const char* name : member_names) set_.start_member(name);
  std::string winner;
  const auto has_winner = [&] {
    for (const char* name : member_names) {
      if (set_.get_member(name).get_counter("waybill_elections_total") > 0) winner = name;
    }
    return !winner.empty();
  };
  ASSERT_TRUE(set_.get_world().run_until(has_winner));
  // Its first heartbeats are on their way.
  set_.kill_member(winner);
  set_.get_disk(winner).corrupt_byte(table_path, metadata_offset);
  set_.get_world().run_for(1s);
  set_.start_member(winner);
  expect_one_repair();
}

TEST_F(RepairTest, StoreThatDoesNotOpenKeepsItsLogWhenThePeersStoresAreOlder) {
  for (const char* name : member_names) set_.cut_power(name);
  keep_only_last_segment(primary_);
  set_.get_disk(primary_).corrupt_byte(table_path, metadata_offset);
  for (const char* name : member_names) set_.start_member(name);
  expect_one_repair();
  EXPECT_GT(set_.get_world().get_probe_count("commit_learned_from_damaged_member"), 0);
  EXPECT_TRUE(set_.get_disk(primary_).capture_image(log_directory + "-unusable").empty());
}

TEST_F(RepairTest, StoreThatDoesNotOpenKeepsWritesThatOnlyItsLogHolds) {
  const std::string lagging = set_.list_others(primary_).back();
  set_.cut_power(lagging);
  set_.write_commands(1);
  set_.cut_power(primary_);
  set_.cut_power(follower_);
  set_.wipe_disk(follower_);
  keep_only_last_segment(primary_);
  set_.get_disk(primary_).corrupt_byte(table_path, metadata_offset);
  for (const char* name : member_names) set_.start_member(name);
  expect_one_repair();
}

TEST_F(RepairTest, StoreThatDoesNotOpenIsNotReplacedByAnEmptyOne) {
  for (const char* name : member_names) set_.cut_power(name);
  set_.get_disk(primary_).corrupt_byte(table_path, metadata_offset);
  const auto image = set_.get_disk(primary_).capture_image(TestSet::data_directory);
  for (const char* name : member_names) {
    if (name != primary_) set_.wipe_disk(name);
    set_.start_member(name);
  }
  set_.get_world().run_for(30s);
  EXPECT_EQ(set_.find_primary(), "");
  EXPECT_EQ(set_.get_state(primary_), "damaged");
  EXPECT_EQ(set_.get_disk(primary_).capture_image(TestSet::data_directory), image);
}

TEST_F(RepairTest, StoreThatIsDamagedBeforeTheFirstElectionIsCreatedAgain) {
  for (const char* name : member_names) {
    set_.cut_power(name);
    set_.wipe_disk(name);
  }
  set_.start_member(primary_);
  set_.get_world().run_for(1s);
  TestMember& member = set_.get_member(primary_);
  ASSERT_TRUE(member.get_runtime().run_task(member.get_store().flush()).ok());
  set_.cut_power(primary_);
  set_.get_disk(primary_).corrupt_byte(table_path, metadata_offset);
  for (const char* name : member_names) set_.start_member(name);
  set_.get_world().run_for(30s);
  EXPECT_NE(set_.find_primary(), "");
  EXPECT_EQ(get_damage(primary_), "");
}

TEST_F(RepairTest, SetWhoseCopiesAreAllDamagedKeepsThemAndAcceptsWrites) {
  for (const char* name : member_names) damage_command(name);
  scrub_member(primary_);
  set_.get_world().run_for(30s);
  set_.write_commands(3);
  for (const char* name : member_names) EXPECT_NE(get_damage(name), "");
  EXPECT_EQ(count_repairs(), 0);
  for (const char* name : member_names) damage_command(name);
  set_.get_world().run_for(2min);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(RepairTest, MembersWithDifferentDamageRepairOneAnother) {
  // The three values are adjacent, so that one reply of a scan would hold them all.
  std::uint64_t offset = command_offset;
  for (const char* name : member_names) {
    set_.get_disk(name).corrupt_byte(table_path, std::exchange(offset, offset + 1100));
    scrub_member(name);
  }
  for (int count = 0; count < 100 && count_repairs() < 3; ++count) {
    set_.write_commands(1);
    set_.get_world().run_for(500ms);
  }
  EXPECT_EQ(count_repairs(), 3);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(RepairTest, HaltedFollowersRepairThemselvesFromADamagedPrimary) {
  damage_nth_command(primary_, 0);
  const auto followers = set_.list_others(primary_);
  write_dependent_command(damage_nth_command(followers[0], 10));
  write_dependent_command(damage_nth_command(followers[1], 20));
  expect_three_repairs();
}

TEST_F(RepairTest, MembersThatAllHaltedRepairOneAnotherWithoutAPrimary) {
  std::vector<LogIndex> damaged_indexes;
  damaged_indexes.reserve(member_names.size());
  for (const char* name : member_names) {
    damaged_indexes.push_back(damage_nth_command(name, 10 * damaged_indexes.size()));
  }
  for (const LogIndex index : damaged_indexes) write_dependent_command(index);
  const LogIndex last_index = set_.get_replica(primary_).get_last_position().index;
  ASSERT_TRUE(set_.get_world().run_until(
      [&] { return set_.get_replica(primary_).get_applied_index() == last_index; }));
  for (const char* name : member_names) set_.kill_member(name);
  for (const char* name : member_names) set_.start_member(name);
  expect_three_repairs();
}

TEST_F(RepairTest, StoreThatDoesNotOpenIsMergedFromDamagedPeers) {
  set_.kill_member(follower_);
  set_.get_disk(follower_).corrupt_byte(table_path, metadata_offset);
  std::uint64_t offset = command_offset;
  for (const std::string& name : set_.list_others(follower_)) {
    set_.get_disk(name).corrupt_byte(table_path, std::exchange(offset, offset + 1100));
    scrub_member(name);
  }
  set_.start_member(follower_);
  set_.get_world().run_for(1min);
  EXPECT_EQ(count_repairs(), 3);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST(ValueFileRepairTest, MembersThatStartWithDifferentLostFilesRepairOneAnother) {
  TestSet set(make_small_log_options(), 1,
              {.min_file_value_bytes = 500, .max_value_file_bytes = 1});
  set.write_commands(100, 1000);
  set.wait_until_converged();
  set.get_world().run_for(1s);
  const std::string directory = "/data/store/engine-1";
  std::size_t file_index = 0;
  for (const char* name : member_names) {
    set.kill_member(name);
    auto files = set.get_disk(name).capture_image(directory);
    const auto file = std::next(files.begin(), std::ptrdiff_t(file_index += 5));
    ASSERT_TRUE(file->first.ends_with(".values")) << file->first;
    if (file_index == 5) {
      files.erase(file);
    } else {
      file->second->resize(10);
    }
    set.get_disk(name).restore_image(directory, files);
  }
  for (const char* name : member_names) set.start_member(name);
  set.get_world().run_for(1min);
  ASSERT_EQ(set.get_world().get_probe_count("store_repaired"), 3);
  set.write_commands(1);
  EXPECT_TRUE(set.check_commands().ok());
}

TEST_F(RepairTest, FilesOfAnAbandonedCopyAreRemoved) {
  FileSystem& file_system = set_.get_member(follower_).get_runtime().get_file_system();
  const std::string staging = set_.get_member(follower_).get_store().get_staging_directory();
  ASSERT_TRUE(file_system.create_directories(staging).ok());
  ASSERT_TRUE(replace_file(file_system, staging + "/table", "partial").ok());
  set_.get_world().run_for(3min);
  EXPECT_FALSE(*file_system.path_exists(staging));
}

TEST_F(RepairTest, MemberOnWhichAnEntryFailsCopiesAStateAfterIt) {
  set_.get_member(follower_).reject_command("poison");
  ASSERT_TRUE(set_.get_client_runtime().run_task(set_.write_command("poison")).ok());
  expect_one_repair();
}

TEST_F(RepairTest, EntryThatFailsOnEveryMemberDeletesNothing) {
  for (const char* name : member_names) set_.get_member(name).reject_command("poison");
  ASSERT_TRUE(set_.get_replica(primary_).append_entry("poison").ok());
  set_.get_world().run_for(30s);
  EXPECT_EQ(set_.find_primary(), "");
  for (const char* name : member_names) {
    EXPECT_NE(get_damage(name).find("rejected"), std::string::npos);
    EXPECT_FALSE(set_.get_member(name).get_runtime().get_fatal_error());
  }
  for (const char* name : member_names) {
    set_.kill_member(name);
    set_.start_member(name);
  }
  EXPECT_TRUE(set_.check_commands().ok());
  EXPECT_EQ(set_.get_member("a").read_commands().rbegin()->second, "poison");
}

}  // namespace
}  // namespace waybill::replication::testing
