#pragma once

// The contracts are in messages/lost_ranges.proto.

#include <map>
#include <span>

#include "messages/load_marks.h"
#include "messages/lost_ranges.h"
#include "rpc/server.h"
#include "shard/ownership/catalog.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

class DocumentWriter;
class Statistics;
struct LoadItem;

// Sets record.lost_ranges for the change of the owned keys from `formerly_owned` to those of
// `request`.
void update_lost_ranges(const LogContext& context,
                        const messages::CreateIncarnationRequest& request,
                        std::span<const KeyInterval> formerly_owned, CollectionRecord& record);

// Serves the requests that list, load and give up lost ranges. All its state is in the log, so a
// load continues on a new primary.
class LostRangeLoader {
 public:
  LostRangeLoader(LogContext& context, DocumentWriter& document_writer, Statistics& statistics,
                  rpc::Server& server);

 private:
  // Error messages by storage key.
  using Refusals = std::map<std::string, std::string>;

  Task<Result<messages::ListLostRangesReply>> list_lost_ranges(
      const messages::ListLostRangesRequest& request);
  Task<Result<messages::BeginLoadReply>> begin_load(const messages::BeginLoadRequest& request);
  Task<Result<messages::LoadDocumentsReply>> load_documents(
      const messages::LoadDocumentsRequest& request);
  Task<Result<messages::Acknowledgement>> load_marks(const messages::LoadMarksRequest& request);
  Task<Result<messages::Acknowledgement>> finish_load(const messages::FinishLoadRequest& request);

  // Returns the collection if `identity` is its current load or, with `may_be_next`, can begin.
  Result<const Collection*> find_load(const messages::LoadIdentity& identity,
                                      bool may_be_next = false) const;
  // Makes `identity` the current load, in `phase`, unless it is that already. Afterwards every
  // document of an earlier load is applied, so scans and measurements see it.
  Task<Status> take_over_ranges(const messages::LoadIdentity& identity,
                                messages::LostRanges::Phase phase, bool includes_outdated);
  // Deletes the documents of the load from `resume_key` on, for a limited time. Returns the key at
  // which to continue, or key_space_max.
  Task<Result<std::string>> clear_documents(const messages::LoadIdentity& identity,
                                            std::string resume_key);
  // Does nothing unless the load is in `phase`.
  Task<Status> remove_documents(const messages::LoadIdentity& identity,
                                messages::LostRanges::Phase phase,
                                std::vector<std::string> storage_keys);
  // Adds to `refusals` instead of failing if an index refuses the document.
  Status stage_document(WriteBatch& write_batch, const Collection& collection, const LoadItem& item,
                        Refusals& refusals);

  LogContext& context_;
  DocumentWriter& document_writer_;
  Statistics& statistics_;
};

}  // namespace waybill::shard
