#include "config/topology/user_replication.h"

namespace waybill::config {

bool are_users_replicated(const Context& context) {
  return context.log.get_replica().get_cluster_version() >= ClusterVersion::release_0_3;
}

messages::UserList make_user_list(const Context& context, std::uint64_t known_version) {
  const Catalog& catalog = context.catalog;
  messages::UserList list;
  list.set_version(catalog.cluster.users_version());
  if (are_users_replicated(context))
    list.set_revocation_version(catalog.cluster.revocation_version());
  if (list.version() > known_version) {
    for (const auto& [name, user] : catalog.users) *list.add_users() = user;
  }
  return list;
}

}  // namespace waybill::config
