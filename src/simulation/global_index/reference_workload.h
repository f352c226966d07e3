#pragma once

#include <deque>
#include <map>

#include "checker/lookups.h"
#include "simulation/client.h"
#include "simulation/parameter_source.h"
#include "simulation/transactions/transaction_client.h"

namespace waybill::simulation {

// Writes and looks up documents with a unique global index on `code`, and one on `phones` and
// `rank` that an operator drops and builds while moving the ranges of all three collections.
class ReferenceWorkload {
 public:
  ReferenceWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source);

  // Requires that no fault has begun.
  Task<> create_collection();
  void start();
  void stop() { tasks_.cancel_all(); }
  // After the faults, beside the RecoveryCheck: verifies the indexes and drops the database.
  void start_final_check();
  // Waits for that, and runs the checker.
  Task<> finish();

 private:
  struct Writer {
    Writer(Cluster& cluster, Recorder& recorder, RetryPolicy policy)
        : client(cluster, recorder, policy),
          transactions(cluster, recorder, policy, "references") {}

    Client client;
    TransactionClient transactions;
    // The documents that it has inserted and not tried to delete.
    std::vector<std::size_t> document_indexes;
  };

  Task<> run_writer(Writer& writer);
  // Adds a version that begins now, and returns its fields as JSON.
  std::string begin_version(std::size_t document_index, std::optional<std::int64_t> code = {});
  void end_version(std::size_t document_index, const CommandResult& result,
                   std::size_t statement_index = 0);
  std::string format_update(std::size_t document_index, std::optional<std::int64_t> code = {});
  Task<> insert_documents(Writer& writer);
  Task<> update_document(Writer& writer);
  Task<> delete_document(Writer& writer);
  // One transaction gives a document the code of another.
  Task<> hand_over_code(Writer& writer);
  Task<> look_up_documents(Writer& writer);
  // Adds a job, or takes one through the index. A retry must not take a second.
  Task<> work_on_jobs(Writer& writer);
  Task<> run_operator(Client& client);
  Task<> create_index(Client& client, bool is_unique);
  Task<> move_entries(Client& client);
  // Returns false if it has to be repeated.
  Task<bool> check_final_state(Client& client);
  Task<> run_final_check();

  Cluster& cluster_;
  Recorder& recorder_;
  simulated_runtime::Random random_;
  bool is_enabled_;
  bool is_checked_ = false;
  int writer_count_ = 0;
  std::int64_t phone_count_ = 0;
  Duration attempt_timeout_{};
  std::int64_t last_number_ = 1000;
  checker::ReferenceHistory history_;
  std::deque<Writer> writers_;
  TaskGroup tasks_;
};

}  // namespace waybill::simulation
