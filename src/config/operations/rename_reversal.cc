#include "config/operations/rename_reversal.h"

#include <algorithm>

#include "config/commands/rename_plans.h"
#include "messages/shard_methods.h"

namespace waybill::config {
namespace {

constexpr Duration failure_check_interval = 250ms;
constexpr Duration max_failure_duration = 1s;

Task<> send_former_name(const Context& context, const std::string& name, ShardId owner,
                        std::uint64_t shard_version) {
  messages::RenameIncarnationRequest request;
  *request.mutable_metadata() = context.catalog.collections.at(name).record.metadata();
  request.set_shard_version(shard_version);
  const std::vector<ShardId> owners{owner};
  co_await context.shards.call_each_until_answered(
      owners, messages::shard_methods::rename_incarnation, request);
}

// Returns the new routing version.
Task<std::uint64_t> commit_postponement(const Context& context, const std::string& name,
                                        std::optional<ShardId> reverted_shard) {
  std::uint64_t version = 0;
  co_await context.commit_until_done([&]() -> Plan {
    CatalogChange change = postpone_rename(context.catalog.collections.at(name), reverted_shard);
    version = change.collections(0).delta().to_version();
    return change;
  });
  co_return version;
}

// A shard serves a router whose version is ahead of its own, so it must have the former name before
// routers learn a version. They learn only one that is above their routing version.
Task<Status> revert_owner(const Context& context, const std::string& name, ShardId owner,
                          std::uint64_t version) {
  // Until it answers, a reset or a repair may give the owner the new name above the first version.
  for (const std::optional<ShardId> published : {std::optional<ShardId>(), std::optional(owner)}) {
    co_await send_former_name(context, name, owner, version);
    version = co_await commit_postponement(context, name, published);
  }
  co_await send_former_name(context, name, owner, version);
  co_return Status();
}

}  // namespace

Task<> revert_rename(const Context& context, std::string name) {
  WAYBILL_LOG(context.runtime, warning, "rename_reverted", "collection={}", name);
  // A later primary must not take a reverted shard's version for the rename's.
  const std::uint64_t version = co_await commit_postponement(context, name, std::nullopt);
  std::vector<Task<Status>> reversals;
  for (const ShardId owner : context.catalog.collections.at(name).get_table().get_owners()) {
    reversals.push_back(revert_owner(context, name, owner, version));
  }
  co_await when_all(context.runtime, std::move(reversals));
}

Task<> wait_for_failing_shard(const Context& context, std::vector<ShardId> shards) {
  const auto is_failing = [&](ShardId shard) { return context.shards.has_failing_call(shard); };
  for (Duration duration{}; duration < max_failure_duration;) {
    co_await sleep_for(context.runtime, failure_check_interval);
    duration =
        std::ranges::any_of(shards, is_failing) ? duration + failure_check_interval : Duration();
  }
}

}  // namespace waybill::config
