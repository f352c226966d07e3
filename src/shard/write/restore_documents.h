#pragma once

#include "messages/restore.h"
#include "shard/write/writes.h"

namespace waybill::shard {

// See messages/restore.proto. It passes the RequestGate itself.
Task<Result<messages::RestoreDocumentsReply>> restore_documents(
    WriteContext& context, const messages::RestoreDocumentsRequest& request);

}  // namespace waybill::shard
