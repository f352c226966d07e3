#include "simulated_runtime/simulated_runtime.h"

#include "simulated_runtime/simulated_reactor.h"

namespace waybill::simulated_runtime {
namespace {

// Input that arrives within this time after a turn is handled together in the next one.
constexpr Duration max_turn_duration = 20us;

}  // namespace

SimulatedRuntime::SimulatedRuntime(World& world, Host& host, SimulatedRuntime* parent)
    : world_(world),
      host_(host),
      parent_(parent),
      random_(world.get_random().fork()),
      network_(world.get_fabric(), host_, *mailbox_),
      file_system_(host_.disk, [this] { crash(); }),
      executor_(world.get_events(), host_, get_scheduler(), mailbox_, random_.fork()) {
  world_.processes_.push_back(this);
  set_probe_counts(&world_.get_probe_counts());
  get_logger().configure(world_.get_log_level(),
                         [this](LogLevel, std::string_view event, std::string_view message) {
                           if (!has_crashed()) world_.print_log_record(host_.name, event, message);
                         });
  if (parent_ != nullptr) {
    if (parent_->has_crashed()) crash();
  } else if (!std::exchange(host_.has_power, true)) {
    world_.get_fabric().release_held_segments();
  }
}

SimulatedRuntime::~SimulatedRuntime() {
  crash();
  std::erase(world_.processes_, this);
}

void SimulatedRuntime::lose_power() {
  halt(false);
  host_.has_power = false;
  host_.disk.lose_power();
  host_.clock.reboot(random_.draw_duration(1s, 20s));
}

MonotonicTime SimulatedRuntime::get_monotonic_time() {
  host_.charge_cpu_time(host_.cpu_costs.per_clock_reading);
  return host_.clock.get_monotonic_time(host_.turn_cpu_time);
}

Result<std::unique_ptr<Reactor>> SimulatedRuntime::start_reactor() {
  return std::unique_ptr<Reactor>(std::make_unique<SimulatedReactor>(*this));
}

void SimulatedRuntime::stop_on_fatal_error(std::string_view reason) {
  if (has_crashed()) return;
  WAYBILL_LOG(*this, error, "fatal_error", "{}", reason);
  fatal_error_ = reason;
  crash();
}

void SimulatedRuntime::halt(bool notifies_peers) {
  mailbox_->is_open = false;
  mailbox_->callbacks.clear();
  network_.halt(notifies_peers);
  file_system_.halt();
  for (SimulatedRuntime* process : world_.processes_) {
    if (process->parent_ == this) process->halt(notifies_peers);
  }
}

SimulatedTime SimulatedRuntime::get_next_turn_time() {
  if (is_paused() || has_crashed() || host_.clock.is_frozen()) return SimulatedTime::max();
  if (!mailbox_->callbacks.empty() || network_.has_unflushed_streams()) return busy_until_;
  return std::max(busy_until_, host_.clock.convert_deadline(get_scheduler().get_next_deadline()));
}

MonotonicTime SimulatedRuntime::measure_work(std::uint64_t resumed_task_count,
                                             std::uint64_t work_unit_count) {
  // On a host without costs, only the scheduler's clock advances, so that tasks still yield.
  if (host_.is_in_turn && host_.cpu_costs.per_resumption > 0ns) {
    host_.charge_cpu_time(host_.cpu_costs.per_resumption * resumed_task_count);
    host_.charge_data_cost(host_.cpu_costs.per_resumption * work_unit_count);
  } else {
    uncharged_time_ += host_.uncharged_unit_time * (resumed_task_count + work_unit_count);
  }
  return host_.clock.get_monotonic_time(host_.turn_cpu_time) + uncharged_time_;
}

void SimulatedRuntime::run_turn() {
  host_.is_in_turn = true;
  uncharged_time_ = {};
  get_scheduler().begin_turn();
  for (const EventQueue::Callback& callback : std::exchange(mailbox_->callbacks, {})) {
    host_.charge_cpu_time(host_.cpu_costs.per_resumption);
    if (!has_crashed()) callback();
  }
  if (!has_crashed()) {
    get_scheduler().run_urgent_tasks(get_monotonic_time());
    if (!has_crashed()) get_scheduler().run_long_tasks();
    network_.flush_streams();
    get_scheduler().end_turn();
  }
  host_.is_in_turn = false;
  cpu_time_ += host_.turn_cpu_time;
  run_queue_time_ += host_.run_queue_delay;
  busy_until_ = world_.get_time() + std::exchange(host_.turn_cpu_time, 0ns) +
                host_.run_queue_delay + random_.draw_duration(1us, max_turn_duration);
}

}  // namespace waybill::simulated_runtime
