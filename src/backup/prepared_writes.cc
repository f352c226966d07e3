#include "backup/prepared_writes.h"

#include <algorithm>

#include "shard/conversions.h"
#include "shard/transaction/transaction_keys.h"
#include "shard/transaction/transaction_records.pb.h"
#include "shard/transaction/write_set.h"

namespace waybill::backup {
namespace {

struct PreparedTransaction {
  ShardId coordinator{};
  std::string write_set_bytes;
};

// By identifier.
Task<Result<std::map<std::string, PreparedTransaction>>> read_prepared(
    const PreparedWrites::Scanner& scan, ShardId shard) {
  std::map<std::string, PreparedTransaction> transactions;
  for (storage::KeyRange range = storage::make_prefix_range(shard::prepared_tag);;) {
    CO_ASSIGN_OR_RETURN(storage::ScanResult result, co_await scan(shard, range));
    for (const auto& [key, value] : result.entries) {
      CO_ASSIGN_OR_RETURN(const auto part, shard::parse_record<shard::PreparedPart>(value));
      PreparedTransaction& transaction = transactions[std::string(shard::get_prepared_id(key))];
      if (part.has_coordinator())
        transaction.coordinator = ShardId{part.coordinator().shard().id()};
      transaction.write_set_bytes.append(part.write_set_bytes());
    }
    if (result.is_complete) co_return transactions;
    range = std::move(result.remaining_range);
  }
}

}  // namespace

Task<Status> PreparedWrites::load(std::set<ShardId> shards, Scanner scan) {
  documents_.clear();
  for (const ShardId shard : shards) {
    CO_ASSIGN_OR_RETURN(const auto transactions, co_await read_prepared(scan, shard));
    for (const auto& [id, transaction] : transactions) {
      if (!shards.contains(transaction.coordinator)) continue;
      // The coordinator removes this record only after every participant's commit entry.
      const std::string key = shard::concatenate_key(shard::unfinished_commit_tag, id);
      const storage::KeyRange range{key, shard::get_next_key(key)};
      CO_ASSIGN_OR_RETURN(const storage::ScanResult decision,
                          co_await scan(transaction.coordinator, range));
      if (decision.entries.empty()) continue;
      CO_ASSIGN_OR_RETURN(std::vector<shard::WriteSet::Write> writes,
                          shard::WriteSet::decode(transaction.write_set_bytes));
      for (shard::WriteSet::Write& write : writes) {
        if (!write.is_event_only)
          documents_[shard][std::move(write.storage_key)] = std::move(write.new_document);
      }
    }
  }
  co_return Status();
}

void PreparedWrites::apply_to_scan(ShardId shard, const storage::KeyRange& range,
                                   storage::ScanResult& result) const {
  const auto found = documents_.find(shard);
  if (found == documents_.end()) return;
  const storage::KeyRange scanned{range.begin,
                                  result.is_complete ? range.end : result.remaining_range.begin};
  std::vector<storage::KeyValue>& entries = result.entries;
  for (auto write = found->second.lower_bound(scanned.begin);
       write != found->second.end() && scanned.is_below_end(write->first); ++write) {
    const auto& [key, document] = *write;
    auto position = std::ranges::lower_bound(entries, key, {}, &storage::KeyValue::key);
    if (position != entries.end() && position->key == key) position = entries.erase(position);
    if (document) entries.insert(position, {key, *document});
  }
}

}  // namespace waybill::backup
