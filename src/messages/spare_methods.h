#pragma once

#include "base/time.h"
#include "messages/spares.pb.h"
#include "replication/administration.pb.h"
#include "rpc/method.h"

// The config service serves these methods. Their contracts are in spares.proto.
namespace waybill::messages::spare_methods {

inline constexpr rpc::Method<PollAssignmentRequest, Assignment> poll_assignment{405};
inline constexpr rpc::Method<CheckRetirementRequest, CheckRetirementReply> check_retirement{406};
inline constexpr rpc::Method<ListSparesRequest, ListSparesReply> list_spares{407};
inline constexpr rpc::Method<RetireMembersRequest, replication::Empty> retire_members{408};

inline constexpr Duration assignment_poll_interval = 250ms;

}  // namespace waybill::messages::spare_methods
