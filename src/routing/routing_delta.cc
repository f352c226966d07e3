#include "routing/routing_delta.h"

namespace waybill::routing {
namespace {

std::string_view get_upper_bound(const RangeRun& run) { return *run.bounds().rbegin(); }

bool is_well_formed(const RangeRun& run) {
  const int range_count = run.shard_ids_size();
  if (range_count == 0 || run.versions_size() != range_count ||
      run.bounds_size() != range_count + 1) {
    return false;
  }
  for (int index = 1; index <= range_count; ++index) {
    if (run.bounds(index - 1) >= run.bounds(index)) return false;
  }
  return true;
}

}  // namespace

void append_range(RoutingDelta& delta, const RangeView& range) {
  if (delta.runs().empty() || get_upper_bound(*delta.runs().rbegin()) != range.min) {
    delta.add_runs()->add_bounds(range.min.data(), range.min.size());
  }
  RangeRun& run = *delta.mutable_runs()->rbegin();
  run.add_bounds(range.max.data(), range.max.size());
  run.add_shard_ids(to_underlying(range.shard));
  run.add_versions(to_underlying(range.version));
}

RangeView get_range(const RangeRun& run, int index) {
  return {run.bounds(index), run.bounds(index + 1), ShardId{run.shard_ids(index)},
          RoutingVersion{run.versions(index)}};
}

Status validate_delta(const RoutingDelta& delta) {
  for (int index = 0; index < delta.runs_size(); ++index) {
    const RangeRun& run = delta.runs(index);
    if (!is_well_formed(run) ||
        (index > 0 && run.bounds(0) < get_upper_bound(delta.runs(index - 1)))) {
      return make_error(ErrorCode::protocol_error,
                        "run {} of the routing delta to version {} is malformed", index,
                        delta.to_version());
    }
  }
  return {};
}

RoutingDelta trim_delta(const RoutingDelta& delta, RoutingVersion version) {
  RoutingDelta trimmed;
  trimmed.set_incarnation(delta.incarnation());
  trimmed.set_from_version(to_underlying(version));
  trimmed.set_to_version(delta.to_version());
  for (const RangeRun& run : delta.runs()) {
    for (int index = 0; index < run.versions_size(); ++index) {
      if (run.versions(index) > trimmed.from_version()) {
        append_range(trimmed, get_range(run, index));
      }
    }
  }
  for (const ShardVersionRecord& record : delta.shard_versions()) {
    if (record.shard_version() > trimmed.from_version()) *trimmed.add_shard_versions() = record;
  }
  return trimmed;
}

std::string encode_stale_routing_detail(ShardVersion shard_version, RoutingVersion request_version,
                                        const RoutingDelta& recent_changes) {
  StaleRoutingDetail detail;
  detail.set_shard_version(to_underlying(shard_version));
  const std::uint64_t known_version = to_underlying(request_version);
  if (recent_changes.from_version() <= known_version &&
      known_version < recent_changes.to_version()) {
    *detail.mutable_delta() = trim_delta(recent_changes, request_version);
  }
  return detail.SerializeAsString();
}

std::string encode_dropped_detail() {
  StaleRoutingDetail detail;
  detail.set_is_dropped(true);
  return detail.SerializeAsString();
}

}  // namespace waybill::routing
