#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <type_traits>

namespace waybill {

// Identifiers are ordered integers of distinct types. Zero means "none".

// One lifetime of a collection, from create to drop. Allocated by the config log, never reused.
enum class IncarnationId : std::uint64_t {};
// Rises with every split, merge and move of an incarnation.
enum class RoutingVersion : std::uint64_t {};
// The routing version at which a shard's set of owned keys last changed.
enum class ShardVersion : std::uint64_t {};
// Allocated by the config log, never reused.
enum class ShardId : std::uint32_t {};
// Allocated by the config log in increasing order.
enum class MigrationId : std::uint64_t {};

template <typename Enum>
  requires std::is_enum_v<Enum>
constexpr std::underlying_type_t<Enum> to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

template <typename Enum>
  requires std::is_enum_v<Enum>
constexpr Enum get_successor(Enum value) {
  return static_cast<Enum>(to_underlying(value) + 1);
}

// fmt formats every enumeration declared directly in this namespace as its integer.
template <typename Enum>
  requires std::is_enum_v<Enum>
constexpr auto format_as(Enum value) {
  return to_underlying(value);
}

}  // namespace waybill
