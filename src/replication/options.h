#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/time.h"
#include "base/work_sizes.h"
#include "replication/replica_set.pb.h"

namespace waybill::replication {

struct Options {
  // The members at the set's first start, including this one. Ignored once the log has a
  // membership.
  ReplicaSet initial_set;
  // Operators update initial_set after a replacement.
  bool is_initial_set_current = false;
  // For a set without a registry: how long a member that starts as recovering waits before it
  // votes, so that clients can send it FindPrimaryRequest.known_members.
  Duration announcement_wait{};
  // Holds the log, the vote and the files of a rebuild. Not the Store's directory.
  std::string directory;
  // A file outside the data directory, in memory-backed storage that does not survive a reboot,
  // unique to this cluster and member. Its parent directory is created if missing.
  std::string marker_path;

  // A follower campaigns after this long without a message from an active primary, and a primary
  // whose own work has been stalled for this long hands over to a healthier follower.
  Duration election_timeout = 200ms;
  // The primary of a set without requests for this long sends heartbeats only at this interval.
  Duration idle_heartbeat_interval = 1s;
  Duration max_follower_lag = 2s;
  // A primary appends an empty entry after one to two such intervals without any.
  Duration idle_entry_interval = 60s;

  // Older entries are trimmed.
  Duration log_retention = 1h;
  // Most log bytes to retain, beyond those that the Store has not made durable.
  std::uint64_t log_window_bytes = gibibyte;
  // Returns true for a command that readers of changes do not need, such as a migration's copy.
  // These are the first to go when the log exceeds its window. Null: they need every command.
  bool (*is_omissible)(std::string_view payload) = nullptr;
  // A start verifies this much of the log. Earlier segments then serve only readers of changes.
  std::uint64_t verified_log_bytes = gibibyte;
  // Segment sizes double from the minimum up to the maximum, or an eighth of log_window_bytes.
  std::uint64_t min_segment_bytes = 64 * kibibyte;
  std::uint64_t max_segment_bytes = 16 * mebibyte;
  // Zero-fills or recycles segments before use, so that a sync writes no file system metadata.
  bool prewrite_segments = true;
  // Writes the log with O_DIRECT and O_DSYNC in place of a write and fdatasync.
  bool use_direct_io = true;
  // Applied entries kept in memory for lagging followers.
  std::uint64_t log_cache_bytes = 4 * mebibyte;
  // Replica::has_capacity is false while this many bytes are appended but not applied or not
  // synced.
  std::uint64_t max_pending_bytes = 32 * mebibyte;

  // With concurrent writers, a batch waits until this long after the previous one, or until it has
  // group_commit_entries. A lone writer never waits.
  Duration group_commit_interval = 1500us;
  std::uint32_t group_commit_entries = 64;
  // Meanwhile, the slower follower gets entries only this often, unless a commit is late or it
  // serves causal reads. Zero sends it every batch. See journal/group_commit.md.
  Duration deferred_follower_interval = 20ms;
  // Most record bytes in one pull reply. Below rpc::fragment_bytes, so that replies stay in order.
  std::uint64_t fragment_bytes = 60 * kibibyte;
  // A follower's window, in fragments: those that are in transit or not yet durable.
  std::uint32_t pull_window = 32;
  // Fragments are compressed while they and their pulls take this long on the network. One window
  // per such round trip bounds the CPU time. See journal/congested_links.md.
  Duration compression_round_trip = 50ms;

  std::uint64_t rebuild_chunk_bytes = work_sizes::slice_bytes;
  // A checkpoint that no follower reads for this long is deleted.
  Duration checkpoint_timeout = 10s;

  std::string get_log_directory() const { return directory + "/log"; }
  Duration get_heartbeat_interval() const { return election_timeout / 4; }
  // The least time between two empty entries that close a time.
  Duration get_closing_interval() const { return election_timeout / 8; }
  // How much maintenance may add to the latency of a commit. See MaintenancePacer.
  Duration get_max_maintenance_delay() const { return election_timeout / 16; }
};

class ReplicaSetClient;

struct ClientOptions {
  // A member that has answered no late call for half of this time is checked. Unless it passes
  // within the other half, the client asks all members who is primary. A slow member gets longer.
  Duration discovery_delay = 100ms;
  // A member that does not answer that question within this time counts as unreachable.
  Duration probe_timeout = 500ms;
  // Pause after an attempt that failed without revealing a better member.
  Duration retry_delay = 10ms;
  // Unless null: a client with follow_members. Another client of its set adopts its members before
  // a discovery, because all that it knows may have been replaced while it was idle.
  const ReplicaSetClient* following_client = nullptr;
};

}  // namespace waybill::replication
