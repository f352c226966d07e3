#include "config/balancer/primary_balancer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "config/balancer/primary_policy.h"
#include "config/topology/member_survey.h"
#include "messages/failure_domain.h"
#include "messages/shard_record.h"
#include "replication/membership.h"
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
// A shard's transfers, or a host's lost primaries, are recent until it has had none for this many
// rounds.
constexpr std::uint64_t transfer_memory_round_count = 1024;
// A successor must apply its whole log before it serves, so its lag adds to the transfer's stall.
constexpr Duration max_successor_lag = 250ms;

// Stands for the config service, whose primary moves only for primary_domains.
constexpr ShardId config_id{0};

std::vector<std::string> parse_domains(const std::string& text) {
  std::vector<std::string> domains = absl::StrSplit(text, ',', absl::SkipWhitespace());
  for (std::string& domain : domains) absl::StripAsciiWhitespace(&domain);
  return domains;
}

class PrimaryBalancer {
 public:
  explicit PrimaryBalancer(const Context& context) : context_(context) {}

  Task<> run_round() {
    ++round_;
    const std::vector<std::string> domains =
        parse_domains(context_.options.balancer.primary_domains);
    if (std::exchange(preferred_domains_, domains) != domains)
      has_reported_unknown_domains_ = false;
    if (!has_several_hosts() && preferred_domains_.empty()) co_return;
    std::erase_if(histories_, [this](const auto& entry) {
      return entry.first != config_id && !context_.catalog.shards.contains(entry.first);
    });
    TaskGroup polls(context_.runtime);
    for (const auto& [id, shard] : context_.catalog.shards) polls.spawn(poll_shard(shard));
    if (!preferred_domains_.empty())
      polls.spawn(poll_shard(messages::make_shard_record(list_replica_sets(context_).front())));
    co_await polls.wait_until_empty();
    report_unknown_domains();

    // The config primary moves last, because that ends this task.
    const std::vector<PrimaryMove> preferred_moves = plan_preferred_moves();
    for (const PrimaryMove& move : preferred_moves | std::views::reverse)
      co_await move_primary(move);

    // Each transfer, failed or not, leaves its shard without candidates, so this loop ends.
    while (context_.catalog.cluster.is_balancer_enabled()) {
      const std::vector<PrimaryMove> moves =
          plan_domain_moves(list_balanced_placements(), domains_by_host_);
      if (moves.empty()) break;
      for (const PrimaryMove& move : moves) {
        const bool is_moved = co_await move_primary(move);
        if (!is_moved) break;
      }
    }
    std::vector<PrimaryPlacement> placements = list_placements(is_healthy);
    std::erase_if(placements, is_config_placement);
    for (const PrimaryMove& move : plan_successors(placements, domains_by_host_)) {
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
    // Of the last known primary, even while `status` names none.
    std::string primary_host;
  };

  // A primary that leaves its host without a transfer by this balancer indicates a fault, which may
  // not show in the host's followers: a slow CPU or disk, or no link to the routers. Another
  // primary would leave too, so the host gets none before end_round.
  struct HostBackoff {
    std::size_t exponent = 0;
    std::uint64_t end_round = 0;
  };

  using MemberFilter = bool (*)(const ShardHistory& history, const replication::Member& member);

  // Members that state different domains are on different hosts, whatever their addresses say.
  static std::string qualify_host(const std::string& domain, const std::string& address) {
    return domain.empty() ? get_host(address) : domain + '/' + get_host(address);
  }

  std::string get_member_host(const replication::Member& member) const {
    const auto found = hosts_by_name_.find(member.name());
    return found == hosts_by_name_.end() ? get_host(member.address()) : found->second;
  }

  // The position of the host's domain in primary_domains, or their count.
  std::ptrdiff_t get_rank(const std::string& host) const {
    const auto domain = domains_by_host_.find(host);
    return std::ranges::find(preferred_domains_,
                             domain == domains_by_host_.end() ? host : domain->second) -
           preferred_domains_.begin();
  }

  static bool is_config_placement(const PrimaryPlacement& placement) {
    return placement.shard == config_id;
  }

  std::vector<PrimaryMove> plan_preferred_moves() const {
    std::vector<PrimaryMove> moves;
    for (const PrimaryPlacement& placement : list_placements(is_candidate)) {
      const std::vector<std::string>& hosts = placement.successor_hosts;
      if (!hosts.empty() && get_rank(hosts.front()) < get_rank(placement.host))
        moves.push_back({placement.shard, hosts.front()});
    }
    return moves;
  }

  // An even spread never takes a primary to a domain that is less preferred. A shard in an election
  // counts for its last primary's host, which would otherwise seem to have room.
  std::vector<PrimaryPlacement> list_balanced_placements() const {
    std::vector<PrimaryPlacement> placements = list_placements(is_candidate);
    for (const auto& [shard, history] : histories_) {
      if (history.status.name().empty() && !history.primary_host.empty())
        placements.push_back({.shard = shard, .host = history.primary_host});
    }
    std::erase_if(placements, is_config_placement);
    for (PrimaryPlacement& placement : placements) {
      std::erase_if(placement.successor_hosts, [&](const std::string& host) {
        return get_rank(host) > get_rank(placement.host) || is_in_backoff(host);
      });
    }
    return placements;
  }

  bool is_in_backoff(const std::string& host) const {
    const auto found = backoffs_by_host_.find(host);
    return found != backoffs_by_host_.end() && round_ < found->second.end_round;
  }

  void observe_primary_host(ShardHistory& history) {
    const replication::Member* primary =
        replication::find_member(history.status.replica_set(), history.status.name());
    if (primary == nullptr) return;
    const std::string host = std::exchange(history.primary_host, get_member_host(*primary));
    if (host.empty() || host == history.primary_host) return;
    HostBackoff& backoff = backoffs_by_host_[host];
    if (round_ > backoff.end_round + transfer_memory_round_count) backoff.exponent = 0;
    // One fault may remove several primaries.
    if (!is_in_backoff(host))
      backoff.exponent = std::min(backoff.exponent + 1, max_backoff_exponent);
    backoff.end_round = round_ + (required_round_count << backoff.exponent);
  }

  void report_unknown_domains() {
    const auto is_preferred = [this](const auto& entry) {
      return get_rank(entry.first) < std::ssize(preferred_domains_);
    };
    if (preferred_domains_.empty() || std::ranges::any_of(domains_by_host_, is_preferred) ||
        std::exchange(has_reported_unknown_domains_, true)) {
      return;
    }
    WAYBILL_LOG(context_.runtime, warning, "primary_domains_unknown", "no running member is in {}",
                fmt::join(preferred_domains_, " or "));
  }

  bool has_several_hosts() const {
    std::set<std::string> hosts;
    for (const auto& [id, shard] : context_.catalog.shards) {
      for (const auto& member : shard.members())
        hosts.insert(qualify_host(member.failure_domain(), member.address()));
    }
    return hosts.size() > 1;
  }

  Task<> poll_member(rpc::Peer peer, std::vector<MemberStatus>& statuses) {
    Result<MemberStatus> status = co_await context_.shards.get_member_status(peer);
    if (!status.ok()) co_return;
    statuses.push_back(*std::move(status));
    const Result<messages::NodeStatus> node = co_await context_.shards.get_node_status(peer);
    if (!node.ok()) co_return;
    const std::string host = qualify_host(node->failure_domain(), peer.address);
    hosts_by_name_[peer.name] = host;
    domains_by_host_[host] = get_failure_domain(*node, peer.address);
  }

  Task<> poll_shard(messages::ShardRecord record) {
    std::vector<MemberStatus> statuses;
    TaskGroup polls(context_.runtime);
    for (const messages::ShardMember& member : record.members()) {
      polls.spawn(poll_member({member.name(), member.address()}, statuses));
    }
    co_await polls.wait_until_empty();
    ShardHistory& history = histories_[ShardId{record.id()}];
    update_history(history, statuses);
    observe_primary_host(history);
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

  // The successors of a set are only those in its most preferred domain that has one.
  std::vector<PrimaryPlacement> list_placements(MemberFilter is_successor) const {
    std::vector<PrimaryPlacement> placements;
    for (const auto& [shard, history] : histories_) {
      PrimaryPlacement placement{.shard = shard};
      for (const replication::Member& member : history.status.replica_set().members()) {
        if (member.name() == history.status.name()) placement.host = get_member_host(member);
        if (is_successor(history, member)) {
          placement.successor_hosts.push_back(get_member_host(member));
        }
      }
      std::ptrdiff_t best_rank = std::ssize(preferred_domains_);
      for (const std::string& host : placement.successor_hosts)
        best_rank = std::min(best_rank, get_rank(host));
      std::erase_if(placement.successor_hosts,
                    [&](const std::string& host) { return get_rank(host) > best_rank; });
      if (!placement.host.empty()) placements.push_back(std::move(placement));
    }
    return placements;
  }

  replication::TransferRequest make_request(const PrimaryMove& move,
                                            MemberFilter is_successor) const {
    const ShardHistory& history = histories_.at(move.shard);
    const auto successor =
        std::ranges::find_if(history.status.replica_set().members(), [&](const auto& member) {
          return is_successor(history, member) && get_member_host(member) == move.host;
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

  Task<Result<replication::Empty>> send_transfer(ShardId shard,
                                                 replication::TransferRequest request) {
    constexpr auto method = replication::transfer_leadership_method;
    if (shard != config_id) co_return co_await context_.shards.call_shard(shard, method, request);
    const MemberStatus& status = histories_.at(shard).status;
    const rpc::Peer peer =
        replication::to_peer(*replication::find_member(status.replica_set(), status.name()));
    co_return co_await context_.shards.call_member(peer, method, request);
  }

  Task<bool> move_primary(PrimaryMove move) {
    const replication::TransferRequest request = make_request(move, is_candidate);
    ShardHistory& history = histories_.at(move.shard);
    history.healthy_round_counts.clear();
    ++history.recent_transfer_count;
    history.last_transfer_round = round_;
    const Result<replication::Empty> reply = co_await send_transfer(move.shard, request);
    if (!reply.ok()) {
      WAYBILL_LOG(context_.runtime, info, "primary_move_failed", "successor={} error={}",
                  request.successor_name(), reply.error().to_string());
      co_return false;
    }
    WAYBILL_PROBE(context_.runtime, "balancer_moved_primary");
    WAYBILL_LOG(context_.runtime, info, "primary_moved", "from={} to={}", history.status.name(),
                request.successor_name());
    history.status.set_name(request.successor_name());
    history.primary_host = move.host;
    co_return true;
  }

  const Context& context_;
  std::vector<std::string> preferred_domains_;
  bool has_reported_unknown_domains_ = false;
  std::uint64_t round_ = 0;
  std::map<std::string, std::string> hosts_by_name_;
  std::map<ShardId, ShardHistory> histories_;
  std::map<std::string, std::string> domains_by_host_;
  std::map<std::string, HostBackoff> backoffs_by_host_;
};

}  // namespace

Task<> run_primary_balancer(const Context& context) {
  const BalancerOptions& options = context.options.balancer;
  PrimaryBalancer balancer(context);
  while (true) {
    const Duration interval = options.primary_round_interval;
    co_await sleep_for(context.runtime,
                       interval > Duration::zero() ? interval : options.idle_round_interval);
    if (options.primary_round_interval > Duration::zero()) co_await balancer.run_round();
  }
}

}  // namespace waybill::config
