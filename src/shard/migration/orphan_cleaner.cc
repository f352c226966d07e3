#include "shard/migration/orphan_cleaner.h"

#include <algorithm>

#include "shard/ownership/catalog_changes.h"
#include "shard/state/paced_read.h"
#include "shard/write/document_writer.h"

namespace waybill::shard {
namespace {

// Returns the collection if `interval` is its first orphaned range.
const Collection* find_orphan_holder(const Catalog& catalog, IncarnationId incarnation,
                                     const KeyInterval& interval) {
  const Collection* collection = catalog.find_collection(incarnation);
  if (collection == nullptr || collection->record.orphaned_ranges().empty()) return nullptr;
  return decode_interval(collection->record.orphaned_ranges(0)) == interval ? collection : nullptr;
}

}  // namespace

Task<> OrphanCleaner::run_cleanup() {
  while (true) {
    const auto& collections = context_.catalog.get_collections();
    const auto found = std::ranges::find_if(collections, [](const auto& entry) {
      return !entry.second.record.orphaned_ranges().empty();
    });
    if (found == collections.end()) {
      co_await context_.catalog.wait_for_change();
      continue;
    }
    const Status status = co_await remove_orphaned_ranges(found->first);
    if (!status.ok()) co_await sleep_for(context_.runtime, context_.options.retry_delay);
  }
}

Task<Status> OrphanCleaner::remove_orphaned_ranges(IncarnationId incarnation) {
  const Mutex::Lock lock = co_await mutex_.lock();
  while (true) {
    const Collection* collection = context_.catalog.find_collection(incarnation);
    if (collection == nullptr || collection->record.orphaned_ranges().empty()) co_return Status();
    const KeyInterval interval = decode_interval(collection->record.orphaned_ranges(0));
    if (!collection->schema->indexes.get_indexes().empty()) {
      CO_RETURN_IF_ERROR(co_await remove_index_entries(incarnation, interval));
    }
    CO_RETURN_IF_ERROR(co_await remove_documents(incarnation, interval));
  }
}

Task<Status> OrphanCleaner::remove_index_entries(IncarnationId incarnation,
                                                 const KeyInterval& interval) {
  const std::string prefix = context_.catalog.find_collection(incarnation)->schema->document_prefix;
  storage::RangeReader reader(context_.store, make_interval_range(prefix, interval),
                              context_.options.slice_documents, context_.options.slice_bytes);
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(std::vector<storage::KeyValue> entries,
                        co_await read_paced_chunk(context_.store, reader));
    WriteBatch write_batch(context_);
    const Collection* collection = nullptr;
    const WriteBatch::Step begin_step = [&] {
      collection = find_orphan_holder(context_.catalog, incarnation, interval);
      return Status();
    };
    const WriteBatch::ItemStep stage_removal = [&](std::size_t index) {
      if (collection == nullptr) return Status();
      const DocumentChange removal{std::string_view(entries[index].key).substr(prefix.size()),
                                   storage::make_value(entries[index].value), nullptr};
      return document_writer_.stage_change(write_batch, *collection, removal,
                                           {.put_kind = std::nullopt});
    };
    CO_RETURN_IF_ERROR(co_await write_batch.run_slices(entries.size(), begin_step, stage_removal));
    CO_RETURN_IF_ERROR(co_await write_batch.wait_for_commit());
  }
  co_return Status();
}

Task<Status> OrphanCleaner::remove_documents(IncarnationId incarnation,
                                             const KeyInterval& interval) {
  WriteBatch write_batch(context_);
  const WriteBatch::Step step = [&]() -> Status {
    const Collection* collection = find_orphan_holder(context_.catalog, incarnation, interval);
    if (collection == nullptr) return {};
    CHECK(!collection->owned.overlaps(interval), "an orphaned range of incarnation {} is owned",
          incarnation);
    CollectionRecord record = collection->record;
    record.mutable_orphaned_ranges()->DeleteSubrange(0, 1);
    write_batch.remove_range(make_interval_range(collection->schema->document_prefix, interval));
    stage_collection(write_batch, incarnation, record);
    return {};
  };
  co_return co_await write_batch.commit_step(step);
}

}  // namespace waybill::shard
