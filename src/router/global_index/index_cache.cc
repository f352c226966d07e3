#include "router/global_index/index_cache.h"

#include "messages/config_methods.h"
#include "messages/global_index.h"

namespace waybill::router {
namespace {

constexpr Duration load_timeout = 5s;
// A shard's version can be ahead of the listing's.
constexpr Duration min_load_interval = 100ms;

}  // namespace

GlobalIndexCache::IndexList GlobalIndexCache::find_indexes(
    const routing::RoutingTable& table) const {
  if (entries_.empty()) return nullptr;
  const auto found = entries_.find(table.get_metadata().name());
  return found != entries_.end() && found->second.incarnation == table.get_incarnation()
             ? found->second.indexes
             : nullptr;
}

void GlobalIndexCache::install_metadata(const routing::CollectionMetadata& metadata) {
  const IncarnationId incarnation{metadata.incarnation()};
  auto indexes = std::make_shared<std::vector<Index>>();
  for (const routing::IndexDefinition& definition : metadata.indexes()) {
    if (definition.backfill_number() == 0) continue;
    auto specification =
        query::IndexSpecification::load(document::DocumentView(definition.specification()));
    if (!specification.ok()) continue;
    indexes->push_back({definition.id(), *std::move(specification),
                        messages::make_entry_collection_name({incarnation, definition.id()})});
  }
  if (indexes->empty() && !entries_.contains(metadata.name())) return;
  Entry& entry = entries_[metadata.name()];
  if (entry.incarnation == incarnation && entry.version > metadata.index_version()) return;
  entry = {incarnation, metadata.index_version(), indexes->empty() ? nullptr : indexes,
           entry.is_loading};
}

void GlobalIndexCache::observe_version(std::string_view collection_name, IncarnationId incarnation,
                                       std::uint64_t version) {
  Entry& entry = entries_[std::string(collection_name)];
  if ((entry.incarnation == incarnation && entry.version >= version) ||
      std::exchange(entry.is_loading, true)) {
    return;
  }
  tasks_.spawn(load_indexes(std::string(collection_name)));
}

void GlobalIndexCache::remove_index(const routing::RoutingTable& table, std::uint64_t id) {
  const IndexList indexes = find_indexes(table);
  if (!indexes) return;
  auto others = std::make_shared<std::vector<Index>>(*indexes);
  std::erase_if(*others, [id](const Index& index) { return index.id == id; });
  entries_.at(table.get_metadata().name()).indexes = others->empty() ? nullptr : others;
}

Task<> GlobalIndexCache::load_indexes(std::string collection_name) {
  messages::ListCollectionsRequest request;
  request.set_name(collection_name);
  const Result<messages::ListCollectionsReply> reply =
      co_await config_client_.call_primary_idempotent(messages::config_methods::list_collections,
                                                      request,
                                                      runtime_.get_deadline_after(load_timeout));
  if (reply.ok() && !reply->collections().empty())
    install_metadata(reply->collections(0).metadata());
  co_await sleep_for(runtime_, min_load_interval);
  entries_.at(collection_name).is_loading = false;
}

}  // namespace waybill::router
