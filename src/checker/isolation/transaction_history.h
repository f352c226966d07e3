#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "checker/history.h"

namespace waybill::checker {

// Identifies a document. A workload numbers the documents of all its collections, and uses new
// numbers after a drop. An absent document is an empty list.
using ListKey = std::int64_t;

// An append that was sent, or a read that returned.
struct Step {
  ListKey key = 0;
  // Unique among all appends to `key`, including those of aborted attempts. Empty for a read.
  std::optional<Event> appended_event;
  std::vector<Event> read_events;
};

// One attempt of a transaction, a snapshot session, or a single-document operation. A query outside
// a snapshot is one single-document operation per document.
struct Transaction {
  // On a clock that all clients share. For a read that may be stale (atClusterTime, a follower
  // read), `start_time` is the time up to which it must include acknowledged writes.
  Duration start_time{};
  Duration end_time{};
  // `refused` is an abort. The reads of any outcome must come from one snapshot.
  Outcome outcome = Outcome::completed;
  bool is_single_document = false;
  std::vector<Step> steps;
};

// In any order.
using TransactionHistory = std::vector<Transaction>;
using TransactionIndex = std::size_t;

// Parses one JSON object per line. "single_document" is optional:
//   {"start_us":1,"end_us":9,"outcome":"completed","single_document":false,
//    "steps":[{"key":1,"append":7},{"key":2,"read":[3,5]}]}
Result<TransactionHistory> parse_transaction_history(std::string_view text);

// Omits the beginning of a long list.
std::string format_events(std::span<const Event> events);

// Returns one line, such as "T4 (completed transaction, 1..9 us): append(1, 7) read(2) = [3, 5]".
std::string format_transaction(const TransactionHistory& history, TransactionIndex index);

}  // namespace waybill::checker
