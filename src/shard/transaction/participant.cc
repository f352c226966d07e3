#include "shard/transaction/participant.h"

#include "messages/transaction_methods.h"
#include "shard/transaction/commit_entry.h"
#include "shard/transaction/decision_space.h"
#include "shard/transaction/session_marks.h"
#include "shard/transaction/transaction_keys.h"
#include "storage/store/range_reader.h"

namespace waybill::shard {
namespace {

using messages::Decision;
using State = Transaction::State;

constexpr Duration timeout_check_interval = 100ms;

// Returns the parts without the first one's own fields.
std::vector<PreparedPart> make_parts(const std::vector<std::string>& locked_keys,
                                     std::span<const WriteSet::Write> writes,
                                     std::size_t part_bytes) {
  std::vector<PreparedPart> parts(1);
  std::size_t byte_count = 0;
  const auto get_open_part = [&]() -> PreparedPart& {
    if (byte_count < part_bytes) return parts.back();
    byte_count = 0;
    return parts.emplace_back();
  };
  for (const std::string& key : locked_keys) {
    get_open_part().add_locked_keys(key);
    byte_count += key.size();
  }
  const std::string encoded = WriteSet::encode(writes);
  for (std::size_t offset = 0; offset < encoded.size();) {
    PreparedPart& part = get_open_part();
    part.set_write_set_bytes(encoded.substr(offset, part_bytes - byte_count));
    offset += part.write_set_bytes().size();
    byte_count += part.write_set_bytes().size();
  }
  return parts;
}

void stage_part_removals(WriteBatch& write_batch, const Transaction& transaction) {
  for (std::uint32_t number = 0; number < transaction.logged_part_count; ++number)
    write_batch.remove(make_prepared_key(transaction.id, number));
}

}  // namespace

Task<Result<messages::PrepareEvidence>> Participant::prepare_transaction(
    const messages::PrepareTransactionRequest& request) {
  CO_RETURN_IF_ERROR(context_.replica.check_primary());
  const TransactionPointer transaction =
      context_.transactions.find_transaction(request.transaction_id());
  if (!transaction || !transaction->is_active() ||
      transaction->term != replication::Term{request.participant_term()}) {
    co_return make_aborted_error(context_);
  }
  context_.catalog.get_locks().begin_commit(*transaction);
  Result<HybridTime> time = co_await log_parts(*transaction, request.coordinator());
  if (transaction->get_state() == State::committing)
    context_.transactions.abort_transaction(transaction->id);
  if (!time.ok()) co_return std::move(time).error();
  messages::PrepareEvidence evidence;
  evidence.set_set_id(context_.replica.get_replica_set().id());
  evidence.set_time(to_underlying(*time));
  co_return evidence;
}

Task<Result<HybridTime>> Participant::log_parts(Transaction& transaction,
                                                const messages::Participant& coordinator) {
  const Options& options = context_.options;
  WriteBatch write_batch(context_);
  CO_RETURN_IF_ERROR(write_batch.check_primary());
  CO_RETURN_IF_ERROR(co_await reserve_decision_space(context_, transaction));
  const std::vector<std::string_view> keys = transaction.list_locked_keys();
  auto encode = [keys = std::vector<std::string>(keys.begin(), keys.end()),
                 writes = transaction.write_set.get_writes(),
                 part_bytes = options.slice_bytes] { return make_parts(keys, writes, part_bytes); };
  std::vector<PreparedPart> parts =
      co_await run_evaluation(context_, transaction.write_set.get_byte_count(), std::move(encode));
  SessionMarks marks(transaction.id, transaction.write_set.get_writes());
  for (PreparedPart& part : parts) {
    if (write_batch.lacks_capacity()) CO_RETURN_IF_ERROR(co_await write_batch.wait_for_capacity());
    const WriteBatch::Step step = [&]() -> Status {
      if (transaction.has_ended() || transaction.is_finishing) return make_aborted_error(context_);
      if (transaction.logged_part_count == 0) {
        ASSIGN_OR_RETURN(const bool is_latest, marks.load_marks(write_batch));
        if (!is_latest) return make_superseded_error();
        // The log has capacity, so every earlier decision has found space.
        context_.used_decision_bytes = 0;
        const HybridTime time = context_.replica.fix_next_entry_time();
        *part.mutable_coordinator() = transaction.coordinator = coordinator;
        part.set_prepare_time(to_underlying(time));
        part.set_preceding_index(context_.replica.get_last_position().index);
        part.set_preceding_time(to_underlying(context_.replica.get_last_position().time));
        context_.catalog.get_locks().mark_prepared(transaction, time);
      }
      // While the parts are being logged, the coordinator has nothing to answer.
      transaction.due_time = context_.runtime.get_deadline_after(options.transaction_resolve_delay);
      write_batch.put(make_prepared_key(transaction.id, transaction.logged_part_count++),
                      part.SerializeAsString(), MutationKind::put_uncached);
      return {};
    };
    CO_RETURN_IF_ERROR(co_await write_batch.run_step(step, replication::Urgency::batched));
    CO_RETURN_IF_ERROR(co_await write_batch.wait_for_commit());
  }
  co_return write_batch.get_last_position().time;
}

Task<Status> Participant::finish_transaction(const messages::FinishTransactionRequest& request) {
  const MonotonicTime deadline = get_request_deadline(context_.runtime);
  CO_ASSIGN_OR_RETURN(const replication::Term term, context_.replica.check_primary());
  const Decision::Outcome outcome = request.decision().outcome();
  if ((outcome != Decision::COMMITTED && outcome != Decision::ABORTED) ||
      !messages::TransactionId::parse(request.transaction_id())) {
    co_return make_error(ErrorCode::bad_value, "the outcome or the transaction_id is malformed");
  }
  const TransactionPointer transaction =
      context_.transactions.find_transaction(request.transaction_id());
  Decision decision = request.decision();
  if (request.is_from_operator()) {
    if (!transaction || !transaction->is_decision_lost) {
      co_return make_error(ErrorCode::illegal_operation,
                           "{} has no such transaction in the state 'decisionLost'",
                           context_.replica.get_replica_set().name());
    }
    decision.set_commit_time(to_underlying(context_.runtime.generate_hybrid_time()));
    WAYBILL_LOG(context_.runtime, warning, "transaction_resolved", "transaction_id={} outcome={}",
                to_hex(transaction->id), outcome == Decision::COMMITTED ? "commit" : "abort");
  }
  if (!transaction || transaction->get_state() != State::prepared) {
    // A former primary may lack the prepare.
    if (outcome == Decision::COMMITTED)
      co_return co_await context_.replica.wait_for_barrier(term, deadline);
    // A prepare that has just begun ends by asking for the decision.
    if (!transaction || transaction->is_active())
      context_.transactions.abort_transaction(request.transaction_id());
    co_return Status();
  }
  begin_finish(transaction, decision);
  while (transaction->is_finishing && !transaction->has_ended()) {
    if (!co_await transaction->get_condition().wait(deadline)) break;
  }
  // A step-down also ends a transaction whose prepare is pending.
  if (transaction->has_ended() &&
      (outcome == Decision::ABORTED || transaction->commit_time != HybridTime{})) {
    co_return Status();
  }
  co_return make_error(ErrorCode::timeout, "the decision has not been committed");
}

void Participant::begin_finish(const TransactionPointer& transaction, const Decision& decision) {
  if (transaction->has_ended() || std::exchange(transaction->is_finishing, true)) return;
  tasks_.spawn(run_finish(transaction, decision));
}

Task<> Participant::run_finish(TransactionPointer transaction, Decision decision) {
  const Status status = co_await log_decision(*transaction, decision);
  if (status.ok()) co_return;
  WAYBILL_LOG(context_.runtime, warning, "transaction_not_finished", "{}",
              status.error().to_string());
  transaction->is_finishing = false;
  transaction->get_condition().notify_all();
}

// Succeeds once the entry has been appended.
Task<Status> Participant::log_decision(Transaction& transaction, const Decision& decision) {
  WriteBatch write_batch(context_);
  CO_RETURN_IF_ERROR(write_batch.check_primary());
  if (decision.outcome() == Decision::ABORTED) {
    CO_RETURN_IF_ERROR(co_await wait_for_decision_capacity(context_, write_batch, 0));
    const WriteBatch::Step step = [&] {
      stage_part_removals(write_batch, transaction);
      return Status();
    };
    co_return co_await write_batch.run_step(step);
  }
  std::vector<WriteSet::Write> writes = transaction.write_set.get_writes();
  if (transaction.term == replication::Term{}) {
    CO_ASSIGN_OR_RETURN(writes, co_await load_writes(transaction));
  }
  context_.runtime.get_hybrid_clock().observe_time(HybridTime{decision.commit_time()});
  CommitMarker marker;
  marker.set_transaction_id(transaction.id);
  marker.set_commit_time(decision.commit_time());
  marker.set_coordinator_shard_id(transaction.coordinator.shard().id());
  const CommitRecordStager stage_records = [&](HybridTime time, std::uint32_t change_count) {
    stage_part_removals(write_batch, transaction);
    LateCommit record;
    record.set_log_index(context_.replica.get_last_position().index + 1);
    record.set_change_count(change_count);
    write_batch.put(make_late_commit_key(time, transaction.id), record.SerializeAsString(),
                    MutationKind::put_uncached);
  };
  co_return co_await append_commit_entry(context_, write_batch, std::move(marker),
                                         std::move(writes), stage_records);
}

Task<Result<std::vector<WriteSet::Write>>> Participant::load_writes(
    const Transaction& transaction) {
  WAYBILL_PROBE(context_.runtime, "transaction_committed_by_successor");
  storage::RangeReader reader(context_.store,
                              storage::make_prefix_range(make_prepared_prefix(transaction.id)),
                              context_.options.slice_documents);
  std::string bytes;
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(const std::vector<storage::KeyValue> entries, co_await reader.read_chunk());
    for (const storage::KeyValue& entry : entries) {
      CO_ASSIGN_OR_RETURN(const auto part, parse_record<PreparedPart>(entry.value));
      bytes.append(part.write_set_bytes());
    }
  }
  const std::size_t byte_count = bytes.size();
  auto decode = [bytes = std::move(bytes)] { return WriteSet::decode(bytes); };
  CO_ASSIGN_OR_RETURN(std::vector<WriteSet::Write> writes,
                      co_await run_evaluation(context_, byte_count, std::move(decode)));
  for (WriteSet::Write& write : writes) {
    if (write.is_event_only) continue;
    CO_ASSIGN_OR_RETURN(write.old_document, co_await context_.store.get(write.storage_key));
    co_await yield_if_needed(context_.runtime);
  }
  co_return writes;
}

Task<Result<Decision>> Participant::request_decision(const Transaction& transaction) {
  const messages::ShardRecord& coordinator = transaction.coordinator.shard();
  messages::ResolveTransactionRequest request;
  request.set_transaction_id(transaction.id);
  request.set_coordinator_term(transaction.coordinator.term());
  request.set_is_from_participant(true);
  const MonotonicTime deadline =
      context_.runtime.get_deadline_after(context_.options.transaction_call_timeout);
  Result<Decision> decision =
      co_await peers_.get_client(coordinator)
          .call_primary_idempotent(messages::transaction_methods::resolve_transaction, request,
                                   deadline);
  if (decision.ok()) co_return decision;
  const ShardPeers::Presence presence = co_await peers_.look_up_shard(coordinator);
  if (presence == ShardPeers::Presence::listed) co_return decision;
  // A removed shard had no unfinished commit; see drain_before_departure.
  Decision presumed;
  if (presence == ShardPeers::Presence::removed) presumed.set_outcome(Decision::ABORTED);
  co_return presumed;
}

Task<> Participant::run_resolution(TransactionPointer transaction) {
  WAYBILL_PROBE(context_.runtime, "transaction_resolved_by_participant");
  const Result<Decision> decision = co_await request_decision(*transaction);
  Duration delay = context_.options.transaction_resolve_delay;
  if (decision.ok() && decision->outcome() != Decision::UNKNOWN) {
    begin_finish(transaction, *decision);
  } else if (decision.ok()) {
    WAYBILL_LOG(context_.runtime, error, "transaction_decision_lost",
                "transaction_id={} coordinator={}", to_hex(transaction->id),
                transaction->coordinator.shard().name());
    context_.transactions.mark_decision_lost(*transaction);
    delay = 1min;
  }
  transaction->due_time = context_.runtime.get_deadline_after(delay);
  transaction->is_resolving = false;
}

Task<> Participant::run_timeouts() {
  TransactionTable& table = context_.transactions;
  const TransactionTable::Transactions& transactions = table.get_transactions();
  // The decision for what an earlier primary has prepared may have gone to that member.
  for (const auto& [id, transaction] : transactions) {
    if (transaction->term == replication::Term{}) transaction->due_time = MonotonicTime::min();
  }
  while (true) {
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    for (auto next = transactions.begin(); next != transactions.end();) {
      const TransactionPointer transaction = (next++)->second;
      // Another request may have taken its locks.
      if (transaction->has_ended() && !transaction->write_set.empty())
        table.abort_transaction(transaction->id);
      if (transaction->due_time > now) continue;
      if (transaction->is_active()) {
        WAYBILL_PROBE(context_.runtime, "transaction_lifetime_exceeded");
        table.abort_transaction(transaction->id);
      } else if (transaction->has_ended()) {
        table.remove_transaction(*transaction);
      } else if (transaction->get_state() == State::prepared && !transaction->is_finishing &&
                 !std::exchange(transaction->is_resolving, true)) {
        tasks_.spawn(run_resolution(transaction));
      }
    }
    if (transactions.empty()) co_await table.get_condition().wait();
    co_await sleep_for(context_.runtime, timeout_check_interval);
  }
}

}  // namespace waybill::shard
