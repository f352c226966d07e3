#include <limits>
#include <ranges>

#include "messages/query_context.h"
#include "messages/transaction_methods.h"
#include "messages/write_error.h"
#include "shard/global_index/entry_writer.h"
#include "shard/index/index_entry.h"
#include "shard/state/change_record.h"
#include "shard/state/index_runs.h"
#include "shard/state/write_batch.h"
#include "shard/transaction/snapshot_reader.h"
#include "shard/transaction/statements.h"
#include "shard/write/change_plan.h"
#include "shard/write/compiled_statement.h"
#include "shard/write/document_writer.h"

namespace waybill::shard {
namespace {

using document::DocumentView;
using messages::Statement;
using messages::StatementResult;

// Entries read under one unique key: its holder, and those of ranges in transit.
constexpr std::size_t max_unique_entries = 16;

// The effect of one statement on one document.
struct PlannedWrite {
  bool is_change() const { return old_document != effect.new_document; }

  // The plan points into it.
  std::shared_ptr<const Schema> schema;
  std::string key;
  storage::Value old_document;
  CompiledStatement::Effect effect;
  // Has only index entries.
  ChangePlan plan;
  // The same changes, if they are many.
  std::vector<Mutation> index_runs;
};

// The input of plan_write, for any thread.
struct WriteInput {
  std::shared_ptr<const Schema> schema;
  std::string key;
  storage::Value document;
  // Exactly one of these is set.
  std::shared_ptr<CompiledStatement> statement;
  storage::Value inserted_document;
  HybridTime timestamp{};
  std::int64_t date_ms = 0;
  bool is_validated = true;
  ClusterVersion cluster_version{};
};

Result<PlannedWrite> plan_write(const WriteInput& input, PlanLimits limits) {
  PlannedWrite write{input.schema, input.key, input.document};
  if (input.statement) {
    write.effect.application.timestamp = to_underlying(input.timestamp);
    write.effect.application.date_ms = input.date_ms;
    Status status = input.statement->evaluate(*input.schema, input.document, write.effect);
    if (query::WorkBudget::is_exhausted()) input.statement->discard_compilation();
    RETURN_IF_ERROR(std::move(status));
  } else {
    write.effect.new_document = input.inserted_document;
    write.effect.result.set_count(1);
  }
  if (!write.effect.upserted_key.empty()) {
    write.key = write.effect.upserted_key;
    write.old_document = nullptr;
  }
  if (!write.is_change()) return write;
  limits.is_on_loop = false;
  limits.slice_documents = std::numeric_limits<std::size_t>::max();
  RETURN_IF_ERROR(plan_change(*input.schema,
                              {write.key, write.old_document, write.effect.new_document},
                              {.put_kind = std::nullopt,
                               .is_validated = input.is_validated,
                               .is_in_transaction = true,
                               .cluster_version = input.cluster_version},
                              limits, write.plan));
  write.index_runs = make_index_runs(write.plan.mutations);
  return write;
}

// Returns the Write::event of each of `writes`.
std::vector<storage::Value> encode_events(const Schema& schema,
                                          std::span<const WriteSet::Write> writes,
                                          const PlanLimits& limits) {
  std::vector<storage::Value> events;
  for (const WriteSet::Write& write : writes) {
    events.push_back(storage::make_value(encode_event_record(
        plan_document_mutation(schema, write.get_change(schema), limits), write.statement_number)));
  }
  return events;
}

Error make_conflict_error(const Schema& schema) {
  return make_error(ErrorCode::write_conflict,
                    "another operation has written the same document or unique key of {} since the "
                    "transaction began; retry the transaction",
                    schema.name);
}

// True if the session has abandoned `earlier` for `later`.
bool is_superseded(const Transaction& earlier, const Transaction& later) {
  const auto earlier_id = messages::TransactionId::parse(earlier.id);
  const auto later_id = messages::TransactionId::parse(later.id);
  return earlier_id->session == later_id->session &&
         std::tie(earlier_id->number, earlier_id->snapshot_time) <
             std::tie(later_id->number, later_id->snapshot_time);
}

class StatementWriter {
 public:
  StatementWriter(TransactionContext& context, messages::TransactionWriteRequest& request)
      : context_(context),
        request_(request),
        write_(std::make_shared<messages::WriteRequest>(std::move(*request.mutable_write()))),
        query_context_(messages::make_query_context(context.runtime, write_->let_variables())),
        reader_(context, request.context(), write_->header()) {}

  Task<Result<messages::TransactionWriteReply>> execute();

 private:
  Transaction& get_transaction() const { return *reader_.get_transaction(); }
  bool has_unique_global_index() const {
    const Collection* const collection =
        context_.catalog.find_latest_collection(IncarnationId{write_->header().incarnation()});
    return collection != nullptr &&
           std::ranges::any_of(collection->schema->global_indexes, &GlobalIndex::is_unique);
  }
  WriteInput make_input(int index);
  Task<Result<StatementResult>> execute_statement(int index);
  Task<Status> apply_write(PlannedWrite& write, int index);
  bool logs_events() const {
    return context_.replica.get_cluster_version() >= ClusterVersion::release_0_4;
  }
  std::uint32_t get_statement_number(int index) const;
  // If the transaction has written the document before, sets write.event, and returns the
  // `first_event` of WriteSet::add_write.
  Task<storage::Value> describe_rewrite(std::shared_ptr<const Schema> schema,
                                        WriteSet::Write& write);
  Task<Status> lock_document(const PlannedWrite& write);
  Task<Status> lock_unique_keys(const PlannedWrite& write);
  // Returns false if it has waited instead.
  Task<Result<bool>> try_lock(const Schema& schema, std::string_view key);
  Status check_unique_key(WriteBatch& write_batch, const PlannedWrite& write, const Index& index,
                          std::string_view index_key) const;
  bool is_changed_by_others(std::string_view storage_key) const {
    return context_.history.is_changed_after(reader_.get_time(), storage_key) ||
           context_.overlay.find_value(storage_key).has_value();
  }

  TransactionContext& context_;
  const messages::TransactionWriteRequest& request_;
  // Shared with background jobs.
  std::shared_ptr<messages::WriteRequest> write_;
  query::QueryContext query_context_;
  SnapshotReader reader_;
  std::shared_ptr<CompiledStatement> compiled_;
  // Of the last statement, whose result may be a large document.
  MemoryCharge effect_charge_;
};

Task<Result<messages::TransactionWriteReply>> StatementWriter::execute() {
  if (request_.context().transaction_id().empty() || write_->statements().empty())
    co_return make_error(ErrorCode::bad_value, "the request has no transaction or no statement");
  messages::TransactionWriteReply reply;
  reply.set_needs_order(request_.is_concurrent() && has_unique_global_index());
  if (reply.needs_order()) co_return reply;
  CO_RETURN_IF_ERROR(co_await reader_.open());
  const auto& used = request_.context().used_write_set_versions();
  get_transaction().write_set.retain_versions({used.data(), used.data() + used.size()});
  const int count =
      request_.matched_keys().empty() ? write_->statements_size() : request_.matched_keys_size();
  for (int index = 0; index < count; ++index) {
    Result<StatementResult> result = co_await execute_statement(index);
    if (result.ok()) {
      *reply.add_results() = *std::move(result);
      if (context_.runtime.get_monotonic_time() >= reader_.get_deadline()) break;
      co_await yield_if_needed(context_.runtime);
      continue;
    }
    // A retry needs only a later snapshot, and no other shard.
    if (result.error().detail == messages::uncertain_detail)
      result.error() = make_error(ErrorCode::write_conflict, "{}", result.error().message);
    const ErrorCode code = result.error().code;
    // A refused statement has changed nothing, although it may have taken locks.
    if (is_internal_code(code) && index > 0) break;
    if (is_internal_code(code)) co_return std::move(result).error();
    if (get_transaction().is_active())
      context_.transactions.abort_transaction(get_transaction().id);
    if (messages::fails_whole_command(code)) co_return std::move(result).error();
    *reply.add_results() = messages::make_failed_result(std::move(result).error());
    co_return reply;
  }
  // An abort has emptied the write set, which must not pass for one without writes.
  if (!get_transaction().is_active()) co_return make_aborted_error(context_);
  if (!get_transaction().write_set.empty())
    reply.set_participant_term(to_underlying(get_transaction().term));
  co_return reply;
}

WriteInput StatementWriter::make_input(int index) {
  const bool is_matched = !request_.matched_keys().empty();
  Statement& statement = *write_->mutable_statements(is_matched ? 0 : index);
  WriteInput input{.key = is_matched ? request_.matched_keys(index) : statement.key(),
                   .is_validated = !statement.bypasses_validation()};
  if (statement.kind() == messages::STATEMENT_KIND_INSERT) {
    input.inserted_document = storage::make_value(std::move(*statement.mutable_document()));
    return input;
  }
  if (!compiled_ || !is_matched) {
    using Input = CompiledStatement::Input;
    compiled_ = std::make_shared<CompiledStatement>(
        std::shared_ptr<const Statement>(write_, &statement), query_context_,
        context_.runtime.generate_random(), is_matched ? Input::match : Input::candidate);
  }
  input.statement = compiled_;
  if (compiled_->may_need_timestamp()) {
    Runtime& runtime = context_.runtime;
    input.timestamp = runtime.generate_hybrid_time();
    if (runtime.get_agreed_clock().is_confirmed())
      input.date_ms = to_milliseconds(runtime.get_wall_time().time_since_epoch());
  }
  return input;
}

Task<Result<StatementResult>> StatementWriter::execute_statement(int index) {
  effect_charge_ = {};
  WriteInput input = make_input(index);
  if (input.statement && !input.key.empty()) {
    CO_ASSIGN_OR_RETURN(input.document, co_await reader_.read_document(input.key, true));
  } else {
    // The evaluation needs the schema that the router expects.
    const KeyAccess no_keys{.is_write = true};
    CO_RETURN_IF_ERROR(co_await reader_.admit_access(no_keys));
  }
  input.cluster_version = context_.replica.get_cluster_version();
  input.schema =
      context_.catalog.find_collection(IncarnationId{write_->header().incarnation()})->schema;
  const std::size_t byte_count = get_document_bytes(input.document) +
                                 get_document_bytes(input.inserted_document) +
                                 (input.statement ? input.statement->get_byte_count() : 0);
  const std::size_t effect_bytes = estimate_effect_bytes(input.statement.get(), byte_count);
  auto plan = [input = std::move(input), limits = PlanLimits(context_.options)] {
    return plan_write(input, limits);
  };
  std::optional<Result<PlannedWrite>> planned = try_evaluate_on_loop(context_, byte_count, plan);
  if (!planned) {
    CO_ASSIGN_OR_RETURN(
        effect_charge_,
        co_await acquire_effect_charge(context_.runtime, effect_bytes, reader_.get_deadline()));
    planned = co_await run_in_background(context_.runtime, ThreadPool::compute, std::move(plan));
  }
  CO_ASSIGN_OR_RETURN(PlannedWrite write, *std::move(planned));
  if (effect_charge_) effect_charge_.resize(write.effect.get_memory_bytes());
  if (write.is_change()) CO_RETURN_IF_ERROR(co_await apply_write(write, index));
  co_return std::move(write.effect.result);
}

std::uint32_t StatementWriter::get_statement_number(int index) const {
  if (!logs_events() || request_.first_statement_number() == 0) return 0;
  return request_.first_statement_number() +
         write_->statements(request_.matched_keys().empty() ? index : 0).index();
}

Task<storage::Value> StatementWriter::describe_rewrite(std::shared_ptr<const Schema> schema,
                                                       WriteSet::Write& write) {
  const WriteSet::Write* const earlier = get_transaction().write_set.find_write(write.storage_key);
  if (earlier == nullptr || !logs_events()) co_return nullptr;
  std::vector<WriteSet::Write> writes{write};
  // Before the upgrade was finalized, an insert and a delete may have left no change.
  if (!earlier->event && (earlier->old_document || earlier->new_document))
    writes.push_back(*earlier);
  std::size_t byte_count = 0;
  for (const WriteSet::Write& each : writes)
    byte_count += get_document_bytes(each.old_document) + get_document_bytes(each.new_document);
  auto encode = [schema, writes = std::move(writes), limits = PlanLimits(context_.options)] {
    return encode_events(*schema, writes, limits);
  };
  std::vector<storage::Value> events =
      co_await run_evaluation(context_, byte_count, std::move(encode));
  write.event = events.front();
  co_return events.size() > 1 ? events.back() : nullptr;
}

Task<Status> StatementWriter::apply_write(PlannedWrite& write, int index) {
  const Schema& schema = *write.schema;
  const storage::Value& new_document = write.effect.new_document;
  if (!write.old_document) {
    CO_ASSIGN_OR_RETURN(const storage::Value existing,
                        co_await reader_.read_document(write.key, true));
    if (existing) {
      co_return make_duplicate_key_error(schema.name, query::make_id_index(),
                                         std::array{DocumentView(*new_document).get("_id")});
    }
  }
  CO_RETURN_IF_ERROR(check_write_space(context_, write.old_document, new_document));
  WriteSet::Write change{schema.make_document_key(write.key),
                         write.old_document,
                         new_document,
                         write.effect.is_replacement,
                         std::move(write.effect.application.offsets),
                         get_statement_number(index)};
  storage::Value first_event = co_await describe_rewrite(write.schema, change);
  CO_RETURN_IF_ERROR(co_await lock_document(write));
  CO_RETURN_IF_ERROR(co_await lock_unique_keys(write));
  CO_RETURN_IF_ERROR(reader_.check_current());
  log_validation_warning(context_.runtime, write.plan);
  std::span<const Mutation> index_entries = write.index_runs;
  if (index_entries.empty()) index_entries = write.plan.mutations;
  CO_RETURN_IF_ERROR(context_.transactions.add_write(get_transaction(), std::move(change),
                                                     std::move(first_event), index_entries));
  if (write.plan.global_changes.empty()) co_return Status();
  co_return co_await context_.document_writer.get_entry_writer().add_transaction_holders(
      write.schema, write.key, new_document, write.plan.global_changes, request_);
}

Task<Result<bool>> StatementWriter::try_lock(const Schema& schema, std::string_view key) {
  CO_RETURN_IF_ERROR(reader_.check_current());
  LockTable& locks = context_.catalog.get_locks();
  // Every holder is a Transaction.
  auto* const holder = static_cast<Transaction*>(locks.find_holder(key));
  if (holder != nullptr && holder != &get_transaction()) {
    // Its commit may precede the snapshot. It waits for no lock, so this is no deadlock.
    if (holder->get_state() == Transaction::State::prepared &&
        holder->get_prepare_time() <= reader_.get_time()) {
      if (!co_await holder->get_condition().wait(reader_.get_deadline()))
        co_return make_locked_error();
      co_return false;
    }
    if (!holder->is_active() || !is_superseded(*holder, get_transaction()))
      co_return make_conflict_error(schema);
    context_.transactions.abort_transaction(holder->id);
  }
  locks.add_lock(get_transaction(), key);
  co_return true;
}

// From its success on, no catalog change affects the document without aborting the transaction.
Task<Status> StatementWriter::lock_document(const PlannedWrite& write) {
  LockTable& locks = context_.catalog.get_locks();
  const std::string storage_key = write.schema->make_document_key(write.key);
  KeyAccess access{.is_write = true};
  access.keys.push_back(write.key);
  while (true) {
    CO_RETURN_IF_ERROR(co_await reader_.admit_access(access));
    if (locks.is_behind_barrier(storage_key)) {
      if (!co_await locks.wait_for_barrier_removal(reader_.get_deadline()))
        co_return make_locked_error();
      continue;
    }
    if (is_changed_by_others(storage_key)) co_return make_conflict_error(*write.schema);
    CO_ASSIGN_OR_RETURN(const bool is_locked, co_await try_lock(*write.schema, storage_key));
    if (is_locked) co_return Status();
  }
}

// A removed key is locked too, or a later insert of it would find a duplicate after the commit.
Task<Status> StatementWriter::lock_unique_keys(const PlannedWrite& write) {
  const Schema& schema = *write.schema;
  for (const Index& index : schema.indexes.get_indexes()) {
    if (!index.is_unique()) continue;
    const std::string prefix = schema.make_index_prefix(index.get_id());
    for (std::string_view entry : write.plan.mutations | std::views::transform(&Mutation::key)) {
      if (!entry.starts_with(prefix)) continue;
      entry.remove_suffix(write.key.size());
      for (bool is_locked = false; !is_locked;) {
        CO_ASSIGN_OR_RETURN(is_locked, co_await try_lock(schema, entry));
      }
      co_await yield_if_needed(context_.runtime);
    }
  }
  WriteBatch write_batch(context_);
  for (const ChangePlan::UniqueKeys& unique : write.plan.unique_keys) {
    for (const std::string& index_key : unique.keys) {
      Status status = check_unique_key(write_batch, write, *unique.index, index_key);
      while (write_batch.has_missing()) {
        CO_RETURN_IF_ERROR(co_await write_batch.load_missing());
        status = check_unique_key(write_batch, write, *unique.index, index_key);
      }
      CO_RETURN_IF_ERROR(status);
      write_batch.release_loaded();
      co_await yield_if_needed(context_.runtime);
    }
  }
  co_return Status();
}

Status StatementWriter::check_unique_key(WriteBatch& write_batch, const PlannedWrite& write,
                                         const Index& index, std::string_view index_key) const {
  RETURN_IF_ERROR(write_batch.check_primary());
  RETURN_IF_ERROR(reader_.check_current());
  const Schema& schema = *write.schema;
  const std::string prefix = schema.make_index_prefix(index.get_id());
  const storage::KeyRange range =
      make_interval_range(prefix, document::make_prefix_interval(index_key));
  ASSIGN_OR_RETURN(const WriteBatch::RangeContent latest,
                   write_batch.read_range(range, max_unique_entries));
  // The snapshot would otherwise have two documents with the key.
  const auto is_removal = [](const auto& change) { return change.second == nullptr; };
  if (context_.history.may_be_released_after(reader_.get_time(), range.begin) ||
      std::ranges::any_of(context_.overlay.find_changes(range), is_removal)) {
    return make_conflict_error(schema);
  }
  const storage::Memtable::Source visit_latest = [&](const storage::KeyRange& part,
                                                     const storage::Visitor& visitor) {
    for (const auto& [key, value] : latest.entries) {
      if (part.contains(key) && !visitor(key, *value)) break;
    }
    return Status();
  };
  const IntervalSet& owned = context_.catalog.find_latest_collection(schema.incarnation)->owned;
  Status status;
  const storage::Visitor check_entry = [&](std::string_view key, std::string_view value) {
    const std::string_view owner = parse_index_entry(key.substr(prefix.size()), value).document_key;
    if (owner == write.key || !owned.contains(owner)) return true;
    status = is_changed_by_others(schema.make_document_key(owner))
                 ? make_conflict_error(schema)
                 : index.describe_duplicate(schema.name, index_key,
                                            DocumentView(*write.effect.new_document));
    return false;
  };
  RETURN_IF_ERROR(get_transaction().write_set.get_changes().visit_merged(
      range, storage::Direction::ascending, visit_latest, check_entry));
  return status;
}

}  // namespace

Task<Result<messages::TransactionWriteReply>> write_transaction_documents(
    TransactionContext& context, messages::TransactionWriteRequest& request) {
  StatementWriter writer(context, request);
  co_return co_await writer.execute();
}

}  // namespace waybill::shard
