#pragma once

#include "messages/restore.pb.h"
#include "rpc/method.h"

namespace waybill::messages::shard_methods {

inline constexpr rpc::Method<RestoreDocumentsRequest, RestoreDocumentsReply> restore_documents{
    444, WorkClass::bulk};

}  // namespace waybill::messages::shard_methods
