#pragma once

#include <array>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/logger.h"
#include "base/time.h"
#include "replication/log/format.h"
#include "replication/membership.h"
#include "replication/protocol.pb.h"

// The inputs and outputs of Core.
namespace waybill::replication {

// What a member must have synced before it grants a vote or acknowledges an entry.
struct HardState {
  Term term{};
  // Empty if the member has not voted in the term.
  std::string voted_name;

  // A later state compares greater.
  auto operator<=>(const HardState&) const = default;
};

struct MemberEpoch {
  std::uint64_t name_hash = 0;
  std::uint64_t disk_epoch = 0;

  bool operator==(const MemberEpoch&) const = default;
};
using MemberEpochs = std::array<MemberEpoch, max_member_count>;

// Whether the member's disk holds all that the member has acknowledged.
struct DiskState {
  bool is_recovering = true;
  std::string recovery_reason = "the member is starting";
  // See Member::disk_epoch. While recovering, the highest that is known to have been assigned.
  std::uint64_t epoch = 0;
  // True from trust-disk until the set has recorded the new epoch.
  bool is_trusted_by_operator = false;
  // From a primary's heartbeat, which may be ahead of this member's log.
  MemberEpochs witnessed_epochs;
  // Empty unless the member is recovering.
  MarkerEvidence marker;
  // The commit index in a valid restart marker of the previous process.
  LogIndex inherited_commit_index = 0;
};

// The member's clocks, log and store at the start of a step.
struct LocalState {
  MonotonicTime now;
  WallTime wall_time;
  HybridTime hybrid_time{};
  // See Consensus::get_set_id.
  std::uint64_t set_id = 0;
  EntryId last_entry;
  HybridTime last_entry_time{};
  // See LossBound.
  EntryId loss_bound;
  EntryId tail_bound;
  LogIndex durable_index = 0;
  LogIndex applied_index = 0;
  // Changes whenever pulled entries start to go to another log.
  std::uint64_t log_generation = 0;
  // Pulled entries go to a rebuild's second log, which does not count yet.
  bool is_staging = false;
  // A checkpoint is replacing the store, which cannot be interrupted.
  bool is_installing = false;
  // A committed entry fails to apply, or a recovering member's log waits for disk space.
  bool is_halted = false;
  // See MemberContext::awaits_registry.
  bool awaits_registry = false;
  // How long the member's own disk or store has delayed its oldest pending work.
  // Duration::max() while the store is damaged or being replaced.
  Duration stall{};
  // See storage::Ballast::find_log_limit.
  std::optional<std::uint64_t> log_limit_bytes;
  // A storage::SpaceShortage.
  std::uint32_t space_shortage = 0;
  // Leadership::get_request_time, or when a fragment of a large request has arrived since.
  MonotonicTime request_time;
  // The callers whose requests still arrive. Counted only while a follower reports a complaint.
  std::size_t caller_count = 0;
};

// A confirmed primary had committed no more than `commit_index` at some time after `request_time`,
// when its hybrid clock showed `hybrid_time`.
struct LagSample {
  MonotonicTime request_time;
  HybridTime hybrid_time{};
  LogIndex commit_index = 0;
};

// What the caller of Core must do after a step. It first stores the hard state and the marker.
struct Effects {
  struct Message {
    std::string member_name;
    std::string address;
    std::variant<Heartbeat, FollowerReport, VoteRequest> body;
  };
  struct LogRecord {
    LogLevel level;
    std::string_view event;
    std::string message;
  };

  // For WAYBILL_PROBE.
  void record_probe(std::size_t index) { probe_indexes.push_back(index); }

  // To append, before any other entry.
  std::vector<ReplicaSet> memberships;
  std::vector<Message> messages;
  std::optional<LagSample> lag_sample;
  // The primary should transfer its leadership to this follower.
  std::optional<std::string> healthier_name;
  // To store: a committed membership without this member, which its own log still lists.
  std::optional<ReplicaSet> removal;
  std::vector<LogRecord> log_records;
  std::vector<std::size_t> probe_indexes;
};

}  // namespace waybill::replication
