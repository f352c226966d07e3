#include "config/shard_reset.h"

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

  Plan plan_step(std::uint32_t load_number, bool is_start) const {
    messages::FinishRestoreRequest request;
    *request.mutable_load() = make_load(load_number);
    request.set_backup_time(150);
    request.set_is_start(is_start);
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

TEST_F(ShardResetTest, NoLoadBeginsAfterAnotherHasCompleted) {
  commit_plan(plan_step(1, true));
  commit_plan(plan_step(1, false));
  EXPECT_FALSE(plan_step(2, true).ok());
}

}  // namespace
}  // namespace waybill::config
