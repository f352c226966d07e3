#include "shard/read/key_prefetch.h"

#include <ranges>

#include "shard/ownership/catalog.h"
#include "shard/sessions/session_records.h"

namespace waybill::shard {
namespace {

void queue_documents(LogContext& context, IncarnationId incarnation, auto&& keys,
                     storage::PrefetchTarget target) {
  const Collection* collection = context.catalog.find_collection(incarnation);
  if (collection == nullptr) return;
  for (const std::string& key : keys | std::views::take(storage::ValueCache::max_prefetch_count)) {
    context.store.queue_prefetch(collection->schema->make_lookup_key(key), target);
  }
}

}  // namespace

void queue_key_prefetches(LogContext& context, const GetCall& call) {
  const messages::GetRequest& request = call.get_request();
  const bool reads_bytes =
      !call.uses_io_thread || !request.filter().empty() || !request.projection().empty();
  queue_documents(context, IncarnationId{request.header().incarnation()}, request.keys(),
                  reads_bytes ? storage::PrefetchTarget::value : storage::PrefetchTarget::entry);
}

void queue_key_prefetches(LogContext& context, const WriteCall& call,
                          storage::PrefetchTarget target) {
  const messages::WriteRequest& request = call.get_request();
  const IncarnationId incarnation{request.header().incarnation()};
  if (target == storage::PrefetchTarget::value)
    context.store.queue_prefetch(make_mark_lookup_key(incarnation, request.identity().session()));
  queue_documents(context, incarnation,
                  request.statements() | std::views::transform(&messages::Statement::key), target);
}

}  // namespace waybill::shard
