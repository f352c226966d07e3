#pragma once

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "config/commands/cluster_plans.h"
#include "config/commands/collection_plans.h"
#include "config/commands/range_plans.h"
#include "document/json.h"

namespace waybill::config {

// A catalog of three shards and one collection, sharded on {k: 1} and owned by shard 1, without
// replication or coordinators.
class CatalogFixture : public testing::Test {
 protected:
  static constexpr const char* name = "tracking.shipments";

  CatalogFixture() {
    commit_plan(make_initialization(catalog_, {}));
    for (const char* shard : {"shard0", "shard1", "shard2"}) {
      replication::ReplicaSet replica_set;
      replica_set.set_name(shard);
      commit_plan(plan_shard_registration(catalog_, replica_set));
    }
    commit_plan(plan_shard_key(name, "{'k': 1}"));
    activate_collection(name);
  }

  void commit_plan(const Plan& plan) {
    changes_.push_back(plan.value());
    catalog_.apply_change(plan.value());
  }

  Plan plan_shard_key(const std::string& collection, std::string_view key) {
    messages::ShardCollectionRequest request;
    request.set_name(collection);
    request.set_shard_key(document::make_document(key));
    return plan_sharding(catalog_, request, HybridTime{}, operation_id_);
  }

  void activate_collection(const std::string& collection) {
    CatalogChange change;
    edit_collection(get_collection(collection), change).mutable_record()->clear_state();
    commit_plan(change);
  }

  const Collection& get_collection(const std::string& collection = name) const {
    return catalog_.collections.at(collection);
  }
  const routing::RoutingTable& get_table() const { return get_collection().get_table(); }

  Plan plan_move_to(const document::KeyInterval& interval, std::uint32_t recipient) const {
    return plan_move(catalog_, get_collection(), {interval, ShardId{recipient}});
  }

  MigrationId start_migration(const document::KeyInterval& interval, std::uint32_t recipient) {
    do {
      commit_plan(plan_move_to(interval, recipient));
    } while (changes_.back().migrations().empty());
    return MigrationId{catalog_.cluster.last_operation_id()};
  }

  void finish_migration(MigrationId id) {
    while (const MigrationRecord* migration = catalog_.find_migration(id)) {
      commit_plan(plan_migration_finish(catalog_, id, ShardId{migration->unfinished_shard_ids(0)}));
    }
  }

  void move_interval(const document::KeyInterval& interval, std::uint32_t recipient) {
    const MigrationId id = start_migration(interval, recipient);
    commit_plan(plan_migration_decision(catalog_, id, true, ""));
    finish_migration(id);
  }

  Catalog catalog_;
  // Every committed change, in order.
  std::vector<CatalogChange> changes_;
  std::uint64_t operation_id_ = 0;
};

}  // namespace waybill::config
