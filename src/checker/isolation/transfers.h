#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "checker/promises.h"

namespace waybill::checker {

// One attempt of a transaction that moves a positive `amount` between two accounts. It aborts if
// the source's balance is below `amount`.
struct Transfer {
  Duration start_time{};
  Duration end_time{};
  Outcome outcome = Outcome::completed;
  std::size_t source_account = 0;
  std::size_t target_account = 0;
  std::int64_t amount = 0;
};

struct AccountBalance {
  std::size_t account = 0;
  std::int64_t balance = 0;
};

// What a scan of all accounts returned from one snapshot, a backup or a replayed change stream. It
// must include the transfers that were acknowledged before `start_time`.
struct BalanceSnapshot {
  Duration start_time{};
  Duration end_time{};
  std::vector<AccountBalance> balances;
};

struct TransferHistory {
  // Indexed by account.
  std::vector<std::int64_t> initial_balances;
  std::vector<Transfer> transfers;
  std::vector<BalanceSnapshot> snapshots;
};

// Returns the first violation of each of these checkers:
//   account_set       Each snapshot has every account exactly once.
//   total_balance     The sum of a snapshot's balances is the initial sum.
//   negative_balance  No balance is below 0.
//   balance_bounds    Each balance is within the bounds that the acknowledged, concurrent and
//                     unknown transfers give. Without the last two, the bounds are equal.
Violations check_transfers(const TransferHistory& history);

}  // namespace waybill::checker
