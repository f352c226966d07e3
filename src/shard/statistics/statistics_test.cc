#include "shard/shard_fixture.h"
#include "shard/state/storage_keys.h"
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

  std::uint64_t get_scanned_bytes(int shard) {
    return shards_[shard]->get_counter("waybill_statistics_scanned_bytes_total");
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
  EXPECT_EQ(get_statistics(0).document_count(), 800);
  EXPECT_LE(get_scanned_bytes(0), 2 * options_.max_segment_bytes);
}

TEST_F(StatisticsTest, CountIsExactAfterMoreRemovalsThanTheJournalHolds) {
  constexpr std::int32_t document_count = 9000;
  options_ = {};
  options_.statistics_checkpoint_interval = 1h;
  restart_shard(0);
  insert_documents(document_count);
  world_.run_for(5s);
  for (std::int32_t id = 64; id < document_count; ++id) remove_document(0, id);
  // The successor measures nothing again.
  options_.max_segment_bytes = 0;
  restart_shard(0);
  EXPECT_EQ(get_size(0).document_count(), 64);
  EXPECT_EQ(get_scanned_bytes(0), 0);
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
  EXPECT_EQ(get_size(0).document_count(), 700);
}

TEST_F(StatisticsTest, FailoversLeaveTheCountExact) {
  options_.max_segment_bytes = 4 * document_bytes_;
  options_.statistics_checkpoint_interval = 1h;
  restart_shard(0);
  insert_documents(800);
  world_.run_for(5s);
  // No removal then makes a checkpoint due.
  options_.min_segment_bytes = 1024 * document_bytes_;
  options_.max_segment_bytes = 0;
  for (std::int32_t id = 0; id < 12; ++id) {
    restart_shard(0);
    remove_document(0, id);
    if (id % 3 == 0) EXPECT_EQ(get_size(0).document_count(), 799 - id);
  }
  restart_shard(0);
  EXPECT_EQ(get_size(0).document_count(), 788);
  EXPECT_EQ(get_size(0).document_bytes(), 788 * document_bytes_);
  EXPECT_EQ(get_scanned_bytes(0), 0);
}

TEST_F(StatisticsTest, RenameKeepsTheCountWithoutAScan) {
  options_.max_segment_bytes = 4 * document_bytes_;
  restart_shard(0);
  insert_documents(800);
  world_.run_for(15s);
  const std::uint64_t scanned_bytes = get_scanned_bytes(0);
  messages::RenameIncarnationRequest rename;
  *rename.mutable_metadata() = metadata_;
  rename.mutable_metadata()->set_name("ravelo.renamed");
  rename.mutable_metadata()->set_key_version(7);
  ASSERT_TRUE(call_shard(0, methods::rename_incarnation, rename).ok());
  EXPECT_EQ(get_statistics(0).document_count(), 800);
  EXPECT_EQ(get_scanned_bytes(0), scanned_bytes);

  options_.max_segment_bytes = 0;
  restart_shard(0);
  EXPECT_EQ(get_statistics(0).document_count(), 800);
  EXPECT_EQ(get_scanned_bytes(0), 0);
}

TEST_F(StatisticsTest, CountWaitsForTheMeasurementOfAMovedRange) {
  insert_documents(800);
  move_range(0, {.min = make_id_key(100)});
  // A paced measurement would outlast the request.
  options_.scan_batch_bytes = 4 * document_bytes_;
  store_options_.maintenance_bytes_per_second = 8 * kibibyte;
  restart_shard(1);
  EXPECT_EQ(get_size(1).document_count(), 700);
  EXPECT_GE(get_scanned_bytes(1), 700 * document_bytes_);
  EXPECT_EQ(get_size(0).document_count(), 100);
}

TEST_F(StatisticsTest, NewPrimaryMeasuresEverySegmentAgainInTime) {
  insert_documents(40);
  world_.run_for(15s);
  const std::uint64_t scanned_bytes = 40 * document_bytes_;
  options_.max_segment_bytes = scanned_bytes / 4;
  restart_shard(0);
  world_.run_for(1min);
  EXPECT_LT(get_scanned_bytes(0), scanned_bytes);
  world_.run_for(1h);
  EXPECT_EQ(get_scanned_bytes(0), scanned_bytes);
}

class OldVersionStatisticsTest : public StatisticsTest {
 protected:
  OldVersionStatisticsTest() { options_.replication.initial_set.set_cluster_version(0); }
};

TEST_F(OldVersionStatisticsTest, CountIsMeasuredAgainInsteadOfJournaled) {
  insert_documents(40);
  world_.run_for(15s);
  remove_document(0, 0);
  EXPECT_EQ(shards_[0]->count_keys(std::string(segment_tag)), 1);
  options_.max_segment_bytes = 0;
  restart_shard(0);
  world_.run_for(15s);
  EXPECT_EQ(get_scanned_bytes(0), 0);
  EXPECT_EQ(get_size(0).document_count(), 39);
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
