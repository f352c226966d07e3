#pragma once

// The handlers of write requests. Their contracts are in messages/shard.proto.

#include "messages/conflict_queue.pb.h"
#include "messages/shard.pb.h"
#include "rpc/server.h"
#include "rpc/shared_reply.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

class ConflictQueues;
class DocumentWriter;
class MarkInheritance;
class OwnershipCheck;
class RequestGate;
class Statistics;
class WriteQueue;

struct WriteContext : LogContext {
  RequestGate& request_gate;
  OwnershipCheck& ownership_check;
  Statistics& statistics;
  DocumentWriter& document_writer;
  MarkInheritance& mark_inheritance;
  ConflictQueues& conflict_queues;
  WriteQueue& write_queue;
  rpc::Server& server;
};

// Unlike the other handlers, it passes the RequestGate itself.
using WriteCall = rpc::TypedCall<messages::WriteRequest, messages::WriteReply>;
rpc::CallTask write_documents(WriteCall& call, WriteContext& context);
// Takes the content of `request`.
Task<Result<messages::LocateReply>> locate_document(WriteContext& context,
                                                    messages::LocateRequest& request);

Task<Result<messages::AcquireLeaseReply>> acquire_lease(
    WriteContext& context, const messages::AcquireLeaseRequest& request);
Task<Status> release_lease(WriteContext& context, const messages::ReleaseLeaseRequest& request);

}  // namespace waybill::shard
