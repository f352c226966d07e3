#include "replication/log/term_index.h"

#include <algorithm>

namespace waybill::replication {

std::optional<Term> TermIndex::find_term(LogIndex index) const {
  if (index < base_index_ || index > get_last_id().index) return std::nullopt;
  return std::ranges::lower_bound(term_ends_, index, {}, &EntryId::index)->term;
}

std::optional<LogIndex> TermIndex::find_last_match(std::span<const EntryId> other_term_ends) const {
  // The entries of one term start at the same index in every log.
  for (auto own = term_ends_.rbegin(); own != term_ends_.rend(); ++own) {
    const auto other = std::ranges::find(other_term_ends, own->term, &EntryId::term);
    if (other == other_term_ends.end()) continue;
    const EntryId match{std::min(own->index, other->index), own->term};
    return contains(match) ? std::optional(match.index) : std::nullopt;
  }
  return std::nullopt;
}

const Entry* TermIndex::find_established_membership() const {
  LogIndex end_index = get_last_id().index;
  for (auto entry = memberships_.rbegin(); entry != memberships_.rend(); ++entry, --end_index) {
    if ((*entry)->position.index < end_index) return entry->get();
  }
  return nullptr;
}

void TermIndex::append_record(const Entry& record) {
  const EntryId id = to_entry_id(record.position);
  const EntryId last = get_last_id();
  CHECK(id.index == last.index + 1 && id.term >= last.term,
        "index={} term={} cannot follow index={} term={}", id.index, id.term, last.index,
        last.term);
  if (id.term == last.term) {
    term_ends_.back() = id;
  } else {
    term_ends_.push_back(id);
  }
  if (record.kind == EntryKind::membership)
    memberships_.push_back(make_entry(record.position, record.kind, std::string(record.payload)));
}

void TermIndex::truncate_from(LogIndex index) {
  CHECK(index > base_index_ && index <= get_last_id().index, "index={} base_index={}", index,
        base_index_);
  const auto kept = std::ranges::lower_bound(term_ends_, index - 1, {}, &EntryId::index);
  kept->index = index - 1;
  term_ends_.erase(kept + 1, term_ends_.end());
  std::erase_if(memberships_,
                [index](const EntryPointer& entry) { return entry->position.index >= index; });
}

void TermIndex::trim_through(LogIndex index) {
  base_index_ = index;
  std::erase_if(term_ends_, [index](const EntryId& end) { return end.index < index; });
  std::erase_if(memberships_,
                [index](const EntryPointer& entry) { return entry->position.index <= index; });
}

}  // namespace waybill::replication
