#include "simulation/disk_error_monitor.h"

namespace waybill::simulation {
namespace {

// A member measures its free space every second. The rest covers clock drift and the latency of two
// background jobs.
constexpr Duration space_detection_timeout = 2s;

bool reports_exhausted_quorum(const Message& reply) {
  return reply.body.find("on a majority of its members") != std::string::npos;
}

// The errors of single statements are inside successful replies, so this searches for their text.
bool reports_full_disk(const Message& reply) {
  if (reply.is_error) return rpc::parse_error_body(reply.body).code == ErrorCode::out_of_disk_space;
  return reply.body.find(simulated_runtime::full_disk_message) != std::string::npos ||
         reply.body.find("below its reserve") != std::string::npos ||
         reports_exhausted_quorum(reply);
}

bool can_detect_free_space(Process& member) {
  simulated_runtime::Host& host = member.get_host();
  const bool has_slow_disk = host.job_latency.maximum >= 20ms;
  return !host.disk.get_faults().is_full && !has_slow_disk && host.hung_pools.empty() &&
         !host.clock.is_frozen() && !(member.is_running() && member.get_runtime().is_paused());
}

bool is_intact(Process* member) {
  return member->is_retired() ||
         (member->is_running_member() &&
          member->get_host().disk.get_faults().unreadable_directory.empty() &&
          member->get_status().damage().empty() && member->can_read_store());
}

}  // namespace

DiskErrorMonitor::DiskErrorMonitor(Cluster& cluster, Recorder& recorder)
    : cluster_(cluster),
      recorder_(recorder),
      rule_(cluster.get_message_tap(),
            {.direction = MessageDirection::reply,
             .predicate =
                 [this](const Message& reply) {
                   observe_reply(reply);
                   return false;
                 }},
            MessageAction::observe) {}

void DiskErrorMonitor::add_full_disk(const Process& member) {
  full_duration_by_member_[member.get_name()] = space_detection_timeout;
  full_time_by_set_[member.get_set_name()] = cluster_.get_world().get_time();
}

void DiskErrorMonitor::expire_faults(Duration interval) {
  for (auto& [name, duration] : full_duration_by_member_) {
    Process& member = cluster_.get_process(name);
    duration = can_detect_free_space(member) ? duration - interval : space_detection_timeout;
    full_time_by_set_[member.get_set_name()] = cluster_.get_world().get_time();
  }
  std::erase_if(full_duration_by_member_, [](const auto& entry) { return entry.second <= 0s; });
  // A member that is still damaged may not know yet that another has recovered.
  std::erase_if(damaged_names_, [this](const std::string& name) {
    const std::string& set_name = cluster_.get_process(name).get_set_name();
    return std::ranges::all_of(cluster_.get_members(set_name), is_intact);
  });
}

void DiskErrorMonitor::observe_reply(const Message& reply) {
  const Duration now = cluster_.get_world().get_time();
  if (!full_time_by_set_.empty() && reports_full_disk(reply)) {
    for (const auto& [name, duration] : full_duration_by_member_)
      full_time_by_set_[cluster_.get_process(name).get_set_name()] = now;
    const std::string& set_name = cluster_.get_process(reply.source).get_set_name();
    const auto full_time = full_time_by_set_.find(set_name);
    const auto is_in_set = [&](const auto& entry) {
      return cluster_.get_process(entry.first).get_set_name() == set_name;
    };
    if (full_duration_by_member_.contains(reply.source) ||
        (reports_exhausted_quorum(reply) &&
         std::ranges::any_of(full_duration_by_member_, is_in_set))) {
      recorder_.permit_error(ErrorCode::out_of_disk_space, now);
    } else if (!reply.is_error && full_time != full_time_by_set_.end()) {
      // A retry gets the result that a former primary recorded.
      recorder_.permit_error(ErrorCode::out_of_disk_space, full_time->second);
    }
  }
  if (reply.is_error && damaged_names_.contains(reply.source) &&
      rpc::parse_error_body(reply.body).code == ErrorCode::corruption &&
      is_set_damaged(cluster_.get_process(reply.source))) {
    recorder_.permit_error(ErrorCode::operation_failed, now);
  }
}

bool DiskErrorMonitor::is_set_damaged(const Process& member) const {
  if (!member.is_running()) return false;
  const replication::MemberStatus status = member.get_status();
  return std::ranges::all_of(status.replica_set().members(), [this](
                                                                 const replication::Member& entry) {
    if (damaged_names_.contains(entry.name())) return true;
    const Process& other = cluster_.get_process(entry.name());
    if (formerly_damaged_names_.contains(entry.name()) && other.is_running() &&
        !other.get_status().damage().empty()) {
      return true;
    }
    // A learner without a store has no copy to offer.
    return entry.is_learner() && (!other.is_running() || other.get_status().applied_index() == 0);
  });
}

}  // namespace waybill::simulation
