#pragma once

#include <memory>
#include <optional>

#include "base/hybrid_clock.h"
#include "messages/shard.pb.h"
#include "query/matcher.h"
#include "query/projection.h"
#include "query/sort.h"
#include "query/update.h"
#include "shard/ownership/schema.h"

namespace waybill::shard {

// The effect of one update or delete statement on one document. It reads no state and owns its
// input, so it may be used in a background job, by one thread at a time.
class CompiledStatement {
 public:
  struct Effect {
    // With the log's copy of the new document.
    std::size_t get_memory_bytes() const {
      return result.document().size() + (new_document ? 2 * new_document->size() : 0);
    }

    messages::StatementResult result;
    // The same pointer as the evaluated document if that is unchanged.
    storage::Value new_document;
    // Not empty if new_document is upserted, and does not replace the evaluated document.
    std::string upserted_key;
    bool is_replacement = false;
    query::UpdateApplication application;
  };

  // What `evaluate` receives: the only document that can match, or one that a search has matched.
  // For a slow_candidate, the filter is known to exceed a quantum.
  enum class Input : std::uint8_t { candidate, slow_candidate, match };

  // `context` must view only memory that `statement` keeps alive. `filter_seed` seeds the filter's
  // $rand, and must be the same in all requests of one command.
  CompiledStatement(std::shared_ptr<const messages::Statement> statement,
                    const query::QueryContext& context, std::uint64_t filter_seed, Input input);

  const messages::Statement& get_statement() const { return *statement_; }
  Input get_input() const { return input_; }
  void set_input(Input input) { input_ = input; }
  bool evaluates_slow_filter() const { return input_ == Input::slow_candidate; }
  bool returns_document() const {
    return statement_->returned_document() != messages::RETURNED_DOCUMENT_NONE;
  }
  // Of the BSON that `compile` reads.
  std::size_t get_byte_count() const;
  // Requires a successful `compile`.
  PlanRequest make_plan_request() const;
  // False if `evaluate` does not use the values of $currentDate.
  bool may_need_timestamp() const;

  // Does nothing after its first success.
  Status compile();
  void discard_compilation() { is_compiled_ = false; }
  // Requires a successful `compile`.
  const query::Matcher& get_matcher() const { return matcher_; }

  // `document` is null if there is none. Compiles first. `effect` must be new, except that the
  // inputs of its `application` are the values of $currentDate.
  Status evaluate(const Schema& schema, const storage::Value& document, Effect& effect);

 private:
  // Evaluates the filter, the hint and max_sort_key.
  Result<bool> match_candidate(const Schema& schema, document::DocumentView document) const;
  Status apply_to_match(const Schema& schema, const storage::Value& document, Effect& effect) const;
  Status build_upsert(const Schema& schema, Effect& effect) const;
  Status return_document(const storage::Value& old_document, Effect& effect) const;

  std::shared_ptr<const messages::Statement> statement_;
  query::QueryContext context_;
  std::uint64_t filter_seed_;
  Input input_;
  bool is_compiled_ = false;
  query::Matcher matcher_;
  query::Projection projection_;
  // Compiled only for a max_sort_key.
  query::Sort sort_;
  std::optional<query::Update> update_;
};

// Returns the value in ScanRequest.hint or Statement.hint; missing if there is none.
inline document::ValueView get_hint(std::string_view hint) {
  return document::DocumentView(hint).get_first_field().value;
}

}  // namespace waybill::shard
