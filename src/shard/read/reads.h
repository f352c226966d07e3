#pragma once

// The handlers of read requests. Their contracts are in messages/shard.proto.

#include "messages/shard.pb.h"
#include "rpc/server.h"
#include "rpc/shared_reply.h"
#include "shard/read/scan_snapshots.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

struct KeyAccess;
class Overlay;
class OwnershipCheck;
class RequestGate;
class Statistics;

// Reads see only the applied state.
struct ReadContext : StoreContext {
  replication::Replica& replica;
  const Catalog& catalog;
  RequestGate& request_gate;
  OwnershipCheck& ownership_check;
  Statistics& statistics;
  rpc::Server& server;
  // Only for has_pending_write.
  Overlay& overlay;
  ScanSnapshots scan_snapshots{runtime, store};

  // True if an entry that is not applied yet may change a document of `access`.
  bool has_pending_write(const messages::RequestHeader& header, const KeyAccess& access);
};

// Unlike the other handlers, it passes the RequestGate itself.
using GetCall = rpc::TypedCall<messages::GetRequest, messages::GetReply>;
rpc::CallTask get_documents(GetCall& call, ReadContext& context);

// Filters and projects the `stored` documents of the request's first keys.
Task<Result<rpc::SharedReply<messages::GetReply>>> make_get_reply(
    ReadContext& context, std::shared_ptr<const messages::GetRequest> request,
    std::span<const storage::Value> stored);

Task<Result<rpc::SharedReply<messages::ScanReply>>> scan_documents(ReadContext& context,
                                                                   messages::ScanRequest& request);

Task<Status> release_snapshot(ReadContext& context,
                              const messages::ReleaseSnapshotRequest& request);

Task<Result<messages::ProgressReply>> check_progress(Runtime& runtime,
                                                     replication::Replica& replica,
                                                     const messages::ProgressRequest& request);

}  // namespace waybill::shard
