#include <gtest/gtest.h>

#include "messages/change_reader.h"
#include "router/testing/scripted_cluster.h"

namespace waybill::router {
namespace {

using document::DocumentView;
using messages::ChangesReply;
using messages::ChangesRequest;

class ChangeMergerTest : public ::testing::Test {
 protected:
  // Source 0 is the config service.
  Task<Result<ChangesReply>> read_changes(std::size_t source_id) {
    ChangesReply reply;
    // Without a cursor, the removal would be read before the shard's fetch starts.
    reply.set_next_index(1);
    if (!is_removed) co_return reply;
    if (source_id == 0) {
      messages::Change& removal = *reply.add_changes();
      removal.set_kind(messages::Change::SHARD_REMOVAL);
      removal.set_time(1);
      removal.mutable_shard()->set_id(2);
    }
    if (source_id != 2) co_return reply;
    ++removed_shard_call_count;
    co_await sleep_for(cluster.runtime, 10ms);
    co_return make_error(ErrorCode::unavailable, "scripted");
  }

  testing::ScriptedCluster cluster;
  bool is_removed = false;
  int removed_shard_call_count = 0;
};

TEST_F(ChangeMergerTest, ShardIsRemovedBeforeTheStartTimeWhileItsFetchIsPending) {
  for (std::size_t source_id = 0; source_id < cluster.servers.size(); ++source_id) {
    cluster.servers[source_id].register_handler(
        messages::read_changes_method,
        [this, source_id](ChangesRequest&& /*request*/) { return read_changes(source_id); });
  }
  const std::string opened = cluster.run_command(
      "{'aggregate': 'parcels', 'cursor': {}, 'pipeline': [{'$changeStream': "
      "{'startAtOperationTime': {'$timestamp': {'t': 4000000000, 'i': 1}}}}]}");
  ASSERT_TRUE(DocumentView(opened).get("code").is_missing())
      << document::to_json(DocumentView(opened));
  const std::string get_more =
      fmt::format("{{'getMore': {{'$numberLong': '{}'}}, 'collection': 'parcels'}}",
                  DocumentView(opened).get_path("cursor.id").as_int64());

  is_removed = true;
  EXPECT_TRUE(DocumentView(cluster.run_command(get_more)).get("code").is_missing());
  EXPECT_GT(std::exchange(removed_shard_call_count, 0), 0);
  EXPECT_TRUE(DocumentView(cluster.run_command(get_more)).get("code").is_missing());
  EXPECT_EQ(removed_shard_call_count, 0);
}

}  // namespace
}  // namespace waybill::router
