#pragma once

// Stages changes to the Catalog. Call these only inside WriteBatch::run_step.

#include "shard/ownership/catalog.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

inline void stage_collection(WriteBatch& write_batch, IncarnationId incarnation,
                             const CollectionRecord& record) {
  write_batch.put(make_key(collection_tag, incarnation), record.SerializeAsString(),
                  MutationKind::put_uncached);
}

// Requires that the collection's record exists or is already staged.
inline void stage_ownership(WriteBatch& write_batch, IncarnationId incarnation,
                            const IntervalSet::Edit& edit) {
  for (const std::string& min : edit.removed_mins) {
    write_batch.remove(make_key(owned_interval_tag, incarnation, min));
  }
  for (const KeyInterval& interval : edit.inserted) {
    write_batch.put(make_key(owned_interval_tag, incarnation, interval.min), interval.max,
                    MutationKind::put_uncached);
  }
}

// Removes what an abandoned re-keying has copied to the layout that `schema` does not use.
inline void stage_unused_layout_removal(WriteBatch& write_batch, const Schema& schema) {
  for (std::string prefix : {schema.document_prefix, schema.indexes_prefix}) {
    prefix.back() ^= 1;
    write_batch.remove_range(storage::make_prefix_range(prefix));
  }
}

inline void stage_migration(WriteBatch& write_batch, const MigrationRecord& record) {
  write_batch.put(std::string(migration_key), record.SerializeAsString(),
                  MutationKind::put_uncached);
}

// Records that migration `id` is over, and leaves it if the shard had joined it.
inline void stage_migration_end(WriteBatch& write_batch, std::uint64_t id) {
  const Catalog& catalog = write_batch.get_context().catalog;
  MigrationRecord record;
  if (!catalog.is_migration_active(id)) record = catalog.get_migration();
  record.set_last_finished_id(std::max(catalog.get_migration().last_finished_id(), id));
  stage_migration(write_batch, record);
}

inline void stage_logged_time(WriteBatch& write_batch, std::int64_t logged_time_ms) {
  std::string value;
  append_little_endian(value, logged_time_ms);
  write_batch.put(std::string(logged_time_key), std::move(value), MutationKind::put_uncached);
}

}  // namespace waybill::shard
