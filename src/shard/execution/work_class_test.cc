#include "shard/shard_fixture.h"

namespace waybill::shard {
namespace {

// Every step of shard 0 takes two quanta, as if it had been preempted.
class PreemptedShardTest : public ShardFixture {
 protected:
  void SetUp() override {
    ShardFixture::SetUp();
    insert_documents(2);
    shards_[0]->get_runtime().get_host().cpu_costs.per_resumption = 2 * Scheduler::get_quantum();
    take_demotion_count();
  }

  std::uint64_t take_demotion_count() {
    return shards_[0]->get_runtime().get_scheduler().take_statistics().demoted_request_count;
  }
};

TEST_F(PreemptedShardTest, ReadOfOneKeyRemainsPointWork) {
  ASSERT_EQ(*read_counter(0, 0), 0);
  EXPECT_EQ(take_demotion_count(), 0);
}

TEST_F(PreemptedShardTest, WriteOfOneKeyRemainsPointWork) {
  ASSERT_EQ(send_write(0, make_write(make_increment(0)))->count(), 1);
  EXPECT_EQ(take_demotion_count(), 0);
}

TEST_F(PreemptedShardTest, WriteOfTwoKeysBecomesBulkWork) {
  messages::WriteRequest request = make_write(make_increment(0));
  messages::Statement& second = *request.add_statements() = make_increment(1);
  second.set_index(1);
  ASSERT_EQ(send_write(0, request)->count(), 1);
  EXPECT_EQ(take_demotion_count(), 1);
}

}  // namespace
}  // namespace waybill::shard
