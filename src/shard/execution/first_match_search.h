#pragma once

#include <optional>
#include <string>

#include "query/sort.h"
#include "shard/execution/match_batch.h"
#include "shard/ownership/ownership_check.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

// Finds the first document, in sort order, that a single-document write matches. The caller
// alternates `evaluate`, in a step, with read_batch until there is an outcome.
class FirstMatchSearch {
 public:
  struct Match {
    // Empty if nothing matches.
    std::string key;
    std::string sort_key;
    storage::Value document;
  };

  // The BSON that `plan_request` views must outlive the search.
  FirstMatchSearch(query::Matcher matcher, const PlanRequest& plan_request)
      : matcher_(std::move(matcher)), plan_request_(plan_request) {}

  // Returns the outcome in the latest state, or nullopt if another batch must be read.
  Result<std::optional<Match>> evaluate(WriteBatch& write_batch, const Collection& collection,
                                        const KeyAccess& access);
  // Must start with no suspension after `evaluate`.
  Task<Status> read_batch(LogContext& context);
  // See DocumentCursor::add_profile.
  template <typename Reply>
  void add_profile(Reply& reply) const {
    if (cursor_) cursor_->add_profile(reply);
  }

 private:
  Status restart_search(const Collection& collection, const KeyAccess& access);
  Result<Match> find_best_match() const;
  Result<bool> reload_match(WriteBatch& write_batch, Match& match) const;

  query::Matcher matcher_;
  PlanRequest plan_request_;
  query::Sort sort_;
  std::optional<DocumentCursor> cursor_;
  // An upsert must see a document that another inserts behind the cursor.
  MatchBatch batch_{MatchBatch::Scope::all_batches};
  // The best of the earlier batches, without its document, which may since have changed.
  Match earlier_match_;
};

}  // namespace waybill::shard
