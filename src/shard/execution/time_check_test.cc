#include "shard/shard_fixture.h"

namespace waybill::shard {
namespace {

using messages::RequestHeader;

class TimeCheckTest : public ShardFixture {
 protected:
  void SetUp() override {
    ShardFixture::SetUp();
    insert_documents(1);
  }

  static messages::Statement make_stamp() {
    messages::Statement statement = make_increment(0);
    statement.set_document(document::make_document("{'$currentDate': {'time': true}}"));
    return statement;
  }

  static messages::Statement make_deletion_by_time() {
    messages::Statement statement;
    statement.set_kind(messages::STATEMENT_KIND_DELETE);
    statement.set_key(make_id_key(0));
    statement.set_filter(document::make_document("{'$expr': {'$lt': ['$time', '$$NOW']}}"));
    return statement;
  }

  // Returns the error code, or nullopt. The fixture has no clock monitor.
  std::optional<ErrorCode> send_from_router(const messages::Statement& statement,
                                            Duration router_lead, RequestHeader::ClockState state) {
    messages::WriteRequest request = make_write(statement);
    RequestHeader& header = *request.mutable_header() = make_header();
    const WallTime router_time = shards_[0]->get_runtime().get_wall_time() + router_lead;
    header.set_router_time_ms(to_milliseconds(router_time.time_since_epoch()));
    header.set_router_clock(state);
    const auto reply = call_shard(0, messages::shard_methods::write_documents, request);
    return reply.ok() ? std::nullopt : std::optional(reply.error().code);
  }
};

TEST_F(TimeCheckTest, MemberWhoseClocksHadStoppedStampsNothingButWrites) {
  EXPECT_EQ(send_from_router(make_stamp(), 1min, RequestHeader::CLOCK_VERIFIED),
            ErrorCode::clock_unconfirmed);
  EXPECT_EQ(send_from_router(make_increment(0), 1min, RequestHeader::CLOCK_CONFIRMED),
            std::nullopt);
  EXPECT_EQ(send_from_router(make_stamp(), 0s, RequestHeader::CLOCK_CONFIRMED), std::nullopt);
}

TEST_F(TimeCheckTest, FilterUsesADifferentTimeOnlyIfTheRouterHasVerifiedIt) {
  EXPECT_EQ(send_from_router(make_deletion_by_time(), 1min, RequestHeader::CLOCK_CONFIRMED),
            ErrorCode::clock_unconfirmed);
  EXPECT_EQ(read_counter(0, 0).value(), 0);
  EXPECT_EQ(send_from_router(make_deletion_by_time(), 1min, RequestHeader::CLOCK_VERIFIED),
            std::nullopt);
  EXPECT_EQ(read_counter(0, 0).value(), -1);
}

TEST_F(TimeCheckTest, VerifiedTimeOfTheRouterYieldsToThatOfTheShard) {
  AgreedClock& clock = shards_[0]->get_runtime().get_agreed_clock();
  const AgreedClock::Offset offset = AgreedClock::get_offset(
      shards_[0]->get_runtime().get_wall_time(), shards_[0]->get_runtime().get_monotonic_time());
  clock.set_request_listener([&] {
    clock.begin_round(MonotonicTime());
    clock.record_round({offset, offset});
  });
  EXPECT_EQ(send_from_router(make_deletion_by_time(), -1h, RequestHeader::CLOCK_VERIFIED),
            ErrorCode::clock_unconfirmed);
  EXPECT_EQ(send_from_router(make_stamp(), -1h, RequestHeader::CLOCK_VERIFIED), std::nullopt);
  // As a request that was delayed.
  EXPECT_EQ(send_from_router(make_deletion_by_time(), -5s, RequestHeader::CLOCK_VERIFIED),
            std::nullopt);
}

TEST_F(TimeCheckTest, TwoUnconfirmedClocksMayBeOneHosts) {
  shards_[0]->get_runtime().get_agreed_clock().require_agreement();
  EXPECT_EQ(send_from_router(make_stamp(), 0s, RequestHeader::CLOCK_UNCONFIRMED),
            ErrorCode::clock_unconfirmed);
  EXPECT_EQ(send_from_router(make_stamp(), 0s, RequestHeader::CLOCK_CONFIRMED), std::nullopt);
}

}  // namespace
}  // namespace waybill::shard
