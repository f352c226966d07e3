#include "config/catalog/catalog_changes.h"

#include "config/catalog.pb.h"

namespace waybill::config {

using messages::Change;

Task<Status> decode_changes(const messages::ChangeSource& source, std::string_view payload,
                            messages::ChangesReply& reply) {
  CatalogChange entry;
  if (!entry.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    co_return make_error(ErrorCode::corruption, "cannot parse a config log entry");
  }
  std::uint32_t ordinal = 0;
  Change unselected;
  const auto add_change = [&](Change::Kind kind, bool is_selected) -> Change& {
    Change& change = is_selected ? *reply.add_changes() : unselected;
    change.set_kind(kind);
    change.set_ordinal(ordinal++);
    return change;
  };
  for (const CollectionChange& collection : entry.collections()) {
    if (!collection.record().has_tombstones()) continue;
    const std::string& name = collection.record().metadata().name();
    // A view has no events, but a roll-forward can stop before its drop.
    const bool is_listed =
        !collection.record().metadata().is_view() || source.request.is_for_restore();
    Change& drop =
        add_change(Change::DROP, is_listed && messages::is_in_scope(source.request, name));
    drop.set_name(name);
    drop.set_is_rename_target(collection.record().is_rename_target());
  }
  for (const std::string& name : entry.removed_collections()) {
    if (entry.collections().empty()) continue;
    const bool is_selected = messages::is_in_scope(source.request, name);
    // Only finish_rename removes one record and writes another.
    const std::string& new_name = entry.collections(0).record().metadata().name();
    Change& rename =
        add_change(Change::RENAME, is_selected || messages::is_in_scope(source.request, new_name));
    rename.set_name(name);
    rename.set_new_name(new_name);
  }
  for (const auto* names : {&entry.removed_databases(), &entry.emptied_databases()}) {
    for (const std::string& name : *names) {
      add_change(Change::DROP_DATABASE, messages::is_in_scope(source.request, name + "."))
          .set_name(name);
    }
  }
  for (const messages::ShardRecord& shard : entry.shards()) {
    Change& change = add_change(Change::SHARD, true);
    *change.mutable_shard() = shard;
    change.set_is_new_shard(std::ranges::count(entry.added_shards(), shard.id()) > 0);
  }
  for (const std::uint32_t id : entry.removed_shards()) {
    messages::ShardRecord& shard = *add_change(Change::SHARD_REMOVAL, true).mutable_shard();
    const auto& records = entry.removed_shard_records();
    const auto record = std::ranges::find(records, id, &messages::ShardRecord::id);
    if (record != records.end()) shard = *record;
    shard.set_id(id);
  }
  for (const std::uint32_t id : entry.lost_shards()) {
    add_change(Change::SHARD_LOSS, true).mutable_shard()->set_id(id);
  }
  if (source.request.is_for_restore()) {
    entry.clear_marks();
    entry.clear_removed_marks();
    if (entry.has_cluster()) entry.mutable_cluster()->clear_commands();
    add_change(Change::CATALOG, true).set_document(entry.SerializeAsString());
  }
  co_return Status();
}

}  // namespace waybill::config
