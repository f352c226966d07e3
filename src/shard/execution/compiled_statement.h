#pragma once

#include <optional>
#include <span>

#include "query/matcher.h"
#include "query/projection.h"
#include "query/update.h"
#include "shard/ownership/catalog.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

// The effect of one statement on one document. Each apply method stages the change and returns the
// result, or fails having staged nothing.
class CompiledStatement {
 public:
  using Outcome = Result<messages::StatementResult>;

  // `statement` must outlive the result.
  static Result<CompiledStatement> compile(const messages::Statement& statement,
                                           const query::QueryContext& context);

  const query::Matcher& get_matcher() const { return matcher_; }
  PlanRequest make_plan_request() const;

  // Executes an insert, which needs no compiling.
  static Outcome apply_insert(WriteBatch& write_batch, const Collection& collection,
                              std::string_view key, const storage::Value& document);
  // Executes any other statement that has a key.
  Outcome apply_by_key(WriteBatch& write_batch, const Collection& collection) const;
  // Updates or deletes `document`, which matches.
  Outcome apply_to_match(WriteBatch& write_batch, const Collection& collection,
                         std::string_view key, const storage::Value& document) const;
  // Upserts, if the statement asks for it.
  Outcome apply_without_match(WriteBatch& write_batch, const Collection& collection) const;

 private:
  explicit CompiledStatement(const messages::Statement& statement) : statement_(&statement) {}

  Status return_document(const storage::Value& old_document, const storage::Value& new_document,
                         messages::StatementResult& result) const;

  const messages::Statement* statement_;
  query::Matcher matcher_;
  query::Projection projection_;
  std::optional<query::Update> update_;
};

// Returns the value in ScanRequest.hint or Statement.hint; missing if there is none.
inline document::ValueView get_hint(std::string_view hint) {
  return document::DocumentView(hint).get_first_field().value;
}

}  // namespace waybill::shard
