#include "runtime/scheduler.h"

#include <gmock/gmock.h>

#include <cstdlib>

#include "runtime/task_group.h"

namespace waybill {
namespace {

// Its clock advances by a microsecond per work unit and per resumed task.
class CountingRuntime final : public Runtime {
 public:
  // Returns the duration of the turn.
  Duration run_turn() {
    const MonotonicTime start_time = time_;
    get_scheduler().begin_turn();
    get_scheduler().run_urgent_tasks(time_);
    get_scheduler().run_long_tasks();
    get_scheduler().end_turn();
    return time_ - start_time;
  }

  MonotonicTime measure_work(std::uint64_t task_count, std::uint64_t unit_count) override {
    return time_ += 1us * (task_count + unit_count);
  }
  MonotonicTime get_monotonic_time() override { return time_; }
  WallTime read_host_clock() override { return {}; }
  std::uint64_t generate_random() override { return 0; }
  Network& get_network() override { std::abort(); }
  FileSystem& get_file_system() override { std::abort(); }
  Executor& get_executor() override { std::abort(); }
  Duration get_cpu_time() override { std::abort(); }
  Result<std::unique_ptr<Reactor>> start_reactor() override { std::abort(); }
  void stop_on_fatal_error(std::string_view /*reason*/) override { std::abort(); }

 private:
  MonotonicTime time_;
};

class SchedulerTest : public testing::Test {
 protected:
  Task<> compute_forever(double& unit_count) {
    for (;; unit_count += 10) co_await yield_if_needed(runtime, 10);
  }
  Task<> record_class(std::vector<WorkClass>& classes) {
    classes.push_back(get_work_class(runtime));
    co_return;
  }
  Task<> serve_request(int unit_count, std::vector<WorkClass>& classes) {
    co_await begin_request(runtime);
    for (int index = 0; index < unit_count; ++index) co_await yield_if_needed(runtime);
    classes.push_back(get_work_class(runtime));
  }
  Task<> serve_one_step_request(int unit_count) {
    co_await begin_request(runtime);
    should_yield(runtime, unit_count);
  }
  Task<> count_wake_ups(Condition& condition, int& count) {
    for (;; ++count) {
      condition.notify_one();
      co_await condition.wait();
    }
  }
  Task<> spawn_children(std::vector<WorkClass>& classes) {
    TaskGroup inheriting(runtime);
    TaskGroup shared(runtime, WorkClass::point);
    co_await yield(runtime);
    inheriting.spawn_inline(record_class(classes));
    shared.spawn_inline(record_class(classes));
    co_await record_class(classes);
  }
  Task<> record_timeout(Condition& condition, MonotonicTime deadline,
                        std::vector<std::int64_t>& fired_ms) {
    if (co_await condition.wait(deadline)) co_return;
    fired_ms.push_back(to_milliseconds(runtime.get_monotonic_time().time_since_epoch()));
  }
  void run_until_idle() {
    while (runtime.get_scheduler().get_next_deadline() != no_deadline) runtime.run_turn();
  }

  CountingRuntime runtime;
  TaskGroup tasks{runtime};
};

TEST_F(SchedulerTest, FiresNearAndDistantTimersAtTheirDeadlines) {
  std::vector<std::int64_t> fired_ms;
  Condition condition(runtime);
  const auto start_timer = [&](int deadline_ms) {
    tasks.spawn_inline(record_timeout(condition, MonotonicTime(deadline_ms * 1ms), fired_ms));
  };
  for (const int deadline_ms : {100, 900, 5, 300, 700}) start_timer(deadline_ms);
  // This cancels the earliest of the distant timers.
  condition.notify_one();
  Scheduler& scheduler = runtime.get_scheduler();
  bool has_late_timer = false;
  while (scheduler.get_next_deadline() != no_deadline) {
    const MonotonicTime now = runtime.get_monotonic_time();
    runtime.measure_work(0, (std::max(scheduler.get_next_deadline(), now) - now) / 1us);
    runtime.run_turn();
    if (fired_ms.size() == 2 && !std::exchange(has_late_timer, true)) start_timer(500);
  }
  EXPECT_THAT(fired_ms, testing::ElementsAre(5, 300, 500, 700, 900));
}

TEST_F(SchedulerTest, DividesTheLoopByClassAndNotByTaskCount) {
  PerWorkClass<double> unit_counts{};
  tasks.spawn(compute_forever(unit_counts[WorkClass::point]), WorkClass::point);
  tasks.spawn(compute_forever(unit_counts[WorkClass::maintenance]), WorkClass::maintenance);
  for (int index = 0; index < 64; ++index) {
    tasks.spawn(compute_forever(unit_counts[WorkClass::bulk]), WorkClass::bulk);
  }
  for (int turn = 0; turn < 5000; ++turn) runtime.run_turn();
  EXPECT_NEAR(unit_counts[WorkClass::point] / unit_counts[WorkClass::bulk], 4, 0.1);
  EXPECT_NEAR(unit_counts[WorkClass::bulk] / unit_counts[WorkClass::maintenance], 4, 0.1);
}

TEST_F(SchedulerTest, ShareOfBulkWorkFollowsTheDelayOfPointRequests) {
  PerWorkClass<double> unit_counts{};
  tasks.spawn(compute_forever(unit_counts[WorkClass::point]), WorkClass::point);
  tasks.spawn(compute_forever(unit_counts[WorkClass::bulk]), WorkClass::bulk);
  const auto measure_ratio = [&](Duration delay) {
    runtime.get_scheduler().record_request_delay(WorkClass::point, delay);
    unit_counts = {};
    for (int turn = 0; turn < 2000; ++turn) runtime.run_turn();
    return unit_counts[WorkClass::point] / unit_counts[WorkClass::bulk];
  };
  EXPECT_NEAR(measure_ratio(4ms), 16, 1);
  EXPECT_NEAR(measure_ratio(10s), 64, 1);
  EXPECT_NEAR(measure_ratio(1ms), 4, 1);
}

TEST_F(SchedulerTest, PointWorkOvertakesABulkBacklog) {
  double unit_count = 0;
  for (int index = 0; index < 64; ++index)
    tasks.spawn(compute_forever(unit_count), WorkClass::bulk);
  for (int turn = 0; turn < 100; ++turn) {
    std::vector<WorkClass> classes;
    tasks.spawn(record_class(classes));
    EXPECT_LT(runtime.run_turn(), 2 * Scheduler::get_quantum());
    ASSERT_THAT(classes, testing::ElementsAre(WorkClass::point));
  }
}

TEST_F(SchedulerTest, TurnBudgetCoversWakeUps) {
  Condition condition(runtime);
  int wake_up_count = 0;
  tasks.spawn(count_wake_ups(condition, wake_up_count));
  tasks.spawn(count_wake_ups(condition, wake_up_count));
  EXPECT_LT(runtime.run_turn(), 2ms);
  EXPECT_GT(wake_up_count, 100);
  std::vector<WorkClass> classes;
  tasks.spawn(record_class(classes), WorkClass::control);
  runtime.run_turn();
  EXPECT_THAT(classes, testing::ElementsAre(WorkClass::control));
  tasks.cancel_all();
}

TEST_F(SchedulerTest, OnlyARequestThatExceedsItsQuantumBecomesBulkWork) {
  std::vector<WorkClass> classes;
  tasks.spawn(serve_request(10'000, classes));
  tasks.spawn(serve_request(50, classes));
  run_until_idle();
  EXPECT_THAT(classes, testing::ElementsAre(WorkClass::point, WorkClass::bulk));
  EXPECT_EQ(runtime.get_scheduler().take_statistics().demoted_request_count, 1);
}

TEST_F(SchedulerTest, RequestsThatExceedTheirQuantumInOneStepDoNotStarveBulkWork) {
  double unit_count = 0;
  tasks.spawn(compute_forever(unit_count), WorkClass::bulk);
  for (int index = 0; index < 1000; ++index) tasks.spawn(serve_one_step_request(500));
  while (runtime.get_scheduler().has_ready_task(WorkClass::point)) runtime.run_turn();
  EXPECT_GT(unit_count, 25'000);
  tasks.cancel_all();
}

TEST_F(SchedulerTest, TaskInheritsItsCreatorsClassUnlessItsGroupHasOne) {
  std::vector<WorkClass> classes;
  tasks.spawn(spawn_children(classes), WorkClass::maintenance);
  run_until_idle();
  EXPECT_THAT(classes, testing::ElementsAre(WorkClass::maintenance, WorkClass::point,
                                            WorkClass::maintenance));
}

TEST_F(SchedulerTest, ReportsTheDelayOfWaitingTasks) {
  double unit_count = 0;
  for (int index = 0; index < 40; ++index)
    tasks.spawn(compute_forever(unit_count), WorkClass::bulk);
  for (int turn = 0; turn < 100; ++turn) runtime.run_turn();
  const SchedulerStatistics statistics = runtime.get_scheduler().take_statistics();
  EXPECT_GE(statistics.max_queue_delays[WorkClass::bulk], 39 * Scheduler::get_quantum());
  EXPECT_EQ(statistics.max_queue_delays[WorkClass::point], 0us);
  EXPECT_GE(statistics.max_turn_duration, Scheduler::get_quantum());
}

}  // namespace
}  // namespace waybill
