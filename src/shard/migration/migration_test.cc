#include "shard/shard_fixture.h"

namespace waybill::shard {
namespace {

using messages::OperationProgress;

class MigrationTest : public ShardFixture {
 protected:
  const KeyInterval upper_half_{.min = make_id_key(5)};
};

TEST_F(MigrationTest, MovesDocumentsAndDeletesDonorsCopy) {
  insert_documents(10);
  move_range(0, upper_half_);
  EXPECT_EQ(*read_counter(0, 4), 0);
  EXPECT_EQ(*read_counter(1, 5), 0);
  world_.run_for(1s);
  EXPECT_EQ(shards_[0]->count_keys("d"), 5);
  EXPECT_EQ(shards_[1]->count_keys("d"), 5);
}

TEST_F(MigrationTest, DonorRefusesOldVersion) {
  move_range(0, upper_half_);
  --version_;
  EXPECT_EQ(read_counter(0, 7).error().code, ErrorCode::stale_routing);
  EXPECT_EQ(send_write(0, make_write(make_insert(7))).error().code, ErrorCode::stale_routing);
}

TEST_F(MigrationTest, FencePausesOnlyItsRangeAndOutlastsTimeAndRestart) {
  insert_documents(10);
  ASSERT_EQ(prepare_move(0, upper_half_), OperationProgress::STATE_SUCCEEDED);
  world_.run_for(1min);
  restart_shard(0);
  EXPECT_EQ(send_write(0, make_write(make_increment(4)))->count(), 1);
  EXPECT_EQ(send_write(0, make_write(make_increment(5))).error().code, ErrorCode::unavailable);
  EXPECT_EQ(read_counter(0, 5).error().code, ErrorCode::unavailable);
}

TEST_F(MigrationTest, PreparedRecipientServesNothing) {
  insert_documents(10);
  ASSERT_EQ(prepare_move(0, upper_half_), OperationProgress::STATE_SUCCEEDED);
  ++version_;
  EXPECT_EQ(read_counter(1, 5).error().code, ErrorCode::shard_behind);
}

TEST_F(MigrationTest, AbortLiftsFenceAndDeletesRecipientsCopy) {
  insert_documents(10);
  ASSERT_EQ(prepare_move(0, upper_half_), OperationProgress::STATE_SUCCEEDED);
  finish_move(false);
  EXPECT_EQ(send_write(0, make_write(make_increment(5)))->count(), 1);
  world_.run_for(1s);
  EXPECT_EQ(shards_[1]->count_keys("d"), 0);
}

TEST_F(MigrationTest, FinishedMigrationCannotBeJoined) {
  ++migration_id_;
  finish_move(false);
  --migration_id_;
  EXPECT_EQ(prepare_move(0, upper_half_), OperationProgress::STATE_FAILED);
  EXPECT_EQ(*read_counter(0, 7), -1);
}

TEST_F(MigrationTest, RangeMovesBackWithoutDeletedDocument) {
  insert_documents(10);
  move_range(0, upper_half_);
  messages::Statement removal;
  removal.set_kind(messages::STATEMENT_KIND_DELETE);
  removal.set_key(make_id_key(7));
  ASSERT_EQ(send_write(1, make_write(removal))->count(), 1);
  move_range(1, upper_half_);
  EXPECT_EQ(*read_counter(0, 7), -1);
  EXPECT_EQ(*read_counter(0, 8), 0);
}

}  // namespace
}  // namespace waybill::shard
