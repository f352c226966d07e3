#include "config/balancer/placement_policy.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "config/balancer/key_profile.h"

namespace waybill::config {
namespace {

// A shard's keys may be scattered over many small ranges, so one decision takes many migrations.
constexpr std::size_t max_moves_per_transfer = 64;
constexpr std::uint64_t move_size_divisor = 16;
// When nothing fits the ideal amount, a move may still take this fraction of the difference between
// the two shards. Any fraction below 1 reduces the variance, so balancing ends.
constexpr double max_difference_fraction = 0.6;
// An amount is complete once no more than this fraction of it remains.
constexpr double negligible_fraction = 0.1;

double get_bytes(const ShardReport* report) {
  return static_cast<double>(report->statistics->document_bytes());
}

double get_load(const ShardReport* report) { return report->statistics->operations_per_second(); }

// Over the shards that remain in the cluster.
Weight compute_mean(const std::vector<ShardReport>& reports) {
  Weight total;
  for (const ShardReport& report : reports) {
    total = {total.bytes + get_bytes(&report), total.load + get_load(&report)};
  }
  const auto count = std::ranges::count(reports, false, &ShardReport::is_draining);
  const double divisor = std::max(static_cast<double>(count), 1.0);
  return {total.bytes / divisor, total.load / divisor};
}

// Returns the shards that may receive ranges, in increasing order of `projection`.
template <typename Projection>
std::vector<ShardReport*> sort_candidates(std::vector<ShardReport>& reports,
                                          Projection projection) {
  std::vector<ShardReport*> candidates;
  for (ShardReport& report : reports) {
    if (report.is_available && !report.is_draining) candidates.push_back(&report);
  }
  std::ranges::stable_sort(candidates, {}, projection);
  return candidates;
}

class Policy {
 public:
  Policy(const BalancerOptions& options, std::vector<ShardReport>& reports)
      : options_(options), reports_(reports), mean_(compute_mean(reports)) {}

  void drain_shard(ShardReport& donor, bool is_sharded) {
    const auto recipients = sort_candidates(reports_, [&](const ShardReport* report) {
      return is_sharded ? get_bytes(report) : report->total_bytes;
    });
    if (recipients.empty()) return;
    ShardReport& recipient = *recipients.front();
    const std::string reason = "the donor is being removed";
    if (!is_sharded) return add_move(donor, recipient, {}, reason);
    KeyProfile profile(*donor.statistics, KeyProfile::Resolution::segments);
    double remaining_bytes =
        std::min(get_max_move_bytes(donor),
                 std::max(mean_.bytes - get_bytes(&recipient),
                          static_cast<double>(options_.min_size_difference_bytes)));
    while (remaining_bytes > 0 && can_add_move(donor)) {
      const auto taken = profile.take_first_keys(remaining_bytes);
      if (!taken) break;
      add_move(donor, recipient, taken->interval, reason);
      remaining_bytes -= taken->weight.bytes;
    }
  }

  void balance_load() {
    std::vector<ShardReport*> shards = sort_candidates(reports_, get_load);
    std::erase_if(shards, [](const ShardReport* report) { return !report->is_load_settled; });
    for (auto donor = shards.rbegin(); donor != shards.rend(); ++donor) {
      if ((*donor)->is_available && (*donor)->sustained_load > get_load_limit(**donor, 1)) {
        offload_shard(**donor, shards);
      }
    }
  }

  void balance_sizes() {
    const double tolerance = std::max(mean_.bytes * options_.size_tolerance,
                                      static_cast<double>(options_.min_size_difference_bytes));
    const std::vector<ShardReport*> shards = sort_candidates(reports_, get_bytes);
    for (auto donor = shards.rbegin(); donor != shards.rend(); ++donor) {
      const double excess = get_bytes(*donor) - mean_.bytes;
      for (ShardReport* recipient : shards) {
        const double deficit = mean_.bytes - get_bytes(recipient);
        if (!(*donor)->is_available || std::min(excess, deficit) <= 0 ||
            std::max(excess, deficit) <= tolerance) {
          break;
        }
        if (recipient->is_available) move_data(**donor, *recipient, std::min(excess, deficit));
      }
    }
  }

  std::vector<Transfer> take_transfers() { return std::move(transfers_); }

 private:
  // Each move is followed by a round, whose duration only a large move amortizes.
  double get_max_move_bytes(const ShardReport& donor) const {
    const std::uint64_t share = donor.statistics->document_bytes() / move_size_divisor;
    return static_cast<double>(
        std::max(options_.max_range_bytes, std::min(share, options_.max_move_bytes)));
  }

  // A single key cannot be divided, so its shard is entitled to it and to half a share besides.
  double get_load_target(const ShardReport& report) const {
    return std::max(mean_.load, get_hottest_key_load(*report.statistics) + mean_.load / 2);
  }

  // The load at which `tolerance_fraction` of the tolerance is used up.
  double get_load_limit(const ShardReport& report, double tolerance_fraction) const {
    const double target = get_load_target(report);
    return target + tolerance_fraction *
                        std::max(target * options_.load_tolerance, options_.min_load_difference);
  }

  // Spreads over several recipients at once, because the next decision must wait for new rates.
  void offload_shard(ShardReport& donor, const std::vector<ShardReport*>& recipients) {
    KeyProfile profile(*donor.statistics, KeyProfile::Resolution::sampled_keys);
    // A small move relieves the donor soon.
    const auto max_bytes = static_cast<double>(options_.max_range_bytes);
    const double target = get_load_target(donor);
    double donor_load = get_load(&donor);
    for (ShardReport* recipient : recipients) {
      if (!recipient->is_available) continue;
      const std::string reason =
          fmt::format("operations per second: donor {:.0f}, recipient {:.0f}, mean {:.0f}",
                      get_load(&donor), get_load(recipient), mean_.load);
      const double amount = std::min(donor_load - target, mean_.load - get_load(recipient));
      if (amount <= mean_.load * negligible_fraction) break;
      for (double remaining = amount;
           remaining > amount * negligible_fraction && can_add_move(donor);) {
        auto taken = profile.take_hot_keys({max_bytes, remaining});
        if (!taken && remaining == amount && donor_load > get_load_limit(donor, 1)) {
          taken = profile.take_hot_keys(
              {max_bytes, (donor_load - get_load(recipient)) * max_difference_fraction});
        }
        if (!taken) break;
        add_move(donor, *recipient, taken->interval, reason);
        remaining -= taken->weight.load;
        donor_load -= taken->weight.load;
      }
    }
  }

  void move_data(ShardReport& donor, ShardReport& recipient, double ideal_bytes) {
    KeyProfile profile(*donor.statistics, KeyProfile::Resolution::segments);
    const std::string reason = fmt::format("bytes: donor {:.0f}, recipient {:.0f}, mean {:.0f}",
                                           get_bytes(&donor), get_bytes(&recipient), mean_.bytes);
    const double amount = std::min(ideal_bytes, get_max_move_bytes(donor));
    Weight remaining{amount, std::max(get_load_limit(recipient, 0.5) - get_load(&recipient), 0.0)};
    while (remaining.bytes > amount * negligible_fraction && can_add_move(donor)) {
      auto taken = profile.take_cold_data(remaining);
      if (!taken && remaining.bytes == amount) {
        taken = take_smallest_data(
            profile, amount,
            {(get_bytes(&donor) - get_bytes(&recipient)) * max_difference_fraction,
             remaining.load});
      }
      if (!taken) break;
      add_move(donor, recipient, taken->interval, reason);
      remaining = {remaining.bytes - taken->weight.bytes, remaining.load - taken->weight.load};
    }
  }

  // For when every segment exceeds `bytes`: doubles that amount until one fits, up to `limit`.
  static std::optional<WeightedInterval> take_smallest_data(KeyProfile& profile, double bytes,
                                                            Weight limit) {
    while (bytes < limit.bytes) {
      bytes = std::min(bytes * 2, limit.bytes);
      if (auto taken = profile.take_cold_data({bytes, limit.load})) return taken;
    }
    return std::nullopt;
  }

  bool can_add_move(const ShardReport& donor) const {
    return donor.is_available || transfers_.back().moves.size() < max_moves_per_transfer;
  }

  void add_move(ShardReport& donor, ShardReport& recipient, document::KeyInterval interval,
                const std::string& reason) {
    if (donor.is_available) transfers_.push_back({donor.shard, {}});
    donor.is_available = false;
    recipient.is_available = false;
    transfers_.back().moves.push_back(
        {std::move(interval), recipient.shard, reason, options_.migration_bytes_per_second});
  }

  const BalancerOptions& options_;
  std::vector<ShardReport>& reports_;
  Weight mean_;
  std::vector<Transfer> transfers_;
};

}  // namespace

double compute_sustained_load(const BalancerOptions& options, const LoadHistory& loads) {
  // With the default tolerance, a severe overload is 1.75 times the mean.
  constexpr double severity_factor = 1.4;
  double lowest_load = loads.back().second;
  double severe_load = 0;
  for (const auto& [time, load] : loads | std::views::reverse) {
    lowest_load = std::min(lowest_load, load);
    if (loads.back().first - time >= options.load_settling_time / 4)
      severe_load = std::max(severe_load, lowest_load / severity_factor);
  }
  return std::max(lowest_load, severe_load);
}

std::vector<Transfer> plan_draining(const BalancerOptions& options, bool is_sharded,
                                    std::vector<ShardReport>& reports) {
  Policy policy(options, reports);
  for (ShardReport& report : reports) {
    if (report.is_draining && report.is_available && !report.statistics->segments().empty()) {
      policy.drain_shard(report, is_sharded);
    }
  }
  return policy.take_transfers();
}

std::vector<Transfer> plan_balancing(const BalancerOptions& options,
                                     std::vector<ShardReport>& reports) {
  // Without every shard's figures, the means would be wrong.
  if (!std::ranges::all_of(reports, &ShardReport::is_measured) ||
      std::ranges::any_of(reports, &ShardReport::is_load_incomplete)) {
    return {};
  }
  Policy policy(options, reports);
  policy.balance_load();
  policy.balance_sizes();
  return policy.take_transfers();
}

}  // namespace waybill::config
