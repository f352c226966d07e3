#include "messages/change_reader.h"
#include "messages/restore.h"
#include "shard/shard_fixture.h"

namespace waybill::shard {
namespace {

class RestoreDocumentsTest : public ShardFixture {
 protected:
  static constexpr std::int32_t document_count = 100;
  static constexpr std::size_t padding_bytes = 1500;

  void SetUp() override {
    options_.slice_bytes = 16 * kibibyte;
    ShardFixture::SetUp();
    routing::IndexDefinition& index = *metadata_.add_indexes();
    index.set_id(1);
    index.set_specification(document::make_document("{'key': {'n': 1}, 'name': 'n_1'}"));
    create_incarnation(2);
  }

  static messages::Statement make_restored(std::int32_t id) {
    return make_insert(id, fmt::format("'n': {}, 'p': '{:p>{}}'", id, "", padding_bytes));
  }

  messages::RestoreDocumentsRequest make_request() const {
    messages::RestoreDocumentsRequest request;
    *request.mutable_write()->mutable_header() = make_header();
    for (std::int32_t id = 0; id < document_count; ++id)
      *request.mutable_write()->add_statements() = make_restored(id);
    return request;
  }

  std::vector<std::uint32_t> list_skipped(const messages::RestoreDocumentsRequest& request) {
    const auto reply = call_shard(0, messages::shard_methods::restore_documents, request).value();
    return {reply.skipped_indexes().begin(), reply.skipped_indexes().end()};
  }

  Task<> store_reply(messages::RestoreDocumentsRequest request, bool& is_finished) {
    const rpc::Peer peer{get_name(0), get_name(0) + ":7000"};
    const auto reply = co_await client_.call(messages::shard_methods::restore_documents, peer,
                                             request, runtime_.get_deadline_after(30s));
    is_finished = reply.ok() && reply->skipped_indexes().empty();
  }

  std::int64_t count_documents() {
    messages::CollectionSizeRequest request;
    *request.mutable_header() = make_header();
    return call_shard(0, messages::shard_methods::get_collection_size, request)->document_count();
  }
};

TEST_F(RestoreDocumentsTest, ReadersOfChangesSeeEachDocumentAsAnInsert) {
  ASSERT_EQ(count_documents(), 0);
  ASSERT_TRUE(list_skipped(make_request()).empty());
  EXPECT_GT(world_.get_probe_count("shard_compressed_run_logged"), 1);
  EXPECT_EQ(count_documents(), document_count);
  restart_shard(0);
  EXPECT_EQ(shards_[0]->count_keys("i"), document_count);
  EXPECT_EQ(*read_counter(0, 99), 99);
  EXPECT_EQ(count_documents(), document_count);

  messages::ChangesRequest request;
  request.set_max_bytes(16 * mebibyte);
  messages::ChangesReply reply;
  reply.set_complete_time(1);
  for (bool is_truncated = true; is_truncated;) {
    request.set_after_time(reply.complete_time());
    const auto page = call_shard(0, messages::read_changes_method, request).value();
    reply.MergeFrom(page);
    is_truncated = page.is_truncated();
  }
  ASSERT_EQ(reply.changes_size(), document_count);
  for (std::int32_t id = 0; id < document_count; ++id) {
    const messages::Change& change = reply.changes(id);
    EXPECT_EQ(change.kind(), messages::Change::INSERT);
    EXPECT_EQ(change.document(), make_restored(id).document());
    EXPECT_EQ(change.document_key(), document::make_document(fmt::format("{{'_id': {}}}", id)));
  }
}

TEST_F(RestoreDocumentsTest, ReplacesNoDocumentOfAClient) {
  ASSERT_EQ(send_write(0, make_write(make_insert(50)))->count(), 1);
  restart_shard(0);
  const std::vector<std::uint32_t> skipped = list_skipped(make_request());
  EXPECT_EQ(std::ranges::count(skipped, 50), 1);
  EXPECT_LT(skipped.size(), document_count);
  EXPECT_EQ(*read_counter(0, 50), 0);
  EXPECT_EQ(shards_[0]->count_keys("d"), document_count - skipped.size() + 1);
}

TEST_F(RestoreDocumentsTest, AWriteSeesARunThatIsNotCommitted) {
  bool is_finished = false;
  TaskGroup tasks(runtime_);
  tasks.spawn(store_reply(make_request(), is_finished));
  ASSERT_TRUE(
      world_.run_until([&] { return world_.get_probe_count("shard_compressed_run_logged") > 0; }));
  EXPECT_EQ(send_write(0, make_write(make_increment(0)))->count(), 1);
  ASSERT_TRUE(world_.run_until([&] { return is_finished; }));
  EXPECT_EQ(*read_counter(0, 0), 1);
  EXPECT_EQ(shards_[0]->count_keys("i"), document_count);
}

TEST_F(RestoreDocumentsTest, SkipsEverythingUnderAStaleVersion) {
  messages::RestoreDocumentsRequest request = make_request();
  request.set_index_version(metadata_.index_version() + 1);
  EXPECT_EQ(list_skipped(request).size(), document_count);
  request = make_request();
  move_range(0, {.min = make_id_key(50)});
  EXPECT_EQ(list_skipped(request).size(), document_count);
  EXPECT_EQ(shards_[0]->count_keys("d"), 0);
}

TEST_F(RestoreDocumentsTest, AMoveCarriesWhatIsRestoredDuringItsCopyAndRefusesItAtItsFence) {
  namespace methods = messages::shard_methods;
  messages::BeginTransferRequest begin;
  begin.set_migration_id(++migration_id_);
  begin.set_incarnation(metadata_.incarnation());
  *begin.mutable_interval() = encode_interval({});
  begin.set_key_version(metadata_.key_version());
  messages::FetchChunkRequest fetch;
  fetch.set_migration_id(migration_id_);
  fetch.set_transfer_id(call_shard(0, methods::begin_transfer, begin)->transfer_id());
  fetch.set_chunk_bytes(mebibyte);
  fetch.set_sequence(1);
  ASSERT_TRUE(call_shard(0, methods::fetch_chunk, fetch)->is_caught_up());
  ASSERT_TRUE(list_skipped(make_request()).empty());
  fetch.set_sequence(2);
  EXPECT_EQ(call_shard(0, methods::fetch_chunk, fetch)->keys_size(), document_count);

  fetch.set_sequence(3);
  fetch.set_acknowledged_sequence(2);
  fetch.set_requires_fence(true);
  ASSERT_TRUE(call_shard(0, methods::fetch_chunk, fetch)->is_final());
  messages::RestoreDocumentsRequest request = make_request();
  for (std::int32_t id = 0; id < document_count; ++id)
    *request.mutable_write()->mutable_statements(id) = make_restored(document_count + id);
  EXPECT_EQ(list_skipped(request).size(), document_count);
}

}  // namespace
}  // namespace waybill::shard
