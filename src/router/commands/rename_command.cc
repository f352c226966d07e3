#include "messages/collection_metadata.h"
#include "router/auth/auth.h"
#include "router/commands/handlers.h"
#include "router/dispatch/config_calls.h"
#include "router/protocol/namespace_name.h"

namespace waybill::router {
namespace {

Status authorize_rename(const Context& context, std::string_view source, std::string_view target) {
  const std::string_view source_database = messages::get_database_part(source);
  const std::string_view target_database = messages::get_database_part(target);
  RETURN_IF_ERROR(auth::authorize(context, security::Privilege::define, source_database));
  if (source_database == target_database) return {};
  // The documents become readable by the users of another database.
  RETURN_IF_ERROR(auth::authorize(context, security::Privilege::read, source_database));
  return auth::authorize(context, security::Privilege::write, target_database);
}

}  // namespace

Task<Status> run_rename_collection(Context& context) {
  const std::string& source = context.request.collection_name;
  Arguments& arguments = context.request.arguments;
  arguments.require_fields({"to"});
  const ValueView to = arguments.get_value("to");
  messages::RenameCollectionRequest request;
  request.set_drops_target(arguments.get_boolean("dropTarget"));
  // No collection is temporary, so both values mean the same.
  arguments.get_boolean("stayTemp");
  if (!arguments.get_typed_value("collectionUUID", BsonType::binary).is_missing())
    arguments.refuse_fields({"collectionUUID"});
  CO_RETURN_IF_ERROR(arguments.finish());
  CO_ASSIGN_OR_RETURN(*request.mutable_target(), parse_collection_name(to));
  CO_RETURN_IF_ERROR(authorize_rename(context, source, request.target()));
  CO_RETURN_IF_ERROR(check_collection_is_writable(source));
  CO_RETURN_IF_ERROR(check_collection_is_writable(request.target()));
  if (source == request.target()) {
    co_return make_error(ErrorCode::illegal_operation, "cannot rename {} to itself", source);
  }
  while (true) {
    CO_ASSIGN_OR_RETURN(const CollectionView view, co_await revalidate_collection(context, source));
    if (!view.exists()) co_return make_namespace_not_found_error(source);
    const routing::CollectionMetadata& metadata = view.table->get_metadata();
    // The config service refused the former request. If that was a repeat of one that succeeded, an
    // insert may have created the source again, and that collection must not be renamed too.
    if (request.has_collection() && request.collection().incarnation() != metadata.incarnation()) {
      co_return make_collection_changed_error(source);
    }
    *request.mutable_collection() = messages::make_reference(metadata);
    const auto reply =
        co_await call_config(context, messages::config_methods::rename_collection, request);
    if (!reply.ok() && reply.error().code == ErrorCode::stale_routing) continue;
    CO_RETURN_IF_ERROR(reply);
    co_await observe_collection_change(context, request.target(), *reply);
    co_return {};
  }
}

}  // namespace waybill::router
