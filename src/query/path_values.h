#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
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

// In an array, such a component can be an index and a field name, but keys hold only one reading.
bool has_numeric_component(std::string_view path);

// Returns the values at `path`, as the distinct command and joins find them: with the elements of a
// final array in its place, and without absent fields.
std::vector<ValueView> list_leaf_values(DocumentView document, std::string_view path,
                                        bool expands_last_array = true);

// Copies `document` with `value` at `path`, replacing any other value than a document on the way. A
// missing value removes the field.
std::string replace_path_value(DocumentView document, std::string_view path, ValueView value);

// As replace_path_value, but sets `value` in each element of an array on the way, as $set does.
// Fails if the result exceeds `max_bytes`.
Result<std::string> set_path_value(DocumentView document, std::string_view path, ValueView value,
                                   std::size_t max_bytes);

// The components of each path that follow an array; nullopt for a path that ends at it.
using PathSuffixes = absl::InlinedVector<std::optional<std::string_view>, 4>;

// The rows of extract_path_values before the outermost array is expanded.
struct ArrayPaths {
  // Missing if there is only one row.
  ValueView array;
  // Bit i is set if path i takes its values from the elements.
  std::uint32_t array_mask = 0;
  // Of the paths in array_mask.
  PathSuffixes suffixes;
  // One per path. Those of the paths outside array_mask are in every row.
  absl::InlinedVector<ValueView, 4> cells;
};

Result<ArrayPaths> find_array_paths(DocumentView document, std::span<const std::string_view> paths);
// Appends the rows that one element of ArrayPaths::array gives, with one cell per suffix.
Status append_element_rows(ValueView element, const PathSuffixes& suffixes, PathValues& result);

}  // namespace waybill::query
