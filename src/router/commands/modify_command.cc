// collMod.

#include "document/compare.h"
#include "document/json.h"
#include "messages/collection_metadata.h"
#include "query/arithmetic.h"
#include "router/auth/auth.h"
#include "router/catalog/collection_options.h"
#include "router/catalog/views.h"
#include "router/commands/handlers.h"
#include "router/commands/index_lookup.h"
#include "router/dispatch/config_calls.h"
#include "router/protocol/namespace_name.h"

namespace waybill::router {
namespace {

struct IndexChange {
  // A name or a key pattern.
  ValueView selector;
  std::optional<std::int64_t> expiry_seconds;
  std::optional<bool> is_hidden;
};

Result<IndexChange> parse_index_change(DocumentView index) {
  for (const auto& [name, value] : index) {
    if (name != "name" && name != "keyPattern" && name != "expireAfterSeconds" && name != "hidden")
      return make_unsupported_error(fmt::format("collMod.index.{}", name));
  }
  Arguments arguments("collMod.index", index);
  const ValueView name = arguments.get_typed_value("name", BsonType::string);
  const ValueView pattern = arguments.get_typed_value("keyPattern", BsonType::document);
  IndexChange change{name.is_string() ? name : pattern};
  if (!arguments.get_value("hidden").is_nullish())
    change.is_hidden = arguments.get_boolean_or_number("hidden");
  const ValueView seconds = arguments.get_value("expireAfterSeconds");
  if (!seconds.is_number() && !seconds.is_nullish())
    arguments.record_type_error("expireAfterSeconds", seconds, "number");
  RETURN_IF_ERROR(arguments.finish());
  if (name.is_missing() == pattern.is_missing()) {
    return make_error(ErrorCode::invalid_options,
                      "collMod.index needs either the string 'name' or the object 'keyPattern'");
  }
  if (seconds.is_nullish() && change.is_hidden) return change;
  // MongoDB reads NaN as 0, which would delete every document.
  if (!seconds.is_number() || document::is_nan(seconds) || query::coerce_to_int64(seconds) < 0) {
    return make_error(ErrorCode::invalid_options,
                      "collMod.index needs 'hidden', or an expireAfterSeconds of at least 0");
  }
  change.expiry_seconds = std::min<std::int64_t>(query::coerce_to_int64(seconds), INT32_MAX);
  return change;
}

// Adds `change` to `request`, and returns the index as it is before the change.
Result<query::IndexSpecification> select_changed_index(const routing::CollectionMetadata& metadata,
                                                       const IndexChange& change,
                                                       messages::ModifyCollectionRequest& request) {
  ASSIGN_OR_RETURN(auto indexes, messages::parse_indexes(metadata));
  ASSIGN_OR_RETURN(const auto position, query::find_index(change.selector, indexes));
  if (!position) {
    return make_error(ErrorCode::index_not_found, "cannot find index {} for ns {}",
                      document::format_value(change.selector), metadata.name());
  }
  query::IndexSpecification& index = indexes[*position];
  const auto definition =
      std::ranges::find(metadata.indexes(), index.name, &routing::IndexDefinition::name);
  const bool is_id_index = definition == metadata.indexes().end();
  if (change.expiry_seconds && (is_id_index || index.fields.size() > 1)) {
    return make_error(ErrorCode::invalid_options,
                      "index '{}' cannot expire documents: it needs one field other than _id",
                      index.name);
  }
  if (is_id_index) return make_error(ErrorCode::bad_value, "the _id index cannot be hidden");
  if (change.is_hidden == true && &index == find_shard_key_index(metadata, indexes)) {
    return make_error(ErrorCode::invalid_options,
                      "the index '{}' of the shard key cannot be hidden", index.name);
  }
  request.set_index_id(definition->id());
  request.set_keeps_expiry(!change.expiry_seconds);
  request.set_expire_after_seconds(change.expiry_seconds.value_or(0));
  if (change.is_hidden) request.set_is_hidden(*change.is_hidden);
  return std::move(index);
}

void append_index_change(document::Builder& reply, const query::IndexSpecification& old_index,
                         const IndexChange& change) {
  if (change.expiry_seconds) {
    if (old_index.expire_after_seconds)
      reply.append_int64("expireAfterSeconds_old", *old_index.expire_after_seconds);
    reply.append_int64("expireAfterSeconds_new", *change.expiry_seconds);
  }
  if (change.is_hidden == !old_index.is_hidden) {
    reply.append_boolean("hidden_old", old_index.is_hidden)
        .append_boolean("hidden_new", !old_index.is_hidden);
  }
}

Task<Status> modify_view(Context& context, DocumentView change) {
  while (true) {
    CO_ASSIGN_OR_RETURN(
        const auto summary,
        co_await read_summary(context, /*waits_for_index_change=*/true, /*allows_view=*/true));
    const routing::CollectionMetadata& metadata = summary.metadata();
    if (!metadata.is_view())
      co_return make_error(ErrorCode::invalid_options,
                           "viewOn and pipeline need a view, which {} is not", metadata.name());
    document::Builder options;
    for (const auto& [name, value] : DocumentView(metadata.options()))
      options.append_value(name, change.get(name).is_missing() ? value : change.get(name));
    messages::ModifyCollectionRequest request;
    *request.mutable_collection() = messages::make_reference(metadata);
    request.set_options_change(options.finish());
    request.set_expected_index_version(metadata.index_version());
    CO_ASSIGN_OR_RETURN(const auto collation,
                        document::Collation::parse(DocumentView(metadata.collation())));
    CO_RETURN_IF_ERROR(
        co_await check_view_options(context, DocumentView(request.options_change()), collation));
    const auto reply =
        co_await call_config(context, messages::config_methods::modify_collection, request);
    if (reply.ok()) co_return Status();
    if (reply.error().code != ErrorCode::stale_routing) co_return reply.error();
  }
}

}  // namespace

Task<Status> run_modify_collection(Context& context) {
  Arguments& arguments = context.request.arguments;
  arguments.refuse_fields({"expireAfterSeconds", "timeseries", "cappedSize", "cappedMax",
                           "changeStreamPreAndPostImages", "dryRun"});
  const bool has_index = !arguments.get_value("index").is_nullish();
  const DocumentView index_argument = arguments.get_document("index");
  const std::string options = read_collection_options(arguments);
  const std::string view_options = read_view_options(arguments);
  CO_RETURN_IF_ERROR(arguments.finish());
  if (const std::string& name = context.request.collection_name; is_config_collection(name))
    co_return check_collection_is_writable(name);
  const bool has_options = !DocumentView(options).empty();
  if (!DocumentView(view_options).empty()) {
    if (!has_index && !has_options)
      co_return co_await modify_view(context, DocumentView(view_options));
    co_return make_error(ErrorCode::invalid_options, "a view has neither indexes nor a validator");
  }
  if (has_options) {
    CO_RETURN_IF_ERROR(
        auth::authorize(context, security::Privilege::db_admin, context.request.database));
    CO_RETURN_IF_ERROR(co_await check_collection_options(context, options));
  }
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto summary, co_await read_summary(context, has_index || has_options,
                                                                  /*allows_view=*/true));
    if (!has_index && !has_options) co_return {};
    if (summary.metadata().is_view())
      co_return make_error(ErrorCode::invalid_options,
                           "a view has neither indexes nor a validator");
    messages::ModifyCollectionRequest request;
    *request.mutable_collection() = messages::make_reference(summary.metadata());
    if (has_options) request.set_options_change(options);
    IndexChange change;
    query::IndexSpecification old_index;
    if (has_index) {
      CO_ASSIGN_OR_RETURN(change, parse_index_change(index_argument));
      CO_ASSIGN_OR_RETURN(old_index, select_changed_index(summary.metadata(), change, request));
      // The reply states the former values.
      request.set_expected_index_version(summary.metadata().index_version());
    }
    if (has_options || change.is_hidden)
      CO_RETURN_IF_ERROR(co_await require_finalized_upgrade(context, "this option of collMod"));
    const auto reply =
        co_await call_config(context, messages::config_methods::modify_collection, request);
    if (!reply.ok() && reply.error().code == ErrorCode::stale_routing) continue;
    CO_RETURN_IF_ERROR(reply);
    append_index_change(context.reply, old_index, change);
    co_return {};
  }
}

}  // namespace waybill::router
