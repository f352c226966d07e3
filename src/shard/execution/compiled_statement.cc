#include "shard/execution/compiled_statement.h"

#include "document/builder.h"
#include "document/value.h"
#include "shard/execution/document_writer.h"

namespace waybill::shard {
namespace {

using document::DocumentView;
using messages::StatementResult;

document::ObjectId choose_default_id(Runtime& runtime, std::string_view requested_id) {
  document::ObjectId id{};
  if (requested_id.size() == id.size()) {
    requested_id.copy(id.data(), id.size());
    return id;
  }
  return document::make_object_id(get_seconds(make_hybrid_time(runtime.get_wall_time())),
                                  runtime.generate_random());
}

}  // namespace

Result<CompiledStatement> CompiledStatement::compile(const messages::Statement& statement,
                                                     const query::QueryContext& context) {
  CompiledStatement compiled(statement);
  const DocumentView filter(statement.filter());
  // The order decides which of several errors is reported, as in MongoDB.
  if (statement.kind() == messages::STATEMENT_KIND_UPDATE) {
    const query::UpdateStatement update{.filter = filter,
                                        .update = DocumentView(statement.document()),
                                        .is_pipeline = statement.is_pipeline(),
                                        .array_filters = DocumentView(statement.array_filters())};
    ASSIGN_OR_RETURN(compiled.update_, query::Update::compile(update, context));
  }
  if (!statement.is_filter_exact() && !filter.empty()) {
    ASSIGN_OR_RETURN(compiled.matcher_, query::Matcher::compile(filter, context));
  }
  if (!statement.projection().empty()) {
    ASSIGN_OR_RETURN(
        compiled.projection_,
        query::Projection::compile(DocumentView(statement.projection()), filter, context));
  }
  return compiled;
}

PlanRequest CompiledStatement::make_plan_request() const {
  return {.filter = DocumentView(statement_->filter()),
          .sort = DocumentView(statement_->sort()),
          .hint = get_hint(statement_->hint())};
}

CompiledStatement::Outcome CompiledStatement::apply_by_key(WriteBatch& write_batch,
                                                           const Collection& collection) const {
  const std::string& key = statement_->key();
  StatementResult result;
  if (statement_->kind() == messages::STATEMENT_KIND_NO_MATCH) return result;
  if (statement_->kind() == messages::STATEMENT_KIND_RECORD_VALUE) {
    result.set_document(statement_->document());
    return result;
  }
  ASSIGN_OR_RETURN(const storage::Value document,
                   write_batch.read(collection.schema->make_document_key(key)));
  if (document) {
    ASSIGN_OR_RETURN(const bool is_match, matcher_.matches(DocumentView(*document)));
    if (is_match) return apply_to_match(write_batch, collection, key, document);
  }
  if (statement_->attempt() != 0) {
    // Another document may match, so "no match" is not this shard's to decide.
    result.set_is_attempt_void(true);
    return result;
  }
  return apply_without_match(write_batch, collection);
}

CompiledStatement::Outcome CompiledStatement::apply_to_match(WriteBatch& write_batch,
                                                             const Collection& collection,
                                                             std::string_view key,
                                                             const storage::Value& document) const {
  StatementResult result;
  result.set_count(1);
  storage::Value new_document;
  if (update_) {
    ASSIGN_OR_RETURN(std::string updated,
                     update_->apply(DocumentView(*document), collection.schema->pattern));
    const bool is_modified = updated != *document;
    new_document = is_modified ? storage::make_value(std::move(updated)) : document;
    result.set_modified_count(is_modified ? 1 : 0);
  }
  RETURN_IF_ERROR(return_document(document, new_document, result));
  if (new_document != document) {
    RETURN_IF_ERROR(
        stage_document_write(write_batch, collection, {key, document, std::move(new_document)}));
  }
  return result;
}

CompiledStatement::Outcome CompiledStatement::apply_without_match(
    WriteBatch& write_batch, const Collection& collection) const {
  StatementResult result;
  if (!update_ || !statement_->is_upsert()) return result;
  const document::ObjectId id =
      choose_default_id(write_batch.get_context().runtime, statement_->default_id());
  const document::ValueView default_id(document::BsonType::object_id, {id.data(), id.size()});
  ASSIGN_OR_RETURN(std::string upserted, update_->build_upsert(default_id));
  const storage::Value new_document = storage::make_value(std::move(upserted));
  const DocumentView view(*new_document);

  ASSIGN_OR_RETURN(const std::string key, collection.schema->pattern.extract_document_key(view));
  if (key != statement_->key() &&
      !document::interval_set_contains(decode_intervals(statement_->intervals()), key)) {
    return make_error(
        ErrorCode::immutable_field,
        "an upsert cannot give the shard key of {} another value than its filter does",
        collection.schema->name);
  }
  RETURN_IF_ERROR(return_document(nullptr, new_document, result));
  RETURN_IF_ERROR(apply_insert(write_batch, collection, key, new_document));
  result.set_count(1);
  result.set_upserted_id(document::Builder().append_value("_id", view.get("_id")).finish());
  return result;
}

CompiledStatement::Outcome CompiledStatement::apply_insert(WriteBatch& write_batch,
                                                           const Collection& collection,
                                                           std::string_view key,
                                                           const storage::Value& document) {
  ASSIGN_OR_RETURN(const storage::Value existing,
                   write_batch.read(collection.schema->make_document_key(key)));
  if (existing) return describe_duplicate_id(*collection.schema, DocumentView(*document));
  RETURN_IF_ERROR(stage_document_write(write_batch, collection, {key, nullptr, document}));
  StatementResult result;
  result.set_count(1);
  return result;
}

Status CompiledStatement::return_document(const storage::Value& old_document,
                                          const storage::Value& new_document,
                                          StatementResult& result) const {
  if (statement_->returned_document() == messages::RETURNED_DOCUMENT_NONE) return {};
  const bool is_new = statement_->returned_document() == messages::RETURNED_DOCUMENT_NEW;
  const storage::Value& document = is_new ? new_document : old_document;
  if (!document) return {};
  ASSIGN_OR_RETURN(*result.mutable_document(), projection_.apply(DocumentView(*document)));
  return {};
}

}  // namespace waybill::shard
