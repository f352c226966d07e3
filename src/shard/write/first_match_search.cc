#include "shard/write/first_match_search.h"

#include <algorithm>
#include <limits>

#include "query/work_budget.h"
#include "runtime/condition.h"
#include "runtime/interruptible.h"

namespace waybill::shard {
namespace {

using document::DocumentView;

// More than one, because concurrent writes often take the first matches of a queue.
constexpr std::size_t sorted_batch_matches = 4;

constexpr std::size_t max_retained_match_count = 1024;

}  // namespace

Status FirstMatchSearch::restart_search(const Collection& collection, const KeyAccess& access) {
  ranking_ = earlier_ranking_ = {};
  has_batch_ = false;
  shard_version_ = collection.record.shard_version();
  const PlanRequest request = statement_->make_plan_request();
  ASSIGN_OR_RETURN(sort_, query::Sort::compile(request.sort, request.collation));
  return cursor_.open(collection, get_covered_intervals(collection, access),
                      StatementCursor::Order::planned);
}

Result<bool> FirstMatchSearch::match_document(const std::string& key,
                                              const storage::Value& document) {
  if (const auto known = verdicts_.find(key); known != verdicts_.end()) {
    const Verdict& verdict = known->second;
    if (verdict.document == document || *verdict.document == *document) return verdict.is_match;
  }
  if (!query::WorkBudget::is_exhausted()) {
    Result<bool> is_match = statement_->get_matcher().matches(DocumentView(*document));
    if (!query::WorkBudget::is_exhausted()) return is_match;
  }
  undecided_.emplace(key, Verdict{document});
  return false;
}

Task<> FirstMatchSearch::decide_in_background() {
  Runtime& runtime = context_.runtime;
  if (get_work_class(runtime) == WorkClass::point) set_work_class(runtime, WorkClass::bulk);
  auto decide = [matcher = statement_->get_matcher(), verdicts = std::exchange(undecided_, {})](
                    const CancellationFlag& is_cancelled) mutable {
    for (auto& [key, verdict] : verdicts) {
      if (!is_cancelled) verdict.is_match = matcher.matches(DocumentView(*verdict.document));
    }
    return std::move(verdicts);
  };
  Verdicts verdicts = co_await run_in_background(runtime, ThreadPool::scan, std::move(decide));
  verdicts.merge(verdicts_);
  verdicts_ = std::move(verdicts);
}

bool FirstMatchSearch::is_better(const Match& left, const Match& right) const {
  if (left.sort_key != right.sort_key) return left.sort_key < right.sort_key;
  // Of equal sort keys, the one that the scan visits first is best, as in a find.
  return cursor_->get_plan().direction == document::Direction::descending && left.key > right.key;
}

void FirstMatchSearch::trim_ranking(std::size_t max_count) {
  std::vector<Match>& matches = ranking_.matches;
  std::ranges::stable_sort(matches, std::bind_front(&FirstMatchSearch::is_better, this));
  std::size_t count = 0;
  std::size_t byte_count = 0;
  for (; count < std::min(max_count, matches.size()) && byte_count <= context_.options.slice_bytes;
       ++count) {
    byte_count += matches[count].key.size() + matches[count].sort_key.size();
  }
  if (count == matches.size()) return;
  // No match of the ranking has a sort key above the one discarded before.
  ranking_.discarded_sort_key = std::move(matches[count].sort_key);
  matches.resize(count);
}

Status FirstMatchSearch::merge_matches() {
  ASSIGN_OR_RETURN(
      const MatchBatch::Matches matches,
      batch_.get_latest_matches({}, std::bind_front(&FirstMatchSearch::match_document, this)));
  if (!undecided_.empty()) return {};
  ranking_ = earlier_ranking_;
  // `matches` has the latest version of a changed document.
  std::erase_if(ranking_.matches, [&](const Match& match) { return batch_.is_changed(match.key); });
  const std::size_t max_count = restart_count_ == 0 ? 1 : max_retained_match_count;
  for (const auto& [key, document] : matches) {
    ASSIGN_OR_RETURN(std::string sort_key, sort_.get_sort_key(DocumentView(*document)));
    if (ranking_.discarded_sort_key && sort_key > *ranking_.discarded_sort_key) continue;
    ranking_.matches.push_back({key, std::move(sort_key), document});
    if (ranking_.matches.size() >= 2 * max_count) trim_ranking(max_count);
  }
  trim_ranking(max_count);
  return {};
}

Result<bool> FirstMatchSearch::reload_match(WriteBatch& write_batch, Match& match) {
  const storage::Value scanned = match.document;
  ASSIGN_OR_RETURN(match.document,
                   write_batch.read(cursor_->get_schema()->make_document_key(match.key)));
  if (!match.document) return false;
  if (scanned && *scanned == *match.document) return true;
  const DocumentView document(*match.document);
  ASSIGN_OR_RETURN(const std::string sort_key, sort_.get_sort_key(document));
  if (sort_key != match.sort_key) return false;
  const query::WorkBudget budget(MatchBatch::max_filter_duration);
  return match_document(match.key, match.document);
}

Result<std::optional<FirstMatchSearch::Match>> FirstMatchSearch::evaluate(
    WriteBatch& write_batch, const Collection& collection, const KeyAccess& access) {
  RETURN_IF_ERROR(std::exchange(planning_status_, {}));
  undecided_.clear();
  if (!cursor_.is_open_for(collection)) {
    RETURN_IF_ERROR(restart_search(collection, access));
    return std::nullopt;
  }
  if (!has_batch_) return std::nullopt;
  if (Status merged = merge_matches(); !merged.ok()) {
    // An earlier statement of the request may have replaced the failing version.
    needs_barrier_ = batch_.has_changes() && !std::exchange(has_failed_with_changes_, true);
    // Otherwise, the failing document may follow the first match.
    if (!needs_barrier_ && (!cursor_->get_plan().is_sorted || !std::exchange(reads_ahead_, false)))
      return std::move(merged).error();
    RETURN_IF_ERROR(restart_search(collection, access));
    return std::nullopt;
  }
  if (!undecided_.empty()) return std::nullopt;
  const bool is_found = !ranking_.matches.empty();
  if (!cursor_->is_complete() && !(is_found && cursor_->get_plan().is_sorted)) return std::nullopt;
  Match best = is_found ? ranking_.matches.front() : Match();
  bool is_best = is_found || !ranking_.discarded_sort_key;
  // The batch does not observe the removal of a range, which may have moved away and back.
  if (is_found && (!best.document || collection.record.shard_version() != shard_version_)) {
    ASSIGN_OR_RETURN(is_best, reload_match(write_batch, best));
    if (!undecided_.empty()) return std::nullopt;
  }
  if (is_best) return best;
  ++restart_count_;
  RETURN_IF_ERROR(restart_search(collection, access));
  return std::nullopt;
}

std::string FirstMatchSearch::get_next_sort_key() const {
  if (ranking_.matches.size() > 1) return ranking_.matches[1].sort_key;
  if (ranking_.discarded_sort_key) return *ranking_.discarded_sort_key;
  return cursor_->is_complete() ? std::string() : ranking_.matches.front().sort_key;
}

Task<Status> FirstMatchSearch::advance(MonotonicTime end_time) {
  // A barrier waits for a majority, so its timeout is no cost of the statement.
  if (end_time == no_deadline || needs_barrier_) co_return co_await continue_search();
  std::optional<Status> status;
  if (context_.runtime.get_monotonic_time() < end_time)
    status = co_await Interruptible(continue_search(), sleep_until(context_.runtime, end_time));
  if (status) co_return *std::move(status);
  co_return make_error(ErrorCode::max_time_ms_expired,
                       "the search for the document to write exceeded maxTimeMS");
}

Task<Status> FirstMatchSearch::continue_search() {
  is_deciding_again_ = !undecided_.empty() && !verdicts_.empty();
  if (!undecided_.empty()) {
    co_await decide_in_background();
    co_return Status();
  }
  if (std::exchange(needs_barrier_, false)) {
    CO_ASSIGN_OR_RETURN(const replication::Term term, context_.replica.check_primary());
    co_return co_await context_.replica.wait_for_barrier(term,
                                                         get_request_deadline(context_.runtime));
  }
  if (cursor_.is_deferred()) {
    planning_status_ = co_await cursor_.open_in_background();
    co_return Status();
  }
  verdicts_.clear();
  earlier_ranking_ = std::exchange(ranking_, {});
  for (Match& match : earlier_ranking_.matches) match.document = nullptr;
  std::size_t max_matches = std::numeric_limits<std::size_t>::max();
  if (cursor_->get_plan().is_sorted) max_matches = reads_ahead_ ? sorted_batch_matches : 1;
  // A later batch must observe every change since its predecessor, so it waits with its watch.
  if (has_batch_) co_return co_await batch_.read_batch(context_, *cursor_, max_matches);
  CO_ASSIGN_OR_RETURN(has_batch_, co_await batch_.try_read_batch(context_, *cursor_, max_matches));
  co_return Status();
}

}  // namespace waybill::shard
