#include "config/catalog/catalog_log.h"

#include <utility>

#include "config/catalog/catalog_history.h"
#include "config/catalog/catalog_storage.h"
#include "config/catalog/migration_history.h"
#include "config/commands/command_records.h"
#include "rpc/frame.h"
#include "runtime/executor.h"

namespace waybill::config {

using replication::Term;

CatalogLog::CatalogLog(Runtime& runtime, replication::Options options, rpc::Server& server,
                       storage::Store& store, RoleListener role_listener)
    : runtime_(runtime),
      store_(store),
      role_listener_(std::move(role_listener)),
      confirmation_timeout_(options.election_timeout),
      changed_(runtime),
      replica_(runtime, std::move(options), server, store, *this) {}

std::int64_t CatalogLog::get_logged_time_ms() const {
  return to_milliseconds(runtime_.get_monotonic_time() - logged_time_origin_);
}

void CatalogLog::append_first_change(const CatalogChange& change) {
  const auto position = append_change(change);
  CHECK(position.ok(), "{}", position.error().to_string());
}

Task<Status> CatalogLog::prepare_linearizable_read(MonotonicTime deadline) {
  if (catalog_.cluster.format_version() == 0) {
    CO_RETURN_IF_ERROR(co_await wait_until_writable(deadline));
  }
  CO_ASSIGN_OR_RETURN(const Term term, replica_.check_primary());
  co_return co_await replica_.confirm_primary(term, deadline);
}

Task<Status> CatalogLog::load_state() {
  CO_ASSIGN_OR_RETURN(catalog_, co_await load_catalog(store_));
  catalog_.collections.scheduler = &runtime_.get_scheduler();
  changed_.notify_all();
  co_return Status();
}

Step<Status> CatalogLog::apply_entry(const replication::Entry& entry) {
  CatalogChange change;
  if (!rpc::parse_body(entry.payload, change)) {
    return make_error(ErrorCode::corruption, "cannot parse config log entry {}",
                      entry.position.index);
  }
  RETURN_IF_ERROR(check_format_version(change.cluster()));
  store_.apply(make_write_batch(catalog_, change),
               {entry.position.index, to_underlying(entry.position.term), entry.position.time});
  std::vector<Collection> removed = catalog_.apply_change(change);
  if (!removed.empty()) destroy_in_background(runtime_, std::move(removed));
  for (Listener& listener : listeners_) listener.observe_change(change);
  has_uncommitted_change_ = false;
  changed_.notify_all();
  return Status();
}

void CatalogLog::handle_step_up(Term /*term*/) {
  has_uncommitted_change_ = false;
  logged_time_origin_ = runtime_.get_monotonic_time() - catalog_.cluster.logged_time_ms() * 1ms;
  epoch_id_ = runtime_.generate_random();
  role_listener_(true);
}

void CatalogLog::handle_step_down() {
  role_listener_(false);
  changed_.notify_all();
}

Task<Result<Term>> CatalogLog::wait_until_writable(MonotonicTime deadline) {
  while (replica_.is_primary() && has_uncommitted_change_) {
    const bool has_changed = co_await wait_for_change(deadline);
    if (!has_changed) {
      co_return make_error(ErrorCode::timeout, "an earlier catalog change has not committed");
    }
  }
  co_return replica_.check_primary();
}

Result<replication::LogPosition> CatalogLog::append_change(CatalogChange change) {
  const ClusterRecord& cluster = change.has_cluster() ? change.cluster() : catalog_.cluster;
  if (cluster.staging_id() != 0 && catalog_.shards.empty() && !change.shards().empty()) {
    return make_error(ErrorCode::illegal_operation,
                      "recover-config has logged only a part of the catalog; repeat it");
  }
  add_migration_outcomes(catalog_, runtime_.get_wall_time(), change);
  add_command_outcomes(catalog_, change);
  add_catalog_version(catalog_, epoch_id_, change);
  auto position =
      replica_.append_entry(change.SerializeAsString(), replication::Urgency::immediate);
  has_uncommitted_change_ = position.ok();
  return position;
}

Task<Status> CatalogLog::commit_change(const CatalogChange& change, MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(const replication::LogPosition position, append_change(change));
  co_return co_await replica_.wait_for_commit(position, deadline);
}

Task<Status> CatalogLog::confirm_primary(Term term) {
  co_return co_await replica_.confirm_primary(term,
                                              runtime_.get_deadline_after(confirmation_timeout_));
}

}  // namespace waybill::config
