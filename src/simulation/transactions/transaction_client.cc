#include "simulation/transactions/transaction_client.h"

#include <fmt/printf.h>

#include "document/json.h"
#include "wire/reply.h"

namespace waybill::simulation {

using checker::Outcome;
using document::DocumentView;

bool is_success(const CommandResult& result) {
  return result.is_ok && result.get_reply().get("writeErrors").is_missing();
}

TransactionClient::TransactionClient(Cluster& cluster, Recorder& recorder, RetryPolicy policy,
                                     std::string database)
    : recorder_(recorder),
      database_(std::move(database)),
      session_(cluster, recorder.allocate_session_id(), policy),
      router_count_(cluster.get_router_addresses().size()) {}

void TransactionClient::start_transaction(std::size_t router_index) {
  router_index_ = router_index;
  ++number_;
  is_snapshot_session_ = has_started_ = false;
  recovery_token_.clear();
}

void TransactionClient::start_snapshot_session(std::size_t router_index) {
  router_index_ = router_index;
  is_snapshot_session_ = true;
  snapshot_time_.clear();
}

std::string TransactionClient::format_session_fields(bool is_get_more) {
  if (is_snapshot_session_) {
    if (is_get_more) return "";
    return fmt::sprintf(", 'readConcern': {'level': 'snapshot'%s}",
                        snapshot_time_.empty() ? "" : ", 'atClusterTime': " + snapshot_time_);
  }
  return fmt::sprintf(", 'txnNumber': %d, 'autocommit': false%s", number_,
                      std::exchange(has_started_, true) ? "" : ", 'startTransaction': true");
}

Task<CommandResult> TransactionClient::run_statement(std::string fields) {
  session_.select_router(router_index_);
  const std::string json =
      "{" + fields + format_session_fields(fields.starts_with("'getMore'")) + "}";
  CommandResult result = co_await session_.run_command(database_, json, CommandKind::unrepeated);
  const DocumentView reply = result.get_reply();
  if (const auto token = reply.get("recoveryToken"); token.is_document())
    recovery_token_ = document::to_json(token.as_document());
  if (const auto time = reply.get_path("cursor.atClusterTime"); !time.is_missing()) {
    snapshot_time_ = fmt::sprintf("{'$timestamp': {'t': %d, 'i': %d}}", time.as_timestamp() >> 32,
                                  time.as_timestamp() & UINT32_MAX);
  }
  const ErrorCode code{result.error_code};
  if (code == ErrorCode::internal_error || code == ErrorCode::protocol_error)
    recorder_.add_violation("transaction_error", json + " failed: " + session_.get_last_failure());
  co_return result;
}

Task<std::optional<std::vector<std::string>>> TransactionClient::find_documents(
    std::string collection, std::string arguments) {
  std::vector<std::string> documents;
  std::string fields = fmt::sprintf("'find': '%s', %s", collection, arguments);
  for (const char* batch = "cursor.firstBatch";; batch = "cursor.nextBatch") {
    const CommandResult result = co_await run_statement(fields);
    if (!result.is_ok) co_return std::nullopt;
    for (const document::Field& field : result.get_reply().get_path(batch).as_document())
      documents.emplace_back(field.value.as_document().bytes());
    const std::int64_t cursor_id = result.get_integer("cursor.id");
    if (cursor_id == 0) co_return documents;
    fields = fmt::sprintf("'getMore': {'$numberLong': '%d'}, 'collection': '%s', 'batchSize': 2",
                          cursor_id, collection);
  }
}

Task<CommandResult> TransactionClient::send_ending(const char* name, std::size_t router_index) {
  session_.select_router(router_index);
  const std::string json =
      fmt::sprintf("{'%s': 1%s%s}", name, format_session_fields(false),
                   recovery_token_.empty() ? "" : ", 'recoveryToken': " + recovery_token_);
  co_return co_await session_.run_command("admin", json, CommandKind::unrepeated);
}

Task<CommandResult> TransactionClient::send_commit(std::size_t router_index) {
  return send_ending("commitTransaction", router_index);
}

Task<CommandResult> TransactionClient::send_abort(std::size_t router_index) {
  return send_ending("abortTransaction", router_index);
}

Task<Outcome> TransactionClient::commit_transaction(int max_attempt_count) {
  for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
    const CommandResult result = co_await send_commit((router_index_ + attempt) % router_count_);
    if (result.is_ok) co_return Outcome::completed;
    if (wire::has_error_label(result.get_reply(), "TransientTransactionError"))
      co_return Outcome::refused;
  }
  co_return Outcome::unknown;
}

}  // namespace waybill::simulation
