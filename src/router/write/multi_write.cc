#include "router/write/multi_write.h"

#include <algorithm>

#include "messages/write_error.h"
#include "router/global_index/candidates.h"
#include "router/read/key_windows.h"
#include "router/write/statement_encoding.h"

namespace waybill::router {
namespace {

// Keys that the statement has yet to cover.
struct PendingPart {
  ShardPart part;
  // A batch over these keys may have been applied without an answer that counts it.
  bool is_in_doubt = false;
};

class MultiWrite {
 public:
  MultiWrite(Context& context, Dispatcher& dispatcher, WriteCommand& command, std::size_t index)
      : context_(context), dispatcher_(dispatcher), command_(command), index_(index) {}

  Task<Status> run_batches(CollectionView view);

 private:
  void add_parts(const routing::RoutingTable& table, const IntervalSet& intervals,
                 bool is_in_doubt);
  void repartition_parts(const routing::RoutingTable& table);
  void open_window(const routing::RoutingTable& table);
  // Returns false if the batch failed. Clears the part's intervals once they are covered.
  Task<bool> run_batch(const CollectionView& view, PendingPart& pending);
  bool has_doubt() const { return std::ranges::any_of(parts_, &PendingPart::is_in_doubt); }

  Context& context_;
  Dispatcher& dispatcher_;
  WriteCommand& command_;
  std::size_t index_;
  // Those not yet opened. The parts belong to the last one that was.
  KeyWindows windows_;
  std::string window_filter_;
  std::vector<PendingPart> parts_;
  messages::StatementResult total_;
};

Task<Status> MultiWrite::run_batches(CollectionView view) {
  WriteStatement& statement = command_.statements[index_];
  windows_ =
      co_await KeyWindows::plan(context_.services.runtime, statement.filter.bytes(),
                                get_collation(statement, view), view, statement.hint.empty());
  // A driver's retry could find other candidates.
  if (has_global_index(context_, view) && !context_.request.transaction_number) {
    const LookupQuery query{statement.filter.bytes(), get_collation(statement, view),
                            statement.hint};
    CO_ASSIGN_OR_RETURN(std::optional<Candidates> candidates,
                        co_await find_candidates(context_, view, query));
    if (candidates) windows_ = KeyWindows(std::move(candidates->keys));
  }
  context_.profile.selects_all_keys |= windows_.has_all_keys();
  dispatcher_.record_progress();
  while (true) {
    statement.is_in_doubt = total_.count() > 0 || has_doubt();
    CO_ASSIGN_OR_RETURN(CollectionView next_view, co_await dispatcher_.begin_attempt());
    if (!next_view.has_same_keys(view)) {
      if (!statement.is_in_doubt) co_return {};
      co_return make_collection_changed_error(context_.request.collection_name);
    }
    view = std::move(next_view);
    if (parts_.empty()) open_window(*view.table);
    repartition_parts(*view.table);

    std::vector<Task<bool>> batches;
    batches.reserve(parts_.size());
    for (PendingPart& pending : parts_) batches.push_back(run_batch(view, pending));
    const std::vector<bool> successes =
        co_await await_calls(context_.services.runtime, std::move(batches));
    if (successes.empty() || std::ranges::count(successes, true) > 0)
      dispatcher_.record_partial_progress();
    // After an error, only batches in doubt are repeated, so that the counts are exact.
    std::erase_if(parts_, [&](const PendingPart& pending) {
      return pending.part.intervals.empty() || (total_.has_error() && !pending.is_in_doubt);
    });
    if (parts_.empty() && (windows_.empty() || total_.has_error())) break;
  }
  statement.is_in_doubt = false;
  statement.result = std::move(total_);
  co_return {};
}

void MultiWrite::open_window(const routing::RoutingTable& table) {
  const IntervalSet window = windows_.take_window(document::Direction::ascending);
  if (windows_.is_divided()) window_filter_ = windows_.make_filter(window);
  add_parts(table, window, false);
}

void MultiWrite::add_parts(const routing::RoutingTable& table, const IntervalSet& intervals,
                           bool is_in_doubt) {
  for (ShardPart& part : context_.services.partitioner.partition_intervals(table, intervals)) {
    parts_.push_back({std::move(part), is_in_doubt});
  }
}

void MultiWrite::repartition_parts(const routing::RoutingTable& table) {
  for (PendingPart& pending : std::exchange(parts_, {})) {
    if (pending.part.is_current(table)) {
      parts_.push_back(std::move(pending));
    } else {
      WAYBILL_PROBE(context_.services.runtime, "router_multi_write_retargeted");
      add_parts(table, pending.part.get_exact_intervals(), pending.is_in_doubt);
    }
  }
}

Task<bool> MultiWrite::run_batch(const CollectionView& view, PendingPart& pending) {
  ShardPart& part = pending.part;
  messages::WriteRequest request;
  fill_write_request(dispatcher_, *view.table, part.shard, command_, request);
  messages::Statement& message = *request.add_statements();
  encode_statement(command_, index_, view, message);
  message.set_is_multi(true);
  message.set_is_upsert(false);
  message.set_is_filter_exact(windows_.is_exact());
  if (windows_.is_divided()) {
    message.set_filter(window_filter_);
    message.set_hint(KeyWindows::make_key_order_hint());
  }
  message.set_restrict_to_owned(part.owned_intervals != nullptr);
  copy_intervals(part.intervals, *message.mutable_intervals());
  Result<messages::WriteReply> reply = co_await dispatcher_.call_primary(
      messages::shard_methods::write_documents, part.shard, request);
  reply = check_write_reply(std::move(reply), request);
  if (!reply.ok()) {
    pending.is_in_doubt |= reply.error().outcome_unknown;
    if (reply.error().code == ErrorCode::out_of_disk_space && !pending.is_in_doubt) {
      // As the statement's error, it keeps the counts of the other parts.
      if (!total_.has_error())
        *total_.mutable_error() = messages::encode_write_error(std::move(reply).error());
      co_return true;
    }
    dispatcher_.record_failure(std::move(reply).error());
    co_return false;
  }

  const messages::StatementResult& result = reply->results(0);
  context_.observe_operation_time(reply->operation_time());
  total_.set_count(total_.count() + result.count());
  total_.set_modified_count(total_.modified_count() + result.modified_count());
  if (result.has_error() && !total_.has_error()) *total_.mutable_error() = result.error();
  // This request or a duplicate of it may have written above resume_key. An unanswered batch may
  // also have covered more keys than this one, so a doubt stays to the end.
  pending.is_in_doubt |= !result.resume_key().empty();
  IntervalSet remaining_keys;
  if (!result.resume_key().empty() && !result.has_error())
    remaining_keys.push_back({result.resume_key()});
  part.intervals = document::intersect_interval_sets(part.intervals, remaining_keys);
  co_return true;
}

}  // namespace

Task<Status> execute_multi_write(Context& context, Dispatcher& dispatcher, CollectionView view,
                                 WriteCommand& command, std::size_t index) {
  MultiWrite write(context, dispatcher, command, index);
  co_return co_await write.run_batches(std::move(view));
}

}  // namespace waybill::router
