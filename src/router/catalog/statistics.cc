#include "router/catalog/statistics.h"

#include "messages/collection_metadata.h"
#include "query/index_specification.h"
#include "router/auth/auth.h"
#include "router/catalog/catalog_documents.h"
#include "router/dispatch/config_calls.h"
#include "router/dispatch/dispatcher.h"

namespace waybill::router {
namespace {

using Documents = std::vector<std::string>;

// Returns nullopt, with the failure recorded in `dispatcher`, unless every owner answers.
Task<std::optional<ShardSizes>> request_sizes(Context& context, Dispatcher& dispatcher,
                                              const routing::RoutingTable& table,
                                              bool includes_indexes) {
  const std::vector<ShardId> owners = table.get_owners();
  std::vector<messages::CollectionSizeRequest> requests(owners.size());
  std::vector<Task<Result<messages::CollectionSizeReply>>> calls;
  for (std::size_t index = 0; index < owners.size(); ++index) {
    dispatcher.fill_header(table, owners[index], *requests[index].mutable_header());
    requests[index].set_includes_indexes(includes_indexes);
    calls.push_back(dispatcher.call_primary(messages::shard_methods::get_collection_size,
                                            owners[index], requests[index]));
  }
  auto replies = co_await await_calls(context.services.runtime, std::move(calls));
  ShardSizes sizes;
  for (std::size_t index = 0; index < owners.size(); ++index) {
    if (!replies[index].ok()) {
      dispatcher.record_failure(std::move(replies[index]).error());
      continue;
    }
    DataSize& size = sizes[owners[index]];
    size.count = static_cast<std::int64_t>(replies[index]->document_count());
    size.bytes = static_cast<std::int64_t>(replies[index]->document_bytes());
    size.max_excess_count = static_cast<std::int64_t>(replies[index]->max_excess_count());
    for (const auto& index_size : replies[index]->indexes()) {
      size.index_bytes[index_size.name()] = static_cast<std::int64_t>(index_size.entry_bytes());
    }
    for (const auto& use : replies[index]->index_uses())
      size.index_use_counts[use.name()] = static_cast<std::int64_t>(use.count());
    size.index_use_start_ms = replies[index]->index_use_start_ms();
  }
  if (sizes.size() < owners.size()) co_return std::nullopt;
  co_return sizes;
}

struct Measurement {
  // Zero if the name has no collection.
  IncarnationId incarnation{};
  ShardSizes sizes;
};

Task<Result<Measurement>> measure_name(Context& context, std::string_view name,
                                       bool includes_indexes) {
  // Like a scan without a filter, which it usually precedes, this waits and is not refused.
  context.admission.is_bulk = true;
  Dispatcher dispatcher(context, name);
  dispatcher.allow_entry_collection();
  while (true) {
    CO_ASSIGN_OR_RETURN(const CollectionView view, co_await dispatcher.begin_attempt());
    if (!view.exists()) co_return Measurement();
    const IncarnationId incarnation = view.table->get_incarnation();
    std::optional<ShardSizes> sizes =
        co_await request_sizes(context, dispatcher, *view.table, includes_indexes);
    if (sizes) co_return Measurement{incarnation, *std::move(sizes)};
  }
}

// Returns the addresses of the shard's members, which unlike its primary outlast a failover.
std::string format_hosts(Services& services, ShardId shard) {
  const ShardState* state = services.shards.find_shard(shard);
  CHECK(state != nullptr, "shard_id={} has answered, but is unknown", shard);
  std::string hosts;
  for (const replication::Member& member : state->client->get_replica_set().members())
    hosts.append(hosts.empty() ? "" : ",").append(member.address());
  return hosts;
}

Task<Result<Documents>> run_index_statistics_stage(Context& context, ValueView options) {
  if (!options.is_identical(DocumentView().as_value()))
    co_return make_error(ErrorCode{28803}, "$indexStats requires an empty object");
  CO_RETURN_IF_ERROR(co_await require_finalized_upgrade(context, "$indexStats"));
  CO_ASSIGN_OR_RETURN(auto collection,
                      co_await measure_requested_collection(context, /*includes_indexes=*/true));
  if (!collection) co_return Documents();
  CO_ASSIGN_OR_RETURN(const auto indexes, messages::parse_indexes(collection->summary.metadata()));
  Documents documents;
  for (auto& [shard, size] : collection->details) {
    for (const query::IndexSpecification& index : indexes) {
      documents.push_back(document::Builder()
                              .append_string("name", index.name)
                              .append_document("key", index.get_key_pattern())
                              .append_string("host", format_hosts(context.services, shard))
                              .begin_document("accesses")
                              .append_int64("ops", size.index_use_counts[index.name])
                              .append_date("since", size.index_use_start_ms)
                              .end_nested()
                              .append_string("shard", context.services.shards.get_shard_name(shard))
                              .append_document("spec", DocumentView(index.document))
                              .finish());
    }
  }
  co_return documents;
}

Task<Result<Documents>> run_collection_statistics_stage(Context& context, DocumentView options) {
  const std::string& name = context.request.collection_name;
  Arguments arguments("$collStats", options);
  const ValueView storage_options = arguments.get_typed_value("storageStats", BsonType::document);
  const ValueView count_options = arguments.get_typed_value("count", BsonType::document);
  const ValueView latency_options = arguments.get_typed_value("latencyStats", BsonType::document);
  if (!arguments.get_value("queryExecStats").is_nullish())
    co_return make_unsupported_error("option '$collStats.queryExecStats'");
  if (!count_options.as_document().empty())
    co_return make_error(ErrorCode{31170}, "$collStats.count must be an empty object");
  Arguments latency_arguments("$collStats.latencyStats", latency_options.as_document());
  latency_arguments.refuse_booleans({"histograms"});
  CO_RETURN_IF_ERROR(latency_arguments.finish());
  Arguments storage_arguments("$collStats.storageStats", storage_options.as_document());
  const std::int64_t scale = read_scale(storage_arguments);
  CO_RETURN_IF_ERROR(storage_arguments.finish());
  CO_RETURN_IF_ERROR(arguments.finish());
  CO_ASSIGN_OR_RETURN(const auto collection, co_await measure_requested_collection(
                                                 context, !storage_options.is_missing()));
  if (!collection) co_return make_namespace_not_found_error(name);
  Documents documents;
  for (const auto& [shard, size] : collection->details) {
    document::Builder builder;
    builder.append_string("ns", name)
        .append_string("shard", context.services.shards.get_shard_name(shard))
        .append_string("host", format_hosts(context.services, shard))
        .append_date("localTime", context.services.get_unix_ms());
    if (!latency_options.is_missing()) {
      context.services.monitor.get_collection_latencies().append_totals(
          builder.begin_document("latencyStats"), name, shard);
      builder.end_nested();
    }
    if (!storage_options.is_missing()) {
      append_storage_statistics(builder.begin_document("storageStats"), size,
                                &collection->summary.metadata(), scale);
      builder.end_nested();
    }
    if (!count_options.is_missing()) builder.append_integer("count", size.count);
    documents.push_back(builder.finish());
  }
  co_return documents;
}

Task<Result<std::optional<ShardSizes>>> measure_if_sharded(
    Context& context, const messages::CollectionSummary& summary) {
  if (!summary.metadata().is_sharded()) co_return std::optional(ShardSizes());
  co_return co_await measure_listed_collection(context, /*includes_indexes=*/false, summary);
}

Task<Result<Documents>> run_data_distribution_stage(Context& context) {
  CO_RETURN_IF_ERROR(auth::authorize(context, security::Privilege::cluster_admin, "admin"));
  const DetailsReader<ShardSizes> measure = std::bind_front(measure_if_sharded, std::ref(context));
  CO_ASSIGN_OR_RETURN(const auto collections,
                      co_await list_detailed_collections(context, "", "", measure));
  Documents documents;
  for (const auto& [collection, sizes] : collections) {
    if (sizes.empty()) continue;
    document::Builder builder;
    builder.append_string("ns", collection.metadata().name()).begin_array("shards");
    for (const auto& [shard, size] : sizes) {
      builder.begin_document("")
          .append_string("shardName", context.services.shards.get_shard_name(shard))
          .append_int32("numOrphanedDocs", 0)
          .append_integer("numOwnedDocuments", size.count)
          .append_integer("ownedSizeBytes", size.bytes)
          .append_int32("orphanedSizeBytes", 0)
          .end_nested();
    }
    documents.push_back(builder.end_nested().finish());
  }
  co_return documents;
}

}  // namespace

DataSize& DataSize::operator+=(const DataSize& other) {
  count += other.count;
  bytes += other.bytes;
  max_excess_count += other.max_excess_count;
  for (const auto& [name, entry_bytes] : other.index_bytes) index_bytes[name] += entry_bytes;
  return *this;
}

std::int64_t DataSize::sum_index_bytes() const {
  std::int64_t total_bytes = 0;
  for (const auto& [name, entry_bytes] : index_bytes) total_bytes += entry_bytes;
  return total_bytes;
}

Task<Result<ShardSizes>> measure_collection(Context& context, std::string_view name,
                                            bool includes_indexes) {
  CO_ASSIGN_OR_RETURN(Measurement measurement,
                      co_await measure_name(context, name, includes_indexes));
  co_return std::move(measurement.sizes);
}

Task<Result<std::optional<ShardSizes>>> measure_listed_collection(
    Context& context, bool includes_indexes, const messages::CollectionSummary& summary) {
  const routing::CollectionMetadata& metadata = summary.metadata();
  if (metadata.is_view()) co_return std::optional(ShardSizes());
  CO_ASSIGN_OR_RETURN(Measurement measurement,
                      co_await measure_name(context, metadata.name(), includes_indexes));
  if (measurement.incarnation != IncarnationId{metadata.incarnation()}) co_return std::nullopt;
  co_return std::optional(std::move(measurement.sizes));
}

Task<Result<std::optional<DetailedCollection<ShardSizes>>>> measure_requested_collection(
    Context& context, bool includes_indexes) {
  const DetailsReader<ShardSizes> measure =
      std::bind_front(measure_listed_collection, std::ref(context), includes_indexes);
  CO_ASSIGN_OR_RETURN(auto collections, co_await list_detailed_collections(
                                            context, "", context.request.collection_name, measure));
  if (collections.empty()) co_return std::nullopt;
  CO_RETURN_IF_ERROR(messages::refuse_view(collections.front().summary.metadata()));
  co_return std::optional(std::move(collections.front()));
}

DataSize sum_sizes(const ShardSizes& sizes) {
  DataSize total;
  for (const auto& [shard, size] : sizes) total += size;
  return total;
}

std::int64_t read_scale(Arguments& arguments) {
  const std::int64_t scale = arguments.get_count("scale").value_or(1);
  if (scale == 0)
    arguments.record_error(make_error(ErrorCode::bad_value, "scale must be at least 1"));
  return std::clamp<std::int64_t>(scale, 1, INT32_MAX);
}

void append_storage_statistics(document::Builder& builder, const DataSize& size,
                               const routing::CollectionMetadata* metadata, std::int64_t scale) {
  builder.append_integer("count", size.count)
      .append_integer("size", size.bytes / scale)
      .append_integer("avgObjSize", size.get_average_bytes())
      .append_integer("storageSize", size.bytes / scale)
      .append_integer("totalIndexSize", size.sum_index_bytes() / scale)
      .append_integer("totalSize", (size.bytes + size.sum_index_bytes()) / scale)
      .append_integer("nindexes", metadata == nullptr ? 0 : count_indexes(*metadata))
      .begin_document("indexSizes");
  // An index that the order of the documents serves has no entries.
  const auto append_index = [&](const std::string& name) {
    const auto found = size.index_bytes.find(name);
    builder.append_integer(name, found == size.index_bytes.end() ? 0 : found->second / scale);
  };
  if (metadata != nullptr) {
    append_index(query::make_id_index().name);
    for (const routing::IndexDefinition& index : metadata->indexes()) append_index(index.name());
  }
  builder.end_nested()
      .append_int32("numOrphanDocs", 0)
      .append_boolean("capped", false)
      .append_integer("scaleFactor", scale);
}

Task<Result<std::optional<Documents>>> run_source_stage(Context& context, DocumentView stage,
                                                        bool has_collection) {
  const document::Field field = stage.get_first_field();
  std::optional<Documents> documents;
  if (has_collection && field.name == "$collStats" && field.value.is_document()) {
    CO_ASSIGN_OR_RETURN(
        documents, co_await run_collection_statistics_stage(context, field.value.as_document()));
  } else if (has_collection && field.name == "$indexStats") {
    CO_ASSIGN_OR_RETURN(documents, co_await run_index_statistics_stage(context, field.value));
  } else if (!has_collection && field.name == "$shardedDataDistribution") {
    CO_ASSIGN_OR_RETURN(documents, co_await run_data_distribution_stage(context));
  }
  co_return documents;
}

}  // namespace waybill::router
