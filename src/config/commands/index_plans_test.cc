#include "config/commands/index_plans.h"

#include "config/commands/rename_plans.h"
#include "config/testing/catalog_fixture.h"

namespace waybill::config {
namespace {

using Expiries = std::vector<std::int64_t>;

class IndexPlansTest : public CatalogFixture {
 protected:
  static constexpr std::string_view ttl_index =
      "{'key': {'time': 1}, 'name': 'by_time', 'expireAfterSeconds': 60}";

  // Returns expireAfterSeconds of each index whose expiry is not suspended.
  static Expiries get_expiries(const routing::CollectionMetadata& metadata) {
    Expiries expiries;
    for (const routing::IndexDefinition& index : metadata.indexes()) {
      const auto seconds = document::DocumentView(index.specification()).get("expireAfterSeconds");
      if (seconds.is_number() && !index.is_expiry_suspended()) {
        expiries.push_back(seconds.to_int64());
      }
    }
    return expiries;
  }
  // What the coordinator sends to the owners.
  Expiries get_sent_expiries(const std::string& collection = name) const {
    return get_expiries(get_collection(collection).record.metadata());
  }
  Expiries get_listed_expiries() const {
    return get_expiries(summarize_collection(get_collection()).metadata());
  }

  Plan plan_index(std::string_view specification, const std::string& collection = name) {
    messages::CreateIndexesRequest request;
    request.add_indexes()->set_specification(document::make_document(specification));
    return plan_index_creation(catalog_, get_collection(collection), request, HybridTime{},
                               operation_id_);
  }

  void finish_round(const std::string& collection = name) {
    commit_plan(finish_index_change(get_collection(collection), std::nullopt));
  }

  void create_index(std::string_view specification, const std::string& collection = name) {
    commit_plan(plan_index(specification, collection));
    while (!get_collection(collection).is_active()) finish_round(collection);
  }

  void create_collection(const std::string& collection) {
    commit_plan(plan_creation(catalog_, collection, HybridTime{}));
    activate_collection(collection);
  }

  std::uint64_t get_last_index_id() const {
    return get_collection().record.metadata().indexes().rbegin()->id();
  }

  Plan plan_removal(std::uint64_t index_id) const {
    messages::DropIndexesRequest request;
    request.add_index_ids(index_id);
    return plan_index_removal(catalog_, get_collection(), request);
  }

  Plan plan_rename_to(const std::string& target) const {
    messages::RenameCollectionRequest request;
    *request.mutable_collection() = get_collection().make_reference();
    request.set_target(target);
    request.set_drops_target(true);
    return plan_rename(catalog_, request);
  }
};

TEST_F(IndexPlansTest, OwnersExpireOnlyAfterTheBuildIsListed) {
  commit_plan(plan_index(ttl_index));
  EXPECT_EQ(get_sent_expiries(), Expiries{});
  EXPECT_EQ(get_listed_expiries(), Expiries{});
  const std::uint64_t build_version = get_collection().record.metadata().index_version();
  finish_round();
  EXPECT_EQ(get_sent_expiries(), Expiries{60});
  EXPECT_EQ(get_listed_expiries(), Expiries{60});
  EXPECT_GT(get_collection().record.metadata().index_version(), build_version);
  EXPECT_TRUE(is_deferral(plan_index(ttl_index)));
  finish_round();
  EXPECT_TRUE(is_goal_reached(plan_index(ttl_index)));
}

TEST_F(IndexPlansTest, DroppedIndexIsListedUntilEveryOwnerHasSuspendedItsExpiry) {
  create_index(ttl_index);
  const std::uint64_t id = get_last_index_id();
  commit_plan(plan_removal(id));
  EXPECT_EQ(get_sent_expiries(), Expiries{});
  EXPECT_EQ(get_listed_expiries(), Expiries{60});
  finish_round();
  EXPECT_EQ(get_listed_expiries(), Expiries{});
  EXPECT_FALSE(require_no_index_change(get_collection()).ok());
  finish_round();
  EXPECT_TRUE(is_goal_reached(plan_removal(id)));
}

TEST_F(IndexPlansTest, ShorterExpiryReachesOwnersOnlyOnceItIsListed) {
  create_index(ttl_index);
  messages::ModifyCollectionRequest request;
  request.set_index_id(get_last_index_id());
  request.set_expire_after_seconds(5);
  commit_plan(plan_collection_change(catalog_, get_collection(), request));
  EXPECT_EQ(get_sent_expiries(), Expiries{});
  EXPECT_EQ(get_listed_expiries(), Expiries{60});
  finish_round();
  EXPECT_EQ(get_sent_expiries(), Expiries{5});
  EXPECT_EQ(get_listed_expiries(), Expiries{5});
  finish_round();
  EXPECT_TRUE(is_goal_reached(plan_collection_change(catalog_, get_collection(), request)));
}

TEST_F(IndexPlansTest, DropIsAbandonedAfterAnEarlierReleaseEndedItsFirstRound) {
  create_index(ttl_index);
  const std::uint64_t id = get_last_index_id();
  commit_plan(plan_removal(id));
  activate_collection(name);
  ASSERT_TRUE(has_suspended_index(get_collection().record.metadata()));
  CatalogChange change;
  resume_indexes(start_operation(catalog_, get_collection(), CollectionRecord::INDEXING, change));
  commit_plan(change);
  finish_round();
  // That release may have confirmed the listed index to a later command.
  EXPECT_EQ(get_listed_expiries(), Expiries{60});
  EXPECT_EQ(get_sent_expiries(), Expiries{60});
  commit_plan(plan_removal(id));
  finish_round();
  finish_round();
  EXPECT_TRUE(is_goal_reached(plan_removal(id)));
}

TEST_F(IndexPlansTest, DropAbortsTheBuildOfItsIndex) {
  commit_plan(plan_index(ttl_index));
  const std::uint64_t id = get_last_index_id();
  commit_plan(plan_removal(id));
  EXPECT_NE(get_last_index_id(), id);
  EXPECT_TRUE(is_deferral(plan_removal(id)));
  finish_round();
  EXPECT_TRUE(is_goal_reached(plan_removal(id)));
  EXPECT_EQ(plan_index(ttl_index).error().code, ErrorCode::index_build_aborted);
}

TEST_F(IndexPlansTest, OwnersExpireUnderTheNewNameOnlyAfterTheRename) {
  create_index(ttl_index);
  commit_plan(plan_rename_to("tracking.parcels"));
  EXPECT_EQ(get_expiries(get_collection().record.rekeyed_metadata()), Expiries{});
  commit_plan(finish_rename(catalog_, get_collection(), newest_cluster_version));
  EXPECT_EQ(get_collection("tracking.parcels").record.state(), CollectionRecord::INDEXING);
  EXPECT_EQ(get_sent_expiries("tracking.parcels"), Expiries{60});
}

TEST_F(IndexPlansTest, RenameRecordsTheCollectionThatItReplaces) {
  create_collection("tracking.parcels");
  const IncarnationId replaced = get_collection("tracking.parcels").get_incarnation();
  commit_plan(plan_rename_to("tracking.parcels"));
  const messages::CollectionSummary* summary = find_replaced_collection(get_collection().record);
  ASSERT_NE(summary, nullptr);
  EXPECT_EQ(IncarnationId{summary->metadata().incarnation()}, replaced);
}

TEST_F(IndexPlansTest, UniqueShardKeyGetsAFullIndexBesideASparseOne) {
  const std::string scans = "tracking.scans";
  create_collection(scans);
  create_index("{'key': {'k': 1}, 'name': 'sparse_k', 'unique': true, 'sparse': true}", scans);
  routing::CollectionMetadata metadata = get_collection(scans).record.metadata();
  metadata.set_shard_key(document::make_document("{'k': 1}"));
  metadata.set_is_shard_key_unique(true);
  EXPECT_FALSE(messages::enforces_unique_shard_key(metadata));
  ASSERT_TRUE(prepare_indexes_for_sharding(get_collection().parse_shard_key(), metadata).ok());
  EXPECT_TRUE(messages::enforces_unique_shard_key(metadata));
}

}  // namespace
}  // namespace waybill::config
