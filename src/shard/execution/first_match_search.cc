#include "shard/execution/first_match_search.h"

#include <limits>

namespace waybill::shard {
namespace {

using document::DocumentView;

// More than one, because concurrent writes often take the first matches of a queue.
constexpr std::size_t sorted_batch_matches = 4;

}  // namespace

Status FirstMatchSearch::restart_search(const Collection& collection, const KeyAccess& access) {
  earlier_match_ = {};
  ASSIGN_OR_RETURN(sort_, query::Sort::compile(plan_request_.sort));
  ASSIGN_OR_RETURN(
      cursor_, DocumentCursor::open(collection, get_covered_intervals(collection, access), matcher_,
                                    plan_request_));
  return {};
}

Result<FirstMatchSearch::Match> FirstMatchSearch::find_best_match() const {
  ASSIGN_OR_RETURN(const MatchBatch::Matches matches, batch_.get_latest_matches());
  Match best = earlier_match_;
  for (const auto& [key, document] : matches) {
    ASSIGN_OR_RETURN(std::string sort_key, sort_.get_sort_key(DocumentView(*document)));
    if (best.key.empty() || sort_key < best.sort_key) best = {key, std::move(sort_key), document};
  }
  return best;
}

Result<bool> FirstMatchSearch::reload_match(WriteBatch& write_batch, Match& match) const {
  ASSIGN_OR_RETURN(match.document,
                   write_batch.read(cursor_->get_schema()->make_document_key(match.key)));
  if (!match.document) return false;
  const DocumentView document(*match.document);
  ASSIGN_OR_RETURN(const std::string sort_key, sort_.get_sort_key(document));
  if (sort_key != match.sort_key) return false;
  return matcher_.matches(document);
}

Result<std::optional<FirstMatchSearch::Match>> FirstMatchSearch::evaluate(
    WriteBatch& write_batch, const Collection& collection, const KeyAccess& access) {
  if (!cursor_ || cursor_->get_schema() != collection.schema) {
    RETURN_IF_ERROR(restart_search(collection, access));
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(Match best, find_best_match());
  const bool is_found = !best.key.empty();
  if (!cursor_->is_complete() && !(is_found && cursor_->get_plan().is_sorted)) {
    earlier_match_ = {std::move(best.key), std::move(best.sort_key), nullptr};
    return std::nullopt;
  }
  if (is_found && !best.document) {
    ASSIGN_OR_RETURN(const bool is_unchanged, reload_match(write_batch, best));
    if (!is_unchanged) {
      RETURN_IF_ERROR(restart_search(collection, access));
      return std::nullopt;
    }
  }
  return best;
}

Task<Status> FirstMatchSearch::read_batch(LogContext& context) {
  return batch_.read_batch(context, *cursor_,
                           cursor_->get_plan().is_sorted ? sorted_batch_matches
                                                         : std::numeric_limits<std::size_t>::max());
}

}  // namespace waybill::shard
