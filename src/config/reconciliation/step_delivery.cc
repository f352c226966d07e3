#include "config/reconciliation/step_delivery.h"

#include <tuple>

#include "config/topology/shard_registration.h"
#include "messages/shard_methods.h"

namespace waybill::config {
namespace {

namespace methods = messages::shard_methods;

// Parallel to ShardStep::Request.
constexpr std::tuple step_methods{methods::finish_migration,   methods::drop_incarnation,
                                  methods::create_incarnation, methods::rekey_collection,
                                  methods::rename_incarnation, methods::set_indexes};

template <typename Request, typename Reply>
Task<Result<Reply>> call_target(const Context& context, ShardId shard,
                                rpc::Method<Request, Reply> method, Request request) {
  // The shard must not wait for a second shard to log the catalog's version.
  return context.shards.send_request(shard, method, std::move(request),
                                     context.options.shard_poll_wait);
}

template <typename Request, typename Reply>
Task<Result<Reply>> call_target(const Context& context, replication::ReplicaSetClient* set,
                                rpc::Method<Request, Reply> method, Request request) {
  return call_set(context, *set, method, std::move(request));
}

template <typename Target, typename Request, typename Reply>
Task<Status> send_request(const Context& context, Target target, rpc::Method<Request, Reply> method,
                          Request request) {
  if constexpr (requires { request.wait_ms(); })
    request.set_wait_ms(
        static_cast<std::uint32_t>(to_milliseconds(context.options.shard_poll_wait)));
  CO_ASSIGN_OR_RETURN([[maybe_unused]] const Reply reply,
                      co_await call_target(context, target, method, std::move(request)));
  if constexpr (std::is_same_v<Reply, messages::OperationProgress>) {
    if (reply.has_error())
      co_return Error{ErrorCode{reply.error().code()}, reply.error().message()};
  }
  co_return Status();
}

template <std::size_t index = 0, typename Target>
Task<Status> send_alternative(const Context& context, Target target,
                              const ShardStep::Request& request) {
  if constexpr (index + 1 < std::variant_size_v<ShardStep::Request>) {
    if (request.index() != index) return send_alternative<index + 1>(context, target, request);
  }
  return send_request(context, target, std::get<index>(step_methods), std::get<index>(request));
}

}  // namespace

Status check_lost_ranges_enabled(const Context& context) {
  if (context.log.get_replica().get_cluster_version() >= ClusterVersion::release_0_3) return {};
  return make_error(ErrorCode::illegal_operation,
                    "a loss of ranges can be recorded only after the upgrade; upgrade every node, "
                    "and run 'waybill cluster finalize-upgrade'");
}

Task<Status> send_step(const Context& context, ShardId shard, const ShardStep& step) {
  if (step.adds_lost_ranges) CO_RETURN_IF_ERROR(check_lost_ranges_enabled(context));
  co_return co_await send_alternative(context, shard, step.request);
}

Task<Status> send_step(const Context& context, replication::ReplicaSetClient& set,
                       const ShardStep& step) {
  if (step.adds_lost_ranges) CO_RETURN_IF_ERROR(check_lost_ranges_enabled(context));
  co_return co_await send_alternative(context, &set, step.request);
}

}  // namespace waybill::config
