#include "simulation/transactions/transfer_observers.h"

#include <fmt/printf.h>

#include "backup/backup_files.h"
#include "document/builder.h"
#include "document/json.h"
#include "router/changes/resume_token.h"

namespace waybill::simulation {
namespace {

using document::DocumentView;

std::string format_watch(const std::string& options) {
  return fmt::sprintf("{'aggregate': '%s', 'cursor': {}, 'pipeline': [{'$changeStream': {%s}}]}",
                      account_collection, options);
}

DocumentView get_batch_token(const CommandResult& result) {
  return result.get_reply().get_path("cursor.postBatchResumeToken").as_document();
}

}  // namespace

TransferStream::TransferStream(Cluster& cluster, Recorder& recorder, TransferWorkload& transfers,
                               simulated_runtime::Random& random)
    : cluster_(cluster),
      recorder_(recorder),
      transfers_(transfers),
      random_(random),
      session_(cluster, recorder.allocate_session_id(), {.attempt_timeout = 3s}) {
  for (std::size_t account = 0; account < TransferWorkload::account_count; ++account)
    balances_[static_cast<std::int64_t>(account)] = TransferWorkload::initial_balance;
}

Task<> TransferStream::open() {
  const CommandResult result = co_await session_.run_command(transaction_database, format_watch(""),
                                                             CommandKind::primary_read);
  if (result.is_ok) token_ = document::to_json(get_batch_token(result));
}

Task<> TransferStream::follow_changes() {
  while (!has_ended()) {
    if (random_.draw_boolean(0.1)) cursor_id_ = 0;
    co_await read_batch();
    co_await sleep_for(cluster_.get_client_runtime(), random_.draw_duration(0s, 30ms));
  }
}

Task<bool> TransferStream::read_batch() {
  std::string command = fmt::sprintf(
      "{'getMore': {'$numberLong': '%d'}, 'collection': '%s', 'maxTimeMS': 100, 'batchSize': %d}",
      cursor_id_, account_collection, random_.choose_value({1, 3, 1000, 1000}));
  // The cursor is also lost if this task is cancelled.
  if (std::exchange(cursor_id_, 0) == 0) {
    session_.select_router(random_.draw_below(cluster_.get_router_addresses().size()));
    command = format_watch("'resumeAfter': " + token_);
  }
  const CommandResult result =
      co_await session_.run_command(transaction_database, command, CommandKind::unrepeated);
  // StreamWorkload checks when that is justified.
  if (ErrorCode{result.error_code} == ErrorCode::change_stream_history_lost) token_.clear();
  if (!result.is_ok) co_return false;
  const DocumentView cursor = result.get_reply().get("cursor").as_document();
  const DocumentView events = cursor.get_first_field().value.as_document();
  for (const auto& [index, event] : events) apply_event(event.as_document());
  token_ = document::to_json(get_batch_token(result));
  complete_time_ = router::ResumeToken::parse(get_batch_token(result)).value().get_complete_time();
  cursor_id_ = cursor.get("id").as_int64();
  const bool is_idle = events.empty();
  co_return is_idle;
}

void TransferStream::apply_event(DocumentView event) {
  const std::uint64_t time = event.get("clusterTime").as_timestamp();
  if (time < event_time_ || event.get("txnNumber").is_missing()) {
    recorder_.add_violation("transaction_stream", "an event is out of order or lacks txnNumber: " +
                                                      document::to_json(event));
  }
  if (std::exchange(event_time_, time) < time) add_snapshot(Duration::zero());
  const std::int64_t account = event.get_path("documentKey._id").to_int64();
  const std::string_view type = event.get("operationType").as_string();
  if (type == "delete") {
    balances_.erase(account);
    return;
  }
  const document::ValueView balance = event.get_path(
      type == "update" ? "updateDescription.updatedFields.balance" : "fullDocument.balance");
  balances_[account] = balance.to_int64();
}

void TransferStream::add_snapshot(Duration start_time) {
  std::vector<std::string> documents;
  documents.reserve(balances_.size());
  for (const auto& [account, balance] : balances_) {
    documents.push_back(
        document::Builder().append_int64("_id", account).append_int64("balance", balance).finish());
  }
  transfers_.add_snapshot(start_time, documents);
}

Task<bool> TransferStream::catch_up() {
  const Duration start_time = cluster_.get_world().get_time();
  Runtime& runtime = cluster_.get_client_runtime();
  // A snapshot read returns a time after every acknowledged transfer.
  const CommandResult read = co_await session_.run_command(
      transaction_database,
      fmt::sprintf("{'find': '%s', 'readConcern': {'level': 'snapshot'}}", account_collection),
      CommandKind::unrepeated);
  if (!read.is_ok) co_return has_ended();
  const HybridTime time{read.get_reply().get_path("cursor.atClusterTime").as_timestamp()};
  const MonotonicTime deadline = runtime.get_deadline_after(3s);
  while (!has_ended() && runtime.get_monotonic_time() < deadline) {
    const bool is_idle = co_await read_batch();
    if (!is_idle || complete_time_ < time) continue;
    WAYBILL_PROBE(runtime, "transaction_stream_compared");
    add_snapshot(start_time);
    co_return true;
  }
  co_return has_ended();
}

Status add_backup_snapshot(FileSystem& file_system, const std::string& directory,
                           const backup::Manifest& manifest, Duration start_time,
                           TransferWorkload& transfers) {
  const std::string name = transaction_database + "." + account_collection;
  for (const backup::CollectionBackup& collection : manifest.collections()) {
    if (collection.metadata().name() != name) continue;
    std::vector<std::string> accounts;
    for (const backup::DocumentFile& file : collection.files()) {
      ASSIGN_OR_RETURN(auto reader, backup::DocumentReader::open(file_system, directory, file));
      while (true) {
        ASSIGN_OR_RETURN(const std::vector<std::string> documents, reader.read_documents());
        if (documents.empty()) break;
        accounts.insert(accounts.end(), documents.begin(), documents.end());
      }
    }
    transfers.add_snapshot(start_time, accounts);
  }
  return {};
}

Task<> run_transfer_backups(Cluster& cluster, Recorder& recorder, TransferWorkload& transfers) {
  Runtime& runtime = cluster.get_client_runtime();
  replication::ReplicaSetClient config(runtime, cluster.get_rpc_client(),
                                       cluster.get_set_client(config_set_name).get_replica_set());
  for (int number = 0;; ++number) {
    const std::string directory = fmt::format("/transfers{}", number);
    const Duration start_time = cluster.get_world().get_time();
    const backup::ClusterAccess access{runtime, cluster.get_rpc_client(), config};
    backup::Progress progress;
    const Result<backup::Manifest> manifest =
        co_await backup::create_backup(access, directory, progress);
    if (!manifest.ok()) {
      co_await sleep_for(runtime, 200ms);
      continue;
    }
    WAYBILL_PROBE(runtime, "transaction_backup_compared");
    const Status added =
        add_backup_snapshot(runtime.get_file_system(), directory, *manifest, start_time, transfers);
    if (!added.ok()) recorder.add_violation("transaction_backup", added.error().to_string());
  }
}

}  // namespace waybill::simulation
