#include "node/clock_monitor.h"

#include <absl/cleanup/cleanup.h>

#include <bit>

#include "messages/node_methods.h"
#include "replication/membership.h"
#include "runtime/backoff.h"
#include "runtime/task_group.h"

namespace waybill::node {
namespace {

// Between rounds, the monotonic clock carries the agreed time.
constexpr Duration round_interval = 5s;
// Bounds the rate of the rounds that requests ask for.
constexpr Duration min_round_interval = 20ms;

AgreedClock::Offset read_host_offset(Runtime& runtime) {
  return AgreedClock::get_offset(runtime.read_host_clock(), runtime.get_monotonic_time());
}

Task<Result<messages::ClockReply>> serve_clock(Runtime& runtime) {
  runtime.generate_hybrid_time();
  messages::ClockReply reply;
  reply.set_is_unconfirmed(!runtime.get_agreed_clock().is_confirmed());
  reply.set_unix_ns(runtime.read_host_clock().time_since_epoch().count());
  co_return reply;
}

// The error of a reading is at most half of its round trip, so a slow one is discarded.
Task<> read_peer_offset(Runtime& runtime, rpc::Client& client, rpc::Peer peer,
                        std::vector<AgreedClock::Offset>& offsets, std::string& failure) {
  const MonotonicTime start_time = runtime.get_monotonic_time();
  const auto reply = co_await client.call(messages::read_clock_method, peer, {},
                                          start_time + AgreedClock::tolerance);
  const Duration round_trip = runtime.get_monotonic_time() - start_time;
  if (!reply.ok()) failure = reply.error().message;
  if (!reply.ok() || round_trip > AgreedClock::tolerance) co_return;
  offsets.push_back(
      AgreedClock::get_offset(WallTime(Duration(reply->unix_ns())), start_time + round_trip / 2));
}

// Returns the error of a peer that did not answer, if any.
Task<std::string> run_round(Runtime& runtime, rpc::Client& client,
                            const replication::ReplicaSet& peers) {
  std::string failure;
  std::vector<AgreedClock::Offset> offsets;
  runtime.get_agreed_clock().begin_round();
  TaskGroup readings(runtime);
  for (const replication::Member& member : peers.members()) {
    if (member.name() == client.get_identity().member_name) continue;
    readings.spawn(
        read_peer_offset(runtime, client, replication::to_peer(member), offsets, failure));
  }
  // The only member of a set has nobody to disagree with.
  if (readings.get_task_count() == 0) offsets.push_back(read_host_offset(runtime));
  co_await readings.wait_until_empty();
  // A router may share its host with a config member, whose clock would then count twice.
  const bool is_router = client.get_identity().set_name.empty();
  if (!offsets.empty()) runtime.get_agreed_clock().record_peer_reading();
  if (!is_router || peers.members_size() < 2) offsets.push_back(read_host_offset(runtime));
  runtime.get_agreed_clock().record_round(
      std::move(offsets),
      AgreedClock::get_offset(runtime.get_hybrid_clock().get_time(), runtime.get_monotonic_time()));
  co_return failure;
}

}  // namespace

Duration measure_clock_error(Runtime& runtime) {
  const WallTime host_time = runtime.read_host_clock();
  return host_time -
         runtime.get_agreed_clock().correct_time(host_time, runtime.get_monotonic_time());
}

void register_clock_handler(Runtime& runtime, rpc::Server& server) {
  server.register_handler(messages::read_clock_method,
                          [&runtime](auto&& /*request*/) { return serve_clock(runtime); });
}

Task<> run_clock_monitor(Runtime& runtime, rpc::Client& client,
                         std::function<const replication::ReplicaSet&()> get_peers) {
  AgreedClock& clock = runtime.get_agreed_clock();
  Condition round_requested(runtime);
  clock.set_request_listener([&round_requested] { round_requested.notify_all(); });
  const absl::Cleanup remove_listener = [&clock] { clock.set_request_listener({}); };
  Gauge& error_gauge = runtime.get_metrics().get_gauge(
      "waybill_clock_error_seconds", "The host's wall clock minus the agreed time; 0 within 1 s.");
  Gauge& confirmed_gauge = runtime.get_metrics().get_gauge(
      "waybill_clock_confirmed", "1 once the node and its peers have agreed on the time.");
  Backoff backoff(AgreedClock::tolerance / 20, AgreedClock::tolerance);
  for (std::uint64_t round = 1;; ++round) {
    const std::string failure = co_await run_round(runtime, client, get_peers());
    if (!clock.is_confirmed()) {
      // Peers that start together need a few rounds. Later, powers of two keep the log short.
      if (round > 4 && std::has_single_bit(round)) {
        WAYBILL_LOG(runtime, warning, "clock_unconfirmed", "no peer confirms the time: {}",
                    failure.empty() ? "the clocks disagree" : failure);
      }
      co_await backoff.wait(runtime);
      continue;
    }
    // Gossip then gives the time to peers that have none yet.
    runtime.generate_hybrid_time();
    const double error = to_seconds(measure_clock_error(runtime));
    if (error != 0 && error_gauge.get_value() == 0) {
      WAYBILL_LOG(runtime, warning, "clock_wrong",
                  "the host's wall clock differs from the agreed time by {:.1f} s and is ignored",
                  error);
    }
    error_gauge.set_value(error);
    confirmed_gauge.set_value(1);
    const MonotonicTime next_round_time = runtime.get_deadline_after(round_interval);
    co_await sleep_for(runtime, min_round_interval);
    if (!clock.has_requested_round()) co_await round_requested.wait(next_round_time);
  }
}

}  // namespace waybill::node
