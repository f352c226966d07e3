#include <random>

#include "config/testing/catalog_fixture.h"
#include "routing/routing_delta.h"

namespace waybill::config {
namespace {

using Keys = std::vector<std::string>;
using RangePlansTest = CatalogFixture;

TEST_F(RangePlansTest, MoveFailsWithThePermanentErrorOfItsMigration) {
  const document::KeyInterval interval{"b", "c"};
  CatalogChange abort =
      plan_migration_decision(catalog_, start_migration(interval, 2), false, "full").value();
  abort.mutable_migrations(0)->set_permanent_error_code(
      to_underlying(ErrorCode::out_of_disk_space));
  commit_plan(abort);
  EXPECT_EQ(plan_move_to(interval, 2).error().code, ErrorCode::out_of_disk_space);
  EXPECT_TRUE(is_deferral(plan_move_to(interval, 3)));
}

TEST_F(RangePlansTest, SplitsAndMergesChangeNoShardVersion) {
  const Keys keys{"c", "c", "m", "t"};
  commit_plan(plan_split(get_collection(), keys));
  EXPECT_EQ(get_table().get_range_count(), 4U);
  EXPECT_TRUE(is_goal_reached(plan_split(get_collection(), keys)));
  commit_plan(plan_merge(catalog_, get_collection(), {"c", "t"}));
  EXPECT_EQ(get_table().get_range_count(), 3U);
  EXPECT_EQ(get_table().get_version(), RoutingVersion{3});
  EXPECT_EQ(get_table().get_shard_version(ShardId{1}), ShardVersion{1});
}

TEST_F(RangePlansTest, RefusesToMergeAcrossOwnersOrInsideARange) {
  move_interval({"c", "m"}, 2);
  EXPECT_EQ(plan_merge(catalog_, get_collection(), {"", "m"}).error().code,
            ErrorCode::illegal_operation);
  EXPECT_EQ(plan_merge(catalog_, get_collection(), {"d", "m"}).error().code,
            ErrorCode::illegal_operation);
}

TEST_F(RangePlansTest, FirstDecisionWins) {
  const MigrationId id = start_migration({"c", "m"}, 2);
  commit_plan(plan_migration_decision(catalog_, id, false, "the donor is in doubt"));
  EXPECT_TRUE(is_goal_reached(plan_migration_decision(catalog_, id, true, "")));
  EXPECT_EQ(get_table().find_owner("d"), ShardId{1});
  finish_migration(id);
  EXPECT_EQ(plan_migration_decision(catalog_, id, true, "").error().code,
            ErrorCode::migration_finished);
}

TEST_F(RangePlansTest, RangeSplitDuringItsMigrationMovesWholeAndIsNotMerged) {
  const MigrationId id = start_migration({"c", "m"}, 2);
  commit_plan(plan_split(get_collection(), Keys{"f"}));
  EXPECT_TRUE(is_deferral(plan_merge(catalog_, get_collection(), {"", "f"})));
  commit_plan(plan_migration_decision(catalog_, id, true, ""));
  EXPECT_EQ(get_table().get_range_count(ShardId{2}), 2U);
  EXPECT_EQ(to_underlying(get_table().get_shard_version(ShardId{1})),
            to_underlying(get_table().get_version()));
}

TEST_F(RangePlansTest, ShardJoinsAMigrationOnlyAfterLoggingItsLastDecision) {
  commit_plan(plan_split(get_collection(), Keys{"c", "m", "t"}));
  const MigrationId id = start_migration({"c", "m"}, 2);
  commit_plan(plan_migration_decision(catalog_, id, false, "the recipient is unreachable"));
  EXPECT_TRUE(is_deferral(plan_move_to({"m", "t"}, 3)));
  commit_plan(plan_migration_finish(catalog_, id, ShardId{1}));
  EXPECT_TRUE(is_deferral(plan_move_to({"m", "t"}, 2)));
  EXPECT_EQ(plan_move_to({"m", "t"}, 3)->migrations_size(), 1);
}

TEST_F(RangePlansTest, RefusesAClientMoveThatCompetesWithAnother) {
  commit_plan(plan_split(get_collection(), Keys{"c", "m"}));
  const auto plan_client_move = [&](std::uint32_t recipient) {
    return plan_move(catalog_, get_collection(),
                     {{"c", "m"}, ShardId{recipient}, std::string(client_move_reason)});
  };
  commit_plan(plan_client_move(2));
  EXPECT_TRUE(is_deferral(plan_client_move(2)));
  EXPECT_EQ(plan_client_move(3).error().code, ErrorCode::conflicting_operation_in_progress);
}

TEST_F(RangePlansTest, DeltaFromEveryEarlierVersionYieldsTheCurrentTable) {
  std::mt19937 random(1);
  const auto draw_key = [&] { return std::string(1, static_cast<char>('a' + random() % 26)); };
  std::vector<routing::RoutingTable> stale_tables;
  for (int step = 0; step < 200; ++step) {
    stale_tables.push_back(get_table());
    const routing::RangeView range = get_table().find_range(draw_key());
    const document::KeyInterval pair{std::string(range.min),
                                     std::string(get_table().find_range(range.max).max)};
    if (const auto choice = random() % 3; choice == 0) {
      commit_plan(plan_split(get_collection(), Keys{draw_key()}));
    } else if (choice == 1) {
      move_interval({pair.min, std::string(range.max)}, to_underlying(range.shard) % 3 + 1);
    } else if (const Plan merge = plan_merge(catalog_, get_collection(), pair); merge.ok()) {
      commit_plan(merge);
    }

    const RangeMap& ranges = get_collection().ranges;
    const routing::RoutingDelta recent = ranges.make_recent_changes(4);
    for (routing::RoutingTable table : stale_tables) {
      const routing::RoutingDelta delta = table.can_apply(recent)
                                              ? routing::trim_delta(recent, table.get_version())
                                              : ranges.make_delta_since(table.get_version());
      if (table.can_apply(delta)) {
        ASSERT_TRUE(table.apply_delta(delta).ok());
      }
      ASSERT_EQ(table.make_full_map().SerializeAsString(), ranges.encode_delta_since({}));
      ASSERT_EQ(table.get_owners(), get_table().get_owners());
    }
  }
}

}  // namespace
}  // namespace waybill::config
