#pragma once

#include <compare>
#include <cstdint>
#include <limits>
#include <string>
#include <tuple>

#include "base/hybrid_clock.h"
#include "base/result.h"
#include "document/bson.h"

namespace waybill::router {

// A position in the order of all changes of a cluster, which is the same for every router.
struct ResumeToken {
  static constexpr std::uint32_t no_source_id = std::numeric_limits<std::uint32_t>::max();
  static constexpr std::uint32_t statement_group = no_source_id - 1;

  // Follows every change at `time`, which every source has completed.
  static ResumeToken make_after(HybridTime time) { return {time, no_source_id}; }
  // The same position for a `time` that a client chose, and that no source need have reached.
  static ResumeToken make_unconfirmed(HybridTime time) { return {time, no_source_id, 1}; }
  static Result<ResumeToken> parse(document::DocumentView token);
  // Returns {_data: <hexadecimal>, _history: <hexadecimal>}. `_data` sorts as the positions do.
  // `_history` holds config_set_id and recovery_time.
  std::string to_document() const;
  // Every change up to this time precedes the position.
  HybridTime get_complete_time() const;

  bool is_unconfirmed() const { return *this == make_unconfirmed(time); }

  // Within one time, the changes with a statement_number follow those of every source.
  std::uint32_t get_group() const { return statement_number == 0 ? source_id : statement_group; }

  // config_set_id and recovery_time are no part of the position.
  auto operator<=>(const ResumeToken& other) const {
    const auto get_position = [](const ResumeToken& token) {
      return std::tuple(token.time, token.get_group(), token.statement_number, token.source_id,
                        token.ordinal, token.is_invalidation);
    };
    return get_position(*this) <=> get_position(other);
  }
  bool operator==(const ResumeToken& other) const { return std::is_eq(*this <=> other); }

  HybridTime time{};
  // A shard's identifier, or zero for the config service.
  std::uint32_t source_id = 0;
  std::uint32_t ordinal = 0;
  // The `invalidate` event that follows that change.
  bool is_invalidation = false;
  // Identifies the cluster. Zero if the token has no `_history`, and recovery_time is thus unknown.
  std::uint64_t config_set_id = 0;
  // Zero unless `time` is within the outage before a messages::Recovery. It then has that
  // recovery's time, which tells this token from one of the history that was given up.
  HybridTime recovery_time{};
  // See messages::Change.statement_number.
  std::uint32_t statement_number = 0;
};

}  // namespace waybill::router
