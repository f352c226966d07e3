#include "routing/routing_cache.h"

#include <algorithm>
#include <utility>

#include "runtime/backoff.h"

namespace waybill::routing {

// What one waiting coroutine needs. It lives in that coroutine's frame.
struct RoutingCache::Demand : ListHook<> {
  RoutingPosition minimum;
  // The incarnation of which `minimum` requires a later state or the end.
  IncarnationId incarnation{};
  bool needs_linearizable_read = false;
  // The first round that begins after the coroutine did.
  std::uint64_t first_round = 0;
};

struct RoutingCache::Entry {
  Entry(Runtime& runtime, std::string collection_name)
      : name(std::move(collection_name)), changed(runtime) {}

  RoutingPosition get_position() const { return table ? table->get_position() : RoutingPosition{}; }

  bool is_satisfied(const Demand& demand) const {
    const bool is_confirmed = last_linearizable_round >= demand.first_round;
    if (!table) return last_absent_round >= demand.first_round;
    // After a rename, the name may have an incarnation below the minimum.
    if (is_confirmed && table->get_incarnation() != demand.incarnation) return true;
    return table->get_position() >= demand.minimum &&
           (is_confirmed || !demand.needs_linearizable_read);
  }

  // True if a full map at `position` is a later state of the name than `table`.
  bool is_replaced_by(RoutingPosition position, const RoutingRequest& request,
                      const RoutingReply& reply) const {
    if (!table || position.incarnation == table->get_incarnation())
      return position > get_position();
    if (request.is_linearizable()) return true;
    return position > get_position() &&
           (reply.catalog_time() == 0 || reply.catalog_time() > catalog_time);
  }

  bool has_unsatisfied_demand() const {
    return std::ranges::any_of(demands,
                               [&](const Demand& demand) { return !is_satisfied(demand); });
  }

  std::string name;
  std::shared_ptr<RoutingTable> table;
  // RoutingReply.catalog_time of the reply that created `table`.
  std::uint64_t catalog_time = 0;
  IntrusiveList<Demand> demands;
  Condition changed;
  bool is_refreshing = false;
  // Requests to the config service are numbered from 1.
  std::uint64_t last_started_round = 0;
  std::uint64_t last_linearizable_round = 0;
  // The last linearizable round that found no collection.
  std::uint64_t last_absent_round = 0;
  // The outcome of the last round that has finished.
  std::uint64_t last_finished_round = 0;
  Status last_status;
};

RoutingCache::RoutingCache(Runtime& runtime, Fetcher fetcher, Options options)
    : runtime_(runtime),
      fetcher_(std::move(fetcher)),
      options_(options),
      carried_delta_count_(runtime.get_metrics().get_counter(
          "waybill_carried_deltas_total", "Routing deltas installed from a shard's refusal")),
      refreshes_(runtime) {}

RoutingCache::~RoutingCache() = default;

TablePointer RoutingCache::find_table(std::string_view name) const {
  const auto found = entries_.find(name);
  return found == entries_.end() ? nullptr : found->second->table;
}

Task<Result<TablePointer>> RoutingCache::get_table(std::string name, MonotonicTime deadline) {
  return wait_for_table(std::move(name), {}, false, deadline);
}

Task<Result<TablePointer>> RoutingCache::refresh_table(std::string name, RoutingPosition minimum,
                                                       MonotonicTime deadline) {
  return wait_for_table(std::move(name), minimum, false, deadline);
}

Task<Result<TablePointer>> RoutingCache::revalidate_table(std::string name,
                                                          MonotonicTime deadline) {
  return wait_for_table(std::move(name), {}, true, deadline);
}

Task<Result<TablePointer>> RoutingCache::handle_stale_routing(std::string name,
                                                              RoutingPosition used,
                                                              std::string detail,
                                                              MonotonicTime deadline) {
  StaleRoutingDetail refusal;
  if (!refusal.ParseFromString(detail)) refusal.Clear();
  if (refusal.has_delta() && options_.use_carried_deltas) {
    install_carried_delta(name, refusal.delta());
  }
  RoutingPosition minimum{get_successor(used.incarnation), RoutingVersion{}};
  if (!refusal.is_dropped()) {
    minimum = {used.incarnation,
               std::max(get_successor(used.version), RoutingVersion{refusal.shard_version()})};
  }
  return wait_for_table(std::move(name), minimum, false, deadline);
}

void RoutingCache::install_carried_delta(std::string_view name, const RoutingDelta& delta) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return;
  Entry& entry = *found->second;
  if (!entry.table || !entry.table->can_apply(delta)) return;
  // A delta of another shard key starts at or after that key's version, so it cannot apply here.
  if (!entry.table->apply_delta(delta).ok()) return;
  WAYBILL_PROBE(runtime_, "routing_carried_delta_installed");
  carried_delta_count_.increment();
  entry.changed.notify_all();
}

Task<Result<TablePointer>> RoutingCache::wait_for_table(std::string name, RoutingPosition minimum,
                                                        bool needs_linearizable_read,
                                                        MonotonicTime deadline) {
  std::shared_ptr<Entry>& slot = entries_[name];
  if (!slot) slot = std::make_shared<Entry>(runtime_, name);
  const std::shared_ptr<Entry> entry = slot;
  Demand demand;
  demand.minimum = minimum;
  // Version zero stands for any state of a successor.
  const bool is_successor =
      minimum.version == RoutingVersion{} && minimum.incarnation != IncarnationId{};
  demand.incarnation = IncarnationId{to_underlying(minimum.incarnation) - (is_successor ? 1 : 0)};
  demand.needs_linearizable_read = needs_linearizable_read;
  demand.first_round = entry->last_started_round + 1;
  entry->demands.push_back(demand);
  while (!entry->is_satisfied(demand)) {
    if (!std::exchange(entry->is_refreshing, true)) refreshes_.spawn(run_refreshes(entry));
    const bool has_changed = co_await entry->changed.wait(deadline);
    const Status& status = entry->last_status;
    if (!has_changed) {
      co_return make_error(ErrorCode::timeout, "timed out refreshing the routing table of {}{}",
                           name, status.ok() ? "" : ": " + status.error().to_string());
    }
    // The config service has lost its catalog, or some of it.
    const bool is_refused = !status.ok() && (status.error().code == ErrorCode::shard_not_found ||
                                             status.error().code == ErrorCode::illegal_operation);
    if (is_refused && entry->last_finished_round >= demand.first_round) {
      co_return status.error();
    }
  }
  if (!entry->table) {
    co_return make_error(ErrorCode::namespace_not_found, "collection {} does not exist", name);
  }
  co_return TablePointer(entry->table);
}

Task<> RoutingCache::run_refreshes(std::shared_ptr<Entry> entry) {
  Backoff backoff(options_.minimum_backoff, options_.maximum_backoff);
  bool must_ask_primary = false;
  while (entry->has_unsatisfied_demand()) {
    const RoutingRequest request = make_request(*entry, must_ask_primary);
    const RoutingPosition previous_position = entry->get_position();
    ++entry->last_started_round;
    const Result<RoutingReply> reply =
        co_await fetcher_(request, runtime_.get_deadline_after(options_.fetch_timeout));
    const Status status = reply.ok() ? install_reply(*entry, request, *reply) : reply.error();
    entry->last_finished_round = entry->last_started_round;
    entry->last_status = status;
    entry->changed.notify_all();

    // A follower's answer that leaves a demand open is followed by the primary's, which can prove
    // absence. After a failure any member is asked, because there may be no primary.
    const bool has_advanced = entry->get_position() != previous_position;
    const bool is_absent = status.ok() && !reply->exists();
    must_ask_primary = status.ok() && (is_absent || !has_advanced);
    const bool is_waiting_for_version =
        entry->get_position() < RoutingPosition{IncarnationId{request.minimum_incarnation()},
                                                RoutingVersion{request.minimum_version()}};
    if (!status.ok() ||
        (request.is_linearizable() && !has_advanced && !is_absent && is_waiting_for_version)) {
      WAYBILL_PROBE(runtime_, "routing_refresh_backed_off");
      co_await backoff.wait(runtime_);
    }
  }
  entry->is_refreshing = false;
  // Names that do not exist take no memory. Without a table, no remaining demand can become
  // unsatisfied again, so nothing restarts this entry.
  if (!entry->table) entries_.erase(entry->name);
}

RoutingRequest RoutingCache::make_request(const Entry& entry, bool must_ask_primary) const {
  RoutingRequest request;
  request.set_name(entry.name);
  request.set_known_incarnation(to_underlying(entry.get_position().incarnation));
  request.set_known_version(to_underlying(entry.get_position().version));
  RoutingPosition minimum;
  bool can_follower_help = false;
  for (const Demand& demand : entry.demands) {
    if (entry.is_satisfied(demand)) continue;
    minimum = std::max(minimum, demand.minimum);
    can_follower_help |= !demand.needs_linearizable_read;
  }
  request.set_minimum_incarnation(to_underlying(minimum.incarnation));
  request.set_minimum_version(to_underlying(minimum.version));
  request.set_is_linearizable(must_ask_primary || !can_follower_help);
  return request;
}

Status RoutingCache::install_reply(Entry& entry, const RoutingRequest& request,
                                   const RoutingReply& reply) {
  if (!reply.delta().empty()) {
    RoutingDelta delta;
    if (!delta.ParseFromString(reply.delta())) {
      return make_error(ErrorCode::protocol_error, "cannot parse the routing delta of {}",
                        entry.name);
    }
    const RoutingPosition position{IncarnationId{delta.incarnation()},
                                   RoutingVersion{delta.to_version()}};
    if (entry.table && entry.table->can_apply(delta)) {
      RETURN_IF_ERROR(entry.table->apply_delta(delta));
    } else if (entry.is_replaced_by(position, request, reply)) {
      ASSIGN_OR_RETURN(RoutingTable table, RoutingTable::create(delta));
      entry.table = std::make_shared<RoutingTable>(std::move(table));
      entry.catalog_time = reply.catalog_time();
    }
  }
  if (!request.is_linearizable()) return {};
  entry.last_linearizable_round = entry.last_started_round;
  if (!reply.exists()) {
    entry.table = nullptr;
    entry.last_absent_round = entry.last_started_round;
  }
  return {};
}

}  // namespace waybill::routing
