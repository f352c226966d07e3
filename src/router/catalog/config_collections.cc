#include "router/catalog/config_collections.h"

#include "document/value.h"
#include "router/catalog/catalog_documents.h"
#include "router/catalog/collection_details.h"
#include "router/dispatch/config_calls.h"
#include "router/protocol/client_error.h"
#include "router/read/document_source.h"
#include "routing/routing_delta.h"

namespace waybill::router {
namespace {

using Documents = std::vector<std::string>;

Task<Result<Documents>> read_shards(Context& context) {
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply reply, co_await list_shards(context));
  Documents documents;
  for (const messages::ShardRecord& shard : reply.shards())
    documents.push_back(describe_shard(shard));
  co_return documents;
}

Task<Result<Documents>> read_databases(Context& context) {
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await list_collections(context, ""));
  CO_RETURN_IF_ERROR(co_await list_shards(context));
  Documents documents;
  for (const messages::DatabaseRecord& database : catalog.databases()) {
    const ShardId primary_shard{database.primary_shard_id()};
    documents.push_back(
        document::Builder()
            .append_string("_id", database.name())
            .append_string("primary", context.services.shards.get_shard_name(primary_shard))
            .append_boolean("partitioned", false)
            .finish());
  }
  co_return documents;
}

Task<Result<Documents>> read_collections(Context& context) {
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await list_collections(context, ""));
  Documents documents;
  for (const messages::CollectionSummary& collection : catalog.collections()) {
    const routing::CollectionMetadata& metadata = collection.metadata();
    if (!metadata.is_sharded()) continue;
    const std::chrono::seconds creation_time(get_seconds(HybridTime{collection.creation_time()}));
    documents.push_back(
        document::Builder()
            .append_string("_id", metadata.name())
            .append_object_id("lastmodEpoch", make_collection_epoch(metadata.incarnation()))
            .append_date("lastmod", to_milliseconds(creation_time))
            .append_timestamp("timestamp", collection.creation_time())
            .append_binary("uuid", make_collection_uuid(context.services, metadata.incarnation()),
                           document::uuid_binary_subtype)
            .append_document("key", DocumentView(metadata.shard_key()))
            .append_boolean("unique", metadata.is_shard_key_unique())
            .append_boolean("noBalance", collection.is_balancing_disabled())
            .finish());
  }
  co_return documents;
}

Result<std::string> describe_range(const Services& services, const CollectionView& view,
                                   const routing::RangeView& range) {
  const std::uint64_t incarnation = to_underlying(view.table->get_incarnation());
  ASSIGN_OR_RETURN(const std::string min, view.pattern->decode_bound(range.min));
  ASSIGN_OR_RETURN(const std::string max, view.pattern->decode_bound(range.max));
  return document::Builder()
      .append_object_id("_id", document::make_object_id(incarnation, compute_checksum(range.min)))
      .append_binary("uuid", make_collection_uuid(services, incarnation),
                     document::uuid_binary_subtype)
      .append_document("min", DocumentView(min))
      .append_document("max", DocumentView(max))
      .append_string("shard", services.shards.get_shard_name(range.shard))
      .append_timestamp("lastmod", make_version_timestamp(range.version))
      .finish();
}

// A DetailsReader. It omits the ranges of a collection that the filter's `uuid` excludes.
Task<Result<std::optional<Documents>>> describe_ranges(Context& context, ValueView uuid,
                                                       const messages::CollectionSummary& summary) {
  const routing::CollectionMetadata& metadata = summary.metadata();
  const bool is_excluded =
      uuid.type() == BsonType::binary &&
      uuid.as_binary() != make_collection_uuid(context.services, metadata.incarnation());
  std::optional<Documents> documents(std::in_place);
  if (!metadata.is_sharded() || is_excluded) co_return documents;
  CO_ASSIGN_OR_RETURN(const CollectionView view,
                      co_await revalidate_collection(context, metadata.name()));
  if (!view.exists() || view.table->get_incarnation() != IncarnationId{metadata.incarnation()})
    co_return std::nullopt;
  // A copy, because the table may change while this coroutine is suspended.
  const routing::RoutingDelta map = view.table->make_full_map();
  CO_RETURN_IF_ERROR(co_await list_shards(context));
  for (const routing::RangeRun& run : map.runs()) {
    for (int index = 0; index < run.shard_ids_size(); ++index) {
      CO_ASSIGN_OR_RETURN(documents->emplace_back(),
                          describe_range(context.services, view, routing::get_range(run, index)));
      co_await yield_if_needed(context.services.runtime);
    }
  }
  co_return documents;
}

Task<Result<Documents>> read_chunks(Context& context, DocumentView filter) {
  const DetailsReader<Documents> read_ranges =
      std::bind_front(describe_ranges, std::ref(context), filter.get("uuid"));
  CO_ASSIGN_OR_RETURN(auto collections,
                      co_await list_detailed_collections(context, "", "", read_ranges));
  Documents documents;
  for (auto& [summary, ranges] : collections) append_documents(std::move(ranges), documents);
  co_return documents;
}

Task<Result<Documents>> read_tags(Context& context) {
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await list_collections(context, ""));
  Documents documents;
  for (const messages::CollectionSummary& collection : catalog.collections()) {
    const routing::CollectionMetadata& metadata = collection.metadata();
    if (collection.zone_ranges().empty()) continue;
    CO_ASSIGN_OR_RETURN(const auto pattern,
                        document::ShardKeyPattern::parse(DocumentView(metadata.shard_key())));
    for (const messages::ZoneRange& range : collection.zone_ranges()) {
      CO_ASSIGN_OR_RETURN(const std::string min, pattern.decode_bound(range.min()));
      CO_ASSIGN_OR_RETURN(const std::string max, pattern.decode_bound(range.max()));
      documents.push_back(
          document::Builder()
              .append_object_id("_id", document::make_object_id(metadata.incarnation(),
                                                                compute_checksum(range.min())))
              .append_string("ns", metadata.name())
              .append_document("min", DocumentView(min))
              .append_document("max", DocumentView(max))
              .append_string("tag", range.zone())
              .finish());
      co_await yield_if_needed(context.services.runtime);
    }
  }
  co_return documents;
}

Task<Result<Documents>> read_settings(Context& context) {
  const messages::ConfigureBalancerRequest request;
  CO_ASSIGN_OR_RETURN(
      const auto status,
      co_await call_config(context, messages::config_methods::configure_balancer, request));
  Documents documents;
  documents.push_back(document::Builder()
                          .append_string("_id", "balancer")
                          .append_string("mode", status.is_enabled() ? "full" : "off")
                          .append_boolean("stopped", !status.is_enabled())
                          .finish());
  co_return documents;
}

Task<Result<Documents>> read_changelog(Context& context) {
  const messages::ListMigrationsRequest request;
  CO_ASSIGN_OR_RETURN(
      const auto history,
      co_await call_config(context, messages::config_methods::list_migrations, request));
  Documents documents;
  for (const messages::MigrationOutcome& outcome : history.outcomes()) {
    document::Builder entry;
    entry.append_int64("_id", static_cast<std::int64_t>(outcome.id()))
        .append_date("time", outcome.unix_ms())
        .append_string("what", "moveChunk.from")
        .append_string("ns", outcome.collection())
        .begin_document("details")
        .append_string("from", outcome.donor_name())
        .append_string("to", outcome.recipient_name())
        .append_string("reason", outcome.start_reason())
        .append_string("note", outcome.is_committed() ? "success" : "aborted");
    if (!outcome.is_committed()) append_error_message(entry, outcome.abort_reason());
    documents.push_back(entry.end_nested().finish());
  }
  co_return documents;
}

std::string describe_version(const Services& services) {
  const std::uint64_t cluster_hash =
      compute_checksum(services.rpc_client.get_identity().cluster_id);
  return document::Builder()
      .append_int32("_id", 1)
      .append_object_id("clusterId", document::make_object_id(0, cluster_hash))
      .finish();
}

}  // namespace

Task<Result<Documents>> read_config_collection(Context& context, std::string_view name,
                                               DocumentView filter) {
  if (name == "config.shards") co_return co_await read_shards(context);
  if (name == "config.databases") co_return co_await read_databases(context);
  if (name == "config.collections") co_return co_await read_collections(context);
  if (name == "config.chunks") co_return co_await read_chunks(context, filter);
  if (name == "config.tags") co_return co_await read_tags(context);
  if (name == "config.settings") co_return co_await read_settings(context);
  if (name == "config.changelog") co_return co_await read_changelog(context);
  Documents documents;
  if (name == "config.version") documents.push_back(describe_version(context.services));
  co_return documents;
}

}  // namespace waybill::router
