#include "document/builder.h"
#include "shard/read/scan_snapshots.h"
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

class ScanSnapshotTest : public ShardFixture {
 protected:
  void SetUp() override {
    store_options_.cache_bytes = 128 * mebibyte;
    routing::IndexDefinition& index = *metadata_.add_indexes();
    index.set_id(64);
    index.set_specification(document::make_document("{'key': {'n': 1}, 'name': 'n_1'}"));
    ShardFixture::SetUp();
    insert_documents(3);
  }

  Result<messages::ScanReply> read_batch(const messages::ScanReply& previous = {},
                                         std::uint64_t limit = 0) {
    messages::ScanRequest request;
    *request.mutable_header() = make_header();
    *request.add_intervals() = encode_interval({});
    request.set_sort(document::make_document("{'n': 1}"));
    request.set_max_documents(1);
    request.set_limit(limit);
    request.set_snapshot_id(previous.snapshot_id());
    if (previous.has_next_position()) *request.mutable_position() = previous.next_position();
    return call_shard(0, messages::shard_methods::scan_documents, request);
  }
};

TEST_F(ScanSnapshotTest, EndsWithItsReleaseOrTimeout) {
  EXPECT_EQ(read_batch({}, 1)->snapshot_id(), 0);
  const messages::ScanReply released = read_batch().value();
  const messages::ScanReply idle = read_batch().value();
  messages::ReleaseSnapshotRequest release;
  release.set_snapshot_id(released.snapshot_id());
  ASSERT_TRUE(call_shard(0, messages::shard_methods::release_snapshot, release).ok());
  EXPECT_EQ(read_batch(released).error().code, ErrorCode::unavailable);
  EXPECT_TRUE(read_batch(idle).ok());
  world_.run_for(ScanSnapshots::idle_timeout + 1s);
  EXPECT_EQ(read_batch(idle).error().code, ErrorCode::unavailable);
}

TEST_F(ScanSnapshotTest, LeastRecentlyUsedEndsAboveTheMemoryBound) {
  const messages::ScanReply active = read_batch().value();
  const std::string text(200'000, 'x');
  std::vector<messages::ScanReply> idle;
  for (std::int32_t id = 3; id < 500; ++id) {
    messages::Statement insert = make_insert(id);
    insert.set_document(document::Builder()
                            .append_int32("_id", id)
                            .append_int32("n", 1)
                            .append_string("text", text)
                            .finish());
    ASSERT_EQ(send_write(0, make_write(insert))->count(), 1);
    if (id % 10 == 0) idle.push_back(read_batch().value());
    ASSERT_TRUE(read_batch(active).ok());
  }
  world_.run_for(1s);
  EXPECT_EQ(read_batch(idle.front()).error().code, ErrorCode::unavailable);
  EXPECT_TRUE(read_batch(idle.back()).ok());
}

}  // namespace
}  // namespace waybill::shard
