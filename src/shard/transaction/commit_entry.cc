#include "shard/transaction/commit_entry.h"

#include "shard/global_index/entry_writer.h"
#include "shard/state/change_record.h"
#include "shard/state/index_runs.h"
#include "shard/statistics/statistics.h"
#include "shard/transaction/session_marks.h"
#include "shard/transaction/transaction_keys.h"
#include "shard/write/document_writer.h"

namespace waybill::shard {
namespace {

// Of those that a commit reports to the EntryWriter in its one step. The sweeper finds the holders
// that the others have left.
constexpr std::size_t max_global_change_count = 32'768;

// What a commit's plan depends on. Background jobs share it.
struct CommitInput {
  std::vector<WriteSet::Write> writes;
  // Parallel to `writes`. Null omits the write.
  std::vector<std::shared_ptr<const Schema>> schemas;
};

struct CommitPlan {
  std::vector<Mutation> mutations;
  // By the index of their write.
  std::map<std::size_t, std::vector<GlobalKeyChange>> global_changes;
  std::size_t byte_count = 0;
  std::uint32_t change_record_count = 0;
  // Of `mutations`, if they exceed a log entry.
  std::vector<storage::Value> fragments;
};

std::string_view get_document_key(const Schema& schema, const WriteSet::Write& write) {
  return std::string_view(write.storage_key).substr(schema.document_prefix.size());
}

std::vector<std::shared_ptr<const Schema>> find_schemas(const Catalog& catalog,
                                                        std::span<const WriteSet::Write> writes) {
  std::vector<std::shared_ptr<const Schema>> schemas;
  schemas.reserve(writes.size());
  for (const WriteSet::Write& write : writes) {
    const Collection* collection =
        catalog.find_collection(split_key(document_tag, write.storage_key).incarnation);
    const bool is_owned = collection != nullptr &&
                          write.storage_key.starts_with(collection->schema->document_prefix) &&
                          collection->owned.contains(get_document_key(*collection->schema, write));
    schemas.push_back(is_owned ? collection->schema : nullptr);
  }
  return schemas;
}

Result<CommitPlan> plan_commit(const CommitInput& input, PlanLimits limits) {
  limits.is_on_loop = false;
  CommitPlan plan;
  std::size_t global_change_count = 0;
  const auto add_mutation = [&](Mutation mutation) {
    plan.byte_count += get_encoded_size(mutation);
    plan.change_record_count += mutation.change_record.empty() ? 0 : 1;
    plan.mutations.push_back(std::move(mutation));
  };
  for (std::size_t index = 0; index < input.writes.size(); ++index) {
    if (!input.schemas[index]) continue;
    const Schema& schema = *input.schemas[index];
    const WriteSet::Write& write = input.writes[index];
    if (write.event) {
      add_mutation({.kind = MutationKind::remove,
                    .key = std::string(event_key),
                    .change_record = *write.event});
    }
    if (!write.old_document && !write.new_document) continue;
    ChangePlan changed;
    RETURN_IF_ERROR(
        plan_change(schema, write.get_change(schema), {.is_checked = false}, limits, changed));
    global_change_count += changed.global_changes.size();
    if (!changed.global_changes.empty() && global_change_count <= max_global_change_count)
      plan.global_changes[index] = std::move(changed.global_changes);
    std::string& record = changed.mutations.back().change_record;
    if (write.event) {
      hide_from_streams(record);
    } else if (write.statement_number != 0) {
      add_statement_number(record, write.statement_number);
    }
    for (Mutation& mutation : changed.mutations) add_mutation(std::move(mutation));
  }
  if (plan.byte_count > limits.slice_bytes) {
    plan.fragments = encode_fragments(plan.mutations, limits.slice_bytes);
    merge_index_entries(plan.mutations);
  }
  return plan;
}

Size get_size(const storage::Value& document) {
  return document ? Size{static_cast<std::int64_t>(document->size()), 1} : Size();
}

void record_statistics(Statistics& statistics, const CommitInput& input) {
  for (std::size_t index = 0; index < input.writes.size(); ++index) {
    const std::shared_ptr<const Schema>& schema = input.schemas[index];
    const WriteSet::Write& write = input.writes[index];
    if (!schema || (!write.old_document && !write.new_document)) continue;
    const std::string_view key = get_document_key(*schema, write);
    statistics.record_operation(schema->incarnation, key);
    statistics.record_size_change(schema->incarnation, key,
                                  get_size(write.new_document) - get_size(write.old_document));
  }
}

}  // namespace

Task<Status> wait_for_decision_capacity(TransactionContext& context, WriteBatch& write_batch,
                                        std::size_t byte_count) {
  // Of the marker, the record and the removals of the parts.
  constexpr std::size_t overhead_bytes = 256;
  if (!write_batch.lacks_capacity()) {
    context.used_decision_bytes = 0;
    co_return Status();
  }
  const std::size_t total_bytes = context.used_decision_bytes + byte_count + overhead_bytes;
  if (total_bytes > reserved_decision_bytes) co_return co_await write_batch.wait_for_capacity();
  WAYBILL_PROBE(context.runtime, "transaction_finished_without_capacity");
  context.used_decision_bytes = total_bytes;
  set_work_class(context.runtime, WorkClass::point);
  co_return Status();
}

Task<Status> append_commit_entry(TransactionContext& context, WriteBatch& write_batch,
                                 CommitMarker marker, std::vector<WriteSet::Write> writes,
                                 const CommitRecordStager& stage_records) {
  std::size_t byte_count = 0;
  for (const WriteSet::Write& write : writes) {
    byte_count += write.storage_key.size() + get_document_bytes(write.old_document) +
                  get_document_bytes(write.new_document) + get_document_bytes(write.event);
  }
  SessionMarks marks(marker.transaction_id(), writes);
  const auto input = std::make_shared<CommitInput>(std::move(writes));
  for (bool is_appended = false; !is_appended;) {
    input->schemas = find_schemas(context.catalog, input->writes);
    auto make_plan = [input, limits = PlanLimits(context.options)] {
      return plan_commit(*input, limits);
    };
    CO_ASSIGN_OR_RETURN(CommitPlan plan,
                        co_await run_evaluation(context, byte_count, std::move(make_plan)));
    std::optional<LoggedFragments> fragments;
    if (!plan.fragments.empty()) {
      WAYBILL_PROBE(context.runtime, "transaction_committed_in_fragments");
      fragments.emplace(context, context.document_writer.get_fragment_registry());
      CO_RETURN_IF_ERROR(
          co_await fragments->commit_fragments(plan.mutations, std::move(plan.fragments)));
    }
    if (marker.coordinator_shard_id() != 0) {
      CO_RETURN_IF_ERROR(co_await wait_for_decision_capacity(
          context, write_batch, plan.byte_count + marks.get_byte_count()));
    } else if (write_batch.lacks_capacity()) {
      CO_RETURN_IF_ERROR(co_await write_batch.wait_for_capacity());
    }
    const WriteBatch::Step step = [&]() -> Status {
      if (find_schemas(context.catalog, input->writes) != input->schemas) return {};
      ASSIGN_OR_RETURN(const bool is_latest, marks.load_marks(write_batch));
      // A participant has checked them at its prepare, and can no longer refuse.
      if (!is_latest && marker.coordinator_shard_id() == 0) return make_superseded_error();
      if (marker.commit_time() == 0)
        marker.set_commit_time(to_underlying(context.replica.fix_next_entry_time()));
      write_batch.put(std::string(commit_marker_key), marker.SerializeAsString(),
                      MutationKind::put_uncached);
      stage_records(HybridTime{marker.commit_time()}, plan.change_record_count);
      marks.stage_marks(write_batch, input->writes, input->schemas);
      record_statistics(context.read_context.statistics, *input);
      for (const auto& [index, changes] : plan.global_changes) {
        const std::shared_ptr<const Schema>& schema = input->schemas[index];
        context.document_writer.get_entry_writer().record_write(
            schema, get_document_key(*schema, input->writes[index]), changes);
      }
      if (fragments) {
        fragments->stage_mutations(write_batch, plan.mutations);
      } else {
        for (Mutation& mutation : plan.mutations) write_batch.stage_mutation(std::move(mutation));
      }
      is_appended = true;
      return {};
    };
    CO_RETURN_IF_ERROR(co_await write_batch.run_step(step, replication::Urgency::batched));
  }
  co_return Status();
}

}  // namespace waybill::shard
