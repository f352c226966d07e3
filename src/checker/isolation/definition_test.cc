// Compares the checker with an exhaustive search for an execution under snapshot isolation.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <vector>

#include "base/split_mix.h"
#include "checker/isolation/isolation.h"

namespace waybill::checker {
namespace {

constexpr std::size_t key_count = 3;
constexpr std::size_t transaction_count = 4;
using Lists = std::array<std::vector<Event>, key_count>;

// Applies the appends of `transaction`. Returns false if one of its reads contradicts `lists`.
bool replay_transaction(const Transaction& transaction, Lists& lists) {
  bool has_matching_reads = true;
  for (const Step& step : transaction.steps) {
    if (step.appended_event) {
      lists[step.key].push_back(*step.appended_event);
    } else if (step.read_events != lists[step.key]) {
      has_matching_reads = false;
    }
  }
  return has_matching_reads;
}

// True if `snapshot` explains the reads, and no key that is appended to has changed since.
bool can_commit(const Transaction& transaction, Lists snapshot, const Lists& latest) {
  const auto has_conflict = [&](const Step& step) {
    return step.appended_event && snapshot[step.key] != latest[step.key];
  };
  return std::ranges::none_of(transaction.steps, has_conflict) &&
         replay_transaction(transaction, snapshot);
}

bool is_snapshot_isolated(const TransactionHistory& history) {
  std::vector<TransactionIndex> commit_order(history.size());
  std::iota(commit_order.begin(), commit_order.end(), 0);
  do {
    std::vector<Lists> states(1);
    const auto commit_transaction = [&](TransactionIndex index) {
      Lists latest = states.back();
      const bool is_valid = std::ranges::any_of(states, [&](const Lists& snapshot) {
        return can_commit(history[index], snapshot, latest);
      });
      replay_transaction(history[index], latest);
      states.push_back(latest);
      return is_valid;
    };
    if (std::ranges::all_of(commit_order, commit_transaction)) return true;
  } while (std::ranges::next_permutation(commit_order).found);
  return false;
}

// Each key has its own order of writers, and each read returns a random prefix of it. All
// transactions overlap in time and commit, and an additional one reads the whole lists.
TransactionHistory generate_history(std::uint64_t seed) {
  SplitMix64 random(seed);
  TransactionHistory history(transaction_count + 1);
  for (ListKey key = 0; key < ListKey{key_count}; ++key) {
    std::vector<Event> writers;
    for (Event index = 0; index < Event{transaction_count}; ++index) {
      if (random() % 3 == 0) writers.push_back(index);
    }
    std::ranges::shuffle(writers, random);
    for (TransactionIndex index = 0; index < transaction_count; ++index) {
      if (random() % 3 != 0) continue;
      const auto end = writers.begin() + random() % (writers.size() + 1);
      history[index].steps.push_back({key, {}, {writers.begin(), end}});
    }
    for (const Event writer : writers) history[writer].steps.push_back({key, writer, {}});
    history.back().steps.push_back({key, {}, writers});
  }
  return history;
}

TEST(Isolation, AgreesWithTheDefinitionOfSnapshotIsolation) {
  constexpr std::uint64_t seed_count = 5000;
  std::uint64_t accepted_count = 0;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    const TransactionHistory history = generate_history(seed);
    const bool is_accepted = check_isolation(history)->empty();
    ASSERT_EQ(is_accepted, is_snapshot_isolated(history)) << "seed " << seed;
    accepted_count += is_accepted ? 1 : 0;
  }
  EXPECT_GT(accepted_count, seed_count / 5);
  EXPECT_LT(accepted_count, seed_count * 4 / 5);
}

}  // namespace
}  // namespace waybill::checker
