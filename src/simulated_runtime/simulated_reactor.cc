#include "simulated_runtime/simulated_reactor.h"

namespace waybill::simulated_runtime {
namespace {

// Waking a thread, and in one case of preemption_odds waiting for a CPU.
constexpr Duration max_wake_up_delay = 50us;
constexpr Duration max_preemption_delay = 3ms;
constexpr std::uint64_t preemption_odds = 100;

}  // namespace

SimulatedReactor::SimulatedReactor(SimulatedRuntime& parent)
    : parent_(parent), runtime_(parent.world_, parent.host_, &parent) {}

void SimulatedReactor::stop() {
  runtime_.is_paused_ = true;
  to_parent_.reset();
  to_reactor_.reset();
}

void SimulatedReactor::post_message(const std::shared_ptr<Queue>& queue, SimulatedRuntime& receiver,
                                    Message message) {
  if (!queue) return;
  queue->messages.push_back(std::move(message));
  const bool is_preempted = runtime_.generate_random_below(preemption_odds) == 0;
  const Duration delay = runtime_.generate_random_duration(
      1us, is_preempted ? max_preemption_delay : max_wake_up_delay);
  World& world = parent_.world_;
  queue->last_arrival_time =
      std::max(queue->last_arrival_time, world.get_time() + parent_.host_.turn_cpu_time + delay);
  const auto deliver_message = [weak_queue = std::weak_ptr(queue)] {
    const std::shared_ptr<Queue> open_queue = weak_queue.lock();
    if (!open_queue) return;
    open_queue->messages.front()();
    open_queue->messages.pop_front();
  };
  world.get_events().schedule_at(
      queue->last_arrival_time,
      [mailbox = receiver.mailbox_, deliver_message] { mailbox->post(deliver_message); });
}

}  // namespace waybill::simulated_runtime
