#include "shard/write/restore_documents.h"

#include <set>

#include "shard/execution/request_gate.h"
#include "shard/ownership/ownership_check.h"
#include "shard/statistics/statistics.h"
#include "shard/write/bulk_load.h"
#include "shard/write/document_writer.h"

namespace waybill::shard {
namespace {

using messages::RestoreDocumentsReply;
using messages::RestoreDocumentsRequest;

class DocumentRestore {
 public:
  DocumentRestore(WriteContext& context, const RestoreDocumentsRequest& request)
      : context_(context), request_(request), header_(request.write().header()) {}

  Task<Result<RestoreDocumentsReply>> execute() {
    CO_RETURN_IF_ERROR(context_.replica.check_primary());
    CO_ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    prefix_ = collection->schema->document_prefix;
    std::vector<LoadItem> items;
    for (const messages::Statement& statement : request_.write().statements()) {
      if (statement.document().empty())
        co_return make_error(ErrorCode::bad_value, "statement {} has no document", items.size());
      items.push_back({prefix_ + statement.key(), storage::make_value(statement.document())});
    }
    std::set<std::string, std::less<>> skipped_keys;
    const auto skip_item = [&](WriteBatch&, const Collection&, const LoadItem& item) {
      skipped_keys.emplace(get_document_key(item));
      return Status();
    };
    const LoadTarget target{.dictionaries = context_.document_writer.get_load_dictionaries(),
                            .find_collection = [this] { return find_collection(); },
                            .stage_item = skip_item,
                            .rules = {.is_restore = true},
                            .accept_run = std::bind_front(&DocumentRestore::accept_run, this)};
    if (Status status = co_await load_documents(context_, target, std::move(items)); !status.ok()) {
      status.error().outcome_unknown |= has_accepted_run_;
      co_return std::move(status).error();
    }
    RestoreDocumentsReply reply;
    for (int index = 0; index < request_.write().statements_size(); ++index) {
      if (skipped_keys.contains(request_.write().statements(index).key()))
        reply.add_skipped_indexes(index);
    }
    co_return reply;
  }

 private:
  Result<const Collection*> find_collection() const {
    const Collection* collection =
        context_.catalog.find_collection(IncarnationId{header_.incarnation()});
    if (collection != nullptr &&
        (prefix_.empty() || prefix_ == collection->schema->document_prefix)) {
      return collection;
    }
    return make_error(ErrorCode::stale_routing, "incarnation {} is absent or has another shard key",
                      header_.incarnation());
  }

  std::string_view get_document_key(const LoadItem& item) const {
    return std::string_view(item.key).substr(prefix_.size());
  }

  Result<bool> accept_run(WriteBatch& write_batch, const Collection& collection,
                          const LoadPart& part) {
    KeyAccess access{.is_write = true};
    for (const LoadItem* item : part.items) access.keys.push_back(get_document_key(*item));
    LockTable& locks = context_.catalog.get_locks();
    if (collection.record.metadata().index_version() != request_.index_version() ||
        context_.ownership_check.try_admit_request(header_, access) == nullptr ||
        (!locks.empty() &&
         !locks.check_mutations(part.mutations, context_.options.transaction_lock_delay).ok())) {
      return false;
    }
    Result<bool> are_absent = true;
    for (const LoadItem* item : part.items) {
      const Result<storage::Value> existing = write_batch.read(item->key);
      if (!existing.ok()) are_absent = existing.error();
      if (existing.ok() && *existing) return false;
    }
    if (!are_absent.ok()) return are_absent;
    for (const LoadItem* item : part.items) {
      context_.statistics.record_size_change(collection.schema->incarnation,
                                             get_document_key(*item),
                                             {std::ssize(*item->document), 1});
    }
    has_accepted_run_ = true;
    return true;
  }

  WriteContext& context_;
  const RestoreDocumentsRequest& request_;
  const messages::RequestHeader& header_;
  std::string prefix_;
  bool has_accepted_run_ = false;
};

}  // namespace

Task<Result<RestoreDocumentsReply>> restore_documents(WriteContext& context,
                                                      const RestoreDocumentsRequest& request) {
  RequestGate::Permit permit;
  CO_RETURN_IF_ERROR(co_await context.request_gate.admit_request(request.write(), permit));
  DocumentRestore restore(context, request);
  co_return co_await restore.execute();
}

}  // namespace waybill::shard
