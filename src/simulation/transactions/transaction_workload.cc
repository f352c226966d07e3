#include "simulation/transactions/transaction_workload.h"

#include <fmt/printf.h>

#include "checker/isolation/isolation.h"
#include "simulation/recovery_check.h"

namespace waybill::simulation {

TransactionWorkload::TransactionWorkload(Cluster& cluster, Recorder& recorder,
                                         ParameterSource& source)
    : cluster_(cluster),
      recorder_(recorder),
      random_(cluster.get_world().get_random().fork()),
      is_enabled_(source.draw_switch("transactions", 0.4)),
      commands_(source, {{"ledger_move", 12, &TransactionWorkload::move_range},
                         {"ledger_rekey", 3, &TransactionWorkload::shard_ledgers},
                         {"ledger_index", 3, &TransactionWorkload::change_index},
                         {"ledger_drop", 1, &TransactionWorkload::end_generation}}),
      ledgers_(cluster, recorder, random_),
      transfers_(cluster, random_),
      stream_(cluster, recorder, transfers_, random_),
      has_stream_(source.draw_switch("transfer_stream", 0.5)),
      has_backups_(source.draw_switch("transfer_backups", 0.4)),
      tasks_(cluster.get_client_runtime()) {
  source.draw_value("transaction_session_count", session_count_, {2, 4, 6});
  source.draw_value("transaction_attempt_timeout", attempt_timeout_, {50ms, 500ms, 2s});
}

Task<> TransactionWorkload::create_collections() {
  if (!is_enabled_) co_return;
  Client client(cluster_, recorder_);
  for (const std::string& collection : {account_collection, ledgers_.get_collection()}) {
    if (random_.draw_boolean(0.1)) continue;
    co_await shard_collection(client, collection);
    for (int count = 0; count < 4; ++count) co_await move_range_of(client, collection);
  }
  for (int count = 0; count < 2; ++count) co_await change_index(client);
  Runtime& runtime = cluster_.get_client_runtime();
  const MonotonicTime deadline = runtime.get_deadline_after(recovery_timeout);
  while (runtime.get_monotonic_time() < deadline) {
    const bool is_created = co_await TransferWorkload::create_accounts(client.session);
    if (is_created && has_stream_) co_await stream_.open();
    if (is_created) co_return;
    co_await sleep_for(runtime, 100ms);
  }
  recorder_.add_violation("startup", "no accounts: " + client.session.get_last_failure());
  is_enabled_ = false;
}

void TransactionWorkload::start() {
  if (!is_enabled_) return;
  const RetryPolicy policy = {.attempt_timeout = attempt_timeout_};
  for (int index = 0; index < session_count_; ++index) {
    tasks_.spawn(run_session(transaction_clients_.emplace_back(cluster_, recorder_, policy),
                             clients_.emplace_back(cluster_, recorder_, policy)));
  }
  tasks_.spawn(stream_.follow_changes());
  if (has_backups_) tasks_.spawn(run_transfer_backups(cluster_, recorder_, transfers_));
  const RetryPolicy operator_policy = {.attempt_timeout = 2s};
  tasks_.spawn(run_operator(clients_.emplace_back(cluster_, recorder_, operator_policy)));
}

Task<> TransactionWorkload::run_session(TransactionClient& transactions, Client& client) {
  while (true) {
    co_await sleep_for(cluster_.get_client_runtime(), random_.draw_duration(0s, 20ms));
    const std::uint64_t choice = random_.draw_below(16);
    if (choice < 5) {
      co_await ledgers_.run_transaction(transactions);
    } else if (choice < 6) {
      co_await ledgers_.run_snapshot_session(transactions);
    } else if (choice < 11) {
      co_await transfers_.run_transfer(transactions);
    } else if (choice < 13) {
      co_await transfers_.read_balances(transactions);
    } else {
      for (int count = 0; count < 4; ++count) {
        client.session.select_router(random_.draw_below(cluster_.get_router_addresses().size()));
        co_await ledgers_.run_single_operation(client.session);
      }
    }
  }
}

Task<> TransactionWorkload::run_operator(Client& client) {
  while (const auto* entry = commands_.choose_entry(random_)) {
    co_await sleep_for(cluster_.get_client_runtime(), random_.draw_duration(1ms, 600ms));
    client.session.select_router(random_.draw_below(cluster_.get_router_addresses().size()));
    co_await (this->*entry->behavior)(client);
  }
}

std::string TransactionWorkload::draw_collection() {
  return random_.draw_boolean() ? account_collection : ledgers_.get_collection();
}

Task<> TransactionWorkload::shard_collection(Client& client, std::string collection) {
  const std::string& field =
      shard_key_fields_.try_emplace(collection, random_.choose_value({"_id", "depot"}))
          .first->second;
  co_await client.administration.run_command(
      "admin", fmt::sprintf("{'shardCollection': '%s.%s', 'key': {'%s': 1}}", transaction_database,
                            collection, field));
}

Task<> TransactionWorkload::move_range_of(Client& client, std::string collection) {
  const auto field = shard_key_fields_.find(collection);
  if (field == shard_key_fields_.end()) co_return;
  const std::int64_t min = random_.draw_between(0, LedgerWorkload::list_count - 1);
  co_await client.administration.run_command(
      "admin", fmt::sprintf("{'moveRange': '%s.%s', 'min': {'%s': %d}, 'toShard': '%s'}",
                            transaction_database, collection, field->second, min,
                            random_.choose_element(cluster_.get_shard_names())));
}

Task<> TransactionWorkload::change_index(Client& client) {
  const std::string collection = draw_collection();
  const std::string field = collection == account_collection
                                ? "balance"
                                : random_.choose_value({"length", "events", "depot"});
  const std::string json =
      random_.draw_boolean(0.8)
          ? fmt::sprintf("{'createIndexes': '%s', 'indexes': [{'key': {'%s': 1}, 'name': '%s'}]}",
                         collection, field, field)
          : fmt::sprintf("{'dropIndexes': '%s', 'index': '%s'}", collection, field);
  co_await client.administration.run_command(transaction_database, json);
}

Task<> TransactionWorkload::end_generation(Client& client) {
  const std::string collection = ledgers_.get_collection();
  ledgers_.begin_generation();
  if (random_.draw_boolean()) {
    co_await client.administration.run_command(transaction_database,
                                               fmt::sprintf("{'drop': '%s'}", collection));
  } else {
    co_await client.administration.run_command(
        "admin",
        fmt::sprintf("{'renameCollection': '%s.%s', 'to': '%s.closed', 'dropTarget': true}",
                     transaction_database, collection, transaction_database));
  }
  co_await shard_ledgers(client);
  for (int count = 0; count < 2; ++count) co_await move_range_of(client, ledgers_.get_collection());
}

Task<bool> TransactionWorkload::read_final_state(TransactionClient& transactions, Client& client) {
  const checker::Outcome outcome = co_await transfers_.run_transfer(transactions);
  if (outcome != checker::Outcome::completed) co_return false;
  const bool has_balances = co_await transfers_.read_balances(transactions);
  const bool has_lists = co_await ledgers_.read_all_lists(client.session);
  const CommandResult statistics = co_await client.session.run_command(
      transaction_database, fmt::sprintf("{'collStats': '%s'}", account_collection),
      CommandKind::primary_read);
  if (statistics.is_ok &&
      std::cmp_not_equal(statistics.get_integer("count"), TransferWorkload::account_count)) {
    recorder_.add_violation("transaction_count", fmt::format("collStats counts {} accounts",
                                                             statistics.get_integer("count")));
  }
  if (!has_balances || !has_lists || !statistics.is_ok) co_return false;
  co_return !has_stream_ || co_await stream_.catch_up();
}

void TransactionWorkload::start_final_check() {
  if (is_enabled_) tasks_.spawn(run_final_check());
}

Task<> TransactionWorkload::run_final_check() {
  co_await check_final_state();
  is_checked_ = true;
  Client client(cluster_, recorder_);
  // A write from before the faults ended may recreate a collection.
  while (true) {
    co_await client.administration.run_command(transaction_database, "{'dropDatabase': 1}");
    co_await sleep_for(cluster_.get_client_runtime(), 1s);
  }
}

Task<> TransactionWorkload::finish() {
  while (is_enabled_ && !is_checked_) co_await sleep_for(cluster_.get_client_runtime(), 100ms);
  tasks_.cancel_all();
}

Task<> TransactionWorkload::check_final_state() {
  Runtime& runtime = cluster_.get_client_runtime();
  TransactionClient transactions(cluster_, recorder_);
  Client client(cluster_, recorder_);
  // The faults may have prevented it, and transactions need it.
  std::ignore = co_await cluster_.finalize_upgrade(runtime.get_deadline_after(recovery_timeout));
  const MonotonicTime deadline = runtime.get_deadline_after(recovery_timeout);
  while (true) {
    const bool is_read = co_await read_final_state(transactions, client);
    if (is_read) break;
    if (runtime.get_monotonic_time() >= deadline) {
      recorder_.add_violation("transaction_liveness",
                              fmt::format("in a transaction: {}; outside: {}",
                                          transactions.get_session().get_last_failure(),
                                          client.session.get_last_failure()));
      break;
    }
    co_await sleep_for(runtime, 200ms);
  }
}

Status TransactionWorkload::add_restored_state(const std::string& directory,
                                               const backup::Manifest& manifest) {
  if (!is_enabled_) return {};
  return add_backup_snapshot(cluster_.get_client_runtime().get_file_system(), directory, manifest,
                             Duration::zero(), transfers_);
}

void TransactionWorkload::record_violations() {
  checker::Violations violations = checker::check_isolation(ledgers_.get_history()).value();
  std::ranges::move(checker::check_transfers(transfers_.get_history()),
                    std::back_inserter(violations));
  for (const checker::Violation& violation : violations)
    recorder_.add_violation(violation.checker, violation.description);
}

}  // namespace waybill::simulation
