#include "shard/write/document_writer.h"

#include "document/builder.h"
#include "document/json.h"
#include "query/work_budget.h"
#include "runtime/executor.h"
#include "runtime/task_group.h"
#include "shard/global_index/entry_writer.h"
#include "shard/statistics/statistics.h"
#include "shard/write/unique_check.h"

namespace waybill::shard {
namespace {

using messages::StatementResult;

// What decides the effect of a write.
struct WriteInput {
  std::shared_ptr<const Schema> schema;
  // With a statement, new_document is null, and the key is empty if nothing matched.
  DocumentChange change;
  std::shared_ptr<CompiledStatement> statement;
  ChangeRules rules;
  // For the statement's $currentDate; no other write of this replica set has it.
  HybridTime timestamp{};
  std::int64_t date_ms = 0;
};

struct PreparedWrite {
  DocumentChange get_change(const WriteInput& input) const {
    if (!effect.upserted_key.empty()) return {effect.upserted_key, nullptr, effect.new_document};
    return {input.change.key,      input.change.old_document,        effect.new_document,
            effect.is_replacement, input.change.is_recently_written, &effect.application.offsets};
  }

  CompiledStatement::Effect effect;
  ChangePlan plan;
  // Why an upsert has no plan. As in MongoDB, a duplicate `_id` is reported first.
  Status plan_status;
  // Of plan.mutations, if they exceed a log entry.
  std::vector<storage::Value> fragments;
};

Size get_size(const storage::Value& document) {
  return document ? Size{static_cast<std::int64_t>(document->size()), 1} : Size();
}

std::size_t get_input_bytes(const WriteInput& input) {
  const storage::Value& document =
      input.change.old_document ? input.change.old_document : input.change.new_document;
  return (document ? document->size() : 0) +
         (input.statement ? input.statement->get_byte_count() : 0);
}

bool have_same_bytes(const storage::Value& left, const storage::Value& right) {
  return left == right || (left && right && *left == *right);
}

// `write` must be new. Returns false only if limits.is_on_loop.
Result<bool> prepare_write(const WriteInput& input, const PlanLimits& limits,
                           PreparedWrite& write) {
  if (input.statement) {
    write.effect.application.timestamp = to_underlying(input.timestamp);
    write.effect.application.date_ms = input.date_ms;
    RETURN_IF_ERROR(
        input.statement->evaluate(*input.schema, input.change.old_document, write.effect));
  } else {
    write.effect.new_document = input.change.new_document;
  }
  const DocumentChange change = write.get_change(input);
  if (input.statement && change.new_document == change.old_document) return true;
  Result<bool> is_planned = plan_change(*input.schema, change, input.rules, limits, write.plan);
  if (is_planned.ok() || write.effect.upserted_key.empty()) return is_planned;
  write.plan = {};
  write.plan_status = std::move(is_planned).error();
  return true;
}

// Returns false if the write has to be prepared in the background.
Result<bool> prepare_on_loop(LogContext& context, const WriteInput& input, PreparedWrite& write) {
  const PlanLimits limits(context.options);
  if (input.statement && (input.statement->get_byte_count() >= limits.large_document_bytes ||
                          input.statement->evaluates_slow_filter() ||
                          !limits.is_updated_on_loop(input.change.old_document) ||
                          context.runtime.should_force_slow_path())) {
    return false;
  }
  const query::WorkBudget budget(Scheduler::get_quantum());
  Result<bool> is_prepared = prepare_write(input, limits, write);
  if (!query::WorkBudget::is_exhausted()) return is_prepared;
  if (input.statement) input.statement->discard_compilation();
  return false;
}

Result<PreparedWrite> prepare_in_background(const WriteInput& input, PlanLimits limits) {
  limits.is_on_loop = false;
  PreparedWrite write;
  RETURN_IF_ERROR(prepare_write(input, limits, write));
  std::size_t payload_bytes = 0;
  for (const Mutation& mutation : write.plan.mutations) payload_bytes += get_encoded_size(mutation);
  if (payload_bytes > limits.slice_bytes) {
    write.fragments = encode_fragments(write.plan.mutations, limits.slice_bytes);
  }
  return write;
}

Error describe_duplicate_id(const Schema& schema, document::DocumentView document) {
  const query::IndexSpecification index = query::make_id_index();
  return make_duplicate_key_error(schema.name, index, std::array{document.get("_id")});
}

Status check_absent(WriteBatch& write_batch, const Schema& schema, std::string_view key,
                    const storage::Value& document) {
  ASSIGN_OR_RETURN(const storage::Value existing, write_batch.read(schema.make_lookup_key(key)));
  if (existing) return describe_duplicate_id(schema, document::DocumentView(*document));
  return {};
}

// Runs the checks of `write` that read the latest state.
Status accept_write(WriteBatch& write_batch, const Collection& collection, const WriteInput& input,
                    const PreparedWrite& write) {
  const Schema& schema = *input.schema;
  const DocumentChange change = write.get_change(input);
  CHECK(input.rules.put_kind != MutationKind::put || write.plan.mutations.empty() ||
            collection.owned.contains(change.key),
        "a client's write to {} reached the unowned key 0x{} at shard_version={}", schema.name,
        to_hex(change.key), collection.record.shard_version());
  LogContext& context = write_batch.get_context();
  if (LockTable& locks = context.catalog.get_locks();
      !locks.empty() && input.rules.put_kind == MutationKind::put) {
    RETURN_IF_ERROR(
        locks.check_mutations(write.plan.mutations, context.options.transaction_lock_delay));
  }
  if (!write.effect.upserted_key.empty()) {
    RETURN_IF_ERROR(check_absent(write_batch, schema, change.key, change.new_document));
    RETURN_IF_ERROR(Status(write.plan_status));
  }
  if (input.rules.put_kind == MutationKind::put) {
    RETURN_IF_ERROR(check_write_space(context, change.old_document, change.new_document));
  }
  RETURN_IF_ERROR(check_unique_keys(write_batch, schema, collection.owned, change, write.plan));
  log_validation_warning(write_batch.get_context().runtime, write.plan);
  return {};
}

// True if the write must first add its document to entries of global indexes.
bool lacks_claim(const DocumentWriter::State& state, const Collection& collection,
                 const WriteInput& input, const PreparedWrite& write) {
  return !write.plan.global_changes.empty() &&
         !state.entry_writer.is_claimed(collection, write.get_change(input).key,
                                        write.plan.global_changes);
}

void record_write(DocumentWriter::State& state, const WriteInput& input,
                  const PreparedWrite& write) {
  if (input.rules.put_kind != MutationKind::put || write.plan.mutations.empty()) return;
  const DocumentChange change = write.get_change(input);
  if (!write.plan.global_changes.empty())
    state.entry_writer.record_write(input.schema, change.key, write.plan.global_changes);
  state.statistics.record_size_change(
      input.schema->incarnation, change.key,
      get_size(change.new_document) - get_size(change.old_document));
}

Error make_memory_timeout_error() {
  return make_error(ErrorCode::overloaded,
                    "a write waited for the memory of earlier large writes until its deadline");
}

// Holds the lock of one document, and then the background work for one input.
class DeferredWrite final : public WriteBatch::Preparation {
 public:
  DeferredWrite(LogContext& context, DocumentWriter::State& state, const Schema& schema,
                std::string_view key)
      : context_(context), state_(state), key_(key) {
    if (!key.empty()) document_lock_.emplace(state.key_locks, schema.make_document_key(key));
  }

  const std::string& get_key() const { return key_; }

  bool has_attempt_for(const WriteInput& input) const {
    if (!attempt_) return false;
    const WriteInput& prepared = attempt_->input;
    return prepared.schema == input.schema && prepared.statement == input.statement &&
           have_same_bytes(prepared.change.old_document, input.change.old_document) &&
           have_same_bytes(prepared.change.new_document, input.change.new_document);
  }

  void begin_attempt(const Collection& collection, WriteInput input) {
    if (attempt_) WAYBILL_PROBE(context_.runtime, "shard_prepared_write_discarded");
    input.change.key = key_;
    attempt_.emplace(collection.owned, std::move(input));
  }

  // For a write that was evaluated on the loop, and lacks only its claim.
  void adopt_attempt(const Collection& collection, WriteInput input, PreparedWrite write) {
    input.change.key = key_;
    attempt_.emplace(IntervalSet(), std::move(input)).write = std::move(write);
    begin_claim(collection);
  }

  // Returns nullopt if the write needs another attempt.
  Result<std::optional<StatementResult>> stage_attempt(WriteBatch& write_batch,
                                                       const Collection& collection) {
    RETURN_IF_ERROR(Status(attempt_->status));
    PreparedWrite& write = attempt_->write;
    if (lacks_claim(state_, collection, attempt_->input, write)) {
      begin_claim(collection);
      return write_batch.request_preparation();
    }
    RETURN_IF_ERROR(accept_write(write_batch, collection, attempt_->input, write));
    ASSIGN_OR_RETURN(const bool is_current, attempt_->unique_check.check_latest_state());
    if (!is_current) return std::nullopt;
    record_write(state_, attempt_->input, write);
    if (attempt_->fragments) {
      attempt_->fragments->stage_mutations(write_batch, write.plan.mutations);
    } else {
      for (Mutation& mutation : write.plan.mutations)
        write_batch.stage_mutation(std::move(mutation));
    }
    if (!write.effect.result.document().empty())
      write_batch.get_result_charge() = std::move(effect_charge_);
    return std::move(write.effect.result);
  }

  Task<Status> run() override {
    return attempt_ && attempt_->claim ? complete_claim() : evaluate_write();
  }

 private:
  Task<Status> evaluate_write() {
    Runtime& runtime = context_.runtime;
    const MonotonicTime deadline = get_request_deadline(runtime);
    if (!attempt_) {
      co_return document_lock_ ? co_await document_lock_->wait_until_granted(deadline) : Status();
    }
    WAYBILL_PROBE(runtime, "shard_write_prepared_in_background");
    if (get_work_class(runtime) == WorkClass::point) set_work_class(runtime, WorkClass::bulk);
    // The lock's holder may be waiting for the charge of an earlier attempt.
    effect_charge_ = {};
    CO_RETURN_IF_ERROR(co_await acquire_size_lock(deadline));
    // Without a statement, the new document is in the request, which is charged.
    if (attempt_->input.statement) CO_RETURN_IF_ERROR(co_await charge_effect(deadline));
    Result<PreparedWrite> write = co_await run_in_background(
        runtime, ThreadPool::compute,
        [input = attempt_->input, key = key_, limits = PlanLimits(context_.options)]() mutable {
          input.change.key = key;
          return prepare_in_background(input, limits);
        });
    if (!write.ok()) {
      attempt_->status = std::move(write).error();
      co_return Status();
    }
    attempt_->write = *std::move(write);
    if (effect_charge_) effect_charge_.resize(attempt_->write.effect.get_memory_bytes());
    co_return co_await complete_attempt(*attempt_);
  }

  Task<Status> charge_effect(MonotonicTime deadline) {
    Runtime& runtime = context_.runtime;
    const std::size_t byte_count = estimate_effect_bytes(attempt_->input.statement.get(), 0);
    if (!size_lock_) {
      CO_ASSIGN_OR_RETURN(effect_charge_,
                          co_await acquire_effect_charge(runtime, byte_count, deadline));
      co_return Status();
    }
    // It waits with the lock, so large writes queue there, and not ahead of small ones.
    constexpr Duration caller_check_interval = 20ms;
    MemoryBudget& budget = get_memory_budget(runtime, MemoryUse::large_write_effects);
    const std::uint16_t caller_id = runtime.get_scheduler().get_context().caller_id;
    do {
      // A router that reads no replies must not stop the large writes of others.
      if (runtime.get_memory().is_caller_blocked(caller_id, byte_count)) {
        size_lock_.reset();
        if (!co_await run_with_deadline(runtime, make_task(budget.acquire(byte_count)), deadline))
          break;
        CO_RETURN_IF_ERROR(co_await acquire_size_lock(deadline));
      }
      std::optional<MemoryCharge> charge =
          co_await run_with_deadline(runtime, make_task(budget.acquire(byte_count)),
                                     runtime.get_deadline_after(caller_check_interval));
      if (charge) {
        effect_charge_ = *std::move(charge);
        co_return Status();
      }
    } while (runtime.get_monotonic_time() < deadline);
    co_return make_memory_timeout_error();
  }

  struct Attempt {
    Attempt(IntervalSet owned_keys, WriteInput write_input)
        : input(std::move(write_input)), owned(std::move(owned_keys)) {}

    WriteInput input;
    IntervalSet owned;
    // The write's own error, which is its outcome.
    Status status;
    PreparedWrite write;
    BackgroundUniqueCheck unique_check;
    std::optional<LoggedFragments> fragments;
    // Once it is set, the write has been evaluated.
    std::optional<EntryWriter::Claim> claim;
  };

  void begin_claim(const Collection& collection) {
    if (priority_time_ == HybridTime{}) priority_time_ = context_.runtime.generate_hybrid_time();
    const PreparedWrite& write = attempt_->write;
    attempt_->claim.emplace(state_.entry_writer, collection, write.get_change(attempt_->input).key,
                            write.plan.global_changes, priority_time_);
  }

  Task<Status> complete_claim() {
    // Other large writes need not wait for another shard.
    size_lock_.reset();
    Status status = co_await state_.entry_writer.complete_claim(
        *attempt_->claim, attempt_->write.effect.new_document);
    if (status.ok() || status.error().code != ErrorCode::duplicate_key) co_return status;
    attempt_->status = std::move(status);
    co_return Status();
  }

  // One large write at a time bounds their memory and their share of the log.
  Task<Status> acquire_size_lock(MonotonicTime deadline) {
    if (get_input_bytes(attempt_->input) <= context_.options.slice_bytes) co_return Status();
    // A client's write keeps its lock behind a fence, which a re-keying lifts only after its own.
    const bool is_copy = attempt_->input.rules.put_kind == MutationKind::put_uncached;
    if (!size_lock_) {
      size_lock_.emplace(state_.key_locks, concatenate_key(fragment_tag, is_copy ? "copy" : ""));
    }
    co_return co_await size_lock_->wait_until_granted(deadline);
  }

  Task<Status> complete_attempt(Attempt& attempt) {
    PreparedWrite& write = attempt.write;
    std::size_t unique_key_count = 0;
    for (const auto& unique : write.plan.unique_keys) unique_key_count += unique.keys.size();
    if (unique_key_count > context_.options.slice_documents) {
      // Every other unique index starts with the shard key, so its conflicts are in the document's
      // own range, and no move of another range invalidates the search. accept_write checks `_id`.
      std::vector<ChangePlan::UniqueKeys> searched_keys;
      for (ChangePlan::UniqueKeys& unique : std::exchange(write.plan.unique_keys, {})) {
        (unique.index->get_id() == id_index_id ? write.plan.unique_keys : searched_keys)
            .push_back(std::move(unique));
      }
      CO_RETURN_IF_ERROR(co_await attempt.unique_check.search_snapshot(
          context_, attempt.input.schema, std::move(attempt.owned), write.get_change(attempt.input),
          std::move(searched_keys)));
    }
    if (write.fragments.empty()) co_return Status();
    co_return co_await attempt.fragments.emplace(context_, state_.fragments)
        .commit_fragments(write.plan.mutations, std::move(write.fragments));
  }

  LogContext& context_;
  DocumentWriter::State& state_;
  std::string key_;
  std::optional<KeyLocks::Ticket> document_lock_;
  std::optional<KeyLocks::Ticket> size_lock_;
  MemoryCharge effect_charge_;
  HybridTime priority_time_{};
  std::optional<Attempt> attempt_;
};

Result<StatementResult> stage_prepared(DocumentWriter::State& state, WriteBatch& write_batch,
                                       const Collection& collection, const WriteInput& input,
                                       PreparedWrite& write) {
  RETURN_IF_ERROR(accept_write(write_batch, collection, input, write));
  record_write(state, input, write);
  for (Mutation& mutation : write.plan.mutations) write_batch.stage_mutation(std::move(mutation));
  return std::move(write.effect.result);
}

Result<StatementResult> stage_write(DocumentWriter::State& state, WriteBatch& write_batch,
                                    const Collection& collection, WriteInput&& input) {
  LogContext& context = write_batch.get_context();
  const std::string_view key = input.change.key;
  input.rules.cluster_version = context.replica.get_cluster_version();
  if (input.statement && input.statement->may_need_timestamp()) {
    input.timestamp = context.runtime.generate_hybrid_time();
    // The request's own time precedes its search and its waits, and so other writes' dates.
    if (context.runtime.get_agreed_clock().is_confirmed())
      input.date_ms = to_milliseconds(context.runtime.get_wall_time().time_since_epoch());
  }
  // This file creates every Preparation.
  auto* deferred = static_cast<DeferredWrite*>(write_batch.get_preparation());
  if (deferred != nullptr && deferred->get_key() != key) deferred = nullptr;

  if (deferred != nullptr && deferred->has_attempt_for(input)) {
    ASSIGN_OR_RETURN(std::optional<StatementResult> result,
                     deferred->stage_attempt(write_batch, collection));
    if (result) {
      write_batch.set_preparation(nullptr);
      return *std::move(result);
    }
  } else if (deferred != nullptr || state.key_locks.empty() ||
             !state.key_locks.is_locked(input.schema->make_document_key(key))) {
    PreparedWrite write;
    ASSIGN_OR_RETURN(const bool is_prepared, prepare_on_loop(context, input, write));
    if (is_prepared && !lacks_claim(state, collection, input, write))
      return stage_prepared(state, write_batch, collection, input, write);
    if (is_prepared) {
      if (deferred == nullptr) {
        // No other write has the document's lock, so this one gets it at once.
        write_batch.set_preparation(
            std::make_unique<DeferredWrite>(context, state, *input.schema, key));
        deferred = static_cast<DeferredWrite*>(write_batch.get_preparation());
      }
      deferred->adopt_attempt(collection, std::move(input), std::move(write));
      return write_batch.request_preparation();
    }
  }
  if (deferred != nullptr) {
    deferred->begin_attempt(collection, std::move(input));
  } else {
    // The step is repeated under the lock, so the attempt starts from the latest predecessor.
    write_batch.set_preparation(
        std::make_unique<DeferredWrite>(context, state, *input.schema, key));
  }
  return write_batch.request_preparation();
}

}  // namespace

// Any statement can build a large document, and findAndModify a second one.
std::size_t estimate_effect_bytes(const CompiledStatement* statement, std::size_t input_bytes) {
  const std::size_t document_count = statement == nullptr            ? 0
                                     : statement->returns_document() ? 2
                                                                     : 1;
  return std::max(2 * input_bytes, document_count * work_sizes::batch_bytes);
}

Task<Result<MemoryCharge>> acquire_effect_charge(Runtime& runtime, std::size_t byte_count,
                                                 MonotonicTime deadline) {
  MemoryBudget& budget = get_memory_budget(runtime, MemoryUse::write_effects);
  std::optional<MemoryCharge> charge =
      co_await run_with_deadline(runtime, make_task(budget.acquire(byte_count)), deadline);
  if (charge) co_return *std::move(charge);
  co_return make_memory_timeout_error();
}

Task<Status> compile_statement(LogContext& context, std::shared_ptr<CompiledStatement> statement) {
  if (statement->get_byte_count() < context.options.large_document_bytes) {
    const query::WorkBudget budget(Scheduler::get_quantum());
    Status status = statement->compile();
    if (!query::WorkBudget::is_exhausted()) co_return status;
    statement->discard_compilation();
  }
  co_return co_await run_in_background(context.runtime, ThreadPool::compute,
                                       [statement] { return statement->compile(); });
}

void release_statement(LogContext& context, std::shared_ptr<CompiledStatement>& statement) {
  if (statement && statement->get_byte_count() > context.options.slice_bytes)
    destroy_in_background(context.runtime, std::move(statement));
  statement.reset();
}

Result<StatementResult> DocumentWriter::stage_statement(
    WriteBatch& write_batch, const Collection& collection,
    std::shared_ptr<CompiledStatement> statement, std::string_view key, storage::Value document) {
  DocumentChange change{key, std::move(document)};
  // So each memtable's first version of a document is logged whole, which also bounds the patches
  // that a restore holds.
  change.is_recently_written =
      change.old_document && statement->get_statement().kind() == messages::STATEMENT_KIND_UPDATE &&
      write_batch.get_context().store.is_in_active_memtable(
          collection.schema->make_lookup_key(key));
  const bool is_validated = !statement->get_statement().bypasses_validation();
  return stage_write(
      state_, write_batch, collection,
      {collection.schema, std::move(change), std::move(statement), {.is_validated = is_validated}});
}

Status DocumentWriter::stage_insert(WriteBatch& write_batch, const Collection& collection,
                                    std::string_view key, storage::Value document,
                                    ChangeRules rules) {
  RETURN_IF_ERROR(check_absent(write_batch, *collection.schema, key, document));
  return stage_change(write_batch, collection, {key, nullptr, std::move(document)},
                      std::move(rules));
}

Status DocumentWriter::stage_document_write(WriteBatch& write_batch, const Collection& collection,
                                            DocumentChange change) {
  return stage_change(write_batch, collection, std::move(change), {});
}

Status DocumentWriter::stage_change(WriteBatch& write_batch, const Collection& collection,
                                    DocumentChange change, ChangeRules rules) {
  RETURN_IF_ERROR(stage_write(state_, write_batch, collection,
                              {collection.schema, std::move(change), nullptr, std::move(rules)}));
  return {};
}

Status check_write_space(const LogContext& context, const storage::Value& old_document,
                         const storage::Value& new_document) {
  if (!new_document) return {};
  const bool is_growing = !old_document || new_document->size() > old_document->size();
  return context.replica.check_free_space(is_growing ? storage::SpaceShortage::inserts
                                                     : storage::SpaceShortage::updates);
}

}  // namespace waybill::shard
