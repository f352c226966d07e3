#include "runtime/pacer.h"

#include <gtest/gtest.h>

#include <vector>

#include "runtime/buffered_stream.h"
#include "runtime/real/real_runtime.h"

namespace waybill {
namespace {

constexpr Duration period = 3ms;

class PacerTest : public ::testing::Test {
 protected:
  PacerTest() { pacer_.set_max_period(period); }

  // The clients send a request every `interval` in rotation, and get each reply at once.
  void run_clients(std::size_t client_count, Duration interval, Duration duration = 1s) {
    clients_.resize(client_count);
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += interval) {
      Pacer::ClientHistory& client = clients_[next_client_++ % client_count];
      pacer_.record_client_request(client, now_);
      client.reply_time = now_;
      if (has_bulk_work_) pacer_.record_bulk_turn(now_);
      if (now_ >= pacer_.get_window_end()) pacer_.evaluate_window(now_);
    }
  }
  void run_open_loop(Duration duration = 1s) { run_clients(100, 250us, duration); }

  Pacer pacer_;
  MonotonicTime now_{1h};
  bool has_bulk_work_ = false;
  std::vector<Pacer::ClientHistory> clients_;
  std::size_t next_client_ = 0;
};

TEST_F(PacerTest, PacesAnOpenLoopUntilItsRateFalls) {
  run_open_loop();
  EXPECT_EQ(pacer_.get_allowed_delay(), period);
  EXPECT_EQ(pacer_.get_period(), period * 2 / 3);
  EXPECT_GT(pacer_.get_commit_interval(), 2 * period);
  EXPECT_TRUE(pacer_.should_poll_replies());
  run_clients(100, 2ms, 300ms);
  EXPECT_FALSE(pacer_.is_paced());
  EXPECT_FALSE(pacer_.should_poll_replies());
  EXPECT_EQ(pacer_.get_commit_interval(), Duration());
}

TEST_F(PacerTest, RouterTicksUpToThreeTimesAsOftenAtAHigherRate) {
  run_clients(1000, 100us);
  EXPECT_EQ(pacer_.get_allowed_delay(), 1600us);
  run_clients(1000, 25us);
  EXPECT_EQ(pacer_.get_allowed_delay(), 1ms);
}

TEST_F(PacerTest, MemberTicksAsOftenAsItsRoutersAllow) {
  for (int window = 0; window < 10; ++window) {
    for (int request = 0; request < 1000; ++request) pacer_.record_request(1ms);
    pacer_.evaluate_window(now_ += 100ms);
  }
  EXPECT_TRUE(pacer_.is_paced());
  EXPECT_EQ(pacer_.get_period(), 1ms);
  EXPECT_FALSE(pacer_.should_poll_replies());
  EXPECT_EQ(pacer_.get_allowed_delay(), Duration());
}

TEST_F(PacerTest, MemberAboveItsDesignLoadTicksUpToTwiceAsOften) {
  pacer_.evaluate_window(now_);
  for (const auto& [rate, expected] :
       {std::pair(12'500, 3000us), {20'000, 2000us}, {75'000, 1500us}}) {
    for (int request = 0; request < rate / 10; ++request) pacer_.record_request(3ms);
    pacer_.evaluate_window(now_ += 100ms);
    EXPECT_EQ(pacer_.get_period(), expected) << rate;
  }
}

TEST_F(PacerTest, AWaitForTheDiskShortensTheTicksButNotTheCommitInterval) {
  const auto run_windows = [&](int wait_count, Duration wait) {
    for (int window = 0; window < 10; ++window) {
      for (int request = 0; request < 1000; ++request) pacer_.record_request(2ms);
      for (int read = 0; read < wait_count; ++read) pacer_.record_disk_wait(wait);
      pacer_.evaluate_window(now_ += 100ms);
    }
    return std::pair(pacer_.get_period(), pacer_.get_commit_interval());
  };
  using Durations = std::pair<Duration, Duration>;
  EXPECT_EQ(run_windows(200, 1ms), Durations(2ms, 7ms));
  EXPECT_EQ(run_windows(200, 2ms), Durations(1ms, 7ms));
  EXPECT_EQ(run_windows(200, 50ms), Durations(1ms, 10500us));
  EXPECT_EQ(run_windows(5, 50ms), Durations(2ms, 7ms));
}

TEST_F(PacerTest, DoesNotPaceALoneClientThatPausesOften) {
  for (int burst = 0; burst < 100; ++burst, now_ += 5ms) {
    run_clients(1, 250us, 10ms);
    ASSERT_FALSE(pacer_.is_paced());
  }
}

TEST_F(PacerTest, StopsWhenAClosedLoopReplacesAnOpenOne) {
  run_open_loop();
  run_clients(12, period / 12, 600ms);
  EXPECT_FALSE(pacer_.is_paced());
}

TEST_F(PacerTest, DoesNotPaceAClosedLoopThatPausesOften) {
  run_clients(12, 100us);
  for (int burst = 0; burst < 20; ++burst, now_ += 5ms) {
    run_clients(12, 100us, 100ms);
    ASSERT_FALSE(pacer_.is_paced());
  }
}

TEST_F(PacerTest, IgnoresOneBusyWindowButNotTwo) {
  run_open_loop();
  pacer_.record_busy_reply();
  run_open_loop(150ms);
  EXPECT_TRUE(pacer_.is_paced());
  pacer_.record_busy_reply();
  run_open_loop(150ms);
  EXPECT_FALSE(pacer_.is_paced());
}

TEST_F(PacerTest, DoesNotPaceALoopWithBulkWork) {
  has_bulk_work_ = true;
  run_open_loop();
  EXPECT_TRUE(pacer_.is_busy());
  EXPECT_FALSE(pacer_.is_paced());
}

TEST_F(PacerTest, LongBurstOfBulkWorkDoesNotWaitForATick) {
  run_open_loop();
  for (int turn = 0; turn < 8; ++turn) pacer_.record_bulk_turn(now_);
  EXPECT_TRUE(pacer_.should_wait_for_tick(now_));
  pacer_.record_bulk_turn(now_);
  EXPECT_FALSE(pacer_.should_wait_for_tick(now_));
  EXPECT_TRUE(pacer_.should_wait_for_tick(now_ + period));
}

TEST_F(PacerTest, PeriodOfZeroDisablesPacing) {
  pacer_.set_max_period({});
  run_open_loop();
  EXPECT_FALSE(pacer_.is_paced());
}

Task<> exchange_bytes_between_ticks(Runtime& runtime) {
  Network& network = runtime.get_network();
  std::vector<std::unique_ptr<BufferedStream>> accepted;
  Condition connection_accepted(runtime);
  const auto listener = network.listen("127.0.0.1:0", Channel::internal, [&](auto stream) {
    accepted.push_back(std::make_unique<BufferedStream>(runtime, std::move(stream)));
    connection_accepted.notify_all();
  });
  const std::string address = fmt::format("127.0.0.1:{}", (*listener)->get_port());
  BufferedStream paced_sender(runtime, network.connect(address, Channel::internal));
  while (accepted.empty()) co_await connection_accepted.wait();
  BufferedStream urgent_sender(runtime, network.connect(address, Channel::internal));
  while (accepted.size() < 2) co_await connection_accepted.wait();
  accepted[0]->get_stream().allow_pacing();
  urgent_sender.write("a");
  EXPECT_TRUE((co_await accepted[1]->read_at_least(1)).ok());

  // The last window ends in the future, so that the loop stays paced.
  Pacer& pacer = runtime.get_pacer();
  pacer.set_max_period(1s);
  const MonotonicTime start_time = runtime.get_monotonic_time();
  for (int window = 1; window <= 10; ++window) {
    for (int request = 0; request < 100; ++request) pacer.record_request(1s);
    pacer.evaluate_window(start_time + window * 1s);
  }
  paced_sender.write("b");
  urgent_sender.write("c");
  EXPECT_TRUE((co_await accepted[1]->read_at_least(2)).ok());
  EXPECT_EQ(accepted[0]->get_input(), "");
  EXPECT_TRUE((co_await accepted[0]->read_at_least(1)).ok());
}

TEST(PacedLoopTest, ReadsUrgentInputAtOnceAndOtherInputAtTheNextTick) {
  RealRuntime runtime;
  runtime.run_task(exchange_bytes_between_ticks(runtime));
}

}  // namespace
}  // namespace waybill
