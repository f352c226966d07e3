#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/write_history.h"

namespace waybill::bench {
namespace {

using document::DocumentView;
using testing::HasSubstr;

constexpr std::uint64_t number = 7;

class ChecksTest : public testing::Test {
 protected:
  ChecksTest() { history.set_presence(number, Presence::present); }

  // Returns the state after the server applied the scans with `sequences`.
  ScanState apply_scans(const std::vector<std::int32_t>& sequences) const {
    ScanState state = codec.make_initial_state();
    for (const std::int32_t sequence : sequences) {
      ++state.count;
      state.checksum += codec.get_scan_token(number, sequence);
      state.events.erase(state.events.begin());
      state.events.push_back(sequence);
    }
    return state;
  }
  std::string encode_shipment(const ScanState& state) const {
    std::string bytes;
    codec.append_shipment(bytes, number, state);
    return bytes;
  }
  Result<ScanState> check_bytes(const std::string& bytes) {
    return codec.check_shipment(DocumentView(bytes), number, scratch);
  }
  void acknowledge_scan() {
    const Expectation expectation = history.get_expectation(number);
    history.record_acknowledged_scan(expectation,
                                     codec.get_scan_token(number, history.begin_scan(number)));
  }
  Status check_read(const ScanState& state) {
    return history.check_found(history.get_expectation(number), state);
  }

  Options options;
  ShipmentCodec codec{options};
  WriteHistory history{10};
  std::string scratch;
};

TEST_F(ChecksTest, ShipmentsHaveTheRequestedSize) {
  for (const std::size_t byte_count : {200, 1024, 1536, 2048, 50'000}) {
    options.document_bytes = byte_count;
    const ShipmentCodec sized_codec(options);
    std::string bytes;
    sized_codec.append_shipment(bytes, number, sized_codec.make_initial_state());
    // The names of the services differ in length by one.
    EXPECT_NEAR(bytes.size(), byte_count, 1);
  }
}

TEST_F(ChecksTest, AShipmentMayBeMissingOnlyOnceItHasExpired) {
  bool has_expired = false;
  WriteHistory expiring(10, [&](std::uint64_t /*index*/) { return has_expired; });
  expiring.set_presence(number, Presence::present);
  const Expectation expectation = expiring.get_expectation(number);
  EXPECT_FALSE(expiring.check_not_found(expectation).ok());
  has_expired = true;
  EXPECT_TRUE(expiring.check_not_found(expectation).ok());
}

TEST_F(ChecksTest, KeysDecodeToTheirNumber) {
  const std::string bytes = encode_shipment(apply_scans({}));
  const auto position = ShipmentCodec::parse_key(DocumentView(bytes).get("_id"));
  EXPECT_EQ(codec.get_number(position.value_or(0)), number);
}

TEST_F(ChecksTest, AcceptsScansAppliedInAnyOrder) {
  const Result<ScanState> state = check_bytes(encode_shipment(apply_scans({2, 0, 1})));
  ASSERT_TRUE(state.ok()) << state.error().message;
  EXPECT_EQ(state->count, 3);
}

TEST_F(ChecksTest, RejectsAChangedByte) {
  std::string bytes = encode_shipment(apply_scans({}));
  bytes[bytes.find("notes") + 40] ^= 1;
  EXPECT_THAT(check_bytes(bytes).error().message, HasSubstr("field notes"));
}

TEST_F(ChecksTest, RejectsARepeatedEvent) {
  EXPECT_THAT(check_bytes(encode_shipment(apply_scans({0, 1, 0}))).error().message,
              HasSubstr("repeated"));
}

TEST_F(ChecksTest, RejectsAReadThatMissesAnAcknowledgedScan) {
  acknowledge_scan();
  EXPECT_THAT(check_read(apply_scans({})).error().message, HasSubstr("stale read"));
  EXPECT_TRUE(check_read(apply_scans({0})).ok());
}

TEST_F(ChecksTest, RejectsAReadOlderThanAnEarlierRead) {
  history.begin_scan(number);
  EXPECT_TRUE(check_read(apply_scans({})).ok());
  EXPECT_TRUE(check_read(apply_scans({0})).ok());
  EXPECT_FALSE(check_read(apply_scans({})).ok());
}

TEST_F(ChecksTest, RejectsAScanThatWasNeverSent) {
  EXPECT_THAT(check_read(apply_scans({0})).error().message, HasSubstr("doubled or foreign"));
}

TEST_F(ChecksTest, AcceptsAMissingShipmentOnlyWithAConcurrentDelete) {
  const Expectation expectation = history.get_expectation(number);
  EXPECT_FALSE(history.check_not_found(expectation).ok());
  history.set_presence(number, Presence::deleting);
  EXPECT_TRUE(history.check_not_found(expectation).ok());
  history.set_presence(number, Presence::deleted);
  EXPECT_FALSE(check_read(apply_scans({})).ok());
}

TEST_F(ChecksTest, FinalCheckDetectsALostScanHiddenByADoubledOne) {
  for (int scan = 0; scan < 3; ++scan) acknowledge_scan();
  EXPECT_TRUE(history.check_final_state(number, apply_scans({0, 1, 2})).ok());
  EXPECT_FALSE(history.check_final_state(number, apply_scans({0, 0, 2})).ok());
}

TEST_F(ChecksTest, FinalCheckAllowsAnUnknownScanAtMostOnce) {
  acknowledge_scan();
  history.record_unknown_scan(number, codec.get_scan_token(number, history.begin_scan(number)));
  EXPECT_TRUE(history.check_final_state(number, apply_scans({0})).ok());
  EXPECT_TRUE(history.check_final_state(number, apply_scans({0, 1})).ok());
  EXPECT_FALSE(history.check_final_state(number, apply_scans({1})).ok());
  EXPECT_FALSE(history.check_final_state(number, apply_scans({0, 1, 1})).ok());
}

}  // namespace
}  // namespace waybill::bench
