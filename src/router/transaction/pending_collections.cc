#include "router/transaction/pending_collections.h"

#include "router/commands/index_lookup.h"
#include "router/dispatch/config_calls.h"
#include "router/transaction/snapshot_calls.h"
#include "router/transaction/transaction_registry.h"

namespace waybill::router {
namespace {

// Bounds the router's memory, and the duration of a commit.
constexpr std::size_t max_pending_count = 100;

}  // namespace

Task<Result<PendingCollection*>> add_pending_collection(Context& context) {
  const std::string& name = context.request.collection_name;
  auto& collections = context.transaction->pending_collections;
  if (const auto found = collections.find(name); found != collections.end())
    co_return &found->second;
  co_await open_available_shards(context);
  CO_ASSIGN_OR_RETURN(const CollectionView view, co_await revalidate_collection(context, name));
  if (view.exists()) co_return nullptr;
  CO_RETURN_IF_ERROR(co_await check_absent_in_snapshot(context, name));
  if (collections.size() >= max_pending_count) {
    co_return make_error(ErrorCode::transaction_too_large,
                         "a transaction can create at most {} collections", max_pending_count);
  }
  co_return &collections[name];
}

Task<Status> create_pending_collection(Context& context, Transaction& transaction,
                                       std::string name) {
  const auto found = transaction.pending_collections.find(name);
  const PendingCollection definition =
      found == transaction.pending_collections.end() ? PendingCollection() : found->second;
  CO_RETURN_IF_ERROR(
      co_await create_collection(context, name, definition.options, definition.collation));
  std::vector<query::IndexSpecification> indexes;
  for (const std::string& index : definition.indexes) {
    CO_ASSIGN_OR_RETURN(indexes.emplace_back(),
                        query::IndexSpecification::parse(DocumentView(index)));
    // The default was applied when the index was defined.
    indexes.back().has_collation_option = true;
  }
  context.request.collection_name = name;
  if (!indexes.empty()) CO_RETURN_IF_ERROR(co_await create_indexes(context, indexes));
  transaction.pending_collections.erase(name);
  co_return Status();
}

Task<Status> create_pending_collections(Context& context, Transaction& transaction) {
  while (transaction.state == Transaction::State::active &&
         !transaction.pending_collections.empty()) {
    std::string name = transaction.pending_collections.begin()->first;
    Status status = co_await create_pending_collection(context, transaction, std::move(name));
    if (status.ok()) continue;
    // A driver repeats the commit after an internal error.
    if (!is_internal_code(status.error().code))
      context.services.transactions->abort_transaction(transaction, "by " + status.error().message);
    co_return status;
  }
  co_return Status();
}

}  // namespace waybill::router
