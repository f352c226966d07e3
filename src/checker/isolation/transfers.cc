#include "checker/isolation/transfers.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <numeric>
#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace waybill::checker {
namespace {

// A sum of amounts as a function of time.
class CumulativeSum {
 public:
  void add_amount(Duration time, std::int64_t amount) { entries_.push_back({time, amount}); }

  // Must be called once, after the last add_amount.
  void accumulate_amounts() {
    std::ranges::sort(entries_, {}, &Entry::time);
    std::int64_t sum = 0;
    for (Entry& entry : entries_) entry.amount = sum += entry.amount;
  }

  std::int64_t get_sum_before(Duration time) const {
    const auto next = std::ranges::lower_bound(entries_, time, {}, &Entry::time);
    return next == entries_.begin() ? 0 : std::prev(next)->amount;
  }

 private:
  struct Entry {
    Duration time;
    std::int64_t amount;
  };
  std::vector<Entry> entries_;
};

// The credits or the debits of one account.
struct TransferSums {
  void add_transfer(const Transfer& transfer) {
    if (transfer.outcome != Outcome::refused)
      started.add_amount(transfer.start_time, transfer.amount);
    if (transfer.outcome == Outcome::completed)
      acknowledged.add_amount(transfer.end_time, transfer.amount);
  }
  std::int64_t get_minimum(const BalanceSnapshot& snapshot) const {
    return acknowledged.get_sum_before(snapshot.start_time);
  }
  std::int64_t get_maximum(const BalanceSnapshot& snapshot) const {
    return started.get_sum_before(snapshot.end_time + 1ns);
  }

  CumulativeSum started;
  CumulativeSum acknowledged;
};

struct AccountSums {
  TransferSums credits;
  TransferSums debits;
};

std::vector<AccountSums> sum_transfers(const TransferHistory& history) {
  std::vector<AccountSums> accounts(history.initial_balances.size());
  for (const Transfer& transfer : history.transfers) {
    CHECK(transfer.amount > 0 &&
              std::max(transfer.source_account, transfer.target_account) < accounts.size(),
          "invalid transfer of {} from account {} to account {}", transfer.amount,
          transfer.source_account, transfer.target_account);
    accounts[transfer.source_account].debits.add_transfer(transfer);
    accounts[transfer.target_account].credits.add_transfer(transfer);
  }
  for (AccountSums& account : accounts) {
    for (TransferSums* sums : {&account.credits, &account.debits}) {
      sums->started.accumulate_amounts();
      sums->acknowledged.accumulate_amounts();
    }
  }
  return accounts;
}

// Adds the violations of `snapshot` whose checkers are not yet in `violations`.
void check_snapshot(const TransferHistory& history, const std::vector<AccountSums>& accounts,
                    const BalanceSnapshot& snapshot, Violations& violations) {
  const auto add_violation = [&](const std::string& checker, std::string_view description) {
    if (std::ranges::find(violations, checker, &Violation::checker) != violations.end()) return;
    violations.push_back({checker, fmt::format("the snapshot at {}..{} us has {}",
                                               to_microseconds(snapshot.start_time),
                                               to_microseconds(snapshot.end_time), description)});
  };
  std::vector<std::size_t> copy_counts(accounts.size());
  std::int64_t total = 0;
  for (const auto& [account, balance] : snapshot.balances) {
    if (account >= accounts.size()) {
      add_violation("account_set", fmt::format("the unknown account {}", account));
      continue;
    }
    ++copy_counts[account];
    total += balance;
    if (balance < 0)
      add_violation("negative_balance", fmt::format("{} in account {}", balance, account));
    const auto& [credits, debits] = accounts[account];
    const std::int64_t initial = history.initial_balances[account];
    const std::int64_t minimum =
        initial + credits.get_minimum(snapshot) - debits.get_maximum(snapshot);
    const std::int64_t maximum =
        initial + credits.get_maximum(snapshot) - debits.get_minimum(snapshot);
    if (balance < minimum || balance > maximum) {
      add_violation("balance_bounds", fmt::format("{} in account {}, expected {}..{}", balance,
                                                  account, minimum, maximum));
    }
  }
  for (std::size_t account = 0; account < accounts.size(); ++account) {
    if (copy_counts[account] == 1) continue;
    add_violation("account_set",
                  fmt::format("{} copies of account {}", copy_counts[account], account));
  }
  const std::int64_t expected_total =
      std::reduce(history.initial_balances.begin(), history.initial_balances.end());
  if (total != expected_total) {
    add_violation("total_balance",
                  fmt::format("a total of {}, expected {}", total, expected_total));
  }
}

}  // namespace

Violations check_transfers(const TransferHistory& history) {
  const std::vector<AccountSums> accounts = sum_transfers(history);
  Violations violations;
  for (const BalanceSnapshot& snapshot : history.snapshots)
    check_snapshot(history, accounts, snapshot, violations);
  return violations;
}

}  // namespace waybill::checker
