#include "shard/write/multi_write.h"

#include <algorithm>
#include <limits>

#include "base/work_sizes.h"
#include "messages/write_error.h"
#include "query/work_budget.h"
#include "shard/write/document_writer.h"
#include "shard/write/match_batch.h"
#include "shard/write/statement_cursor.h"

namespace waybill::shard {
namespace {

using messages::StatementResult;

void add_result(StatementResult& total, const StatementResult& part) {
  total.set_count(total.count() + part.count());
  total.set_modified_count(total.modified_count() + part.modified_count());
  if (part.has_error() && !total.has_error()) *total.mutable_error() = part.error();
}

class MultiWrite {
 public:
  MultiWrite(WriteCommand& command, std::shared_ptr<CompiledStatement> compiled)
      : command_(command),
        write_batch_(command.get_write_batch()),
        context_(command.get_context()),
        statement_(compiled->get_statement()),
        compiled_(std::move(compiled)),
        cursor_(context_, compiled_) {}

  Task<Result<StatementResult>> execute(messages::WriteReply& reply) {
    const std::vector<KeyInterval> requested = decode_intervals(statement_.intervals());
    const KeyAccess access{.intervals = requested,
                           .restrict_to_owned = statement_.restrict_to_owned(),
                           .is_write = true};
    std::vector<KeyInterval> covered_intervals;
    const auto step = [&](const Collection& collection, WriteSession& session) {
      covered_intervals = get_covered_intervals(collection, access);
      return run_step(collection, session, covered_intervals);
    };
    planning_status_ = co_await compile_statement(context_, compiled_);
    while (true) {
      Status status = co_await command_.run_step(access, step);
      if (!status.ok()) {
        if (status.error().code != ErrorCode::stale_routing || !interrupted_match_ ||
            write_batch_.get_preparation() == nullptr) {
          co_return std::move(status).error();
        }
        co_return co_await complete_interrupted_match(std::move(covered_intervals),
                                                      std::move(status).error());
      }
      interrupted_match_.reset();
      if (cursor_.is_deferred()) {
        planning_status_ = co_await cursor_.open_in_background();
        continue;
      }
      if (result_) {
        if (cursor_.is_open()) cursor_->add_profile(reply);
        co_return *std::move(result_);
      }
      if (std::exchange(is_batch_unfinished_, false)) continue;
      const std::size_t max_matches = is_in_key_order() ? context_.options.slice_documents
                                                        : std::numeric_limits<std::size_t>::max();
      CO_ASSIGN_OR_RETURN(has_batch_,
                          co_await batch_.try_read_batch(context_, *cursor_, max_matches));
    }
  }

 private:
  bool is_in_key_order() const {
    const ScanPlan& plan = cursor_->get_plan();
    return plan.index == nullptr && plan.direction == document::Direction::ascending;
  }

  // After a move, writes the match that was being prepared and ends the request behind it. A
  // preparation that began again after each move of any range might never end. `intervals` are the
  // request's keys at the router's version; all of them below the match have records.
  Task<Result<StatementResult>> complete_interrupted_match(std::vector<KeyInterval> intervals,
                                                           Error stale_error) {
    const MatchBatch::Matches matches{*interrupted_match_};
    const std::string& key = matches.begin()->first;
    const std::string end = get_next_key(key);
    const KeyInterval prefix{std::string(), end};
    intervals = document::intersect_interval_sets(intervals, {&prefix, 1});
    StatementResult result;
    const auto step = [&](const Collection& collection, WriteSession& session) -> Status {
      if (!cursor_.is_open_for(collection)) return stale_error;
      // The batch does not observe the removal of a range, which may have moved away and back.
      ASSIGN_OR_RETURN(const storage::Value document,
                       write_batch_.read(collection.schema->make_document_key(key)));
      if (!document || *document != *matches.begin()->second) return stale_error;
      ASSIGN_OR_RETURN(result, apply_batch(collection, session, intervals, matches));
      // A failed result must count the records above `end` too. The next request finds its record.
      return result.has_error() ? Status(stale_error) : Status();
    };
    command_.allow_moves_of_other_keys();
    const KeyAccess access{.intervals = intervals, .is_write = true};
    CO_RETURN_IF_ERROR(co_await command_.run_step(access, step));
    if (result.resume_key().empty()) result.set_resume_key(end);
    co_return result;
  }

  Status run_step(const Collection& collection, WriteSession& session,
                  const std::vector<KeyInterval>& intervals) {
    const bool is_planned = cursor_.is_open_for(collection);
    if (is_planned && !has_batch_) return {};
    // Records cover document keys, so another order serves only if one batch finds every match.
    if (planning_status_.ok() && (!is_planned || (!cursor_->is_complete() && !is_in_key_order()))) {
      using enum StatementCursor::Order;
      planning_status_ = cursor_.open(collection, intervals, is_planned ? by_key : planned);
      has_batch_ = false;
      unrecorded_key_.clear();
      if (planning_status_.ok()) return {};
    }
    ASSIGN_OR_RETURN(StatementResult result,
                     apply_batch(collection, session, intervals, find_candidates()));
    // The next step finds this one's counts in its records.
    if (!is_batch_unfinished_) result_ = std::move(result);
    return {};
  }

  // Returns the latest matches. With a slow filter, every changed document is returned.
  Result<MatchBatch::Matches> find_candidates() {
    RETURN_IF_ERROR(Status(planning_status_));
    const auto may_match = [&](const std::string& /*key*/,
                               const storage::Value& document) -> Result<bool> {
      if (is_filter_slow_) return true;
      Result<bool> is_match = compiled_->get_matcher().matches(document::DocumentView(*document));
      is_filter_slow_ = query::WorkBudget::is_exhausted();
      return is_filter_slow_ ? true : std::move(is_match);
    };
    return batch_.get_latest_matches(unrecorded_key_, may_match);
  }

  Result<StatementResult> apply_batch(const Collection& collection, WriteSession& session,
                                      const std::vector<KeyInterval>& intervals,
                                      const Result<MatchBatch::Matches>& matches) {
    has_applied_match_ = false;
    const KeyInterval hull = get_hull(intervals);
    ASSIGN_OR_RETURN(const WriteSession::IntervalResults earlier,
                     session.find_interval_results(statement_.index(), hull));
    std::string end = earlier.complete_below;
    if (matches.ok() && !cursor_->is_complete()) end = std::min(end, cursor_->get_position());

    StatementResult total;
    std::vector<KeyInterval> skipped{{end, std::string(document::key_space_max)}};
    for (const RetryRecord& record : earlier.records) {
      skipped.push_back(decode_interval(record.interval()));
      if (record.result().has_error()) *total.mutable_error() = record.result().error();
    }
    document::normalize_intervals(skipped);
    if (!earlier.records.empty()) WAYBILL_PROBE(context_.runtime, "shard_multi_write_resumed");

    for (KeyInterval& piece : document::subtract_interval_sets(intervals, skipped)) {
      if (total.has_error()) break;
      // Each piece has a record with its bounds, also if it has no match.
      if (write_batch_.get_staged_bytes() >= work_sizes::batch_bytes) {
        end = piece.min;
        break;
      }
      StatementResult result;
      const std::string piece_max = piece.max;
      if (!matches.ok()) result = messages::make_failed_result(matches.error());
      const Status status =
          matches.ok() ? apply_piece(collection, *matches, piece, result) : Status();
      if (!piece.empty()) session.record_interval_result(statement_.index(), piece, result);
      RETURN_IF_ERROR(status);
      add_result(total, result);
      if (piece.max != piece_max && !total.has_error()) {
        end = piece.max;
        break;
      }
    }
    for (const RetryRecord& record : earlier.records) {
      const std::string& min = record.interval().min();
      const bool is_covered = min < end || total.has_error();
      if (is_covered && document::interval_set_contains(intervals, min))
        add_result(total, record.result());
    }
    if (!total.has_error() && end < hull.max) total.set_resume_key(std::move(end));
    return total;
  }

  // Writes the matches in `piece`, and shortens `piece` to the part that was done.
  Status apply_piece(const Collection& collection, const MatchBatch::Matches& matches,
                     KeyInterval& piece, StatementResult& result) {
    for (auto match = matches.lower_bound(piece.min); match != matches.end(); ++match) {
      const auto& [key, document] = *match;
      if (!piece.contains(key)) break;
      if (std::exchange(has_applied_match_, true) && write_batch_.is_slice_full()) {
        // A full log entry ends the request, which bounds what awaits its commit.
        is_batch_unfinished_ = write_batch_.get_staged_bytes() < context_.options.slice_bytes;
        piece.max = unrecorded_key_ = key;
        break;
      }
      // The statement evaluates a slow filter in the background, under the document's lock.
      using Input = CompiledStatement::Input;
      compiled_->set_input(is_filter_slow_ && batch_.is_changed(key) ? Input::slow_candidate
                                                                     : Input::match);
      Result<StatementResult> outcome = context_.document_writer.stage_statement(
          write_batch_, collection, compiled_, key, document);
      if (outcome.ok()) {
        add_result(result, *outcome);
      } else if (command_.is_statement_error(outcome.error())) {
        add_result(result, messages::make_failed_result(std::move(outcome).error()));
        piece.max = get_next_key(key);
      } else {
        piece.max = unrecorded_key_ = key;
        interrupted_match_.emplace(key, document);
        return std::move(outcome).error();
      }
    }
    return {};
  }

  WriteCommand& command_;
  WriteBatch& write_batch_;
  WriteContext& context_;
  const messages::Statement& statement_;
  std::shared_ptr<CompiledStatement> compiled_;
  StatementCursor cursor_;
  MatchBatch batch_;
  // batch_ is of the current cursor.
  bool has_batch_ = false;
  // A failure leaves the cursor closed. A step records it like a filter's, so that the result has
  // the counts of earlier steps and requests, and no duplicate request writes more.
  Status planning_status_;
  bool is_filter_slow_ = false;
  std::optional<StatementResult> result_;
  // In this step, whose first match is always written.
  bool has_applied_match_ = false;
  // The last step ended for lack of time.
  bool is_batch_unfinished_ = false;
  // Earlier steps of this request have recorded the keys below it.
  std::string unrecorded_key_;
  // The key and document at which the current step stopped, to be repeated after load_missing.
  std::optional<std::pair<std::string, storage::Value>> interrupted_match_;
};

}  // namespace

Task<Result<StatementResult>> execute_multi_write(WriteCommand& command,
                                                  std::shared_ptr<CompiledStatement> statement,
                                                  messages::WriteReply& reply) {
  MultiWrite write(command, std::move(statement));
  co_return co_await write.execute(reply);
}

}  // namespace waybill::shard
