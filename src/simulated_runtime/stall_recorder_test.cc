#include "runtime/stall_recorder.h"

#include <gmock/gmock.h>

#include "simulated_runtime/simulated_runtime.h"

namespace waybill::simulated_runtime {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class StallRecorderTest : public testing::Test {
 protected:
  StallRecorderTest() {
    runtime.get_logger().configure(LogLevel::warning,
                                   [this](LogLevel, std::string_view, std::string_view message) {
                                     records.emplace_back(message);
                                   });
    world.run_for(90s);
  }

  double get_max_delay(const std::string& source, const std::string& window) {
    return runtime.get_metrics()
        .get_gauge("waybill_max_delay_seconds", "",
                   fmt::format(R"(source="{}",window="{}")", source, window))
        .get_value();
  }

  World world;
  SimulatedRuntime runtime{world, "host"};
  Duration delay = 3ms;
  DelayGauge gauge{runtime, "unapplied_entry", [this] { return delay; }};
  StallRecorder recorder{runtime};
  std::vector<std::string> records;
};

TEST_F(StallRecorderTest, LogsOneEntryAfterAStallAndForgetsItAfterFiveMinutes) {
  delay = 700ms;
  world.run_for(3s);
  EXPECT_TRUE(records.empty());
  delay = 3ms;
  world.run_for(30s);
  ASSERT_EQ(records.size(), 1);
  EXPECT_THAT(records[0], ContainsRegex("duration_ms=3[56][0-9][0-9] has_ended=true"));
  EXPECT_THAT(records[0], HasSubstr("unapplied_entry_ms_by_minute=0,0,0,3,700 "));
  EXPECT_THAT(records[0], ContainsRegex("unapplied_entry_ms_by_second=(3,)+700,700,700"));
  EXPECT_EQ(get_max_delay("unapplied_entry", "10s"), 0.003);
  EXPECT_EQ(get_max_delay("unapplied_entry", "60s"), 0.7);
  world.run_for(5min);
  EXPECT_EQ(get_max_delay("unapplied_entry", "300s"), 0.003);
}

TEST_F(StallRecorderTest, LogsAStallThatDoesNotEndOnceAMinute) {
  delay = 1s;
  world.run_for(100s);
  EXPECT_THAT(records,
              testing::ElementsAre(HasSubstr("has_ended=false"), HasSubstr("has_ended=false")));
}

Task<> compute(Runtime& runtime) { co_await yield_if_needed(runtime, 10'000); }

TEST(StallRecorder, TasksThatWaitedForTheFirstTurnAreNoStall) {
  World world;
  world.run_for(100s);
  SimulatedRuntime runtime(world, "host");
  const StallRecorder recorder(runtime);
  TaskGroup tasks(runtime);
  for (int index = 0; index < 10; ++index) tasks.spawn(compute(runtime), WorkClass::point);
  world.run_for(5s);
  EXPECT_EQ(runtime.get_metrics().get_counter("waybill_stalls_total", "").get_value(), 0);
}

TEST_F(StallRecorderTest, PauseIsLoopLag) {
  runtime.pause();
  world.run_for(2s);
  runtime.resume();
  world.run_for(3s);
  EXPECT_NEAR(get_max_delay("loop_lag", "10s"), 2, 0.11);
  EXPECT_EQ(records.size(), 1);
}

}  // namespace
}  // namespace waybill::simulated_runtime
