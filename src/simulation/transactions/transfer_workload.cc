#include "simulation/transactions/transfer_workload.h"

#include <fmt/printf.h>

namespace waybill::simulation {
namespace {

using checker::Outcome;
using document::DocumentView;

std::string format_account(std::size_t account, std::int64_t balance) {
  return fmt::sprintf("{'_id': %d, 'depot': %d, 'balance': %d}", account, account, balance);
}

std::string format_increment(std::size_t account, std::int64_t amount) {
  return fmt::sprintf("{'q': {'_id': %d}, 'u': {'$inc': {'balance': %d}}}", account, amount);
}

}  // namespace

TransferWorkload::TransferWorkload(Cluster& cluster, simulated_runtime::Random& random)
    : cluster_(cluster), random_(random) {
  history_.initial_balances.assign(account_count, initial_balance);
}

Task<bool> TransferWorkload::create_accounts(Session& session) {
  std::vector<std::string> upserts;
  upserts.reserve(account_count);
  for (std::size_t account = 0; account < account_count; ++account) {
    upserts.push_back(fmt::sprintf("{'q': {'_id': %d, 'depot': %d}, 'u': %s, 'upsert': true}",
                                   account, account, format_account(account, initial_balance)));
  }
  const std::string json = fmt::format("{{'update': '{}', 'updates': [{}]}}", account_collection,
                                       fmt::join(upserts, ", "));
  co_return is_success(
      co_await session.run_command(transaction_database, json, CommandKind::retryable_write));
}

Task<bool> TransferWorkload::write_transfer(TransactionClient& client, checker::Transfer transfer) {
  const std::size_t source = transfer.source_account;
  const auto found = co_await client.find_documents(account_collection,
                                                    fmt::sprintf("'filter': {'_id': %d}", source));
  if (!found || found->empty()) co_return false;
  const std::int64_t balance =
      DocumentView(found->front()).get("balance").to_int64() - transfer.amount;
  if (balance < 0) co_return false;
  const std::string credit = format_increment(transfer.target_account, transfer.amount);
  const std::string update = fmt::sprintf("'update': '%s', 'updates': ", account_collection);
  const std::vector<std::vector<std::string>> variants = {
      {update + fmt::sprintf("[%s, %s]", format_increment(source, -transfer.amount), credit)},
      {update + "[" + credit + "]", update + fmt::sprintf("[{'q': {'_id': %d}, 'u': %s}]", source,
                                                          format_account(source, balance))},
      {fmt::sprintf("'delete': '%s', 'deletes': [{'q': {'depot': %d}, 'limit': 0}]",
                    account_collection, source),
       update + "[" + credit + "]",
       fmt::sprintf("'insert': '%s', 'documents': [%s]", account_collection,
                    format_account(source, balance))},
      {update + fmt::sprintf("[{'q': {'_id': {'$in': [%d, %d]}}, 'u': {'$inc': {'balance': %d}}, "
                             "'multi': true}, %s]",
                             source, transfer.target_account, transfer.amount,
                             format_increment(source, -2 * transfer.amount))}};
  for (const std::string& fields : random_.choose_element(variants)) {
    const CommandResult result = co_await client.run_statement(fields);
    if (!is_success(result)) co_return false;
  }
  co_return true;
}

Task<Outcome> TransferWorkload::run_transfer(TransactionClient& client) {
  client.start_transaction(random_.draw_below(cluster_.get_router_addresses().size()));
  const Duration start_time = cluster_.get_world().get_time();
  const std::size_t source = random_.draw_below(account_count);
  const std::size_t target = (source + 1 + random_.draw_below(account_count - 1)) % account_count;
  const std::size_t index = history_.transfers.size();
  history_.transfers.push_back(
      {start_time, start_time, Outcome::refused, source, target, random_.draw_between(1, 60)});
  const bool is_written = co_await write_transfer(client, history_.transfers[index]);
  Outcome outcome = Outcome::refused;
  if (is_written) {
    history_.transfers[index].outcome = Outcome::unknown;
    outcome = co_await client.commit_transaction(6);
  } else {
    co_await client.send_abort(client.get_router_index());
  }
  history_.transfers[index].outcome = outcome;
  history_.transfers[index].end_time = cluster_.get_world().get_time();
  co_return outcome;
}

Task<bool> TransferWorkload::read_balances(TransactionClient& client) {
  const std::size_t router_index = random_.draw_below(cluster_.get_router_addresses().size());
  if (random_.draw_boolean()) {
    client.start_transaction(router_index);
  } else {
    client.start_snapshot_session(router_index);
  }
  const Duration start_time = cluster_.get_world().get_time();
  const char* const arguments =
      random_.choose_value({"'filter': {}", "'sort': {'balance': 1}, 'batchSize': 1",
                            "'filter': {'balance': {'$gte': -1000}}, 'batchSize': 3"});
  const auto documents = co_await client.find_documents(account_collection, arguments);
  if (documents) add_snapshot(start_time, *documents);
  co_return documents.has_value();
}

void TransferWorkload::add_snapshot(Duration start_time, std::span<const std::string> documents) {
  checker::BalanceSnapshot& snapshot =
      history_.snapshots.emplace_back(start_time, cluster_.get_world().get_time());
  for (const std::string& bytes : documents) {
    const DocumentView account(bytes);
    snapshot.balances.push_back({static_cast<std::size_t>(account.get("_id").to_int64()),
                                 account.get("balance").to_int64()});
  }
}

}  // namespace waybill::simulation
