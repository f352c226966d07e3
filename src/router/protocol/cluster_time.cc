#include "router/protocol/cluster_time.h"

#include <array>

#include "runtime/backoff.h"

namespace waybill::router {
namespace {

// How far a client's time may lead the router's hybrid clock when that is ahead of the wall clock:
// enough for the writes of other routers, and 1/65,536 of a second.
constexpr std::uint64_t max_lead_ticks = std::uint64_t{1} << 16;
// As in MongoDB, a time that leads the cluster's by more is refused and not awaited.
constexpr std::chrono::seconds max_awaited_lead = 365 * 24h;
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

// Returns false if a follower would wait for an implausible time.
bool observe_read_time(Context& context) {
  ReadSettings& read = context.request.read;
  if (observe_client_time(context.services, read.after_time)) return true;
  if (read.preference != ReadPreference::primary) return false;
  // No primary has issued the time, and a primary's answer is linearizable without it.
  read.after_time = {};
  return true;
}

// $$NOW and generated identifiers take the router's time.
bool uses_wall_time(const Command& command) {
  return command.has_trait(CommandTrait::names_collection);
}

// A router that has just started needs the clock of a config member, as it needs its maps.
Task<Status> wait_for_peer_clock(Runtime& runtime, MonotonicTime deadline) {
  Backoff backoff(1ms, clock_poll_interval);
  while (runtime.get_agreed_clock().is_pending()) {
    if (runtime.get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::unavailable,
                           "no config member has answered since the router started; its log "
                           "names the cause");
    }
    co_await backoff.wait(runtime, deadline);
  }
  co_return {};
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

bool observe_client_times(Context& context, const Command& command) {
  Services& services = context.services;
  const bool is_write = command.has_trait(CommandTrait::writes_documents);
  if (services.runtime.get_agreed_clock().is_pending() && uses_wall_time(command)) return false;
  const bool is_observed = observe_client_time(services, context.request.cluster_time);
  return observe_read_time(context) && (is_observed || !is_write);
}

Task<Status> verify_client_times(Context& context, const Command& command) {
  Services& services = context.services;
  Runtime& runtime = services.runtime;
  const MonotonicTime deadline = context.get_deadline();
  if (uses_wall_time(command)) CO_RETURN_IF_ERROR(co_await wait_for_peer_clock(runtime, deadline));
  const HybridTime after_time = context.request.read.after_time;
  while (!observe_client_time(services, context.request.cluster_time) ||
         !observe_read_time(context)) {
    const MonotonicTime round_end =
        std::min(deadline, runtime.get_deadline_after(clock_poll_interval));
    co_await services.shards.synchronize_clock(round_end);
    // If that is still implausible, no primary has issued it, so nothing needs to follow it.
    observe_client_time(services, context.request.cluster_time);
    if (observe_read_time(context)) break;
    const std::uint32_t seconds = get_seconds(
        std::max(runtime.get_hybrid_clock().get_time(), make_hybrid_time(runtime.get_wall_time())));
    // An unconfirmed wall clock may itself be more than max_awaited_lead behind.
    if (runtime.get_agreed_clock().is_confirmed() &&
        get_seconds(after_time) * 1s > seconds * 1s + max_awaited_lead) {
      co_return make_error(ErrorCode::cluster_time_fails_rate_limiter,
                           "afterClusterTime={} s is more than a year ahead of cluster time {} s",
                           get_seconds(after_time), seconds);
    }
    co_await sleep_until(runtime, round_end);
    if (round_end == deadline || context.connection.is_closed) {
      co_return make_error(ErrorCode::unavailable, "no member has reached afterClusterTime={} s",
                           get_seconds(after_time));
    }
  }
  co_return {};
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
