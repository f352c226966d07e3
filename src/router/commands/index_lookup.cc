#include "router/commands/index_lookup.h"

#include "messages/collection_metadata.h"
#include "router/catalog/catalog_documents.h"
#include "router/dispatch/config_calls.h"

namespace waybill::router {

Task<Result<messages::CollectionSummary>> read_summary(Context& context,
                                                       bool waits_for_index_change,
                                                       bool allows_view) {
  messages::ListCollectionsRequest request;
  request.set_name(context.request.collection_name);
  request.set_waits_for_index_change(waits_for_index_change);
  CO_ASSIGN_OR_RETURN(
      auto catalog,
      co_await call_config(context, messages::config_methods::list_collections, request));
  if (catalog.collections().empty()) co_return make_namespace_not_found_error(request.name());
  if (!allows_view) CO_RETURN_IF_ERROR(messages::refuse_view(catalog.collections(0).metadata()));
  co_return std::move(*catalog.mutable_collections(0));
}

const query::IndexSpecification* find_shard_key_index(
    const routing::CollectionMetadata& metadata,
    std::span<const query::IndexSpecification> indexes) {
  const auto pattern = document::ShardKeyPattern::parse(DocumentView(metadata.shard_key()));
  if (!metadata.is_sharded() || !pattern.ok()) return nullptr;
  const std::vector<query::IndexField> fields = query::make_shard_key_index(*pattern).fields;
  const query::IndexSpecification* found = nullptr;
  for (const query::IndexSpecification& index : indexes) {
    if (!index.partial_filter.empty() || index.is_sparse || index.is_global ||
        index.fields != fields)
      continue;
    if (found == nullptr || index.is_unique == metadata.is_shard_key_unique()) found = &index;
  }
  return found;
}

}  // namespace waybill::router
