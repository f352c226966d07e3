#include "router/global_index/index_commands.h"

#include <algorithm>

#include "document/json.h"
#include "messages/collection_metadata.h"
#include "router/catalog/catalog_documents.h"
#include "router/commands/handlers.h"
#include "router/commands/index_lookup.h"
#include "router/dispatch/config_calls.h"
#include "router/evaluation.h"
#include "router/protocol/namespace_name.h"
#include "router/read/cursor_reply.h"
#include "router/transaction/pending_collections.h"
#include "router/transaction/transaction.h"

namespace waybill::router {
namespace {

namespace methods = messages::config_methods;
using Specifications = std::vector<query::IndexSpecification>;

constexpr ErrorCode shard_key_index_code{370};

// As read_summary, but waits only if a listed index is about to be dropped or changed.
Task<Result<routing::CollectionMetadata>> read_lasting_metadata(Context& context) {
  CO_ASSIGN_OR_RETURN(auto summary,
                      co_await read_summary(context, /*waits_for_index_change=*/false));
  if (summary.has_pending_index_change()) {
    CO_ASSIGN_OR_RETURN(summary, co_await read_summary(context, /*waits_for_index_change=*/true));
  }
  co_return std::move(*summary.mutable_metadata());
}

// An index is in the log of a majority, from which every member applies it.
bool is_commit_quorum_satisfied(ValueView quorum) {
  constexpr std::int64_t member_count = 3;
  if (quorum.is_number()) return quorum.to_int64() >= 0 && quorum.to_int64() <= member_count;
  return quorum.is_string() &&
         (quorum.as_string() == "majority" || quorum.as_string() == "votingMembers");
}

// Parses up to the first element that is not a document.
Result<Specifications> parse_specifications(DocumentView documents, bool ignores_unknown_options) {
  Specifications indexes;
  for (const auto& [position, document] : documents) {
    if (!document.is_document()) break;
    ASSIGN_OR_RETURN(auto index, query::IndexSpecification::parse(document.as_document(),
                                                                  ignores_unknown_options));
    ASSIGN_OR_RETURN(index, index.adopt_collation_version());
    indexes.push_back(std::move(index));
  }
  return indexes;
}

Task<Result<Specifications>> parse_new_indexes(Context& context) {
  Arguments& arguments = context.request.arguments;
  arguments.require_fields({"indexes"});
  const DocumentView documents = arguments.get_array("indexes");
  const bool ignores_unknown_options = arguments.get_boolean_or_number("ignoreUnknownIndexOptions");
  if (!is_commit_quorum_satisfied(arguments.get_value("commitQuorum"))) {
    arguments.refuse_fields({"commitQuorum"});
  }
  auto parse = [bytes = std::string(documents.bytes()), ignores_unknown_options] {
    return parse_specifications(DocumentView(bytes), ignores_unknown_options);
  };
  CO_ASSIGN_OR_RETURN(Specifications indexes,
                      co_await run_query_step(context.services.runtime, documents.bytes().size(),
                                              std::move(parse)));
  for (const auto& [position, document] : documents) {
    if (document.is_document()) continue;
    arguments.record_type_error("indexes", document, "object");
    break;
  }
  CO_RETURN_IF_ERROR(arguments.finish());
  if (indexes.empty())
    co_return make_error(ErrorCode::bad_value, "Must specify at least one index to create");
  for (const query::IndexSpecification& index : indexes) {
    if (!index.requires_release_0_3()) continue;
    const std::string feature = "the type or an option of the index " + index.name;
    CO_RETURN_IF_ERROR(co_await require_finalized_upgrade(context, feature));
  }
  co_return indexes;
}

// Adds those of `indexes` that the collection lacks to `request`.
Status select_new_indexes(const routing::CollectionMetadata& metadata,
                          const Specifications& indexes, messages::CreateIndexesRequest& request) {
  ASSIGN_OR_RETURN(Specifications existing, messages::parse_indexes(metadata));
  ASSIGN_OR_RETURN(const auto pattern,
                   document::ShardKeyPattern::parse(DocumentView(metadata.shard_key())));
  for (query::IndexSpecification index : indexes) {
    if (!index.has_collation_option && !metadata.collation().empty()) {
      ASSIGN_OR_RETURN(index, index.replace_collation(DocumentView(metadata.collation())));
    }
    ASSIGN_OR_RETURN(const bool is_new, query::check_new_index(index, existing));
    if (!is_new) continue;
    if (metadata.is_sharded()) RETURN_IF_ERROR(query::check_index_for_sharding(index, pattern));
    existing.push_back(index);
    routing::IndexDefinition& definition = *request.add_indexes();
    definition.set_name(index.name);
    definition.set_specification(index.document);
  }
  return {};
}

// A collection that an earlier release sharded by a hashed `_id` lacks the entries of `_id_`, which
// a request for that index builds. The config service knows whether they exist.
void request_id_order(const routing::CollectionMetadata& metadata, const Specifications& indexes,
                      messages::CreateIndexesRequest& request) {
  const auto pattern = document::ShardKeyPattern::parse(DocumentView(metadata.shard_key()));
  if (!pattern.ok() || !query::needs_id_order_index(*pattern) ||
      std::ranges::count(indexes, "_id_", &query::IndexSpecification::name) == 0) {
    return;
  }
  routing::IndexDefinition& definition = *request.add_indexes();
  definition.set_name(query::get_id_order_index().name);
  definition.set_specification(query::get_id_order_index().document);
}

// Adds the index that `selector`, a name or a key pattern, selects to `request`.
Status select_dropped_index(const routing::CollectionMetadata& metadata,
                            const Specifications& indexes, ValueView selector,
                            messages::DropIndexesRequest& request) {
  if (!selector.is_string() && !selector.is_document()) {
    return make_error(ErrorCode::type_mismatch,
                      "dropIndexes.index must be a name, a key pattern or an array of names");
  }
  ASSIGN_OR_RETURN(const auto position, query::find_index(selector, indexes));
  if (!position)
    return make_error(ErrorCode::index_not_found, "index not found: {}",
                      document::format_value(selector));
  const query::IndexSpecification& index = indexes[*position];
  if (*position == 0) return make_error(ErrorCode::invalid_options, "cannot drop _id index");
  const auto definition =
      std::ranges::find(metadata.indexes(), index.name, &routing::IndexDefinition::name);
  if (definition == metadata.indexes().end() || &index == find_shard_key_index(metadata, indexes)) {
    return make_error(shard_key_index_code, "Cannot drop the index '{}' of the shard key",
                      index.name);
  }
  if (std::ranges::count(request.index_ids(), definition->id()) > 0)
    return make_error(ErrorCode::index_not_found, "dropIndexes names '{}' twice", index.name);
  request.add_index_ids(definition->id());
  return {};
}

Status select_dropped_indexes(const routing::CollectionMetadata& metadata, ValueView selector,
                              messages::DropIndexesRequest& request) {
  ASSIGN_OR_RETURN(const Specifications indexes, messages::parse_indexes(metadata));
  if (selector.is_string() && selector.as_string() == "*") {
    for (const query::IndexSpecification& index : indexes) {
      const auto definition =
          std::ranges::find(metadata.indexes(), index.name, &routing::IndexDefinition::name);
      if (definition != metadata.indexes().end() &&
          &index != find_shard_key_index(metadata, indexes)) {
        request.add_index_ids(definition->id());
      }
    }
    return {};
  }
  if (!selector.is_array()) return select_dropped_index(metadata, indexes, selector, request);
  for (const auto& [position, name] : selector.as_document()) {
    RETURN_IF_ERROR(select_dropped_index(metadata, indexes, name, request));
  }
  return {};
}

// Makes `request` fail if another command drops one of its indexes first. The command's own abort
// of a build removes that build's indexes before it starts.
void require_built_indexes(const messages::CollectionSummary& summary,
                           messages::DropIndexesRequest& request) {
  for (const std::uint64_t id : request.index_ids()) {
    if (std::ranges::count(summary.building_indexes(), id, &routing::IndexDefinition::id) == 0)
      request.add_required_index_ids(id);
  }
}

// As in MongoDB, a new index needs a collection that the transaction creates and has not written.
Task<Result<IndexCreation>> define_indexes(Context& context, const Specifications& indexes) {
  const std::string& name = context.request.collection_name;
  const bool was_pending = context.transaction->pending_collections.contains(name);
  CO_ASSIGN_OR_RETURN(PendingCollection* const pending, co_await add_pending_collection(context));
  routing::CollectionMetadata metadata;
  if (pending == nullptr) {
    CO_ASSIGN_OR_RETURN(metadata, co_await read_lasting_metadata(context));
  } else {
    metadata.set_shard_key(std::string(document::ShardKeyPattern().get_document().bytes()));
    metadata.set_collation(pending->collation.format_specification());
    for (const std::string& index : pending->indexes)
      metadata.add_indexes()->set_specification(index);
  }
  messages::CreateIndexesRequest request;
  CO_RETURN_IF_ERROR(select_new_indexes(metadata, indexes, request));
  for (const routing::IndexDefinition& index : request.indexes()) {
    if (pending == nullptr) {
      co_return make_error(ErrorCode::not_supported_in_transaction,
                           "Cannot create new indexes on existing collection {} in a "
                           "multi-document transaction.",
                           name);
    }
    pending->indexes.push_back(index.specification());
  }
  co_return IndexCreation{count_indexes(metadata), request.indexes_size(),
                          pending != nullptr && !was_pending};
}

}  // namespace

Task<Result<IndexCreation>> create_indexes(Context& context, const Specifications& indexes) {
  bool was_created = false;
  while (true) {
    Result<routing::CollectionMetadata> metadata = co_await read_lasting_metadata(context);
    if (!metadata.ok() && metadata.error().code == ErrorCode::namespace_not_found) {
      if (was_created) co_return make_collection_changed_error(context.request.collection_name);
      CO_RETURN_IF_ERROR(co_await create_collection(context, context.request.collection_name));
      was_created = true;
      continue;
    }
    if (!metadata.ok()) co_return std::move(metadata).error();
    messages::CreateIndexesRequest request;
    *request.mutable_collection() = messages::make_reference(*metadata);
    CO_RETURN_IF_ERROR(select_new_indexes(*metadata, indexes, request));
    const int new_count = request.indexes_size();
    request_id_order(*metadata, indexes, request);
    if (!request.indexes().empty()) {
      Result<messages::CollectionChangeReply> reply =
          co_await call_config(context, methods::create_indexes, request);
      if (!reply.ok() && reply.error().code == ErrorCode::stale_routing) continue;
      if (!reply.ok() && reply.error().code == ErrorCode::duplicate_key) {
        context.error_details = reply.error().detail;
      }
      CO_RETURN_IF_ERROR(std::move(reply));
    }
    co_return IndexCreation{count_indexes(*metadata), new_count, was_created};
  }
}

Task<Status> run_create_indexes(Context& context) {
  CO_RETURN_IF_ERROR(check_collection_is_writable(context.request.collection_name));
  CO_ASSIGN_OR_RETURN(const Specifications indexes, co_await parse_new_indexes(context));
  const bool has_global_index = std::ranges::any_of(indexes, &query::IndexSpecification::is_global);
  Task<Result<IndexCreation>> task =
      context.transaction ? define_indexes(context, indexes) : create_indexes(context, indexes);
  CO_ASSIGN_OR_RETURN(const IndexCreation creation, co_await task);
  // The index is built, so a failure only delays its use.
  if (has_global_index)
    std::ignore = co_await load_global_indexes(context, /*awaits_completion=*/true);
  context.reply.append_integer("numIndexesBefore", creation.previous_count)
      .append_integer("numIndexesAfter", creation.previous_count + creation.new_count)
      .append_boolean("createdCollectionAutomatically", creation.has_created_collection);
  if (creation.new_count == 0) context.reply.append_string("note", "all indexes already exist");
  co_return {};
}

Task<Status> run_drop_indexes(Context& context) {
  Arguments& arguments = context.request.arguments;
  arguments.require_fields({"index"});
  const ValueView selector = arguments.get_value("index");
  CO_RETURN_IF_ERROR(arguments.finish());
  while (true) {
    CO_ASSIGN_OR_RETURN(auto summary,
                        co_await read_summary(context, /*waits_for_index_change=*/true));
    routing::CollectionMetadata& metadata = *summary.mutable_metadata();
    metadata.mutable_indexes()->MergeFrom(summary.building_indexes());
    messages::DropIndexesRequest request;
    *request.mutable_collection() = messages::make_reference(metadata);
    CO_RETURN_IF_ERROR(select_dropped_indexes(metadata, selector, request));
    require_built_indexes(summary, request);
    Result<messages::CollectionChangeReply> reply =
        co_await call_config(context, methods::drop_indexes, request);
    if (!reply.ok() && reply.error().code == ErrorCode::stale_routing) continue;
    CO_RETURN_IF_ERROR(std::move(reply));
    context.reply.append_integer("nIndexesWas", count_indexes(metadata));
    co_return {};
  }
}

Task<Status> run_list_indexes(Context& context) {
  CO_ASSIGN_OR_RETURN(const CursorOptions options, read_cursor_options(context.request.arguments));
  for (const std::string_view name : {"includeBuildUUIDs", "includeIndexBuildInfo"}) {
    if (context.request.arguments.get_boolean_or_number(name))
      context.request.arguments.refuse_fields({name});
  }
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  CO_ASSIGN_OR_RETURN(const auto summary,
                      co_await read_summary(context, /*waits_for_index_change=*/false));
  CO_ASSIGN_OR_RETURN(Specifications indexes, messages::parse_indexes(summary.metadata()));
  std::vector<std::string> documents;
  for (query::IndexSpecification& index : indexes) documents.push_back(std::move(index.document));
  auto cursor = std::make_unique<Cursor>(std::move(documents));
  co_return co_await reply_with_cursor(context, std::move(cursor), options);
}

}  // namespace waybill::router
