#include "config/catalog/catalog_storage.h"

#include "config/commands/rename_plans.h"
#include "config/testing/catalog_fixture.h"
#include "simulated_runtime/simulated_runtime.h"
#include "storage/memory_engine.h"

namespace waybill::config {
namespace {

class CatalogStorageTest : public CatalogFixture {
 protected:
  Result<Catalog> store_and_load() {
    simulated_runtime::World world(1);
    simulated_runtime::SimulatedRuntime runtime(world, "config");
    const auto store =
        storage::Store::open(runtime, "/store",
                             storage::make_memory_engine_factory(runtime.get_file_system()))
            .value();
    Catalog replayed;
    for (const CatalogChange& change : changes_) {
      store->apply(make_write_batch(replayed, change), {store->get_applied_index() + 1});
      replayed.apply_change(change);
    }
    return runtime.run_task(load_catalog(*store));
  }
};

TEST_F(CatalogStorageTest, LoadsWhatSplitsMergesMovesAndRekeyingStored) {
  commit_plan(plan_split(get_collection(), std::vector<std::string>{"c", "f", "m", "t"}));
  commit_plan(plan_merge(catalog_, get_collection(), {"c", "m"}));
  move_interval({"c", "m"}, 2);
  const MigrationId id = start_migration({"m", "t"}, 3);
  commit_plan(plan_creation(catalog_, "tracking.scans", HybridTime{}));
  activate_collection("tracking.scans");
  commit_plan(plan_shard_key("tracking.scans", "{'depot': 1}"));
  commit_plan(finish_rekeying(get_collection("tracking.scans"), std::nullopt));

  const Catalog loaded = store_and_load().value();
  EXPECT_EQ(loaded.cluster.SerializeAsString(), catalog_.cluster.SerializeAsString());
  EXPECT_EQ(loaded.shards.size(), 3U);
  EXPECT_NE(loaded.find_migration(id), nullptr);
  for (const auto& [collection_name, expected] : catalog_.collections) {
    const Collection& actual = loaded.collections.at(collection_name);
    EXPECT_EQ(actual.record.SerializeAsString(), expected.record.SerializeAsString());
    EXPECT_EQ(actual.ranges.encode_delta_since({}), expected.ranges.encode_delta_since({}));
  }
}

TEST_F(CatalogStorageTest, RenameWithoutRangesGivesTheTableOfOneWithAFullMap) {
  constexpr const char* target = "tracking.parcels";
  commit_plan(plan_split(get_collection(), std::vector<std::string>{"c", "f", "m", "t"}));
  move_interval({"c", "f"}, 2);
  move_interval({"c", "f"}, 3);
  messages::RenameCollectionRequest request;
  *request.mutable_collection() = get_collection().make_reference();
  request.set_target(target);
  commit_plan(plan_rename(catalog_, request));
  Catalog expected = catalog_;
  expected.apply_change(finish_rename(catalog_, get_collection(), ClusterVersion::release_0_2));
  commit_plan(finish_rename(catalog_, get_collection(), ClusterVersion::release_0_3));
  EXPECT_TRUE(changes_.back().collections(0).delta().runs().empty());

  const RoutingVersion key_version = get_collection(target).get_table().get_version();
  for (const char* split_key : {"d", "p", "x"}) {
    for (const Catalog& actual : {catalog_, store_and_load().value()}) {
      for (const RoutingVersion version : {RoutingVersion{}, key_version}) {
        EXPECT_EQ(actual.collections.at(target).ranges.encode_delta_since(version),
                  expected.collections.at(target).ranges.encode_delta_since(version));
      }
      for (const ShardId shard : {ShardId{1}, ShardId{2}, ShardId{3}})
        EXPECT_EQ(actual.count_owned_ranges(shard),
                  get_collection(target).get_table().get_range_count(shard));
      EXPECT_TRUE(actual.renaming_names.empty());
    }
    commit_plan(plan_split(get_collection(target), std::vector<std::string>{split_key}));
    expected.apply_change(changes_.back());
  }
}

TEST_F(CatalogStorageTest, RefusesAnUnknownFormatVersion) {
  CatalogChange change;
  edit_cluster(catalog_, change).set_format_version(catalog_format_version + 1);
  commit_plan(change);
  EXPECT_EQ(store_and_load().error().code, ErrorCode::unsupported_format);
}

}  // namespace
}  // namespace waybill::config
