#include "config/balancer/primary_balancer.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "config/balancer/primary_policy.h"
#include "messages/failure_domain.h"
#include "replication/methods.h"

namespace waybill::config {
namespace {

using messages::get_host;
using replication::MemberStatus;

// A follower is a candidate after this many consecutive rounds in one term in which it kept up.
// The number doubles with each recent transfer of its shard, so that transfers which fail or which
// something else reverts become rare.
constexpr int required_round_count = 3;
constexpr std::size_t max_backoff_exponent = 8;
// A shard's transfers are recent until it has had none for this many rounds.
constexpr std::uint64_t transfer_memory_round_count = 1024;
// A successor must apply its whole log before it serves, so its lag adds to the transfer's stall.
constexpr Duration max_successor_lag = 250ms;

class PrimaryBalancer {
 public:
  explicit PrimaryBalancer(const Context& context) : context_(context) {}

  Task<> run_round() {
    ++round_;
    if (!has_several_hosts()) co_return;
    std::erase_if(histories_, [this](const auto& entry) {
      return !context_.catalog.shards.contains(entry.first);
    });
    TaskGroup polls(context_.runtime);
    for (const auto& [id, shard] : context_.catalog.shards) polls.spawn(poll_shard(shard));
    co_await polls.wait_until_empty();

    // Each transfer, failed or not, leaves its shard without candidates, so this loop ends.
    while (context_.catalog.cluster.is_balancer_enabled()) {
      const std::vector<PrimaryMove> moves =
          plan_domain_moves(list_placements(is_candidate), domains_by_host_);
      if (moves.empty()) break;
      for (const PrimaryMove& move : moves) {
        const bool is_moved = co_await move_primary(move);
        if (!is_moved) break;
      }
    }
    for (const PrimaryMove& move : plan_successors(list_placements(is_healthy), domains_by_host_)) {
      polls.spawn(set_successor(move));
    }
    co_await polls.wait_until_empty();
  }

 private:
  struct ShardHistory {
    // The primary's last status. Its name is empty if the primary is unknown.
    MemberStatus status;
    // By follower name: consecutive rounds of this term in which it kept up.
    std::map<std::string, int> healthy_round_counts;
    std::size_t recent_transfer_count = 0;
    std::uint64_t last_transfer_round = 0;
  };

  using MemberFilter = bool (*)(const ShardHistory& history, const replication::Member& member);

  bool has_several_hosts() const {
    std::set<std::string> hosts;
    for (const auto& [id, shard] : context_.catalog.shards) {
      for (const auto& member : shard.members()) hosts.insert(get_host(member.address()));
    }
    return hosts.size() > 1;
  }

  Task<> poll_member(rpc::Peer peer, std::vector<MemberStatus>& statuses) {
    Result<MemberStatus> status = co_await context_.shards.get_member_status(peer);
    if (!status.ok()) co_return;
    statuses.push_back(*std::move(status));
    const Result<messages::NodeStatus> node = co_await context_.shards.get_node_status(peer);
    if (node.ok())
      domains_by_host_[get_host(peer.address)] = get_failure_domain(*node, peer.address);
  }

  Task<> poll_shard(messages::ShardRecord record) {
    std::vector<MemberStatus> statuses;
    TaskGroup polls(context_.runtime);
    for (const messages::ShardMember& member : record.members()) {
      polls.spawn(poll_member({member.name(), member.address()}, statuses));
    }
    co_await polls.wait_until_empty();
    update_history(histories_[ShardId{record.id()}], statuses);
  }

  void update_history(ShardHistory& history, const std::vector<MemberStatus>& statuses) const {
    if (round_ - history.last_transfer_round > transfer_memory_round_count) {
      history.recent_transfer_count = 0;
    }
    const std::uint64_t previous_term = std::exchange(history.status, {}).term();
    for (const MemberStatus& status : statuses) {
      if (status.state() == "primary" && status.term() > history.status.term())
        history.status = status;
    }
    auto previous_counts = std::exchange(history.healthy_round_counts, {});
    if (history.status.term() != previous_term) return;
    for (const MemberStatus& status : statuses) {
      const bool is_current = status.applied_index() >= history.status.commit_index() ||
                              status.lag_ms() * 1ms <= max_successor_lag;
      if (status.state() != "follower" || status.term() != previous_term || !is_current) continue;
      history.healthy_round_counts[status.name()] = previous_counts[status.name()] + 1;
    }
  }

  static bool is_healthy(const ShardHistory& history, const replication::Member& member) {
    return !member.is_learner() && history.healthy_round_counts.contains(member.name());
  }

  static bool is_candidate(const ShardHistory& history, const replication::Member& member) {
    const std::size_t exponent = std::min(history.recent_transfer_count, max_backoff_exponent);
    return is_healthy(history, member) &&
           history.healthy_round_counts.at(member.name()) >= required_round_count << exponent;
  }

  std::vector<PrimaryPlacement> list_placements(MemberFilter is_successor) const {
    std::vector<PrimaryPlacement> placements;
    for (const auto& [shard, history] : histories_) {
      PrimaryPlacement placement{.shard = shard};
      for (const replication::Member& member : history.status.replica_set().members()) {
        if (member.name() == history.status.name()) placement.host = get_host(member.address());
        if (is_successor(history, member)) {
          placement.successor_hosts.push_back(get_host(member.address()));
        }
      }
      if (!placement.host.empty()) placements.push_back(std::move(placement));
    }
    return placements;
  }

  replication::TransferRequest make_request(const PrimaryMove& move,
                                            MemberFilter is_successor) const {
    const ShardHistory& history = histories_.at(move.shard);
    const auto successor =
        std::ranges::find_if(history.status.replica_set().members(), [&](const auto& member) {
          return is_successor(history, member) && get_host(member.address()) == move.host;
        });
    replication::TransferRequest request;
    request.set_term(history.status.term());
    request.set_successor_name(successor->name());
    return request;
  }

  Task<> set_successor(PrimaryMove move) {
    const replication::TransferRequest request = make_request(move, is_healthy);
    if (request.successor_name() == histories_.at(move.shard).status.successor_name()) co_return;
    WAYBILL_PROBE(context_.runtime, "balancer_set_successor");
    // After a failure, the next round finds the difference again.
    std::ignore =
        co_await context_.shards.call_shard(move.shard, replication::set_successor_method, request);
  }

  Task<bool> move_primary(PrimaryMove move) {
    const replication::TransferRequest request = make_request(move, is_candidate);
    ShardHistory& history = histories_.at(move.shard);
    history.healthy_round_counts.clear();
    ++history.recent_transfer_count;
    history.last_transfer_round = round_;
    const Result<replication::Empty> reply = co_await context_.shards.call_shard(
        move.shard, replication::transfer_leadership_method, request);
    if (!reply.ok()) {
      WAYBILL_LOG(context_.runtime, info, "primary_move_failed", "successor={} error={}",
                  request.successor_name(), reply.error().to_string());
      co_return false;
    }
    WAYBILL_PROBE(context_.runtime, "balancer_moved_primary");
    WAYBILL_LOG(context_.runtime, info, "primary_moved", "from={} to={}", history.status.name(),
                request.successor_name());
    history.status.set_name(request.successor_name());
    co_return true;
  }

  const Context& context_;
  std::uint64_t round_ = 0;
  std::map<ShardId, ShardHistory> histories_;
  std::map<std::string, std::string> domains_by_host_;
};

}  // namespace

Task<> run_primary_balancer(const Context& context) {
  const Duration interval = context.options.balancer.primary_round_interval;
  PrimaryBalancer balancer(context);
  while (interval > Duration::zero()) {
    co_await sleep_for(context.runtime, interval);
    co_await balancer.run_round();
  }
}

}  // namespace waybill::config
