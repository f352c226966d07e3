#include "shard/global_index/global_index_context.h"
#include "shard/ownership/ownership_check.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

Task<Status> run_item_steps(TransactionContext& context, const messages::RequestHeader& header,
                            const KeyAccess& access, const ItemStager& stage_item) {
  OwnershipCheck& ownership_check = context.read_context.ownership_check;
  const MonotonicTime deadline = ownership_check.get_deadline(header);
  WriteBatch write_batch(context);
  CO_RETURN_IF_ERROR(write_batch.check_primary());
  const std::size_t item_count = access.keys.size();
  for (std::size_t next_index = 0; next_index < item_count;) {
    co_await yield_if_needed(context.runtime);
    if (access.is_write && write_batch.lacks_capacity())
      CO_RETURN_IF_ERROR(co_await write_batch.wait_for_capacity());
    const std::size_t end_index =
        std::min(item_count, next_index + context.options.slice_documents);
    KeyAccess slice{.is_write = true, .ignores_locks = true, .ignores_loss = access.ignores_loss};
    slice.keys.assign(access.keys.begin() + next_index, access.keys.begin() + end_index);
    CO_ASSIGN_OR_RETURN(const Collection* collection,
                        co_await ownership_check.admit_request(header, slice, deadline));
    CO_RETURN_IF_ERROR(write_batch.check_primary());
    Status status;
    do {
      status = stage_item(write_batch, *collection, static_cast<int>(next_index));
    } while (status.ok() && ++next_index < end_index && !write_batch.is_slice_full());
    write_batch.append_staged(ownership_check.select_write_urgency());
    if (!write_batch.has_missing()) {
      CO_RETURN_IF_ERROR(status);
      write_batch.release_loaded();
      continue;
    }
    // One disk job loads the whole slice.
    for (std::size_t index = next_index + 1; write_batch.has_missing_key() && index < end_index;
         ++index) {
      std::string key = collection->schema->make_document_key(access.keys[index]);
      if (!context.store.is_large(key)) write_batch.request_key(std::move(key));
    }
    CO_RETURN_IF_ERROR(co_await write_batch.load_missing());
  }
  co_return co_await write_batch.wait_for_commit(get_request_deadline(context.runtime));
}

}  // namespace waybill::shard
