#include "bench/collection_marker.h"

#include "document/value.h"

namespace waybill::bench {
namespace {

using document::DocumentView;

constexpr std::string_view marker_collection = "waybill_bench";

// Returns nothing if the collection does not exist, and a missing value for a view.
Task<Result<std::optional<document::Value>>> read_collection_uuid(Session& session,
                                                                  const Options& options) {
  document::Builder& command = session.begin_command().append_int32("listCollections", 1);
  command.begin_document("filter").append_string("name", options.collection).end_nested();
  CO_ASSIGN_OR_RETURN(
      const DocumentView reply,
      co_await session.run_command(Session::Kind::administration, options.database));
  std::optional<document::Value> uuid;
  CO_RETURN_IF_ERROR(visit_batch(reply, [&](DocumentView collection) {
    const document::ValueView info = collection.get("info");
    uuid = info.is_document() ? document::Value(info.as_document().get("uuid")) : document::Value();
  }));
  co_return uuid;
}

}  // namespace

Task<Status> mark_collection(Session& session, const Options& options) {
  CO_ASSIGN_OR_RETURN(const auto uuid, co_await read_collection_uuid(session, options));
  if (!uuid || uuid->view().is_missing()) {
    co_return make_error(ErrorCode::namespace_not_found, "listCollections has no UUID of {}",
                         options.get_namespace());
  }
  document::Builder& command = session.begin_command().append_string("update", marker_collection);
  command.begin_array("updates").begin_document("").append_boolean("upsert", true);
  command.begin_document("q").append_string("_id", options.collection).end_nested();
  command.begin_document("u").append_value("uuid", *uuid).end_nested();
  command.end_nested().end_nested();
  CO_RETURN_IF_ERROR(co_await session.run_command(Session::Kind::write, options.database));
  co_return Status();
}

Task<Result<bool>> check_collection_marker(Session& session, const Options& options) {
  CO_ASSIGN_OR_RETURN(const auto uuid, co_await read_collection_uuid(session, options));
  if (!uuid) co_return false;
  bool has_marker = false;
  if (!uuid->view().is_missing()) {
    document::Builder& command = session.begin_command().append_string("find", marker_collection);
    command.begin_document("filter").append_string("_id", options.collection);
    command.append_value("uuid", *uuid).end_nested();
    auto record_marker = [&](DocumentView) { has_marker = true; };
    CO_RETURN_IF_ERROR(co_await run_find(session, Session::Kind::read, options.database,
                                         marker_collection, record_marker));
  }
  if (has_marker) co_return true;
  co_return make_error(ErrorCode::namespace_exists,
                       "{} exists, and waybill bench did not create it; nothing was changed. Pass "
                       "another --database or --collection",
                       options.get_namespace());
}

}  // namespace waybill::bench
