#include <gtest/gtest.h>

#include "replication/shipping/fragment_compression.h"
#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

constexpr std::uint64_t link_bytes_per_second = 500'000;

class StreamTest : public ::testing::Test {
 protected:
  explicit StreamTest(Options options = {.compression_round_trip = Duration::max()})
      : set_(std::move(options)) {
    set_.write_commands(1);
    primary_ = set_.wait_until_converged();
    follower_ = set_.list_others(primary_).front();
    set_.kill_member(set_.list_others(primary_).back());
    get_shaper().set_bandwidth(primary_, follower_, link_bytes_per_second);
  }

  simulated_runtime::LinkShaper& get_shaper() {
    return set_.get_world().get_fabric().get_link_shaper();
  }
  std::uint64_t get_sent_bytes() { return get_shaper().get_sent_bytes(primary_, follower_); }
  // Appends the entries at once, and returns the bytes that the primary sent to commit them.
  std::uint64_t measure_commit(int entry_count, std::size_t entry_bytes) {
    const std::uint64_t initial_bytes = get_sent_bytes();
    Replica& replica = set_.get_replica(primary_);
    LogPosition position;
    for (int index = 0; index < entry_count; ++index) {
      position = *replica.append_entry(std::string(entry_bytes, 'x'));
    }
    EXPECT_TRUE(set_.get_member(primary_)
                    .get_runtime()
                    .run_task(replica.wait_for_commit(position, no_deadline))
                    .ok());
    EXPECT_TRUE(set_.check_commands().ok());
    return get_sent_bytes() - initial_bytes;
  }

  TestSet set_;
  std::string primary_;
  std::string follower_;
};

class CompressedStreamTest : public StreamTest {
 protected:
  CompressedStreamTest() : StreamTest(Options()) {}
};

// A window leaves uncompressed at the start, and whenever the compressed ones have emptied the
// link.
TEST_F(CompressedStreamTest, BacklogOnASlowLinkIsCompressed) {
  EXPECT_LT(measure_commit(10'000, 1000), 3'000'000);
  EXPECT_LT(measure_commit(1, 10'000'000), 5'000'000);
}

TEST_F(CompressedStreamTest, SlowDiskCausesNoCompression) {
  get_shaper().set_bandwidth(primary_, follower_, 1000 * link_bytes_per_second);
  set_.get_world().get_host(follower_).job_latency = {100ms, 101ms};
  EXPECT_GT(measure_commit(10'000, 1000), 10'000'000);
}

TEST(FragmentCompressionTest, RefusesTruncatedAndOversizedFrames) {
  const std::string records(1000, 'x');
  const std::string frame = *FragmentCompressor().compress_records(records);
  FragmentDecompressor decompressor;
  EXPECT_EQ(decompressor.decompress_records(frame), records);
  EXPECT_FALSE(decompressor.decompress_records(frame.substr(0, frame.size() - 1)));
  EXPECT_FALSE(decompressor.decompress_records(records));

  const std::string large_records(mebibyte, 'x');
  std::string large_frame(kibibyte, '\0');
  large_frame.resize(ZSTD_compress(large_frame.data(), large_frame.size(), large_records.data(),
                                   large_records.size(), 1));
  EXPECT_FALSE(decompressor.decompress_records(large_frame));
}

TEST_F(StreamTest, BacklogOnASlowLinkIsSentOnce) {
  EXPECT_LT(measure_commit(4000, 1000), 4'400'000);
}

TEST_F(StreamTest, EntryThatOutlastsEveryTimeoutIsSentOnce) {
  EXPECT_LT(measure_commit(1, 4'000'000), 4'200'000);
}

TEST_F(StreamTest, NewSessionContinuesALargeEntryAfterItsLastReceivedByte) {
  const std::uint64_t lost_offset = get_sent_bytes() + 7'000'000;
  bool is_lost = false;
  set_.get_world().get_fabric().set_interceptor([&](simulated_runtime::Segment& segment) {
    if (segment.bytes.size() > kibibyte && get_sent_bytes() > lost_offset &&
        !std::exchange(is_lost, true)) {
      segment.bytes.clear();
    }
  });
  const Options options;
  EXPECT_LT(measure_commit(1, 10'000'000),
            10'400'000 + options.pull_window * options.fragment_bytes);
  EXPECT_TRUE(is_lost);
}

}  // namespace
}  // namespace waybill::replication::testing
