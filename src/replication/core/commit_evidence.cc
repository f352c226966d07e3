#include "replication/core/commit_evidence.h"

#include <utility>

namespace waybill::replication {

bool merge_evidence(CommitEvidence& evidence, const CommitEvidence& other) {
  if (other.set_id() == 0) return false;
  if (other.set_id() != evidence.set_id()) {
    evidence = other;
    return true;
  }
  // An accepted loss lowers the index, but raises the term.
  const bool has_later_entry =
      std::pair(other.term(), other.index()) > std::pair(evidence.term(), evidence.index());
  if (has_later_entry) {
    evidence.set_term(other.term());
    evidence.set_index(other.index());
  }
  if (other.time() <= evidence.time()) return has_later_entry;
  evidence.set_time(other.time());
  return true;
}

bool lacks_committed_entry(const LogPosition& last_position, const CommitEvidence& evidence) {
  return std::pair(last_position.term, last_position.index) <
             std::pair(Term{evidence.term()}, evidence.index()) ||
         last_position.time < HybridTime{evidence.time()};
}

}  // namespace waybill::replication
