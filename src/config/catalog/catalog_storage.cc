#include "config/catalog/catalog_storage.h"

#include <algorithm>
#include <map>
#include <string>

#include "config/catalog/migration_history.h"
#include "routing/routing_delta.h"

namespace waybill::config {
namespace {

constexpr char cluster_tag = 'C';
constexpr char collection_tag = 'c';
constexpr char routing_tag = 'r';
constexpr char shard_tag = 's';
constexpr char database_tag = 'd';
constexpr char migration_tag = 'g';
constexpr char outcome_tag = 'o';
constexpr char user_tag = 'u';
constexpr char mark_tag = 'm';
// These follow the incarnation in keys with routing_tag.
constexpr char range_tag = 'k';
constexpr char shard_version_tag = 'v';
constexpr std::size_t routing_prefix_bytes = 1 + sizeof(std::uint64_t);

std::string make_key(char tag, std::string_view name = {}) { return std::string(1, tag) += name; }

std::string make_key(char tag, std::uint64_t id) {
  std::string key(1, tag);
  append_big_endian(key, id);
  return key;
}

std::string make_range_key(std::uint64_t incarnation, std::string_view min) {
  return make_key(routing_tag, incarnation) + make_key(range_tag, min);
}

void put_record(storage::WriteBatch& batch, std::string key,
                const google::protobuf::MessageLite& record) {
  batch.put(std::move(key), record.SerializeAsString(), storage::CachePolicy::bypass);
}

void remove_routing(storage::WriteBatch& batch, const Collection& collection) {
  batch.remove_range(storage::make_prefix_range(
      make_key(routing_tag, collection.record.metadata().incarnation())));
}

// `previous` is null for a new incarnation.
void write_delta(storage::WriteBatch& batch, const Collection* previous,
                 const routing::RoutingDelta& delta) {
  if (previous != nullptr && delta.has_metadata()) remove_routing(batch, *previous);
  for (const routing::RangeRun& run : delta.runs()) {
    if (!delta.has_metadata()) {
      previous->get_table().visit_ranges(
          run.bounds(0), *run.bounds().rbegin(), [&](const routing::RangeView& range) {
            batch.remove(make_range_key(delta.incarnation(), range.min));
            return true;
          });
    }
    RangeRecord record;
    for (int index = 0; index < run.versions_size(); ++index) {
      record.set_shard_id(run.shard_ids(index));
      record.set_version(run.versions(index));
      put_record(batch, make_range_key(delta.incarnation(), run.bounds(index)), record);
    }
  }
  for (const routing::ShardVersionRecord& record : delta.shard_versions()) {
    put_record(
        batch,
        make_key(routing_tag, delta.incarnation()) + make_key(shard_version_tag, record.shard_id()),
        record);
  }
}

// Turns stored records, in key order, into the change that creates them.
class RecordParser {
 public:
  bool parse_record(const std::string& key, const std::string& value) {
    switch (key[0]) {
      case cluster_tag:
        return change_.mutable_cluster()->ParseFromString(value);
      case collection_tag:
        return change_.add_collections()->mutable_record()->ParseFromString(value);
      case shard_tag:
        return change_.add_shards()->ParseFromString(value);
      case database_tag:
        return change_.add_databases()->ParseFromString(value);
      case migration_tag:
        return change_.add_migrations()->ParseFromString(value);
      case outcome_tag:
        return change_.add_migration_outcomes()->ParseFromString(value);
      case user_tag:
        return change_.add_users()->ParseFromString(value);
      default:
        return parse_routing_record(key, value);
    }
  }

  const ClusterRecord& get_cluster() const { return change_.cluster(); }

  CatalogChange take_change() {
    for (CollectionChange& collection : *change_.mutable_collections()) {
      const routing::CollectionMetadata& metadata = collection.record().metadata();
      routing::RoutingDelta& full_map = *collection.mutable_delta();
      full_map = std::move(full_maps_.at(metadata.incarnation()));
      full_map.set_incarnation(metadata.incarnation());
      *full_map.mutable_metadata() = metadata;
      full_map.mutable_runs(0)->add_bounds(std::string(document::key_space_max));
      for (std::uint64_t& version : *full_map.mutable_runs(0)->mutable_versions())
        version = std::max(version, metadata.key_version());
      full_map.set_to_version(std::max(full_map.to_version(), metadata.key_version()));
    }
    return std::move(change_);
  }

 private:
  bool parse_routing_record(const std::string& key, const std::string& value) {
    if (key.size() <= routing_prefix_bytes) return false;
    routing::RoutingDelta& full_map = full_maps_[load_big_endian<std::uint64_t>(key.data() + 1)];
    if (key[routing_prefix_bytes] == shard_version_tag) {
      return full_map.add_shard_versions()->ParseFromString(value);
    }
    RangeRecord record;
    if (!record.ParseFromString(value)) return false;
    routing::RangeRun& run =
        full_map.runs().empty() ? *full_map.add_runs() : *full_map.mutable_runs(0);
    run.add_bounds(key.substr(routing_prefix_bytes + 1));
    run.add_shard_ids(record.shard_id());
    run.add_versions(record.version());
    // Every routing version changes a range, and only a later version replaces that range.
    full_map.set_to_version(std::max(full_map.to_version(), record.version()));
    return true;
  }

  CatalogChange change_;
  std::map<std::uint64_t, routing::RoutingDelta> full_maps_;
};

Error describe_unreadable_record(std::string_view key) {
  return make_error(ErrorCode::corruption, "cannot parse the catalog record with key {}",
                    to_hex(key));
}

}  // namespace

storage::WriteBatch make_write_batch(const Catalog& catalog, const CatalogChange& change) {
  storage::WriteBatch batch;
  if (change.has_cluster()) put_record(batch, make_key(cluster_tag), change.cluster());
  const auto& stored =
      catalog.staged_collections.empty() ? catalog.collections : catalog.staged_collections;
  // First, because a rename with a full map writes the removed incarnation's ranges again.
  for (const std::string& name : change.removed_collections()) {
    batch.remove(make_key(collection_tag, name));
    if (change.collections().empty() || change.collections(0).renamed_from() != name)
      remove_routing(batch, stored.at(name));
  }
  for (const CollectionChange& collection : change.collections()) {
    const std::string& name = collection.record().metadata().name();
    put_record(batch, make_key(collection_tag, name), collection.record());
    const auto previous = stored.find(name);
    write_delta(batch, previous == stored.end() ? nullptr : &previous->second, collection.delta());
  }
  for (const auto& shard : change.shards())
    put_record(batch, make_key(shard_tag, shard.id()), shard);
  for (const auto& database : change.databases()) {
    put_record(batch, make_key(database_tag, database.name()), database);
  }
  for (const auto& migration : change.migrations()) {
    put_record(batch, make_key(migration_tag, migration.description().id()), migration);
  }
  for (const auto& outcome : change.migration_outcomes()) {
    put_record(batch, make_key(outcome_tag, get_history_slot(outcome)), outcome);
  }
  for (const auto& user : change.users()) put_record(batch, make_key(user_tag, user.name()), user);
  for (const auto& mark : change.marks()) {
    put_record(batch, make_mark_key(mark.collection(), mark.session()), mark);
  }

  for (const auto id : change.removed_shards()) batch.remove(make_key(shard_tag, id));
  for (const auto& name : change.removed_databases()) batch.remove(make_key(database_tag, name));
  for (const auto id : change.removed_migrations()) batch.remove(make_key(migration_tag, id));
  for (const auto& name : change.removed_users()) batch.remove(make_key(user_tag, name));
  for (const auto& mark : change.removed_marks()) {
    batch.remove(make_mark_key(mark.collection(), mark.session()));
  }
  return batch;
}

Status check_format_version(const ClusterRecord& cluster) {
  if (cluster.format_version() <= catalog_format_version) return {};
  return make_error(ErrorCode::unsupported_format,
                    "the catalog has format version {}, but this release supports only {}",
                    cluster.format_version(), catalog_format_version);
}

Task<Result<Catalog>> load_catalog(storage::Store& store) {
  return load_catalog(
      [&store, snapshot = store.get_snapshot()](const storage::ScanRequest& request) {
        return store.scan(snapshot, request);
      });
}

Task<Result<Catalog>> load_catalog(ScanFunction scan) {
  RecordParser parser;
  static constexpr char tags[] = {cluster_tag,  collection_tag, routing_tag, shard_tag,
                                  database_tag, migration_tag,  user_tag,    outcome_tag};
  for (const char tag : tags) {
    storage::ScanRequest request;
    request.range = storage::make_prefix_range(make_key(tag));
    for (bool is_complete = false; !is_complete;) {
      CO_ASSIGN_OR_RETURN(const storage::ScanResult result, co_await scan(request));
      for (const auto& [key, value] : result.entries) {
        if (!parser.parse_record(key, value)) co_return describe_unreadable_record(key);
      }
      is_complete = result.is_complete;
      request.range = result.remaining_range;
    }
    CO_RETURN_IF_ERROR(check_format_version(parser.get_cluster()));
  }
  Catalog catalog;
  catalog.apply_change(parser.take_change());
  co_return std::move(catalog);
}

std::string make_mark_key(std::string_view collection, std::string_view session) {
  return make_key(mark_tag, collection) + make_key('\0', session);
}

storage::RangeReader make_mark_reader(storage::Store& store, std::string_view collection,
                                      std::size_t chunk_size, std::string_view resume_key) {
  const std::string prefix =
      collection.empty() ? make_key(mark_tag) : make_mark_key(collection, "");
  storage::KeyRange range = storage::make_prefix_range(prefix);
  if (range.contains(resume_key)) range.begin = resume_key;
  storage::RangeReader reader(store, std::move(range), chunk_size);
  reader.pin_snapshot();
  return reader;
}

Task<Result<std::vector<MarkRecord>>> read_marks(storage::RangeReader& reader) {
  CO_ASSIGN_OR_RETURN(const std::vector<storage::KeyValue> entries, co_await reader.read_chunk());
  std::vector<MarkRecord> marks;
  marks.reserve(entries.size());
  for (const auto& [key, value] : entries) {
    if (!marks.emplace_back().ParseFromString(value)) co_return describe_unreadable_record(key);
  }
  co_return std::move(marks);
}

}  // namespace waybill::config
