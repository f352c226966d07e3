#pragma once

#include <deque>
#include <memory>

#include "runtime/reactor.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::simulated_runtime {

// A second runtime on its parent's host, which pauses and crashes with the parent. Each message
// takes a seeded delay.
class SimulatedReactor final : public Reactor {
 public:
  explicit SimulatedReactor(SimulatedRuntime& parent);
  ~SimulatedReactor() override { stop(); }

  Runtime& get_runtime() override { return runtime_; }
  void post_to_parent(Message message) override {
    post_message(to_parent_, parent_, std::move(message));
  }
  void post_to_reactor(Message message) override {
    post_message(to_reactor_, runtime_, std::move(message));
  }
  Duration get_cpu_time() override { return runtime_.get_cpu_time(); }
  void stop() override;

 private:
  // The messages of one direction. Events hold it by weak pointer, and it is null after stop().
  struct Queue {
    std::deque<Message> messages;
    SimulatedTime last_arrival_time{};
  };

  void post_message(const std::shared_ptr<Queue>& queue, SimulatedRuntime& receiver,
                    Message message);

  SimulatedRuntime& parent_;
  SimulatedRuntime runtime_;
  std::shared_ptr<Queue> to_parent_ = std::make_shared<Queue>();
  std::shared_ptr<Queue> to_reactor_ = std::make_shared<Queue>();
};

}  // namespace waybill::simulated_runtime
