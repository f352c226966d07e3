#pragma once

// The catalog's records of the commands that have started, and their outcomes.

#include <cstdint>
#include <optional>

#include "config/commands/plan.h"

namespace waybill::config {

// The catalog keeps the outcomes of this many finished commands.
inline constexpr std::uint64_t command_history_size = 256;
// Above this many records, it forgets the oldest running commands too. Their operations continue.
inline constexpr int max_command_record_count = 1280;

enum class CommandKind : std::uint8_t {
  // Finishes with its first change.
  single_change,
  // Starts a migration, or an operation on one collection, and finishes with it. Other changes may
  // precede that one, and must be harmless if the command ends there.
  operation,
  // Finishes when the drops of its first change have.
  database_drop,
};

// Returns the record, without a ticket, of a command whose planner returned `change`, or nullopt if
// that change only prepares the command.
std::optional<CommandRecord> describe_command(const Catalog& catalog, CommandKind kind,
                                              const CatalogChange& change);

// Requires that the ticket of `record` is higher than every recorded one.
void add_command(const Catalog& catalog, CommandRecord record, CatalogChange& change);

const CommandRecord* find_command(const Catalog& catalog, const messages::CommandTicket& ticket);

// For a ticket without a record: true unless the catalog proves that it has started no command.
bool is_forgotten(const Catalog& catalog, const messages::CommandTicket& ticket);

// Returns `record` with its outcome, or a deferral while its operation runs.
Result<CommandRecord> find_outcome(const Catalog& catalog, const CommandRecord& record);

// Adds to `change` the outcomes that `catalog` shows and has not recorded, and removes old records.
// Every change passes through this, so none can erase the evidence of an outcome.
void add_command_outcomes(const Catalog& catalog, CatalogChange& change);

}  // namespace waybill::config
