#pragma once

#include <optional>
#include <span>
#include <vector>

#include "replication/log/format.h"

namespace waybill::replication {

// What elections and log matching must know about a log without reading it: the term of every
// index, and the membership entries.
class TermIndex {
 public:
  // An empty log that follows `base`.
  explicit TermIndex(EntryId base = {}) : base_index_(base.index), term_ends_{base} {}

  // The index before the first retained entry. Its term is still known.
  LogIndex get_base_index() const { return base_index_; }
  EntryId get_last_id() const { return term_ends_.back(); }
  // Returns nullopt outside [base index, last index].
  std::optional<Term> find_term(LogIndex index) const;
  bool contains(EntryId id) const { return find_term(id.index) == id.term; }
  // The last entry of each term, oldest first.
  const std::vector<EntryId>& get_term_ends() const { return term_ends_; }
  // Returns the last index at which this log equals the one with `other_term_ends`, or nullopt if
  // that is before the base index.
  std::optional<LogIndex> find_last_match(std::span<const EntryId> other_term_ends) const;
  // Returns null if the log has no membership entry.
  const Entry* find_last_membership() const {
    return memberships_.empty() ? nullptr : memberships_.back().get();
  }
  // Returns the last membership that an entry of another kind follows, or null. A primary appends
  // those only after its first entry has committed, so the set's identifier in it is final.
  const Entry* find_established_membership() const;

  // Requires the index after the last, and a term that is not lower.
  void append_record(const Entry& record);
  // Requires `index` in (base index, last index].
  void truncate_from(LogIndex index);
  void trim_through(LogIndex index);

 private:
  LogIndex base_index_;
  std::vector<EntryId> term_ends_;
  std::vector<EntryPointer> memberships_;
};

}  // namespace waybill::replication
