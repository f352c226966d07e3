#include "config/balancer/placement_policy.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace waybill::config {
namespace {

// A collection of equal buckets of keys, whose owners report statistics as real shards do: about
// 100 segments and a random sample of 256 operations. Moves take effect at once.
class PlacementPolicyTest : public testing::Test {
 protected:
  static constexpr std::size_t bucket_count = 30'000;
  static constexpr std::uint64_t bucket_bytes = 32 * kibibyte;

  static std::string make_key(std::size_t bucket) { return fmt::format("{:06}", bucket); }

  std::vector<std::size_t> list_buckets(std::size_t shard) const {
    std::vector<std::size_t> buckets;
    for (std::size_t bucket = 0; bucket < bucket_count; ++bucket) {
      if (owners_[bucket] == shard) buckets.push_back(bucket);
    }
    return buckets;
  }

  messages::CollectionStatistics make_statistics(std::size_t shard) {
    const std::vector<std::size_t> buckets = list_buckets(shard);
    messages::CollectionStatistics statistics;
    statistics.set_document_bytes(buckets.size() * bucket_bytes);
    auto& segments = *statistics.mutable_segments();
    std::vector<double> loads;
    for (const std::size_t bucket : buckets) {
      if (segments.empty() || segments.rbegin()->interval().max() != make_key(bucket) ||
          segments.rbegin()->document_bytes() >= statistics.document_bytes() / 100) {
        segments.Add()->mutable_interval()->set_min(make_key(bucket));
      }
      segments.rbegin()->mutable_interval()->set_max(make_key(bucket + 1));
      segments.rbegin()->set_document_bytes(segments.rbegin()->document_bytes() + bucket_bytes);
      loads.push_back(loads_[bucket]);
    }
    statistics.set_operations_per_second(std::reduce(loads.begin(), loads.end()));
    if (statistics.operations_per_second() == 0) return statistics;
    std::discrete_distribution<std::size_t> distribution(loads.begin(), loads.end());
    for (int count = 0; count < 256; ++count) {
      statistics.add_sampled_keys(make_key(buckets[distribution(random_)]));
    }
    std::ranges::sort(*statistics.mutable_sampled_keys());
    return statistics;
  }

  // Returns the number of moves.
  std::size_t run_round() {
    statistics_.assign(shard_count_, {});
    std::vector<ShardReport> reports;
    for (std::size_t shard = 0; shard < shard_count_; ++shard) {
      statistics_[shard] = make_statistics(shard);
      reports.push_back({ShardId(shard), &statistics_[shard], 0, true, true, true,
                         shard == draining_shard_, statistics_[shard].operations_per_second()});
      if (shard != shard_with_new_primary_) continue;
      statistics_[shard].clear_operations_per_second();
      reports.back().is_load_incomplete = true;
    }
    std::vector<Transfer> transfers = plan_draining(options_, true, reports);
    std::ranges::move(plan_balancing(options_, reports), std::back_inserter(transfers));
    std::size_t move_count = 0;
    for (const Transfer& transfer : transfers) {
      for (const Move& move : transfer.moves) apply_move(transfer.donor, move);
      move_count += transfer.moves.size();
    }
    return move_count;
  }

  void apply_move(ShardId donor, const Move& move) {
    for (auto bucket = std::stoul(move.interval.min); bucket < std::stoul(move.interval.max);
         ++bucket) {
      ASSERT_EQ(std::exchange(owners_[bucket], to_underlying(move.recipient)),
                to_underlying(donor));
      ++move_counts_[bucket];
    }
  }

  void run_until_still() {
    for (int round = 0, still_count = 0; still_count < 10; ++round) {
      ASSERT_LT(round, 200) << "the balancer does not converge";
      still_count = run_round() == 0 ? still_count + 1 : 0;
    }
  }

  void expect_even_sizes() const {
    const double mean = static_cast<double>(bucket_count * bucket_bytes) / shard_count_;
    for (const auto& shard : statistics_) EXPECT_NEAR(shard.document_bytes(), mean, mean / 10);
  }

  double get_highest_load_ratio() const {
    const auto& busiest =
        std::ranges::max(statistics_, {}, &messages::CollectionStatistics::operations_per_second);
    return busiest.operations_per_second() * shard_count_ /
           std::reduce(loads_.begin(), loads_.end());
  }

  BalancerOptions options_;
  std::optional<std::size_t> shard_with_new_primary_;
  std::size_t shard_count_ = 60;
  std::size_t draining_shard_ = SIZE_MAX;
  std::vector<std::size_t> owners_ = std::vector<std::size_t>(bucket_count);
  std::vector<double> loads_ = std::vector<double>(bucket_count);
  std::vector<int> move_counts_ = std::vector<int>(bucket_count);
  std::vector<messages::CollectionStatistics> statistics_;
  std::mt19937 random_{1};
};

TEST_F(PlacementPolicyTest, SpreadsOneShardsDataAndFillsAddedShards) {
  run_until_still();
  expect_even_sizes();
  EXPECT_LT(std::reduce(move_counts_.begin(), move_counts_.end()), bucket_count * 1.2);
  shard_count_ += 6;
  run_until_still();
  expect_even_sizes();
}

TEST_F(PlacementPolicyTest, ALargeDonorGivesASixteenthOfItsDataUpToTheLimit) {
  shard_count_ = 2;
  draining_shard_ = 0;
  options_.max_range_bytes = mebibyte;
  const auto count_moved_buckets = [&] {
    const auto initial_count = std::ssize(list_buckets(1));
    run_round();
    return double(std::ssize(list_buckets(1)) - initial_count);
  };
  constexpr double segment_buckets = bucket_count / 100.0;
  EXPECT_NEAR(count_moved_buckets(), bucket_count / 16.0, segment_buckets);
  options_.max_move_bytes = 900 * bucket_bytes;
  EXPECT_NEAR(count_moved_buckets(), 900, segment_buckets);
}

TEST_F(PlacementPolicyTest, SpreadsAHotIntervalAndKeepsSizesEven) {
  std::ranges::fill(loads_, 1.0);
  run_until_still();
  std::fill_n(loads_.begin() + 10'000, 600, 50.0);
  run_until_still();
  EXPECT_LT(get_highest_load_ratio(), 1.5);
  expect_even_sizes();
}

TEST_F(PlacementPolicyTest, DoesNotChaseASingleHotKey) {
  shard_count_ = 10;
  std::ranges::fill(loads_, 1.0);
  run_until_still();
  loads_[777] = 15'000;
  move_counts_[777] = 0;
  run_until_still();
  EXPECT_EQ(move_counts_[777], 0);
}

TEST_F(PlacementPolicyTest, MovesNothingToAShardWhoseNewPrimaryReportsNoLoad) {
  shard_count_ = 3;
  std::ranges::fill(loads_, 1.0);
  run_until_still();
  shard_with_new_primary_ = 1;
  EXPECT_EQ(run_round(), 0);
}

TEST_F(PlacementPolicyTest, DrainsAShardCompletely) {
  shard_count_ = 5;
  run_until_still();
  draining_shard_ = 2;
  run_until_still();
  EXPECT_TRUE(list_buckets(2).empty());
}

TEST(SustainedLoadTest, NeedsTwoReportsOfASevereOverloadAndAllOfAMildOne) {
  const auto is_overloaded = [](std::initializer_list<double> multiples_of_mean) {
    const BalancerOptions options;
    LoadHistory loads;
    for (const double load : multiples_of_mean)
      loads.emplace_back(MonotonicTime() + std::ssize(loads) * options.idle_round_interval, load);
    return compute_sustained_load(options, loads) > 1 + options.load_tolerance;
  };
  EXPECT_FALSE(is_overloaded({1, 1, 30}));
  EXPECT_FALSE(is_overloaded({2, 2, 1}));
  EXPECT_FALSE(is_overloaded({1, 1.7, 1.7}));
  EXPECT_TRUE(is_overloaded({1, 1.8, 1.8}));
  EXPECT_TRUE(is_overloaded({1.3, 1.3, 1.3}));
}

}  // namespace
}  // namespace waybill::config
