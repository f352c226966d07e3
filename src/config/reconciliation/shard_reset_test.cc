#include "config/reconciliation/shard_reset.h"

#include "config/testing/catalog_fixture.h"

namespace waybill::config {
namespace {

constexpr std::uint64_t set_id = 7;

// The collection has lost ranges twice on one replica set, at the times 100 and 200.
class ShardResetTest : public CatalogFixture {
 protected:
  ShardResetTest() {
    CatalogChange change;
    CollectionRecord& record = *edit_collection(get_collection(), change).mutable_record();
    for (const std::uint64_t reset_time : {100, 200}) {
      messages::LostRanges& lost = *record.add_lost_ranges();
      lost.set_successor_set_id(set_id);
      lost.set_reset_time(reset_time);
      lost.add_intervals()->set_max(reset_time == 100 ? "t" : "m");
    }
    commit_plan(change);
  }

  messages::LoadReference make_load(std::uint32_t load_number) const {
    messages::LoadReference load;
    load.set_incarnation(to_underlying(get_collection().get_incarnation()));
    load.set_successor_set_id(set_id);
    load.set_reset_time(200);
    load.set_load_number(load_number);
    return load;
  }

  Plan plan_step(std::uint32_t load_number, bool is_start, std::uint64_t files_checksum = 1) const {
    messages::FinishRestoreRequest request;
    *request.mutable_load() = make_load(load_number);
    request.set_backup_time(150);
    request.set_is_start(is_start);
    request.set_files_checksum(files_checksum);
    return plan_restore_completion(catalog_, request);
  }

  Plan plan_sequence(std::uint32_t load_number, std::uint64_t sequence) const {
    messages::RecordCheckpointRequest request;
    *request.mutable_load() = make_load(load_number);
    request.mutable_checkpoint()->set_sequence(sequence);
    return plan_checkpoint(catalog_, request);
  }

  const messages::LostRanges& get_loss(int index) const {
    return get_collection().record.lost_ranges(index);
  }
};

TEST_F(ShardResetTest, ARestoreLeavesAnEarlierLossOfTheSameSetPending) {
  commit_plan(plan_step(1, true));
  commit_plan(plan_step(1, false));
  EXPECT_EQ(get_loss(0).first_backup_time(), 0);
  EXPECT_EQ(get_loss(0).restored_time(), 0);
  EXPECT_EQ(get_loss(1).restored_time(), 150);
}

TEST_F(ShardResetTest, ADelayedCheckpointReplacesNoLaterOne) {
  commit_plan(plan_step(1, true));
  commit_plan(plan_sequence(1, 2));
  commit_plan(plan_sequence(1, 1));
  ASSERT_EQ(get_loss(1).checkpoints_size(), 1);
  EXPECT_EQ(get_loss(1).checkpoints(0).sequence(), 2);

  commit_plan(plan_step(2, true));
  EXPECT_FALSE(plan_sequence(1, 3).ok());
  commit_plan(plan_step(2, false));
  EXPECT_FALSE(plan_sequence(2, 3).ok());
  EXPECT_TRUE(get_loss(1).checkpoints().empty());
}

TEST_F(ShardResetTest, OnlyALoadOfTheSameFilesTakesOver) {
  commit_plan(plan_step(1, true));
  EXPECT_FALSE(plan_step(2, true, /*files_checksum=*/2).ok());
  EXPECT_TRUE(plan_step(2, true).ok());
}

TEST_F(ShardResetTest, KeysOfTwoLossesAreLoadedOnceFromTheSameFiles) {
  commit_plan(plan_step(1, true));
  messages::FinishRestoreRequest request;
  *request.mutable_load() = make_load(1);
  request.mutable_load()->set_reset_time(100);
  request.set_backup_time(50);
  request.set_is_start(true);
  request.set_files_checksum(2);
  const CatalogChange change = plan_restore_completion(catalog_, request).value();
  EXPECT_EQ(change.collections(0).record().lost_ranges(0).intervals(0).min(), "");
  request.set_files_checksum(1);
  commit_plan(plan_restore_completion(catalog_, request));
  EXPECT_EQ(get_loss(0).intervals(0).min(), "m");
  commit_plan(plan_step(2, true));
  EXPECT_EQ(get_loss(1).intervals(0).max(), "m");
}

TEST_F(ShardResetTest, TwoBackupsFromBeforeTwoLossesDoNotLoadTheSameKeys) {
  messages::FinishRestoreRequest request;
  *request.mutable_load() = make_load(1);
  request.set_backup_time(50);
  request.set_is_start(true);
  request.set_files_checksum(1);
  commit_plan(plan_restore_completion(catalog_, request));
  request.mutable_load()->set_reset_time(100);
  EXPECT_TRUE(plan_restore_completion(catalog_, request).ok());
  request.set_backup_time(40);
  request.set_files_checksum(2);
  EXPECT_FALSE(plan_restore_completion(catalog_, request).ok());
}

TEST_F(ShardResetTest, ALoadBeforeALossDoesNotServeIt) {
  commit_plan(plan_step(1, true));
  CatalogChange change;
  messages::LostRanges& lost =
      *edit_collection(get_collection(), change).mutable_record()->add_lost_ranges();
  lost.set_successor_set_id(set_id);
  lost.set_reset_time(300);
  lost.add_intervals()->set_max("m");
  commit_plan(change);
  messages::FinishRestoreRequest request;
  *request.mutable_load() = make_load(2);
  request.mutable_load()->set_reset_time(300);
  request.set_backup_time(150);
  request.set_is_start(true);
  request.set_files_checksum(1);
  commit_plan(plan_restore_completion(catalog_, request));
  EXPECT_EQ(get_loss(2).intervals_size(), 1);
  commit_plan(plan_step(2, true));
  EXPECT_EQ(get_loss(1).intervals_size(), 0);
}

TEST_F(ShardResetTest, NoLoadBeginsAfterAnotherHasCompleted) {
  commit_plan(plan_step(1, true));
  commit_plan(plan_step(1, false));
  EXPECT_FALSE(plan_step(2, true).ok());
}

}  // namespace
}  // namespace waybill::config
