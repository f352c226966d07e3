#include <fmt/ranges.h>

#include <ranges>

#include "query/index_specification.h"
#include "shard/shard_fixture.h"

namespace waybill::shard {
namespace {

namespace methods = messages::shard_methods;
using document::make_document;
using messages::OperationProgress;

class SchemaChangesTest : public ShardFixture {
 protected:
  OperationProgress add_index(std::string_view specification, std::uint32_t wait_ms = 10'000) {
    metadata_.set_index_version(metadata_.index_version() + 1);
    const std::string bytes = make_document(specification);
    const auto parsed = query::IndexSpecification::parse(document::DocumentView(bytes)).value();
    routing::IndexDefinition& index = *metadata_.add_indexes();
    index.set_id(metadata_.index_version() * 64);
    index.set_name(parsed.name);
    index.set_specification(parsed.document);
    return send_indexes(wait_ms);
  }

  OperationProgress send_indexes(std::uint32_t wait_ms = 10'000) {
    messages::SetIndexesRequest request;
    *request.mutable_metadata() = metadata_;
    request.set_wait_ms(wait_ms);
    return call_shard(0, methods::set_indexes, request).value();
  }

  OperationProgress rekey_collection(std::string_view shard_key, std::uint32_t wait_ms = 10'000) {
    messages::RekeyCollectionRequest request;
    request.set_operation_id(1);
    *request.mutable_metadata() = metadata_;
    request.mutable_metadata()->set_shard_key(make_document(shard_key));
    request.mutable_metadata()->set_key_version(2);
    request.set_shard_version(2);
    request.set_wait_ms(wait_ms);
    return call_shard(0, methods::rekey_collection, request).value();
  }

  messages::ScanReply scan_documents(int shard, std::string_view filter,
                                     const KeyInterval& interval = {}) {
    messages::ScanRequest request;
    *request.mutable_header() = make_header();
    *request.add_intervals() = encode_interval(interval);
    request.set_restrict_to_owned(true);
    request.set_filter(make_document(filter));
    return call_shard(shard, methods::scan_documents, request).value();
  }
};

TEST_F(SchemaChangesTest, IndexIsBuiltMaintainedMigratedAndDropped) {
  insert_documents(10);
  ASSERT_EQ(add_index("{'key': {'n': 1}, 'name': 'n_1'}").state(),
            OperationProgress::STATE_SUCCEEDED);
  ASSERT_EQ(send_write(0, make_write(make_increment(7)))->count(), 1);
  move_range(0, {.min = make_id_key(5)});
  const messages::ScanReply reply = scan_documents(1, "{'n': 1}");
  EXPECT_EQ(reply.documents_size(), 1);
  EXPECT_EQ(reply.examined_documents(), 1);
  world_.run_for(1s);
  EXPECT_EQ(shards_[0]->count_keys("i"), 5);

  metadata_.clear_indexes();
  metadata_.set_index_version(2);
  ASSERT_EQ(send_indexes().state(), OperationProgress::STATE_SUCCEEDED);
  EXPECT_EQ(shards_[0]->count_keys("i"), 0);
}

TEST_F(SchemaChangesTest, IndexRemovalSucceedsOnceAFullDiskHasSpace) {
  store_options_.cache_bytes = 800'000;
  restart_shard(0);
  ASSERT_EQ(add_index("{'key': {'n': 1}, 'name': 'n_1'}").state(),
            OperationProgress::STATE_SUCCEEDED);
  bool& is_full = world_.get_host(get_name(0)).disk.get_faults().is_full;
  // The document exceeds the memtable's headroom, and its write-back fails.
  const std::string fields = fmt::format("'n': 0, 'label': '{}'", std::string(140'000, 'x'));
  ASSERT_TRUE(send_write(0, make_write(make_insert(1, fields))).ok());
  is_full = true;
  world_.run_for(100ms);

  metadata_.clear_indexes();
  metadata_.set_index_version(2);
  messages::SetIndexesRequest request;
  *request.mutable_metadata() = metadata_;
  request.set_wait_ms(1000);
  EXPECT_FALSE(call_shard(0, methods::set_indexes, request).ok());

  is_full = false;
  world_.run_for(2s);
  EXPECT_EQ(send_indexes().state(), OperationProgress::STATE_SUCCEEDED);
  EXPECT_EQ(shards_[0]->count_keys("i"), 0);
}

TEST_F(SchemaChangesTest, IndexBuildResumesAfterRestart) {
  constexpr std::int32_t document_count = 60;
  options_.index_build_documents = 2;
  options_.index_sort_bytes = 100;
  options_.index_checkpoint_documents = 4;
  restart_shard(0);
  insert_documents(document_count);
  const std::uint64_t initial_index = shards_[0]->get_applied_index();
  ASSERT_EQ(add_index("{'key': {'n': 1}, 'name': 'n_1'}", 0).state(),
            OperationProgress::STATE_RUNNING);
  ASSERT_TRUE(
      world_.run_until([&] { return shards_[0]->get_applied_index() > initial_index + 15; }));
  ASSERT_LT(shards_[0]->count_keys("i"), document_count);
  restart_shard(0);
  ASSERT_EQ(send_indexes().state(), OperationProgress::STATE_SUCCEEDED);
  EXPECT_EQ(world_.get_probe_count("shard_index_build_resumed"), 1);
  EXPECT_EQ(shards_[0]->count_keys("i"), document_count);
}

TEST_F(SchemaChangesTest, UniqueIndexBuildFailsOnDuplicates) {
  insert_documents(2);
  EXPECT_EQ(add_index("{'key': {'n': 1}, 'name': 'n_1', 'unique': true}").error().code(), 11000);
}

TEST_F(SchemaChangesTest, UniqueIndexBuildFindsDuplicatesInDifferentRuns) {
  options_.index_build_documents = 1;
  options_.index_sort_bytes = 1;
  restart_shard(0);
  for (std::int32_t id = 0; id < 10; ++id) {
    const std::string fields = fmt::format("'n': [{}], 'm': [{}]", id % 9, id);
    ASSERT_EQ(send_write(0, make_write(make_insert(id, fields)))->count(), 1);
  }
  EXPECT_FALSE(add_index("{'key': {'m': 1}, 'name': 'm_1', 'unique': true}").has_error());
  EXPECT_EQ(add_index("{'key': {'n': 1}, 'name': 'n_1', 'unique': true}").error().code(), 11000);
}

TEST_F(SchemaChangesTest, UniqueIndexBuildOfLongArraysBoundsEachLogEntry) {
  // The 300 index entries of one document exceed this.
  options_.slice_bytes = 4 * kibibyte;
  restart_shard(0);
  constexpr std::int32_t document_count = 10;
  for (std::int32_t id = 0; id < document_count; ++id) {
    const auto tags = std::views::iota(id * 1000, id * 1000 + 300);
    const std::string fields = fmt::format("'tags': [{}]", fmt::join(tags, ","));
    ASSERT_EQ(send_write(0, make_write(make_insert(id, fields)))->count(), 1);
  }
  const std::uint64_t initial_index = shards_[0]->get_applied_index();
  ASSERT_FALSE(add_index("{'key': {'tags': 1}, 'name': 'tags_1', 'unique': true}").has_error());
  EXPECT_GE(shards_[0]->get_applied_index() - initial_index, document_count);
  EXPECT_EQ(send_write(0, make_write(make_insert(10, "'tags': [-1, 9001, 500]")))->error().code(),
            11000);
}

TEST_F(SchemaChangesTest, ManyUniqueKeysAreCheckedInTheBackground) {
  ASSERT_FALSE(add_index("{'key': {'tags': 1}, 'name': 'tags_1', 'unique': true}").has_error());
  const auto insert_tags = [&](int id, int first_tag) {
    const std::string fields = fmt::format(
        "'tags': [{}]", fmt::join(std::views::iota(first_tag, first_tag + 10'000), ","));
    return send_write(0, make_write(make_insert(id, fields))).value();
  };
  EXPECT_EQ(insert_tags(0, 0).count(), 1);
  EXPECT_EQ(insert_tags(1, 9'999).error().code(), 11000);
  EXPECT_EQ(insert_tags(1, 10'000).count(), 1);
  EXPECT_EQ(shards_[0]->count_keys("f"), 0);
}

TEST_F(SchemaChangesTest, UniqueIndexRefusesDuplicateUntilItsKeyIsFree) {
  insert_documents(1);
  ASSERT_FALSE(add_index("{'key': {'n': 1}, 'name': 'n_1', 'unique': true}").has_error());
  EXPECT_EQ(send_write(0, make_write(make_insert(1)))->error().code(), 11000);
  ASSERT_EQ(send_write(0, make_write(make_increment(0)))->count(), 1);
  EXPECT_EQ(send_write(0, make_write(make_insert(1)))->count(), 1);
}

TEST_F(SchemaChangesTest, BatchUnderAUniqueIndexSharesLogEntries) {
  options_.slice_documents = 256;
  restart_shard(0);
  ASSERT_FALSE(add_index("{'key': {'n': 1}, 'name': 'n_1', 'unique': true}").has_error());
  constexpr std::int32_t document_count = 100;
  messages::WriteRequest request = make_write(make_insert(0));
  for (std::int32_t id = 1; id <= document_count; ++id) {
    // The last document repeats the key of the first, which is not applied yet.
    *request.add_statements() = make_insert(id, fmt::format("'n': {}", id % document_count));
    request.mutable_statements(id)->set_index(id);
  }
  *request.mutable_header() = make_header();
  const std::uint64_t initial_index = shards_[0]->get_applied_index();
  const messages::WriteReply reply =
      call_shard(0, messages::shard_methods::write_documents, request).value();
  EXPECT_EQ(reply.results(document_count - 1).count(), 1);
  EXPECT_EQ(reply.results(document_count).error().code(), 11000);
  // Half of the simulated range reads miss the cache, and each miss ends an entry.
  EXPECT_LT(shards_[0]->get_applied_index() - initial_index, document_count * 3 / 4);
}

TEST_F(SchemaChangesTest, TimeToLiveDeletesOnlyExpiredDocuments) {
  ASSERT_FALSE(
      add_index("{'key': {'at': 1}, 'name': 'at_1', 'expireAfterSeconds': 60}").has_error());
  ASSERT_TRUE(
      send_write(0, make_write(make_insert(0, "'n': 0, 'at': {'$date': '1980-01-01T00:00:00Z'}")))
          .ok());
  ASSERT_TRUE(
      send_write(0, make_write(make_insert(1, "'n': 0, 'at': {'$date': '2999-01-01T00:00:00Z'}")))
          .ok());
  world_.run_for(2min);
  EXPECT_EQ(*read_counter(0, 0), -1);
  EXPECT_EQ(*read_counter(0, 1), 0);
}

TEST_F(SchemaChangesTest, RekeyingKeepsDocumentsAndRefusesOldVersion) {
  insert_documents(10);
  ASSERT_EQ(rekey_collection("{'n': 1}").state(), OperationProgress::STATE_SUCCEEDED);
  EXPECT_EQ(read_counter(0, 0).error().code, ErrorCode::stale_routing);
  version_ = 2;
  EXPECT_EQ(scan_documents(0, "{}").documents_size(), 10);
  EXPECT_EQ(shards_[0]->count_keys("d"), 10);
}

TEST_F(SchemaChangesTest, RekeyingKeepsWritesThatArriveDuringTheCopy) {
  constexpr std::int32_t document_count = 1000;
  insert_documents(document_count);
  ASSERT_EQ(rekey_collection("{'n': 1}", 0).state(), OperationProgress::STATE_RUNNING);
  // Each increment changes the future shard key.
  std::int32_t increment_count = 0;
  for (std::int32_t id = 0; id < 20; ++id, ++increment_count) {
    ASSERT_TRUE(send_write(0, make_write(make_increment(id * 50))).ok());
  }
  ASSERT_EQ(rekey_collection("{'n': 1}", 0).state(), OperationProgress::STATE_RUNNING);
  ASSERT_EQ(rekey_collection("{'n': 1}").state(), OperationProgress::STATE_SUCCEEDED);
  EXPECT_GT(world_.get_probe_count("shard_rekeying_applied_changes"), 0);
  version_ = 2;
  EXPECT_EQ(scan_documents(0, "{'n': 1}").documents_size(), increment_count);
  EXPECT_EQ(shards_[0]->count_keys("d"), document_count);
  EXPECT_EQ(shards_[0]->count_keys("i"), document_count);
}

class PartialRekeyingTest : public SchemaChangesTest {
 protected:
  static constexpr std::int32_t document_count = 1000;

  void SetUp() override {
    SchemaChangesTest::SetUp();
    insert_documents(document_count);
    while (shards_[0]->count_keys("d") == document_count)
      ASSERT_EQ(rekey_collection("{'n': 1}", 1).state(), OperationProgress::STATE_RUNNING);
  }
};

TEST_F(PartialRekeyingTest, NewKeyVersionEndsItAndRemovesTheCopy) {
  messages::RenameIncarnationRequest request;
  *request.mutable_metadata() = metadata_;
  request.mutable_metadata()->set_key_version(version_ = 3);
  ASSERT_TRUE(call_shard(0, methods::rename_incarnation, request).ok());
  world_.run_for(10s);
  EXPECT_EQ(shards_[0]->count_keys("d"), document_count);
  EXPECT_EQ(read_counter(0, document_count - 1).value(), 0);
}

TEST_F(PartialRekeyingTest, ShardWithoutRangesRemovesTheCopyBeforeItReceivesOne) {
  restart_shard(0);
  move_range(0, {});
  world_.run_for(10s);
  ASSERT_GT(shards_[0]->count_keys("d"), 0);
  move_range(1, {.min = make_id_key(document_count)});
  EXPECT_EQ(shards_[0]->count_keys("d"), 0);
}

TEST_F(SchemaChangesTest, LookupByShardKeyFindsSecondDocumentAfterCachingFirst) {
  insert_documents(1);
  ASSERT_EQ(rekey_collection("{'n': 1}").state(), OperationProgress::STATE_SUCCEEDED);
  version_ = 2;
  const std::string shard_key = make_id_key(0);
  const KeyInterval interval = document::make_prefix_interval(shard_key);
  for (std::int32_t attempt = 0; world_.get_probe_count("shard_key_cache_used") == 0; ++attempt) {
    ASSERT_LT(attempt, 100);
    ASSERT_EQ(scan_documents(0, "{}", interval).documents_size(), 1);
  }
  messages::Statement second = make_insert(1);
  second.set_key(shard_key + second.key());
  ASSERT_EQ(send_write(0, make_write(second))->count(), 1);
  EXPECT_EQ(scan_documents(0, "{}", interval).documents_size(), 2);
}

TEST_F(SchemaChangesTest, FailedRekeyingIsFinalAndResumesWrites) {
  ASSERT_TRUE(send_write(0, make_write(make_insert(0, "'n': 0, 'depot': [1]"))).ok());
  EXPECT_EQ(rekey_collection("{'depot': 1}").error().code(), 61);
  messages::Statement repair = make_increment(0);
  repair.set_document(make_document("{'$set': {'depot': 1}}"));
  ASSERT_EQ(send_write(0, make_write(repair))->modified_count(), 1);
  restart_shard(0);
  EXPECT_EQ(rekey_collection("{'depot': 1}").error().code(), 61);
}

// All documents fit in one slice, but the index entries of each document fill a slice. Without a
// split, enough such entries would exceed replication::max_payload_bytes.
class LargeIndexEntriesTest : public SchemaChangesTest {
 protected:
  static constexpr std::int32_t document_count = 12;
  static constexpr std::int32_t tag_count = 50;

  void SetUp() override {
    SchemaChangesTest::SetUp();
    options_ = {};
    options_.slice_bytes = 16 * kibibyte;
    for (int shard = 0; shard < 2; ++shard) restart_shard(shard);
    const std::string fields =
        fmt::format("'at': {{'$date': '1980-01-01T00:00:00Z'}}, 'text': '{}', 'tags': [{}]",
                    std::string(400, 'x'), fmt::join(std::views::iota(0, tag_count), ","));
    for (std::int32_t id = 0; id < document_count; ++id) {
      ASSERT_EQ(send_write(0, make_write(make_insert(id, fields)))->count(), 1);
    }
    const std::uint64_t initial_index = shards_[0]->get_applied_index();
    ASSERT_FALSE(add_index("{'key': {'text': 1, 'tags': 1}, 'name': 'tags'}").has_error());
    built_index_ = shards_[0]->get_applied_index();
    build_entry_count_ = built_index_ - initial_index;
  }

  std::uint64_t count_log_entries_since_build() const {
    return shards_[0]->get_applied_index() - built_index_;
  }

  std::uint64_t built_index_ = 0;
  std::uint64_t build_entry_count_ = 0;
};

TEST_F(LargeIndexEntriesTest, BuildWritesOneLogEntryPerSlice) {
  EXPECT_GE(build_entry_count_, document_count);
  EXPECT_EQ(scan_documents(0, "{'text': {'$gt': ''}, 'tags': 7}").documents_size(), document_count);
}

TEST_F(LargeIndexEntriesTest, RekeyingWritesOneLogEntryPerSlice) {
  const std::size_t key_count = shards_[0]->count_keys("i");
  ASSERT_EQ(rekey_collection("{'n': 1}").state(), OperationProgress::STATE_SUCCEEDED);
  EXPECT_GE(count_log_entries_since_build(), document_count);
  EXPECT_GE(shards_[0]->count_keys("i"), key_count);
}

TEST_F(LargeIndexEntriesTest, MigrationAndCleanupWriteOneLogEntryPerSlice) {
  const std::size_t key_count = shards_[0]->count_keys("i");
  const std::uint64_t recipient_index = shards_[1]->get_applied_index();
  move_range(0, {});
  world_.run_for(1s);
  EXPECT_GE(shards_[1]->get_applied_index() - recipient_index, document_count);
  EXPECT_EQ(shards_[1]->count_keys("i"), key_count);
  EXPECT_GE(count_log_entries_since_build(), document_count);
  EXPECT_EQ(shards_[0]->count_keys("i"), 0);
}

TEST_F(LargeIndexEntriesTest, ExpiryWritesOneLogEntryPerSlice) {
  ASSERT_FALSE(
      add_index("{'key': {'at': 1}, 'name': 'at_1', 'expireAfterSeconds': 1}").has_error());
  world_.run_for(options_.document_expiry_interval + 1s);
  EXPECT_GE(count_log_entries_since_build(), document_count);
  EXPECT_EQ(shards_[0]->count_keys("d"), 0);
  EXPECT_EQ(shards_[0]->count_keys("i"), 0);
}

}  // namespace
}  // namespace waybill::shard
