// Nothing that may have been acknowledged is given up without an operator, or without a trace.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/discarded_entries.h"
#include "replication/methods.h"
#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

// Only primary_ and holder_ have the last commands. Every member has lost power.
class LostQuorumTest : public ::testing::Test {
 protected:
  explicit LostQuorumTest(Options options = {}) : set_(std::move(options)) {
    set_.write_commands(3);
    primary_ = set_.wait_until_converged();
    holder_ = set_.list_others(primary_)[0];
    laggard_ = set_.list_others(primary_)[1];
    set_.cut_power(laggard_);
    set_.write_commands(3);
    set_.cut_power(primary_);
    set_.cut_power(holder_);
  }

  // Returns the host of holder_.
  TestSet::HostImage start_with_empty_quorum() {
    set_.exchange_host(primary_, {});
    TestSet::HostImage host = set_.exchange_host(holder_, {});
    for (const char* name : {"a", "b", "c"}) set_.start_member(name);
    set_.get_world().run_for(10s);
    return host;
  }

  void accept_loss() {
    set_.forget_commands();
    ASSERT_TRUE(set_.call_member(laggard_, trust_disk_method, Empty()).ok());
    set_.wait_until_converged();
  }

  void restart_on_host(const std::string& name, const TestSet::HostImage& host) {
    set_.kill_member(name);
    set_.exchange_host(name, host);
    set_.start_member(name);
  }

  MemberStatus get_status(const std::string& name) { return set_.get_replica(name).get_status(); }

  TestSet set_;
  std::string primary_;
  std::string holder_;
  std::string laggard_;
};

TEST_F(LostQuorumTest, SetWaitsUntilADiskIsPutBack) {
  const TestSet::HostImage host = start_with_empty_quorum();
  EXPECT_EQ(set_.find_primary(), "");
  EXPECT_THAT(get_status(laggard_).lost_member_names(), UnorderedElementsAre(primary_, holder_));
  EXPECT_THAT(get_status(laggard_).waiting_for(), HasSubstr("accept-loss set"));
  restart_on_host(holder_, host);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(LostQuorumTest, OneEmptyDiskBesideALaggingMemberNeedsNoConsent) {
  set_.exchange_host(primary_, {});
  for (const char* name : {"a", "b", "c"}) set_.start_member(name);
  EXPECT_TRUE(set_.check_commands().ok());
  for (const char* name : {"a", "b", "c"})
    EXPECT_THAT(get_status(name).discarded_entry_paths(), IsEmpty());
}

TEST_F(LostQuorumTest, MarkersOfTwoEmptyDisksCanShowThatNothingIsLost) {
  for (const char* name : {"a", "b", "c"}) set_.start_member(name);
  set_.wait_until_converged();
  for (const std::string& name : {primary_, holder_}) {
    set_.kill_member(name);
    set_.wipe_disk(name);
  }
  for (const std::string& name : {primary_, holder_}) set_.start_member(name);
  EXPECT_TRUE(set_.check_commands().ok());
}

TEST_F(LostQuorumTest, ReturningDiskSavesTheEntriesThatWereGivenUp) {
  const TestSet::HostImage host = start_with_empty_quorum();
  const LogIndex first_lost_index = get_status(laggard_).last_index() + 1;
  accept_loss();
  restart_on_host(holder_, host);
  set_.wait_until_converged();
  // The report outlasts the process.
  set_.kill_member(holder_);
  set_.start_member(holder_);
  set_.wait_until_converged();
  const MemberStatus status = get_status(holder_);
  ASSERT_EQ(status.discarded_entry_paths_size(), 1);

  FileSystem& file_system = set_.get_member(holder_).get_runtime().get_file_system();
  const std::string bytes = read_file(file_system, status.discarded_entry_paths(0)).value();
  RecordReader reader(std::string_view(bytes).substr(segment_header_bytes), segment_header_bytes,
                      decode_segment_header(bytes).value().salt, first_lost_index);
  int command_count = 0;
  while (const auto record = reader.read_record())
    command_count += int{record->kind == EntryKind::command};
  EXPECT_EQ(command_count, 3);

  ASSERT_TRUE(file_system.remove_path(status.discarded_entry_paths(0)).ok());
  set_.get_world().run_for(5s);
  EXPECT_THAT(get_status(holder_).discarded_entry_paths(), IsEmpty());
}

TEST_F(LostQuorumTest, ReturningDiskSavesTheEntriesAlsoAfterManyPowerCuts) {
  const TestSet::HostImage host = start_with_empty_quorum();
  accept_loss();
  for (int count = 0; count < 6; ++count) {
    for (const char* name : {"a", "b", "c"}) set_.cut_power(name);
    for (const char* name : {"a", "b", "c"}) set_.start_member(name);
    set_.wait_until_converged();
  }
  restart_on_host(holder_, host);
  set_.wait_until_converged();
  EXPECT_EQ(get_status(holder_).discarded_entry_paths_size(), 1);
}

class LostQuorumRebuildTest : public LostQuorumTest {
 protected:
  LostQuorumRebuildTest() : LostQuorumTest(make_small_log_options()) {}
};

TEST_F(LostQuorumRebuildTest, ReturningDiskSavesTheEntriesBeforeItsRebuild) {
  const TestSet::HostImage host = start_with_empty_quorum();
  accept_loss();
  set_.write_commands(300, 1000);
  restart_on_host(holder_, host);
  set_.wait_until_converged();
  EXPECT_EQ(set_.get_member(holder_).get_counter("waybill_snapshot_rebuilds_total"), 1);
  EXPECT_EQ(get_status(holder_).discarded_entry_paths_size(), 1);
}

TEST_F(LostQuorumTest, RetiredMembersElectNobodyAlsoAfterARestart) {
  set_.start_member(holder_);
  set_.start_member(laggard_);
  set_.get_world().run_for(1s);
  RetireRequest request;
  request.set_set_id(get_status(holder_).replica_set().id() + 1);
  EXPECT_EQ(set_.call_member(holder_, retire_method, request).error().code, ErrorCode::wrong_peer);
  request.set_set_id(request.set_id() - 1);
  for (const std::string& name : {holder_, laggard_})
    ASSERT_TRUE(set_.call_member(name, retire_method, request).ok());
  set_.cut_power(holder_);
  set_.start_member(holder_);
  set_.start_member(primary_);
  set_.get_world().run_for(10s);
  EXPECT_EQ(set_.find_primary(), "");
  EXPECT_THAT(get_status(holder_).waiting_for(), HasSubstr("retired"));
}

// Two members have rebooted on copies of their disks, which lack the last commands.
class OldQuorumTest : public ::testing::Test {
 protected:
  OldQuorumTest() {
    set_.write_commands(3);
    primary_ = set_.wait_until_converged();
    for (const char* name : {"a", "b", "c"})
      images_[name] = set_.get_disk(name).capture_image(TestSet::data_directory);
  }

  void reboot_on_old_disks(const std::vector<std::string>& names) {
    for (const std::string& name : names) set_.cut_power(name);
    for (const std::string& name : names) {
      set_.get_disk(name).restore_image(TestSet::data_directory, images_[name]);
      set_.start_member(name);
    }
  }

  void expect_consent_needed() {
    set_.get_world().run_for(10s);
    ASSERT_EQ(set_.find_primary(), "");
    set_.forget_commands();
    set_.elect_with_consent();
  }

  TestSet set_;
  std::string primary_;
  std::map<std::string, simulated_runtime::DiskImage> images_;
};

TEST_F(OldQuorumTest, DeposedPrimaryKnowsThatBothDisksAreOld) {
  set_.write_commands(3);
  set_.wait_until_converged();
  set_.get_member(primary_).get_runtime().pause();
  set_.write_commands(3);
  reboot_on_old_disks(set_.list_others(primary_));
  set_.get_member(primary_).get_runtime().resume();
  expect_consent_needed();
}

TEST_F(OldQuorumTest, FollowerWithAHungLogKnowsTheCommitIndex) {
  const std::string laggard = set_.list_others(primary_)[0];
  set_.get_world().get_host(laggard).hung_pools.insert(ThreadPool::log);
  set_.write_commands(300, 1000);
  set_.get_world().run_for(1s);
  ASSERT_LT(set_.get_replica(laggard).get_last_position().index,
            set_.get_replica(primary_).get_applied_index());
  reboot_on_old_disks(set_.list_others(laggard));
  set_.get_world().get_host(laggard).hung_pools.clear();
  expect_consent_needed();
}

TEST_F(OldQuorumTest, RegistryKnowsTheTimeOfACommittedEntry) {
  set_.write_commands(1);
  Registration registration;
  registration.commit_evidence.set_set_id(set_.get_replica(primary_).get_replica_set().id());
  registration.commit_evidence.set_time(
      to_underlying(set_.get_replica(primary_).get_applied_time()));
  const auto read_registry = [](Registration copy) -> Task<Result<Registration>> {
    co_return copy;
  };
  set_.set_registry([=](Duration /*timeout*/) { return read_registry(registration); });
  reboot_on_old_disks({"a", "b", "c"});
  expect_consent_needed();
  // The same evidence does not stop the new history.
  for (const char* name : {"a", "b", "c"}) set_.cut_power(name);
  for (const char* name : {"a", "b", "c"}) set_.start_member(name);
  set_.wait_until_converged();
}

TEST(DeposedPrimaryTest, DoesNotFillTwoEmptyDisksWithItsStaleLog) {
  TestSet set;
  set.write_commands(3);
  const std::string deposed = set.wait_until_converged();
  set.get_member(deposed).get_runtime().pause();
  set.write_commands(3);
  for (const std::string& name : set.list_others(deposed)) {
    set.kill_member(name);
    set.exchange_host(name, {});
    set.start_member(name);
  }
  set.get_member(deposed).get_runtime().resume();
  set.get_world().run_for(10s);
  EXPECT_EQ(set.find_primary(), "");
}

TEST(RetirementTest, MemberThatKnowsAPrimaryRefuses) {
  TestSet set;
  const std::string primary = set.wait_until_converged();
  RetireRequest request;
  request.set_set_id(set.get_replica(primary).get_replica_set().id());
  for (const char* name : {"a", "b", "c"})
    EXPECT_FALSE(set.call_member(name, retire_method, request).ok());
  set.write_commands(1);
}

TEST(GivenUpIndexTest, FindsTheFirstEntryThatOutranksTheWinnersLast) {
  TermIndex log({2, Term{1}});
  for (const auto& [index, term] : {std::pair(3, 1), {4, 1}, {5, 3}, {6, 3}}) {
    log.append_record({.position = {LogIndex(index), Term(term)}});
  }
  const auto find_index = [&](std::uint64_t term, LogIndex last_index, std::uint64_t last_term) {
    ReplicaSet members;
    Recovery& recovery = *members.add_recoveries();
    recovery.set_term(term);
    recovery.set_last_index(last_index);
    recovery.set_last_term(last_term);
    return find_given_up_index(log, members);
  };
  EXPECT_EQ(find_index(9, 6, 3), std::nullopt);
  EXPECT_EQ(find_index(9, 5, 4), std::nullopt);
  EXPECT_EQ(find_index(9, 5, 3), 6);
  EXPECT_EQ(find_index(9, 8, 2), 5);
  EXPECT_EQ(find_index(9, 3, 1), 4);
  EXPECT_EQ(find_index(9, 1, 1), 2);
  // The log continues that recovery.
  EXPECT_EQ(find_index(3, 4, 1), std::nullopt);
}

}  // namespace
}  // namespace waybill::replication::testing
