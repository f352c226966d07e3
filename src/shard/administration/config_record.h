#pragma once

#include <span>

// The value of config_set_id_key. Call the functions that take a WriteBatch only inside its steps.

#include "messages/shard_administration.pb.h"
#include "shard/records.pb.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

Result<ConfigRecord> read_config_record(WriteBatch& write_batch);

// Passes the shard to `config_set_id`. It keeps the list of shards of the former config service.
// `is_confirmed` says that the new catalog has nothing for the shard that the shard lacks.
// See ReadCatalogRequest for `recovered_set_ids`.
Status stage_config_set_id(WriteBatch& write_batch, std::uint64_t config_set_id, bool is_confirmed,
                           std::span<const std::uint64_t> recovered_set_ids = {});

// The check of stage_catalog_version, against the applied state and without a log entry.
Task<Status> check_catalog_history(LogContext& context, const messages::CatalogHistory& history);

// Logs the request's catalog version and list of shards. Fails if its history lacks the version
// that the shard has logged.
Status stage_catalog_version(WriteBatch& write_batch, const messages::ClaimShardRequest& request);

// True from an election that may have lost entries until commit_confirmation. See
// messages.ConfirmShardRequest.
bool awaits_confirmation(const LogContext& context);
// Takes effect on the primary at once, because an exhausted disk must not stop reads.
Task<Status> commit_confirmation(LogContext& context);

// Logs a gap in the history at each recovery that awaits its confirmation.
Task<Status> commit_history_gap(LogContext& context);
// True if the history has a gap at the recovery that began `term`. Fails with shard_behind until a
// gap or a confirmation has decided that.
Task<Result<bool>> has_history_gap(const LogContext& context, replication::Term term);

// Adds the messages.ClaimRefusal that tells a config service to stop serving.
Error mark_catalog_outdated(Error refusal);

}  // namespace waybill::shard
