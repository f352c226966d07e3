#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/time.h"
#include "replication/options.h"

namespace waybill::config {

// The times of day in [start, end), in UTC. It includes midnight if `end` precedes `start`, and
// the whole day if they are equal.
struct DailyWindow {
  bool contains(WallTime time) const {
    const Duration time_of_day = time.time_since_epoch() % 24h;
    return start < end ? time_of_day >= start && time_of_day < end
                       : time_of_day >= start || time_of_day < end;
  }

  std::chrono::minutes start{};
  std::chrono::minutes end{};
};

struct BalancerOptions {
  // Outside it, only the ranges of draining shards move.
  DailyWindow window;
  // The state of a new cluster; balancerStart and balancerStop change it afterwards.
  bool is_initially_enabled = true;
  // Pause between rounds, and after a round that found nothing to do.
  Duration round_interval = 250ms;
  Duration idle_round_interval = 2s;
  // Larger ranges are split, unless they hold less than 1 / target_range_count of their collection.
  std::uint64_t max_range_bytes = 64 * mebibyte;
  std::uint64_t target_range_count = 10'000;
  // One migration moves up to max_range_bytes, or a sixteenth of the donor's data up to this much.
  std::uint64_t max_move_bytes = gibibyte;
  // A shard is out of balance if it differs from the mean by this fraction and this amount.
  double size_tolerance = 0.05;
  std::uint64_t min_size_difference_bytes = 512 * kibibyte;
  double load_tolerance = 0.25;
  double min_load_difference = 100;
  // An overload must last this long before it causes a move. Rates describe the past, so a shard's
  // are also not used for this long after it gains or loses a range.
  Duration load_settling_time = 6s;
  // Empty neighbours are merged once unchanged for this long, so that pre-split ranges survive
  // until their data arrives.
  Duration merge_delay = 1h;
  std::uint32_t max_concurrent_migrations = 16;
  // Speed limit of each migration. Zero: the shard's own limit.
  std::uint64_t migration_bytes_per_second = 0;
  // Pause between checks of how the primaries are spread over hosts. Zero disables moving them.
  Duration primary_round_interval = 5s;
  // Failure domains, separated by commas. A set's primary belongs in the first that has a member.
  std::string primary_domains;
};

struct Options {
  replication::Options replication;
  replication::ClientOptions shard_client;
  BalancerOptions balancer;

  // A request whose operation is still in progress after this long fails with `timeout`.
  Duration request_wait = 1s;
  // How long commands wait for the request of an earlier ticket before they revoke that ticket.
  Duration ticket_wait = 250ms;
  // Most commands, and most requests for session marks, that may wait at once. Others fail with
  // `overloaded`.
  std::uint32_t max_waiting_requests = 4096;
  // How long a member that is behind a router's minimum version waits to catch up.
  Duration routing_wait = 50ms;
  // Timeout of one call to a shard, in addition to the wait of a long poll.
  Duration shard_call_timeout = 1s;
  Duration shard_poll_wait = 500ms;
  // Timeout of a call that makes a shard read a whole range.
  Duration shard_scan_timeout = 10s;
  // Pause before a failed step of an operation is repeated.
  Duration retry_delay = 50ms;
  // A migration is aborted when its recipient has not answered for this long.
  Duration migration_silence_timeout = 3s;
  // An unreachable shard that is being removed and owns nothing is waited for this long.
  Duration drained_shard_timeout = 1min;
  // Most range records that a migration decision carries for the shards' refusals.
  std::uint32_t max_carried_ranges = 256;
  // A recovery ends a message or a log entry with the collection that takes it to this size.
  std::size_t recovery_chunk_bytes = 4 * mebibyte;
  // Session marks per log entry and per message.
  std::uint32_t mark_chunk_size = 4096;
  // A creation waits this long for its owners to get the marks of the name. They pull the rest
  // later.
  Duration mark_inheritance_timeout = 100ms;
  // Logged time for which the marks of a dropped collection are kept.
  Duration mark_retention = 24h;
  Duration mark_expiry_interval = 10min;
  // A shard logs a catalog version at most this often, unless a request to it is waiting.
  Duration catalog_version_interval = 100ms;
  // After a possible rollback and the first shard's confirmation, the primary waits this long for
  // one other shard, and this long for several. Without a quorum it then serves only the users.
  Duration last_confirmation_timeout = 1s;
  Duration confirmation_timeout = 10s;
  // How often the primary asks each shard for its members.
  Duration membership_poll_interval = 10s;
  // How often it logs what the shards have committed.
  Duration commit_evidence_interval = 2s;
  // A spare replaces a member that has been absent for this long.
  Duration dead_member_timeout = 5min;
  std::uint32_t max_concurrent_replacements = 4;
};

}  // namespace waybill::config
