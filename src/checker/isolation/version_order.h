#pragma once

#include <cstddef>
#include <vector>

#include "checker/isolation/anomalies.h"

namespace waybill::checker {

// What a transaction read of a key, without its own appends.
struct ExternalRead {
  TransactionIndex reader = 0;
  std::size_t event_count = 0;
};

// The order of one key's committed appends, which its longest read reveals.
struct VersionOrder {
  ListKey key = 0;
  // The writer of each event of the longest read.
  std::vector<TransactionIndex> writers;
  // The writers of committed events that no read returned. They follow `writers` in unknown order.
  std::vector<TransactionIndex> unobserved_writers;
  // One per reader. Each is a prefix of the longest read.
  std::vector<ExternalRead> reads;
};

// Adds the anomalies within single keys to `report`. A transaction with an unknown outcome counts
// as committed if another one read any of its events. The result omits incompatible reads, and keys
// whose longest read has an aborted, unknown or duplicate event. Fails if two appends are equal.
Result<std::vector<VersionOrder>> infer_version_orders(const TransactionHistory& history,
                                                       AnomalyReport& report);

}  // namespace waybill::checker
