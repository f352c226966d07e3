#pragma once

// The shard's side of create and drop. The contracts are in messages/shard_administration.proto.

#include "messages/shard_administration.pb.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

Task<Status> create_incarnation(LogContext& context,
                                const messages::CreateIncarnationRequest& request);
Task<Status> inherit_marks(LogContext& context, const messages::InheritMarksRequest& request);
Task<Status> rename_incarnation(LogContext& context,
                                const messages::RenameIncarnationRequest& request);
Task<Status> drop_incarnation(LogContext& context, const messages::DropIncarnationRequest& request);
Task<Result<messages::ReadMarksReply>> read_marks(LogContext& context,
                                                  const messages::ReadMarksRequest& request);

}  // namespace waybill::shard
