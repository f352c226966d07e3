#pragma once

#include <set>

#include "messages/key_conversion.pb.h"
#include "messages/shard_administration.pb.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

class DocumentWriter;
class Statistics;

// Fails with `unavailable` while a collection awaits its KeyConverter.
Status check_keys_converted(const Catalog& catalog);

// Gives the documents that hold rounded decimals (document/rounded_decimals.h) their current keys
// and index entries, in each collection without has_current_keys. Such a collection is fenced, and
// no other work of the primary may change documents meanwhile. A successor starts it again.
//
// A document whose key crosses a bound goes to the shard that owns its new key. So a shard with
// such a bound keeps the collection fenced until every owner has sent its documents.
class KeyConverter {
 public:
  // Registers the methods of key_conversion.proto on `server`.
  KeyConverter(LogContext& context, DocumentWriter& document_writer, rpc::Server& server,
               rpc::Client& client);

  // On the primary. Returns once every collection is converted.
  Task<> convert_collections();

 private:
  Task<Status> convert_collection(IncarnationId incarnation);
  Task<Result<messages::Acknowledgement>> adopt_document(
      const messages::AdoptDocumentRequest& request);
  Task<Result<messages::CheckConversionReply>> check_conversion(
      const messages::CheckConversionRequest& request);

  LogContext& context_;
  DocumentWriter& document_writer_;
  rpc::Client& client_;
  // The incarnations whose documents this member has converted, with every change committed.
  std::set<IncarnationId> scanned_incarnations_;
};

}  // namespace waybill::shard
