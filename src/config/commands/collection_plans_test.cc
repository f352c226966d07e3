#include "config/commands/index_plans.h"
#include "config/testing/catalog_fixture.h"

namespace waybill::config {
namespace {

class CollectionPlansTest : public CatalogFixture {
 protected:
  Plan plan_index(std::string_view specification) {
    messages::CreateIndexesRequest request;
    request.add_indexes()->set_specification(document::make_document(specification));
    return plan_index_creation(catalog_, get_collection(), request, HybridTime{}, operation_id_);
  }

  Plan plan_incarnation_drop(std::uint64_t incarnation) const {
    messages::DropCollectionRequest request;
    request.set_name(name);
    request.set_incarnation(incarnation);
    return plan_drop(catalog_, request);
  }

  void finish_drop() {
    CatalogChange change;
    change.add_removed_collections(name);
    commit_plan(change);
  }

  messages::RemoveShardReply::State request_removal(std::string_view shard) {
    messages::RemoveShardReply reply;
    commit_plan(plan_shard_removal(catalog_, shard, reply));
    return reply.state();
  }

  static messages::WriteError make_write_error(ErrorCode code) {
    messages::WriteError error;
    error.set_code(to_underlying(code));
    return error;
  }
};

TEST_F(CollectionPlansTest, DropAbortsMigrationsAndNamesTheirRecipient) {
  const MigrationId id = start_migration({"c", "m"}, 3);
  commit_plan(plan_incarnation_drop(1));
  EXPECT_EQ(catalog_.find_migration(id)->state(), MigrationRecord::ABORTED);
  EXPECT_EQ(std::ranges::count(get_collection().record.named_shard_ids(), 3U), 1);
  EXPECT_TRUE(is_deferral(plan_creation(catalog_, name, HybridTime{})));
}

TEST_F(CollectionPlansTest, OnlyARestoreCreatesDatabasesThatDifferOnlyInCase) {
  messages::EnableShardingRequest request;
  request.set_database("depot");
  commit_plan(plan_database_creation(catalog_, request));
  request.set_database("Depot");
  EXPECT_EQ(plan_database_creation(catalog_, request).error().code, ErrorCode{13297});
  EXPECT_EQ(plan_creation(catalog_, "Depot.scans", HybridTime{}).error().code, ErrorCode{13297});
  request.set_is_restore(true);
  commit_plan(plan_database_creation(catalog_, request));
  EXPECT_TRUE(plan_creation(catalog_, "Depot.scans", HybridTime{}).ok());
  EXPECT_TRUE(plan_creation(catalog_, "depot.scans", HybridTime{}).ok());
}

TEST_F(CollectionPlansTest, OnlyItsResetRegistersTheSuccessorOfAShardWithoutIdentifier) {
  CatalogChange change;
  messages::ShardRecord& shard = *change.add_shards() = catalog_.shards.begin()->second;
  shard.clear_set_id();
  shard.set_successor_set_id(7);
  commit_plan(change);
  replication::ReplicaSet successor;
  successor.set_name(shard.name());
  successor.set_id(7);
  EXPECT_FALSE(plan_shard_registration(catalog_, successor).ok());
  EXPECT_EQ(plan_shard_replacement(catalog_, successor)->lost_shards_size(), 1);
}

TEST_F(CollectionPlansTest, RetriedDropsSpareTheSuccessor) {
  commit_plan(plan_incarnation_drop(1));
  finish_drop();
  commit_plan(plan_creation(catalog_, name, HybridTime{}));
  activate_collection(name);
  EXPECT_TRUE(is_goal_reached(plan_incarnation_drop(1)));
  EXPECT_TRUE(is_goal_reached(plan_database_drop(catalog_, "tracking", IncarnationId{1})));
}

TEST_F(CollectionPlansTest, DatabaseDropEndsWithItsLastCollectionAndPrecedesCreations) {
  const auto remove_collection = [this](const std::string& dropped_name) {
    CatalogChange change;
    remove_dropped_collection(catalog_, get_collection(dropped_name), change);
    commit_plan(change);
    return change;
  };
  const IncarnationId any_incarnation{UINT64_MAX};
  commit_plan(plan_creation(catalog_, "tracking.scans", HybridTime{}));
  activate_collection("tracking.scans");
  commit_plan(plan_creation(catalog_, "tracking.depots", HybridTime{}));
  commit_plan(plan_incarnation_drop(1));
  commit_plan(plan_database_drop(catalog_, "tracking", any_incarnation));
  EXPECT_TRUE(remove_collection("tracking.scans").emptied_databases().empty());
  EXPECT_TRUE(is_deferral(plan_creation(catalog_, "tracking.scans", HybridTime{})));
  EXPECT_TRUE(require_no_database_drop(catalog_, "tracking2.scans").ok());
  EXPECT_EQ(remove_collection(name).emptied_databases_size(), 1);
  EXPECT_TRUE(catalog_.databases.contains("tracking"));

  activate_collection("tracking.depots");
  commit_plan(plan_database_drop(catalog_, "tracking", any_incarnation));
  EXPECT_EQ(remove_collection("tracking.depots").removed_databases_size(), 1);
}

TEST_F(CollectionPlansTest, HashedCollectionStartsOnEveryShard) {
  commit_plan(plan_shard_key("tracking.scans", "{'_id': 'hashed'}"));
  EXPECT_EQ(get_collection("tracking.scans").get_table().get_owners().size(), 3U);
  EXPECT_EQ(plan_shard_key(name, "{'other': 1}").error().code, ErrorCode::already_initialized);
}

TEST_F(CollectionPlansTest, RekeyingKeepsTheIncarnationAndReportsItsOwnFailure) {
  const std::string scans = "tracking.scans";
  commit_plan(plan_creation(catalog_, scans, HybridTime{}));
  activate_collection(scans);
  const messages::CollectionReference old_reference = get_collection(scans).make_reference();
  commit_plan(plan_shard_key(scans, "{'k': 1}"));
  commit_plan(
      finish_rekeying(get_collection(scans), make_write_error(ErrorCode::shard_key_not_found)));
  EXPECT_EQ(plan_shard_key(scans, "{'k': 1}").error().code, ErrorCode::shard_key_not_found);

  operation_id_ = 0;
  commit_plan(plan_shard_key(scans, "{'k': 1}"));
  commit_plan(finish_rekeying(get_collection(scans), std::nullopt));
  EXPECT_TRUE(is_goal_reached(plan_shard_key(scans, "{'k': 1}")));
  EXPECT_EQ(get_collection(scans).get_incarnation(), IncarnationId{old_reference.incarnation()});
  EXPECT_EQ(get_collection(scans).get_table().get_shard_version(ShardId{1}), ShardVersion{2});
  EXPECT_EQ(catalog_.resolve_collection(old_reference).error().code, ErrorCode::stale_routing);
}

TEST_F(CollectionPlansTest, FailedIndexBuildIsUndoneBeforeItIsReported) {
  const std::string index = "{'key': {'k': 1, 'n': 1}, 'name': 'by_n', 'unique': true}";
  const int index_count = get_collection().record.metadata().indexes_size();
  commit_plan(plan_index(index));
  EXPECT_EQ(get_built_metadata(get_collection().record).indexes_size(), index_count);
  commit_plan(finish_index_change(get_collection(), make_write_error(ErrorCode::duplicate_key)));
  EXPECT_TRUE(is_deferral(plan_index(index)));
  commit_plan(finish_index_change(get_collection(), std::nullopt));
  EXPECT_EQ(plan_index(index).error().code, ErrorCode::duplicate_key);
  EXPECT_EQ(get_collection().record.metadata().indexes_size(), index_count);
}

TEST_F(CollectionPlansTest, UniqueIndexRequiresTheShardKeyPrefix) {
  EXPECT_EQ(plan_index("{'key': {'n': 1}, 'name': 'by_n', 'unique': true}").error().code,
            ErrorCode::cannot_create_index);
}

TEST_F(CollectionPlansTest, ShardIsRemovedOnlyAfterItsLastMigrationHasFinished) {
  EXPECT_EQ(request_removal("shard0"), messages::RemoveShardReply::STARTED);
  EXPECT_NE(catalog_.databases.at("tracking").primary_shard_id(), 1U);
  const MigrationId id = start_migration({}, 2);
  commit_plan(plan_migration_decision(catalog_, id, true, ""));
  EXPECT_EQ(request_removal("shard0"), messages::RemoveShardReply::ONGOING);
  finish_migration(id);
  EXPECT_EQ(plan_move_to({}, 1).error().code, ErrorCode::illegal_operation);
  EXPECT_EQ(request_removal("shard0"), messages::RemoveShardReply::COMPLETED);

  EXPECT_EQ(request_removal("shard1"), messages::RemoveShardReply::STARTED);
  messages::RemoveShardReply reply;
  EXPECT_EQ(plan_shard_removal(catalog_, "shard2", reply).error().code,
            ErrorCode::illegal_operation);
}

}  // namespace
}  // namespace waybill::config
