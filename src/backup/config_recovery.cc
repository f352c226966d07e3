#include "backup/config_recovery.h"

#include <utility>

#include "backup/restore.h"
#include "messages/config_methods.h"

namespace waybill::backup {
namespace {

namespace methods = messages::config_methods;

constexpr int max_attempt_count = 10;

// Repeats the request if the config primary is replaced, as after the entry of a large routing
// table. An attempt has no deadline, because its duration grows with the catalog.
Task<Result<messages::RecoverCatalogReply>> request_recovery(
    ClusterAccess cluster, const messages::RecoverCatalogRequest& request) {
  bool has_timed_out = false;
  for (int attempt_count = 1;; ++attempt_count) {
    Result<messages::RecoverCatalogReply> reply =
        co_await cluster.config.call_primary(methods::recover_catalog, request, no_deadline,
                                             cluster.runtime.get_deadline_after(request_timeout));
    if (reply.ok() || attempt_count == max_attempt_count) co_return reply;
    const ErrorCode code = reply.error().code;
    // A stall of the config members ends, but a shard without a primary times out every time.
    if (code == ErrorCode::timeout && !std::exchange(has_timed_out, true)) continue;
    if (code != ErrorCode::not_primary && code != ErrorCode::unavailable) co_return reply;
  }
}

}  // namespace

Task<Status> recover_config_service(ClusterAccess cluster, messages::RecoverCatalogRequest request,
                                    const Manifest& manifest, Progress& progress) {
  // Its users could log in to this cluster.
  if (const std::string& uuid = cluster.client.get_identity().cluster->uuid;
      !uuid.empty() && !manifest.cluster_uuid().empty() && manifest.cluster_uuid() != uuid) {
    co_return make_error(ErrorCode::invalid_options,
                         "the backup is of cluster_uuid={}, but the settings have cluster_uuid={}",
                         manifest.cluster_uuid(), uuid);
  }
  progress.start_step("reading the shards' catalogs");
  *request.mutable_users() = manifest.users();
  CO_ASSIGN_OR_RETURN(const messages::RecoverCatalogReply reply,
                      co_await request_recovery(cluster, request));
  progress.notices.assign(reply.notices().begin(), reply.notices().end());

  CO_ASSIGN_OR_RETURN(
      const auto recovered,
      co_await call_with_retries(cluster.runtime, cluster.config, methods::list_collections, {}));
  messages::ListShardsRequest linearizable;
  linearizable.set_is_linearizable(true);
  CO_ASSIGN_OR_RETURN(const auto listed,
                      co_await call_with_retries(cluster.runtime, cluster.config,
                                                 methods::list_shards, linearizable));
  messages::ListUsersRequest user_listing;
  user_listing.set_is_linearizable(true);
  CO_ASSIGN_OR_RETURN(const auto users,
                      co_await call_with_retries(cluster.runtime, cluster.config,
                                                 methods::list_users, user_listing));
  for (const CollectionBackup& backup : manifest.collections()) {
    if (std::ranges::none_of(recovered.collections(), [&](const auto& collection) {
          return collection.metadata().incarnation() == backup.metadata().incarnation();
        })) {
      progress.notices.push_back(fmt::format(
          "{} is in the backup but on none of these shards: it was dropped or discarded.",
          backup.metadata().name()));
    }
  }
  progress.notices.push_back(fmt::format("Recovered {} collections from {} shards, and {} users.",
                                         recovered.collections_size(), listed.shards_size(),
                                         users.users_size()));
  progress.notices.emplace_back(
      "Lost: split points, databases without collections, "
      "noBalance flags, and unfinished removals of shards.");
  co_return Status();
}

}  // namespace waybill::backup
