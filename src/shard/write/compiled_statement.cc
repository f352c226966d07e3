#include "shard/write/compiled_statement.h"

#include "document/builder.h"
#include "shard/conversions.h"

namespace waybill::shard {

using document::DocumentView;

CompiledStatement::CompiledStatement(std::shared_ptr<const messages::Statement> statement,
                                     const query::QueryContext& context, std::uint64_t filter_seed,
                                     Input input)
    : statement_(std::move(statement)),
      context_(context),
      filter_seed_(filter_seed),
      input_(input) {
  // The statements of a request share `context`, and each needs its own values of $rand.
  const std::uint64_t seed_offset = std::uint64_t{statement_->index()} << 32;
  context_.random_seed += seed_offset;
  filter_seed_ += seed_offset;
}

bool CompiledStatement::may_need_timestamp() const {
  const DocumentView update(statement_->document());
  return !statement_->is_pipeline() && !query::is_replacement_update(update) &&
         !update.get("$currentDate").is_missing();
}

std::size_t CompiledStatement::get_byte_count() const {
  return statement_->document().size() + statement_->filter().size() +
         statement_->array_filters().size() + statement_->projection().size() +
         context_.let_variables.bytes().size();
}

PlanRequest CompiledStatement::make_plan_request() const {
  return {.filter = DocumentView(statement_->filter()),
          .sort = DocumentView(statement_->sort()),
          .hint = get_hint(statement_->hint()),
          .collation = context_.collation};
}

Status CompiledStatement::compile() {
  if (is_compiled_) return {};
  const messages::Statement& statement = *statement_;
  const DocumentView filter(statement.filter());
  if (!statement.collation().empty()) {
    ASSIGN_OR_RETURN(context_.collation,
                     document::parse_current_collation(DocumentView(statement.collation())));
  }
  // The order decides which of several errors is reported, as in MongoDB.
  if (statement.kind() == messages::STATEMENT_KIND_UPDATE) {
    const query::UpdateStatement update{.filter = filter,
                                        .update = DocumentView(statement.document()),
                                        .is_pipeline = statement.is_pipeline(),
                                        .array_filters = DocumentView(statement.array_filters()),
                                        .is_upsert = statement.is_upsert()};
    ASSIGN_OR_RETURN(update_, query::Update::compile(update, context_));
  }
  if (!statement.is_filter_exact() && !filter.empty()) {
    query::QueryContext filter_context = context_;
    filter_context.random_seed = filter_seed_;
    filter_context.random_count = 0;
    filter_context.repeats_random_values = true;
    ASSIGN_OR_RETURN(matcher_, query::Matcher::compile(filter, filter_context));
  }
  if (!statement.projection().empty()) {
    ASSIGN_OR_RETURN(projection_, query::Projection::compile(DocumentView(statement.projection()),
                                                             filter, context_));
  }
  if (!statement.max_sort_key().empty()) {
    ASSIGN_OR_RETURN(sort_,
                     query::Sort::compile(DocumentView(statement.sort()), context_.collation));
  }
  is_compiled_ = true;
  return {};
}

Status CompiledStatement::evaluate(const Schema& schema, const storage::Value& document,
                                   Effect& effect) {
  RETURN_IF_ERROR(compile());
  if (document) {
    if (input_ == Input::match) return apply_to_match(schema, document, effect);
    ASSIGN_OR_RETURN(const bool is_match, match_candidate(schema, DocumentView(*document)));
    if (is_match) return apply_to_match(schema, document, effect);
  }
  if (update_ && statement_->is_upsert()) return build_upsert(schema, effect);
  effect.new_document = document;
  // After a look-up another document may match, so "no match" is not this shard's to decide.
  effect.result.set_is_attempt_void(statement_->attempt() != 0);
  return {};
}

Result<bool> CompiledStatement::match_candidate(const Schema& schema, DocumentView document) const {
  if (!statement_->hint().empty()) {
    ASSIGN_OR_RETURN(const Index* const index,
                     schema.indexes.find_restricting_index(make_plan_request()));
    if (index != nullptr) {
      ASSIGN_OR_RETURN(const bool is_indexed, index->contains_document(document));
      if (!is_indexed) return false;
    }
  }
  if (sort_.empty()) return matcher_.matches(document);
  ASSIGN_OR_RETURN(const bool is_match, matcher_.matches(document));
  if (!is_match) return false;
  ASSIGN_OR_RETURN(const std::string sort_key, sort_.get_sort_key(document));
  return sort_key <= statement_->max_sort_key();
}

Status CompiledStatement::apply_to_match(const Schema& schema, const storage::Value& document,
                                         Effect& effect) const {
  effect.result.set_count(1);
  if (update_) {
    ASSIGN_OR_RETURN(std::string updated,
                     update_->apply(DocumentView(*document), schema.pattern, effect.application));
    const bool is_identical = updated == *document;
    const bool has_moved_id = effect.application.has_moved_id;
    const bool is_modified =
        !is_identical || has_moved_id || !effect.application.offsets.modified.empty();
    effect.new_document = is_modified ? storage::make_value(std::move(updated)) : document;
    effect.result.set_modified_count(is_modified ? 1 : 0);
    effect.is_replacement = update_->is_replacement() || (is_identical && has_moved_id);
  }
  return return_document(document, effect);
}

Status CompiledStatement::build_upsert(const Schema& schema, Effect& effect) const {
  const document::ValueView default_id(document::BsonType::object_id, statement_->default_id());
  ASSIGN_OR_RETURN(std::string upserted, update_->build_upsert(default_id, effect.application));
  effect.new_document = storage::make_value(std::move(upserted));
  const DocumentView view(*effect.new_document);

  ASSIGN_OR_RETURN(effect.upserted_key, schema.pattern.extract_document_key(view));
  if (effect.upserted_key != statement_->key() &&
      !document::interval_set_contains(decode_intervals(statement_->intervals()),
                                       effect.upserted_key)) {
    return make_error(
        ErrorCode::immutable_field,
        "an upsert cannot give the shard key of {} another value than its filter does",
        schema.name);
  }
  RETURN_IF_ERROR(return_document(nullptr, effect));
  effect.result.set_count(1);
  effect.result.set_upserted_id(document::Builder().append_value("_id", view.get("_id")).finish());
  return {};
}

Status CompiledStatement::return_document(const storage::Value& old_document,
                                          Effect& effect) const {
  if (statement_->returned_document() == messages::RETURNED_DOCUMENT_NONE) return {};
  const bool is_new = statement_->returned_document() == messages::RETURNED_DOCUMENT_NEW;
  const storage::Value& document = is_new ? effect.new_document : old_document;
  if (!document) return {};
  ASSIGN_OR_RETURN(*effect.result.mutable_document(), projection_.apply(DocumentView(*document)));
  return {};
}

}  // namespace waybill::shard
