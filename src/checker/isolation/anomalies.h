#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "checker/isolation/transaction_history.h"
#include "checker/promises.h"

namespace waybill::checker {

// The G numbers are those of Adya's definitions of isolation levels.
enum class AnomalyType : std::uint8_t {
  g0,             // A cycle of write-write dependencies.
  g1a,            // A read of an aborted transaction's append.
  g1b,            // A read of a list between two appends of another transaction.
  g1c,            // A cycle of write-write and write-read dependencies.
  g_single,       // A cycle with one read-write dependency: read skew.
  g_nonadjacent,  // A cycle with several read-write dependencies, no two of them consecutive.
  lost_update,    // A transaction appended to a list that had changed since its read.
  duplicate_event,
  unknown_event,           // A read of an event that nobody appended to that key.
  incompatible_order,      // Two reads of a key, neither of which is a prefix of the other.
  internal_inconsistency,  // A read contradicts the earlier steps of its own transaction.
  // Snapshot isolation allows the remaining anomalies, and Waybill does not.
  lost_write,      // A list lacks an acknowledged append, but has one that began after it.
  stale_snapshot,  // A snapshot lacks a commit that was acknowledged or read before it began.
  partial_commit,  // A single-document read saw a commit, and a later one missed it on another key.
  real_time_order,  // Any other order of reads and commits that contradicts their times.
};

std::string_view get_anomaly_name(AnomalyType type);

// Keeps a count and one example per type: the first of those with the fewest transactions.
class AnomalyReport {
 public:
  explicit AnomalyReport(const TransactionHistory& history) : history_(history) {}

  // `transactions` are those that `description` names.
  void add_anomaly(AnomalyType type, std::string description,
                   std::vector<TransactionIndex> transactions);

  // Each violation has the anomaly's name as its checker, and lists the example's transactions.
  Violations get_violations() const;

 private:
  struct Example {
    std::size_t occurrence_count = 0;
    std::string description;
    std::vector<TransactionIndex> transactions;
  };

  const TransactionHistory& history_;
  std::map<AnomalyType, Example> examples_;
};

}  // namespace waybill::checker
