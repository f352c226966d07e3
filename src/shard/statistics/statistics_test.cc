#include "shard/shard_fixture.h"
#include "shard/statistics/load_sample.h"

namespace waybill::shard {
namespace {

namespace methods = messages::shard_methods;

class StatisticsTest : public ShardFixture {
 protected:
  messages::CollectionStatistics get_statistics(int shard) {
    return call_shard(shard, methods::get_statistics, messages::StatisticsRequest())
        ->collections(0);
  }

  messages::CollectionSizeReply get_size(int shard) {
    messages::CollectionSizeRequest request;
    *request.mutable_header() = make_header();
    return call_shard(shard, methods::get_collection_size, request).value();
  }

  void remove_document(int shard, std::int32_t id) {
    messages::Statement removal = make_insert(id);
    removal.set_kind(messages::STATEMENT_KIND_DELETE);
    removal.clear_document();
    ASSERT_EQ(send_write(shard, make_write(removal))->count(), 1);
  }

  const std::uint64_t document_bytes_ = make_insert(0).document().size();
};

TEST_F(StatisticsTest, SizesAreExactAfterWritesMigrationAndRestart) {
  ASSERT_EQ(get_statistics(0).document_count(), 0);
  insert_documents(40);
  world_.run_for(3s);
  EXPECT_EQ(get_statistics(0).document_bytes(), 40 * document_bytes_);
  EXPECT_GT(get_statistics(0).segments_size(), 4);

  move_range(0, {.min = make_id_key(25)});
  EXPECT_EQ(get_statistics(0).document_count(), 25);
  EXPECT_EQ(get_statistics(1).document_count(), 15);

  world_.run_for(15s);
  ASSERT_TRUE(send_write(0, make_write(make_insert(-1))).ok());
  restart_shard(0);
  world_.run_for(3s);
  EXPECT_EQ(get_statistics(0).document_count(), 26);
}

TEST_F(StatisticsTest, NewPrimaryMeasuresOnlyItsBudgetOfLargeCollection) {
  options_.max_segment_bytes = 40 * document_bytes_;
  options_.statistics_checkpoint_interval = 1h;
  restart_shard(0);
  insert_documents(800);
  world_.run_for(5s);
  restart_shard(0);
  world_.run_for(10min);
  EXPECT_NEAR(get_statistics(0).document_count(), 800, 2);
  EXPECT_LE(shards_[0]->get_counter("waybill_statistics_scanned_bytes_total"),
            2 * options_.max_segment_bytes);
}

TEST_F(StatisticsTest, CheckpointBoundsTheRemovalsOfSmallDocuments) {
  constexpr std::int32_t small_count = 9000;
  constexpr std::int32_t large_count = 64;
  options_ = {};
  options_.min_segment_bytes = options_.max_segment_bytes = 8 * mebibyte;
  options_.statistics_checkpoint_interval = 1h;
  restart_shard(0);
  insert_documents(small_count);
  const std::string fields = fmt::format("'scan': '{}'", std::string(256 * kibibyte, 'x'));
  for (std::int32_t id = 0; id < large_count; ++id)
    ASSERT_TRUE(send_write(0, make_write(make_insert(small_count + id, fields))).ok());
  world_.run_for(5s);
  ASSERT_EQ(get_statistics(0).document_count(), small_count + large_count);

  for (std::int32_t id = 0; id < small_count; ++id) remove_document(0, id);
  world_.run_for(1s);
  // The successor measures nothing again.
  options_.max_segment_bytes = 0;
  restart_shard(0);
  EXPECT_LE(get_statistics(0).document_count(), large_count + 8192);
}

TEST_F(StatisticsTest, CheckpointForgetsARangeBeforeItReturns) {
  options_.max_segment_bytes = 40 * document_bytes_;
  options_.statistics_checkpoint_interval = 1h;
  restart_shard(0);
  insert_documents(800);
  world_.run_for(5s);
  move_range(0, {.max = make_id_key(100)});
  for (std::int32_t id = 0; id < 100; ++id) remove_document(1, id);
  world_.run_for(5s);
  move_range(1, {.max = make_id_key(100)});
  restart_shard(0);
  world_.run_for(5s);
  EXPECT_NEAR(get_size(0).document_count(), 700, 2);
}

TEST_F(StatisticsTest, EachFailoverAddsToThePossibleExcess) {
  options_.max_segment_bytes = 4 * document_bytes_;
  options_.statistics_checkpoint_interval = 1h;
  restart_shard(0);
  insert_documents(800);
  world_.run_for(5s);
  constexpr std::int32_t failover_count = 12;
  for (std::int32_t id = 0; id < failover_count; ++id) {
    remove_document(0, id);
    restart_shard(0);
    world_.run_for(1s);
  }
  EXPECT_GE(get_size(0).max_excess_count(), failover_count * 8192);
}

TEST_F(StatisticsTest, NewPrimaryReportsThatItsLoadIsUnknown) {
  const auto is_load_incomplete = [this] {
    return call_shard(0, methods::get_statistics, messages::StatisticsRequest())
        ->is_load_incomplete();
  };
  world_.run_for(5s);
  EXPECT_FALSE(is_load_incomplete());
  restart_shard(0);
  EXPECT_TRUE(is_load_incomplete());
}

TEST_F(StatisticsTest, SplitKeysDivideIntervalEvenly) {
  insert_documents(10);
  messages::SplitKeysRequest request;
  request.set_incarnation(1);
  *request.mutable_interval() = encode_interval({});
  request.set_piece_bytes(4 * document_bytes_);
  request.set_max_key_count(10);
  const messages::SplitKeysReply reply = call_shard(0, methods::find_split_keys, request).value();
  ASSERT_EQ(reply.keys_size(), 2);
  EXPECT_EQ(reply.keys(0), make_id_key(4));
  EXPECT_EQ(reply.keys(1), make_id_key(8));
  EXPECT_EQ(reply.piece_bytes(2), 2 * document_bytes_);
}

TEST(LoadSampleTest, SamplesUniformlyWithinCapacity) {
  LoadSample sample;
  for (int index = 0; index < 4096; ++index)
    sample.add_operation(index < 1024 ? "early" : "late", 64);
  EXPECT_EQ(sample.get_operation_count(), 4096);
  EXPECT_EQ(sample.get_keys().size(), 64);
  EXPECT_EQ(std::ranges::count(sample.get_keys(), "early"), 16);
}

}  // namespace
}  // namespace waybill::shard
