#include "replication/control/slow_machine.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "replication/control/leadership_transfer.h"

namespace waybill::replication {
namespace {

// The default period of a control group's CPU quota.
constexpr Duration measurement_duration = 100ms;
// A slow loop has few turns, so a quantum in each would take too long.
constexpr Duration slice_duration = 5ms;
constexpr Duration measurement_timeout = 1s;
constexpr Duration min_shedding_duration = 1s;
constexpr Duration transfer_retry_delay = 2s;
constexpr std::uint64_t step_work_unit_count = 10;

// Takes about step_work_unit_count microseconds.
void compute_step() {
  volatile std::uint64_t value = 1;
  for (int count = 0; count < 4000; ++count) value = value * 3 + 1;
}

}  // namespace

Task<Result<CpuSpeed>> measure_cpu_speed(Runtime& runtime) {
  const Scheduler& scheduler = runtime.get_scheduler();
  Duration total_duration{};
  Duration yield_duration = slice_duration;
  Duration shortest_duration = Duration::max();
  double step_count = 0;
  for (; total_duration < measurement_duration; ++step_count) {
    const MonotonicTime start_time = scheduler.get_recent_time();
    compute_step();
    should_yield(runtime, step_work_unit_count);
    const Duration duration = scheduler.get_recent_time() - start_time;
    total_duration += duration;
    shortest_duration = std::min(shortest_duration, duration);
    if (total_duration < yield_duration) continue;
    yield_duration = total_duration + slice_duration;
    co_await yield(runtime);
  }
  CpuSpeed speed;
  speed.set_steps_per_second(step_count / to_seconds(total_duration));
  speed.set_availability(speed.steps_per_second() * to_seconds(shortest_duration));
  co_return speed;
}

void SlowMachineCheck::observe_progress(const std::shared_ptr<Leadership>& leadership) {
  const MonotonicTime now = context_.runtime.get_scheduler().get_recent_time();
  if (context_.server.get_admission().get_shedding_duration(now) < min_shedding_duration ||
      !leadership->is_settled() || !policy_.observe_shedding(now)) {
    return;
  }
  tasks_.spawn(compare_machines(leadership), WorkClass::control);
}

Task<> SlowMachineCheck::compare_machines(std::shared_ptr<Leadership> leadership) {
  Runtime& runtime = context_.runtime;
  Consensus& consensus = leadership->get_consensus();
  if (!leadership->is_settled()) co_return;
  const MonotonicTime start_time = runtime.get_monotonic_time();
  const Duration initial_run_queue_time = runtime.get_run_queue_time();
  std::vector<rpc::Peer> followers;
  for (const FollowerProgress& follower : consensus.get_core().find_primary_role()->followers) {
    if (follower.is_voter && !follower.is_recovering)
      followers.push_back({follower.name, follower.address});
  }
  std::string successor_name;
  double successor_speed = 0;
  double max_availability = 0;
  for (const rpc::Peer& follower : followers) {
    const Empty request;
    const Result<CpuSpeed> speed = co_await consensus.get_control_client().call(
        measure_cpu_speed_method, follower, request,
        runtime.get_deadline_after(measurement_timeout));
    if (speed.ok()) max_availability = std::max(max_availability, speed->availability());
    if (speed.ok() && speed->availability() >= policy_.get_min_availability(start_time) &&
        speed->steps_per_second() > successor_speed) {
      successor_name = follower.name;
      successor_speed = speed->steps_per_second();
    }
  }
  if (successor_name.empty()) {
    WAYBILL_LOG(runtime, info, "machines_compared",
                "no follower has the CPU time to take over: availability={:.2f}", max_availability);
    co_return;
  }
  const MonotonicTime now = runtime.get_monotonic_time();
  const double run_queue_share = to_seconds(runtime.get_run_queue_time() - initial_run_queue_time) /
                                 to_seconds(std::max(now - start_time, measurement_duration));
  const double min_speed_ratio = policy_.get_min_speed_ratio(run_queue_share, now);
  // One measurement may meet a brief pause.
  double speed_ratio = std::numeric_limits<double>::max();
  for (int count = 0; count < 2; ++count) {
    const double own_speed = (co_await measure_cpu_speed(runtime))->steps_per_second();
    speed_ratio = std::min(speed_ratio, successor_speed / own_speed);
    if (!leadership->is_settled()) co_return;
    if (speed_ratio >= min_speed_ratio) continue;
    WAYBILL_LOG(runtime, info, "machines_compared",
                "follower={} speed_ratio={:.2f} min_speed_ratio={} run_queue_share={:.2f}",
                successor_name, speed_ratio, min_speed_ratio, run_queue_share);
    co_return;
  }
  WAYBILL_PROBE(runtime, "slow_primary_handed_over");
  WAYBILL_LOG(runtime, warning, "primary_slow",
              "it sheds requests and waits for a CPU {:.0f}% of the time, and {} computes {:.1f} "
              "times as fast; handing over",
              100 * run_queue_share, successor_name, speed_ratio);
  const Status status = co_await transfer_to_follower(leadership, successor_name);
  if (status.ok()) co_return policy_.record_hand_over(speed_ratio, now);
  WAYBILL_LOG(runtime, warning, "transfer_failed", "{}", status.error().message);
  policy_.schedule_comparison(runtime.get_deadline_after(transfer_retry_delay));
}

}  // namespace waybill::replication
