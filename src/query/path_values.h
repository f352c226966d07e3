#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query {

// The values that a list of paths has in one document, as sort keys and index keys combine them.
struct PathValues {
  // Rows of one value per path. An array on a path gives one row per element, and paths through the
  // same array take their values from the same element. An absent value is missing, and an empty
  // array at the end of a path is undefined.
  absl::InlinedVector<ValueView, 4> cells;
  // True if a path passes through or ends at an array.
  bool has_array = false;
};

inline constexpr std::size_t max_key_path_count = 32;

// Requires at most max_key_path_count paths. Fails with cannot_index_parallel_arrays if two paths
// pass through different arrays of which neither contains the other.
Result<PathValues> extract_path_values(DocumentView document,
                                       std::span<const std::string_view> paths);

}  // namespace waybill::query
