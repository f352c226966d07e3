#include "shard/transaction/decision_space.h"

#include "shard/ownership/catalog.h"
#include "shard/state/storage_keys.h"
#include "shard/transaction/session_marks.h"

namespace waybill::shard {
namespace {

// Of an entry's marker, its record and the removal of its part.
constexpr std::size_t entry_overhead_bytes = 256;
// Of a change record's header and statement number.
constexpr std::size_t record_overhead_bytes = 16;

using SchemaWrites = std::vector<std::pair<std::shared_ptr<const Schema>, WriteSet::Write>>;

// A record has the collection's name, the document key and the changed paths, none of which the
// write set counts.
std::size_t sum_record_bytes(const SchemaWrites& writes, const PlanLimits& limits) {
  std::size_t byte_count = 0;
  for (const auto& [schema, write] : writes) {
    const Mutation mutation = plan_document_mutation(*schema, write.get_change(*schema), limits);
    byte_count += mutation.change_record.size() + record_overhead_bytes;
  }
  return byte_count;
}

}  // namespace

Task<Status> reserve_decision_space(TransactionContext& context, Transaction& transaction) {
  if (context.replica.check_free_space().ok()) co_return Status();
  CO_RETURN_IF_ERROR(context.transactions.check_decision_space());
  const WriteSet& write_set = transaction.write_set;
  SchemaWrites writes;
  for (const WriteSet::Write& write : write_set.get_writes()) {
    const Collection* collection =
        context.catalog.find_collection(split_key(document_tag, write.storage_key).incarnation);
    if (collection != nullptr && (write.old_document || write.new_document))
      writes.emplace_back(collection->schema, write);
  }
  // The factor covers the headers of the mutations, and the values of the index entries.
  const std::size_t byte_count =
      2 * write_set.get_byte_count() + entry_overhead_bytes +
      SessionMarks(transaction.id, write_set.get_writes()).get_byte_count();
  auto measure = [writes = std::move(writes), limits = PlanLimits(context.options)] {
    return sum_record_bytes(writes, limits);
  };
  const std::size_t record_bytes =
      co_await run_evaluation(context, write_set.get_memory_bytes(), std::move(measure));
  co_return context.transactions.reserve_decision_bytes(transaction, byte_count + record_bytes);
}

}  // namespace waybill::shard
