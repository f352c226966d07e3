#include <absl/cleanup/cleanup.h>

#include "shard/read/scan_memory.h"
#include "shard/transaction/snapshot_reader.h"
#include "shard/transaction/statements.h"

namespace waybill::shard {

namespace {

// A driver repeats a transaction at once. A lost hash costs one more retry.
constexpr Duration retry_hash_lifetime = 5s;
constexpr std::size_t max_retry_hash_count = 256;

void exchange_retry_hashes(TransactionContext& context,
                           const messages::OpenSnapshotRequest& request,
                           messages::OpenSnapshotReply& reply) {
  auto& hashes = context.retry_hashes;
  const MonotonicTime now = context.runtime.get_scheduler().get_recent_time();
  for (const std::uint64_t hash : request.retry_hashes())
    hashes.emplace_back(hash, now + retry_hash_lifetime);
  while (!hashes.empty() && (hashes.size() > max_retry_hash_count || hashes.front().second < now))
    hashes.pop_front();
  for (const auto& [hash, expiry_time] : hashes) reply.add_retry_hashes(hash);
}

}  // namespace

Task<Result<messages::OpenSnapshotReply>> open_snapshot(
    TransactionContext& context, const messages::OpenSnapshotRequest& request) {
  CO_ASSIGN_OR_RETURN(const replication::Term term, context.replica.check_primary());
  context.history.keep_recording();
  messages::OpenSnapshotReply reply;
  exchange_retry_hashes(context, request, reply);
  reply.set_applied_time(to_underlying(context.replica.get_applied_time()));
  CO_RETURN_IF_ERROR(co_await context.replica.confirm_primary(
      term, get_request_deadline(context.runtime), replication::Urgency::immediate));
  co_return reply;
}

Task<Status> check_absent_name(TransactionContext& context,
                               const messages::CheckAbsentNameRequest& request) {
  CO_RETURN_IF_ERROR(
      co_await open_snapshot(context, messages::OpenSnapshotRequest::default_instance()));
  co_return context.history.check_absent_name(HybridTime{request.snapshot_time()}, request.name());
}

Task<Status> check_participant(TransactionContext& context,
                               const messages::SnapshotContext& snapshot) {
  CO_RETURN_IF_ERROR(
      co_await open_snapshot(context, messages::OpenSnapshotRequest::default_instance()));
  CO_RETURN_IF_ERROR(context.transactions.open_transaction(snapshot));
  co_return Status();
}

Task<Result<rpc::SharedReply<messages::GetReply>>> get_snapshot_documents(
    TransactionContext& context, messages::SnapshotGetRequest& request) {
  const auto read =
      std::make_shared<const messages::GetRequest>(std::move(*request.mutable_read()));
  SnapshotReader reader(context, request.context(), read->header());
  CO_RETURN_IF_ERROR(co_await reader.open());
  // A request without keys only checks the router's table.
  if (read->keys().empty()) CO_RETURN_IF_ERROR(co_await reader.admit_access(KeyAccess()));
  std::vector<storage::Value> documents;
  std::size_t byte_count = 0;
  ScanMemory memory(context.runtime, ScanMemory::Purpose::read);
  if (read->keys_size() > 1 && !memory.try_begin_batch(/*is_long=*/false))
    co_await memory.wait_for_charge();
  for (const std::string& key : read->keys()) {
    CO_ASSIGN_OR_RETURN(storage::Value document, co_await reader.read_document(key));
    byte_count += get_document_bytes(documents.emplace_back(std::move(document)));
    if (documents.size() == context.options.slice_documents ||
        byte_count >= ScanMemory::short_batch_bytes)
      break;
    co_await yield_if_needed(context.runtime);
  }
  memory.retain_bytes(byte_count);
  CO_ASSIGN_OR_RETURN(rpc::SharedReply<messages::GetReply> reply,
                      co_await make_get_reply(context.read_context, read, documents));
  reply.message.set_operation_time(to_underlying(reader.get_time()));
  co_return reply;
}

Task<Result<rpc::SharedReply<messages::ScanReply>>> scan_snapshot_documents(
    TransactionContext& context, messages::SnapshotScanRequest& request) {
  messages::ScanRequest& scan = *request.mutable_read();
  const std::vector<KeyInterval> intervals = decode_intervals(scan.intervals());
  const KeyAccess access{.intervals = intervals, .restrict_to_owned = scan.restrict_to_owned()};
  SnapshotReader reader(context, request.context(), scan.header());
  CO_RETURN_IF_ERROR(co_await reader.open());
  // A later write could move a document's index entry across the scan's position.
  WriteSet* const write_set =
      reader.get_transaction() ? &reader.get_transaction()->write_set : nullptr;
  const bool is_pinned = scan.position().has_write_set_version();
  std::uint64_t version = scan.position().write_set_version();
  if (!is_pinned && write_set != nullptr) version = write_set->get_version();
  std::optional<storage::Memtable> own_changes;
  if (version != 0 && write_set != nullptr) {
    const storage::Memtable* changes =
        is_pinned ? write_set->find_pinned_changes(version) : &write_set->get_changes();
    if (changes == nullptr)
      co_return make_error(ErrorCode::internal_error, "write_set_version={} is not pinned",
                           version);
    own_changes = *changes;
  }
  CO_ASSIGN_OR_RETURN(ScanSnapshots::Entry view, co_await reader.build_view(access, own_changes));
  const std::shared_ptr<const Schema> schema =
      context.catalog.find_collection(IncarnationId{scan.header().incarnation()})->schema;

  ScanSnapshots& snapshots = context.read_context.scan_snapshots;
  const std::uint64_t snapshot_id = snapshots.add_entry(std::move(view));
  if (snapshot_id == 0)
    co_return make_error(ErrorCode::overloaded, "{} scans are open", ScanSnapshots::max_count);
  const absl::Cleanup release_view = [&] { snapshots.release_entry(snapshot_id); };
  scan.set_snapshot_id(snapshot_id);
  CO_ASSIGN_OR_RETURN(rpc::SharedReply<messages::ScanReply> reply,
                      co_await scan_documents(context.read_context, scan));
  // A scan that has waited may have been planned with an index that the view lacks.
  const Collection* collection = context.catalog.find_collection(schema->incarnation);
  if (collection == nullptr)
    co_return make_error(ErrorCode::snapshot_unavailable, "{} was dropped", schema->name);
  CO_RETURN_IF_ERROR(context.history.check_readable(request.context(), *schema, {}));
  reply.message.set_operation_time(to_underlying(reader.get_time()));
  // Every batch reads the same state, so no document moves between them.
  if (reply.message.has_next_position()) reply.message.mutable_next_position()->clear_log_time();
  const bool needs_pin = reply.message.next_position().index_id() != 0;
  if (needs_pin) reply.message.mutable_next_position()->set_write_set_version(version);
  CO_RETURN_IF_ERROR(reader.check_current());
  if (own_changes && needs_pin && !is_pinned)
    write_set->pin_version(version, *std::move(own_changes));
  co_return reply;
}

}  // namespace waybill::shard
