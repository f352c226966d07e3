#pragma once

#include "checker/isolation/transaction_history.h"
#include "simulation/transactions/transaction_client.h"

namespace waybill::simulation {

// Appends unique events to lists and reads them: in transactions, in snapshot sessions and in
// single-document operations. Each generation of the lists has its own collection.
class LedgerWorkload {
 public:
  static constexpr std::int64_t list_count = 8;

  LedgerWorkload(Cluster& cluster, Recorder& recorder, simulated_runtime::Random& random)
      : cluster_(cluster), recorder_(recorder), random_(random) {}

  std::string get_collection() const { return format_collection(generation_); }
  // Call it before the collection is dropped or renamed. Later snapshots of it may be empty.
  void begin_generation() { ++generation_; }

  Task<> run_transaction(TransactionClient& client);
  Task<> run_snapshot_session(TransactionClient& client);
  Task<> run_single_operation(Session& session);
  // Returns false unless it has read every list.
  Task<bool> read_all_lists(Session& session);

  const checker::TransactionHistory& get_history() const { return history_; }

 private:
  // A transaction in progress.
  struct Attempt {
    std::size_t history_index = 0;
    std::int64_t generation = 0;
    // Whether its snapshot precedes the end of its generation. Unknown until its first answer.
    std::optional<bool> is_current;
  };

  static std::string format_collection(std::int64_t generation);
  Attempt begin_attempt(bool is_single_document);
  void end_attempt(const Attempt& attempt, checker::Outcome outcome);
  // Call it after each answered statement.
  void record_answer(Attempt& attempt) const;
  void record_read(const Attempt& attempt, std::int64_t list, std::string_view document);
  void record_append(const Attempt& attempt, std::int64_t list, checker::Event event);
  std::int64_t draw_list() { return random_.draw_between(0, list_count - 1); }

  // Each returns false if its statement has failed.
  Task<bool> read_list(TransactionClient& client, Attempt& attempt);
  Task<bool> scan_lists(TransactionClient& client, Attempt& attempt);
  Task<bool> upsert_event(TransactionClient& client, Attempt& attempt);
  Task<bool> append_by_search(TransactionClient& client, Attempt& attempt);
  Task<bool> read_single_list(Session& session, std::int64_t list);

  Cluster& cluster_;
  Recorder& recorder_;
  simulated_runtime::Random& random_;
  std::int64_t generation_ = 0;
  checker::TransactionHistory history_;
};

}  // namespace waybill::simulation
