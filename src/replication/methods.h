#pragma once

#include "base/time.h"
#include "replication/administration.pb.h"
#include "rpc/method.h"

namespace waybill::replication {

// Served by every member, in every state.
inline constexpr rpc::Method<Empty, MemberStatus> get_status_method{100};
// Of class control, because a primary that does not answer is replaced, and its successor would
// inherit a backlog of requests.
inline constexpr rpc::Method<FindPrimaryRequest, FindPrimaryReply> find_primary_method{
    101, WorkClass::control};
// The longest delay of a FindPrimaryRequest with known_version.
inline constexpr Duration membership_poll_duration = 5s;
// Calls Replica::trust_disk.
inline constexpr rpc::Method<Empty, Empty> trust_disk_method{102};
// Calls Consensus::retire. A member of another set refuses it.
inline constexpr rpc::Method<RetireRequest, Empty> retire_method{402};
// Returns the config service's members. A spare serves it too. Fails unless one of them answers.
inline constexpr rpc::Method<Empty, ReplicaSet> locate_config_method{404};
// Calls Replica::force_members.
inline constexpr rpc::Method<ReplicaSet, Empty> force_members_method{409};
inline constexpr rpc::Method<HoldSnapshotRequest, Empty> hold_snapshot_method{105};
inline constexpr rpc::Method<ScanSnapshotRequest, ScanSnapshotReply> scan_snapshot_method{
    106, WorkClass::maintenance, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<DigestRequest, DigestReply> compute_digest_method{108};

// Served by the primary; call them through a ReplicaSetClient.
// Calls Replica::transfer_leadership.
inline constexpr rpc::Method<Empty, Empty> step_down_method{103};
// Calls transfer_to_follower.
inline constexpr rpc::Method<TransferRequest, Empty> transfer_leadership_method{109};
// Calls Core::set_successor, unless the request names another term.
inline constexpr rpc::Method<TransferRequest, Empty> set_successor_method{140};
// Replies with the committed membership. Fails with `timeout` while the added member catches up.
inline constexpr rpc::Method<ChangeMembersRequest, ReplicaSet> change_members_method{104};
inline constexpr rpc::Method<Empty, LogTimeReply> get_log_time_method{107};

}  // namespace waybill::replication
