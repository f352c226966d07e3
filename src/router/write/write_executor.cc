#include "router/write/write_executor.h"

#include <algorithm>

#include "messages/lost_ranges.h"
#include "router/catalog/views.h"
#include "router/dispatch/config_calls.h"
#include "router/evaluation.h"
#include "router/write/concurrent_statements.h"
#include "router/write/multi_write.h"
#include "router/write/statement_encoding.h"

namespace waybill::router {
namespace {

// The memory of a larger round is freed when the round ends.
constexpr std::size_t max_reused_round_bytes = 16 * kibibyte;

// The reply must list the `_id` of each upsert. An upsert is refused once those of the earlier
// statements exceed this, which leaves room for a write error of every statement.
constexpr std::size_t max_upserted_bytes = 36'000'000;
static_assert(max_upserted_bytes + 10 * mebibyte < wire::max_message_bytes);

// Returns the size of the statement's element of `upserted`, or an upper bound.
std::size_t count_upserted_bytes(const WriteStatement& statement) {
  constexpr std::size_t element_overhead_bytes = 20;
  // A null takes up to 7 bytes as an array element, and one in a key.
  constexpr std::size_t max_id_bytes = 8 * document::max_key_bytes;
  if (!statement.result) {
    if (!statement.is_upsert) return 0;
    if (statement.is_pipeline) return max_id_bytes;
    // Otherwise the `_id` is generated, or is part of the statement.
    return std::min(max_id_bytes, 2 * document::max_key_bytes + statement.filter.bytes().size() +
                                      statement.document.bytes().size());
  }
  const std::string& id = statement.result->upserted_id();
  return id.empty() ? 0 : id.size() + element_overhead_bytes;
}

// Unlike RemoveLast, it frees the statement's memory.
void delete_last_statement(messages::WriteRequest& request) {
  request.mutable_statements()->DeleteSubrange(request.statements_size() - 1, 1);
}

// The user's name is part of a driver's session, so one user cannot use another's retry records.
WriteIdentity make_driver_identity(const Context& context) {
  WriteIdentity identity{std::string(context.request.session_id),
                         *context.request.transaction_number};
  if (!context.connection.user_name.empty()) {
    append_little_endian(identity.session, compute_checksum(context.connection.user_name));
  }
  return identity;
}

// For a command that a full disk has ended. True if an earlier attempt of the driver may have
// applied a statement whose shard this attempt has not heard from. An ordered command has not run
// past the refused statement.
bool may_have_unread_records(const WriteCommand& command) {
  return !command.is_ordered && command.statements.size() > 1 &&
         std::ranges::any_of(command.statements, [](const WriteStatement& statement) {
           return !statement.result && !statement.is_refused_for_space;
         });
}

// If a full disk or a lost range ended a command after some of its statements were applied, makes
// `error` the result of the others. Requires a command that no other router can have sent.
bool fail_pending_statements(WriteCommand& command, const Error& error) {
  if ((error.code != ErrorCode::out_of_disk_space && error.code != ErrorCode::range_lost) ||
      error.outcome_unknown ||
      std::ranges::any_of(command.statements, &WriteStatement::is_in_doubt) ||
      std::ranges::none_of(command.statements, may_have_been_applied)) {
    return false;
  }
  messages::ErrorSizeLimit error_size_limit;
  for (WriteStatement& statement : command.statements) {
    if (!statement.result) statement.result = messages::make_failed_result(error);
    if (command.is_ordered && statement.result->has_error()) break;
    error_size_limit.limit_error(*statement.result);
  }
  return true;
}

}  // namespace

WriteExecutor::WriteExecutor(Context& context, WriteCommand& command, ReusedMessages& messages)
    : context_(context),
      command_(command),
      messages_(messages),
      dispatcher_(context, context.request.collection_name) {}

Progress WriteExecutor::run_step(Status task_status) {
  if (stage_ == Stage::unstarted) {
    RETURN_IF_ERROR(start_command());
    stage_ = Stage::rounds;
  }
  if (stage_ == Stage::absent_reply) return finish_command(std::move(task_status));
  Progress progress = run_rounds(std::move(task_status));
  if (!progress.is_done()) return progress;
  Status status = progress.take_status();
  if (!uses_pool() && !status.ok() && status.error().code == ErrorCode::query_plan_killed) {
    stage_ = Stage::absent_reply;
    return repeat_absent_reply(std::move(status).error());
  }
  return finish_command(std::move(status));
}

Status WriteExecutor::start_command() {
  Services& services = context_.services;
  if (!uses_pool()) {
    RETURN_IF_ERROR(services.session_limiter.admit_session(
        context_.request.session_id, context_.start_time, context_.connection.session_usage,
        services.connection_count));
  }
  command_.identity =
      uses_pool() ? services.sessions.acquire_identity() : make_driver_identity(context_);
  command_.generated_values.emplace(services, command_.statements.size());
  // Only a driver's batch interface sends an unordered write, also for a load's last document.
  context_.admission.is_bulk = command_.statements.size() > 1 ||
                               command_.statements.front().is_multi || !command_.is_ordered;
  return {};
}

Status WriteExecutor::finish_command(Status status) {
  if (uses_pool()) context_.services.sessions.release_identity(std::move(command_.identity));
  if (!status.ok() && uses_pool() && fail_pending_statements(command_, status.error())) status = {};
  if (status.ok()) {
    CHECK(command_.statements.front().result, "a write of {} statements succeeded without a result",
          command_.statements.size());
    return status;
  }
  // The unknown outcome of a look-up or of a config request is not that of the write.
  status.error().outcome_unknown =
      (status.error().outcome_unknown && !is_internal_code(status.error().code)) ||
      std::ranges::any_of(command_.statements, may_have_been_applied) ||
      (status.error().code == ErrorCode::out_of_disk_space && !uses_pool() &&
       may_have_unread_records(command_));
  return status;
}

Progress WriteExecutor::run_rounds(Status task_status) {
  if (!call_ && !task_status.ok()) return task_status;
  while (true) {
    if (call_) {
      Progress progress = call_->run_step(std::exchange(task_status, {}));
      if (!progress.is_done()) return progress;
      finish_single_batch(progress.take_status());
    }
    if (!advance_to_pending()) return {};
    if (!dispatcher_.try_begin_attempt(view_)) return dispatcher_.prepare_attempt();
    if (!view_.exists()) return handle_absent_collection();
    if (view_.is_view()) return refuse_view();
    if (!view_.get_collation().empty())
      RETURN_IF_ERROR(document::Collation::parse(view_.get_collation()));
    if (const WriteStatement& first = command_.statements[first_pending_index_];
        is_large(first) && first.document_copy.empty()) {
      return prepare_large_statement(view_);
    }
    RETURN_IF_ERROR(plan_round(view_));
    if (batches_.size() == 1) {
      start_single_batch();
    } else if (!batches_.empty()) {
      return add_status(send_batches());
    } else if (needs_revalidation_) {
      return add_status(revalidate_shard_key(view_));
    } else if (!command_.statements[first_pending_index_].result) {
      return run_alone(view_);
    }
  }
}

void WriteExecutor::start_single_batch() {
  const ShardBatch& batch = batches_.front();
  if (has_large_permit()) batch.request->mutable_header()->set_skips_queue(true);
  call_.emplace(dispatcher_, dispatcher_.plan_primary_call(batch.shard, RequestKind::write),
                messages::shard_methods::write_documents, *batch.request, messages_.write_reply);
}

void WriteExecutor::finish_single_batch(Status status) {
  if (status.ok()) call_->record_reply(messages_.write_reply);
  call_.reset();
  was_large_statement_refused_ =
      has_large_permit() && !status.ok() && !status.error().outcome_unknown;
  if (was_large_statement_refused_) large_permit_.reset();
  if (accept_reply(batches_.front(), std::move(status), messages_.write_reply)) {
    dispatcher_.record_progress();
  }
  end_round();
}

void WriteExecutor::end_round() {
  batches_.clear();
  further_requests_.clear();
  if (std::exchange(round_bytes_, 0) > max_reused_round_bytes) {
    messages_.write_request = messages::WriteRequest();
  }
}

Task<Status> WriteExecutor::prepare_large_statement(const CollectionView& view) {
  Services& services = context_.services;
  if (!large_permit_) {
    if (was_large_statement_refused_) {
      Status status = co_await wait_until_unfenced(dispatcher_,
                                                   command_.statements[first_pending_index_], view);
      if (!status.ok()) {
        dispatcher_.record_failure(std::move(status).error());
        co_return {};
      }
    }
    CO_ASSIGN_OR_RETURN(
        LargeStatementQueues::Permit permit,
        co_await services.large_statements.acquire_permit(command_.statements[first_pending_index_],
                                                          view, context_.get_deadline()));
    large_permit_.emplace(std::move(permit));
    if (was_large_statement_refused_) {
      dispatcher_.exclude_attempt_time();
    } else {
      dispatcher_.record_progress();
    }
  }
  co_await copy_large_document(services.runtime, command_, first_pending_index_);
  co_return {};
}

bool WriteExecutor::advance_to_pending() {
  for (; first_pending_index_ < command_.statements.size(); ++first_pending_index_) {
    WriteStatement& statement = command_.statements[first_pending_index_];
    if (!statement.result) return true;
    if (first_pending_index_ + 1 < command_.statements.size()) large_permit_.reset();
    keyless_state_.clear();
    if (command_.is_ordered && statement.result->has_error()) return false;
    error_size_limit_.limit_error(*statement.result);
    upserted_bytes_ += count_upserted_bytes(statement);
  }
  return false;
}

Status WriteExecutor::plan_round(const CollectionView& view) {
  const Options& options = context_.services.options;
  messages::WriteRequest& first_request = messages_.write_request;
  first_request.Clear();
  needs_revalidation_ = false;
  planned_bytes_ = 0;
  std::size_t statement_count = 0;
  std::size_t upserted_bytes = upserted_bytes_;
  for (std::size_t index = first_pending_index_; index < command_.statements.size(); ++index) {
    WriteStatement& statement = command_.statements[index];
    const bool is_reply_full = upserted_bytes > max_upserted_bytes;
    upserted_bytes += count_upserted_bytes(statement);
    if (statement.result) continue;
    // A refusal depends only on recorded results, so a retry refuses the same statements.
    if (is_reply_full && statement.is_upsert) {
      if (index == first_pending_index_) RETURN_IF_ERROR(refuse_upserts());
      break;
    }
    if (index > first_pending_index_ && is_large(statement)) break;
    // Most statements belong to the first batch, and the others are moved.
    messages::Statement& message = *first_request.add_statements();
    const Result<std::optional<ShardId>> target = target_statement(view, index, message);
    if (!target.ok() || !target->has_value()) delete_last_statement(first_request);
    if (!target.ok()) {
      // The statement had a target earlier, so the shard key has changed.
      if (statement.is_in_doubt) return make_doubt_error();
      if (command_.is_ordered && !batches_.empty()) break;
      if (needs_revalidation_) break;
      statement.result = messages::make_failed_result(target.error());
      if (command_.is_ordered) break;
      continue;
    }
    if (!target->has_value()) break;
    const ShardId shard = **target;
    auto* batch = std::ranges::find(batches_, shard, &ShardBatch::shard);
    if (batch == batches_.end()) {
      if (command_.is_ordered && !batches_.empty()) {
        delete_last_statement(first_request);
        break;
      }
      batch = &batches_.emplace_back(ShardBatch{
          shard, batches_.empty() ? &first_request : &further_requests_.emplace_front()});
      fill_write_request(dispatcher_, *view.table, shard, command_, *batch->request);
    }
    if (batch->request != &first_request) {
      batch->request->mutable_statements()->AddAllocated(
          first_request.mutable_statements()->ReleaseLast());
    }
    round_bytes_ += statement.document.bytes().size() + statement.filter.bytes().size();
    if (++statement_count >= options.write_round_statement_count ||
        round_bytes_ >= options.write_round_bytes || planned_bytes_ >= work_sizes::slice_bytes) {
      break;
    }
  }
  return {};
}

Status WriteExecutor::refuse_upserts() {
  const messages::StatementResult result = messages::make_failed_result(make_error(
      ErrorCode::bson_object_too_large,
      "the _id values of this command's earlier upserts exceed {} bytes; use smaller batches",
      max_upserted_bytes));
  const std::size_t end_index = std::min(
      command_.statements.size(),
      first_pending_index_ +
          (command_.is_ordered ? 1 : context_.services.options.write_round_statement_count));
  for (std::size_t index = first_pending_index_; index < end_index; ++index) {
    WriteStatement& statement = command_.statements[index];
    if (statement.result || !statement.is_upsert) continue;
    if (statement.is_in_doubt) return make_doubt_error();
    statement.result = result;
  }
  return {};
}

Result<std::optional<ShardId>> WriteExecutor::target_statement(const CollectionView& view,
                                                               std::size_t index,
                                                               messages::Statement& message) {
  WriteStatement& statement = command_.statements[index];
  if (statement.kind == messages::STATEMENT_KIND_INSERT) {
    InsertEncoding encoding = encode_insert(command_, index, *view.pattern, message);
    statement.refusal.reset();
    // An earlier attempt may have preceded the shard key.
    if (encoding.is_shard_key_error && !uses_pool() && !statement.is_in_doubt &&
        view.table->get_metadata().is_sharded()) {
      statement.refusal = std::make_shared<const Error>(std::move(encoding.origin).error());
      return std::nullopt;
    }
    // The shard key may be that of a stale table.
    needs_revalidation_ = encoding.is_shard_key_error && !view.has_same_keys(revalidated_view_);
    ASSIGN_OR_RETURN(const ShardKeyOrigin origin, std::move(encoding.origin));
    // A driver may retry through another router, which must reach the shard with the retry record.
    if (origin == ShardKeyOrigin::generated && context_.request.transaction_number &&
        !command_.generated_values->has_adopted_bases()) {
      return std::nullopt;
    }
    return view.table->find_owner(message.key());
  }
  if (statement.is_multi || statement.refusal || is_keyless_upsert(statement, view))
    return std::nullopt;
  encode_statement(command_, index, view, message);
  std::optional<query::PointKey> point =
      select_statement_key(statement, view, std::exchange(*message.mutable_key(), {}));
  if (point && point->is_document_key) {
    const ShardId shard = view.table->find_owner(point->key);
    if (command_.statements.size() == 1) record_written_key(point->key, shard);
    message.set_key(std::move(point->key));
    message.set_is_filter_exact(point->is_exact);
    return shard;
  }

  query::KeySelection selection;
  if (point) {
    selection = {{document::make_prefix_interval(point->key)}, false, point->is_exact};
  } else if (statement.is_upsert) {
    // The collection is not sharded, and the inserted document can have any key.
    selection.intervals.emplace_back();
  } else if (statement.filter.bytes().size() > max_inline_bytes) {
    // Running alone, it is planned in the background.
    return std::nullopt;
  } else {
    const query::WorkBudget budget(Scheduler::get_quantum());
    selection = select_routed_keys(statement.filter, *view.pattern, get_collation(statement, view));
    if (query::WorkBudget::is_exhausted()) return std::nullopt;
    planned_bytes_ += statement.filter.bytes().size() +
                      selection.intervals.size() * sizeof(document::KeyInterval);
    context_.profile.selects_all_keys |= selection.has_all_keys();
  }
  const std::vector<ShardPart> parts =
      context_.services.partitioner.partition_intervals(*view.table, selection.intervals);
  if (parts.size() != 1) return std::nullopt;
  copy_intervals(selection.intervals, *message.mutable_intervals());
  message.set_is_filter_exact(selection.is_exact);
  return parts.front().shard;
}

// A drop, a rename and a new shard key each make every owner refuse the former table, so one
// answer suffices. Successive attempts ask different owners, in case one is down.
Task<> WriteExecutor::revalidate_shard_key(const CollectionView& view) {
  const std::vector<ShardId> owners = view.table->get_owners();
  const ShardId shard = owners[revalidation_count_++ % owners.size()];
  messages::GetRequest request;
  dispatcher_.fill_header(*view.table, shard, *request.mutable_header());
  Result<messages::GetReply> reply =
      co_await dispatcher_.call_primary(messages::shard_methods::get_documents, shard, request);
  if (reply.ok()) {
    revalidated_view_ = view;
  } else {
    dispatcher_.record_failure(std::move(reply).error());
  }
}

void WriteExecutor::record_written_key(std::string_view key, ShardId shard) {
  std::size_t& write_count = context_.services.contended_keys.get_write_count(key);
  key_write_count_.emplace(write_count);
  // An overloaded shard would starve bulk work, and never shed it.
  if (write_count <= ContendedKeys::max_uncontended_write_count || dispatcher_.is_shedding(shard)) {
    return;
  }
  set_work_class(context_.services.runtime, WorkClass::bulk);
  context_.connection.has_contended_write = true;
}

Task<> WriteExecutor::send_batches() {
  std::vector<Task<Result<messages::WriteReply>>> calls;
  for (const ShardBatch& batch : batches_) {
    calls.push_back(dispatcher_.call_primary(messages::shard_methods::write_documents, batch.shard,
                                             *batch.request));
  }
  std::vector<Result<messages::WriteReply>> replies =
      co_await when_all(context_.services.runtime, std::move(calls));
  bool has_progress = false;
  for (std::size_t index = 0; index < batches_.size(); ++index) {
    Result<messages::WriteReply>& reply = replies[index];
    has_progress |=
        reply.ok() ? accept_reply(batches_[index], {}, *reply)
                   : accept_reply(batches_[index], std::move(reply).error(), messages_.write_reply);
  }
  if (has_progress) dispatcher_.record_partial_progress();
  end_round();
}

bool WriteExecutor::accept_reply(const ShardBatch& batch, Status status,
                                 messages::WriteReply& reply) {
  const auto& messages = batch.request->statements();
  if (status.ok()) status = check_result_count(reply, *batch.request);
  if (!status.ok()) {
    for (const messages::Statement& message : messages) {
      WriteStatement& statement = command_.statements[message.index()];
      statement.is_in_doubt |= status.error().outcome_unknown;
      statement.is_refused_for_space = status.error().code == ErrorCode::out_of_disk_space;
    }
    dispatcher_.record_failure(std::move(status).error());
    return false;
  }
  context_.observe_operation_time(reply.operation_time());
  for (int position = 0; position < reply.results_size(); ++position) {
    WriteStatement& statement = command_.statements[messages[position].index()];
    CHECK(!statement.result, "statement {} was sent after it had a result",
          messages[position].index());
    statement.result = std::move(*reply.mutable_results(position));
    statement.is_in_doubt = false;
  }
  return true;
}

Task<Status> WriteExecutor::run_alone(const CollectionView& view) {
  WriteStatement& statement = command_.statements[first_pending_index_];
  if (statement.refusal) {
    co_return co_await attempt_keyless_write(context_, dispatcher_, view, command_,
                                             first_pending_index_, keyless_state_);
  }
  if (statement.kind == messages::STATEMENT_KIND_INSERT) {
    co_return co_await agree_on_generated_values(view);
  }
  std::vector<std::size_t> indexes;
  if (first_pending_index_ >= concurrent_end_index_)
    indexes = select_concurrent_statements(context_, command_, first_pending_index_, view);
  if (indexes.size() > 1) {
    concurrent_end_index_ = indexes.back() + 1;
    CO_RETURN_IF_ERROR(co_await run_concurrent_statements(context_, command_, indexes, view));
    const auto has_result = [this](std::size_t index) {
      return command_.statements[index].result.has_value();
    };
    if (std::ranges::any_of(indexes, has_result)) dispatcher_.record_progress();
    co_return {};
  }
  Status syntax = co_await check_statement_syntax(context_, command_, first_pending_index_);
  if (syntax.ok() && statement.is_multi && context_.request.transaction_number) {
    syntax = make_error(ErrorCode::invalid_options,
                        "Cannot use retryable writes with multi=true or limit=0");
  }
  if (!syntax.ok()) {
    statement.result = messages::make_failed_result(syntax.error());
    co_return {};
  }
  if (!statement.is_multi || is_keyless_upsert(statement, view)) {
    co_return co_await attempt_keyless_write(context_, dispatcher_, view, command_,
                                             first_pending_index_, keyless_state_);
  }
  CO_RETURN_IF_ERROR(
      co_await execute_multi_write(context_, dispatcher_, view, command_, first_pending_index_));
  if (statement.result && statement.is_upsert && statement.result->count() == 0 &&
      !statement.result->has_error()) {
    statement.is_multi = false;
    statement.result.reset();
  }
  co_return {};
}

Task<Status> WriteExecutor::agree_on_generated_values(const CollectionView& view) {
  messages::WriteRequest request;
  messages::Statement& message = *request.add_statements();
  encode_base_proposal(command_, *view.pattern, message);
  const ShardId shard = view.table->find_owner(message.key());
  fill_write_request(dispatcher_, *view.table, shard, command_, request);
  const Result<messages::WriteReply> reply = check_write_reply(
      co_await dispatcher_.call_primary(messages::shard_methods::write_documents, shard, request),
      request);
  if (!reply.ok()) {
    dispatcher_.record_failure(reply.error());
    co_return {};
  }
  dispatcher_.record_progress();
  co_return command_.generated_values->adopt_bases(reply->results(0).document());
}

Task<Status> WriteExecutor::handle_absent_collection() {
  // Only a shard could tell whether the earlier attempt was applied before the drop.
  if (std::ranges::any_of(command_.statements, &WriteStatement::is_in_doubt)) {
    WAYBILL_PROBE(context_.services.runtime, "router_write_in_doubt_at_drop");
    co_return make_doubt_error();
  }
  if (can_insert()) {
    CO_RETURN_IF_ERROR(
        co_await dispatcher_.wait_for_catalog(CatalogWait::creation, create_absent_collection()));
    co_return {};
  }
  if (context_.request.transaction_number) {
    CO_ASSIGN_OR_RETURN(const bool is_absent, co_await record_absent_write());
    if (!is_absent) co_return {};
  }
  co_await report_no_matches();
  co_return {};
}

Task<Status> WriteExecutor::refuse_view() {
  Status refusal = co_await refuse_current_view(context_);
  if (refusal.ok() || is_internal_code(refusal.error().code)) co_return refusal;
  if (std::ranges::any_of(command_.statements, &WriteStatement::is_in_doubt))
    co_return make_doubt_error();
  CO_RETURN_IF_ERROR(co_await check_inherited_mark());
  co_return refusal;
}

Task<Status> WriteExecutor::check_inherited_mark() {
  if (!context_.request.transaction_number) co_return Status();
  messages::ReadInheritedMarksRequest request;
  request.set_name(context_.request.collection_name);
  request.set_session(command_.identity.session);
  CO_ASSIGN_OR_RETURN(
      const messages::ReadMarksReply reply,
      co_await call_config(context_, messages::config_methods::read_inherited_marks, request));
  if (!reply.marks().empty() &&
      reply.marks(0).transaction_number() >= command_.identity.transaction_number) {
    co_return make_doubt_error();
  }
  co_return Status();
}

Task<Result<bool>> WriteExecutor::create_absent_collection() {
  CO_RETURN_IF_ERROR(co_await check_inherited_mark());
  const Result<messages::CollectionChangeReply> change =
      co_await create_collection(context_, context_.request.collection_name);
  if (change.ok() || change.error().code == ErrorCode::exceeded_time_limit) co_return change.ok();
  co_return change.error();
}

Task<Status> WriteExecutor::repeat_absent_reply(Error error) {
  const bool has_result = std::ranges::any_of(
      command_.statements,
      [](const WriteStatement& statement) { return statement.result.has_value(); });
  if (has_result || can_insert()) co_return error;
  const Result<bool> is_absent = co_await record_absent_write();
  if (!is_absent.ok() || !*is_absent) co_return error;
  co_await report_no_matches();
  co_return {};
}

bool WriteExecutor::can_insert() const {
  return std::ranges::any_of(command_.statements, [](const WriteStatement& statement) {
    return !statement.result &&
           (statement.kind == messages::STATEMENT_KIND_INSERT || statement.is_upsert);
  });
}

Task<> WriteExecutor::report_no_matches() {
  while (advance_to_pending()) {
    WriteStatement& statement = command_.statements[first_pending_index_];
    const Status syntax = co_await check_statement_syntax(context_, command_, first_pending_index_);
    statement.result =
        syntax.ok() ? messages::StatementResult() : messages::make_failed_result(syntax.error());
    co_await yield_if_needed(context_.services.runtime);
  }
}

Task<Result<bool>> WriteExecutor::record_absent_write() {
  messages::AbsentWriteRequest request;
  request.set_name(context_.request.collection_name);
  request.set_session(command_.identity.session);
  request.set_transaction_number(command_.identity.transaction_number);
  CO_ASSIGN_OR_RETURN(
      const messages::AbsentWriteReply reply,
      co_await call_config(context_, messages::config_methods::record_absent_write, request));
  if (reply.outcome() == messages::AbsentWriteReply::ALREADY_USED) co_return make_doubt_error();
  co_return reply.outcome() == messages::AbsentWriteReply::NO_MATCH;
}

Error WriteExecutor::make_doubt_error() const {
  Error error = make_collection_changed_error(context_.request.collection_name);
  error.outcome_unknown = true;
  return error;
}

Task<Status> execute_write(Context& context, WriteCommand& command) {
  ReusedMessages messages;
  WriteExecutor executor(context, command, messages);
  co_return co_await run_operation(executor);
}

}  // namespace waybill::router
