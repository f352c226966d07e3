#include "router/write/keyless_write.h"

#include <algorithm>
#include <array>

#include "document/json.h"
#include "messages/write_error.h"
#include "router/evaluation.h"
#include "router/global_index/write_candidates.h"
#include "router/read/key_windows.h"
#include "router/write/statement_encoding.h"

namespace waybill::router {
namespace {

// An attempt number is a round above this many random bits.
constexpr int attempt_random_bits = 40;
constexpr std::uint64_t max_round = UINT64_MAX >> attempt_random_bits;
static_assert(max_round > 100 * max_statement_count);

// A shorter search is repeated whole, because recording its intervals takes time proportional to
// the collection's ranges.
constexpr Duration min_retained_search_duration = 50ms;

// A higher attempt ends the search of a lower one, so two runs of one statement could prevent each
// other from finishing. The first that a run meets is usually that of a router that has failed.
Duration get_poll_duration(int preemption_count) {
  constexpr std::array<Duration, 4> durations{0ms, 500ms, 4s, 32s};
  return durations[std::min<std::size_t>(preemption_count, durations.size() - 1)];
}

// Statements that differ only in a bound, such as the current time, share a queue. Equalities with
// different values compete only for a document with an array.
std::uint64_t make_queue_id(std::string_view collection_name, const WriteStatement& statement,
                            bool is_for_arrays) {
  constexpr std::size_t max_name_bytes = 1024;
  std::string name(collection_name);
  for (const document::Field& field : statement.filter) {
    if (name.size() >= max_name_bytes) break;
    name.append(1, '\0').append(field.name.substr(0, max_name_bytes));
    if (!is_for_arrays && !field.value.is_container())
      name.append(field.value.payload().substr(0, max_name_bytes));
  }
  return compute_checksum(
      name.append(get_optional_bytes(statement.sort).substr(0, max_name_bytes)));
}

// Merges `reply` into `best`, whose next_sort_key then covers the other matches of both.
void keep_best_match(std::optional<messages::LocateReply>& best, messages::LocateReply reply) {
  if (reply.key().empty()) return;
  if (!reply.has_next_sort_key()) reply.set_next_sort_key(reply.sort_key());
  if (!best) {
    best = std::move(reply);
    return;
  }
  if (std::tie(reply.sort_key(), reply.key()) < std::tie(best->sort_key(), best->key()))
    best->Swap(&reply);
  if (best->next_sort_key().empty() || reply.sort_key() < best->next_sort_key())
    best->set_next_sort_key(reply.sort_key());
}

class KeylessAttempt {
 public:
  KeylessAttempt(Context& context, Dispatcher& dispatcher, const CollectionView& view,
                 WriteCommand& command, std::size_t index, KeylessState& state)
      : context_(context),
        dispatcher_(dispatcher),
        view_(view),
        command_(command),
        index_(index),
        statement_(command.statements[index]),
        state_(state),
        position_(view.table->get_position()),
        queue_id_(make_queue_id(context.request.collection_name, statement_, false)),
        array_queue_id_(make_queue_id(context.request.collection_name, statement_, true)),
        start_time_(context.services.runtime.get_monotonic_time()) {}

  Task<Status> run_attempt();

 private:
  // Such a statement is looked up only for its record: it may have run before a change of the
  // catalog, as an upsert before the collection was sharded.
  bool is_refused() const { return statement_.is_upsert || statement_.refusal; }
  messages::LocateRequest make_locate_request(const IntervalSet& intervals) const;
  // Returns the shards that can have a record of the statement, or run another attempt's write.
  std::vector<ShardId> select_owners(const IntervalSet& intervals) const;
  // Searches `intervals`. Returns true if all `owners` answered under the current table, and none
  // knows an outcome or a higher attempt. An answer may be statement_error_.
  Task<bool> locate_candidate(const std::vector<ShardId>& owners, const IntervalSet& intervals);
  bool accept_location(const Result<messages::LocateReply>& reply);
  // Adds a shard's search of `part` to state_.search. Returns false if that adds no keys.
  bool retain_search(const ShardPart& part, const messages::LocateReply& reply);
  // Prefers a shard whose queue is contended, and otherwise the first.
  void select_queue_shard(ShardId shard, const messages::LocateReply& reply);
  // False only if candidate_ still matches this statement, and no holder of a contended lease.
  Task<bool> is_candidate_contended();
  // Ends the attempt. Writes of the statement's queue that complete meanwhile are progress.
  Task<> wait_for_turn(std::string_view conflict_reason);
  void set_target(const IntervalSet& intervals, messages::Statement& message);
  void set_result(messages::StatementResult result);
  void record_conflict(std::string_view reason);

  Context& context_;
  Dispatcher& dispatcher_;
  const CollectionView& view_;
  WriteCommand& command_;
  std::size_t index_;
  WriteStatement& statement_;
  KeylessState& state_;
  routing::RoutingPosition position_;
  std::uint64_t queue_id_;
  std::uint64_t array_queue_id_;
  MonotonicTime start_time_;
  // Zero only looks for a record.
  std::uint64_t attempt_ = 0;
  // The shard in whose queue the statement would wait.
  std::optional<ShardId> queue_shard_;
  bool is_contended_ = false;
  // See LocateReply.holder_filters.
  std::vector<std::string> holder_filters_;
  // The match with the lowest sort key so far.
  std::optional<messages::LocateReply> candidate_;
  // Such as a hint that names no index. It is the result only if no shard has a recorded one.
  std::optional<Error> statement_error_;
};

Task<Status> KeylessAttempt::run_attempt() {
  if (state_.shared_attempt) {
    attempt_ = *state_.shared_attempt;
  } else if (start_time_ >= state_.poll_end_time) {
    CO_ASSIGN_OR_RETURN(attempt_, allocate_attempt(context_, command_));
  }
  IntervalSet intervals;
  if (!is_refused()) {
    KeyWindows keys =
        co_await KeyWindows::plan(context_.services.runtime, statement_.filter.bytes(),
                                  get_collation(statement_, view_), view_, false);
    // Every earlier attempt must have reached each shard that this one may choose.
    if (!std::exchange(statement_.has_searched, true) && !command_.has_searched_all_shards &&
        keys.has_all_keys() && has_global_index(context_, view_)) {
      CO_ASSIGN_OR_RETURN(auto candidates,
                          co_await find_write_candidates(context_, view_, command_, index_));
      dispatcher_.exclude_attempt_time();
      position_ = view_.table->get_position();
      if (candidates) {
        keys = KeyWindows(*std::move(candidates));
        attempt_ = indexed_attempt;
      }
    }
    command_.has_searched_all_shards |= keys.has_all_keys();
    context_.profile.selects_all_keys |= keys.has_all_keys();
    intervals = keys.take_window(document::Direction::ascending);
  }
  if (state_.search && !view_.has_same_keys(state_.search->view)) state_.search.reset();
  IntervalSet unsearched_intervals;
  if (state_.search) {
    candidate_ = state_.search->candidate;
    unsearched_intervals =
        document::subtract_interval_sets(intervals, state_.search->searched_intervals);
  }
  const IntervalSet& pending_intervals = state_.search ? unsearched_intervals : intervals;
  const std::vector<ShardId> owners = select_owners(intervals);
  if (state_.ticket && std::ranges::count(owners, state_.ticket->get_shard()) == 0)
    state_.ticket.reset();
  const bool can_write = co_await locate_candidate(owners, pending_intervals);
  if (!can_write) co_return {};
  dispatcher_.exclude_attempt_time();
  if (statement_.refusal) statement_error_ = *statement_.refusal;
  if (statement_.is_upsert && !statement_error_) {
    statement_error_ = make_error(
        ErrorCode::shard_key_not_found,
        "the filter of an upsert on {} must have an equality on each field of the shard key {}",
        context_.request.collection_name,
        document::format_value(view_.pattern->get_document().as_value()));
  }
  if (is_refused()) {
    set_result(messages::make_failed_result(*std::move(statement_error_)));
    co_return {};
  }
  if (is_contended_ && candidate_ &&
      (!state_.ticket || !state_.ticket->may_write(candidate_->key()))) {
    if (co_await is_candidate_contended()) {
      co_await wait_for_turn("an earlier write is waiting for the same documents");
      co_return {};
    }
    // A shard that has gained its first range meanwhile was not asked.
    if (view_.table->get_position() != position_) co_return {};
    // A lost document is no reason to wait for that holder either.
    queue_shard_.reset();
  }

  messages::WriteRequest request;
  messages::Statement& message = *request.add_statements();
  encode_statement(command_, index_, view_, message);
  message.set_attempt(attempt_);
  set_target(intervals, message);
  const ShardId shard = view_.table->find_owner(message.key());
  fill_write_request(dispatcher_, *view_.table, shard, command_, request);
  Result<messages::WriteReply> reply =
      co_await dispatcher_.call_primary(messages::shard_methods::write_documents, shard, request);
  reply = check_write_reply(std::move(reply), request);
  if (!reply.ok()) {
    statement_.is_in_doubt |= reply.error().outcome_unknown;
    dispatcher_.record_failure(std::move(reply).error());
  } else if (reply->results(0).is_attempt_void()) {
    co_await wait_for_turn("the document changed between its look-up and its write");
  } else {
    context_.observe_operation_time(reply->operation_time());
    messages::StatementResult& result = *reply->mutable_results(0);
    // See messages::Statement.error.
    if (message.has_error() && !result.has_error() && result.count() == 0)
      *result.mutable_error() = message.error();
    set_result(std::move(result));
  }
  co_return {};
}

messages::LocateRequest KeylessAttempt::make_locate_request(const IntervalSet& intervals) const {
  messages::LocateRequest request;
  fill_identity(command_.identity, *request.mutable_identity());
  request.set_statement_index(index_);
  request.set_attempt(attempt_);
  request.set_allows_stale_search(true);
  request.set_queue_id(queue_id_);
  request.set_array_queue_id(array_queue_id_);
  request.set_has_all_intervals(!is_refused() && !state_.search);
  copy_intervals(intervals, *request.mutable_intervals());
  request.mutable_filter()->assign(get_optional_bytes(statement_.filter));
  request.mutable_sort()->assign(get_optional_bytes(statement_.sort));
  request.set_hint(statement_.hint);
  request.set_collation(get_collation(statement_, view_).format_specification());
  request.mutable_let_variables()->assign(get_optional_bytes(command_.let_variables));
  return request;
}

// Every attempt writes and records under a key of `intervals`, and a record moves with its key. One
// that predates the shard key moves with every range.
std::vector<ShardId> KeylessAttempt::select_owners(const IntervalSet& intervals) const {
  if (statement_.kind == messages::STATEMENT_KIND_INSERT) {
    // Successive attempts ask different owners, in case one is down.
    const std::vector<ShardId> owners = view_.table->get_owners();
    return {owners[command_.locate_round % owners.size()]};
  }
  if (is_refused()) return view_.table->get_owners();
  std::vector<ShardId> owners;
  for (const ShardPart& part :
       context_.services.partitioner.partition_intervals(*view_.table, intervals)) {
    owners.push_back(part.shard);
  }
  return owners;
}

Task<bool> KeylessAttempt::locate_candidate(const std::vector<ShardId>& owners,
                                            const IntervalSet& intervals) {
  Runtime& runtime = context_.services.runtime;
  const MonotonicTime start_time = runtime.get_monotonic_time();
  const std::vector<ShardPart> parts =
      context_.services.partitioner.partition_intervals(*view_.table, intervals);
  std::vector<messages::LocateRequest> requests(owners.size(), make_locate_request(intervals));
  for (const ShardId owner : owners) dispatcher_.announce_read(owner, ReadSettings());
  std::vector<Task<Result<messages::LocateReply>>> calls;
  for (std::size_t position = 0; position < owners.size(); ++position) {
    dispatcher_.fill_header(*view_.table, owners[position], *requests[position].mutable_header());
    calls.push_back(dispatcher_.call_primary(messages::shard_methods::locate_document,
                                             owners[position], requests[position]));
  }
  std::vector<Result<messages::LocateReply>> replies =
      co_await await_calls(runtime, std::move(calls));
  // A recorded outcome stands, whatever the other shards answered.
  for (Result<messages::LocateReply>& reply : replies) {
    if (!reply.ok() || !reply->has_recorded_result()) continue;
    WAYBILL_PROBE(context_.services.runtime, "router_keyless_write_found_record");
    context_.observe_operation_time(reply->operation_time());
    set_result(std::move(*reply->mutable_recorded_result()));
    co_return false;
  }
  // 14031 tells a driver that no attempt was applied, which needs every shard that may have a
  // record.
  const auto is_space_error = [](const auto& reply) {
    return !reply.ok() && reply.error().code == ErrorCode::out_of_disk_space;
  };
  const auto lacks_answer = [&](const auto& reply) {
    return reply.ok() ? reply->is_stale() : !is_space_error(reply);
  };
  if (context_.request.transaction_number &&
      (attempt_ == indexed_attempt || view_.table->get_position() != position_ ||
       std::ranges::any_of(replies, lacks_answer))) {
    for (Result<messages::LocateReply>& reply : replies) {
      if (is_space_error(reply))
        reply = make_error(ErrorCode::cancelled, "{}", reply.error().message);
    }
  }
  if (attempt_ == 0) {
    for (const Result<messages::LocateReply>& reply : replies) {
      if (!reply.ok()) accept_location(reply);
    }
    record_conflict("another router is running the same statement");
    co_return false;
  }
  if (std::ranges::any_of(
          replies, [](const auto& reply) { return reply.ok() && reply->higher_attempt() != 0; })) {
    state_.poll_end_time = runtime.get_deadline_after(get_poll_duration(state_.preemption_count++));
    // The other run may need the queue's lease.
    if (state_.preemption_count > 1) state_.ticket.reset();
  }
  for (std::size_t position = 0; position < owners.size(); ++position) {
    if (replies[position].ok()) select_queue_shard(owners[position], *replies[position]);
  }
  // The table changes in place, and a shard that gained its first range meanwhile was not asked.
  bool can_write = view_.table->get_position() == position_;
  for (const Result<messages::LocateReply>& reply : replies) can_write &= accept_location(reply);
  if (can_write || runtime.get_monotonic_time() - start_time < min_retained_search_duration)
    co_return can_write;

  bool has_progress = false;
  for (const ShardPart& part : parts) {
    const auto& reply = replies[std::ranges::find(owners, part.shard) - owners.begin()];
    if (reply.ok() && reply->higher_attempt() == 0) has_progress |= retain_search(part, *reply);
  }
  if (has_progress) dispatcher_.record_partial_progress();
  co_return false;
}

bool KeylessAttempt::retain_search(const ShardPart& part, const messages::LocateReply& reply) {
  IntervalSet intervals = part.get_exact_intervals();
  if (reply.is_stale()) {
    IntervalSet owned_intervals;
    for (const messages::Interval& interval : reply.owned_intervals())
      owned_intervals.push_back({interval.min(), interval.max()});
    intervals = document::intersect_interval_sets(intervals, owned_intervals);
  }
  // A best match that has moved away says nothing about the remaining keys.
  if (intervals.empty() ||
      (!reply.key().empty() && !document::interval_set_contains(intervals, reply.key()))) {
    return false;
  }
  if (!state_.search) state_.search = KeylessState::Search{.view = view_};
  std::ranges::move(intervals, std::back_inserter(state_.search->searched_intervals));
  document::normalize_intervals(state_.search->searched_intervals);
  keep_best_match(state_.search->candidate, reply);
  return true;
}

void KeylessAttempt::select_queue_shard(ShardId shard, const messages::LocateReply& reply) {
  holder_filters_.insert(holder_filters_.end(), reply.holder_filters().begin(),
                         reply.holder_filters().end());
  if (reply.is_contended() && reply.holder_filters().empty()) holder_filters_.emplace_back();
  if (!reply.has_is_contended() || is_contended_) return;
  is_contended_ = reply.is_contended();
  if (is_contended_ || !queue_shard_) queue_shard_ = shard;
}

Task<bool> KeylessAttempt::is_candidate_contended() {
  for (const std::string& filter : holder_filters_) {
    if (filter.empty() || filter == statement_.filter.bytes() ||
        statement_.filter.bytes().size() > max_inline_bytes ||
        !get_collation(statement_, view_).is_simple()) {
      co_return true;
    }
    const ShardId shard = view_.table->find_owner(candidate_->key());
    messages::GetRequest request;
    dispatcher_.fill_header(*view_.table, shard, *request.mutable_header());
    request.add_keys(candidate_->key());
    document::Builder difference;
    difference.begin_array("$and").append_document("", statement_.filter).end_nested();
    difference.begin_array("$nor").append_document("", DocumentView(filter)).end_nested();
    request.set_filter(difference.finish());
    request.mutable_let_variables()->assign(get_optional_bytes(command_.let_variables));
    document::Builder projection;
    request.set_projection(projection.append_int32("_id", 1).finish());
    const Result<messages::GetReply> reply =
        co_await dispatcher_.call_primary(messages::shard_methods::get_documents, shard, request);
    if (!reply.ok() || reply->documents_size() != 1 || reply->documents(0).empty()) co_return true;
  }
  co_return false;
}

Task<> KeylessAttempt::wait_for_turn(std::string_view conflict_reason) {
  state_.search.reset();
  bool has_advanced = false;
  if (queue_shard_ && !state_.shared_attempt) {
    if (!state_.ticket) {
      const bool has_array = candidate_ && candidate_->has_array_field();
      state_.ticket.emplace(context_, *queue_shard_, has_array ? array_queue_id_ : queue_id_,
                            statement_.filter.bytes());
    }
    has_advanced = co_await state_.ticket->wait_for_lease(
        candidate_ ? candidate_->key() : std::string(),
        context_.services.runtime.get_monotonic_time() - start_time_);
  }
  if (has_advanced) {
    dispatcher_.record_progress();
  } else {
    record_conflict(conflict_reason);
  }
}

bool KeylessAttempt::accept_location(const Result<messages::LocateReply>& reply) {
  if (!reply.ok()) {
    Error error = reply.error();
    const bool is_refusal =
        error.code == ErrorCode::out_of_disk_space || error.code == ErrorCode::max_time_ms_expired;
    if (is_internal_code(error.code) || is_refusal || error.outcome_unknown ||
        statement_.is_in_doubt) {
      // This attempt has written nothing.
      if (is_refusal) error.outcome_unknown = false;
      dispatcher_.record_failure(std::move(error));
      return false;
    }
    if (!statement_error_) statement_error_ = error;
    return true;
  }
  context_.observe_operation_time(reply->operation_time());
  if (reply->higher_attempt() != 0) {
    command_.locate_round =
        std::max(command_.locate_round, reply->higher_attempt() >> attempt_random_bits);
    record_conflict("another router is running the same statement");
    return false;
  }
  keep_best_match(candidate_, *reply);
  // The shard refuses the next attempt at once, which refreshes the table.
  return !reply->is_stale();
}

void KeylessAttempt::set_target(const IntervalSet& intervals, messages::Statement& message) {
  // An error is recorded too, so that a delayed attempt of another router cannot apply after it.
  if (statement_error_) *message.mutable_error() = messages::encode_write_error(*statement_error_);
  if (candidate_ && !statement_error_) {
    message.set_key(candidate_->key());
    message.set_max_sort_key(candidate_->next_sort_key());
  } else {
    message.set_kind(messages::STATEMENT_KIND_NO_MATCH);
    // The record must move with the filter's first key, and an empty key would mean "no key".
    CHECK(!intervals.empty(), "statement {} has no routed keys", index_);
    const std::string& first_key = intervals.front().min;
    message.set_key(first_key.empty() ? std::string(1, '\0') : first_key);
  }
}

void KeylessAttempt::set_result(messages::StatementResult result) {
  statement_.result = std::move(result);
  statement_.is_in_doubt = false;
  if (state_.ticket) state_.ticket->record_completion();
  dispatcher_.record_progress();
}

void KeylessAttempt::record_conflict(std::string_view reason) {
  WAYBILL_PROBE(context_.services.runtime, "router_keyless_write_restarted");
  dispatcher_.record_failure(make_error(ErrorCode::cancelled, "{}", reason));
}

}  // namespace

bool is_keyless_upsert(const WriteStatement& statement, const CollectionView& view) {
  return statement.is_upsert && view.table->get_metadata().is_sharded() &&
         !select_statement_key(statement, view);
}

Result<std::uint64_t> allocate_attempt(Context& context, WriteCommand& command) {
  if (++command.locate_round > max_round) {
    return make_error(ErrorCode::unavailable, "a write without the shard key failed {} attempts",
                      max_round);
  }
  return command.locate_round << attempt_random_bits |
         context.services.runtime.generate_random() >> (64 - attempt_random_bits);
}

Task<Status> attempt_keyless_write(Context& context, Dispatcher& dispatcher,
                                   const CollectionView& view, WriteCommand& command,
                                   std::size_t index, KeylessState& state) {
  KeylessAttempt attempt(context, dispatcher, view, command, index, state);
  co_return co_await attempt.run_attempt();
}

}  // namespace waybill::router
