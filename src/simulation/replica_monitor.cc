#include "simulation/replica_monitor.h"

#include "messages/config_methods.h"
#include "storage/store/store.h"

namespace waybill::simulation {
namespace {

// A spare that has lost its disk runs without a replica until it gets its assignment again.
bool is_free_spare(const Process& process) {
  return process.is_running() && !process.is_running_member();
}

// True if the set's configuration lists a free spare, unless a linearizable read shows that the
// catalog no longer lists `set_name`: a removed shard gets no assignments.
Task<bool> is_assignment_pending(Cluster& cluster, std::string set_name) {
  const Process* primary = cluster.find_primary(set_name);
  if (primary == nullptr) co_return false;
  const replication::MemberStatus status = primary->get_status();
  const auto names_free_spare = [&](const replication::Member& entry) {
    return is_free_spare(cluster.get_process(entry.name()));
  };
  if (std::ranges::none_of(status.replica_set().members(), names_free_spare)) co_return false;
  messages::ListShardsRequest request;
  request.set_is_linearizable(true);
  const MonotonicTime deadline = cluster.get_client_runtime().get_deadline_after(2s);
  const auto reply =
      co_await cluster.get_set_client(config_set_name)
          .call_primary_idempotent(messages::config_methods::list_shards, request, deadline);
  co_return !reply.ok() ||
      std::ranges::count(reply->shards(), set_name, &messages::ShardRecord::name) > 0;
}

}  // namespace

ReplicaMonitor::ReplicaMonitor(Cluster& cluster, Recorder& recorder)
    : cluster_(cluster), recorder_(recorder), tasks_(cluster.get_client_runtime()) {
  tasks_.spawn(sample_periodically());
}

Task<bool> ReplicaMonitor::wait_for_convergence(MonotonicTime deadline) {
  Runtime& runtime = cluster_.get_client_runtime();
  for (const std::string& set_name : cluster_.get_set_names()) {
    while (true) {
      if (has_converged(set_name)) {
        const bool is_pending = co_await is_assignment_pending(cluster_, set_name);
        if (!is_pending) break;
      }
      if (runtime.get_monotonic_time() > deadline) co_return false;
      co_await sleep_for(runtime, 7ms);
    }
    for (Process* member : cluster_.get_members(set_name)) sample_member(*member);
  }
  co_return true;
}

Task<> ReplicaMonitor::sample_periodically() {
  while (true) {
    co_await sleep_for(cluster_.get_client_runtime(), 200ms);
    for (Process& process : cluster_.get_processes()) sample_member(process);
  }
}

void ReplicaMonitor::sample_member(Process& member) {
  if (!member.is_running_member()) return;
  // The members of an emptied set start a new history.
  const auto loss = recorder_.get_lost_sets().find(member.get_set_name());
  if (loss != recorder_.get_lost_sets().end() && loss->second == SetLoss::emptied) return;
  const replication::MemberStatus status = member.get_status();
  if (member.is_primary()) check_primary(member, status);
  replication::MemberStatus& latest_commit = latest_commit_by_set_[member.get_set_name()];
  if (status.commit_index() > latest_commit.commit_index()) latest_commit = status;
  const storage::Snapshot snapshot = member.get_node().get_store()->get_snapshot();
  const std::uint64_t index = snapshot.get_position().index;
  if (std::exchange(sampled_index_by_member_[member.get_name()], index) == index) return;
  const Result<std::uint64_t> digest = snapshot.compute_digest();
  if (!digest.ok()) return;
  recorder_.add_digest({member.get_set_name(),
                        fmt::format("{} at {:.6f} s", member.get_name(),
                                    to_seconds(cluster_.get_world().get_time())),
                        index, *digest});
}

void ReplicaMonitor::check_primary(const Process& member, const replication::MemberStatus& status) {
  const std::string& primary =
      primary_by_term_.try_emplace({member.get_set_name(), status.term()}, member.get_name())
          .first->second;
  if (primary != member.get_name()) {
    recorder_.add_violation("single_primary",
                            fmt::format("{} and {} were both primary in term {}", primary,
                                        member.get_name(), status.term()));
  }
  const replication::MemberStatus& latest_commit = latest_commit_by_set_[member.get_set_name()];
  if (status.term() >= latest_commit.term() && status.last_index() < latest_commit.commit_index()) {
    recorder_.add_violation(
        "leader_completeness",
        fmt::format("{} is primary in term {} with last_index={}, but {} had commit_index={}",
                    member.get_name(), status.term(), status.last_index(), latest_commit.name(),
                    latest_commit.commit_index()));
  }
}

bool ReplicaMonitor::has_converged(const std::string& set_name) {
  Process* primary = cluster_.find_primary(set_name);
  if (primary == nullptr) {
    return std::ranges::all_of(cluster_.get_members(set_name), &Process::is_retired);
  }
  const replication::MemberStatus status = primary->get_status();
  return std::ranges::all_of(status.replica_set().members(), [&](const replication::Member& entry) {
    Process& member = cluster_.get_process(entry.name());
    // The removal may have been refused or be incomplete; is_assignment_pending checks that.
    if (is_free_spare(member)) return recorder_.get_removed_shards().contains(set_name);
    return member.is_serving() && member.get_status().applied_index() == status.last_index() &&
           member.can_read_store();
  });
}

std::string describe_members(Cluster& cluster) {
  std::string text;
  for (Process& process : cluster.get_processes()) {
    if (process.get_set_name().empty() || process.is_retired()) continue;
    text += fmt::format("\n    {}: ", process.get_name());
    if (!process.is_running()) {
      text += "down " + (process.has_stopped() ? process.get_fatal_error().value_or("") : "");
      continue;
    }
    const replication::MemberStatus status = process.get_status();
    text += fmt::format("{} term={} log=[{}, {}] commit={} applied={} {}", status.state(),
                        status.term(), status.first_index(), status.last_index(),
                        status.commit_index(), status.applied_index(), status.waiting_for());
  }
  return text;
}

}  // namespace waybill::simulation
