#include "shard/ownership/ownership_check.h"

#include <algorithm>

#include "base/scoped_count.h"
#include "messages/lost_ranges.h"
#include "routing/routing_delta.h"

namespace waybill::shard {
namespace {

bool is_fenced(const KeyInterval& fence, const IntervalSet& owned, const KeyAccess& access) {
  if (access.keys.empty() && access.intervals.empty()) {
    // Only owners are told of a change of the metadata, and the move may have taken the last keys.
    return access.restrict_to_owned || owned.is_within(fence);
  }
  return std::ranges::any_of(access.keys, [&](auto key) { return fence.contains(key); }) ||
         std::ranges::any_of(access.intervals,
                             [&](const KeyInterval& interval) { return fence.overlaps(interval); });
}

bool is_lost(const IntervalSet& lost, const KeyAccess& access) {
  return (access.restrict_to_owned && access.intervals.empty()) ||
         std::ranges::any_of(access.keys, [&](auto key) { return lost.contains(key); }) ||
         std::ranges::any_of(access.intervals,
                             [&](const KeyInterval& interval) { return lost.overlaps(interval); });
}

}  // namespace

bool is_owned(const IntervalSet& owned, const KeyAccess& access) {
  const auto contains = [&](const auto& keys) { return owned.contains(keys); };
  return std::ranges::all_of(access.keys, contains) &&
         (access.restrict_to_owned || std::ranges::all_of(access.intervals, contains));
}

Verdict check_request(const Catalog& catalog, const messages::RequestHeader& header,
                      const KeyAccess& access) {
  if (catalog.get_users().is_stale(header.users_version())) return Verdict::stale_users;
  const IncarnationId incarnation{header.incarnation()};
  const Collection* collection = catalog.find_latest_collection(incarnation);
  if (collection == nullptr) {
    return catalog.is_dropped(incarnation) ? Verdict::dropped : Verdict::behind;
  }
  const std::uint64_t shard_version = collection->record.shard_version();
  if (header.shard_version() < shard_version) return Verdict::stale;

  if (!collection->record.has_current_keys()) return Verdict::fenced;
  const KeyInterval* fence = catalog.find_fence(incarnation, access.is_write);
  if (fence != nullptr && is_fenced(*fence, collection->owned, access)) return Verdict::fenced;

  const bool is_router_ahead = header.shard_version() > shard_version;
  if (is_router_ahead && (access.restrict_to_owned || access.is_follower)) return Verdict::behind;
  if (!is_owned(collection->owned, access)) {
    return is_router_ahead ? Verdict::behind : Verdict::misrouted;
  }
  if (!collection->lost.empty() && !access.ignores_loss && is_lost(collection->lost, access))
    return Verdict::lost;
  const LockTable& locks = catalog.get_locks();
  if (!locks.empty() && !access.ignores_locks && locks.is_blocked(*collection->schema, access))
    return Verdict::locked;
  return Verdict::serve;
}

std::vector<KeyInterval> get_covered_intervals(const Collection& collection,
                                               const KeyAccess& access) {
  if (access.restrict_to_owned) return collection.owned.intersect(access.intervals);
  return {access.intervals.begin(), access.intervals.end()};
}

OwnershipCheck::OwnershipCheck(Runtime& runtime, const Options& options, Catalog& catalog)
    : runtime_(runtime),
      options_(options),
      catalog_(catalog),
      stale_rejections_(runtime.get_metrics().get_counter("waybill_stale_routing_rejections_total",
                                                          "Requests refused as stale.")),
      queue_durations_(runtime.get_metrics().get_histogram(
          "waybill_shard_queue_duration_seconds",
          "Time that requests waited for a fence or for a newer shard version.")) {}

MonotonicTime OwnershipCheck::get_deadline(const messages::RequestHeader& header) const {
  const Duration requested = std::chrono::milliseconds(header.timeout_ms());
  const bool is_shorter = requested > Duration() && requested < options_.request_timeout;
  return runtime_.get_scheduler().get_recent_time() +
         (is_shorter ? requested : options_.request_timeout);
}

void OwnershipCheck::expedite_writes() {
  expedite_deadline_ = runtime_.get_deadline_after(options_.expedited_write_duration);
}

replication::Urgency OwnershipCheck::select_write_urgency() {
  if (expedite_deadline_ && runtime_.get_monotonic_time() >= *expedite_deadline_) {
    expedite_deadline_.reset();
  }
  return expedite_deadline_ ? replication::Urgency::immediate : replication::Urgency::batched;
}

Step<Result<const Collection*>> OwnershipCheck::admit_request(const messages::RequestHeader& header,
                                                              const KeyAccess& access,
                                                              MonotonicTime deadline) {
  if (const Collection* collection = try_admit_request(header, access)) return collection;
  return wait_for_admission(header, access, deadline);
}

const Collection* OwnershipCheck::try_admit_request(const messages::RequestHeader& header,
                                                    const KeyAccess& access,
                                                    bool has_waited) const {
  if (runtime_.should_force_slow_path()) return nullptr;
  const Verdict verdict = check_request(catalog_, header, access);
  if (verdict != Verdict::serve && !(verdict == Verdict::locked && has_waited)) return nullptr;
  return catalog_.find_latest_collection(IncarnationId{header.incarnation()});
}

Task<Result<const Collection*>> OwnershipCheck::wait_for_admission(
    const messages::RequestHeader& header, const KeyAccess& access, MonotonicTime deadline) {
  const auto must_wait = [](Verdict verdict) {
    return verdict == Verdict::fenced || verdict == Verdict::behind;
  };
  if (runtime_.should_force_slow_path()) co_await yield(runtime_);
  Verdict verdict = check_request(catalog_, header, access);
  if (must_wait(verdict) && !header.skips_queue()) {
    if (queued_count_ >= options_.max_queued_requests) {
      WAYBILL_PROBE(runtime_, "shard_queue_full");
      co_return make_error(ErrorCode::overloaded, "{} requests already wait for a migration",
                           queued_count_);
    }
    if (verdict == Verdict::fenced) WAYBILL_PROBE(runtime_, "shard_request_fenced");
    if (verdict == Verdict::behind) WAYBILL_PROBE(runtime_, "shard_request_ahead_of_shard");
    const ScopedCount queued(queued_count_);
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    const MonotonicTime behind_deadline = std::min(deadline, start_time + options_.behind_timeout);
    for (bool is_notified = true; is_notified && must_wait(verdict);) {
      const MonotonicTime wait_deadline = verdict == Verdict::behind ? behind_deadline : deadline;
      is_notified = co_await catalog_.wait_for_change(wait_deadline);
      verdict = check_request(catalog_, header, access);
    }
    if (catalog_.has_anticipated_move()) WAYBILL_PROBE(runtime_, "shard_move_anticipated");
    queue_durations_.record_duration(runtime_.get_monotonic_time() - start_time);
  }
  if (verdict == Verdict::locked) co_return co_await admit_after_locks(header, access, deadline);
  if (verdict != Verdict::serve) co_return describe_refusal(verdict, header);
  co_return catalog_.find_latest_collection(IncarnationId{header.incarnation()});
}

Task<Result<const Collection*>> OwnershipCheck::admit_after_locks(
    const messages::RequestHeader& header, const KeyAccess& access, MonotonicTime deadline) {
  const IncarnationId incarnation{header.incarnation()};
  const std::shared_ptr<const Schema> schema = catalog_.find_latest_collection(incarnation)->schema;
  {
    // The waiters leave the rest of max_concurrent_requests to the requests for other keys.
    const bool may_wait = !header.skips_queue() && queued_count_ < options_.max_queued_requests;
    const ScopedCount queued(queued_count_);
    CO_RETURN_IF_ERROR(co_await catalog_.get_locks().wait_until_unblocked(
        *schema, access, options_.transaction_lock_delay,
        may_wait ? deadline : MonotonicTime::min()));
  }
  if (const Collection* collection = try_admit_request(header, access, /*has_waited=*/true))
    co_return collection;
  co_return co_await admit_request(header, access, deadline);
}

Error OwnershipCheck::describe_refusal(Verdict verdict, const messages::RequestHeader& header) {
  const std::uint64_t incarnation = header.incarnation();
  if (verdict == Verdict::stale_users)
    return messages::make_stale_users_error(header.users_version(),
                                            options_.replication.initial_set.name());
  if (verdict == Verdict::dropped) {
    WAYBILL_PROBE(runtime_, "shard_dropped_incarnation_refused");
    stale_rejections_.increment();
    Error error = make_error(ErrorCode::stale_routing, "incarnation {} was dropped", incarnation);
    error.detail = routing::encode_dropped_detail();
    return error;
  }
  if (verdict == Verdict::stale) {
    WAYBILL_PROBE(runtime_, "shard_stale_version_refused");
    stale_rejections_.increment();
    const CollectionRecord& record =
        catalog_.find_latest_collection(IncarnationId{incarnation})->record;
    Error error = make_error(ErrorCode::stale_routing, "shard version {} is below the current {}",
                             header.shard_version(), record.shard_version());
    error.detail = routing::encode_stale_routing_detail(ShardVersion{record.shard_version()},
                                                        RoutingVersion{header.routing_version()},
                                                        record.recent_changes());
    return error;
  }
  if (verdict == Verdict::behind &&
      catalog_.find_latest_collection(IncarnationId{incarnation}) == nullptr) {
    Error error =
        make_error(ErrorCode::shard_behind, "the shard does not know incarnation {}", incarnation);
    // Any detail makes a router check, after a while, that the incarnation still exists.
    error.detail = "unknown incarnation";
    return error;
  }
  if (verdict == Verdict::behind) {
    Error error = make_error(ErrorCode::shard_behind,
                             "the shard has not reached version {} of incarnation {}",
                             header.shard_version(), incarnation);
    // With no decision to await, the shard may have lost a range that has since moved on.
    if (catalog_.get_migration().phase() == MigrationRecord::NONE) error.detail = "no migration";
    return error;
  }
  if (verdict == Verdict::lost) {
    WAYBILL_PROBE(runtime_, "shard_lost_range_refused");
    return messages::make_lost_range_error(
        options_.replication.initial_set.name(),
        catalog_.find_latest_collection(IncarnationId{incarnation})->schema->name);
  }
  if (verdict == Verdict::fenced) {
    Error error =
        make_error(ErrorCode::unavailable, "a key of incarnation {} is fenced", incarnation);
    // Any detail keeps the ReplicaSetClient from repeating the request.
    if (header.skips_queue()) error.detail = "fenced";
    return error;
  }
  return make_error(ErrorCode::internal_error,
                    "a key is not owned at shard version {} of incarnation {}",
                    header.shard_version(), incarnation);
}

}  // namespace waybill::shard
