#include "shard/state/state_machine.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "replication/range_replay.h"
#include "runtime/executor.h"
#include "shard/ownership/catalog.h"
#include "shard/state/fragment_log.h"
#include "shard/state/overlay.h"
#include "shard/state/patch.h"
#include "shard/state/shard_key_cache.h"
#include "shard/state/storage_keys.h"
#include "storage/store/range_reader.h"

namespace waybill::shard {
namespace {

constexpr std::size_t max_prefetch_count = 256;
// The memory of a larger entry's mutations is not kept for the next.
constexpr std::size_t max_reused_mutation_count = 256;
constexpr std::size_t max_reused_mutation_bytes = 4 * kibibyte;

// Leaves the mutation without values, so that a reused one keeps none alive.
void add_to_batch(storage::WriteBatch& batch, Mutation& mutation) {
  mutation.old_document.reset();
  mutation.index_entries.reset();
  storage::Value value = std::move(mutation.value);
  if (mutation.is_in_run) return;
  if (mutation.kind == MutationKind::remove_range)
    return batch.remove_range({mutation.key, *value});
  if (is_run(mutation.kind)) return batch.put_run(std::move(value), get_run_format(mutation.kind));
  if (mutation.kind == MutationKind::patch)
    return batch.put_successor(mutation.key, std::move(value), get_delta(mutation.operand));
  const bool is_cached = value && mutation.kind != MutationKind::put_uncached;
  batch.put(mutation.key, std::move(value),
            is_cached ? storage::CachePolicy::keep : storage::CachePolicy::bypass);
}

void update_shard_key_cache(LogContext& context, const Mutation& mutation) {
  const std::string_view key = mutation.key;
  if (!key.starts_with(document_tag) || !mutation.value ||
      mutation.kind == MutationKind::remove_range)
    return;
  const Collection* collection =
      context.catalog.find_collection(split_key(document_tag, key).incarnation);
  // The layout that a re-keying is building has no entries yet.
  if (collection == nullptr || !key.starts_with(collection->schema->document_prefix)) return;
  if (collection->schema->pattern.includes_ranged_id()) return;
  visit_changed_keys(mutation, [&](std::string_view put_key) {
    context.shard_key_cache.observe_put(collection->schema->get_shard_key_prefix(put_key), put_key);
  });
}

// apply_entry reads the key again, and reports any error.
Task<> load_into_cache(storage::Store& store, std::string key) {
  std::ignore = co_await store.get(key);
}

bool is_patch(const Mutation& mutation) { return mutation.kind == MutationKind::patch; }

bool is_large(const LogContext& context, const storage::Value& value) {
  return value && value->size() > context.options.slice_bytes;
}

Result<storage::Value> patch_value(const storage::Value& value, std::string_view patch) {
  ASSIGN_OR_RETURN(std::string successor,
                   apply_patch(value ? std::string_view(*value) : "", patch));
  return storage::make_value(std::move(successor));
}

// Runs patch_value on the compute pool.
Task<Result<storage::Value>> compute_successor(LogContext& context, storage::Value value,
                                               std::string patch) {
  co_return co_await run_in_background(
      context.runtime, ThreadPool::compute,
      [value = std::move(value), patch = std::move(patch)] { return patch_value(value, patch); });
}

// Computes the values of the patches among the mutations of the next entry.
class PatchResolver {
 public:
  PatchResolver(LogContext& context, std::span<Mutation> mutations)
      : context_(context), mutations_(mutations) {}

  // Returns false at the first patch whose predecessor is large or not in memory.
  Result<bool> try_resolve_patches() {
    for (; position_ < mutations_.size(); ++position_) {
      Mutation& mutation = mutations_[position_];
      if (!is_patch(mutation) || mutation.value) continue;
      const std::optional<storage::Value> predecessor = find_predecessor();
      if (!predecessor || is_large(context_, *predecessor) ||
          context_.runtime.should_force_slow_path()) {
        return false;
      }
      WAYBILL_PROBE(context_.runtime, "shard_patch_applied");
      ASSIGN_OR_RETURN(mutation.value, patch_value(*predecessor, mutation.operand));
    }
    return true;
  }

  // Resolves the patch at which try_resolve_patches has stopped.
  Task<Status> resolve_blocked_patch() {
    Mutation& mutation = mutations_[position_];
    std::optional<storage::Value> predecessor = find_predecessor();
    if (!predecessor) {
      CO_ASSIGN_OR_RETURN(predecessor, co_await context_.store.get(mutation.key));
    }
    if (is_large(context_, *predecessor)) {
      CO_ASSIGN_OR_RETURN(mutation.value,
                          co_await compute_successor(context_, *std::move(predecessor),
                                                     std::move(mutation.operand)));
    } else {
      CO_ASSIGN_OR_RETURN(mutation.value, patch_value(*predecessor, mutation.operand));
    }
    co_return Status();
  }

 private:
  // Of the mutation at position_. Returns nullopt if only the disk has it.
  std::optional<storage::Value> find_predecessor() {
    for (; indexed_count_ < position_; ++indexed_count_) {
      last_mutations_[mutations_[indexed_count_].key] = &mutations_[indexed_count_];
    }
    const std::string_view key = mutations_[position_].key;
    const auto earlier = position_ == 0 ? last_mutations_.end() : last_mutations_.find(key);
    if (earlier != last_mutations_.end()) return earlier->second->value;
    return context_.store.get_cached(key);
  }

  LogContext& context_;
  std::span<Mutation> mutations_;
  std::size_t position_ = 0;
  // Of the first indexed_count_ mutations, so an entry that begins with its only patch adds none.
  absl::flat_hash_map<std::string_view, const Mutation*> last_mutations_;
  std::size_t indexed_count_ = 0;
};

Task<Status> load_catalog(LogContext& context) {
  std::vector<Mutation> content;
  storage::RangeReader reader(context.store, storage::make_prefix_range(catalog_tag),
                              context.options.slice_documents);
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(std::vector<storage::KeyValue> entries, co_await reader.read_chunk());
    for (auto& [key, value] : entries) {
      content.push_back({MutationKind::put, std::move(key), storage::make_value(std::move(value))});
    }
  }
  co_return context.catalog.apply_mutations(content);
}

}  // namespace

Task<Status> StateMachine::load_state() {
  // The Store may already hold another state, so the old catalog must not admit requests.
  context_.catalog.clear();
  context_.overlay.clear();
  context_.shard_key_cache.clear();
  context_.runtime.get_hybrid_clock().observe_time(context_.store.get_applied_position().time);

  CO_RETURN_IF_ERROR(co_await listener_.load_transactions());
  co_return co_await load_catalog(context_);
}

Step<Status> StateMachine::apply_entry(const replication::Entry& entry) {
  const replication::LogPosition& position = entry.position;
  if (position.index <= context_.store.get_applied_index()) return Status();
  if (context_.overlay.take_entry(position.index, mutations_)) {
    listener_.observe_commit(mutations_);
    return apply_mutations(position, /*is_standby=*/false);
  }
  RETURN_IF_ERROR(decode_payload(entry.payload, mutations_));
  if (std::ranges::none_of(mutations_, is_fragment_consumption)) {
    ASSIGN_OR_RETURN(const bool is_resolved,
                     PatchResolver(context_, mutations_).try_resolve_patches());
    if (is_resolved) return apply_mutations(position, /*is_standby=*/true);
  }
  return resolve_and_apply(position);
}

Task<Status> StateMachine::resolve_and_apply(replication::LogPosition position) {
  if (std::ranges::any_of(mutations_, is_fragment_consumption)) {
    CO_RETURN_IF_ERROR(co_await expand_fragments(context_, mutations_));
  }
  PatchResolver resolver(context_, mutations_);
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_resolved, resolver.try_resolve_patches());
    if (is_resolved) co_return apply_mutations(position, /*is_standby=*/true);
    CO_RETURN_IF_ERROR(co_await resolver.resolve_blocked_patch());
  }
}

Status StateMachine::apply_mutations(const replication::LogPosition& position, bool is_standby) {
  RETURN_IF_ERROR(listener_.observe_entry(mutations_, position.time));
  RETURN_IF_ERROR(context_.catalog.apply_mutations(mutations_));
  if (!context_.shard_key_cache.empty()) {
    for (const Mutation& mutation : mutations_) update_shard_key_cache(context_, mutation);
  }
  storage::WriteBatch batch;
  if (is_standby) batch.mark_as_standby();
  batch.get_mutations().reserve(mutations_.size());
  for (Mutation& mutation : mutations_) add_to_batch(batch, mutation);
  context_.store.apply(std::move(batch), to_applied_position(position));
  const auto is_large_mutation = [](const Mutation& mutation) {
    return mutation.key.size() + mutation.operand.size() > max_reused_mutation_bytes;
  };
  if (mutations_.size() > max_reused_mutation_count ||
      std::ranges::any_of(mutations_, is_large_mutation)) {
    mutations_ = std::vector<Mutation>();
  }
  return {};
}

Task<Status> StateMachine::replay_entry(const replication::Entry& entry,
                                        replication::RangeReplay& replay) {
  CO_ASSIGN_OR_RETURN(std::vector<Mutation> mutations, decode_payload(entry.payload));
  if (std::ranges::any_of(mutations, is_fragment_consumption)) {
    CO_RETURN_IF_ERROR(co_await expand_fragments(context_, mutations, &replay));
  }
  for (Mutation& mutation : mutations) {
    if (has_single_key(mutation.kind) && !replay.get_range().contains(mutation.key)) continue;
    if (is_patch(mutation)) {
      CO_ASSIGN_OR_RETURN(mutation.value,
                          co_await compute_successor(context_, replay.find_value(mutation.key),
                                                     std::move(mutation.operand)));
    }
    storage::WriteBatch batch;
    add_to_batch(batch, mutation);
    replay.apply_batch(std::move(batch));
  }
  co_return Status();
}

void StateMachine::prefetch_entries(std::span<const replication::EntryPointer> entries) {
  storage::Store& store = context_.store;
  // The primary has its entries' values, and only replaces the old ones.
  const auto queue_replacement = [&](std::string_view key) {
    store.queue_prefetch(key, storage::PrefetchTarget::entry);
  };
  if (context_.overlay.visit_next_keys(entries.size(), queue_replacement))
    return store.run_prefetches();
  absl::InlinedVector<std::string_view, 64> patched_keys;
  for (const replication::EntryPointer& entry : entries) {
    if (entry->kind != replication::EntryKind::command) continue;
    visit_keys(entry->payload, [&](MutationKind kind, std::string_view key) {
      store.queue_prefetch(key, kind == MutationKind::patch ? storage::PrefetchTarget::value
                                                            : storage::PrefetchTarget::entry);
      if (kind == MutationKind::patch) patched_keys.push_back(key);
    });
  }
  store.run_prefetches();
  for (const std::string_view key : patched_keys) {
    if (prefetches_.get_task_count() >= max_prefetch_count) return;
    // Replication waits for no memory, so it loads large values one at a time.
    if (!store.get_cached(key) && !store.is_large(key))
      prefetches_.spawn_inline(load_into_cache(store, std::string(key)));
  }
}

void StateMachine::handle_step_up(replication::Term /*term*/) { listener_.start_primary_tasks(); }

void StateMachine::handle_step_down() {
  listener_.stop_primary_tasks();
  context_.overlay.clear();
  context_.catalog.end_pending_change();
}

}  // namespace waybill::shard
