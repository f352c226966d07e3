#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "document/bson.h"

namespace waybill::document {

// A dotted path divided at its first dot.
struct PathSplit {
  std::string_view head;
  // Absent if the path has one component. It can be empty: "a." has the components "a" and "".
  std::optional<std::string_view> tail;
};

inline PathSplit split_path(std::string_view path) {
  for (std::size_t index = 0; index < path.size(); ++index) {
    if (path[index] == '.') return {path.substr(0, index), path.substr(index + 1)};
  }
  return {path, std::nullopt};
}

// True if `path` is `prefix`, or `prefix` followed by more components.
inline bool has_path_prefix(std::string_view path, std::string_view prefix) {
  return path.starts_with(prefix) && (path.size() == prefix.size() || path[prefix.size()] == '.');
}

// True for the fields of a DBRef, which may start with `$`.
inline bool is_reference_field(std::string_view name) {
  return name == "$ref" || name == "$id" || name == "$db";
}

// True if `path` has at most max_stored_depth components, and none is empty or starts with `$`.
bool is_plain_path(std::string_view path);

// Returns the value of a component that is a decimal number without leading zeros.
std::optional<std::uint32_t> parse_array_index(std::string_view component);

// Returns the element of `array` at `index`, or a missing value.
ValueView get_array_element(DocumentView array, std::size_t index);

}  // namespace waybill::document
