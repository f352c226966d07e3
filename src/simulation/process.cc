#include "simulation/process.h"

#include <array>

#include "replication/replica.h"
#include "storage/memory_engine.h"
#include "storage/store/store.h"

namespace waybill::simulation {

void Process::start() {
  if (is_running() || is_retired_) return;
  kill();
  runtime_.emplace(world_, get_name());
  constexpr std::array<std::uint8_t, 4> slow_path_percents = {0, 0, 5, 40};
  // A host with CPU costs measures latencies, and a slow path may run as bulk work.
  if (get_host().cpu_costs.per_resumption == 0ns) {
    runtime_->set_slow_path_percent(
        slow_path_percents[runtime_->generate_random_below(slow_path_percents.size())]);
  }
  Result<std::unique_ptr<node::Node>> node = node::Node::create(
      *runtime_, settings_, storage::make_memory_engine_factory(runtime_->get_file_system()));
  if (node.ok()) {
    node_ = *std::move(node);
  } else {
    runtime_->stop_on_fatal_error(node.error().to_string());
  }
}

const std::string& Process::get_set_name() const {
  if (settings_.role == node::Role::spare && node_ && node_->get_settings().is_former_spare)
    set_name_ = node_->get_settings().set_name;
  return set_name_;
}

void Process::kill() {
  // A spare's set is known only while it runs.
  get_set_name();
  if (runtime_) runtime_->crash();
  shutdown_task_.reset();
  trust_task_.reset();
  node_.reset();
  runtime_.reset();
}

void Process::lose_power() {
  if (!runtime_) runtime_.emplace(world_, get_name());
  runtime_->lose_power();
  kill();
}

void Process::retire() {
  kill();
  is_retired_ = true;
}

void Process::shut_down() {
  if (is_running() && !shutdown_task_) shutdown_task_.emplace(*runtime_).spawn(run_shutdown());
}

Task<> Process::run_shutdown() {
  co_await node_->shut_down();
  // The next turn follows the sending of the last output.
  co_await yield(*runtime_);
  runtime_->crash();
}

void Process::trust_disk() {
  if (!trust_task_) trust_task_.emplace(*runtime_);
  if (trust_task_->get_task_count() == 0) trust_task_->spawn(run_trust_disk());
}

Task<> Process::run_trust_disk() { std::ignore = co_await node_->get_replica()->trust_disk(); }

void Process::pause() {
  if (runtime_) runtime_->pause();
}

void Process::resume() {
  if (runtime_) runtime_->resume();
}

void Process::restore_disk(const simulated_runtime::DiskImage& image) {
  kill();
  get_host().disk.restore_image(data_directory, image);
}

replication::MemberStatus Process::get_status() const {
  return node_->get_replica() == nullptr ? replication::MemberStatus()
                                         : node_->get_replica()->get_status();
}

bool Process::can_read_store() const {
  return node_->get_store()->get_snapshot().compute_digest().ok();
}

bool Process::is_primary() const {
  return is_running_member() && node_->get_replica()->is_primary();
}

bool Process::is_serving() const {
  return is_running_member() && node_->get_replica()->is_serving();
}

}  // namespace waybill::simulation
