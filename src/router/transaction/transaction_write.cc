#include "router/transaction/transaction_write.h"

#include <algorithm>
#include <ranges>

#include "document/json.h"
#include "messages/shard_record.h"
#include "messages/transaction_methods.h"
#include "messages/write_error.h"
#include "router/catalog/views.h"
#include "router/dispatch/config_calls.h"
#include "router/read/shard_scan.h"
#include "router/transaction/pending_collections.h"
#include "router/transaction/session_transaction.h"
#include "router/transaction/snapshot_calls.h"
#include "router/write/keyless_write.h"
#include "router/write/statement_encoding.h"

namespace waybill::router {
namespace {

using messages::StatementResult;
using messages::TransactionWriteReply;
using messages::TransactionWriteRequest;
using Requests = std::map<ShardId, TransactionWriteRequest>;
using Replies = std::map<ShardId, TransactionWriteReply>;

// Bounds the router's memory. Each shard has a lower limit on the documents that change.
constexpr std::size_t max_matched_count = 100'000;

// Selects what a document's key is computed from.
std::string make_key_projection(const document::ShardKeyPattern& pattern) {
  std::set<std::string_view> names{"_id"};
  for (const auto& field : pattern.get_fields())
    names.insert(std::string_view(field.path).substr(0, field.path.find('.')));
  document::Builder projection;
  for (const std::string_view name : names) projection.append_int32(name, 1);
  return projection.finish();
}

// A statement whose filter does not name one document first finds its matches in the snapshot,
// which no other writer can change. So shards only write by key, and no request is ever repeated.
class TransactionWriter {
 public:
  TransactionWriter(Context& context, WriteCommand& command)
      : context_(context),
        transaction_(*context.transaction),
        command_(command),
        dispatcher_(context, context.request.collection_name) {}

  Task<Status> run_statements();

 private:
  // Moves next_index_ past finished statements. Returns false if none remains, or one has failed.
  bool advance_to_pending();
  Task<Status> handle_absent_collection();
  TransactionWriteRequest& get_request(Requests& requests, const CollectionView& view,
                                       ShardId shard);
  // Returns false if the statement needs a search.
  Result<bool> encode_keyed(const CollectionView& view, std::size_t index,
                            messages::Statement& message);
  Task<Status> run_keyed_round(const CollectionView& view);
  // An error may come from a stale shard key.
  Task<> fail_statement(const CollectionView& view, Error error);
  Task<Result<std::vector<std::string>>> find_matches(const CollectionView& view);
  Task<Status> run_search(CollectionView view);
  void add_upsert(Requests& requests, const CollectionView& view);
  // Returns the replies of the shards that did not refuse. Records the refusals.
  Task<Result<Replies>> send_requests(Requests& requests);
  void add_participant(ShardId shard, std::uint64_t term);

  Context& context_;
  Transaction& transaction_;
  WriteCommand& command_;
  Dispatcher dispatcher_;
  std::size_t next_index_ = 0;
  bool has_failed_ = false;
  // See TransactionWriteReply.needs_order.
  bool needs_order_ = false;
};

Task<Status> TransactionWriter::run_statements() {
  const std::string& name = context_.request.collection_name;
  if (transaction_.pending_collections.contains(name))
    CO_RETURN_IF_ERROR(co_await create_pending_collection(context_, transaction_, name));
  while (advance_to_pending()) {
    CO_ASSIGN_OR_RETURN(const CollectionView view, co_await dispatcher_.begin_attempt());
    CO_RETURN_IF_ERROR(document::Collation::parse(view.get_collation()));
    if (view.is_view()) {
      CO_RETURN_IF_ERROR(co_await refuse_current_view(context_));
      continue;
    }
    CO_RETURN_IF_ERROR(
        co_await (view.exists() ? run_keyed_round(view) : handle_absent_collection()));
  }
  transaction_.write_statement_count += command_.statements.size();
  if (!has_failed_) co_return Status();
  bool is_after_error = false;
  for (WriteStatement& statement : command_.statements) {
    if (is_after_error) statement.result.reset();
    if (!statement.result || !statement.result->has_error()) continue;
    is_after_error = true;
    context_.services.transactions->abort_transaction(
        transaction_, "by the error " + get_code_name(ErrorCode{statement.result->error().code()}));
  }
  co_return Status();
}

bool TransactionWriter::advance_to_pending() {
  for (; next_index_ < command_.statements.size() && !has_failed_; ++next_index_) {
    const std::optional<StatementResult>& result = command_.statements[next_index_].result;
    if (!result) return true;
    has_failed_ = result->has_error();
  }
  return false;
}

// The new collection is empty outside the transaction, and stays after an abort.
Task<Status> TransactionWriter::handle_absent_collection() {
  WriteStatement& statement = command_.statements[next_index_];
  if (statement.kind == messages::STATEMENT_KIND_INSERT || statement.is_upsert) {
    co_return co_await create_pending_collection(context_, transaction_,
                                                 context_.request.collection_name);
  }
  const Status syntax = co_await check_statement_syntax(context_, command_, next_index_);
  statement.result = syntax.ok() ? StatementResult() : messages::make_failed_result(syntax.error());
  co_return Status();
}

TransactionWriteRequest& TransactionWriter::get_request(Requests& requests,
                                                        const CollectionView& view, ShardId shard) {
  const auto [entry, is_new] = requests.try_emplace(shard);
  if (is_new)
    fill_write_request(dispatcher_, *view.table, shard, command_, *entry->second.mutable_write());
  return entry->second;
}

Result<bool> TransactionWriter::encode_keyed(const CollectionView& view, std::size_t index,
                                             messages::Statement& message) {
  const WriteStatement& statement = command_.statements[index];
  if (statement.kind == messages::STATEMENT_KIND_INSERT) {
    RETURN_IF_ERROR(encode_insert(command_, index, *view.pattern, message).origin);
    return true;
  }
  if (is_keyless_upsert(statement, view)) {
    return make_error(
        ErrorCode::shard_key_not_found,
        "the filter of an upsert on {} must have an equality on each field of the shard key {}",
        context_.request.collection_name,
        document::format_value(view.pattern->get_document().as_value()));
  }
  std::optional<query::PointKey> point = select_statement_key(statement, view);
  if (!point || !point->is_document_key || !statement.hint.empty() || statement.is_multi)
    return false;
  encode_statement(command_, index, view, message);
  message.set_key(std::move(point->key));
  message.set_is_filter_exact(point->is_exact);
  return true;
}

// Any error aborts all statements, so those of different shards need no order, unless they share
// unique keys.
Task<Status> TransactionWriter::run_keyed_round(const CollectionView& view) {
  const Options& options = context_.services.options;
  Requests requests;
  std::size_t byte_count = 0;
  const std::size_t end_index =
      std::min(command_.statements.size(), next_index_ + options.write_round_statement_count);
  for (std::size_t index = next_index_; index < end_index && byte_count < options.write_round_bytes;
       ++index) {
    if (command_.statements[index].result) continue;
    messages::Statement message;
    Result<bool> is_keyed = encode_keyed(view, index, message);
    if ((!is_keyed.ok() || !*is_keyed) && !requests.empty()) break;
    if (!is_keyed.ok()) {
      co_await fail_statement(view, std::move(is_keyed).error());
      co_return Status();
    }
    if (!*is_keyed) co_return co_await run_search(view);
    byte_count += message.document().size() + message.filter().size();
    const ShardId shard = view.table->find_owner(message.key());
    if (needs_order_ && !requests.empty() && !requests.contains(shard)) break;
    *get_request(requests, view, shard).mutable_write()->add_statements() = std::move(message);
  }
  for (auto& [shard, request] : requests) request.set_is_concurrent(requests.size() > 1);
  CO_ASSIGN_OR_RETURN(Replies replies, co_await send_requests(requests));
  for (auto& [shard, reply] : replies) {
    for (int position = 0; position < reply.results_size(); ++position) {
      has_failed_ |= reply.results(position).has_error();
      command_.statements[requests.at(shard).write().statements(position).index()].result =
          std::move(*reply.mutable_results(position));
    }
  }
  co_return Status();
}

Task<> TransactionWriter::fail_statement(const CollectionView& view, Error error) {
  const ShardId shard = view.table->get_owners().front();
  messages::GetRequest request;
  dispatcher_.fill_header(*view.table, shard, *request.mutable_header());
  Result<messages::GetReply> reply = co_await read_snapshot(context_, dispatcher_, shard, request);
  if (reply.ok()) {
    command_.statements[next_index_].result = messages::make_failed_result(std::move(error));
  } else {
    dispatcher_.record_failure(std::move(reply).error());
  }
}

// Returns documents with the fields of their keys.
Task<Result<std::vector<std::string>>> TransactionWriter::find_matches(const CollectionView& view) {
  const WriteStatement& statement = command_.statements[next_index_];
  CO_RETURN_IF_ERROR(co_await check_statement_syntax(context_, command_, next_index_));
  messages::ScanRequest request;
  request.mutable_filter()->assign(get_optional_bytes(statement.filter));
  request.mutable_sort()->assign(get_optional_bytes(statement.sort));
  request.mutable_let_variables()->assign(get_optional_bytes(command_.let_variables));
  request.set_hint(statement.hint);
  request.set_collation(get_collation(statement, view).format_specification());
  request.set_projection(make_key_projection(*view.pattern));
  request.set_limit(statement.is_multi ? 0 : 1);
  ShardScan scan(context_.services.runtime, context_.request.collection_name, ReadSettings(),
                 std::move(request), /*allows_disk_use=*/false);
  std::vector<std::string> documents;
  while (!scan.is_exhausted()) {
    CO_RETURN_IF_ERROR(
        co_await scan.fetch_documents(context_, statement.is_multi ? 0 : 1, documents));
    if (documents.size() <= max_matched_count) continue;
    co_return make_error(ErrorCode::transaction_too_large,
                         "a write in a transaction can match at most {} documents",
                         max_matched_count);
  }
  co_return documents;
}

void TransactionWriter::add_upsert(Requests& requests, const CollectionView& view) {
  const std::optional<query::PointKey> point =
      select_statement_key(command_.statements[next_index_], view);
  // Without a shard key in the filter, the collection has one owner.
  const IntervalSet intervals{point ? document::make_prefix_interval(point->key)
                                    : document::KeyInterval()};
  const ShardId shard = view.table->find_owner(intervals.front().min);
  messages::Statement& message =
      *get_request(requests, view, shard).mutable_write()->add_statements();
  encode_statement(command_, next_index_, view, message);
  copy_intervals(intervals, *message.mutable_intervals());
}

Task<Status> TransactionWriter::run_search(CollectionView view) {
  WriteStatement& statement = command_.statements[next_index_];
  Result<std::vector<std::string>> matches = co_await find_matches(view);
  // A view has taken the name, which the next round finds.
  if (!matches.ok() && matches.error().code == plan_needs_resolution) co_return Status();
  if (!matches.ok() && messages::fails_whole_command(matches.error().code))
    co_return std::move(matches).error();
  if (!matches.ok()) {
    statement.result = messages::make_failed_result(std::move(matches).error());
    co_return Status();
  }
  dispatcher_.record_progress();
  // The search may have replaced a stale table. Shards refuse a later change of the shard key.
  CO_ASSIGN_OR_RETURN(CollectionView current, co_await dispatcher_.begin_attempt());
  if (!current.has_same_keys(view)) co_return Status();
  std::set<std::string> keys;
  for (const std::string& document : *matches) {
    CO_ASSIGN_OR_RETURN(std::string key,
                        view.pattern->extract_document_key(DocumentView(document)));
    keys.insert(std::move(key));
    co_await yield_if_needed(context_.services.runtime);
  }
  StatementResult total;
  for (bool needs_upsert = keys.empty() && statement.is_upsert;
       (needs_upsert || !keys.empty()) && !total.has_error();) {
    CO_ASSIGN_OR_RETURN(current, co_await dispatcher_.begin_attempt());
    if (!current.has_same_keys(view)) {
      co_return make_error(ErrorCode::snapshot_unavailable, "{} was redefined during a write",
                           context_.request.collection_name);
    }
    Requests requests;
    if (needs_upsert) add_upsert(requests, current);
    for (const std::string& key :
         keys | std::views::take(context_.services.options.write_round_statement_count)) {
      TransactionWriteRequest& request =
          get_request(requests, current, current.table->find_owner(key));
      if (request.matched_keys().empty()) {
        messages::Statement& message = *request.mutable_write()->add_statements();
        encode_statement(command_, next_index_, view, message);
        message.set_is_filter_exact(true);
      }
      request.add_matched_keys(key);
    }
    CO_ASSIGN_OR_RETURN(Replies replies, co_await send_requests(requests));
    for (auto& [shard, reply] : replies) {
      for (int position = 0; position < reply.results_size() && !total.has_error(); ++position) {
        StatementResult& result = *reply.mutable_results(position);
        result.set_count(result.count() + total.count());
        result.set_modified_count(result.modified_count() + total.modified_count());
        total = std::move(result);
        if (!std::exchange(needs_upsert, false))
          keys.erase(requests.at(shard).matched_keys(position));
      }
    }
  }
  statement.result = std::move(total);
  co_return Status();
}

void TransactionWriter::add_participant(ShardId shard, std::uint64_t term) {
  const auto is_shard = [shard](const messages::Participant& participant) {
    return ShardId{participant.shard().id()} == shard;
  };
  if (term == 0 || std::ranges::any_of(transaction_.participants, is_shard)) return;
  messages::Participant& participant = transaction_.participants.emplace_back();
  *participant.mutable_shard() = messages::make_shard_record(
      context_.services.shards.find_shard(shard)->client->get_replica_set());
  participant.mutable_shard()->set_id(to_underlying(shard));
  participant.set_term(term);
}

Task<Result<Replies>> TransactionWriter::send_requests(Requests& requests) {
  std::vector<Task<Status>> openings;
  for (auto& [shard, request] : requests) {
    openings.push_back(fill_snapshot_context(context_, shard, context_.request.collection_name,
                                             *request.mutable_context()));
  }
  for (Status& status : co_await await_calls(context_.services.runtime, std::move(openings))) {
    if (status.ok()) continue;
    dispatcher_.record_failure(std::move(status).error());
    co_return Replies();
  }
  for (auto& [shard, request] : requests) {
    request.mutable_context()->set_transaction_id(transaction_.id);
    request.set_first_statement_number(transaction_.write_statement_count + 1);
    for (const messages::Participant& participant : transaction_.participants)
      request.add_participant_set_ids(participant.shard().set_id());
  }
  if (transaction_.state != Transaction::State::active) co_return make_aborted_error(transaction_);
  std::vector<Task<Result<TransactionWriteReply>>> calls;
  for (const auto& [shard, request] : requests) {
    transaction_.written_shards.insert(shard);
    calls.push_back(
        dispatcher_.call_primary(messages::transaction_methods::write_documents, shard, request));
  }
  std::vector<Result<TransactionWriteReply>> results =
      co_await await_calls(context_.services.runtime, std::move(calls));
  Replies replies;
  auto result = results.begin();
  for (const auto& [shard, request] : requests) {
    Result<TransactionWriteReply> reply = std::move(*result++);
    if (!reply.ok()) {
      if (reply.error().outcome_unknown || !is_internal_code(reply.error().code))
        co_return std::move(reply).error();
      dispatcher_.record_failure(std::move(reply).error());
      continue;
    }
    needs_order_ |= reply->needs_order();
    if (reply->needs_order()) continue;
    const int count = std::max(request.matched_keys_size(), request.write().statements_size());
    if (reply->results().empty() || reply->results_size() > count) {
      co_return make_error(ErrorCode::protocol_error, "a shard sent {} results for {} statements",
                           reply->results_size(), count);
    }
    add_participant(shard, reply->participant_term());
    replies.emplace(shard, *std::move(reply));
  }
  if (!replies.empty()) dispatcher_.record_partial_progress();
  co_return replies;
}

}  // namespace

Task<Status> execute_transaction_write(Context& context, WriteCommand& command) {
  command.generated_values.emplace(context.services, command.statements.size());
  TransactionWriter writer(context, command);
  co_return co_await writer.run_statements();
}

}  // namespace waybill::router
