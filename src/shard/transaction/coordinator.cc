#include "shard/transaction/coordinator.h"

#include "messages/transaction_methods.h"
#include "runtime/backoff.h"
#include "shard/administration/user_replication.h"
#include "shard/transaction/commit_entry.h"
#include "shard/transaction/transaction_keys.h"
#include "storage/store/range_reader.h"

namespace waybill::shard {
namespace {

namespace methods = messages::transaction_methods;
using messages::Decision;

// Only the move of a shard's last range waits for the removal of an UnfinishedCommit record.
constexpr Duration record_removal_delay = 100ms;

Decision make_decision(Decision::Outcome outcome, HybridTime commit_time = {}) {
  Decision decision;
  decision.set_outcome(outcome);
  decision.set_commit_time(to_underlying(commit_time));
  return decision;
}

// Within a step, once the transaction's write set is gone.
Result<Decision> read_decision(WriteBatch& write_batch,
                               const messages::ResolveTransactionRequest& request,
                               HybridTime snapshot_time) {
  const std::string& id = request.transaction_id();
  const Result<storage::Value> time = write_batch.read(concatenate_key(decision_tag, id));
  const Result<storage::Value> unfinished =
      write_batch.read(concatenate_key(unfinished_commit_tag, id));
  ASSIGN_OR_RETURN(const storage::Value horizon, write_batch.read(decision_horizon_key));
  RETURN_IF_ERROR(time);
  RETURN_IF_ERROR(unfinished);
  if (*time) {
    ASSIGN_OR_RETURN(Decision decision,
                     parse_record<Decision>(std::string_view(**time).substr(sizeof(HybridTime))));
    decision.MergeFrom(make_decision(Decision::COMMITTED, decode_time(*time)));
    return decision;
  }
  if (*unfinished) {
    ASSIGN_OR_RETURN(const auto record, parse_record<UnfinishedCommit>(**unfinished));
    return make_decision(Decision::COMMITTED, HybridTime{record.commit_time()});
  }
  // A decision that was given up has taken this shard's writes with it, so the others follow them.
  if (request.is_from_participant()) return make_decision(Decision::ABORTED);
  const bool may_have_expired = snapshot_time < decode_time(horizon);
  const bool may_be_lost =
      write_batch.get_context().replica.get_replica_set().lossy_term() > request.coordinator_term();
  return make_decision(may_have_expired || may_be_lost ? Decision::UNKNOWN : Decision::ABORTED);
}

}  // namespace

void Coordinator::start_tasks() {
  tasks_.spawn(run_resumption());
  tasks_.spawn(run_record_removals());
}

void Coordinator::stop_tasks() {
  tasks_.cancel_all();
  finished_ids_.clear();
}

Task<Result<Decision>> Coordinator::commit_transaction(messages::CommitTransactionRequest request) {
  CO_RETURN_IF_ERROR(context_.replica.check_primary());
  if (request.participants().empty())
    co_return make_error(ErrorCode::bad_value, "the commit has no participant");
  messages::ResolveTransactionRequest resolution;
  resolution.set_transaction_id(request.transaction_id());
  resolution.set_coordinator_term(request.participants(0).term());
  TransactionPointer transaction = context_.transactions.find_transaction(request.transaction_id());
  if (transaction && transaction->is_active() &&
      transaction->term == replication::Term{resolution.coordinator_term()}) {
    const Status authorization = check_users_version(context_, request.users_version());
    if (authorization.ok()) {
      context_.catalog.get_locks().begin_commit(*transaction);
      tasks_.spawn(run_commit(std::move(transaction), std::move(request)));
    } else if (request.accepts_stale_users()) {
      co_return authorization.error();
    }
  }
  co_return co_await resolve_transaction(std::move(resolution));
}

Task<Result<Decision>> Coordinator::resolve_transaction(
    messages::ResolveTransactionRequest request) {
  const MonotonicTime deadline = get_request_deadline(context_.runtime);
  WriteBatch write_batch(context_);
  CO_RETURN_IF_ERROR(write_batch.check_primary());
  const auto id = messages::TransactionId::parse(request.transaction_id());
  if (!id) co_return make_error(ErrorCode::bad_value, "transaction_id is malformed");
  std::string space_error;
  if (const auto transaction = context_.transactions.find_transaction(request.transaction_id())) {
    if (transaction->is_active()) context_.transactions.abort_transaction(transaction->id);
    while (!transaction->has_ended()) {
      if (co_await transaction->get_condition().wait(deadline)) continue;
      Error error = make_error(ErrorCode::timeout, "the commit did not end before the deadline");
      error.outcome_unknown = true;
      co_return error;
    }
    if (transaction->commit_time != HybridTime{}) {
      Decision decision = make_decision(Decision::COMMITTED, transaction->commit_time);
      decision.MergeFrom(transaction->decision);
      co_return decision;
    }
    space_error = transaction->decision.space_error();
  }
  while (true) {
    CO_RETURN_IF_ERROR(write_batch.check_primary());
    Result<Decision> decision = read_decision(write_batch, request, id->snapshot_time);
    if (write_batch.has_missing()) {
      CO_RETURN_IF_ERROR(co_await write_batch.load_missing());
      continue;
    }
    CO_RETURN_IF_ERROR(co_await write_batch.wait_for_commit(deadline));
    WAYBILL_PROBE(context_.runtime, "transaction_decision_read");
    if (decision.ok()) decision->set_space_error(std::move(space_error));
    co_return decision;
  }
}

Task<Status> Coordinator::prepare_participants(const messages::CommitTransactionRequest& request,
                                               Decision& decision) {
  const MonotonicTime deadline =
      context_.runtime.get_deadline_after(context_.options.transaction_prepare_timeout);
  std::vector<messages::PrepareTransactionRequest> prepares(request.participants_size() - 1);
  std::vector<Task<Result<messages::PrepareEvidence>>> calls;
  for (messages::PrepareTransactionRequest& prepare : prepares) {
    const messages::Participant& participant =
        request.participants(static_cast<int>(calls.size()) + 1);
    prepare.set_transaction_id(request.transaction_id());
    *prepare.mutable_coordinator() = request.participants(0);
    prepare.set_participant_term(participant.term());
    calls.push_back(peers_.get_client(participant.shard())
                        .call_primary(methods::prepare_transaction, prepare, deadline));
  }
  for (auto& reply : co_await when_all(context_.runtime, std::move(calls))) {
    CO_RETURN_IF_ERROR(reply);
    reply->set_shard_id(request.participants(decision.prepares_size() + 1).shard().id());
    *decision.add_prepares() = *std::move(reply);
  }
  co_return Status();
}

Task<> Coordinator::run_commit(TransactionPointer transaction,
                               messages::CommitTransactionRequest request) {
  const std::string& id = transaction->id;
  UnfinishedCommit record;
  record.mutable_participants()->Add(request.participants().begin() + 1,
                                     request.participants().end());
  WriteBatch write_batch(context_);
  Status status = write_batch.check_primary();
  // Each reply carries the hybrid time, so the commit's time follows every prepare's.
  if (status.ok() && !record.participants().empty())
    status = co_await prepare_participants(request, transaction->decision);
  const CommitRecordStager stage_records = [&](HybridTime time, std::uint32_t /*change_count*/) {
    write_batch.put(concatenate_key(decision_tag, id),
                    encode_time(time) + transaction->decision.SerializeAsString(),
                    MutationKind::put_uncached);
    record.set_commit_time(to_underlying(time));
    if (record.participants().empty()) return;
    write_batch.put(concatenate_key(unfinished_commit_tag, id), record.SerializeAsString(),
                    MutationKind::put_uncached);
  };
  if (status.ok()) {
    CommitMarker marker;
    marker.set_transaction_id(id);
    status = co_await append_commit_entry(context_, write_batch, std::move(marker),
                                          transaction->write_set.get_writes(), stage_records);
  }
  if (!status.ok()) {
    WAYBILL_LOG(context_.runtime, debug, "transaction_aborted", "{}", status.error().to_string());
    if (status.error().code == ErrorCode::out_of_disk_space)
      transaction->decision.set_space_error(status.error().message);
    context_.transactions.abort_transaction(id);
    for (const messages::Participant& participant : record.participants())
      tasks_.spawn(send_abort(id, participant));
    co_return;
  }
  // After a failure the role ends, and a successor finds the record if it was committed.
  status = co_await write_batch.wait_for_commit();
  if (status.ok() && !record.participants().empty()) co_await finish_commit(id, std::move(record));
}

Task<Status> Coordinator::send_decision(std::string id, messages::Participant participant,
                                        Decision decision) {
  messages::FinishTransactionRequest request;
  request.set_transaction_id(std::move(id));
  *request.mutable_decision() = std::move(decision);
  const MonotonicTime deadline =
      context_.runtime.get_deadline_after(context_.options.transaction_call_timeout);
  CO_RETURN_IF_ERROR(co_await peers_.get_client(participant.shard())
                         .call_primary_idempotent(methods::finish_transaction, request, deadline));
  co_return Status();
}

// A participant that misses it asks for the decision.
Task<> Coordinator::send_abort(std::string id, messages::Participant participant) {
  std::ignore = co_await send_decision(std::move(id), std::move(participant),
                                       make_decision(Decision::ABORTED));
}

Task<Status> Coordinator::finish_participant(std::string id, messages::Participant participant,
                                             HybridTime commit_time) {
  Backoff backoff(context_.options.retry_delay, context_.options.transaction_call_timeout);
  while (true) {
    const Status sent =
        co_await send_decision(id, participant, make_decision(Decision::COMMITTED, commit_time));
    if (sent.ok()) co_return Status();
    const ShardPeers::Presence presence = co_await peers_.look_up_shard(participant.shard());
    if (presence != ShardPeers::Presence::listed) co_return Status();
    co_await backoff.wait(context_.runtime);
  }
}

Task<> Coordinator::finish_commit(std::string id, UnfinishedCommit record) {
  std::vector<Task<Status>> calls;
  for (const messages::Participant& participant : record.participants())
    calls.push_back(finish_participant(id, participant, HybridTime{record.commit_time()}));
  co_await when_all(context_.runtime, std::move(calls));
  finished_ids_.push_back(std::move(id));
  commit_finished_.notify_all();
}

Task<> Coordinator::run_record_removals() {
  while (true) {
    while (finished_ids_.empty()) co_await commit_finished_.wait();
    if (finished_ids_.size() < context_.options.slice_documents)
      co_await sleep_for(context_.runtime, record_removal_delay);
    WriteBatch write_batch(context_);
    const WriteBatch::Step step = [&] {
      for (std::size_t count =
               std::min<std::size_t>(finished_ids_.size(), context_.options.slice_documents);
           count > 0; --count) {
        write_batch.remove(concatenate_key(unfinished_commit_tag, finished_ids_.front()));
        finished_ids_.pop_front();
      }
      return Status();
    };
    // A drop waits for these removals, so like it they need no capacity. Each follows a commit that
    // had some.
    const Status status = co_await write_batch.run_step(step, replication::Urgency::batched);
    if (!status.ok())
      co_await sleep_for(context_.runtime, context_.options.transaction_call_timeout);
  }
}

Task<Status> Coordinator::resume_commits() {
  storage::RangeReader reader(context_.store, storage::make_prefix_range(unfinished_commit_tag),
                              context_.options.slice_documents);
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(const std::vector<storage::KeyValue> entries, co_await reader.read_chunk());
    for (const auto& [key, value] : entries) {
      CO_ASSIGN_OR_RETURN(UnfinishedCommit record, parse_record<UnfinishedCommit>(value));
      WAYBILL_PROBE(context_.runtime, "transaction_commit_resumed");
      tasks_.spawn(finish_commit(key.substr(unfinished_commit_tag.size()), std::move(record)));
    }
  }
  co_return Status();
}

Task<> Coordinator::run_resumption() {
  while (true) {
    const Status status = co_await resume_commits();
    if (status.ok()) co_return;
    co_await sleep_for(context_.runtime, context_.options.transaction_call_timeout);
  }
}

}  // namespace waybill::shard
