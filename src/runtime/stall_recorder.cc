#include "runtime/stall_recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace waybill {
namespace {

// A delay of this length is a stall. It is sampled twice as often.
constexpr Duration stall_threshold = 200ms;
constexpr std::size_t seconds_per_minute = 60;
constexpr std::size_t history_minutes = 5;
// The log entry of a stall also lists this many seconds before it.
constexpr std::size_t preceding_seconds = 10;

}  // namespace

Duration StallRecorder::Source::get_maximum(std::size_t age, std::size_t count) const {
  Duration maximum{};
  for (std::size_t index = age; index < std::min(age + count, maxima.size()); ++index) {
    maximum = std::max(maximum, maxima[index]);
  }
  return maximum;
}

StallRecorder::StallRecorder(Runtime& runtime)
    : runtime_(runtime),
      stall_total_(runtime.get_metrics().get_counter(
          "waybill_stalls_total", "Periods in which a delay of urgent work reached 200 ms.")),
      demotion_total_(runtime.get_metrics().get_counter(
          "waybill_demoted_requests_total",
          "Requests that exceeded a quantum and became bulk work.")),
      tasks_(runtime, WorkClass::control) {
  for (const WorkClass work_class : work_classes) {
    cpu_totals_[work_class] = &runtime.get_metrics().get_counter(
        "waybill_task_microseconds_total", "Time of the event loop in tasks.",
        fmt::format("class=\"{}\"", get_class_name(work_class)));
  }
  tasks_.spawn(run_sampling());
}

Task<> StallRecorder::run_sampling() {
  // The turn in which the node was constructed is no stall.
  co_await yield(runtime_);
  runtime_.get_scheduler().take_statistics();
  MonotonicTime second_end = runtime_.get_deadline_after(1s);
  while (true) {
    const MonotonicTime sample_time = runtime_.get_deadline_after(stall_threshold / 2);
    co_await sleep_until(runtime_, sample_time);
    const MonotonicTime now = runtime_.get_monotonic_time();
    const bool is_new_second = now >= second_end;
    second_end = std::max<MonotonicTime>(second_end, now - history_minutes * 1min);
    for (; now >= second_end; second_end += 1s) finish_second();
    take_sample(now - sample_time);
    if (is_new_second) publish_metrics();
    if (stall_ && now >= stall_->end_time + 1s) {
      report_stall(true);
      stall_.reset();
    } else if (stall_ && now >= stall_->report_time) {
      report_stall(false);
      stall_->report_time = now + 1min;
    }
  }
}

void StallRecorder::take_sample(Duration timer_lateness) {
  const SchedulerStatistics statistics = runtime_.get_scheduler().take_statistics();
  // A process that is paused between turns has only late timers.
  record_delay("loop_lag", std::max(timer_lateness, statistics.max_turn_duration));
  for (const WorkClass work_class : work_classes) {
    record_delay(fmt::format("{}_queue", get_class_name(work_class)),
                 statistics.max_queue_delays[work_class], work_class <= WorkClass::point);
    cpu_totals_[work_class]->increment(to_microseconds(statistics.cpu_times[work_class]));
  }
  demotion_total_.increment(statistics.demoted_request_count);
  for (const DelayGauge& gauge : runtime_.get_delay_gauges()) {
    record_delay(gauge.get_name(), gauge.measure_delay());
  }
}

void StallRecorder::record_delay(const std::string& name, Duration delay, bool can_stall) {
  Duration& maximum = sources_[name].maxima.front();
  maximum = std::max(maximum, delay);
  if (!can_stall || delay < stall_threshold) return;
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (!stall_) {
    stall_ = {.start_time = now - delay, .report_time = now + preceding_seconds * 1s};
    stall_total_.increment();
  }
  stall_->end_time = now;
}

void StallRecorder::finish_second() {
  for (auto& [name, source] : sources_) {
    source.maxima.emplace_front();
    if (source.maxima.size() > history_minutes * seconds_per_minute) source.maxima.pop_back();
  }
}

void StallRecorder::publish_metrics() {
  runtime_.get_metrics()
      .get_gauge("waybill_loop_paced", "1 while the event loop reads requests only at ticks.")
      .set_value(runtime_.get_pacer().is_paced() ? 1 : 0);
  for (const auto& [name, source] : sources_) {
    for (const std::size_t seconds :
         {preceding_seconds, seconds_per_minute, history_minutes * seconds_per_minute}) {
      runtime_.get_metrics()
          .get_gauge("waybill_max_delay_seconds", "The longest delay within the window.",
                     fmt::format(R"(source="{}",window="{}s")", name, seconds))
          .set_value(to_seconds(source.get_maximum(0, seconds)));
    }
  }
}

void StallRecorder::report_stall(bool has_ended) {
  const std::size_t age = (runtime_.get_monotonic_time() - stall_->start_time) / 1s;
  const std::size_t second_count = std::min(age + 1, seconds_per_minute) + preceding_seconds;
  std::string message =
      fmt::format("duration_ms={} has_ended={}",
                  to_milliseconds(stall_->end_time - stall_->start_time), has_ended);
  for (const auto& [name, source] : sources_) {
    const auto list_maxima = [&](std::size_t count, std::size_t interval_seconds) {
      std::vector<std::int64_t> milliseconds;
      for (std::size_t index = count; index-- > 0;) {
        milliseconds.push_back(
            to_milliseconds(source.get_maximum(index * interval_seconds, interval_seconds)));
      }
      return fmt::to_string(fmt::join(milliseconds, ","));
    };
    if (source.get_maximum(0, source.maxima.size()) < 1ms) continue;
    message +=
        fmt::format(" {0}_ms_by_minute={1} {0}_ms_by_second={2}", name,
                    list_maxima(history_minutes, seconds_per_minute), list_maxima(second_count, 1));
  }
  WAYBILL_LOG(runtime_, warning, "stall", "{}", message);
}

}  // namespace waybill
