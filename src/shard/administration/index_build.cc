#include <algorithm>
#include <functional>

#include "messages/global_index.h"
#include "messages/lost_ranges.h"
#include "shard/administration/operation_runner.h"
#include "shard/administration/schema_changes.h"
#include "shard/global_index/backfill.h"
#include "shard/index/derived_keys.h"
#include "shard/index/entry_sorter.h"
#include "shard/index/index_entry.h"
#include "shard/ownership/catalog_changes.h"
#include "shard/state/paced_read.h"
#include "shard/transaction/drain.h"
#include "shard/write/document_writer.h"
#include "shard/write/match_batch.h"

namespace waybill::shard {
namespace {

bool contains_index(const Schema& schema, std::uint64_t index_id) {
  const std::span<const Index> indexes = schema.indexes.get_indexes();
  return std::ranges::find(indexes, index_id, &Index::get_id) != indexes.end();
}

bool is_building(const CollectionRecord& record, std::uint64_t index_id) {
  return std::ranges::count(record.building_index_ids(), index_id) > 0;
}

// True until the config service has committed the first build of a global index.
bool is_first_backfill(const routing::IndexDefinition& index) {
  return index.backfill_number() == 1 && index.is_build_uncommitted();
}

bool is_restoring(const CollectionRecord& record) {
  return std::ranges::any_of(record.metadata().indexes(), [&](const auto& index) {
    return index.is_restored() && is_building(record, index.id());
  });
}

std::vector<Index> get_building_indexes(const Collection& collection) {
  std::vector<Index> indexes;
  std::ranges::copy_if(
      collection.schema->indexes.get_indexes(), std::back_inserter(indexes),
      [&](const Index& index) { return is_building(collection.record, index.get_id()); });
  return indexes;
}

// Computes and sorts the entries of scanned documents on a background thread, so that the loop only
// copies them to the log and each member applies them in bulk.
class EntryCollector {
 public:
  EntryCollector(std::shared_ptr<const Schema> schema, std::vector<Index> indexes,
                 std::size_t max_bytes, ClusterVersion cluster_version)
      : schema_(std::move(schema)),
        indexes_(std::move(indexes)),
        max_bytes_(max_bytes),
        cluster_version_(cluster_version) {}

  bool empty() const { return sorter_.empty(); }
  bool is_full() const { return !empty() && sorter_.get_byte_count() >= max_bytes_; }

  // Returns false if the document needs the checks of stage_change, or if is_full().
  bool add_document(std::string_view key, std::string_view document) {
    if (is_full()) return false;
    index_keys_.clear();
    std::size_t entry_bytes = 0;
    for (const Index& index : schema_->indexes.get_indexes()) {
      Result<std::vector<std::string>> keys = index.get_keys(document::DocumentView(document));
      if (!keys.ok()) return false;
      for (const std::string& index_key : *keys) {
        entry_bytes += get_entry_key_size(*schema_, {index_key, key});
      }
      if (entry_bytes > max_entry_bytes_per_document) return false;
      if (std::ranges::count(indexes_, index.get_id(), &Index::get_id) > 0) {
        if (!keys->empty() && !check_geometries(index.get_specification(), cluster_version_,
                                                document::DocumentView(document))
                                   .ok())
          return false;
        index_keys_.push_back(*std::move(keys));
      }
    }
    const std::string value = make_index_entry_value(key.size());
    for (std::size_t position = 0; position < indexes_.size(); ++position) {
      for (const std::string& index_key : index_keys_[position]) {
        sorter_.add_entry(
            {make_index_entry_key(*schema_, indexes_[position], {index_key, key}), value});
      }
    }
    return true;
  }

  void sort_entries() { sorter_.sort_entries(); }

  // Stages and forgets the least entries. Omits those of documents that have changed since `batch`
  // was read.
  void stage_run(WriteBatch& write_batch, const MatchBatch& batch) {
    const std::size_t slice_bytes = write_batch.get_context().options.slice_bytes;
    std::string run;
    run.reserve(slice_bytes + kibibyte);
    for (std::size_t byte_count = 0; !empty() && byte_count < slice_bytes;) {
      const EntrySorter::Entry entry = sorter_.take_entry();
      byte_count += storage::SortedRun::get_encoded_size(entry);
      if (batch.is_changed(parse_index_entry(entry.key, entry.value).document_key)) continue;
      storage::SortedRun::append_entry(run, entry);
    }
    if (run.empty()) return;
    if (run.size() < slice_bytes) run.shrink_to_fit();
    std::string first_key(storage::SortedRun::load_entry(run.data()).key);
    write_batch.put(std::move(first_key), std::move(run), MutationKind::put_run);
  }

 private:
  std::shared_ptr<const Schema> schema_;
  std::vector<Index> indexes_;
  std::size_t max_bytes_;
  ClusterVersion cluster_version_;
  // Of the current document, for each index.
  std::vector<std::vector<std::string>> index_keys_;
  EntrySorter sorter_;
};

class IndexBuild {
 public:
  IndexBuild(LogContext& context, DocumentWriter& document_writer,
             const routing::CollectionMetadata& metadata, bool is_repair)
      : context_(context),
        document_writer_(document_writer),
        metadata_(metadata),
        incarnation_(IncarnationId{metadata.incarnation()}),
        is_repair_(is_repair),
        write_batch_(context) {}

  Task<Status> execute() {
    const WriteBatch::Step begin = [this] { return stage_index_list(); };
    CO_RETURN_IF_ERROR(co_await commit_required_step(write_batch_, begin));
    CO_ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    if (collection->record.building_index_ids().empty()) co_return Status();
    // The shards of the entries may await their repair too. A rebuild follows every repair.
    if (!is_repair_) CO_RETURN_IF_ERROR(co_await backfill_global_indexes());
    CO_RETURN_IF_ERROR(co_await build_local_indexes());
    const WriteBatch::Step finish = [this] { return stage_completion(); };
    co_return co_await write_batch_.commit_step(finish);
  }

 private:
  Task<Status> backfill_global_indexes() {
    CO_ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    DocumentCursor cursor(collection->schema, collection->owned.get_intervals());
    std::vector<const GlobalIndex*> indexes;
    // A rebuild and a restore must accept the duplicates that they find.
    bool is_checked = true;
    for (const routing::IndexDefinition& definition : metadata_.indexes()) {
      const GlobalIndex* const index = cursor.get_schema()->find_global_index(definition.id());
      if (index == nullptr || !is_building(collection->record, definition.id())) continue;
      indexes.push_back(index);
      is_checked &= is_first_backfill(definition) && !definition.is_restored();
      // A restore of those ranges would add no entries.
      if (definition.backfill_number() == 1 && !collection->lost.empty())
        co_return messages::make_lost_range_error(context_.replica.get_replica_set().name(),
                                                  metadata_.name());
    }
    const std::string position = collection->record.backfill_position();
    if (indexes.empty() || position == document::key_space_max) co_return Status();
    cursor.enable_streaming();
    if (!position.empty()) {
      WAYBILL_PROBE(context_.runtime, "global_index_backfill_resumed");
      cursor.set_position(position);
    }
    const WriteBatch::Step checkpoint = [&]() -> Status {
      ASSIGN_OR_RETURN(const Collection* current, find_collection());
      CollectionRecord record = current->record;
      record.set_backfill_position(cursor.is_complete() ? std::string(document::key_space_max)
                                                        : cursor.get_position());
      stage_collection(write_batch_, incarnation_, record);
      return {};
    };
    for (std::uint64_t checkpoint_count = 0; !cursor.is_complete();) {
      CO_RETURN_IF_ERROR(co_await backfill_batch(context_, document_writer_.get_entry_writer(),
                                                 cursor, indexes, is_checked));
      const std::uint64_t document_count = cursor.get_examined_document_count();
      if (cursor.is_complete() ||
          document_count >= checkpoint_count + context_.options.index_checkpoint_documents) {
        CO_RETURN_IF_ERROR(co_await write_batch_.run_step(checkpoint));
        checkpoint_count = document_count;
      }
    }
    co_return co_await write_batch_.wait_for_commit();
  }

  Task<Status> build_local_indexes() {
    CO_ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    if (get_building_indexes(*collection).empty()) co_return Status();

    DocumentCursor cursor(collection->schema, collection->owned.get_intervals());
    cursor.enable_streaming();
    if (!collection->record.index_build_position().empty()) {
      WAYBILL_PROBE(context_.runtime, "shard_index_build_resumed");
      cursor.set_position(collection->record.index_build_position());
    }
    const std::vector<Index> indexes = get_building_indexes(*collection);
    const std::uint64_t sort_bytes =
        std::min(context_.options.index_sort_bytes,
                 std::max(context_.store.get_cache_bytes() / 16, mebibyte));
    // The entries, the spare capacity and the references of their buffer, and their write-back's
    // list.
    const auto charge = context_.store.charge_memory(4 * sort_bytes);
    const auto collector = std::make_shared<EntryCollector>(
        cursor.get_schema(), indexes, sort_bytes, context_.replica.get_cluster_version());
    const MatchBatch::Consumer consume = std::bind_front(&EntryCollector::add_document, collector);
    const WriteBatch::Step checkpoint = [&] { return stage_position(cursor.get_position()); };
    std::uint64_t checkpoint_count = 0;
    while (!cursor.is_complete()) {
      const std::uint64_t document_count = cursor.get_examined_document_count();
      if (document_count >= checkpoint_count + context_.options.index_checkpoint_documents) {
        CO_RETURN_IF_ERROR(co_await write_batch_.run_step(checkpoint));
        checkpoint_count = document_count;
      }
      CO_RETURN_IF_ERROR(context_.replica.check_free_space());
      MatchBatch batch(consume);
      CO_RETURN_IF_ERROR(co_await read_batch(cursor, batch, collector));
      CO_RETURN_IF_ERROR(co_await log_batch(indexes, batch, *collector));
    }
    CO_RETURN_IF_ERROR(co_await write_batch_.wait_for_commit());
    if (std::ranges::any_of(indexes, &Index::is_unique)) {
      // A transaction's unique keys were checked against the runs before its statement only.
      const WriteBatch::Step drain = [this] {
        return drain_transactions(write_batch_, incarnation_);
      };
      CO_RETURN_IF_ERROR(co_await write_batch_.run_step(drain));
    }
    for (const Index& index : indexes) {
      if (index.is_unique()) CO_RETURN_IF_ERROR(co_await check_uniqueness(index));
    }
    co_return Status();
  }

  Task<Status> read_batch(DocumentCursor& cursor, MatchBatch& batch,
                          std::shared_ptr<EntryCollector> collector) {
    const Options& options = context_.options;
    CO_RETURN_IF_ERROR(co_await batch.read_batch(context_, cursor, options.index_build_documents));
    while (!cursor.is_complete() && !collector->is_full() &&
           batch.retains_less_than(options.index_build_documents, options.scan_batch_bytes)) {
      CO_RETURN_IF_ERROR(co_await batch.extend_batch(context_, options.index_build_documents));
    }
    if (!collector->empty()) {
      co_await run_in_background(context_.runtime, ThreadPool::compute,
                                 [collector] { collector->sort_entries(); });
    }
    co_return Status();
  }

  // The documents that the runs omit come last, so that each has its latest entries afterwards.
  Task<Status> log_batch(std::span<const Index> indexes, const MatchBatch& batch,
                         EntryCollector& collector) {
    const WriteBatch::Step fill = [&] { return stage_entries(indexes, batch, collector); };
    for (next_key_.emplace(); next_key_;) {
      if (!collector.empty()) CO_RETURN_IF_ERROR(co_await write_batch_.wait_for_commit());
      CO_RETURN_IF_ERROR(co_await write_batch_.run_step(fill));
    }
    co_return Status();
  }

  // Sorted runs are logged without checks. Every write after a run is checked against it, so the
  // state after the last run has any duplicate that the build has let in.
  Task<Status> check_uniqueness(const Index& index) {
    CO_ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    const std::string prefix = collection->schema->make_index_prefix(index.get_id());
    storage::RangeReader reader(context_.store, storage::make_prefix_range(prefix),
                                context_.options.index_build_documents);
    reader.pin_snapshot();
    const storage::Snapshot snapshot = context_.store.get_snapshot();
    std::optional<std::string> previous_key;
    while (!reader.is_complete()) {
      CO_ASSIGN_OR_RETURN(const std::vector<storage::KeyValue> entries,
                          co_await read_paced_chunk(context_.store, reader));
      CO_ASSIGN_OR_RETURN(collection, find_collection());
      for (const auto& [key, value] : entries) {
        const IndexEntry entry =
            parse_index_entry(std::string_view(key).substr(prefix.size()), value);
        if (!collection->owned.contains(entry.document_key)) continue;
        if (previous_key == entry.index_key) {
          CO_ASSIGN_OR_RETURN(
              const storage::Value document,
              co_await context_.store.get(
                  snapshot, collection->schema->make_document_key(entry.document_key)));
          co_return index.describe_duplicate(
              metadata_.name(), entry.index_key,
              document ? document::DocumentView(*document) : document::DocumentView());
        }
        previous_key = entry.index_key;
      }
      co_await yield_if_needed(context_.runtime, entries.size());
    }
    co_return Status();
  }

  // Fails if the collection is gone or has a newer list of indexes.
  Result<const Collection*> find_collection() const {
    const Collection* collection = context_.catalog.find_collection(incarnation_);
    if (collection == nullptr || collection->schema->key_version != metadata_.key_version() ||
        collection->record.metadata().index_version() > metadata_.index_version()) {
      return make_error(ErrorCode::index_build_aborted, "{} was dropped or its indexes changed",
                        metadata_.name());
    }
    return collection;
  }

  Status stage_index_list() {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    if (collection->record.metadata().index_version() == metadata_.index_version()) return {};
    ASSIGN_OR_RETURN(const std::shared_ptr<const Schema> schema, Schema::compile(metadata_));
    RETURN_IF_ERROR(drain_transactions(write_batch_, incarnation_));
    const Schema& old_schema = *collection->schema;

    CollectionRecord record = collection->record;
    *record.mutable_metadata() = metadata_;
    record.clear_building_index_ids();
    record.clear_index_build_position();
    record.clear_backfill_position();
    if (messages::is_entry_collection(metadata_.name()) &&
        metadata_.required_backfill_number() == 0)
      record.set_complete_term(to_underlying(context_.replica.get_last_position().term));
    for (const Index& index : schema->indexes.get_indexes()) {
      const std::uint64_t id = index.get_id();
      if (!contains_index(old_schema, id) || is_building(collection->record, id)) {
        record.add_building_index_ids(id);
      }
    }
    const auto& old_definitions = collection->record.metadata().indexes();
    for (const routing::IndexDefinition& index : metadata_.indexes()) {
      const auto old =
          std::ranges::find(old_definitions, index.id(), &routing::IndexDefinition::id);
      if (index.backfill_number() > 0 &&
          (old == old_definitions.end() || old->backfill_number() != index.backfill_number() ||
           is_building(collection->record, index.id()))) {
        record.add_building_index_ids(index.id());
      }
    }
    for (const Index& index : old_schema.indexes.get_indexes()) {
      if (contains_index(*schema, index.get_id())) continue;
      write_batch_.remove_range(
          storage::make_prefix_range(old_schema.make_index_prefix(index.get_id())));
    }
    stage_collection(write_batch_, incarnation_, record);
    // Every write after this entry must maintain the new list.
    context_.catalog.block_requests(incarnation_);
    return {};
  }

  Status stage_entries(std::span<const Index> indexes, const MatchBatch& batch,
                       EntryCollector& collector) {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    if (!collector.empty()) {
      collector.stage_run(write_batch_, batch);
      return {};
    }
    ASSIGN_OR_RETURN(const MatchBatch::Matches documents, batch.get_latest_matches(*next_key_));
    ChangeRules rules{.is_restore = is_restoring(collection->record), .put_kind = std::nullopt};
    for (const Index& index : indexes) rules.index_ids.push_back(index.get_id());
    const auto stage_document = [&](const auto& match) {
      return document_writer_.stage_change(write_batch_, *collection,
                                           {match.first, nullptr, match.second}, rules);
    };
    ASSIGN_OR_RETURN(const auto next,
                     write_batch_.stage_slice(documents.begin(), documents.end(), stage_document));
    next_key_ = next == documents.end() ? std::nullopt : std::optional(next->first);
    return {};
  }

  Status stage_position(const std::string& position) {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    CollectionRecord record = collection->record;
    record.set_index_build_position(position);
    stage_collection(write_batch_, incarnation_, record);
    return {};
  }

  Status stage_completion() {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    CollectionRecord record = collection->record;
    record.clear_building_index_ids();
    // A rebuild accepts duplicates, so a first build still needs its own backfill.
    for (const routing::IndexDefinition& index : metadata_.indexes()) {
      if (is_repair_ && is_first_backfill(index) && is_building(collection->record, index.id()))
        record.add_building_index_ids(index.id());
    }
    record.clear_index_build_position();
    record.clear_backfill_position();
    record.clear_deferred_metadata();
    stage_collection(write_batch_, incarnation_, record);
    return {};
  }

  LogContext& context_;
  DocumentWriter& document_writer_;
  const routing::CollectionMetadata& metadata_;
  IncarnationId incarnation_;
  bool is_repair_;
  WriteBatch write_batch_;
  // The document key at which the batch's next step starts; nullopt once the batch is staged.
  std::optional<std::string> next_key_;
};

}  // namespace

Task<Status> build_indexes(LogContext& context, DocumentWriter& document_writer,
                           routing::CollectionMetadata metadata, bool is_repair) {
  IndexBuild build(context, document_writer, metadata, is_repair);
  co_return co_await build.execute();
}

}  // namespace waybill::shard
