#include "node/clock_monitor.h"

#include <absl/cleanup/cleanup.h>

#include <bit>

#include "messages/node_methods.h"
#include "replication/membership.h"
#include "runtime/backoff.h"
#include "runtime/clock_checks.h"
#include "runtime/task_group.h"

namespace waybill::node {
namespace {

// These bound the rates of the rounds and the checks that requests ask for.
constexpr Duration min_round_interval = 20ms;
constexpr Duration min_check_interval = 1ms;

using PeerSource = std::function<const replication::ReplicaSet&()>;

// A peer's two times, as offsets from this host's monotonic clock.
struct Reading {
  AgreedClock::Offset host_offset;
  AgreedClock::Offset agreed_offset;
};

AgreedClock::Offset read_host_offset(Runtime& runtime) {
  return AgreedClock::get_offset(runtime.read_host_clock(), runtime.get_monotonic_time());
}

Task<Result<messages::ClockReply>> serve_clock(Runtime& runtime) {
  runtime.generate_hybrid_time();
  messages::ClockReply reply;
  reply.set_is_unconfirmed(!runtime.get_agreed_clock().is_confirmed());
  reply.set_unix_ns(runtime.read_host_clock().time_since_epoch().count());
  reply.set_agreed_unix_ns(runtime.get_wall_time().time_since_epoch().count());
  co_return reply;
}

// The error of a reading is at most half of its round trip, so a slow one is discarded.
Task<Result<Reading>> read_peer_clock(Runtime& runtime, rpc::Client& client, rpc::Peer peer) {
  const MonotonicTime start_time = runtime.get_monotonic_time();
  CO_ASSIGN_OR_RETURN(const messages::ClockReply reply,
                      co_await client.call(messages::read_clock_method, peer, {},
                                           start_time + AgreedClock::tolerance));
  const Duration round_trip = runtime.get_monotonic_time() - start_time;
  if (round_trip > AgreedClock::tolerance)
    co_return make_error(ErrorCode::timeout, "{} answered too late", peer.name);
  const auto get_offset = [&](std::int64_t unix_ns) {
    return AgreedClock::get_offset(WallTime(Duration(unix_ns)), start_time + round_trip / 2);
  };
  co_return Reading{
      get_offset(reply.unix_ns()),
      get_offset(reply.has_agreed_unix_ns() ? reply.agreed_unix_ns() : reply.unix_ns())};
}

Task<> read_peer_offset(Runtime& runtime, rpc::Client& client, rpc::Peer peer,
                        std::vector<AgreedClock::Offset>& offsets, std::string& failure) {
  const Result<Reading> reading = co_await read_peer_clock(runtime, client, std::move(peer));
  if (reading.ok()) {
    offsets.push_back(reading->host_offset);
  } else {
    failure = reading.error().message;
  }
}

Task<> compare_with_peer(Runtime& runtime, rpc::Client& client, rpc::Peer peer,
                         bool& has_agreement) {
  const Result<Reading> reading = co_await read_peer_clock(runtime, client, std::move(peer));
  if (!reading.ok()) co_return;
  has_agreement |= std::chrono::abs(reading->agreed_offset - runtime.get_wall_offset()) <=
                   AgreedClock::max_difference;
}

// Unlike a round, this does not wait for a slow peer.
Task<bool> find_agreeing_peer(Runtime& runtime, rpc::Client& client,
                              const replication::ReplicaSet& peers) {
  bool has_agreement = false;
  TaskGroup comparisons(runtime);
  for (const replication::Member& member : peers.members()) {
    if (member.name() == client.get_identity().member_name) continue;
    comparisons.spawn(
        compare_with_peer(runtime, client, replication::to_peer(member), has_agreement));
  }
  // The only member of a set has nobody to disagree with.
  if (comparisons.get_task_count() == 0) co_return true;
  while (!has_agreement && comparisons.get_task_count() > 0)
    co_await comparisons.wait_until_below(comparisons.get_task_count());
  co_return has_agreement;
}

Task<> run_clock_checks(Runtime& runtime, rpc::Client& client, const PeerSource& get_peers) {
  const auto checks = std::make_shared<ClockChecks>(runtime);
  runtime.set_clock_checks(checks);
  const absl::Cleanup remove_checks = [&runtime] { runtime.set_clock_checks(nullptr); };
  while (true) {
    co_await checks->start_check();
    const MonotonicTime start_time = runtime.get_monotonic_time();
    const bool has_agreement = co_await find_agreeing_peer(runtime, client, get_peers());
    if (has_agreement) runtime.get_agreed_clock().record_peer_agreement(start_time);
    checks->finish_check(has_agreement);
    co_await sleep_until(runtime, start_time + min_check_interval);
  }
}

// Returns the error of a peer that did not answer, if any.
Task<std::string> run_round(Runtime& runtime, rpc::Client& client,
                            const replication::ReplicaSet& peers) {
  std::string failure;
  std::vector<AgreedClock::Offset> offsets;
  runtime.get_agreed_clock().begin_round(runtime.get_monotonic_time());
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
  TaskGroup checks(runtime);
  // A router may share its host with a config member, so one peer proves nothing to it.
  const bool is_member = !client.get_identity().set_name.empty();
  if (is_member) checks.spawn_inline(run_clock_checks(runtime, client, get_peers));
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
    if (clock.is_outvoted(read_host_offset(runtime))) {
      // All clocks of this host have jumped or drifted, and the next round adopts the correction.
      clock.request_round();
    } else if (is_member && clock.get_confirming_round() < clock.get_finished_round()) {
      // One peer may be down while the other's wall clock, but not its agreed time, is wrong.
      co_await check_time_with_peer(runtime, no_deadline);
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
    const MonotonicTime next_round_time = runtime.get_deadline_after(AgreedClock::round_interval);
    co_await sleep_for(runtime, min_round_interval);
    if (!clock.has_requested_round()) co_await round_requested.wait(next_round_time);
  }
}

}  // namespace waybill::node
