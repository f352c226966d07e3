#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "checker/history.h"

namespace waybill::checker {

struct Violation {
  // The name of the checker, such as "single_owner".
  std::string checker;
  std::string description;
};
using Violations = std::vector<Violation>;

// A member's replicated state at one point of its log.
struct ReplicaDigest {
  std::string replica_set;
  // The member and the occasion, for the description of a violation.
  std::string source;
  std::uint64_t applied_index = 0;
  std::uint64_t digest = 0;
};

// True for the codes on which MongoDB drivers retry.
bool is_retryable_code(std::int32_t error_code);

// Each checker returns at most one violation per document or replica set.

// Each document's writes and primary reads are linearizable.
Violations check_saved_means_majority(const History& history);

// No write took effect twice or in two documents, no document holds an event that was not written
// to it, and no scan returned a document twice.
Violations check_single_owner(const History& history);

// All digests of one replica set at one applied index are equal.
Violations check_idempotent_replay(const std::vector<ReplicaDigest>& digests);

// Each follower read returned a state that the document had at most `max_follower_lag` earlier,
// and no older state than its session had seen. Skips documents that are not linearizable anyway.
Violations check_bounded_follower_reads(const History& history, Duration max_follower_lag);

// No refused write took effect, and every error was retryable or documented as final.
Violations check_refuse_dont_guess(const History& history);

// Runs the four checkers that take a history.
Violations check_history(const History& history, Duration max_follower_lag);

}  // namespace waybill::checker
