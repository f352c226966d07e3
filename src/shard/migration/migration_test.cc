#include "shard/shard_fixture.h"

namespace waybill::shard {
namespace {

using messages::OperationProgress;

class MigrationTest : public ShardFixture {
 protected:
  Task<> store_write_reply(int shard, messages::WriteRequest request,
                           std::optional<Result<messages::WriteReply>>& reply) {
    const rpc::Peer peer{get_name(shard), get_name(shard) + ":7000"};
    reply = co_await client_.call(messages::shard_methods::write_documents, peer, request,
                                  runtime_.get_deadline_after(30s));
  }

  // Saturates the shard's I/O budget, as a long maintenance scan does.
  Task<> acquire_scan_batches(int shard, int& batch_count) {
    for (;; ++batch_count) {
      co_await sleep_for(shards_.at(shard)->get_runtime(), 1ms);  // The read of the batch.
      co_await shards_.at(shard)->get_io_budget().acquire_bytes(storage::IoConsumer::scan,
                                                                options_.scan_batch_bytes);
    }
  }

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

// Each document has 1.5 KB that compress well, and an index entry.
class CompressedMoveTest : public MigrationTest {
 protected:
  static constexpr int document_count = 300;
  static constexpr std::size_t padding_bytes = 1500;

  void SetUp() override {
    options_.slice_bytes = 16 * kibibyte;
    MigrationTest::SetUp();
    routing::IndexDefinition& index = *metadata_.add_indexes();
    index.set_id(1);
    index.set_specification(document::make_document("{'key': {'n': 1}, 'name': 'n_1'}"));
    create_incarnation(2);
    const std::string fields = fmt::format("'n': 0, 'p': '{}'", std::string(padding_bytes, 'p'));
    for (std::int32_t id = 0; id < document_count; ++id)
      ASSERT_EQ(send_write(0, make_write(make_insert(id, fields)))->count(), 1);
  }

  Task<> write_after_first_run(std::optional<Result<messages::WriteReply>>& reply) {
    while (world_.get_probe_count("shard_compressed_run_logged") == 0)
      co_await sleep_for(runtime_, 100us);
    messages::WriteRequest request = make_write(make_increment(0));
    *request.mutable_header() = make_header();
    co_await store_write_reply(0, std::move(request), reply);
  }
};

TEST_F(CompressedMoveTest, LogsFewerBytesThanTheDocumentsAndSurvivesARestart) {
  move_range(0, {});
  EXPECT_LT(shards_[1]->get_counter("waybill_log_written_bytes_total"),
            document_count * padding_bytes);
  EXPECT_GT(world_.get_probe_count("shard_compressed_run_logged"), 1);
  ASSERT_EQ(send_write(1, make_write(make_increment(7)))->count(), 1);
  restart_shard(1);
  EXPECT_EQ(shards_[1]->count_keys("d"), document_count);
  EXPECT_EQ(shards_[1]->count_keys("i"), document_count);
  EXPECT_EQ(*read_counter(1, 7), 1);
  EXPECT_EQ(*read_counter(1, document_count - 1), 0);
}

TEST_F(CompressedMoveTest, AChangeDuringTheCopyReplacesTheCopiedIndexEntry) {
  std::optional<Result<messages::WriteReply>> reply;
  TaskGroup tasks(runtime_);
  tasks.spawn(write_after_first_run(reply));
  move_range(0, {});
  ASSERT_TRUE(reply && reply->ok());
  EXPECT_EQ(*read_counter(1, 0), 1);
  EXPECT_EQ(shards_[1]->count_keys("i"), document_count);
}

class MoveBeforeFinalizationTest : public CompressedMoveTest {
 protected:
  MoveBeforeFinalizationTest() { options_.replication.initial_set.clear_cluster_version(); }
};

TEST_F(MoveBeforeFinalizationTest, LogsOnlyWhatThePreviousReleaseCanApply) {
  move_range(0, {});
  EXPECT_EQ(world_.get_probe_count("shard_compressed_run_logged"), 0);
  EXPECT_EQ(shards_[1]->count_keys("d"), document_count);
  EXPECT_EQ(shards_[1]->count_keys("i"), document_count);
}

TEST_F(MigrationTest, CopyAdvancesByManyChunksForEachBatchOfConcurrentScan) {
  options_.migration_window_bytes = 32 * options_.migration_chunk_bytes;
  // The copy suspends after each chunk.
  options_.replication.max_pending_bytes = 1;
  for (int shard = 0; shard < 2; ++shard) restart_shard(shard);
  insert_documents(500);
  int batch_count = 0;
  TaskGroup tasks(shards_[1]->get_runtime());
  tasks.spawn(acquire_scan_batches(1, batch_count));
  ASSERT_EQ(prepare_move(0, upper_half_), OperationProgress::STATE_SUCCEEDED);
  const std::uint64_t chunk_count =
      shards_[1]->get_counter("waybill_migration_received_bytes_total") /
      options_.migration_chunk_bytes;
  EXPECT_GT(batch_count, 0);
  EXPECT_LT(batch_count, chunk_count / 4);
}

TEST_F(MigrationTest, DonorRefusesBacklogThatTakesTooLongBehindFence) {
  namespace methods = messages::shard_methods;
  messages::BeginTransferRequest begin;
  begin.set_migration_id(++migration_id_);
  begin.set_incarnation(metadata_.incarnation());
  *begin.mutable_interval() = encode_interval({});
  begin.set_key_version(metadata_.key_version());
  messages::FetchChunkRequest request;
  request.set_migration_id(migration_id_);
  request.set_transfer_id(call_shard(0, methods::begin_transfer, begin)->transfer_id());
  request.set_chunk_bytes(1);
  request.set_requires_fence(true);
  insert_documents(100);
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  Status status;
  while (status.ok()) {
    request.set_acknowledged_sequence(request.sequence());
    request.set_sequence(request.sequence() + 1);
    const auto chunk = call_shard(0, methods::fetch_chunk, request);
    if (!chunk.ok()) status = chunk.error();
    ASSERT_FALSE(chunk.ok() && chunk->is_final());
    world_.run_for(200ms);
  }
  EXPECT_EQ(status.error().code, ErrorCode::exceeded_memory_limit);
  EXPECT_GT(runtime_.get_monotonic_time() - start_time, options_.request_timeout / 2);
  finish_move(false);
  EXPECT_EQ(send_write(0, make_write(make_increment(0)))->modified_count(), 1);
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

TEST_F(MigrationTest, FenceHoldsRequestsWithoutKeysThatTheMoveCanOutdate) {
  namespace methods = messages::shard_methods;
  messages::GetRequest metadata_request;
  messages::CollectionSizeRequest size_request;
  *metadata_request.mutable_header() = *size_request.mutable_header() = make_header();
  insert_documents(10);
  ASSERT_EQ(prepare_move(0, upper_half_), OperationProgress::STATE_SUCCEEDED);
  EXPECT_TRUE(call_shard(0, methods::get_documents, metadata_request).ok());
  EXPECT_FALSE(call_shard(0, methods::get_collection_size, size_request).ok());
  finish_move(false);
  EXPECT_EQ(call_shard(0, methods::get_collection_size, size_request)->document_count(), 10);

  ASSERT_EQ(prepare_move(0, {}), OperationProgress::STATE_SUCCEEDED);
  EXPECT_FALSE(call_shard(0, methods::get_documents, metadata_request).ok());
  finish_move(false);
  EXPECT_TRUE(call_shard(0, methods::get_documents, metadata_request).ok());
}

TEST_F(MigrationTest, PreparedRecipientServesNothing) {
  insert_documents(10);
  ASSERT_EQ(prepare_move(0, upper_half_), OperationProgress::STATE_SUCCEEDED);
  ++version_;
  EXPECT_EQ(read_counter(1, 5).error().code, ErrorCode::shard_behind);
}

TEST_F(MigrationTest, CommitReleasesQueuedWritesBeforeItIsApplied) {
  insert_documents(10);
  ASSERT_EQ(prepare_move(0, upper_half_), OperationProgress::STATE_SUCCEEDED);
  TaskGroup tasks(runtime_);
  std::array<std::optional<Result<messages::WriteReply>>, 2> replies;
  for (int shard = 0; shard < 2; ++shard) {
    messages::WriteRequest request = make_write(make_increment(5));
    *request.mutable_header() = make_header();
    request.mutable_header()->set_shard_version(version_ + shard);
    tasks.spawn(store_write_reply(shard, std::move(request), replies.at(shard)));
  }
  world_.run_for(10ms);
  ASSERT_FALSE(replies[0] || replies[1]);

  finish_move(true);
  world_.run_for(10ms);
  EXPECT_EQ(world_.get_probe_count("shard_move_anticipated"), 2);
  EXPECT_EQ(replies[0].value().error().code, ErrorCode::stale_routing);
  EXPECT_TRUE(replies[1].value().ok());
  restart_shard(1);
  EXPECT_EQ(*read_counter(1, 5), 1);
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

TEST_F(MigrationTest, CarriesOnlyTheMarksOfSessionsThatWroteInTheRange) {
  const auto insert_in_session = [&](const std::string& session, std::int32_t id) {
    messages::WriteRequest request = make_write(make_insert(id));
    request.mutable_identity()->set_session(session);
    EXPECT_EQ(send_write(0, request)->count(), 1);
    return request;
  };
  insert_in_session("outside", 1);
  const messages::WriteRequest superseded = insert_in_session("both", 7);
  insert_in_session("both", 2);
  move_range(0, upper_half_);
  EXPECT_EQ(shards_[1]->count_keys("m"), 1);
  EXPECT_EQ(send_write(1, superseded).error().code, ErrorCode::transaction_too_old);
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
