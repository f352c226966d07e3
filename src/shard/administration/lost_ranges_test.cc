#include "messages/lost_ranges.h"

#include "shard/shard_fixture.h"
#include "shard/state/storage_keys.h"

namespace waybill::shard {
namespace {

namespace methods = messages::shard_methods;

// Shard 0 has lost all keys of a collection with a unique index on `code`.
class LostRangesTest : public ShardFixture {
 protected:
  void SetUp() override {
    ShardFixture::SetUp();
    metadata_.set_incarnation(2);
    routing::IndexDefinition& index = *metadata_.add_indexes();
    index.set_id(64);
    index.set_name("code");
    index.set_specification(
        document::make_document("{'key': {'code': 1}, 'name': 'code', 'unique': true}"));
    messages::CreateIncarnationRequest request;
    *request.mutable_metadata() = metadata_;
    request.set_shard_version(version_);
    *request.add_owned_intervals() = encode_interval({});
    request.set_lacks_documents(true);
    ASSERT_TRUE(call_shard(0, methods::create_incarnation, request).ok());
  }

  messages::LoadIdentity make_identity() {
    const auto listed = call_shard(0, methods::list_lost_ranges, {}).value();
    messages::LoadIdentity identity;
    identity.set_incarnation(listed.collections(0).incarnation());
    identity.set_term(listed.term());
    identity.set_number(listed.collections(0).ranges().load_number() + 1);
    identity.set_nonce(runtime_.generate_random());
    return identity;
  }

  Status begin_load(const messages::LoadIdentity& identity) {
    messages::BeginLoadRequest request;
    *request.mutable_identity() = identity;
    ASSIGN_OR_RETURN(const auto reply, call_shard(0, methods::begin_load, request));
    EXPECT_TRUE(reply.is_cleared());
    return {};
  }

  // Returns the number of refused documents. Each has its `_id` modulo 100 as its code.
  Result<std::uint64_t> load_documents(const messages::LoadIdentity& identity, std::int32_t min_id,
                                       std::int32_t max_id) {
    messages::LoadDocumentsRequest request;
    *request.mutable_identity() = identity;
    for (std::int32_t id = min_id; id < max_id; ++id) {
      const messages::Statement insert =
          make_insert(id, fmt::format("'n': 0, 'code': {}", id % 100));
      request.add_keys(insert.key());
      request.add_documents(insert.document());
    }
    ASSIGN_OR_RETURN(const auto reply, call_shard(0, methods::load_documents, request));
    return reply.refused_count();
  }

  Status finish_load(const messages::LoadIdentity& identity, bool accepts_loss = false) {
    messages::FinishLoadRequest request;
    *request.mutable_identity() = identity;
    request.set_accepts_loss(accepts_loss);
    RETURN_IF_ERROR(call_shard(0, methods::finish_load, request));
    return {};
  }
};

TEST_F(LostRangesTest, RefusesRequestsUntilTheLoadHasFinished) {
  const messages::LoadIdentity identity = make_identity();
  ASSERT_TRUE(begin_load(identity).ok());
  ASSERT_EQ(load_documents(identity, 0, 10).value(), 0);
  restart_shard(0);
  EXPECT_EQ(read_counter(0, 1).error().code, ErrorCode::range_lost);
  EXPECT_EQ(send_write(0, make_write(make_increment(1))).error().code, ErrorCode::range_lost);
  messages::CollectionSizeRequest size;
  *size.mutable_header() = make_header();
  EXPECT_EQ(call_shard(0, methods::get_collection_size, size).error().code, ErrorCode::range_lost);
  EXPECT_EQ(prepare_move(0, {}), messages::OperationProgress::STATE_FAILED);
  finish_move(false);

  ASSERT_TRUE(finish_load(identity).ok());
  EXPECT_EQ(read_counter(0, 1).value(), 0);
  EXPECT_EQ(call_shard(0, methods::get_collection_size, size)->document_count(), 10);
  move_range(0, {});
}

TEST_F(LostRangesTest, ALoadDeletesWhatAnEarlierOneHasLoaded) {
  const messages::LoadIdentity first = make_identity();
  const messages::LoadIdentity competing = make_identity();
  ASSERT_TRUE(begin_load(first).ok());
  EXPECT_FALSE(begin_load(competing).ok());
  ASSERT_EQ(load_documents(first, 0, 10).value(), 0);
  const messages::LoadIdentity second = make_identity();
  ASSERT_TRUE(begin_load(second).ok());
  EXPECT_FALSE(begin_load(first).ok());
  EXPECT_FALSE(load_documents(first, 10, 20).ok());
  EXPECT_FALSE(finish_load(first).ok());
  ASSERT_EQ(load_documents(second, 100, 103).value(), 0);
  ASSERT_TRUE(finish_load(second).ok());
  EXPECT_EQ(shards_[0]->count_keys(document_tag), 3);
  EXPECT_EQ(shards_[0]->count_keys(index_tag), 3);
}

TEST_F(LostRangesTest, LateDuplicatesChangeNothing) {
  const messages::LoadIdentity identity = make_identity();
  ASSERT_TRUE(begin_load(identity).ok());
  ASSERT_EQ(load_documents(identity, 0, 10).value(), 0);
  ASSERT_TRUE(begin_load(identity).ok());
  EXPECT_EQ(load_documents(identity, 0, 1).value(), 0);
  ASSERT_TRUE(finish_load(identity).ok());
  messages::Statement removal;
  removal.set_kind(messages::STATEMENT_KIND_DELETE);
  removal.set_key(make_id_key(0));
  ASSERT_EQ(send_write(0, make_write(removal))->count(), 1);
  EXPECT_TRUE(begin_load(identity).ok());
  EXPECT_FALSE(load_documents(identity, 0, 10).ok());
  EXPECT_TRUE(finish_load(identity).ok());
  EXPECT_EQ(shards_[0]->count_keys(document_tag), 9);
}

TEST_F(LostRangesTest, AnAcceptedLossKeepsTheDocumentsThatNoIndexRefused) {
  const messages::LoadIdentity before_load = make_identity();
  const messages::LoadIdentity identity = make_identity();
  EXPECT_FALSE(finish_load(identity).ok());
  ASSERT_TRUE(begin_load(identity).ok());
  EXPECT_EQ(load_documents(identity, 0, 105).value(), 5);
  EXPECT_FALSE(finish_load(before_load, /*accepts_loss=*/true).ok());
  ASSERT_TRUE(finish_load(make_identity(), /*accepts_loss=*/true).ok());
  EXPECT_FALSE(load_documents(identity, 105, 106).ok());
  EXPECT_EQ(read_counter(0, 99).value(), 0);
  EXPECT_EQ(read_counter(0, 100).value(), -1);
}

}  // namespace
}  // namespace waybill::shard
