#include "messages/write_error.h"
#include "shard/execution/request_gate.h"
#include "shard/global_index/entry_writer.h"
#include "shard/read/sole_document.h"
#include "shard/statistics/statistics.h"
#include "shard/write/document_writer.h"
#include "shard/write/first_match_search.h"
#include "shard/write/multi_write.h"
#include "shard/write/write_queue.h"
#include "shard/write/writes.h"

namespace waybill::shard {
namespace {

using messages::Statement;
using messages::StatementResult;
using Input = CompiledStatement::Input;

Status validate_request(const messages::WriteRequest& request) {
  if (request.statements().empty()) {
    return make_error(ErrorCode::bad_value, "the write request has no statement");
  }
  for (const Statement& statement : request.statements()) {
    const bool may_search =
        statement.attempt() == 0 && (statement.kind() == messages::STATEMENT_KIND_UPDATE ||
                                     statement.kind() == messages::STATEMENT_KIND_DELETE);
    const bool is_target_valid = statement.key().empty()
                                     ? may_search
                                     : !statement.is_multi() && statement.intervals().empty();
    const bool lacks_document =
        statement.kind() == messages::STATEMENT_KIND_INSERT && statement.document().empty();
    const bool lacks_id =
        statement.is_upsert() && statement.default_id().size() != sizeof(document::ObjectId);
    if (!is_target_valid || lacks_document || lacks_id ||
        !messages::StatementKind_IsValid(statement.kind()) ||
        (statement.is_multi() && request.statements_size() > 1)) {
      return make_error(ErrorCode::bad_value,
                        "statement {} has an invalid kind, target, document or default_id",
                        statement.index());
    }
  }
  return {};
}

// For a statement by key, which has no plan. Fails unless `hint` is empty or names a usable index.
Status check_hint(const Collection& collection, std::string_view hint) {
  if (hint.empty()) return {};
  const auto& building_ids = collection.record.building_index_ids();
  RETURN_IF_ERROR(collection.schema->indexes.find_restricting_index(
      {.hint = get_hint(hint),
       .unusable_index_ids = {building_ids.data(), building_ids.data() + building_ids.size()}}));
  return {};
}

bool has_global_index(const WriteContext& context, const messages::WriteRequest& request) {
  const Collection* collection =
      context.catalog.find_latest_collection(IncarnationId{request.header().incarnation()});
  return collection != nullptr && !collection->schema->global_indexes.empty();
}

// Takes the bytes of a field of a reused request, whose capacity may be that of a larger value.
storage::Value take_value(std::string& field) {
  if (field.capacity() - field.size() <= field.size() / 8)
    return storage::make_value(std::exchange(field, {}));
  storage::Value value = storage::make_value(field);
  field.clear();
  return value;
}

// Executes the statements of one request, in order, in as few log entries as their sizes allow.
class StatementBatch {
 public:
  StatementBatch(WriteContext& context, WriteCall& call)
      : context_(context),
        call_(call),
        request_(call.get_request()),
        reply_(call.get_reply().message),
        command_(context, request_.header(), request_.identity(), request_.let_variables()),
        write_batch_(command_.get_write_batch()) {
    if (request_.statements_size() == 1 && !get_statement().key().empty()) {
      prevent_demotion(context_.runtime);
    }
    if (!get_statement().is_multi()) command_.allow_moves_of_other_keys();
    const MonotonicTime now = get_recent_time();
    reply_time_ = now + (get_request_deadline(context_.runtime) - now) / 2;
  }
  StatementBatch(const StatementBatch&) = delete;
  StatementBatch& operator=(const StatementBatch&) = delete;
  ~StatementBatch() { release_statement(context_, compiled_); }

  bool should_continue() const {
    return reply_.results().empty() ||
           (!is_finished() && context_.runtime.get_monotonic_time() < reply_time_);
  }

  // Executes at least one statement, unless it fails.
  Step<Status> execute_next() {
    if (get_statement().is_multi()) return execute_multi();
    if (needs_search(reply_.results_size())) return execute_search();
    select_slice();
    command_.set_refusable(call_.admission.is_refusable && request_.statements_size() == 1);
    return command_.run_step(slice_.access, slice_);
  }

  // True if `status`, of the last execute_next, must be passed to answer_from_records.
  bool needs_records(const Status& status) const {
    return !status.ok() && status.error().code == ErrorCode::out_of_disk_space && !has_results() &&
           !get_statement().is_multi();
  }

  // Answers the first statements from their retry records, and otherwise returns `refusal`. That
  // has outcome_unknown if a later statement has a record.
  Task<Status> answer_from_records(Error refusal) {
    KeyAccess access;
    std::vector<KeyInterval> intervals;
    for (const Statement& statement : request_.statements()) {
      if (!statement.key().empty()) access.keys.push_back(statement.key());
      std::ranges::move(decode_intervals(statement.intervals()), std::back_inserter(intervals));
    }
    document::normalize_intervals(intervals);
    access.intervals = intervals;
    int position = 1;
    const auto step = [&](const Collection&, WriteSession& session) -> Status {
      for (bool is_repeat = true; is_repeat && !is_finished();) {
        ASSIGN_OR_RETURN(is_repeat, answer_from_record(session));
      }
      for (; !has_results() && !refusal.outcome_unknown && position < request_.statements_size();
           ++position) {
        ASSIGN_OR_RETURN(const auto recorded,
                         session.find_result(request_.statements(position).index()));
        refusal.outcome_unknown = recorded.has_value();
      }
      return {};
    };
    CO_RETURN_IF_ERROR(co_await command_.read_records(access, step));
    co_return refusal;
  }

  // `status` is that of the last execute_next. A failure after the first result only ends the
  // reply.
  replication::PrimaryWait wait_for_commit(Status status) {
    if (!has_results()) {
      status.error().outcome_unknown |= write_batch_.has_appended();
      return status;
    }
    return command_.wait_for_commit();
  }

  MemoryCharge take_result_charge() { return std::move(write_batch_.get_result_charge()); }
  bool has_results() const { return !reply_.results().empty(); }
  // Returns the time of the entry that made the last change, in this request or an earlier one.
  std::optional<HybridTime> find_change_time() const {
    return write_batch_.has_appended() || recorded_result_count_ < reply_.results_size()
               ? write_batch_.find_change_time()
               : recorded_result_time_;
  }

 private:
  // Consecutive statements that need no search, and the step that executes them.
  struct Slice {
    Status operator()(const Collection& collection, WriteSession& session) const {
      return batch.execute_slice(collection, session);
    }

    StatementBatch& batch;
    KeyAccess access{.is_write = true};
    // Of the statements without a key.
    std::vector<KeyInterval> intervals;
    std::size_t next_interval = 0;
    int end_position = 0;
  };

  MonotonicTime get_recent_time() const {
    return context_.runtime.get_scheduler().get_recent_time();
  }

  const Statement& get_statement() const { return request_.statements(reply_.results_size()); }

  const std::shared_ptr<CompiledStatement>& get_compiled_statement(Input input) {
    if (!compiled_ || &compiled_->get_statement() != &get_statement() ||
        compiled_->get_input() != input) {
      release_statement(context_, compiled_);
      compiled_ = std::make_shared<CompiledStatement>(
          std::shared_ptr<const Statement>(call_.share_request(), &get_statement()),
          command_.get_query_context(), command_.compute_filter_seed(), input);
    }
    return compiled_;
  }

  // False if the statement at `position` has a key, or its interval may hold only one document.
  bool needs_search(int position) const {
    const Statement& statement = request_.statements(position);
    return statement.key().empty() &&
           (position == search_position_ || statement.intervals_size() != 1 ||
            !is_prefix_interval(statement.intervals(0).min(), statement.intervals(0).max()) ||
            !statement.sort().empty() || !statement.hint().empty());
  }

  bool is_finished() const {
    if (reply_.results().empty()) return false;
    const StatementResult& last = *reply_.results().rbegin();
    return reply_.results_size() == request_.statements_size() || last.is_attempt_void() ||
           (request_.is_ordered() && last.has_error());
  }

  Task<Status> execute_multi() {
    CO_ASSIGN_OR_RETURN(
        StatementResult result,
        co_await execute_multi_write(command_, get_compiled_statement(Input::match), reply_));
    *reply_.add_results() = std::move(result);
    co_return Status();
  }

  void select_slice() {
    slice_.access.keys.clear();
    slice_.intervals.clear();
    slice_.next_interval = 0;
    const int first = reply_.results_size();
    int end = first;
    for (; end < request_.statements_size() && !needs_search(end) &&
           std::cmp_less(end - first, context_.options.max_loaded_documents);
         ++end) {
      const Statement& statement = request_.statements(end);
      if (statement.key().empty()) {
        slice_.intervals.push_back(decode_interval(statement.intervals(0)));
      } else {
        slice_.access.keys.push_back(statement.key());
      }
    }
    slice_.access.intervals = slice_.intervals;
    slice_.end_position = end;
  }

  // Only the first statement may begin after reply_time_: statements that fail after long
  // background work fill no slice.
  Status execute_slice(const Collection& collection, WriteSession& session) {
    while (true) {
      if (get_statement().key().empty()) {
        RETURN_IF_ERROR(
            execute_lookup(collection, session, slice_.intervals[slice_.next_interval]));
        ++slice_.next_interval;
      } else {
        RETURN_IF_ERROR(execute_keyed(collection, session));
      }
      write_batch_.finish_change();
      const int position = reply_.results_size();
      if (position == slice_.end_position || position == search_position_ || is_finished() ||
          write_batch_.is_slice_full() || get_recent_time() >= reply_time_) {
        return {};
      }
      // The end of the step releases the document.
      if (std::exchange(has_large_document_, false)) return {};
    }
  }

  // Executes a statement by shard key, or else sets search_position_.
  Status execute_lookup(const Collection& collection, WriteSession& session,
                        const KeyInterval& interval) {
    ASSIGN_OR_RETURN(const bool is_repeat, answer_from_record(session));
    if (is_repeat) return {};
    const Schema& schema = *collection.schema;
    const std::optional<std::string> storage_key = find_sole_latest_key(
        context_, schema, make_interval_range(schema.document_prefix, interval));
    if (!storage_key) {
      search_position_ = reply_.results_size();
      return {};
    }
    WAYBILL_PROBE(context_.runtime, "shard_write_by_shard_key");
    storage::Value document;
    if (!storage_key->empty()) {
      ASSIGN_OR_RETURN(document, write_batch_.read(*storage_key));
    }
    const std::string_view key =
        document ? std::string_view(*storage_key).substr(schema.document_prefix.size()) : "";
    RETURN_IF_ERROR(finish_statement(
        session,
        context_.document_writer.stage_statement(
            write_batch_, collection, get_compiled_statement(Input::candidate), key, document),
        interval.min, interval.max));
    if (!document) return {};
    context_.statistics.record_operation(schema.incarnation, key);
    reply_.set_examined_keys(reply_.examined_keys() + 1);
    reply_.set_examined_documents(reply_.examined_documents() + 1);
    return {};
  }

  Status execute_keyed(const Collection& collection, WriteSession& session) {
    const Statement& statement = get_statement();
    ASSIGN_OR_RETURN(const bool is_repeat, answer_from_record(session));
    if (is_repeat) return {};
    if (statement.attempt() != 0 && statement.attempt() < session.get_attempt()) {
      WAYBILL_PROBE(context_.runtime, "shard_lower_attempt_refused");
      reply_.add_results()->set_is_attempt_void(true);
      return {};
    }
    RETURN_IF_ERROR(finish_statement(session, apply_keyed(collection), statement.key(), {}));
    context_.statistics.record_operation(collection.schema->incarnation, statement.key());
    return {};
  }

  Result<StatementResult> apply_keyed(const Collection& collection) {
    Statement& statement = *request_.mutable_statements(reply_.results_size());
    const std::string& key = statement.key();
    StatementResult result;
    if (statement.kind() == messages::STATEMENT_KIND_INSERT) {
      // The request keeps no copy, so a repeated step uses the document that the first one took.
      if (!statement.document().empty())
        inserted_document_ = take_value(*statement.mutable_document());
      RETURN_IF_ERROR(context_.document_writer.stage_insert(
          write_batch_, collection, key, inserted_document_,
          {.is_restore = request_.is_restore(),
           .is_validated = !request_.is_restore() && !statement.bypasses_validation()}));
      result.set_count(1);
    } else if (statement.kind() == messages::STATEMENT_KIND_RECORD_VALUE) {
      result.set_document(statement.document());
    } else if (statement.kind() == messages::STATEMENT_KIND_NO_MATCH) {
      if (statement.has_error()) *result.mutable_error() = statement.error();
    } else {
      RETURN_IF_ERROR(check_hint(collection, statement.hint()));
      ASSIGN_OR_RETURN(storage::Value document,
                       write_batch_.read(collection.schema->make_lookup_key(key)));
      has_large_document_ = document && document->size() > context_.options.slice_bytes;
      Result<StatementResult> outcome = context_.document_writer.stage_statement(
          write_batch_, collection, get_compiled_statement(Input::candidate), key,
          std::move(document));
      // A write that holds a lock must not have to queue for the document behind those that await
      // it.
      if (has_large_document_ && write_batch_.has_missing()) {
        write_batch_.request_key(collection.schema->make_document_key(key));
      }
      return outcome;
    }
    return result;
  }

  // Executes a single-document statement that has intervals.
  Task<Status> execute_search() {
    const Statement& statement = get_statement();
    const int result_count = reply_.results_size();
    const std::vector<KeyInterval> intervals = decode_intervals(statement.intervals());
    const KeyInterval hull = get_hull(intervals);
    const KeyAccess access{.intervals = intervals, .is_write = true};
    const std::shared_ptr<CompiledStatement> compiled = get_compiled_statement(Input::match);
    const Status syntax = co_await compile_statement(context_, compiled);
    FirstMatchSearch search(context_, compiled);
    const MonotonicTime end_time = command_.get_search_end_time();

    const auto step = [&](const Collection& collection, WriteSession& session) -> Status {
      ASSIGN_OR_RETURN(const bool is_repeat, answer_from_record(session));
      if (is_repeat) return {};
      if (!syntax.ok()) return finish_statement(session, syntax.error(), hull.min, hull.max);
      auto outcome = search.evaluate(write_batch_, collection, access);
      if (!outcome.ok()) return finish_statement(session, outcome.error(), hull.min, hull.max);
      if (!outcome->has_value()) return {};
      const FirstMatchSearch::Match& match = **outcome;
      if (match.document)
        context_.statistics.record_operation(collection.schema->incarnation, match.key);
      return finish_statement(session,
                              context_.document_writer.stage_statement(
                                  write_batch_, collection, compiled, match.key, match.document),
                              hull.min, hull.max);
    };
    CO_RETURN_IF_ERROR(co_await command_.run_step(access, step));
    while (reply_.results_size() == result_count) {
      CO_RETURN_IF_ERROR(co_await search.advance(end_time));
      CO_RETURN_IF_ERROR(co_await command_.run_step(access, step, search.is_repeating()));
    }
    search.add_profile(reply_);
    co_return Status();
  }

  Result<bool> answer_from_record(WriteSession& session) {
    ASSIGN_OR_RETURN(std::optional<StatementResult> recorded,
                     session.find_result(get_statement().index()));
    if (!recorded) return false;
    WAYBILL_PROBE(context_.runtime, "shard_write_answered_from_record");
    *reply_.add_results() = *std::move(recorded);
    ++recorded_result_count_;
    recorded_result_time_ = session.find_result_time();
    return true;
  }

  // Records the outcome of the current statement, whose target WriteSession::record_result defines.
  Status finish_statement(WriteSession& session, Result<StatementResult> outcome,
                          std::string_view min, std::string_view max) {
    if (!outcome.ok() && !command_.is_statement_error(outcome.error()))
      return std::move(outcome).error();
    const std::uint32_t index = get_statement().index();
    StatementResult& result = *reply_.add_results();
    result = outcome.ok() ? *std::move(outcome)
                          : messages::make_failed_result(std::move(outcome).error());
    error_size_limit_.limit_error(result);
    if (!result.is_attempt_void()) session.record_result(index, min, max, result);
    return {};
  }

  WriteContext& context_;
  WriteCall& call_;
  messages::WriteRequest& request_;
  messages::WriteReply& reply_;
  WriteCommand command_;
  WriteBatch& write_batch_;
  // A reply that precedes the deadline shows the router progress, and it sends the rest again.
  MonotonicTime reply_time_;
  Slice slice_{*this};
  messages::ErrorSizeLimit error_size_limit_;
  storage::Value inserted_document_;
  bool has_large_document_ = false;
  // Of the results that retry records have supplied.
  int recorded_result_count_ = 0;
  std::optional<HybridTime> recorded_result_time_;
  std::shared_ptr<CompiledStatement> compiled_;
  // Of the last statement that execute_lookup left to a search.
  int search_position_ = -1;
};

// Returns the charge for a large document in the reply, which is then sent without another copy.
// `charge` is that of its evaluation, if any.
// Only findAndModify returns one, and it has one statement.
MemoryCharge share_large_result(Runtime& runtime, rpc::SharedReply<messages::WriteReply>& reply,
                                MemoryCharge charge) {
  auto& results = *reply.message.mutable_results();
  const std::size_t byte_count = results.empty() ? 0 : results.rbegin()->document().size();
  if (byte_count <= work_sizes::piece_bytes) return {};
  reply.add_field(messages::WriteReply::kResultsFieldNumber)
      .add_part(results.rbegin()->SerializeAsString());
  // RemoveLast would keep the memory.
  results.DeleteSubrange(results.size() - 1, 1);
  // Its retry record and its log entry have copies.
  if (!charge) charge = get_memory_budget(runtime, MemoryUse::write_effects).add_charge(0);
  charge.resize(3 * byte_count);
  return charge;
}

}  // namespace

rpc::CallTask write_documents(WriteCall& call, WriteContext& context) {
  RequestGate::Permit permit;
  CO_RETURN_IF_ERROR(co_await context.request_gate.admit_request(call.get_request(), permit));
  CO_RETURN_IF_ERROR(validate_request(call.get_request()));
  std::unique_ptr<std::deque<EntryWriter::Claim>> claims;
  if (call.get_request().statements_size() > 1 && has_global_index(context, call.get_request()))
    claims = co_await context.document_writer.get_entry_writer().claim_inserts(call.get_request());
  std::optional<WriteQueue::Turn> turn(std::in_place, context.write_queue, call);
  co_await *turn;
  // It ends before the commit, so the next write reuses its memory and that of its compiled
  // statement, which are then in the CPU's cache.
  auto batch = std::make_unique<StatementBatch>(context, call);
  Status status;
  while (status.ok() && batch->should_continue()) status = co_await batch->execute_next();
  turn.reset();
  if (batch->needs_records(status))
    status = co_await batch->answer_from_records(std::move(status).error());
  const bool has_results = batch->has_results();
  const std::optional<HybridTime> change_time = batch->find_change_time();
  replication::PrimaryWait commit = batch->wait_for_commit(std::move(status));
  const MemoryCharge result_charge =
      share_large_result(context.runtime, call.get_reply(), batch->take_result_charge());
  batch.reset();
  status = co_await commit;
  if (status.ok()) {
    call.get_reply().message.set_operation_time(
        to_underlying(change_time.value_or(context.replica.get_applied_time())));
  } else if (has_results) {
    // Also if this request appended nothing: it may have found the record of an earlier one.
    status.error().outcome_unknown = true;
  }
  co_return status;
}

}  // namespace waybill::shard
