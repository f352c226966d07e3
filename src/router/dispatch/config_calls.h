#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "messages/config_methods.h"
#include "router/context.h"

namespace waybill::router {

// Calls the config primary until it answers or the command's deadline passes. While the service
// reports the operation as in progress, request_timeout starts again. `request` must be idempotent.
template <typename Request, typename Reply>
Task<Result<Reply>> call_config(Context& context, rpc::Method<Request, Reply> method,
                                const Request& request) {
  Services& services = context.services;
  MonotonicTime deadline = context.get_deadline();
  std::string cause;
  while (true) {
    const MonotonicTime start_time = services.runtime.get_monotonic_time();
    const MonotonicTime attempt_deadline =
        std::min(deadline, start_time + services.options.config_attempt_timeout);
    Result<Reply> reply =
        co_await services.config_client.call_primary_idempotent(method, request, attempt_deadline);
    const MonotonicTime now = services.runtime.get_monotonic_time();
    context.profile.config_time += now - start_time;
    if (reply.ok() || !is_internal_code(reply.error().code) ||
        reply.error().code == ErrorCode::stale_routing) {
      co_return reply;
    }
    if (reply.error().code == ErrorCode::timeout && now < attempt_deadline) {
      deadline = context.get_deadline(now);
    } else {
      co_await sleep_until(services.runtime,
                           std::min(deadline, now + services.options.maximum_backoff));
    }
    // An attempt that the command's deadline cut short may have ended before the cause was
    // reported.
    if (cause.empty() || attempt_deadline < deadline) cause = std::move(reply.error().message);
    if (services.runtime.get_monotonic_time() >= deadline) {
      reply.error().message = std::move(cause);
      co_return reply;
    }
  }
}

// Returns the collection as of a linearizable read.
Task<Result<CollectionView>> revalidate_collection(Context& context, std::string name);

// Creates the collection unless it exists.
Task<Result<messages::CollectionChangeReply>> create_collection(Context& context, std::string name);

// Brings this router's table of `name` up to a change that the config service has confirmed.
Task<> observe_collection_change(Context& context, std::string name,
                                 const messages::CollectionChangeReply& change);

// Lists the collections of `database`, or the one called `name`, or all if both are empty.
Task<Result<messages::ListCollectionsReply>> list_collections(Context& context,
                                                              std::string_view database,
                                                              std::string_view name = {});

// Lists the shards linearizably, and updates the router's ShardDirectory.
Task<Result<messages::ListShardsReply>> list_shards(Context& context);

Error make_namespace_not_found_error(std::string_view name);

}  // namespace waybill::router
