#pragma once

#include "config/context.h"

namespace waybill::config {

// Copies the shards' membership changes into the catalog, so that a new router finds a shard whose
// members have all been replaced. Runs on the primary and never returns.
Task<> run_membership_monitor(const Context& context);

// Precedes a command that can create `database`. Unless that exists, it finds the shards that have
// become unreachable since the monitor's last poll, so that the database is placed on another one.
Task<> probe_database_candidates(const Context& context, std::string_view database);

// Updates Catalog::unreachable_shards, also for those that have returned since the last poll.
Task<> probe_available_shards(const Context& context);

}  // namespace waybill::config
