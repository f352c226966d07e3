#include "config/commands/user_plans.h"

#include <algorithm>

namespace waybill::config {
namespace {

// The new version is at least `now`, so that a catalog that has lost changes repeats no version
// that a router may hold.
ClusterRecord& advance_users_version(const Catalog& catalog, HybridTime now,
                                     CatalogChange& change) {
  ClusterRecord& cluster = edit_cluster(catalog, change);
  cluster.set_users_version(std::max(cluster.users_version() + 1, to_underlying(now)));
  return cluster;
}

Status check_users_size(const Catalog& catalog, const messages::UserRecord& changed) {
  const auto previous = catalog.users.find(changed.name());
  // A user can always lose roles or get another password.
  if (previous != catalog.users.end() &&
      changed.content().size() <= previous->second.content().size()) {
    return {};
  }
  std::size_t byte_count = changed.ByteSizeLong();
  for (const auto& [name, user] : catalog.users) {
    if (name != changed.name()) byte_count += user.ByteSizeLong();
  }
  if (byte_count <= max_users_bytes) return {};
  return make_error(ErrorCode::exceeded_memory_limit,
                    "the cluster's {} users would take {} bytes, and the limit is {}",
                    catalog.users.size(), byte_count, max_users_bytes);
}

}  // namespace

Plan plan_user_change(const Catalog& catalog, const messages::ChangeUserRequest& request,
                      HybridTime now) {
  if (request.name().empty()) return make_error(ErrorCode::bad_value, "a user needs a name");
  CatalogChange change;
  const auto found = catalog.users.find(request.name());
  const bool exists = found != catalog.users.end();
  if (exists == request.has_content() &&
      (!exists || found->second.content() == request.content())) {
    return change;
  }
  const std::uint64_t version = exists ? found->second.version() : 0;
  if (version != request.expected_version()) {
    return make_error(ErrorCode::conflicting_operation_in_progress,
                      "user {} has version {}, but version {} was expected", request.name(),
                      version, request.expected_version());
  }
  ClusterRecord& cluster = advance_users_version(catalog, now, change);
  if (exists) cluster.set_revocation_version(cluster.users_version());
  if (!request.has_content()) {
    change.add_removed_users(request.name());
    return change;
  }
  messages::UserRecord& user = *change.add_users();
  user.set_name(request.name());
  user.set_content(request.content());
  user.set_version(cluster.users_version());
  RETURN_IF_ERROR(check_users_size(catalog, user));
  return change;
}

void add_recovered_users(const Catalog& catalog, const messages::UserList& recovered,
                         HybridTime now, CatalogChange& change) {
  if (recovered.version() == 0 && recovered.users().empty()) return;
  ClusterRecord& cluster =
      advance_users_version(catalog, std::max(now, HybridTime{recovered.version() + 1}), change);
  cluster.set_revocation_version(cluster.users_version());
  for (const messages::UserRecord& user : recovered.users()) {
    if (!catalog.users.contains(user.name()))
      (*change.add_users() = user).set_version(cluster.users_version());
  }
}

}  // namespace waybill::config
