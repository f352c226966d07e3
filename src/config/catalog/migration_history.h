#pragma once

#include "base/time.h"
#include "config/catalog/catalog.h"

namespace waybill::config {

// The catalog keeps the outcomes of about this many migrations.
inline constexpr std::uint64_t migration_history_size = 256;

// A later outcome replaces the one in its slot.
inline std::uint64_t get_history_slot(const messages::MigrationOutcome& outcome) {
  return outcome.id() % migration_history_size;
}

// Adds the outcome of each migration that `change` decides.
inline void add_migration_outcomes(const Catalog& catalog, WallTime now, CatalogChange& change) {
  for (const MigrationRecord& migration : change.migrations()) {
    const messages::MigrationDescription& description = migration.description();
    const MigrationRecord* previous = catalog.find_migration(MigrationId{description.id()});
    if (migration.state() == MigrationRecord::UNDECIDED || previous == nullptr ||
        previous->state() != MigrationRecord::UNDECIDED) {
      continue;
    }
    messages::MigrationOutcome& outcome = *change.add_migration_outcomes();
    outcome.set_id(description.id());
    outcome.set_collection(description.collection().name());
    outcome.set_donor_name(description.donor().name());
    outcome.set_recipient_name(description.recipient().name());
    outcome.set_is_committed(migration.state() == MigrationRecord::COMMITTED);
    outcome.set_start_reason(migration.start_reason());
    outcome.set_abort_reason(migration.abort_reason());
    outcome.set_unix_ms(to_milliseconds(now.time_since_epoch()));
  }
}

}  // namespace waybill::config
