// Options and commands whose effect shows only after a long time.

#include <gtest/gtest.h>

#include "router/services.h"
#include "router/testing/scripted_cluster.h"
#include "router/transaction/transaction_registry.h"

namespace waybill::router {
namespace {

using document::DocumentView;
using testing::ScriptedCluster;

constexpr std::string_view session =
    "{'id': {'$binary': {'base64': 'AAAAAAAAAAAAAAAAAAAAAA==', 'subType': '04'}}}";

std::int64_t get_number(const std::string& reply, std::string_view path) {
  return DocumentView(reply).get_path(path).to_exact_int64().value_or(-1);
}

messages::ScanReply scan_without_end(const messages::ScanRequest&) {
  messages::ScanReply reply;
  reply.add_documents(document::make_document("{'_id': 1}"));
  reply.mutable_next_position()->set_key("next");
  return reply;
}

std::int64_t open_cursor(ScriptedCluster& cluster, std::string_view option) {
  cluster.scan_documents = scan_without_end;
  const std::string command = fmt::format(
      "{{'find': 'a', 'filter': {{'_id': {{'$lt': 9}}}}, 'batchSize': 1, 'lsid': {}, {}}}", session,
      option);
  return get_number(cluster.run_command(command), "cursor.id");
}

std::string read_next_batch(ScriptedCluster& cluster, std::int64_t id) {
  return cluster.run_command(
      fmt::format("{{'getMore': {}, 'collection': 'a', 'batchSize': 1, 'lsid': {}}}", id, session));
}

TEST(RouterSessionTest, OneUsersTransactionsLockOutNoOtherUser) {
  ScriptedCluster cluster;
  Runtime& runtime = cluster.runtime;
  Services services(runtime, {"cluster", "router", ""}, ScriptedCluster::make_config_set(), {});
  const auto start_transactions = [&](const std::string& user_name) {
    int count = 0;
    while (services.transactions->start_transaction({user_name, std::to_string(count)}, 1).ok())
      ++count;
    return count;
  };
  EXPECT_EQ(start_transactions("first"), 100'000);
  EXPECT_EQ(start_transactions("second"), 50'000);
  cluster.world.run_for(3min);
  EXPECT_EQ(start_transactions("second"), 100'000);
}

TEST(RouterSessionTest, RefreshKeepsACursorWithoutTimeoutOpen) {
  ScriptedCluster cluster;
  const std::int64_t id = open_cursor(cluster, "'noCursorTimeout': true");
  for (int count = 0; count < 3; ++count) {
    cluster.world.run_for(20min);
    cluster.run_command(fmt::format("{{'refreshSessions': [{}]}}", session));
  }
  EXPECT_EQ(get_number(read_next_batch(cluster, id), "ok"), 1);
  cluster.world.run_for(32min);
  EXPECT_EQ(get_number(read_next_batch(cluster, id), "code"), 43);
}

TEST(RouterSessionTest, MaxTimeOfAQueryCoversItsLaterBatches) {
  ScriptedCluster cluster;
  const std::int64_t id = open_cursor(cluster, "'maxTimeMS': 1000");
  cluster.answer_delay = 50ms;
  cluster.world.run_for(1min);
  int batch_count = 0;
  std::string reply;
  do {
    reply = read_next_batch(cluster, id);
  } while (get_number(reply, "ok") == 1 && ++batch_count < 100);
  EXPECT_EQ(get_number(reply, "code"), 50);
  EXPECT_GT(batch_count, 10);
  EXPECT_LE(batch_count, 20);
}

TEST(RouterSessionTest, WriteTimeoutEndsAWriteThatMakesNoProgress) {
  ScriptedCluster cluster;
  cluster.answer_delay = 5s;
  const std::string reply =
      cluster.run_command("{'insert': 'a', 'documents': [{}], 'writeConcern': {'wtimeout': 500}}");
  EXPECT_EQ(get_number(reply, "code"), 262);
}

}  // namespace
}  // namespace waybill::router
