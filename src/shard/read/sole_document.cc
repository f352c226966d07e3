#include "shard/read/sole_document.h"

#include "shard/state/overlay.h"
#include "shard/state/shard_key_cache.h"

namespace waybill::shard {

std::optional<std::string> find_sole_applied_key(StoreContext& context, const Schema& schema,
                                                 const storage::KeyRange& range) {
  if (schema.pattern.includes_ranged_id()) return std::nullopt;
  if (const std::string* cached_key = context.shard_key_cache.find_document_key(range.begin)) {
    WAYBILL_PROBE(context.runtime, "shard_key_cache_used");
    return *cached_key;
  }
  std::string key;
  std::size_t key_count = 0;
  const auto note_key = [&](std::string_view found_key, std::string_view /*value*/) {
    key = found_key;
    return ++key_count < 2;
  };
  const Status status = context.store.get_snapshot().visit_range(
      range, storage::Direction::ascending, note_key, storage::ReadMode::sizes_in_memory);
  if (!status.ok() || key_count > 1) return std::nullopt;
  if (key_count == 1 && schema.get_shard_key_prefix(key) == range.begin) {
    context.shard_key_cache.insert_entry(range.begin, key);
  }
  return key;
}

std::optional<std::string> find_sole_latest_key(LogContext& context, const Schema& schema,
                                                const storage::KeyRange& range) {
  std::optional<std::string> key = find_sole_applied_key(context, schema, range);
  if (!key) return std::nullopt;
  for (const auto& [pending_key, document] : context.overlay.find_changes(range)) {
    if (!document || pending_key == *key) continue;
    if (!key->empty()) return std::nullopt;
    key = pending_key;
  }
  return key;
}

}  // namespace waybill::shard
