#include "simulation/transactions/ledger_workload.h"

#include <fmt/printf.h>

#include "document/json.h"
#include "wire/reply.h"

namespace waybill::simulation {
namespace {

using checker::Outcome;
using document::DocumentView;

// The document of list N is {_id: N, depot: N, events: [...], length: <count of events>}.
std::string format_filter(std::int64_t list) {
  return fmt::sprintf("{'_id': %d, 'depot': %d}", list, list);
}

std::string format_append(checker::Event event) {
  return fmt::sprintf("{'$push': {'events': %d}, '$inc': {'length': 1}}", event);
}

std::string format_upsert(const std::string& collection, std::int64_t list, checker::Event event) {
  return fmt::sprintf("'update': '%s', 'updates': [{'q': %s, 'u': %s, 'upsert': true}]", collection,
                      format_filter(list), format_append(event));
}

}  // namespace

std::string LedgerWorkload::format_collection(std::int64_t generation) {
  return fmt::format("ledgers{}", generation);
}

LedgerWorkload::Attempt LedgerWorkload::begin_attempt(bool is_single_document) {
  const Duration now = cluster_.get_world().get_time();
  // This outcome stands if the client is cancelled.
  history_.push_back(
      {now, now, is_single_document ? Outcome::unknown : Outcome::refused, is_single_document});
  return {history_.size() - 1, generation_};
}

void LedgerWorkload::end_attempt(const Attempt& attempt, Outcome outcome) {
  history_[attempt.history_index].end_time = cluster_.get_world().get_time();
  history_[attempt.history_index].outcome = outcome;
}

void LedgerWorkload::record_answer(Attempt& attempt) const {
  if (!attempt.is_current) attempt.is_current = attempt.generation == generation_;
}

void LedgerWorkload::record_read(const Attempt& attempt, std::int64_t list,
                                 std::string_view document) {
  if (!attempt.is_current.value()) return;
  checker::Transaction& transaction = history_[attempt.history_index];
  transaction.end_time = cluster_.get_world().get_time();
  checker::Step& step = transaction.steps.emplace_back(attempt.generation * list_count + list);
  if (document.empty()) return;
  for (const document::Field& field : DocumentView(document).get("events").as_document())
    step.read_events.push_back(field.value.to_int64());
}

void LedgerWorkload::record_append(const Attempt& attempt, std::int64_t list,
                                   checker::Event event) {
  history_[attempt.history_index].steps.push_back({attempt.generation * list_count + list, event});
}

Task<bool> LedgerWorkload::read_list(TransactionClient& client, Attempt& attempt) {
  const std::int64_t list = draw_list();
  const std::string filter =
      random_.choose_value({format_filter(list), fmt::sprintf("{'_id': %d}", list),
                            fmt::sprintf("{'depot': %d}", list)});
  const auto documents =
      co_await client.find_documents(format_collection(attempt.generation), "'filter': " + filter);
  if (!documents) co_return false;
  record_answer(attempt);
  record_read(attempt, list, documents->empty() ? "" : documents->front());
  co_return true;
}

// Every append moves its document in the index on `length`.
Task<bool> LedgerWorkload::scan_lists(TransactionClient& client, Attempt& attempt) {
  const char* const arguments =
      random_.choose_value({"'filter': {}", "'filter': {'length': {'$gte': 0}}, 'batchSize': 2",
                            "'sort': {'length': -1}, 'batchSize': 3",
                            "'filter': {'events': {'$gte': 0}}, 'batchSize': 2"});
  const auto documents =
      co_await client.find_documents(format_collection(attempt.generation), arguments);
  if (!documents) co_return false;
  record_answer(attempt);
  std::map<std::int64_t, std::string> lists;
  for (const std::string& document : *documents) {
    if (lists.emplace(DocumentView(document).get("_id").to_int64(), document).second) continue;
    recorder_.add_violation("snapshot_scan",
                            fmt::format("the scan {} returned {} twice", arguments,
                                        document::to_json(DocumentView(document))));
  }
  for (std::int64_t list = 0; list < list_count; ++list) record_read(attempt, list, lists[list]);
  co_return true;
}

Task<bool> LedgerWorkload::upsert_event(TransactionClient& client, Attempt& attempt) {
  const std::int64_t list = draw_list();
  const checker::Event event = recorder_.allocate_event();
  record_append(attempt, list, event);
  const std::string fields = format_upsert(format_collection(attempt.generation), list, event);
  const CommandResult result = co_await client.run_statement(fields);
  record_answer(attempt);
  co_return is_success(result);
}

// No filter of one field selects a single key under every shard key.
Task<bool> LedgerWorkload::append_by_search(TransactionClient& client, Attempt& attempt) {
  const std::int64_t list = draw_list();
  const checker::Event event = recorder_.allocate_event();
  const std::string fields =
      fmt::sprintf("'findAndModify': '%s', 'query': {'%s': %d}, 'update': %s",
                   format_collection(attempt.generation), random_.choose_value({"_id", "depot"}),
                   list, format_append(event));
  const CommandResult result = co_await client.run_statement(fields);
  if (!result.is_ok) {
    record_append(attempt, list, event);
    co_return false;
  }
  record_answer(attempt);
  const document::ValueView found = result.get_reply().get("value");
  record_read(attempt, list, found.is_document() ? found.as_document().bytes() : "");
  if (found.is_document()) record_append(attempt, list, event);
  co_return true;
}

Task<> LedgerWorkload::run_transaction(TransactionClient& client) {
  const std::size_t router_count = cluster_.get_router_addresses().size();
  client.start_transaction(random_.draw_below(router_count));
  Attempt attempt = begin_attempt(false);
  bool is_ok = true;
  for (std::int64_t count = random_.draw_between(1, 4); count > 0 && is_ok; --count) {
    const auto statement = random_.choose_value(
        {&LedgerWorkload::read_list, &LedgerWorkload::read_list, &LedgerWorkload::scan_lists,
         &LedgerWorkload::upsert_event, &LedgerWorkload::upsert_event,
         &LedgerWorkload::upsert_event, &LedgerWorkload::append_by_search});
    is_ok = co_await (this->*statement)(client, attempt);
    const Duration max_pause = random_.choose_value<Duration>({0s, 0s, 2ms, 10ms, 300ms});
    co_await sleep_for(cluster_.get_client_runtime(), random_.draw_duration(0s, max_pause));
  }
  Outcome outcome = Outcome::refused;
  if (is_ok && random_.draw_boolean(0.9)) {
    end_attempt(attempt, Outcome::unknown);
    outcome = co_await client.commit_transaction(random_.choose_value({1, 2, 6}));
  } else if (random_.draw_boolean(0.8)) {
    // Otherwise it is abandoned.
    co_await client.send_abort(random_.draw_boolean(0.8) ? client.get_router_index()
                                                         : random_.draw_below(router_count));
  }
  end_attempt(attempt, outcome);
}

Task<> LedgerWorkload::run_snapshot_session(TransactionClient& client) {
  client.start_snapshot_session(random_.draw_below(cluster_.get_router_addresses().size()));
  Attempt attempt = begin_attempt(false);
  bool is_ok = true;
  for (std::int64_t count = random_.draw_between(1, 4); count > 0 && is_ok; --count) {
    const auto statement =
        random_.choose_value({&LedgerWorkload::read_list, &LedgerWorkload::scan_lists});
    is_ok = co_await (this->*statement)(client, attempt);
    co_await sleep_for(cluster_.get_client_runtime(), random_.draw_duration(0s, 100ms));
  }
  end_attempt(attempt, Outcome::completed);
}

Task<bool> LedgerWorkload::read_single_list(Session& session, std::int64_t list) {
  Attempt attempt = begin_attempt(true);
  const std::string json =
      fmt::sprintf("{'find': '%s', 'filter': {'%s': %d}}", format_collection(attempt.generation),
                   random_.choose_value({"_id", "depot"}), list);
  const ReadOptions options;
  const CursorResult result = co_await read_cursor(session, cluster_.get_client_runtime(),
                                                   transaction_database, json, options);
  record_answer(attempt);
  if (result.is_complete)
    record_read(attempt, list, result.documents.empty() ? "" : result.documents.front());
  end_attempt(attempt, Outcome::completed);
  co_return result.is_complete;
}

Task<> LedgerWorkload::run_single_operation(Session& session) {
  const std::int64_t list = draw_list();
  if (random_.draw_boolean(0.7)) {
    co_await read_single_list(session, list);
    co_return;
  }
  const Attempt attempt = begin_attempt(true);
  const checker::Event event = recorder_.allocate_event();
  const std::string collection = format_collection(attempt.generation);
  const bool is_upsert = random_.draw_boolean();
  const std::string json =
      is_upsert ? "{" + format_upsert(collection, list, event) + "}"
                : fmt::sprintf("{'update': '%s', 'updates': [{'q': {'depot': %d}, 'u': %s}]}",
                               collection, list, format_append(event));
  record_append(attempt, list, event);
  const CommandResult result =
      co_await session.run_command(transaction_database, json, CommandKind::retryable_write);
  if (is_success(result))
    end_attempt(attempt, result.get_integer("n") == 1 ? Outcome::completed : Outcome::refused);
}

Task<bool> LedgerWorkload::read_all_lists(Session& session) {
  for (std::int64_t list = 0; list < list_count; ++list) {
    const bool is_read = co_await read_single_list(session, list);
    if (!is_read) co_return false;
  }
  co_return true;
}

}  // namespace waybill::simulation
