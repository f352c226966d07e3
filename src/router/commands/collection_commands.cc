#include <map>

#include "messages/collection_metadata.h"
#include "query/arithmetic.h"
#include "query/index_specification.h"
#include "router/auth/auth.h"
#include "router/catalog/catalog_documents.h"
#include "router/catalog/collection_options.h"
#include "router/catalog/statistics.h"
#include "router/catalog/views.h"
#include "router/commands/handlers.h"
#include "router/dispatch/config_calls.h"
#include "router/evaluation.h"
#include "router/protocol/namespace_name.h"
#include "router/read/cursor_reply.h"
#include "router/read/local_scan.h"
#include "router/transaction/pending_collections.h"
#include "router/transaction/transaction.h"

namespace waybill::router {
namespace {

namespace methods = messages::config_methods;

std::string describe_collection(const Services& services,
                                const routing::CollectionMetadata& metadata, bool is_name_only) {
  document::Builder builder;
  builder.append_string("name", messages::get_collection_part(metadata.name()))
      .append_string("type", metadata.is_view() ? "view" : "collection");
  if (is_name_only) return builder.finish();
  const DocumentView collation(metadata.collation());
  builder.begin_document("options").append_fields(DocumentView(metadata.options()));
  if (!collation.empty()) builder.append_document("collation", collation);
  builder.end_nested().begin_document("info").append_boolean("readOnly", metadata.is_view());
  if (metadata.is_view()) return builder.end_nested().finish();
  return builder
      .append_binary("uuid", make_collection_uuid(services, metadata.incarnation()),
                     document::uuid_binary_subtype)
      .end_nested()
      .append_document("idIndex", DocumentView(query::make_id_index(collation).document))
      .finish();
}

// A DetailsReader that returns the result of describe_collection, or no bytes if `selected_name` is
// another string.
Task<Result<std::optional<std::string>>> read_description(
    Context& context, ValueView selected_name, bool is_name_only,
    const messages::CollectionSummary& summary) {
  const routing::CollectionMetadata& metadata = summary.metadata();
  if (selected_name.is_string() &&
      selected_name.as_string() != messages::get_collection_part(metadata.name()))
    co_return std::optional(std::string());
  if (is_name_only || metadata.options().empty())
    co_return std::optional(describe_collection(context.services, metadata, is_name_only));
  // The list of a database omits the options, which can be large.
  CO_ASSIGN_OR_RETURN(const auto single, co_await list_collections(context, "", metadata.name()));
  if (single.collections().empty() ||
      single.collections(0).metadata().incarnation() != metadata.incarnation())
    co_return std::nullopt;
  co_return std::optional(
      describe_collection(context.services, single.collections(0).metadata(), false));
}

// Of one collection, or the sum of a database's.
struct ListedSizes {
  ShardSizes sizes;
  // The user may list the database.
  bool is_visible = false;
  // Those of a collection with lost ranges are missing.
  bool is_complete = true;
};

// A DetailsReader for listDatabases.
Task<Result<std::optional<ListedSizes>>> read_listed_sizes(
    Context& context, bool is_name_only, const messages::CollectionSummary& summary) {
  const std::string_view database = messages::get_database_part(summary.metadata().name());
  std::optional<ListedSizes> listed(std::in_place);
  listed->is_visible = auth::authorize(context, security::Privilege::list, database).ok();
  if (is_name_only || !listed->is_visible) co_return listed;
  auto sizes = co_await measure_listed_collection(context, /*includes_indexes=*/true, summary);
  listed->is_complete = sizes.ok() || sizes.error().code != ErrorCode::range_lost;
  if (!listed->is_complete) co_return listed;
  CO_RETURN_IF_ERROR(sizes);
  if (!*sizes) co_return std::nullopt;
  listed->sizes = **std::move(sizes);
  co_return listed;
}

std::string describe_database(const Services& services, std::string_view name,
                              const ShardSizes& sizes, bool is_name_only, bool is_complete) {
  document::Builder builder;
  builder.append_string("name", name);
  if (is_name_only) return builder.finish();
  const DataSize total = sum_sizes(sizes);
  builder.append_int64("sizeOnDisk", total.bytes + total.sum_index_bytes())
      .append_boolean("empty", is_complete && total.count == 0)
      .begin_document("shards");
  for (const auto& [shard, size] : sizes)
    builder.append_int64(services.shards.get_shard_name(shard),
                         size.bytes + size.sum_index_bytes());
  return builder.end_nested().finish();
}

Task<Status> create_view(Context& context, DocumentView arguments, document::Collation collation) {
  if (context.transaction)
    co_return make_error(ErrorCode::not_supported_in_transaction,
                         "a transaction cannot create a view");
  const std::string options = document::Builder()
                                  .append_value("viewOn", arguments.get("viewOn"))
                                  .append_array("pipeline", arguments.get("pipeline").as_document())
                                  .finish();
  CO_RETURN_IF_ERROR(co_await check_view_options(context, DocumentView(options), collation));
  CO_RETURN_IF_ERROR(
      co_await create_collection(context, context.request.collection_name, options, collation));
  co_return Status();
}

}  // namespace

Task<Status> run_create(Context& context) {
  Arguments& arguments = context.request.arguments;
  CO_RETURN_IF_ERROR(check_collection_is_writable(context.request.collection_name));
  arguments.refuse_fields({"capped", "size", "max", "timeseries", "clusteredIndex",
                           "expireAfterSeconds", "changeStreamPreAndPostImages", "encryptedFields",
                           "storageEngine", "indexOptionDefaults"});
  const Result<document::Collation> parsed =
      document::parse_new_collation(arguments.get_document("collation"));
  if (!parsed.ok()) arguments.record_error(parsed.error());
  const document::Collation collation = parsed.ok() ? *parsed : document::Collation();
  if (arguments.get_value("collation").is_identical(DocumentView().as_value()))
    arguments.record_error(make_error(ErrorCode{40414}, "create.collation.locale is required"));
  arguments.get_boolean_or_number("capped");
  std::string options = read_collection_options(arguments);
  const std::string view_options = read_view_options(arguments);
  // MongoDB ignores it too.
  arguments.ignore_fields({"flags"});
  const DocumentView id_index = arguments.get_document("idIndex");
  const bool has_id_index = arguments.get_boolean_or_number("autoIndexId", true);
  CO_RETURN_IF_ERROR(arguments.finish());
  if (!DocumentView(view_options).empty()) {
    if (DocumentView(options).empty() && id_index.empty())
      co_return co_await create_view(context, DocumentView(view_options), collation);
    co_return make_error(ErrorCode::invalid_options, "a view has neither indexes nor a validator");
  }
  if (!has_id_index) {
    co_return make_error(ErrorCode{50001}, "autoIndexId:false is not allowed: {} is replicated",
                         context.request.collection_name);
  }
  if (!id_index.empty()) {
    auto parse = [bytes = std::string(id_index.bytes())] {
      return query::IndexSpecification::parse(DocumentView(bytes));
    };
    CO_ASSIGN_OR_RETURN(const auto index,
                        co_await run_query_step(context.services.runtime, id_index.bytes().size(),
                                                std::move(parse)));
    if (index.name != "_id_" ||
        (index.has_collation_option && index.get_collation() != collation)) {
      co_return make_error(
          ErrorCode::bad_value,
          "create.idIndex must have the key {{_id: 1}} and the collation of the collection");
    }
  }
  CO_RETURN_IF_ERROR(co_await require_collation_support(context, collation));
  CO_RETURN_IF_ERROR(co_await check_collection_options(context, options));
  if (!DocumentView(options).get("validator").as_document().empty()) {
    CO_RETURN_IF_ERROR(co_await require_finalized_upgrade(context, "a validator"));
  } else if (context.services.shards.get_cluster_version() < ClusterVersion::release_0_3) {
    // The other options have no effect without one.
    options.clear();
  }
  if (context.transaction) {
    const std::string& name = context.request.collection_name;
    if (context.transaction->pending_collections.contains(name))
      co_return make_error(ErrorCode::namespace_exists, "Collection {} already exists.", name);
    CO_ASSIGN_OR_RETURN(PendingCollection* const pending, co_await add_pending_collection(context));
    if (pending != nullptr) {
      pending->options = std::move(options);
      pending->collation = collation;
      co_return {};
    }
  }
  CO_RETURN_IF_ERROR(co_await create_collection(context, context.request.collection_name,
                                                std::move(options), collation));
  co_return {};
}

Task<Status> run_drop(Context& context) {
  const std::string& name = context.request.collection_name;
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  if (is_config_collection(name)) co_return check_collection_is_writable(name);
  CO_ASSIGN_OR_RETURN(const CollectionView view, co_await revalidate_collection(context, name));
  if (!view.exists()) co_return {};
  messages::DropCollectionRequest request;
  request.set_name(name);
  request.set_incarnation(to_underlying(view.table->get_incarnation()));
  CO_RETURN_IF_ERROR(co_await call_config(context, methods::drop_collection, request));
  co_return {};
}

Task<Status> run_drop_database(Context& context) {
  const std::string_view database = context.request.database;
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  if (const auto argument = context.request.target;
      !argument.is_number() || query::coerce_to_int64(argument) != 1) {
    ErrorCode code = argument.is_number() ? ErrorCode::bad_value : ErrorCode::type_mismatch;
    if (argument.is_nullish()) code = ErrorCode{40414};
    co_return make_error(
        code, "the value of dropDatabase must be 1; it drops the database that it is sent to, '{}'",
        database);
  }
  if (database == "admin" || database == "config") {
    co_return make_error(ErrorCode::illegal_operation, "Cannot drop the {} database", database);
  }
  messages::DropDatabaseRequest request;
  request.set_name(std::string(database));
  CO_RETURN_IF_ERROR(co_await call_config(context, methods::drop_database, request));
  co_return {};
}

Task<Status> run_list_collections(Context& context) {
  Request& request = context.request;
  const DocumentView filter = request.arguments.get_document("filter");
  const bool is_name_only = request.arguments.get_boolean("nameOnly");
  request.arguments.get_boolean("authorizedCollections");
  CO_ASSIGN_OR_RETURN(const CursorOptions options, read_cursor_options(request.arguments));
  CO_RETURN_IF_ERROR(request.arguments.finish());
  const DetailsReader<std::string> describe =
      std::bind_front(read_description, std::ref(context), filter.get("name"), is_name_only);
  CO_ASSIGN_OR_RETURN(auto collections,
                      co_await list_detailed_collections(context, request.database, "", describe));
  std::vector<std::string> documents;
  for (auto& [summary, description] : collections) {
    if (!description.empty()) documents.push_back(std::move(description));
  }
  CO_ASSIGN_OR_RETURN(documents, co_await filter_documents(context, std::string(filter.bytes()),
                                                           std::move(documents)));
  request.collection_name = fmt::format("{}.$cmd.listCollections", request.database);
  auto cursor = std::make_unique<Cursor>(std::move(documents));
  co_return co_await reply_with_cursor(context, std::move(cursor), options);
}

Task<Status> run_list_databases(Context& context) {
  Arguments& arguments = context.request.arguments;
  const DocumentView filter = arguments.get_document("filter");
  const bool is_name_only = arguments.get_boolean_or_number("nameOnly");
  arguments.get_boolean("authorizedDatabases");
  CO_RETURN_IF_ERROR(arguments.finish());
  const DetailsReader<ListedSizes> measure =
      std::bind_front(read_listed_sizes, std::ref(context), is_name_only);
  CO_ASSIGN_OR_RETURN(const auto collections,
                      co_await list_detailed_collections(context, "", "", measure));
  std::map<std::string_view, ListedSizes> databases;
  for (const auto& [summary, listed] : collections) {
    if (!listed.is_visible) continue;
    ListedSizes& database = databases[messages::get_database_part(summary.metadata().name())];
    database.is_complete &= listed.is_complete;
    for (const auto& [shard, size] : listed.sizes) database.sizes[shard] += size;
  }
  std::vector<std::string> documents;
  documents.reserve(databases.size());
  for (const auto& [name, database] : databases) {
    documents.push_back(describe_database(context.services, name, database.sizes, is_name_only,
                                          database.is_complete));
  }
  CO_ASSIGN_OR_RETURN(documents, co_await filter_documents(context, std::string(filter.bytes()),
                                                           std::move(documents)));
  std::int64_t total_bytes = 0;
  context.reply.begin_array("databases");
  for (const std::string& document : documents) {
    context.reply.append_document("", DocumentView(document));
    total_bytes += DocumentView(document).get("sizeOnDisk").to_exact_int64().value_or(0);
  }
  context.reply.end_nested();
  if (!is_name_only) {
    context.reply.append_int64("totalSize", total_bytes)
        .append_int64("totalSizeMb", total_bytes / static_cast<std::int64_t>(mebibyte));
  }
  co_return {};
}

Task<Status> run_collection_statistics(Context& context) {
  const std::string& name = context.request.collection_name;
  const std::int64_t scale = read_scale(context.request.arguments);
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  CO_ASSIGN_OR_RETURN(const auto collection,
                      co_await measure_requested_collection(context, /*includes_indexes=*/true));
  const bool exists = collection.has_value();
  const routing::CollectionMetadata* metadata = exists ? &collection->summary.metadata() : nullptr;
  const ShardSizes sizes = exists ? collection->details : ShardSizes();
  document::Builder& reply = context.reply;
  reply.append_string("ns", name).append_boolean("sharded", exists && metadata->is_sharded());
  append_storage_statistics(reply, sum_sizes(sizes), metadata, scale);
  reply
      .append_integer("nchunks",
                      exists ? static_cast<std::int64_t>(collection->summary.range_count()) : 0)
      .begin_document("shards");
  for (const auto& [shard, size] : sizes) {
    reply.begin_document(context.services.shards.get_shard_name(shard)).append_string("ns", name);
    append_storage_statistics(reply, size, metadata, scale);
    reply.end_nested();
  }
  reply.end_nested();
  co_return {};
}

Task<Status> run_data_size(Context& context) {
  Request& request = context.request;
  CO_ASSIGN_OR_RETURN(request.collection_name, parse_collection_name(request.target));
  CO_RETURN_IF_ERROR(auth::authorize(context, security::Privilege::list,
                                     messages::get_database_part(request.collection_name)));
  request.arguments.refuse_fields({"keyPattern", "min", "max", "maxSize", "maxObjects"});
  // The totals are exact and need no scan.
  const bool is_estimate = request.arguments.get_boolean_or_number("estimate");
  CO_RETURN_IF_ERROR(request.arguments.finish());
  CO_ASSIGN_OR_RETURN(
      const ShardSizes sizes,
      co_await measure_collection(context, request.collection_name, /*includes_indexes=*/false));
  const DataSize total = sum_sizes(sizes);
  const Duration duration = context.services.runtime.get_monotonic_time() - context.start_time;
  context.reply.append_int64("size", total.bytes)
      .append_int64("numObjects", total.count)
      .append_int64("millis", to_milliseconds(duration))
      .append_boolean("estimate", is_estimate);
  co_return {};
}

Task<Status> run_database_statistics(Context& context) {
  const std::string_view database = context.request.database;
  const std::int64_t scale = read_scale(context.request.arguments);
  context.request.arguments.refuse_fields({"freeStorage"});
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  const DetailsReader<ShardSizes> measure =
      std::bind_front(measure_listed_collection, std::ref(context), /*includes_indexes=*/true);
  CO_ASSIGN_OR_RETURN(const auto collections,
                      co_await list_detailed_collections(context, database, "", measure));
  DataSize size;
  std::int64_t index_count = 0;
  std::int64_t view_count = 0;
  for (const auto& [collection, sizes] : collections) {
    size += sum_sizes(sizes);
    if (collection.metadata().is_view()) {
      ++view_count;
    } else {
      index_count += count_indexes(collection.metadata());
    }
  }
  const auto divide = [](std::int64_t bytes, std::int64_t divisor) {
    return divisor == 0 ? 0 : static_cast<double>(bytes) / static_cast<double>(divisor);
  };
  context.reply.append_string("db", database)
      .append_int64("collections", std::ssize(collections) - view_count)
      .append_int64("views", view_count)
      .append_int64("objects", size.count)
      .append_double("avgObjSize", divide(size.bytes, size.count))
      .append_double("dataSize", divide(size.bytes, scale))
      .append_double("storageSize", divide(size.bytes, scale))
      .append_int64("indexes", index_count)
      .append_double("indexSize", divide(size.sum_index_bytes(), scale))
      .append_double("totalSize", divide(size.bytes + size.sum_index_bytes(), scale))
      .append_int64("scaleFactor", scale);
  co_return {};
}

}  // namespace waybill::router
