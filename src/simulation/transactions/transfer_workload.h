#pragma once

#include "checker/isolation/transfers.h"
#include "simulation/transactions/transaction_client.h"

namespace waybill::simulation {

inline const std::string account_collection = "accounts";

// Moves money between accounts in transactions, and reads all balances from snapshots.
class TransferWorkload {
 public:
  static constexpr std::size_t account_count = 8;
  static constexpr std::int64_t initial_balance = 100;

  TransferWorkload(Cluster& cluster, simulated_runtime::Random& random);

  // Returns false if it has to be repeated.
  static Task<bool> create_accounts(Session& session);
  Task<checker::Outcome> run_transfer(TransactionClient& client);
  // Returns false unless it has read every account.
  Task<bool> read_balances(TransactionClient& client);

  // `documents` must include the transfers that were acknowledged before `start_time`.
  void add_snapshot(Duration start_time, std::span<const std::string> documents);
  const checker::TransferHistory& get_history() const { return history_; }

 private:
  // Returns false if a statement has failed, or the balance is too low.
  Task<bool> write_transfer(TransactionClient& client, checker::Transfer transfer);

  Cluster& cluster_;
  simulated_runtime::Random& random_;
  checker::TransferHistory history_;
};

}  // namespace waybill::simulation
