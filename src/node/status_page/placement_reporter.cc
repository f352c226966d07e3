#include "node/status_page/placement_reporter.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "document/json.h"
#include "document/shard_key_pattern.h"
#include "messages/config_methods.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"

namespace waybill::node {
namespace {

using document::Builder;
using messages::CollectionSummary;
namespace config_methods = messages::config_methods;

constexpr std::size_t max_column_count = 500;
constexpr int max_recent_migration_count = 10;
constexpr Duration report_timeout = 3s;

struct ShardLoad {
  messages::ShardRecord shard;
  Result<messages::StatisticsReply> statistics;
};

struct Column {
  std::string_view min;
  std::size_t range_count = 0;
  std::map<ShardId, std::size_t> range_counts_by_owner;
  double operations_per_second = 0;
  bool is_moving = false;
};

Task<ShardLoad> fetch_load(Runtime& runtime, rpc::Client& client, messages::ShardRecord shard) {
  replication::ReplicaSetClient members(runtime, client, messages::make_replica_set(shard));
  const messages::StatisticsRequest request;
  auto statistics = co_await members.call_primary(messages::shard_methods::get_statistics, request,
                                                  runtime.get_deadline_after(status_timeout));
  co_return ShardLoad{std::move(shard), std::move(statistics)};
}

const CollectionSummary* select_collection(const messages::ListCollectionsReply& reply,
                                           IncarnationId incarnation) {
  const auto get_priority = [incarnation](const CollectionSummary& collection) {
    return std::pair(IncarnationId{collection.metadata().incarnation()} == incarnation,
                     collection.range_count());
  };
  const auto selected = std::ranges::max_element(reply.collections(), {}, get_priority);
  return selected == reply.collections().end() ? nullptr : &*selected;
}

std::string format_bound(const routing::CollectionMetadata& collection, std::string_view bound) {
  const auto pattern =
      document::ShardKeyPattern::parse(document::DocumentView(collection.shard_key()));
  const Result<std::string> decoded = pattern.ok() ? pattern->decode_bound(bound) : pattern.error();
  if (!decoded.ok()) return to_hex(bound);
  return document::format_value(document::DocumentView(*decoded).as_value());
}

std::vector<Column> divide_key_space(const routing::RoutingTable& table) {
  const std::size_t ranges_per_column =
      (table.get_range_count() + max_column_count - 1) / max_column_count;
  std::vector<Column> columns;
  table.visit_ranges(document::key_space_min, document::key_space_max,
                     [&](const routing::RangeView& range) {
                       if (columns.empty() || columns.back().range_count == ranges_per_column) {
                         columns.push_back({range.min});
                       }
                       ++columns.back().range_count;
                       ++columns.back().range_counts_by_owner[range.shard];
                       return true;
                     });
  return columns;
}

Column& find_column(std::vector<Column>& columns, std::string_view key) {
  return *std::prev(std::ranges::upper_bound(columns, key, {}, &Column::min));
}

void distribute_load(std::vector<Column>& columns, const messages::StatisticsReply& statistics,
                     IncarnationId incarnation) {
  for (const messages::CollectionStatistics& collection : statistics.collections()) {
    if (IncarnationId{collection.incarnation()} != incarnation) continue;
    for (const std::string& key : collection.sampled_keys()) {
      find_column(columns, key).operations_per_second +=
          collection.operations_per_second() / collection.sampled_keys_size();
    }
  }
}

void append_key_space(Builder& builder, const routing::RoutingTable& table,
                      const std::vector<ShardLoad>& loads,
                      const messages::BalancerStatusReply& balancer) {
  std::vector<Column> columns = divide_key_space(table);
  for (const ShardLoad& load : loads) {
    if (load.statistics.ok()) distribute_load(columns, *load.statistics, table.get_incarnation());
  }
  for (const messages::ActiveMigration& migration : balancer.migrations()) {
    if (migration.collection() != table.get_metadata().name()) continue;
    find_column(columns, migration.min()).is_moving = true;
  }
  builder.begin_document("key_space")
      .append_integer("incarnation", std::int64_t(table.get_incarnation()))
      .append_integer("range_count", std::int64_t(table.get_range_count()))
      .begin_array("columns");
  for (const Column& column : columns) {
    builder.begin_document("")
        .append_string("min", format_bound(table.get_metadata(), column.min))
        .append_double("operations_per_second", column.operations_per_second)
        .append_boolean("is_moving", column.is_moving)
        .begin_document("range_counts");
    for (const auto& [shard, count] : column.range_counts_by_owner) {
      builder.append_integer(std::to_string(to_underlying(shard)), std::int64_t(count));
    }
    builder.end_nested().end_nested();
  }
  builder.end_nested().end_nested();
}

void append_collections(Builder& builder, const messages::ListCollectionsReply& reply) {
  builder.begin_array("collections");
  for (const CollectionSummary& collection : reply.collections()) {
    builder.begin_document("")
        .append_string("name", collection.metadata().name())
        .append_integer("incarnation", std::int64_t(collection.metadata().incarnation()))
        .end_nested();
  }
  builder.end_nested();
}

void append_shards(Builder& builder, const std::vector<ShardLoad>& loads) {
  builder.begin_array("shards");
  for (const auto& [shard, statistics] : loads) {
    builder.begin_document("")
        .append_integer("id", shard.id())
        .append_string("name", shard.name())
        .append_boolean("is_draining", shard.is_draining());
    if (statistics.ok()) {
      double operations_per_second = 0;
      std::uint64_t document_bytes = 0;
      for (const messages::CollectionStatistics& collection : statistics->collections()) {
        operations_per_second += collection.operations_per_second();
        document_bytes += collection.document_bytes();
      }
      if (!statistics->is_load_incomplete()) {
        builder.append_double("operations_per_second", operations_per_second);
      }
      builder.append_integer("document_bytes", std::int64_t(document_bytes));
    }
    builder.end_nested();
  }
  builder.end_nested();
}

void append_migrations(Builder& builder, const messages::BalancerStatusReply& balancer,
                       const messages::ListCollectionsReply& catalog) {
  builder.append_boolean("is_balancer_enabled", balancer.is_enabled()).begin_array("migrations");
  for (const messages::ActiveMigration& migration : balancer.migrations()) {
    const auto collection = std::ranges::find(
        catalog.collections(), migration.collection(),
        [](const CollectionSummary& summary) { return summary.metadata().name(); });
    if (collection == catalog.collections().end()) continue;
    builder.begin_document("")
        .append_string("collection", migration.collection())
        .append_string("min", format_bound(collection->metadata(), migration.min()))
        .append_string("max", format_bound(collection->metadata(), migration.max()))
        .append_integer("donor_id", migration.donor_id())
        .append_integer("recipient_id", migration.recipient_id())
        .append_string("reason", migration.reason())
        .end_nested();
  }
  builder.end_nested();
}

// Newest first.
void append_recent_migrations(Builder& builder, const messages::ListMigrationsReply& history) {
  builder.begin_array("recent_migrations");
  for (const messages::MigrationOutcome& outcome :
       history.outcomes() | std::views::reverse | std::views::take(max_recent_migration_count)) {
    builder.begin_document("")
        .append_double("unix_ms", double(outcome.unix_ms()))
        .append_string("collection", outcome.collection())
        .append_string("donor", outcome.donor_name())
        .append_string("recipient", outcome.recipient_name())
        .append_string("reason", outcome.start_reason())
        .append_string("outcome",
                       outcome.is_committed() ? "committed" : "aborted: " + outcome.abort_reason())
        .end_nested();
  }
  builder.end_nested();
}

}  // namespace

PlacementReporter::PlacementReporter(Runtime& runtime, rpc::Client& client,
                                     ClusterObserver& observer)
    : runtime_(runtime),
      client_(client),
      observer_(observer),
      tables_(runtime, [this](const routing::RoutingRequest& request, MonotonicTime deadline) {
        return observer_.get_config_client().call_primary_idempotent(config_methods::get_routing,
                                                                     request, deadline);
      }) {}

Task<Result<std::string>> PlacementReporter::describe_placement(IncarnationId incarnation) {
  const MonotonicTime deadline = runtime_.get_deadline_after(report_timeout);
  replication::ReplicaSetClient& config = observer_.get_config_client();
  const messages::ListCollectionsRequest catalog_request;
  const messages::ConfigureBalancerRequest balancer_request;
  CO_ASSIGN_OR_RETURN(const auto shards, co_await observer_.list_shards());
  CO_ASSIGN_OR_RETURN(const auto catalog,
                      co_await config.call_primary_idempotent(config_methods::list_collections,
                                                              catalog_request, deadline));
  CO_ASSIGN_OR_RETURN(const auto balancer,
                      co_await config.call_primary_idempotent(config_methods::configure_balancer,
                                                              balancer_request, deadline));
  CO_ASSIGN_OR_RETURN(const auto history, co_await config.call_primary_idempotent(
                                              config_methods::list_migrations, {}, deadline));
  std::vector<Task<ShardLoad>> fetches;
  for (const auto& shard : shards.shards()) fetches.push_back(fetch_load(runtime_, client_, shard));
  const std::vector<ShardLoad> loads = co_await when_all(runtime_, std::move(fetches));

  Builder builder;
  append_collections(builder, catalog);
  append_shards(builder, loads);
  append_migrations(builder, balancer, catalog);
  append_recent_migrations(builder, history);
  if (const CollectionSummary* collection = select_collection(catalog, incarnation)) {
    const routing::RoutingPosition position{IncarnationId{collection->metadata().incarnation()},
                                            RoutingVersion{collection->routing_version()}};
    const auto table =
        co_await tables_.refresh_table(collection->metadata().name(), position, deadline);
    // The collection may have been dropped meanwhile.
    if (table.ok()) append_key_space(builder, **table, loads, balancer);
  }
  co_return builder.finish();
}

}  // namespace waybill::node
