#include "router/changes/change_event.h"

#include <algorithm>
#include <array>

#include "document/compare.h"
#include "messages/collection_metadata.h"
#include "messages/transaction_id.h"
#include "query/path_values.h"
#include "router/catalog/views.h"
#include "router/read/query_plan.h"
#include "security/scram.h"

namespace waybill::router {
namespace {

using messages::Change;

document::Builder begin_event(const ResumeToken& token, std::string_view operation_type,
                              std::size_t variable_bytes = 0) {
  constexpr std::size_t max_fixed_bytes = 256;
  std::string buffer;
  buffer.reserve(max_fixed_bytes + variable_bytes);
  document::Builder event(std::move(buffer));
  event.append_document("_id", DocumentView(token.to_document()))
      .append_string("operationType", operation_type)
      .append_timestamp("clusterTime", to_underlying(token.time))
      .append_date("wallTime", std::int64_t{get_seconds(token.time)} * 1000);
  return event;
}

void append_namespace(document::Builder& event, std::string_view field, std::string_view name) {
  const std::string_view database = messages::get_database_part(name);
  event.begin_document(field).append_string("db", database);
  if (database.size() < name.size()) event.append_string("coll", name.substr(database.size() + 1));
  event.end_nested();
}

// True if the fields of the event's key other than `_id` have the same bytes in `document`.
bool has_shard_key_of(const Change& change, DocumentView document) {
  return std::ranges::all_of(
      DocumentView(change.document_key()), [&](const document::Field& field) {
        if (field.name == "_id" || field.value.is_nullish()) return true;
        const std::vector<ValueView> values = query::list_leaf_values(document, field.name);
        return values.size() == 1 && document::are_values_equal(values.front(), field.value);
      });
}

// Returns the first result of `plan` with the event's shard key, or no bytes.
Task<Result<std::string>> find_document(Context& context, const QueryPlan& plan,
                                        const Change& change) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<DocumentSource> source,
                      co_await open_source(context, plan));
  while (!source->is_exhausted()) {
    std::vector<std::string> documents;
    CO_RETURN_IF_ERROR(co_await source->fetch_documents(context, 1, documents));
    for (std::string& document : documents) {
      if (plan.collation || has_shard_key_of(change, DocumentView(document)))
        co_return std::move(document);
    }
  }
  co_return std::string();
}

}  // namespace

std::string build_change_event(const ChangeMerger::Item& item, ValueView current_document) {
  constexpr std::array operation_types{"insert", "update", "replace",
                                       "delete", "drop",   "dropDatabase"};
  const Change& change = item.change;
  const bool is_rename = change.kind() == Change::RENAME;
  const ValueView document =
      change.document().empty() ? current_document : DocumentView(change.document()).as_value();
  document::Builder event =
      begin_event(item.token, is_rename ? "rename" : operation_types.at(change.kind()),
                  document.payload().size() + change.name().size() + change.document_key().size() +
                      change.update_description().size());
  if (const auto id = messages::TransactionId::parse(change.transaction_id())) {
    event.append_int64("txnNumber", id->number)
        .begin_document("lsid")
        .append_binary("id", id->get_session_uuid(), document::uuid_binary_subtype)
        .append_binary("uid", security::compute_sha256(id->get_user_checksum()))
        .end_nested();
  }
  event.append_value("fullDocument", document);
  append_namespace(event, "ns", change.name());
  if (is_rename) append_namespace(event, "to", change.new_name());
  if (!change.document_key().empty()) {
    event.append_document("documentKey", DocumentView(change.document_key()));
  }
  if (change.kind() == Change::UPDATE) {
    event.append_document("updateDescription", DocumentView(change.update_description()));
  }
  return event.finish();
}

Task<Result<std::string>> look_up_document(Context& context, const Change& change,
                                           std::optional<std::size_t> max_bytes) {
  document::Builder filter;
  for (const auto& [path, value] : DocumentView(change.document_key())) {
    // A filter cannot hold undefined, which null matches too.
    const ValueView operand = value.is_nullish() ? document::null_value : value;
    filter.begin_document(path).append_value("$eq", operand).end_nested();
  }
  // Another document may have the same _id and a value in such a field.
  if (!change.missing_key_fields().empty()) {
    for (const auto& [path, value] : DocumentView(change.missing_key_fields()))
      filter.append_null(path);
  }
  if (max_bytes) {
    filter.begin_document("$expr").begin_array("$lte");
    filter.begin_document("").append_string("$bsonSize", "$$ROOT").end_nested();
    filter.append_int64("", static_cast<std::int64_t>(*max_bytes)).end_nested().end_nested();
  }
  QueryPlan plan{change.name()};
  plan.scan.set_filter(filter.finish());
  const auto find_table = [&] {
    routing::TablePointer table = context.services.routing_cache.find_table(change.name());
    return table && table->get_incarnation() == IncarnationId{change.incarnation()} ? table
                                                                                    : nullptr;
  };
  // The simple collation selects one shard.
  Result<std::string> document = co_await find_document(context, plan, change);
  if (const routing::TablePointer table = find_table();
      table && document.ok() && document->empty() && !table->get_metadata().collation().empty()) {
    // An `_id` that is equal under the default collation may have replaced the event's.
    plan.collation.reset();
    document = co_await find_document(context, plan, change);
  }
  // A view that has taken the name can refuse the collation.
  const bool is_replaced = find_table() == nullptr &&
                           (document.ok() || document.error().code == option_not_supported_on_view);
  if (is_replaced) co_return std::string();
  co_return document;
}

std::string build_invalidation_event(const ResumeToken& token) {
  return begin_event(token, "invalidate").finish();
}

}  // namespace waybill::router
