#include "messages/shard_record.h"
#include "shard/sessions/session_records.h"
#include "shard/shard_fixture.h"

namespace waybill::shard {
namespace {

namespace methods = messages::shard_methods;

class SessionsTest : public ShardFixture {
 protected:
  static messages::Statement make_multi_increment() {
    messages::Statement statement = make_increment(0);
    statement.clear_key();
    statement.set_is_multi(true);
    statement.add_intervals();
    return statement;
  }

  // Sends batches until `interval` is done, and returns the sum of their counts.
  std::uint64_t send_multi_write(int shard, messages::WriteRequest request, KeyInterval interval) {
    std::uint64_t count = 0;
    do {
      *request.mutable_statements(0)->mutable_intervals(0) = encode_interval(interval);
      const messages::StatementResult result = send_write(shard, request).value();
      count += result.count();
      interval.min = result.resume_key();
    } while (!interval.min.empty());
    return count;
  }

  messages::LocateReply locate_document(std::uint64_t attempt) {
    messages::LocateRequest request;
    *request.mutable_header() = make_header();
    request.mutable_identity()->set_session("session");
    request.mutable_identity()->set_transaction_number(transaction_number_);
    request.set_attempt(attempt);
    *request.add_intervals() = encode_interval({});
    return call_shard(0, methods::locate_document, request).value();
  }
};

TEST(HighWaterMarkTest, LoadsAnErrorMessageThatIsNotUtf8) {
  // transaction_number=1, first_result={error={message="%\xe5"}}, as commit b21c06d stored it.
  const Result<HighWaterMark> mark =
      parse_record<HighWaterMark>("\x08\x01\x22\x06\x2a\x04\x12\x02%\xe5");
  ASSERT_TRUE(mark.ok());
  EXPECT_EQ(mark->first_result().error().message(), "%\xe5");
}

TEST_F(SessionsTest, RepeatIsAnsweredAfterRestartAndMigration) {
  insert_documents(1);
  messages::Statement statement = make_increment(0);
  statement.set_index(3);
  statement.set_returned_document(messages::RETURNED_DOCUMENT_NEW);
  const messages::WriteRequest request = make_write(statement);
  const std::string first_answer = send_write(0, request)->document();
  restart_shard(0);
  EXPECT_EQ(send_write(0, request)->document(), first_answer);
  move_range(0, {});
  EXPECT_EQ(send_write(1, request)->document(), first_answer);
  EXPECT_EQ(*read_counter(1, 0), 1);
}

TEST_F(SessionsTest, RepeatOfWriteWithoutMatchSparesLaterDocument) {
  const messages::WriteRequest request = make_write(make_increment(0));
  ASSERT_EQ(send_write(0, request)->count(), 0);
  messages::WriteRequest insert = make_write(make_insert(0));
  insert.mutable_identity()->set_session("other");
  ASSERT_EQ(send_write(0, insert)->count(), 1);
  EXPECT_EQ(send_write(0, request)->count(), 0);
}

TEST_F(SessionsTest, RecipientRefusesSupersededNumber) {
  insert_documents(10);
  const messages::WriteRequest superseded = make_write(make_increment(7));
  ASSERT_TRUE(send_write(0, superseded).ok());
  ASSERT_TRUE(send_write(0, make_write(make_increment(0))).ok());
  move_range(0, {.min = make_id_key(5)});
  EXPECT_EQ(send_write(1, superseded).error().code, ErrorCode::transaction_too_old);
}

TEST_F(SessionsTest, SuccessorIncarnationRefusesNumberUsedBeforeDrop) {
  const messages::WriteRequest request = make_write(make_insert(0));
  ASSERT_TRUE(send_write(0, request).ok());
  messages::DropIncarnationRequest drop;
  drop.set_incarnation(1);
  ASSERT_TRUE(call_shard(0, methods::drop_incarnation, drop).ok());
  EXPECT_EQ(send_write(0, request).error().code, ErrorCode::stale_routing);
  EXPECT_EQ(shards_[0]->count_keys("d"), 0);

  messages::ReadMarksRequest read;
  read.set_incarnation(1);
  messages::InheritMarksRequest inherit;
  inherit.set_incarnation(2);
  *inherit.mutable_marks() = call_shard(0, methods::read_marks, read)->marks();
  ASSERT_TRUE(call_shard(0, methods::inherit_marks, inherit).ok());
  create_incarnation(2);
  move_range(0, {});
  EXPECT_EQ(send_write(1, request).error().code, ErrorCode::query_plan_killed);
  EXPECT_EQ(send_write(1, make_write(make_insert(0)))->count(), 1);
}

TEST_F(SessionsTest, RecordsExpireBeforeTheirMark) {
  options_.mark_retention = 1h;
  restart_shard(0);
  messages::Statement statement = make_insert(0);
  statement.set_index(5000);
  const messages::WriteRequest request = make_write(statement);
  ASSERT_EQ(send_write(0, request)->count(), 1);
  world_.run_for(29min);
  EXPECT_EQ(send_write(0, request)->count(), 1);
  world_.run_for(5min);
  EXPECT_EQ(send_write(0, request).error().code, ErrorCode::incomplete_transaction_history);
  EXPECT_EQ(shards_[0]->count_keys("r"), 0);
  world_.run_for(30min);
  EXPECT_EQ(shards_[0]->count_keys("m"), 0);
}

TEST_F(SessionsTest, MoveDoesNotAgeRecords) {
  // Shard 0 sweeps just after the write, and shard 1 just after the move.
  for (int shard = 0; shard < 2; ++shard) {
    restart_shard(shard);
    world_.run_for(shard == 0 ? 20s : 35s);
  }
  const messages::WriteRequest request = make_write(make_insert(0));
  const MonotonicTime write_time = runtime_.get_monotonic_time();
  ASSERT_EQ(send_write(0, request)->count(), 1);
  world_.run_for(15s);
  move_range(0, {});
  // A record that stays on its shard lasts this long. Several moves could otherwise use up the
  // margin.
  const Duration lifetime = options_.record_retention + options_.session_sweep_interval;
  world_.run_for(write_time + lifetime - 5s - runtime_.get_monotonic_time());
  const auto retry = send_write(1, request);
  ASSERT_TRUE(retry.ok()) << retry.error().to_string();
  EXPECT_EQ(retry->count(), 1);
}

TEST_F(SessionsTest, MultiWriteCountsEachDocumentOnceWhenHalfOfBatchMoves) {
  insert_documents(10);
  messages::WriteRequest request = make_write(make_multi_increment());
  *request.mutable_statements(0)->mutable_intervals(0) = encode_interval({});
  ASSERT_EQ(send_write(0, request)->count(), options_.slice_documents);

  const std::string middle = make_id_key(2);
  move_range(0, {.min = middle});
  EXPECT_EQ(
      send_multi_write(0, request, {.max = middle}) + send_multi_write(1, request, {.min = middle}),
      10);
  for (std::int32_t id = 0; id < 10; ++id) EXPECT_EQ(*read_counter(id < 2 ? 0 : 1, id), 1) << id;
}

TEST_F(SessionsTest, DuplicateMultiWriteSparesLaterDocument) {
  insert_documents(2);
  const messages::WriteRequest request = make_write(make_multi_increment());
  ASSERT_EQ(send_multi_write(0, request, {}), 2);
  messages::WriteRequest insert = make_write(make_insert(5));
  insert.mutable_identity()->set_session("other");
  ASSERT_TRUE(send_write(0, insert).ok());
  EXPECT_EQ(send_multi_write(0, request, {}), 2);
  EXPECT_EQ(*read_counter(0, 5), 0);
}

TEST_F(SessionsTest, HigherAttemptVoidsLowerAndLearnsRecordedResult) {
  insert_documents(2);
  messages::WriteRequest request = make_write(make_increment(0));
  EXPECT_EQ(locate_document(10).key(), make_id_key(0));
  EXPECT_EQ(locate_document(20).key(), make_id_key(0));
  EXPECT_EQ(locate_document(15).higher_attempt(), 20);
  request.mutable_statements(0)->set_attempt(10);
  EXPECT_TRUE(send_write(0, request)->is_attempt_void());
  request.mutable_statements(0)->set_attempt(20);
  EXPECT_EQ(send_write(0, request)->count(), 1);
  EXPECT_EQ(locate_document(30).recorded_result().count(), 1);
}

TEST_F(SessionsTest, LookUpWaitsOnlyForAFenceOnItsKeys) {
  insert_documents(1);
  const KeyInterval fenced_range{.min = make_id_key(5)};
  ASSERT_EQ(prepare_move(0, fenced_range), messages::OperationProgress::STATE_SUCCEEDED);
  const auto is_served = [&](const KeyInterval& interval, bool has_all_intervals) {
    messages::LocateRequest request;
    *request.mutable_header() = make_header();
    *request.mutable_identity() = make_write({}).identity();
    request.set_attempt(1);
    request.set_has_all_intervals(has_all_intervals);
    *request.add_intervals() = encode_interval(interval);
    return call_shard(0, methods::locate_document, request).ok();
  };
  EXPECT_TRUE(is_served({.max = fenced_range.min}, true));
  EXPECT_FALSE(is_served({.max = fenced_range.min}, false));
  EXPECT_FALSE(is_served({}, true));
}

TEST_F(SessionsTest, BatchIsAnsweredFromMarkAloneAfterItsHalvesAreJoined) {
  const KeyInterval upper_half{.min = make_id_key(5)};
  move_range(0, upper_half);
  messages::WriteRequest request = make_write({});
  const auto send_insert = [&](int shard, std::int32_t id) {
    *request.mutable_statements(0) = make_insert(id);
    request.mutable_statements(0)->set_index(id);
    return send_write(shard, request)->count();
  };
  for (std::int32_t id = 0; id < 10; ++id) ASSERT_EQ(send_insert(id / 5, id), 1);
  move_range(1, upper_half);
  for (std::int32_t id = 0; id < 10; ++id) EXPECT_EQ(send_insert(0, id), 1) << id;
  EXPECT_EQ(shards_[0]->count_keys("r"), 0);
}

TEST(MergeMarksTest, KeepsHigherNumberAndStricterState) {
  HighWaterMark active;
  active.set_transaction_number(5);
  active.mutable_first_result()->set_count(1);
  const HighWaterMark inherited = seal_mark(active, HighWaterMark::INHERITED);
  EXPECT_EQ(merge_marks(active, inherited).state(), HighWaterMark::INHERITED);
  EXPECT_EQ(merge_marks(inherited, active).state(), HighWaterMark::INHERITED);
  active.set_transaction_number(6);
  EXPECT_TRUE(merge_marks(inherited, active).has_first_result());
  EXPECT_TRUE(merge_marks(active, inherited).has_first_result());
}

}  // namespace
}  // namespace waybill::shard
