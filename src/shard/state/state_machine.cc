#include "shard/state/state_machine.h"

#include "shard/ownership/catalog.h"
#include "shard/state/overlay.h"
#include "shard/state/range_reader.h"
#include "shard/state/storage_keys.h"

namespace waybill::shard {
namespace {

constexpr std::size_t catalog_chunk_entries = 4096;

void add_to_batch(storage::WriteBatch& batch, Mutation mutation) {
  if (mutation.kind == MutationKind::remove_range) {
    batch.remove_range({std::move(mutation.key), *mutation.value});
    return;
  }
  const bool is_cached = mutation.kind == MutationKind::put;
  batch.put(std::move(mutation.key), std::move(mutation.value),
            is_cached ? storage::CachePolicy::keep : storage::CachePolicy::bypass);
}

}  // namespace

Task<Status> StateMachine::load_state() {
  // The Store may already hold another state, so the old catalog must not admit requests.
  context_.catalog.clear();
  context_.overlay.clear();
  context_.runtime.get_hybrid_clock().observe_time(context_.store.get_applied_position().time);

  std::vector<Mutation> content;
  RangeReader reader(context_.store, storage::make_prefix_range(catalog_tag),
                     catalog_chunk_entries);
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(std::vector<storage::KeyValue> entries, co_await reader.read_chunk());
    for (auto& [key, value] : entries) {
      content.push_back({MutationKind::put, std::move(key), storage::make_value(std::move(value))});
    }
  }
  co_return context_.catalog.apply_mutations(content);
}

Task<Status> StateMachine::apply_entry(const replication::Entry& entry) {
  const replication::LogPosition& position = entry.position;
  if (position.index <= context_.store.get_applied_index()) co_return Status();

  std::optional<std::vector<Mutation>> mutations = context_.overlay.take_entry(position.index);
  if (mutations) {
    listener_.observe_commit(*mutations);
  } else {
    CO_ASSIGN_OR_RETURN(mutations, decode_payload(entry.payload));
  }
  CO_RETURN_IF_ERROR(context_.catalog.apply_mutations(*mutations));

  storage::WriteBatch batch;
  batch.get_mutations().reserve(mutations->size());
  for (Mutation& mutation : *mutations) add_to_batch(batch, std::move(mutation));
  context_.store.apply(std::move(batch),
                       {position.index, to_underlying(position.term), position.time});
  co_return Status();
}

void StateMachine::handle_step_up(replication::Term /*term*/) { listener_.start_primary_tasks(); }

void StateMachine::handle_step_down() {
  listener_.stop_primary_tasks();
  context_.overlay.clear();
  context_.catalog.end_pending_change();
}

}  // namespace waybill::shard
