#pragma once

// An exact patch: bytes that turn one named predecessor into its successor.
//
//   patch = predecessor_checksum:u64 delta            (little-endian; see storage/delta.h)

#include <absl/container/inlined_vector.h>

#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "storage/delta.h"

namespace waybill::shard {

using storage::CommonSpan;
using storage::CommonSpans;

// The patch of `successor` that copies common spans. All other bytes are its literals.
class PatchLayout {
 public:
  // `spans` may have any order, and must not overlap in the successor.
  PatchLayout(std::string_view successor, CommonSpans spans);

  std::size_t get_patch_size() const;
  // Returns the offset in the patch of `part`, a view into the successor that overlaps no span.
  std::size_t find_literal(std::string_view part) const;
  std::string encode_patch(std::string_view predecessor) const;

 private:
  std::string_view successor_;
  // In the successor's order.
  CommonSpans copies_;
  // Element i is the number of bytes that the first i copies save.
  absl::InlinedVector<std::size_t, 5> saved_bytes_{0};
};

// Returns nothing if `patch` is empty.
std::string_view get_delta(std::string_view patch);
// Fails with corruption if `patch` is malformed or names another predecessor.
Result<std::string> apply_patch(std::string_view predecessor, std::string_view patch);

}  // namespace waybill::shard
