#include "shard/read/key_prefetch.h"

#include <ranges>

#include "shard/ownership/catalog.h"
#include "shard/sessions/session_records.h"

namespace waybill::shard {
namespace {

void queue_documents(LogContext& context, IncarnationId incarnation, auto&& keys) {
  const Collection* collection = context.catalog.find_collection(incarnation);
  if (collection == nullptr) return;
  for (const std::string& key : keys | std::views::take(storage::ValueCache::max_prefetch_count)) {
    context.store.queue_prefetch(collection->schema->make_lookup_key(key));
  }
}

}  // namespace

void queue_key_prefetches(LogContext& context, const messages::GetRequest& request) {
  queue_documents(context, IncarnationId{request.header().incarnation()}, request.keys());
}

void queue_key_prefetches(LogContext& context, const messages::WriteRequest& request) {
  const IncarnationId incarnation{request.header().incarnation()};
  context.store.queue_prefetch(make_mark_lookup_key(incarnation, request.identity().session()));
  queue_documents(context, incarnation,
                  request.statements() | std::views::transform(&messages::Statement::key));
}

}  // namespace waybill::shard
