#include "backup/config_recovery.h"

#include "backup/restore.h"
#include "messages/config_methods.h"

namespace waybill::backup {

Task<Status> recover_config_service(ClusterAccess cluster,
                                    const messages::RecoverCatalogRequest& request,
                                    const Manifest& manifest, Progress& progress) {
  namespace methods = messages::config_methods;
  progress.start_step("reading the shards' catalogs");
  CO_ASSIGN_OR_RETURN(const auto listed, co_await call_with_retries(cluster.runtime, cluster.config,
                                                                    methods::list_shards, {}));
  // The users go first: once the catalog has shards, the command refuses to run again.
  if (listed.shards().empty()) {
    for (const messages::UserRecord& user : manifest.users())
      CO_RETURN_IF_ERROR(co_await restore_user(cluster, user));
  }
  // One attempt, because its duration grows with the number of shards and collections.
  CO_ASSIGN_OR_RETURN(
      const messages::RecoverCatalogReply reply,
      co_await cluster.config.call_primary(methods::recover_catalog, request, no_deadline,
                                           cluster.runtime.get_deadline_after(request_timeout)));
  progress.notices.assign(reply.notices().begin(), reply.notices().end());

  CO_ASSIGN_OR_RETURN(
      const auto recovered,
      co_await call_with_retries(cluster.runtime, cluster.config, methods::list_collections, {}));
  for (const CollectionBackup& backup : manifest.collections()) {
    if (std::ranges::none_of(recovered.collections(), [&](const auto& collection) {
          return collection.metadata().incarnation() == backup.metadata().incarnation();
        })) {
      progress.notices.push_back(
          fmt::format("{} is in the backup but on none of these shards: it was dropped, or its "
                      "shard was not named.",
                      backup.metadata().name()));
    }
  }
  progress.notices.push_back(fmt::format("Recovered {} collections from {} shards, and {} users.",
                                         recovered.collections_size(), request.shards_size(),
                                         manifest.users_size()));
  progress.notices.emplace_back(
      "Lost: changes of users since the backup, split points, databases without collections, "
      "noBalance flags, unfinished removals of shards, and the marks that refuse a retry across an "
      "earlier drop.");
  co_return Status();
}

}  // namespace waybill::backup
