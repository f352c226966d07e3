#pragma once

// A model of collection names, index definitions and users.

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "checker/history.h"

namespace waybill::checker {

// The expireAfterSeconds of a collection's indexes by name, or one value under a user's role. Every
// command sets a value that no other does, so a read reveals each lost or repeated command.
using Definitions = std::map<std::string, Event>;

enum class CatalogAction : std::uint8_t {
  create,  // Creates the entry, unless it exists.
  drop,
  rename,          // Requires the entry, and no `target`.
  replace_target,  // A rename with dropTarget.
  define,          // Creates the entry if necessary, and requires that it lacks `field`.
  redefine,        // Requires `field`.
  undefine,
  read,
};

// One command on one entry, which is a collection or a user.
struct CatalogOperation {
  CatalogAction action = CatalogAction::read;
  std::string name;
  std::string target;
  std::string field;
  Event value = 0;
  // What a read returned. Absent: the entry does not exist.
  std::optional<Definitions> definitions;
  Duration start_time{};
  // If the outcome is unknown, the time after which the operation must not take effect.
  Duration end_time = Duration::max();
  Outcome outcome = Outcome::unknown;
};

inline constexpr std::size_t max_catalog_operation_count = 128;

// Whether a sequential order of the operations, from an empty catalog, respects real time and
// explains every result. The search is exponential in the number of unknown outcomes.
bool is_catalog_linearizable(std::span<const CatalogOperation> operations);

// Returns one line per operation.
std::string format_catalog_history(std::span<const CatalogOperation> operations);

}  // namespace waybill::checker
