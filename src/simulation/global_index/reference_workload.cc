#include "simulation/global_index/reference_workload.h"

#include <fmt/printf.h>
#include <fmt/ranges.h>

#include "document/json.h"
#include "simulation/recovery_check.h"

namespace waybill::simulation {
namespace {

using checker::Outcome;
using document::DocumentView;

const std::string database = "references";
constexpr std::int64_t shared_code_count = 8;
constexpr std::int64_t rank_count = 40;
constexpr std::int64_t job_phone = 99;
// The shard key of a document is its index modulo this.
constexpr std::int64_t group_count = 8;

std::string format_key(std::size_t document_index) {
  return fmt::sprintf("'_id': %d, 'depot': %d", document_index, document_index % group_count);
}

Task<CommandResult> run_write(Client& client, std::string fields) {
  return client.session.run_command(database, "{" + fields + "}", CommandKind::retryable_write);
}

}  // namespace

ReferenceWorkload::ReferenceWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source)
    : cluster_(cluster),
      recorder_(recorder),
      random_(cluster.get_world().get_random().fork()),
      is_enabled_(source.draw_switch("global_indexes", 0.25)),
      tasks_(cluster.get_client_runtime()) {
  source.draw_value("reference_writer_count", writer_count_, {2, 4, 6});
  source.draw_value("reference_phone_count", phone_count_, {std::int64_t{2}, std::int64_t{12}});
  source.draw_value("reference_attempt_timeout", attempt_timeout_, {50ms, 500ms, 2s});
}

Task<> ReferenceWorkload::create_collection() {
  if (!is_enabled_) co_return;
  Client client(cluster_, recorder_);
  const CommandResult sharded = co_await client.administration.run_command(
      "admin", "{'shardCollection': 'references.parcels', 'key': {'depot': 1}}");
  is_enabled_ = sharded.is_ok;
  for (std::int64_t depot = 0; is_enabled_ && depot < group_count; depot += 2) {
    co_await client.administration.run_command(
        "admin",
        fmt::sprintf("{'moveRange': 'references.parcels', 'min': {'depot': %d}, 'toShard': '%s'}",
                     depot, random_.choose_element(cluster_.get_shard_names())));
  }
  for (const bool is_unique : {true, false}) {
    if (is_enabled_ && random_.draw_boolean(0.8)) co_await create_index(client, is_unique);
  }
}

void ReferenceWorkload::start() {
  if (!is_enabled_) return;
  for (int index = 0; index <= writer_count_; ++index) {
    const RetryPolicy policy = {.max_attempt_count = 3,
                                .attempt_timeout = index == 0 ? 2s : attempt_timeout_};
    Writer& writer = writers_.emplace_back(cluster_, recorder_, policy);
    tasks_.spawn(index == 0 ? run_operator(writer.client) : run_writer(writer));
  }
}

Task<> ReferenceWorkload::run_writer(Writer& writer) {
  while (true) {
    co_await sleep_for(cluster_.get_client_runtime(), random_.draw_duration(1ms, 20ms));
    writer.client.session.select_router(random_.draw_below(cluster_.get_router_addresses().size()));
    const std::uint64_t choice = random_.draw_below(20);
    if (writer.document_indexes.size() < 2 || choice < 2) {
      co_await insert_documents(writer);
    } else if (choice < 7) {
      co_await update_document(writer);
    } else if (choice < 9) {
      co_await delete_document(writer);
    } else if (choice < 11) {
      co_await hand_over_code(writer);
    } else if (choice < 14) {
      co_await work_on_jobs(writer);
    } else {
      co_await look_up_documents(writer);
    }
  }
}

std::string ReferenceWorkload::begin_version(std::size_t document_index,
                                             std::optional<std::int64_t> code) {
  std::vector<checker::ReferenceVersion>& versions = history_.documents[document_index];
  checker::ReferenceVersion& version = versions.emplace_back();
  version.start_time = cluster_.get_world().get_time();
  // A duplicate would prevent the build of the unique index.
  const bool is_shared = history_.unique_time != Duration::max() && random_.draw_boolean();
  version.code =
      code.value_or(is_shared ? random_.draw_between(0, shared_code_count - 1) : ++last_number_);
  for (std::uint64_t count = random_.draw_below(3); count > 0; --count)
    version.phones.push_back(random_.draw_between(0, phone_count_ - 1));
  version.rank = random_.draw_between(0, rank_count - 1);
  return fmt::format("'version': {}, 'code': {}, 'phones': {}, 'rank': {}", versions.size() - 1,
                     version.code, version.phones, version.rank);
}

void ReferenceWorkload::end_version(std::size_t document_index, const CommandResult& result,
                                    std::size_t statement_index) {
  checker::ReferenceVersion& version = history_.documents[document_index].back();
  version.end_time = cluster_.get_world().get_time();
  if (!result.is_ok) return;
  version.outcome = Outcome::completed;
  for (const auto& [position, error] : result.get_reply().get("writeErrors").as_document()) {
    if (std::cmp_not_equal(error.as_document().get("index").to_int64(), statement_index)) continue;
    version.is_duplicate =
        ErrorCode(error.as_document().get("code").to_int64()) == ErrorCode::duplicate_key;
    version.outcome = version.is_duplicate ? Outcome::refused : Outcome::unknown;
  }
}

std::string ReferenceWorkload::format_update(std::size_t document_index,
                                             std::optional<std::int64_t> code) {
  const std::size_t version = history_.documents[document_index].size();
  return fmt::sprintf(
      "'update': 'parcels', 'updates': [{'q': {%s, 'version': {'$lt': %d}}, 'u': {'$set': {%s}}}]",
      format_key(document_index), version, begin_version(document_index, code));
}

Task<> ReferenceWorkload::insert_documents(Writer& writer) {
  const std::size_t first_index = history_.documents.size();
  std::vector<std::string> documents(random_.choose_value({1, 1, 1, 6}));
  for (std::string& document : documents) {
    history_.documents.emplace_back();
    const std::size_t index = history_.documents.size() - 1;
    document = fmt::sprintf("{%s, %s}", format_key(index), begin_version(index));
  }
  const CommandResult result = co_await run_write(
      writer.client, fmt::format("'insert': 'parcels', 'ordered': false, 'documents': [{}]",
                                 fmt::join(documents, ", ")));
  for (std::size_t position = 0; position < documents.size(); ++position) {
    end_version(first_index + position, result, position);
    if (history_.documents[first_index + position].back().outcome == Outcome::completed)
      writer.document_indexes.push_back(first_index + position);
  }
}

Task<> ReferenceWorkload::update_document(Writer& writer) {
  const std::size_t index = random_.choose_element(writer.document_indexes);
  end_version(index, co_await run_write(writer.client, format_update(index)));
}

Task<> ReferenceWorkload::delete_document(Writer& writer) {
  const std::size_t index = random_.choose_element(writer.document_indexes);
  std::erase(writer.document_indexes, index);
  const checker::ReferenceVersion last = history_.documents[index].back();
  history_.documents[index].push_back(
      {.start_time = cluster_.get_world().get_time(), .is_delete = true});
  const bool is_by_code = last.outcome == Outcome::completed && random_.draw_boolean();
  const std::string filter =
      is_by_code ? fmt::sprintf("'code': %d, '_id': %d", last.code, index) : format_key(index);
  const bool is_multi = random_.draw_boolean(0.3);
  const CommandResult result = co_await writer.client.session.run_command(
      database,
      fmt::sprintf("{'delete': 'parcels', 'deletes': [{'q': {%s}, 'limit': %d}]}", filter,
                   !is_multi),
      is_multi ? CommandKind::unrepeated : CommandKind::retryable_write);
  end_version(index, result);
  if (history_.documents[index].back().outcome == Outcome::completed &&
      result.get_integer("n") != 1)
    recorder_.add_violation("lookup", fmt::format("the delete of {} found no document", filter));
}

Task<> ReferenceWorkload::hand_over_code(Writer& writer) {
  const std::size_t giver = random_.choose_element(writer.document_indexes);
  const std::size_t taker = random_.choose_element(writer.document_indexes);
  const checker::ReferenceVersion last = history_.documents[giver].back();
  if (giver == taker || last.outcome != Outcome::completed) co_return;
  TransactionClient& transactions = writer.transactions;
  transactions.start_transaction(random_.draw_below(cluster_.get_router_addresses().size()));
  const std::array statements{format_update(giver, ++last_number_),
                              format_update(taker, last.code)};
  Outcome outcome = Outcome::completed;
  for (const std::string& statement : statements) {
    const CommandResult result = co_await transactions.run_statement(statement);
    if (ErrorCode(result.get_integer("writeErrors.0.code")) == ErrorCode::duplicate_key)
      recorder_.add_violation("unique_key",
                              fmt::format("a transaction cannot hand over code {}", last.code));
    if (result.get_integer("n") != 1) outcome = Outcome::refused;
    if (outcome == Outcome::refused) break;
  }
  if (outcome == Outcome::completed) {
    const auto found = co_await transactions.find_documents(
        "parcels", fmt::sprintf("'filter': {'code': %d}", last.code));
    if (found && (found->size() != 1 ||
                  std::cmp_not_equal(DocumentView(found->front()).get("_id").to_int64(), taker)))
      recorder_.add_violation("lookup",
                              fmt::format("a transaction misses its own code {}", last.code));
    outcome = co_await transactions.commit_transaction(3);
  } else {
    co_await transactions.send_abort(transactions.get_router_index());
  }
  for (const std::size_t index : {giver, taker}) {
    history_.documents[index].back().outcome = outcome;
    history_.documents[index].back().end_time = cluster_.get_world().get_time();
  }
}

Task<> ReferenceWorkload::look_up_documents(Writer& writer) {
  checker::ReferenceLookup lookup{.start_time = cluster_.get_world().get_time(),
                                  .is_by_code = random_.draw_boolean(0.4)};
  for (int count = random_.choose_value({1, 1, 1, 3}); count > 0; --count)
    lookup.values.push_back(
        random_.draw_between(0, (lookup.is_by_code ? shared_code_count : phone_count_) - 1));
  if (random_.draw_boolean(0.3)) lookup.min_rank = random_.draw_between(1, rank_count - 1);
  std::string arguments =
      fmt::format("'filter': {{'{}': {{'$in': {}}}, 'rank': {{'$gte': {}}}}}",
                  lookup.is_by_code ? "code" : "phones", lookup.values, lookup.min_rank);
  if (!lookup.is_by_code && random_.draw_boolean()) {
    lookup.limit = random_.choose_value({1, 3, 14});
    lookup.is_descending = random_.draw_boolean();
    arguments += fmt::sprintf(", 'sort': {'rank': %d}, 'limit': %d", lookup.is_descending ? -1 : 1,
                              lookup.limit);
  }
  std::optional<std::vector<std::string>> documents;
  if (random_.draw_boolean(0.2)) {
    writer.transactions.start_transaction(
        random_.draw_below(cluster_.get_router_addresses().size()));
    documents = co_await writer.transactions.find_documents("parcels", arguments);
  } else {
    const CommandResult result = co_await writer.client.session.run_command(
        database, "{'find': 'parcels', 'batchSize': 100000, " + arguments + "}",
        CommandKind::primary_read);
    if (!result.is_ok || result.get_integer("cursor.id") != 0) co_return;
    documents.emplace();
    for (const auto& [position, found] :
         result.get_reply().get_path("cursor.firstBatch").as_document())
      documents->emplace_back(found.as_document().bytes());
  }
  if (!documents) co_return;
  for (const std::string& document : *documents) {
    lookup.matches.push_back(
        {static_cast<std::size_t>(DocumentView(document).get("_id").to_int64()),
         static_cast<std::size_t>(DocumentView(document).get("version").to_int64())});
  }
  lookup.end_time = cluster_.get_world().get_time();
  history_.lookups.push_back(std::move(lookup));
}

Task<> ReferenceWorkload::work_on_jobs(Writer& writer) {
  const std::int64_t number = ++last_number_;
  std::string fields = random_.draw_boolean(0.45)
                           ? fmt::sprintf(
                                 "'insert': 'parcels', 'documents': [{'_id': %d, 'depot': %d, "
                                 "'code': %d, 'phones': %d}]",
                                 -number, number % group_count, number, job_phone)
                           : fmt::sprintf(
                                 "'findAndModify': 'parcels', 'query': {'phones': %d}, 'update': "
                                 "{'$set': {'phones': [], 'taker': %d}}",
                                 job_phone, number);
  co_await run_write(writer.client, fields);
  if (!random_.draw_boolean(0.3)) co_return;
  // By then, the job that it has taken may be no candidate any more.
  co_await sleep_for(cluster_.get_client_runtime(), random_.draw_duration(1ms, 300ms));
  writer.client.session.reuse_transaction_number();
  co_await run_write(writer.client, std::move(fields));
}

Task<> ReferenceWorkload::create_index(Client& client, bool is_unique) {
  const std::string index = is_unique
                                ? "'key': {'code': 1}, 'name': 'code', 'unique': true"
                                : fmt::sprintf("'key': {'phones': 1, 'rank': %d}, 'name': 'phones'",
                                               random_.choose_value({1, -1}));
  const CommandResult result = co_await client.administration.run_command(
      database, "{'createIndexes': 'parcels', 'indexes': [{" + index + ", 'global': true}]}");
  if (is_unique && result.is_ok)
    history_.unique_time = std::min(history_.unique_time, cluster_.get_world().get_time());
  if (ErrorCode{result.error_code} == ErrorCode::duplicate_key)
    recorder_.add_violation("unique_key",
                            "the build of the unique index failed without a duplicate");
}

Task<> ReferenceWorkload::move_entries(Client& client) {
  const CommandResult verified = co_await client.administration.run_command(
      database, fmt::sprintf("{'verifyGlobalIndex': 'parcels', 'index': '%s'}",
                             random_.choose_value({"code", "phones"})));
  if (!verified.is_ok) co_return;
  co_await client.administration.run_command(
      "admin",
      fmt::sprintf("{'moveRange': '%s', 'min': {'_id': '%x'}, 'toShard': '%s'}",
                   verified.get_reply().get("entryCollection").as_string(), random_.draw_below(16),
                   random_.choose_element(cluster_.get_shard_names())));
}

Task<> ReferenceWorkload::run_operator(Client& client) {
  while (true) {
    co_await sleep_for(cluster_.get_client_runtime(), random_.draw_duration(1ms, 500ms));
    client.session.select_router(random_.draw_below(cluster_.get_router_addresses().size()));
    const std::uint64_t choice = random_.draw_below(10);
    if (choice < 3) {
      co_await move_entries(client);
    } else if (choice < 6) {
      co_await client.administration.run_command(
          "admin",
          fmt::sprintf("{'moveRange': 'references.parcels', 'min': {'depot': %d}, 'toShard': '%s'}",
                       random_.draw_below(group_count),
                       random_.choose_element(cluster_.get_shard_names())));
    } else if (choice < 9) {
      co_await create_index(client, choice == 6);
    } else {
      co_await client.administration.run_command(database,
                                                 "{'dropIndexes': 'parcels', 'index': 'phones'}");
    }
  }
}

Task<bool> ReferenceWorkload::check_final_state(Client& client) {
  for (const std::string_view name : {"code", "phones"}) {
    const CommandResult result = co_await client.administration.run_command(
        database, fmt::sprintf("{'verifyGlobalIndex': 'parcels', 'index': '%s'}", name));
    if (ErrorCode{result.error_code} == ErrorCode::index_not_found) continue;
    if (!result.is_ok || !result.get_reply().get("complete").is_truthy()) co_return false;
    if (!result.get_reply().get("valid").is_truthy())
      recorder_.add_violation("lookup", document::to_json(result.get_reply()));
  }
  const CommandResult repeated = co_await client.session.run_command(
      database,
      "{'aggregate': 'parcels', 'cursor': {}, 'pipeline': [{'$match': {'taker': {'$gt': 0}}}, "
      "{'$group': {'_id': '$taker', 'count': {'$sum': 1}}}, {'$match': {'count': {'$gt': 1}}}]}",
      CommandKind::primary_read);
  if (!repeated.get_reply().get_path("cursor.firstBatch").as_document().empty())
    recorder_.add_violation(
        "exactly_once", "one command took two jobs: " + document::to_json(repeated.get_reply()));
  co_return repeated.is_ok;
}

void ReferenceWorkload::start_final_check() {
  if (is_enabled_) tasks_.spawn(run_final_check());
}

Task<> ReferenceWorkload::run_final_check() {
  Runtime& runtime = cluster_.get_client_runtime();
  Client client(cluster_, recorder_);
  const MonotonicTime deadline = runtime.get_deadline_after(recovery_timeout);
  while (!is_checked_) {
    is_checked_ = co_await check_final_state(client);
    if (!is_checked_ && runtime.get_monotonic_time() >= deadline) {
      recorder_.add_violation("global_index_liveness",
                              "no complete index: " + client.session.get_last_failure());
      is_checked_ = true;
    }
    co_await sleep_for(runtime, 200ms);
  }
  // A write from before the faults ended may recreate the collection.
  while (true) {
    co_await client.administration.run_command(database, "{'dropDatabase': 1}");
    co_await sleep_for(runtime, 1s);
  }
}

Task<> ReferenceWorkload::finish() {
  while (is_enabled_ && !is_checked_) co_await sleep_for(cluster_.get_client_runtime(), 100ms);
  tasks_.cancel_all();
  for (const checker::Violation& violation : checker::check_lookups(history_))
    recorder_.add_violation(violation.checker, violation.description);
}

}  // namespace waybill::simulation
