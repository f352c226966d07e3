#include "shard/administration/conversion_peers.h"

#include "document/rounded_decimals.h"
#include "messages/config_methods.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"
#include "shard/administration/incarnations.h"

namespace waybill::shard {

Task<Status> ConversionPeers::send_document(std::string key, storage::Value document) {
  CO_RETURN_IF_ERROR(co_await load_owners());
  const ShardId owner = table_->find_owner(key);
  if (!owners_with_marks_.contains(owner)) {
    CO_RETURN_IF_ERROR(co_await send_marks(owner));
    owners_with_marks_.insert(owner);
  }
  messages::AdoptDocumentRequest request;
  request.set_document(*document);
  co_return co_await send_request(owner, std::move(request));
}

Task<Status> ConversionPeers::send_marks(ShardId owner) {
  messages::ReadMarksRequest read;
  read.set_incarnation(to_underlying(schema_->incarnation));
  do {
    CO_ASSIGN_OR_RETURN(const messages::ReadMarksReply chunk, co_await read_marks(context_, read));
    messages::AdoptDocumentRequest request;
    *request.mutable_marks() = chunk.marks();
    CO_RETURN_IF_ERROR(co_await send_request(owner, std::move(request)));
    read.set_resume_key(chunk.resume_key());
  } while (!read.resume_key().empty());
  co_return Status();
}

Task<Status> ConversionPeers::send_request(ShardId owner, messages::AdoptDocumentRequest request) {
  request.set_incarnation(to_underlying(schema_->incarnation));
  CO_RETURN_IF_ERROR(co_await shards_.at(owner)->call_primary_idempotent(
      messages::shard_methods::adopt_document, request, get_call_deadline()));
  co_return Status();
}

Task<Status> ConversionPeers::wait_for_owners() {
  CO_RETURN_IF_ERROR(co_await load_owners());
  messages::CheckConversionRequest request;
  request.set_incarnation(to_underlying(schema_->incarnation));
  for (const ShardId owner : table_->get_owners()) {
    while (true) {
      CO_ASSIGN_OR_RETURN(
          const messages::CheckConversionReply reply,
          co_await shards_.at(owner)->call_primary_idempotent(
              messages::shard_methods::check_conversion, request, get_call_deadline()));
      if (reply.has_sent_documents()) break;
      co_await sleep_for(context_.runtime, context_.options.retry_delay);
    }
  }
  co_return Status();
}

Task<Status> ConversionPeers::load_owners() {
  if (table_) co_return Status();
  namespace methods = messages::config_methods;
  replication::ReplicaSetClient config(context_.runtime, client_, context_.options.config_set,
                                       context_.options.client);
  config.expect_set_id(context_.catalog.get_config_set_id());
  routing::RoutingRequest request;
  request.set_name(schema_->name);
  request.set_is_linearizable(true);
  CO_ASSIGN_OR_RETURN(
      const routing::RoutingReply reply,
      co_await config.call_primary_idempotent(methods::get_routing, request, get_call_deadline()));
  routing::RoutingDelta full_map;
  if (!full_map.ParseFromString(reply.delta()) ||
      IncarnationId{full_map.incarnation()} != schema_->incarnation) {
    co_return make_error(ErrorCode::namespace_not_found, "the catalog does not list {}",
                         schema_->name);
  }
  CO_ASSIGN_OR_RETURN(routing::RoutingTable table, routing::RoutingTable::create(full_map));
  messages::ListShardsRequest list_request;
  list_request.set_is_linearizable(true);
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply listed,
                      co_await config.call_primary_idempotent(methods::list_shards, list_request,
                                                              get_call_deadline()));
  for (const ShardId owner : table.get_owners()) {
    const auto record =
        std::ranges::find(listed.shards(), to_underlying(owner), &messages::ShardRecord::id);
    if (record == listed.shards().end()) {
      co_return make_error(ErrorCode::shard_not_found, "shard {} was removed", owner);
    }
    shards_[owner] = std::make_unique<replication::ReplicaSetClient>(
        context_.runtime, client_, messages::make_replica_set(*record), context_.options.client);
  }
  table_.emplace(std::move(table));
  co_return Status();
}

MonotonicTime ConversionPeers::get_call_deadline() const {
  return context_.runtime.get_deadline_after(context_.options.request_timeout);
}

// No number lies between a double and its rounded decimal, so only a bound with that double can.
bool has_crossable_bound(const Collection& collection) {
  const auto is_crossable = [&](std::string_view bound) {
    const Result<std::string> decoded = collection.schema->pattern.decode_bound(bound);
    return decoded.ok() && document::has_rounded_double(document::DocumentView(*decoded));
  };
  return std::ranges::any_of(collection.owned.get_intervals(), [&](const KeyInterval& interval) {
    return is_crossable(interval.min) || is_crossable(interval.max);
  });
}

}  // namespace waybill::shard
