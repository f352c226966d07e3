#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/hybrid_clock.h"
#include "storage/types.h"

namespace waybill::replication {

// The first entry has index 1.
using LogIndex = std::uint64_t;

enum class Term : std::uint64_t {};
constexpr std::uint64_t format_as(Term term) { return to_underlying(term); }

// After a recovery that may have lost entries, the term rises by at least this much, which ordinary
// elections never do. An index and a term therefore identify one entry in all histories of a set.
inline constexpr std::uint64_t min_recovery_term_step = 100'000;

// True if such a recovery lies between the two terms. A power cut of the whole set counts as one.
constexpr bool follows_recovery(Term previous_term, Term term) {
  return to_underlying(term) >= to_underlying(previous_term) + min_recovery_term_step;
}

// Identifies an entry, and with it every earlier entry of the log.
struct LogPosition {
  LogIndex index = 0;
  Term term{};
  // Rises strictly along the log.
  HybridTime time{};

  bool operator==(const LogPosition&) const = default;
};

inline storage::AppliedPosition to_applied_position(const LogPosition& position) {
  return {position.index, to_underlying(position.term), position.time};
}

inline LogPosition to_log_position(const storage::AppliedPosition& position) {
  return {position.index, Term{position.term}, position.time};
}

// The ticks after an entry that only the primary of its term may use. See Replica::reserve_time.
inline constexpr std::uint64_t reserved_tick_count = 1 << 15;

// A primary serves no causal read of a later time without appending another entry.
constexpr HybridTime get_reservation_end(const LogPosition& position) {
  return HybridTime{to_underlying(position.time) + reserved_tick_count};
}

enum class EntryKind : std::uint8_t {
  // The payload belongs to the state machine. Only these entries are passed to it.
  command = 1,
  // No payload. Advances the hybrid time of an idle log.
  no_op = 2,
  // The payload is a ReplicaSet. Also the first entry of every term.
  membership = 3,
};

// Does not own its payload, which lives as long as an EntryPointer to it.
struct Entry {
  LogPosition position;
  EntryKind kind = EntryKind::command;
  std::string_view payload;
};

using EntryPointer = std::shared_ptr<const Entry>;

EntryPointer make_entry(const LogPosition& position, EntryKind kind, std::string payload);

inline constexpr std::size_t max_payload_bytes = std::size_t{96} << 20;

}  // namespace waybill::replication
