#include "config/reconciliation/shard_steps.h"

#include "config/testing/catalog_fixture.h"
#include "messages/interval_sets.h"

namespace waybill::config {
namespace {

using document::KeyInterval;
using messages::CreateIncarnationRequest;
using messages::ShardCatalog;
using Intervals = std::vector<KeyInterval>;

constexpr ShardId shard{1};

class ShardStepsTest : public CatalogFixture {
 protected:
  // Returns the report of a shard that lacks nothing of the present catalog.
  ShardCatalog capture_report() const {
    const CreateIncarnationRequest state =
        make_creation_request(describe_desired_collection(get_collection(), shard));
    ShardCatalog report;
    report.set_awaits_confirmation(true);
    ShardCatalog::Collection& part = *report.add_collections();
    *part.mutable_metadata() = state.metadata();
    part.set_shard_version(state.shard_version());
    *part.mutable_owned_intervals() = state.owned_intervals();
    return report;
  }

  std::vector<ShardStep> plan_steps(const ShardCatalog& report) const {
    return plan_shard_steps(describe_desired_shard(catalog_, catalog_.shards.at(shard)), report);
  }

  template <typename Request>
  Request plan_request(const ShardCatalog& report) const {
    const std::vector<ShardStep> steps = plan_steps(report);
    EXPECT_EQ(steps.size(), 1);
    return std::get<Request>(steps.at(0).request);
  }

  Intervals find_returned_intervals(const ShardCatalog& report) const {
    return messages::decode_interval_set(
        plan_request<CreateIncarnationRequest>(report).returned_intervals());
  }

  void split_range(const std::string& key) {
    commit_plan(plan_split(get_collection(), std::array{key}));
  }
};

TEST_F(ShardStepsTest, ACurrentShardLacksNothing) {
  move_interval({.min = "m"}, 2);
  move_interval({.min = "m"}, 1);
  EXPECT_TRUE(plan_steps(capture_report()).empty());
}

TEST_F(ShardStepsTest, AnEmptyShardHasLostEveryCollectionThatRoutersCouldUse) {
  EXPECT_TRUE(plan_request<CreateIncarnationRequest>({}).lacks_documents());
  CatalogChange change;
  edit_collection(get_collection(), change).mutable_record()->set_state(CollectionRecord::CREATING);
  commit_plan(change);
  EXPECT_FALSE(plan_steps({}).at(0).adds_lost_ranges);
}

TEST_F(ShardStepsTest, ARangeThatMovedAwayAndBackIsOutdated) {
  split_range("m");
  const ShardCatalog report = capture_report();
  move_interval({.min = "m"}, 2);
  move_interval({.min = "m"}, 1);
  EXPECT_EQ(find_returned_intervals(report), Intervals{KeyInterval{.min = "m"}});
  EXPECT_FALSE(plan_request<CreateIncarnationRequest>(report).lacks_documents());
}

TEST_F(ShardStepsTest, AnArrivalAtAnEmptyShardOutdatesItsCopyWithoutARecordedDeparture) {
  const ShardCatalog report = capture_report();
  move_interval({}, 2);
  CatalogChange change;
  auto& record = *edit_collection(get_collection(), change).mutable_record();
  for (MoveHistory& history : *record.mutable_move_histories()) history.clear_departures();
  commit_plan(change);
  move_interval({}, 1);
  EXPECT_EQ(find_returned_intervals(report), Intervals{KeyInterval()});
}

TEST_F(ShardStepsTest, LaterMovesAndLongBoundsHideNoReturnedRange) {
  const KeyInterval returned{std::string(40, 'c'), "d" + std::string(40, '\xff')};
  const ShardCatalog report = capture_report();
  move_interval(returned, 2);
  move_interval(returned, 1);
  for (const char* min : {"z", "y", "x", "w", "v", "u"})
    move_interval({min, std::string(min) + "0"}, 3);
  const Intervals found = find_returned_intervals(report);
  ASSERT_FALSE(found.empty());
  EXPECT_TRUE(found.front().contains(returned));
}

TEST_F(ShardStepsTest, SplitsAndMovesOfOtherRangesOutdateNothing) {
  move_interval({.min = "m"}, 2);
  const ShardCatalog report = capture_report();
  split_range("c");
  move_interval({.max = "c"}, 3);
  move_interval({.min = "m"}, 1);
  EXPECT_TRUE(find_returned_intervals(report).empty());
  EXPECT_TRUE(plan_request<CreateIncarnationRequest>(report).lacks_documents());
}

TEST_F(ShardStepsTest, TheRepairOfAShardKeyHidesNoMove) {
  ShardCatalog report = capture_report();
  move_interval({}, 2);
  move_interval({}, 1);
  ShardCatalog::Collection& part = *report.mutable_collections(0);
  part.mutable_metadata()->set_shard_key(document::make_document("{'_id': 1}"));
  const auto rekeying = plan_request<messages::RekeyCollectionRequest>(report);
  EXPECT_TRUE(rekeying.metadata().indexes().empty());
  EXPECT_FALSE(rekeying.deferred_metadata().indexes().empty());
  *part.mutable_metadata() = rekeying.metadata();
  part.mutable_metadata()->set_key_version(4);
  part.set_shard_version(rekeying.shard_version());
  EXPECT_EQ(find_returned_intervals(report), Intervals{KeyInterval()});
}

TEST_F(ShardStepsTest, APreparedCopyIsKeptOnlyIfTheShardOwnsIt) {
  move_interval({.min = "m"}, 2);
  ShardCatalog report = capture_report();
  ShardCatalog::Migration& migration = *report.mutable_migration();
  migration.set_incarnation(to_underlying(get_collection().get_incarnation()));
  migration.set_is_prepared(true);
  *migration.mutable_interval() = messages::encode_interval_set(Intervals{{.min = "m"}})[0];
  EXPECT_FALSE(plan_request<messages::FinishMigrationRequest>(report).decision().is_committed());
  move_interval({.min = "m"}, 1);
  EXPECT_TRUE(plan_request<messages::FinishMigrationRequest>(report).decision().is_committed());
}

TEST_F(ShardStepsTest, AnUnfinishedIndexIsBuilt) {
  ShardCatalog report = capture_report();
  ShardCatalog::Collection& part = *report.mutable_collections(0);
  part.add_building_index_ids(part.metadata().indexes(0).id());
  EXPECT_TRUE(plan_request<messages::SetIndexesRequest>(report).is_repair());
}

TEST_F(ShardStepsTest, EveryStepCarriesAnOptionThatThePlannerDoesNotKnow) {
  ShardCatalog report = capture_report();
  CatalogChange change;
  routing::CollectionMetadata& metadata =
      *edit_collection(get_collection(), change).mutable_record()->mutable_metadata();
  // Field 2047, with the value 1.
  const std::string option = "\xf8\x7f\x01";
  const auto has_option = [&](const auto& request) {
    return request.metadata().SerializeAsString().ends_with(option);
  };
  ASSERT_TRUE(metadata.MergeFromString(option));
  metadata.set_index_version(metadata.index_version() + 1);
  commit_plan(change);
  EXPECT_TRUE(has_option(plan_request<messages::SetIndexesRequest>(report)));
  EXPECT_TRUE(has_option(plan_request<CreateIncarnationRequest>({})));
  move_interval({.min = "m"}, 2);
  EXPECT_TRUE(has_option(plan_request<CreateIncarnationRequest>(report)));
  report.mutable_collections(0)->mutable_metadata()->clear_shard_key();
  EXPECT_TRUE(has_option(plan_request<messages::RekeyCollectionRequest>(report)));
}

TEST_F(ShardStepsTest, OnlyAnIncarnationThatTheCatalogHasHadIsDropped) {
  ShardCatalog report = capture_report();
  const std::uint64_t incarnation = report.collections(0).metadata().incarnation();
  report.add_collections()->mutable_metadata()->set_incarnation(incarnation + 1);
  CatalogChange change;
  start_drop(catalog_, get_collection(), change);
  commit_plan(change);
  EXPECT_EQ(plan_request<messages::DropIncarnationRequest>(report).incarnation(), incarnation);
  EXPECT_EQ(plan_request<messages::DropIncarnationRequest>({}).incarnation(), incarnation);
}

}  // namespace
}  // namespace waybill::config
