#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "query/sort.h"
#include "shard/ownership/ownership_check.h"
#include "shard/state/write_batch.h"
#include "shard/write/match_batch.h"
#include "shard/write/statement_cursor.h"

namespace waybill::shard {

// Finds the first document, in sort order, that a single-document write matches. The caller
// alternates `evaluate`, in a step, with `advance` until there is an outcome.
class FirstMatchSearch {
 public:
  struct Match {
    // Empty if nothing matches.
    std::string key;
    std::string sort_key;
    storage::Value document;
  };

  // `evaluate` requires a compiled `statement`.
  FirstMatchSearch(LogContext& context, const std::shared_ptr<const CompiledStatement>& statement)
      : context_(context), statement_(statement), cursor_(context, statement) {}

  // Returns the outcome in the latest state, or nullopt if `advance` must run first.
  Result<std::optional<Match>> evaluate(WriteBatch& write_batch, const Collection& collection,
                                        const KeyAccess& access);
  // See LocateReply.next_sort_key. Requires that the last `evaluate` returned a match.
  std::string get_next_sort_key() const;
  // Reads the next batch, waits for pending writes, or does the work that was too slow for the
  // step. Must start with no suspension after `evaluate`. Fails with max_time_ms_expired if it is
  // still reading or evaluating at `end_time`.
  Task<Status> advance(MonotonicTime end_time);
  // For a search that continues after the shard has lost keys, whose documents and index entries
  // may then be deleted at any time. The outcome can still be one of them.
  void restrict_intervals(const IntervalSet& owned) {
    if (cursor_.is_open()) (*cursor_).restrict_intervals(owned);
  }
  // True if the last `advance` redid work that a concurrent write had invalidated.
  bool is_repeating() const { return restart_count_ > 1 || is_deciding_again_; }
  // See DocumentCursor::add_profile.
  template <typename Reply>
  void add_profile(Reply& reply) const {
    if (cursor_.is_open()) cursor_->add_profile(reply);
  }

 private:
  // The filter's result for one version of a document.
  struct Verdict {
    storage::Value document;
    Result<bool> is_match = false;
  };
  using Verdicts = std::map<std::string, Verdict>;

  struct Ranking {
    // Best first. It has one match until the first restart, and then many, so that the search
    // outlasts concurrent writes that take the best ones.
    std::vector<Match> matches;
    // The lowest sort key of the matches that did not fit.
    std::optional<std::string> discarded_sort_key;
  };

  Status restart_search(const Collection& collection, const KeyAccess& access);
  // Returns false, and adds to undecided_, once the live WorkBudget is exhausted.
  Result<bool> match_document(const std::string& key, const storage::Value& document);
  bool is_better(const Match& left, const Match& right) const;
  // Sorts ranking_, and discards the matches beyond `max_count` or a slice's bytes.
  void trim_ranking(std::size_t max_count);
  // Merges the batch's latest matches with earlier_ranking_ into ranking_.
  Status merge_matches();
  Result<bool> reload_match(WriteBatch& write_batch, Match& match);
  Task<> decide_in_background();
  Task<Status> continue_search();

  LogContext& context_;
  std::shared_ptr<const CompiledStatement> statement_;
  query::Sort sort_;
  StatementCursor cursor_;
  // When the cursor was opened.
  std::uint64_t shard_version_ = 0;
  // Of a deferred plan, for the next step to report.
  Status planning_status_;
  // The changed documents on which the last step did not evaluate the filter, and the results of
  // the background jobs since the last batch.
  Verdicts undecided_;
  Verdicts verdicts_;
  // The last `advance` was not the first background job since the last batch.
  bool is_deciding_again_ = false;
  // An upsert must see a document that another inserts behind the cursor.
  MatchBatch batch_{MatchBatch::Scope::all_batches};
  // batch_ is of the current cursor.
  bool has_batch_ = false;
  // Of the earlier batches, without documents, and the same with the latest matches of batch_.
  Ranking earlier_ranking_;
  Ranking ranking_;
  // How often concurrent writes have changed all matches of the ranking.
  int restart_count_ = 0;
  // False once the filter has failed in a batch that may extend past the first match.
  bool reads_ahead_ = true;
  // A search that fails on a batch with changed documents waits for them to be applied, only once.
  bool has_failed_with_changes_ = false;
  bool needs_barrier_ = false;
};

}  // namespace waybill::shard
