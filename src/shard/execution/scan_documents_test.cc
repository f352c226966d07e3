#include "shard/shard_fixture.h"

namespace waybill::shard {
namespace {

class ScanDocumentsTest : public ShardFixture {
 protected:
  Task<Result<messages::ScanReply>> call_scan(messages::ScanRequest request) {
    const rpc::Peer peer{get_name(0), get_name(0) + ":7000"};
    co_return co_await client_.call(messages::shard_methods::scan_documents, peer, request,
                                    runtime_.get_deadline_after(30s));
  }
};

TEST_F(ScanDocumentsTest, ConcurrentScansWaitForOneToSkipALongRunOfRemovedKeys) {
  const auto removed_count =
      static_cast<std::int32_t>(storage::Options().max_inline_tombstones) + 1;
  insert_documents(removed_count + 1);
  for (std::int32_t id = 0; id < removed_count; ++id) {
    messages::Statement statement;
    statement.set_kind(messages::STATEMENT_KIND_DELETE);
    statement.set_key(make_id_key(id));
    ASSERT_EQ(send_write(0, make_write(statement))->count(), 1);
  }
  messages::ScanRequest request;
  *request.mutable_header() = make_header();
  *request.add_intervals() = encode_interval({});
  std::vector<Task<Result<messages::ScanReply>>> calls;
  constexpr int scan_count = 32;
  calls.reserve(scan_count);
  for (int count = 0; count < scan_count; ++count) calls.push_back(call_scan(request));
  int resumed_count = 0;
  for (Result<messages::ScanReply> reply :
       runtime_.run_task(when_all(runtime_, std::move(calls)))) {
    if (reply->documents().empty()) {
      ++resumed_count;
      *request.mutable_position() = reply->next_position();
      reply = runtime_.run_task(call_scan(request));
    }
    ASSERT_EQ(reply->documents_size(), 1);
    EXPECT_EQ(document::DocumentView(reply->documents(0)).get("_id").to_int64(), removed_count);
  }
  // The simulated engine lets about half of the scans read on the loop thread.
  EXPECT_GE(resumed_count, scan_count / 4);
}

}  // namespace
}  // namespace waybill::shard
