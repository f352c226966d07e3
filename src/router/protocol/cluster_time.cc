#include "router/protocol/cluster_time.h"

#include <array>

namespace waybill::router {
namespace {

// How far a client's time may lead the router's hybrid clock when that is ahead of the wall clock:
// enough for the writes of other routers, and 1/65,536 of a second.
constexpr std::uint64_t max_lead_ticks = std::uint64_t{1} << 16;
// No node's wall clock is assumed to be further ahead, so a later time is refused at once.
constexpr Duration max_wall_clock_error = 365 * 24h;
constexpr Duration clock_poll_interval = 250ms;

// Returns false, and leaves the clock unchanged, if `time` is implausible.
bool observe_client_time(Services& services, HybridTime time) {
  HybridClock& clock = services.runtime.get_hybrid_clock();
  if (time <= clock.get_time()) return true;
  const bool is_plausible =
      to_underlying(time) - to_underlying(clock.get_time()) <= max_lead_ticks ||
      time <= make_hybrid_time(services.runtime.get_wall_time() +
                               services.options.max_cluster_time_drift);
  if (is_plausible) clock.observe_time(time);
  return is_plausible;
}

// The element signature: {hash: <20 zero bytes>, keyId: 0}, as MongoDB sends without signing keys.
std::string make_signature_element() {
  constexpr std::array<char, 20> hash{};
  const std::string wrapper = document::Builder()
                                  .begin_document("signature")
                                  .append_binary("hash", {hash.data(), hash.size()})
                                  .append_int64("keyId", 0)
                                  .end_nested()
                                  .finish();
  return std::string(DocumentView(wrapper).get_element_bytes());
}

}  // namespace

bool observe_client_times(Context& context) {
  ReadSettings& read = context.request.read;
  observe_client_time(context.services, context.request.cluster_time);
  if (observe_client_time(context.services, read.after_time)) return true;
  if (read.preference != ReadPreference::primary) return false;
  // A primary's answer is linearizable, so it needs no time.
  read.after_time = {};
  return true;
}

Task<Status> verify_client_times(Context& context) {
  Services& services = context.services;
  const HybridTime after_time = context.request.read.after_time;
  if (after_time > make_hybrid_time(services.runtime.get_wall_time() + max_wall_clock_error)) {
    co_return make_error(ErrorCode::cluster_time_fails_rate_limiter,
                         "afterClusterTime={} s is more than a year ahead of the router's clock",
                         get_seconds(after_time));
  }
  const MonotonicTime deadline = context.get_deadline();
  while (services.runtime.get_monotonic_time() < deadline && !context.connection.is_closed) {
    const MonotonicTime round_end =
        std::min(deadline, services.runtime.get_deadline_after(clock_poll_interval));
    co_await services.shards.synchronize_clock(round_end);
    if (observe_client_times(context)) co_return {};
    co_await sleep_until(services.runtime, round_end);
  }
  co_return make_error(ErrorCode::unavailable, "no member has reached afterClusterTime={} s",
                       get_seconds(after_time));
}

void append_cluster_times(Context& context) {
  static const std::string signature_element = make_signature_element();
  const HybridTime cluster_time = context.services.runtime.get_hybrid_clock().get_time();
  const HybridTime operation_time =
      context.operation_time == HybridTime{}
          ? cluster_time
          : std::max(context.operation_time,
                     std::min(context.request.read.after_time, cluster_time));
  context.reply.begin_document("$clusterTime")
      .append_timestamp("clusterTime", to_underlying(std::max(cluster_time, operation_time)))
      .append_element_bytes(signature_element)
      .end_nested()
      .append_timestamp("operationTime", to_underlying(operation_time));
}

}  // namespace waybill::router
