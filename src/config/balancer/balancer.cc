#include "config/balancer/balancer.h"

#include <algorithm>
#include <ranges>

#include "config/balancer/bound_repair.h"
#include "config/balancer/boundary_policy.h"
#include "config/balancer/zone_statistics.h"
#include "config/commands/zone_plans.h"
#include "config/reconciliation/catalog_verifier.h"
#include "messages/shard_methods.h"
#include "runtime/executor.h"

namespace waybill::config {
namespace {

// Routing versions are remembered this many times per merge_delay.
constexpr int version_samples_per_delay = 8;
constexpr std::size_t max_merges_per_round = 64;
// Of one collection. It also bounds the log entry of a merge.
constexpr std::size_t max_searched_range_count = 1024;

std::vector<ShardId> list_shards(const Transfer& transfer) {
  std::vector<ShardId> shards{transfer.donor};
  for (const Move& move : transfer.moves) shards.push_back(move.recipient);
  return shards;
}

// Assumes that the ranges of the shards that are not measured have the mean size of the others.
std::uint64_t estimate_collection_bytes(const routing::RoutingTable& table,
                                        const std::vector<ShardReport>& reports) {
  std::uint64_t byte_count = 0;
  std::size_t range_count = 0;
  for (const ShardReport& report : reports) {
    if (!report.is_measured) continue;
    byte_count += report.statistics->document_bytes();
    range_count += table.get_range_count(report.shard);
  }
  return range_count == 0 ? 0 : byte_count / range_count * table.get_range_count();
}

// Turns a deferral into a failure.
Plan refuse_deferral(Plan plan) {
  if (is_deferral(plan)) plan.error().code = ErrorCode::conflicting_operation_in_progress;
  return plan;
}

}  // namespace

Balancer::Balancer(const Context& context, std::uint64_t& round_count)
    : context_(context),
      options_(context.options.balancer),
      round_count_(round_count),
      transfers_(context.runtime),
      tasks_(context.runtime) {
  tasks_.spawn(run_rounds());
  tasks_.spawn(run_bound_repairs(context), WorkClass::maintenance);
}

Task<> Balancer::run_rounds() {
  const Catalog& catalog = context_.catalog;
  while (true) {
    // The next move follows as soon as the last one's recipient has measured its range.
    const bool is_busy =
        transfers_.get_task_count() > 0 || context_.runtime.get_monotonic_time() < busy_end_time_;
    co_await sleep_for(context_.runtime,
                       is_busy ? options_.round_interval : options_.idle_round_interval);
    const bool has_work = catalog.get_available_shards().size() < catalog.shards.size() ||
                          (catalog.cluster.is_balancer_enabled() && !catalog.collections.empty());
    // A move under an outdated catalog would make its shards refuse the current one.
    if (has_work && context_.verifier.is_verified()) co_await run_round();
    if (catalog.cluster.is_balancer_enabled()) ++round_count_;
  }
}

Task<ClusterStatistics> Balancer::collect_statistics() {
  const messages::StatisticsRequest request;
  std::vector<ShardId> shards;
  std::vector<Task<Result<messages::StatisticsReply>>> calls;
  calls.reserve(context_.catalog.shards.size());
  shards.reserve(context_.catalog.shards.size());
  for (const auto& [id, shard] : context_.catalog.shards) {
    shards.push_back(id);
    calls.push_back(
        context_.shards.call_shard(id, messages::shard_methods::get_statistics, request));
  }
  auto replies = co_await when_all(context_.runtime, std::move(calls));
  std::map<ShardId, messages::StatisticsReply> statistics;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    if (replies[index].ok()) statistics.emplace(shards[index], std::move(*replies[index]));
  }
  auto build_index = [statistics = std::move(statistics)]() mutable {
    return ClusterStatistics(std::move(statistics));
  };
  co_return co_await run_in_background(context_.runtime, ThreadPool::compute,
                                       std::move(build_index));
}

Task<> Balancer::run_round() {
  ClusterStatistics statistics = co_await collect_statistics();
  const CollectionMap& collections = context_.catalog.collections;
  std::map<IncarnationId, History> former_histories = std::exchange(histories_, {});
  // Collections compete for shards, so they take turns at choosing first.
  const std::string last_name = first_name_;
  bool has_first = false;
  for (const bool has_wrapped : {false, true}) {
    for (std::string name = has_wrapped ? "" : last_name;;) {
      co_await yield_if_needed(context_.runtime);
      const auto next = collections.upper_bound(name);
      if (next == collections.end() || (has_wrapped && next->first > last_name)) break;
      name = next->first;
      const Collection& collection = next->second;
      if (!may_need_change(collection, statistics)) continue;
      histories_.insert(former_histories.extract(collection.get_incarnation()));
      if (!std::exchange(has_first, true)) first_name_ = name;
      if (collection.is_active()) co_await balance_collection(collection, statistics);
    }
  }
  destroy_in_background(context_.runtime,
                        std::pair(std::move(statistics), std::move(former_histories)));
}

bool Balancer::may_need_change(const Collection& collection,
                               const ClusterStatistics& statistics) const {
  const routing::RoutingTable& table = collection.get_table();
  const std::vector<ShardId> owners = table.get_owners();
  const auto is_draining = [&](ShardId owner) {
    const auto record = context_.catalog.shards.find(owner);
    return record != context_.catalog.shards.end() && record->second.is_draining();
  };
  if (std::ranges::any_of(owners, is_draining)) return true;
  if (!is_balancing_enabled(collection)) return false;
  const ClusterStatistics::Totals totals = statistics.get_totals(table.get_incarnation());
  return table.get_range_count() > owners.size() || !collection.record.zone_ranges().empty() ||
         totals.operations_per_second > options_.min_load_difference ||
         totals.document_bytes >
             std::min(options_.min_size_difference_bytes, options_.max_range_bytes);
}

Task<> Balancer::balance_collection(const Collection& collection,
                                    const ClusterStatistics& statistics) {
  const RoutingVersion settled_version = update_version_history(collection);
  std::vector<ShardReport> reports = make_reports(collection, statistics);
  update_load_history(collection, reports);
  if (collection.record.zone_ranges().empty()) {
    balance_zone(collection, "", reports);
  } else {
    balance_zones(collection, reports);
  }
  if (!is_balancing_enabled(collection)) co_return;
  for (ShardReport& report : reports) report.is_available &= !busy_shards_.contains(report.shard);
  co_await adjust_boundaries(collection.make_reference(), reports, settled_version);
}

void Balancer::balance_zones(const Collection& collection,
                             const std::vector<ShardReport>& reports) {
  std::vector<std::map<std::string, messages::CollectionStatistics>> parts;
  std::set<std::string> zones;
  for (const ShardReport& report : reports) {
    parts.push_back(divide_by_zone(*report.statistics, collection.record.zone_ranges()));
    for (const auto& [zone, part] : parts.back()) zones.insert(zone);
  }
  // The keys outside every zone come last.
  for (const std::string& zone : zones | std::views::reverse) {
    std::vector<ShardReport> zone_reports = reports;
    for (std::size_t index = 0; index < reports.size(); ++index) {
      ShardReport& report = zone_reports[index];
      const auto part = parts[index].find(zone);
      report.statistics = part == parts[index].end()
                              ? &messages::CollectionStatistics::default_instance()
                              : &part->second;
      report.sustained_load =
          std::min(report.sustained_load, report.statistics->operations_per_second());
      report.is_available &= !busy_shards_.contains(report.shard);
    }
    balance_zone(collection, zone, std::move(zone_reports));
  }
}

void Balancer::balance_zone(const Collection& collection, const std::string& zone,
                            std::vector<ShardReport> reports) {
  const bool is_enabled = is_balancing_enabled(collection) && is_window_open();
  std::set<ShardId> misplaced_shards;
  std::erase_if(reports, [&](ShardReport& report) {
    if (zone.empty() || report.is_draining ||
        is_in_zone(context_.catalog.shards.at(report.shard), zone)) {
      return false;
    }
    if (!is_enabled || report.statistics->segments().empty()) return true;
    misplaced_shards.insert(report.shard);
    report.is_draining = true;
    return false;
  });
  const bool is_sharded = collection.record.metadata().is_sharded();
  for (Transfer& transfer : plan_draining(options_, is_sharded, reports)) {
    const bool is_misplaced = misplaced_shards.contains(transfer.donor);
    for (Move& move : transfer.moves) {
      if (is_misplaced) move.reason = fmt::format("the donor is not in zone {}", zone);
    }
    start_transfer(collection, std::move(transfer), !is_misplaced);
  }
  if (!is_enabled) return;
  for (Transfer& transfer : plan_balancing(options_, reports))
    start_transfer(collection, std::move(transfer), false);
}

RoutingVersion Balancer::update_version_history(const Collection& collection) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  auto& versions = histories_[collection.get_incarnation()].versions;
  if (versions.empty() ||
      now - versions.back().first >= options_.merge_delay / version_samples_per_delay) {
    versions.emplace_back(now, collection.get_table().get_version());
  }
  const auto is_old = [&](const auto& sample) {
    return now - sample.first >= options_.merge_delay;
  };
  while (versions.size() > 1 && is_old(versions[1])) versions.pop_front();
  return is_old(versions.front()) ? versions.front().second : RoutingVersion{};
}

void Balancer::update_load_history(const Collection& collection,
                                   std::vector<ShardReport>& reports) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  auto& shards = histories_[collection.get_incarnation()].shards;
  for (ShardReport& report : reports) {
    const History::Shard current{collection.get_table().get_shard_version(report.shard), now, {}};
    History::Shard& known = shards.try_emplace(report.shard, current).first->second;
    if (known.version != current.version) known = current;
    report.is_load_settled = now - known.change_time >= options_.load_settling_time;

    known.loads.emplace_back(now, report.statistics->operations_per_second());
    std::erase_if(known.loads,
                  [&](const auto& load) { return now - load.first > options_.load_settling_time; });
    report.sustained_load = compute_sustained_load(options_, known.loads);
  }
}

std::vector<ShardReport> Balancer::make_reports(const Collection& collection,
                                                const ClusterStatistics& statistics) const {
  const routing::RoutingTable& table = collection.get_table();
  std::vector<ShardReport> reports;
  for (const auto& [id, shard] : context_.catalog.shards) {
    ShardReport& report = reports.emplace_back();
    report.shard = id;
    report.statistics = &messages::CollectionStatistics::default_instance();
    report.is_draining = shard.is_draining();
    const bool is_owner = table.get_range_count(id) > 0;
    report.is_measured = !is_owner;
    const ClusterStatistics::Shard* answer = statistics.find_shard(id);
    if (answer == nullptr) continue;
    report.total_bytes = answer->total_bytes;
    const auto reported = answer->collections.find(table.get_incarnation());
    if (is_owner && reported != answer->collections.end()) {
      report.statistics = reported->second;
      report.is_measured = report.statistics->is_size_complete();
      report.is_load_incomplete = answer->reply.is_load_incomplete();
    }
    const bool is_current = !is_owner || ShardVersion{report.statistics->shard_version()} ==
                                             table.get_shard_version(id);
    report.is_available = report.is_measured && is_current && !busy_shards_.contains(id) &&
                          context_.catalog.find_unfinished_migration(id) == nullptr;
  }
  return reports;
}

void Balancer::start_transfer(const Collection& collection, Transfer transfer, bool is_draining) {
  if (transfers_.get_task_count() >= options_.max_concurrent_migrations) return;
  for (const ShardId shard : list_shards(transfer)) busy_shards_.insert(shard);
  transfers_.spawn(run_transfer(collection.make_reference(), std::move(transfer), is_draining));
}

Task<> Balancer::run_transfer(messages::CollectionReference reference, Transfer transfer,
                              bool is_draining) {
  for (const Move& move : transfer.moves) {
    if (!is_draining && !is_window_open()) break;
    const Status status = co_await move_interval(reference, move, is_draining);
    if (!status.ok()) {
      WAYBILL_LOG(context_.runtime, info, "balancer_transfer_stopped", "collection={} reason={}",
                  reference.name(), status.error().message);
      break;
    }
    WAYBILL_PROBE(context_.runtime, "balancer_range_moved");
    busy_end_time_ = context_.runtime.get_deadline_after(options_.idle_round_interval);
  }
  for (const ShardId shard : list_shards(transfer)) busy_shards_.erase(shard);
}

// Starts at most one migration, and waits for its outcome.
Task<Status> Balancer::move_interval(const messages::CollectionReference& reference,
                                     const Move& move, bool is_draining) {
  MigrationId id{};
  co_return co_await context_.log.reach_goal(no_deadline, [&]() -> Plan {
    const MigrationRecord* running = context_.catalog.find_migration(id);
    if (running != nullptr && running->state() != MigrationRecord::ABORTED) {
      return make_deferral("migration {} is in progress", id);
    }
    ASSIGN_OR_RETURN(const Collection* collection, resolve_collection(reference, is_draining));
    Plan plan = refuse_deferral(plan_move(context_.catalog, *collection, move));
    if (id != MigrationId{} && !is_goal_reached(plan)) {
      return make_error(ErrorCode::operation_failed, "migration {} was aborted", id);
    }
    if (plan.ok() && !plan->migrations().empty()) {
      id = MigrationId{plan->migrations(0).description().id()};
    }
    return plan;
  });
}

Task<> Balancer::adjust_boundaries(messages::CollectionReference reference,
                                   const std::vector<ShardReport>& reports,
                                   RoutingVersion settled_version) {
  const routing::RoutingTable& table =
      context_.catalog.collections.at(reference.name()).get_table();
  const RangeLimits limits(options_, estimate_collection_bytes(table, reports));
  std::vector<std::string> keys;
  std::vector<document::KeyInterval> merges;
  document::KeyInterval window;
  if (settled_version != RoutingVersion{}) {
    window = take_merge_window(table, max_searched_range_count,
                               histories_[table.get_incarnation()].merge_position);
  }
  for (const ShardReport& report : reports) {
    if (!report.is_measured ||
        ShardVersion{report.statistics->shard_version()} != table.get_shard_version(report.shard)) {
      continue;
    }
    std::ranges::move(choose_split_keys(limits, table, *report.statistics),
                      std::back_inserter(keys));
    if (settled_version == RoutingVersion{} || !report.is_available) continue;
    std::ranges::move(choose_merges(limits, table, *report.statistics, settled_version, window),
                      std::back_inserter(merges));
  }
  std::ranges::sort(keys);
  merges.resize(std::min(merges.size(), max_merges_per_round));

  if (!keys.empty()) {
    const bool is_split = co_await try_change(
        reference, [&](const Collection& collection) { return plan_split(collection, keys); });
    if (!is_split) co_return;
    WAYBILL_LOG(context_.runtime, info, "balancer_split",
                "collection={} split_count={} reason=ranges exceed {} bytes", reference.name(),
                keys.size(), limits.split_bytes);
  }
  for (const document::KeyInterval& interval : merges) {
    std::string description;
    const bool is_merged = co_await try_change(reference, [&](const Collection& collection) {
      description = fmt::format("min={} max={}", collection.format_bound(interval.min),
                                collection.format_bound(interval.max));
      return plan_merge(context_.catalog, collection, interval);
    });
    if (!is_merged) continue;
    WAYBILL_LOG(context_.runtime, info, "balancer_merge",
                "collection={} {} reason=the ranges hold at most {} bytes", reference.name(),
                description, limits.merge_bytes);
  }
}

template <typename Planner>
Task<bool> Balancer::try_change(const messages::CollectionReference& reference, Planner planner) {
  const Status status = co_await context_.log.commit_plan(no_deadline, [&]() -> Plan {
    ASSIGN_OR_RETURN(const Collection* collection, resolve_collection(reference, false));
    return refuse_deferral(planner(*collection));
  });
  co_return status.ok();
}

Result<const Collection*> Balancer::resolve_collection(
    const messages::CollectionReference& reference, bool is_draining) const {
  ASSIGN_OR_RETURN(const Collection* collection, context_.catalog.resolve_collection(reference));
  if (collection->is_active() && (is_draining || is_balancing_enabled(*collection)))
    return collection;
  return make_error(ErrorCode::conflicting_operation_in_progress,
                    "the collection is changing, or balancing has been stopped");
}

bool Balancer::is_balancing_enabled(const Collection& collection) const {
  return context_.catalog.cluster.is_balancer_enabled() &&
         collection.record.metadata().is_sharded() && !collection.record.is_balancing_disabled();
}

}  // namespace waybill::config
