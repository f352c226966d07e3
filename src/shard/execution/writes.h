#pragma once

// The handlers of write requests. Their contracts are in messages/shard.proto.

#include "messages/shard.pb.h"
#include "rpc/server.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

class DocumentWriter;
class MarkInheritance;
class OwnershipCheck;
class Statistics;

struct WriteContext : LogContext {
  OwnershipCheck& ownership_check;
  Statistics& statistics;
  DocumentWriter& document_writer;
  MarkInheritance& mark_inheritance;
  rpc::Server& server;
};

// These take the content of `request`.
Task<Result<messages::WriteReply>> write_documents(WriteContext& context,
                                                   messages::WriteRequest& request);
Task<Result<messages::LocateReply>> locate_document(WriteContext& context,
                                                    messages::LocateRequest& request);

}  // namespace waybill::shard
