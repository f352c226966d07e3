#pragma once

#include <compare>
#include <cstdint>
#include <limits>
#include <string>

#include "base/hybrid_clock.h"
#include "base/result.h"
#include "document/bson.h"

namespace waybill::router {

// A position in the order of all changes of a cluster, which is the same for every router.
struct ResumeToken {
  // Follows every change at `time`.
  static ResumeToken make_after(HybridTime time) {
    return {time, std::numeric_limits<std::uint32_t>::max()};
  }
  static Result<ResumeToken> parse(document::DocumentView token);
  // Returns {_data: <hexadecimal>}. The strings sort as the positions do.
  std::string to_document() const;
  // Every change up to this time precedes the position.
  HybridTime get_complete_time() const;

  auto operator<=>(const ResumeToken&) const = default;

  HybridTime time{};
  // A shard's identifier, or zero for the config service.
  std::uint32_t source_id = 0;
  std::uint32_t ordinal = 0;
  // The `invalidate` event that follows that change.
  bool is_invalidation = false;
};

}  // namespace waybill::router
