#include "config/reconciliation/recovery_plan.h"

#include <gtest/gtest.h>

#include "config/reconciliation/shard_steps.h"

namespace waybill::config {
namespace {

using messages::ShardCatalog;

// Incarnation 7 on three shards: shard 1 owns the keys below "m", and shard 2 the others.
class RecoveryPlanTest : public testing::Test {
 protected:
  RecoveryPlanTest() : shards_(3) {
    for (ShardCatalog& shard : shards_) {
      routing::CollectionMetadata& metadata = *shard.add_collections()->mutable_metadata();
      metadata.set_name("tracking.shipments");
      metadata.set_incarnation(7);
      metadata.set_key_version(1);
    }
    set_interval(*get_part(0).add_owned_intervals(), {.max = "m"});
    set_interval(*get_part(1).add_owned_intervals(), {.min = "m"});
    cluster_.set_recovery_version(choose_recovery_version(shards_));
  }

  static void set_interval(messages::Interval& target, const document::KeyInterval& interval) {
    target.set_min(interval.min);
    target.set_max(interval.max);
  }

  ShardCatalog::Collection& get_part(int shard) { return *shards_[shard].mutable_collections(0); }

  void prepare_migration(int shard, std::uint64_t id, const document::KeyInterval& interval) {
    ShardCatalog::Migration& migration = *shards_[shard].mutable_migration();
    migration.set_id(id);
    migration.set_incarnation(7);
    migration.set_is_prepared(true);
    set_interval(*migration.mutable_interval(), interval);
  }

  void add_index(int shard, std::uint64_t index_version) {
    get_part(shard).mutable_metadata()->add_indexes()->set_id(index_version);
    get_part(shard).mutable_metadata()->set_index_version(index_version);
  }

  Result<RecoveryPlan> plan(const std::vector<std::string>& discarded = {}) const {
    return plan_recovery(cluster_, shards_, discarded);
  }

  template <typename Request>
  std::vector<Request> list_requests(const RecoveryPlan& recovery, int shard) const {
    std::vector<Request> requests;
    for (const ShardStep& step : plan_shard_steps(recovery.shards[shard], shards_[shard])) {
      if (const auto* request = std::get_if<Request>(&step.request)) requests.push_back(*request);
    }
    return requests;
  }

  std::vector<IncarnationId> list_drops(const RecoveryPlan& recovery, int shard) const {
    std::vector<IncarnationId> drops;
    for (const auto& request : list_requests<messages::DropIncarnationRequest>(recovery, shard))
      drops.push_back(IncarnationId{request.incarnation()});
    return drops;
  }

  ClusterRecord cluster_;
  std::vector<ShardCatalog> shards_;
};

TEST_F(RecoveryPlanTest, OneTombstoneFinishesTheDropEverywhere) {
  shards_[0].clear_collections();
  shards_[0].add_dropped_incarnations(7);
  const RecoveryPlan recovery = plan().value();
  EXPECT_TRUE(recovery.change.collections().empty());
  EXPECT_EQ(list_drops(recovery, 1), std::vector{IncarnationId{7}});
  EXPECT_EQ(recovery.change.cluster().last_incarnation(), 7);
}

TEST_F(RecoveryPlanTest, HalfDoneRenameIsCompleted) {
  get_part(1).mutable_metadata()->set_name("tracking.renamed");
  get_part(1).mutable_metadata()->set_key_version(5);
  const RecoveryPlan recovery = plan().value();
  EXPECT_EQ(recovery.change.collections(0).record().metadata().name(), "tracking.renamed");
  EXPECT_EQ(list_requests<messages::RenameIncarnationRequest>(recovery, 0).at(0).metadata().name(),
            "tracking.renamed");
}

TEST_F(RecoveryPlanTest, KeepsOnlyTheIndexesThatEveryOwnerHasBuilt) {
  for (const int shard : {0, 1}) add_index(shard, 1);
  EXPECT_EQ(plan()->change.collections(0).record().state(), CollectionRecord::ACTIVE);
  for (const int shard : {0, 1}) add_index(shard, 2);
  get_part(1).add_building_index_ids(2);
  add_index(0, 3);
  const CollectionRecord record = plan()->change.collections(0).record();
  EXPECT_EQ(record.state(), CollectionRecord::INDEXING);
  ASSERT_EQ(record.metadata().indexes_size(), 1);
  EXPECT_EQ(record.metadata().indexes(0).id(), 1);
  EXPECT_EQ(record.metadata().index_version(), 4);
}

TEST_F(RecoveryPlanTest, KeepsTheIndexesThatARepairHasDeferred) {
  for (const int shard : {0, 1}) add_index(shard, 1);
  routing::CollectionMetadata& metadata = *get_part(1).mutable_metadata();
  *get_part(1).mutable_deferred_metadata() = metadata;
  metadata.clear_indexes();
  metadata.clear_index_version();
  const RecoveryPlan recovery = plan().value();
  EXPECT_EQ(recovery.change.collections(0).record().metadata().indexes_size(), 1);
  EXPECT_TRUE(recovery.notices.empty());
}

TEST_F(RecoveryPlanTest, OfTwoPreparedRecipientsTheLaterWins) {
  get_part(0).clear_owned_intervals();
  prepare_migration(1, 10, {.max = "m"});
  prepare_migration(2, 11, {.max = "m"});
  const RecoveryPlan recovery = plan().value();
  EXPECT_FALSE(recovery.shards[1].decision.value().is_committed());
  EXPECT_TRUE(recovery.shards[2].decision.value().is_committed());
}

TEST_F(RecoveryPlanTest, GapOrOverlapIsRefusedUnlessTheCollectionIsDiscarded) {
  for (const char* bound : {"k", "p"}) {
    get_part(0).mutable_owned_intervals(0)->set_max(bound);
    EXPECT_EQ(plan().error().code, ErrorCode::illegal_operation);
    EXPECT_TRUE(plan({"tracking.shipments"})->change.collections().empty());
  }
}

TEST_F(RecoveryPlanTest, DiscardKeepsAnIntactCollectionOfTheSameName) {
  *shards_[2].add_collections() = get_part(2);
  shards_[2].mutable_collections(1)->mutable_metadata()->set_incarnation(6);
  EXPECT_EQ(plan().error().code, ErrorCode::illegal_operation);
  const RecoveryPlan recovery = plan({"tracking.shipments"}).value();
  EXPECT_EQ(recovery.change.collections(0).record().metadata().incarnation(), 7);
  EXPECT_TRUE(list_drops(recovery, 0).empty());
  EXPECT_EQ(list_drops(recovery, 2), std::vector{IncarnationId{6}});
}

TEST_F(RecoveryPlanTest, OnlyAnUnlistedShardWithoutRangesIsRemoved) {
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    shards_[index].mutable_shard()->set_name(std::to_string(index));
    shards_[index].set_config_set_id(1);
  }
  // Releases before 0.2.0 logged no list.
  EXPECT_FALSE(is_removed_shard(shards_, shards_[2]));
  messages::ShardList& latest = *shards_[0].mutable_shard_list();
  latest.set_config_set_id(1);
  latest.add_shards()->set_name("0");
  EXPECT_FALSE(is_removed_shard(shards_, shards_[1]));
  // This list is from the config service before an earlier recovery.
  shards_[2].mutable_shard_list()->add_shards()->set_name("2");
  EXPECT_TRUE(is_removed_shard(shards_, shards_[2]));
  latest.add_shards()->set_name("2");
  EXPECT_FALSE(is_removed_shard(shards_, shards_[2]));
}

TEST_F(RecoveryPlanTest, LatestListOfShardsDecidesWhichIsMissing) {
  shards_[0].mutable_shard()->set_name("present");
  shards_[0].mutable_shard()->set_set_id(1);
  shards_[0].mutable_shard_list()->add_shards()->set_name("removed");
  messages::ShardList& latest = *shards_[1].mutable_shard_list();
  latest.set_version(2);
  *latest.add_shards() = shards_[0].shard();
  EXPECT_TRUE(plan().ok());
  latest.add_shards()->set_name("omitted");
  EXPECT_EQ(plan().error().code, ErrorCode::illegal_operation);
  EXPECT_TRUE(plan({"omitted"}).ok());
  // An emptied replica set has another identifier.
  shards_[0].mutable_shard()->set_set_id(2);
  EXPECT_EQ(plan({"omitted"}).error().code, ErrorCode::illegal_operation);
}

}  // namespace
}  // namespace waybill::config
