#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "messages/catalog_command.h"
#include "messages/config_methods.h"
#include "router/auth/auth.h"
#include "router/context.h"

namespace waybill::router {

// Calls the config primary until it answers or the command's deadline passes. A request with a
// CommandIdentity takes effect at most once, and its request_timeout starts again while the service
// reports progress. Any other request must be idempotent.
template <typename Request, typename Reply>
Task<Result<Reply>> call_config(Context& context, rpc::Method<Request, Reply> method,
                                const Request& request) {
  Services& services = context.services;
  CO_RETURN_IF_ERROR(co_await auth::confirm_authorization(context));
  auto call =
      messages::make_repeatable_call(services.runtime, services.config_client, method, request);
  constexpr bool is_command = messages::CommandRequest<Request>;
  if constexpr (is_command) call.get_identity().set_is_enforced(true);
  MonotonicTime deadline = context.get_deadline();
  std::string cause;
  while (true) {
    const MonotonicTime start_time = services.runtime.get_monotonic_time();
    const MonotonicTime attempt_deadline =
        std::min(deadline, start_time + services.options.config_attempt_timeout);
    if constexpr (is_command)
      call.get_identity().set_users_version(context.connection.login.users_version);
    Result<Reply> reply = co_await call.call_primary(attempt_deadline);
    if (!reply.ok())
      CO_RETURN_IF_ERROR(co_await auth::authorize_config_error(context, reply.error()));
    const MonotonicTime now = services.runtime.get_monotonic_time();
    context.profile.config_time += now - start_time;
    if (reply.ok() || !is_internal_code(reply.error().code) ||
        reply.error().code == ErrorCode::stale_routing) {
      co_return reply;
    }
    if (is_command && now < attempt_deadline && messages::is_progress_report(reply.error())) {
      deadline = context.get_deadline(now);
    } else if (reply.error().code != ErrorCode::stale_users) {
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

// Runs the `handler` of a command that may change the catalog. No command that a router has given
// up earlier starts after the handler's reads, so even an answer such as "not found" stays true.
Task<Status> run_catalog_command(Context& context, Task<Status> (*handler)(Context&));

// Returns the collection as of a linearizable read.
Task<Result<CollectionView>> revalidate_collection(Context& context, std::string name);

// Creates the collection unless it exists.
// See CreateCollectionRequest for `options`.
Task<Result<messages::CollectionChangeReply>> create_collection(Context& context, std::string name,
                                                                std::string options = {},
                                                                document::Collation collation = {});

// Fails unless every node understands the formats of this release, which `feature` needs.
Task<Status> require_finalized_upgrade(Context& context, std::string_view feature);

// A shard of an earlier release would ignore any other collation than the simple one.
Task<Status> require_collation_support(Context& context, document::Collation collation);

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
