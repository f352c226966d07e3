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

// The value that the first component of a path names, and the components that remain.
struct PathStep {
  ValueView value;
  // Absent after the last component, and if the value is missing.
  std::optional<std::string_view> tail;
};

// Finds the first component of `path` in `document`, with the `search_cost` of DocumentView::get.
// Unlike split_path, it takes a time that is independent of the length of `path`, so it is safe to
// call for each element of an array.
inline PathStep find_first_component(DocumentView document, std::string_view path,
                                     std::size_t& search_cost) {
  for (const char* element = document.bytes().data() + 4; *element != 0;) {
    const auto type = static_cast<BsonType>(*element++);
    std::size_t size = 0;
    while (size < path.size() && element[size] == path[size] && element[size] != 0 &&
           element[size] != '.') {
      ++size;
    }
    const bool is_match = element[size] == 0 && (size == path.size() || path[size] == '.');
    while (element[size] != 0) ++size;
    search_cost += 8 + size;
    const char* payload = element + size + 1;
    const std::size_t payload_size = get_payload_size(type, payload);
    if (is_match) {
      return {ValueView(type, {payload, payload_size}),
              size == path.size() ? std::nullopt : std::optional(path.substr(size + 1))};
    }
    element = payload + payload_size;
  }
  return {};
}

inline PathStep find_first_component(DocumentView document, std::string_view path) {
  std::size_t search_cost = 0;
  return find_first_component(document, path, search_cost);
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

// A path whose first component is an array index.
struct IndexedPath {
  std::uint32_t index;
  std::optional<std::string_view> tail;
};

// Returns nullopt unless the first component is an index. Reads only the first bytes of `path`.
std::optional<IndexedPath> parse_indexed_path(std::string_view path);

// Returns the element of `array` at `index`, or a missing value.
ValueView get_array_element(DocumentView array, std::size_t index);

}  // namespace waybill::document
