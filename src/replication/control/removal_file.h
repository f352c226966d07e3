#pragma once

#include <optional>

#include "replication/member_context.h"

// The file in which a removed member keeps the membership that no longer lists it. Its log never
// receives that entry. Without the file, the member learns of its removal again from a peer.
namespace waybill::replication {

// Returns nullopt if the file is missing or damaged.
Task<std::optional<ReplicaSet>> read_removal(const MemberContext& context);
// Logs a failure.
Task<> write_removal(const MemberContext& context, ReplicaSet members);

// The file `retired`, whose existence makes a member call Core::retire at its start.
Task<Result<bool>> has_retirement_file(const MemberContext& context);
Task<Status> write_retirement_file(const MemberContext& context);

}  // namespace waybill::replication
