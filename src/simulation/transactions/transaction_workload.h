#pragma once

#include <deque>

#include "simulation/parameter_source.h"
#include "simulation/transactions/ledger_workload.h"
#include "simulation/transactions/transfer_observers.h"

namespace waybill::simulation {

// Runs LedgerWorkload and TransferWorkload in their own database, beside an operator who moves,
// shards, indexes, drops and renames their collections.
class TransactionWorkload {
 public:
  TransactionWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source);

  // Requires that no fault has begun.
  Task<> create_collections();
  void start();
  void stop() { tasks_.cancel_all(); }
  // After the faults, beside the RecoveryCheck: reads the final state, which no lock may block for
  // long, and then drops the database, whose documents that check does not expect.
  void start_final_check();
  // Waits for that.
  Task<> finish();
  // For the result of a roll-forward.
  Status add_restored_state(const std::string& directory, const backup::Manifest& manifest);
  // Runs the checkers. Call it last.
  void record_violations();

 private:
  using Command = Task<> (TransactionWorkload::*)(Client& client);

  Task<> run_session(TransactionClient& transactions, Client& client);
  Task<> run_operator(Client& client);
  std::string draw_collection();
  Task<> shard_collection(Client& client, std::string collection);
  Task<> move_range_of(Client& client, std::string collection);
  Task<> move_range(Client& client) { return move_range_of(client, draw_collection()); }
  Task<> shard_ledgers(Client& client) {
    return shard_collection(client, ledgers_.get_collection());
  }
  Task<> change_index(Client& client);
  Task<> end_generation(Client& client);
  // Returns false if it has to be repeated.
  Task<bool> read_final_state(TransactionClient& transactions, Client& client);
  Task<> check_final_state();
  Task<> run_final_check();

  Cluster& cluster_;
  Recorder& recorder_;
  simulated_runtime::Random random_;
  bool is_enabled_;
  bool is_checked_ = false;
  int session_count_ = 0;
  Duration attempt_timeout_{};
  WeightedChoice<Command> commands_;
  // By collection: the field of the last shardCollection.
  std::map<std::string, std::string> shard_key_fields_;
  LedgerWorkload ledgers_;
  TransferWorkload transfers_;
  TransferStream stream_;
  bool has_stream_;
  bool has_backups_;
  std::deque<Client> clients_;
  std::deque<TransactionClient> transaction_clients_;
  TaskGroup tasks_;
};

}  // namespace waybill::simulation
