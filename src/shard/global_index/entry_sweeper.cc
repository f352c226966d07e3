#include "messages/global_index.h"
#include "shard/global_index/entry_document.h"
#include "shard/global_index/global_index_context.h"

namespace waybill::shard {
namespace {

// Each check reads a document that is probably cold, so a sweep makes about 100 per second.
constexpr std::size_t batch_size = 100;
constexpr Duration batch_interval = 1s;
constexpr int max_batches_per_sweep = 500;
constexpr Duration name_timeout = 10s;

// Checks the entries from the key `position` on, which it advances, and clears at the end.
Task<Status> sweep_entries(GlobalIndexContext& context, std::shared_ptr<const Schema> schema,
                           std::string& position) {
  Runtime& runtime = context.shard.runtime;
  storage::Store& store = context.shard.store;
  const messages::GlobalIndexId id = messages::parse_entry_collection_name(schema->name).value();
  CO_ASSIGN_OR_RETURN(const std::string collection_name,
                      co_await context.entry_writer.get_owner_client().find_collection_name(
                          id.incarnation, runtime.get_deadline_after(name_timeout)));
  for (int count = 0; count < max_batches_per_sweep; ++count) {
    storage::ScanRequest scan{.range = make_interval_range(schema->document_prefix, {position}),
                              .max_entries = batch_size};
    CO_ASSIGN_OR_RETURN(const storage::ScanResult result,
                        co_await store.scan(store.get_snapshot(), std::move(scan)));
    messages::CheckHoldersRequest request;
    request.mutable_header()->set_incarnation(to_underlying(id.incarnation));
    request.set_index_id(id.index_id);
    for (const storage::KeyValue& entry : result.entries) {
      const std::string entry_key = entry.key.substr(schema->document_prefix.size());
      position = get_next_key(entry_key);
      visit_holders(entry.value, [&](std::string_view document_key, std::uint64_t version) {
        messages::CheckHoldersRequest::Item& item = *request.add_items();
        item.set_key(std::string(document_key));
        item.set_entry_key(entry_key);
        item.set_version(version);
      });
    }
    if (result.is_complete) position.clear();
    CO_RETURN_IF_ERROR(
        co_await context.entry_writer.remove_released_holders(collection_name, std::move(request)));
    WAYBILL_PROBE(runtime, "global_index_swept");
    if (result.is_complete) break;
    co_await sleep_for(runtime, batch_interval);
  }
  co_return Status();
}

}  // namespace

Task<> run_entry_sweeps(GlobalIndexContext& context) {
  Runtime& runtime = context.shard.runtime;
  std::map<IncarnationId, std::string> positions;
  while (true) {
    co_await sleep_for(runtime, context.shard.options.entry_sweep_interval);
    std::vector<std::shared_ptr<const Schema>> schemas;
    for (const auto& [incarnation, collection] : context.shard.catalog.get_collections()) {
      if (messages::parse_entry_collection_name(collection.schema->name))
        schemas.push_back(collection.schema);
    }
    std::erase_if(positions, [&](const auto& entry) {
      return context.shard.catalog.find_collection(entry.first) == nullptr;
    });
    for (const std::shared_ptr<const Schema>& schema : schemas) {
      const auto [position, is_new] = positions.try_emplace(schema->incarnation);
      // A term may be too short for all entries, so each begins elsewhere.
      if (is_new) {
        position->second = messages::encode_entry_key(
            messages::hash_entry_part(std::to_string(runtime.generate_random())));
      }
      const Status status = co_await sweep_entries(context, schema, position->second);
      if (!status.ok())
        WAYBILL_LOG(runtime, debug, "entry_sweep_failed", "{}", status.error().to_string());
    }
  }
}

}  // namespace waybill::shard
