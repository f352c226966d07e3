#pragma once

#include <array>
#include <string_view>
#include <utility>

namespace waybill::query {

// A constant mapping from operator names to values, searched linearly.
template <typename T, std::size_t size>
constexpr auto make_name_table(const std::pair<std::string_view, T> (&entries)[size]) {
  return std::to_array(entries);
}

// Returns null if `table` has no entry called `name`.
template <typename T, std::size_t size>
const T* find_by_name(const std::array<std::pair<std::string_view, T>, size>& table,
                      std::string_view name) {
  for (const auto& [candidate, value] : table) {
    if (candidate == name) return &value;
  }
  return nullptr;
}

}  // namespace waybill::query
