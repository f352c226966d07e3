#include "config/reconciliation/catalog_verifier.h"

#include <algorithm>

#include "config/commands/cluster_plans.h"
#include "config/commands/rename_plans.h"
#include "config/reconciliation/claim_reports.h"
#include "config/topology/commit_witness.h"
#include "config/topology/shard_registration.h"
#include "config/topology/user_replication.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"

namespace waybill::config {
namespace {

constexpr Duration publication_timeout = 300ms;

// How many shards log a version before it has an effect on one of them. With two, any one shard may
// be down during a verification. Fewer than three shards would all be needed for that.
std::size_t get_version_quorum(std::size_t shard_count) {
  return shard_count < 3 ? std::min<std::size_t>(shard_count, 1) : 2;
}

Error make_stalled_timeout(std::string message) {
  messages::CommandStatus status;
  status.set_is_stalled(true);
  return {.code = ErrorCode::timeout,
          .message = std::move(message),
          .detail = status.SerializeAsString()};
}

bool proves_outdated_catalog(const Error& error) {
  messages::ClaimRefusal refusal;
  return error.code == ErrorCode::illegal_operation && refusal.ParseFromString(error.detail) &&
         refusal.is_catalog_outdated();
}

// Whether the registered replica set no longer serves the shard.
bool is_lost_shard(const Status& status) {
  return !status.ok() && (status.error().code == ErrorCode::wrong_peer ||
                          status.error().code == ErrorCode::illegal_operation);
}

// Leaves the identifier and the version unset.
messages::ShardList make_shard_list(const Catalog& catalog) {
  messages::ShardList list;
  *list.mutable_former_config_set_ids() = catalog.cluster.former_config_set_ids();
  list.set_last_shard_id(catalog.cluster.last_shard_id());
  for (const auto& [id, record] : catalog.shards) *list.add_shards() = record;
  for (const auto& [name, collection] : catalog.find_renaming_collections()) {
    if (const messages::CollectionSummary* replaced = find_replaced_collection(collection.record)) {
      messages::ShardList::PendingRename& rename = *list.add_pending_renames();
      rename.set_incarnation(collection.record.metadata().incarnation());
      rename.set_key_version(collection.record.metadata().key_version());
      rename.set_target(replaced->metadata().name());
      rename.set_replaced_incarnation(replaced->metadata().incarnation());
    }
  }
  for (const Collection* collection : catalog.list_zoned_collections()) {
    messages::ShardList::CollectionZones& zones = *list.add_collection_zones();
    zones.set_incarnation(to_underlying(collection->get_incarnation()));
    *zones.mutable_ranges() = collection->record.zone_ranges();
  }
  return list;
}

}  // namespace

CatalogVerifier::CatalogVerifier(const Context& context)
    : context_(context), changed_(context.runtime), tasks_(context.runtime) {}

void CatalogVerifier::start_tasks() {
  const replication::Term verified_term{context_.catalog.cluster.verified_term()};
  const replication::Term term = context_.log.get_replica().get_last_position().term;
  is_verified_ = !replication::follows_recovery(verified_term, term);
  tasks_.spawn(run_dispatch());
  tasks_.spawn(run_former_list_removal());
  if (!is_verified_) tasks_.spawn(run_verification());
}

void CatalogVerifier::stop_tasks() {
  tasks_.cancel_all();
  shards_.clear();
  is_verified_ = has_timed_out_ = is_refuted_ = awaits_consent_ = false;
  changed_.notify_all();
}

Status CatalogVerifier::check_catalog() const {
  if (const std::string& cause = context_.catalog.cluster.outdated_cause(); !cause.empty()) {
    return make_error(ErrorCode::illegal_operation, "the config service's catalog is outdated: {}",
                      cause);
  }
  return require_cluster(context_.catalog);
}

Task<Status> CatalogVerifier::wait_until_verified(MonotonicTime deadline, bool is_for_users) {
  while (true) {
    CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
    CO_RETURN_IF_ERROR(check_catalog());
    if (is_verified() || (is_for_users && has_timed_out_ && !is_refuted_ && !awaits_consent_))
      co_return Status();
    if (!co_await changed_.wait(deadline)) break;
  }
  co_return make_verification_timeout();
}

Status CatalogVerifier::check_verification_progress() const {
  return awaits_consent() || (has_timed_out_ && !is_verified_) ? Status(make_verification_timeout())
                                                               : Status();
}

Error CatalogVerifier::make_verification_timeout() const {
  if (awaits_consent() && !context_.catalog.shards.empty()) {
    return make_stalled_timeout(
        "the config service and its shards lack a catalog change that a router has acknowledged. "
        "Put the current data directories back, or run 'waybill cluster accept-loss config'");
  }
  if (awaits_consent()) {
    return make_stalled_timeout(
        "the config service may have lost changes, and lists no shard that could confirm its "
        "catalog. If a shard had been added, put the current data directories back. Otherwise run "
        "'waybill cluster accept-loss config'");
  }
  std::vector<std::string> names = list_awaited_shards();
  if (names.empty()) names.emplace_back("running shards");
  return make_stalled_timeout(fmt::format(
      "the config service may have lost changes, and waits for {} to confirm its catalog",
      fmt::join(names, ", ")));
}

void CatalogVerifier::accept_empty_catalog() {
  awaits_consent_ = false;
  changed_.notify_all();
}

void CatalogVerifier::exclude_lost_shard(std::string_view name) {
  const auto record = context_.catalog.resolve_shard(name);
  const auto state = record.ok() ? shards_.find(ShardId{(*record)->id()}) : shards_.end();
  if (state == shards_.end()) return;
  state->second.is_excluded = true;
  changed_.notify_all();
}

Task<Status> CatalogVerifier::wait_for_shard(ShardId shard, bool needs_current_version) {
  const std::uint64_t version = needs_current_version ? get_catalog_version() : 0;
  const MonotonicTime deadline =
      context_.runtime.get_deadline_after(context_.options.shard_call_timeout);
  while (true) {
    if (!context_.catalog.cluster.outdated_cause().empty()) co_return check_catalog();
    const auto record = context_.catalog.shards.find(shard);
    // The call reports a removed shard. One of format 1 has logged no version.
    if (record == context_.catalog.shards.end() || record->second.set_id() == 0) co_return Status();
    const auto found = shards_.find(shard);
    if (found == shards_.end()) {
      CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
    } else if (ShardState& state = found->second; state.version >= version) {
      if (!needs_current_version ||
          (count_shards_at(version) >= get_version_quorum(context_.catalog.shards.size()) &&
           list_missing_witnesses().empty()))
        co_return Status();
      request_copies(version, 1);
    } else if (is_lost_shard(state.last_status)) {
      co_return state.last_status;
    } else if (state.required_version < version) {
      state.required_version = version;
      changed_.notify_all();
    }
    if (!co_await changed_.wait(deadline)) break;
  }
  const auto found = shards_.find(shard);
  if (found != shards_.end() && found->second.version >= version) {
    co_return make_error(ErrorCode::timeout, "no second shard has logged catalog_version={}",
                         version);
  }
  if (found != shards_.end()) CO_RETURN_IF_ERROR(found->second.last_status);
  co_return make_error(ErrorCode::timeout, "shard {} has not confirmed the catalog", shard);
}

Task<Status> CatalogVerifier::wait_for_witnesses(std::string_view added_name,
                                                 MonotonicTime deadline) {
  const std::uint64_t version = get_catalog_version();
  while (true) {
    std::size_t witness_count = 0;
    std::vector<std::string_view> awaited_names;
    for (const auto& [id, shard] : context_.catalog.shards) {
      if (shard.name() == added_name) continue;
      if (has_logged_version(shard, version)) {
        ++witness_count;
      } else {
        awaited_names.push_back(shard.name());
      }
    }
    const std::size_t quorum = get_version_quorum(witness_count + awaited_names.size());
    std::size_t missing_count = quorum - std::min(quorum, witness_count);
    if (missing_count == 0) {
      awaited_names = list_missing_witnesses();
      if (awaited_names.empty()) co_return Status();
      missing_count = 1;
    }
    if (context_.runtime.get_monotonic_time() >= deadline) {
      co_return make_stalled_timeout(fmt::format(
          "the change is stored, but is acknowledged only once {} of the shards {} has logged it",
          missing_count, fmt::join(awaited_names, ", ")));
    }
    request_copies(version, missing_count);
    co_await changed_.wait(deadline);
    CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
    CO_RETURN_IF_ERROR(check_catalog());
  }
}

Task<Status> CatalogVerifier::wait_for_revocations(MonotonicTime deadline) {
  if (!are_users_replicated(context_)) co_return Status();
  const std::uint64_t version = context_.catalog.cluster.revocation_version();
  while (true) {
    CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
    std::vector<std::string> names;
    for (const auto& [id, shard] : context_.catalog.shards) {
      if (get_users_version(id) < version) names.push_back(shard.name());
    }
    if (names.empty()) co_return Status();
    const bool has_changed = co_await changed_.wait(deadline);
    if (has_changed) continue;
    co_return make_error(ErrorCode::timeout,
                         "a change of users is stored and continues, but is not yet in force on "
                         "{}; repeat the command to wait for it",
                         fmt::join(names, ", "));
  }
}

std::uint64_t CatalogVerifier::get_users_version(ShardId shard) const {
  const auto state = shards_.find(shard);
  const bool is_current = state != shards_.end() &&
                          state->second.users_set_id == context_.catalog.shards.at(shard).set_id();
  return is_current ? state->second.users_version : 0;
}

std::size_t CatalogVerifier::count_shards_at(std::uint64_t version) const {
  return std::ranges::count_if(context_.catalog.shards, [&](const auto& entry) {
    return has_logged_version(entry.second, version);
  });
}

bool CatalogVerifier::has_logged_version(const messages::ShardRecord& shard,
                                         std::uint64_t version) const {
  const auto state = shards_.find(ShardId{shard.id()});
  // One of format 1 logs no version.
  return shard.set_id() == 0 || (state != shards_.end() && state->second.version >= version);
}

bool CatalogVerifier::awaits_second_shard(ShardId shard) const {
  const auto state = shards_.find(shard);
  return state != shards_.end() && state->second.version >= get_catalog_version() &&
         (count_shards_at(get_catalog_version()) <
              get_version_quorum(context_.catalog.shards.size()) ||
          !list_missing_witnesses().empty());
}

std::vector<ShardId> CatalogVerifier::list_missing_witnesses(const FormerShardList& list) const {
  std::size_t witness_count = 0;
  std::vector<ShardId> missing_ids;
  for (const std::uint32_t id : list.shard_ids()) {
    const auto shard = context_.catalog.shards.find(ShardId{id});
    if (shard == context_.catalog.shards.end()) continue;
    if (has_logged_version(shard->second, list.version())) {
      ++witness_count;
    } else {
      missing_ids.push_back(shard->first);
    }
  }
  if (witness_count >= get_version_quorum(list.shard_ids_size())) missing_ids.clear();
  return missing_ids;
}

std::vector<std::string_view> CatalogVerifier::list_missing_witnesses() const {
  std::vector<std::string_view> names;
  for (const FormerShardList& list : context_.catalog.cluster.former_shard_lists()) {
    for (const ShardId id : list_missing_witnesses(list)) {
      const std::string_view name = context_.catalog.shards.at(id).name();
      if (std::ranges::count(names, name) == 0) names.push_back(name);
    }
  }
  return names;
}

Task<> CatalogVerifier::run_former_list_removal() {
  const auto plan_removal = [this]() -> Plan {
    CatalogChange change;
    if (!context_.catalog.cluster.former_shard_lists().empty() && list_missing_witnesses().empty())
      edit_cluster(context_.catalog, change).clear_former_shard_lists();
    return change;
  };
  while (true) {
    while (is_goal_reached(plan_removal())) co_await changed_.wait();
    co_await context_.commit_until_done(plan_removal);
  }
}

// The other shards log `version` within catalog_version_interval anyway.
void CatalogVerifier::request_copies(std::uint64_t version, std::size_t copy_count) {
  for (auto& [id, state] : shards_) {
    if (state.version >= version || !state.last_status.ok() ||
        !context_.catalog.shards.contains(id)) {
      continue;
    }
    if (state.required_version < version) {
      state.required_version = version;
      changed_.notify_all();
    }
    if (--copy_count == 0) return;
  }
}

Task<> CatalogVerifier::publish_shard_list() {
  std::vector<Task<Status>> waits;
  waits.reserve(context_.catalog.shards.size());
  for (const auto& [id, shard] : context_.catalog.shards) waits.push_back(wait_for_shard(id, true));
  // A shard that is down gets the list when it returns.
  std::ignore =
      co_await run_with_deadline(context_.runtime, when_all(context_.runtime, std::move(waits)),
                                 context_.runtime.get_deadline_after(publication_timeout));
}

Task<> CatalogVerifier::run_dispatch() {
  while (true) {
    for (const auto& [id, shard] : context_.catalog.shards) {
      if (shards_.try_emplace(id).second) tasks_.spawn(run_shard_updates(id));
    }
    changed_.notify_all();
    co_await context_.log.wait_for_change();
  }
}

Task<> CatalogVerifier::run_verification() {
  const Catalog& catalog = context_.catalog;
  const Options& options = context_.options;
  const auto has_confirmed = [](const auto& entry) { return entry.second.version.has_value(); };
  std::optional<MonotonicTime> first_confirmation_time;
  co_await wait_for_consent();
  while (true) {
    const std::size_t awaited_count = list_awaited_shards().size();
    if (is_refuted_) co_return;
    if (awaited_count == 0) break;
    if (!first_confirmation_time && std::ranges::any_of(shards_, has_confirmed))
      first_confirmation_time = context_.runtime.get_monotonic_time();
    MonotonicTime deadline = no_deadline;
    if (first_confirmation_time && !has_timed_out_) {
      deadline = *first_confirmation_time + (awaited_count == 1 ? options.last_confirmation_timeout
                                                                : options.confirmation_timeout);
    }
    if (context_.runtime.get_monotonic_time() >= deadline) {
      has_timed_out_ = true;
      deadline = no_deadline;
      changed_.notify_all();
    }
    // Then one of the shards that have confirmed would have logged any later version.
    if (has_timed_out_ &&
        count_shards_at(0) + get_version_quorum(catalog.shards.size()) > catalog.shards.size())
      break;
    co_await changed_.wait(deadline);
  }
  // The shards may be on old disks too.
  if (!catalog.shards.empty())
    awaits_consent_ = co_await context_.witness.has_lost_command(catalog.cluster.verified_term());
  while (awaits_consent_) co_await changed_.wait();
  if (is_refuted_) co_return;
  is_verified_ = true;
  changed_.notify_all();
  co_await context_.commit_until_done([&]() -> Plan {
    CatalogChange change;
    edit_cluster(context_.catalog, change)
        .set_verified_term(to_underlying(context_.log.get_replica().get_last_position().term));
    return change;
  });
}

// A catalog from before the first addShard has no shard to ask. Only one that runs and owns ranges
// can refute it, with its reports.
Task<> CatalogVerifier::wait_for_consent() {
  const Catalog& catalog = context_.catalog;
  awaits_consent_ = require_cluster(catalog).ok();
  while (awaits_consent_ && catalog.shards.empty()) {
    if (const std::optional<std::string> name = context_.claim_reports.find_claimed_shard()) {
      co_return co_await record_outdated_catalog(fmt::format(
          "it lists no shard, but {} owns ranges of this config service; put the current data "
          "directories back, or run 'waybill cluster recover-config'",
          *name));
    }
    co_await changed_.wait(context_.runtime.get_deadline_after(context_.options.retry_delay));
  }
  awaits_consent_ = false;
}

Task<> CatalogVerifier::run_shard_updates(ShardId shard) {
  Runtime& runtime = context_.runtime;
  const Catalog& catalog = context_.catalog;
  ShardState& state = shards_.at(shard);
  MonotonicTime refresh_time;
  while (catalog.shards.contains(shard) && catalog.cluster.outdated_cause().empty()) {
    if (runtime.get_monotonic_time() >= refresh_time) {
      state.list_checksum.reset();
      refresh_time = runtime.get_deadline_after(context_.options.membership_poll_interval);
    }
    if (catalog.shards.at(shard).set_id() == 0 ||
        (state.list_checksum && state.version == get_catalog_version())) {
      co_await context_.log.wait_for_change(refresh_time);
      continue;
    }
    const std::uint64_t set_id = catalog.shards.at(shard).set_id();
    Status status = co_await send_version(shard, state);
    // A set that has been replaced meanwhile rightly refuses.
    if (!catalog.shards.contains(shard) || catalog.shards.at(shard).set_id() != set_id) continue;
    state.last_status = std::move(status);
    changed_.notify_all();
    if (!state.last_status.ok() && proves_outdated_catalog(state.last_status.error())) {
      co_return co_await record_outdated_catalog(state.last_status.error().message);
    }
    const MonotonicTime next_time =
        runtime.get_deadline_after(context_.options.catalog_version_interval);
    while (!state.last_status.ok() || state.version >= state.required_version) {
      if (!co_await changed_.wait(next_time)) break;
    }
  }
}

Task<Status> CatalogVerifier::send_version(ShardId shard, ShardState& state) {
  const Catalog& catalog = context_.catalog;
  const std::uint64_t version = get_catalog_version();
  messages::ClaimShardRequest request = make_claim_request(context_);
  *request.mutable_history() = catalog.cluster.history();
  *request.mutable_former_config_set_ids() = catalog.cluster.former_config_set_ids();
  // A shard that cannot log the version must not hold up the verification.
  const bool needs_check = !is_verified_ && !state.version;
  messages::ClaimShardRequest check = request;
  check.set_is_check(true);
  messages::ShardList list = make_shard_list(catalog);
  *list.mutable_config_service() =
      messages::make_shard_record(context_.log.get_replica().get_replica_set());
  const std::uint64_t list_checksum = compute_checksum(list.SerializeAsString());
  if (state.list_checksum != list_checksum) {
    list.set_config_set_id(get_config_set_id());
    list.set_version(version);
    *request.mutable_shard_list() = std::move(list);
  }
  attach_users(context_, get_users_version(shard), request);
  const std::uint64_t users_version = request.users().version();
  const std::uint64_t set_id = catalog.shards.at(shard).set_id();
  if (needs_check) {
    CO_RETURN_IF_ERROR(
        co_await context_.shards.send_request(shard, messages::shard_methods::claim_shard, check));
    state.version = 0;
    changed_.notify_all();
  }
  CO_RETURN_IF_ERROR(co_await context_.shards.send_request(
      shard, messages::shard_methods::claim_shard, std::move(request)));
  state.version = version;
  state.list_checksum = list_checksum;
  if (users_version != 0) {
    state.users_version = users_version;
    state.users_set_id = set_id;
  }
  co_return Status();
}

Task<> CatalogVerifier::record_outdated_catalog(std::string cause) {
  is_refuted_ = true;
  co_await context_.commit_until_done([&]() -> Plan {
    CatalogChange change;
    edit_cluster(context_.catalog, change).set_outdated_cause(cause);
    return change;
  });
  WAYBILL_LOG(context_.runtime, error, "catalog_outdated", "{}", cause);
}

std::vector<std::string> CatalogVerifier::list_awaited_shards() const {
  std::vector<std::string> names;
  for (const auto& [id, shard] : context_.catalog.shards) {
    const auto state = shards_.find(id);
    const bool has_answered =
        state != shards_.end() && (state->second.version || state->second.is_excluded ||
                                   is_lost_shard(state->second.last_status));
    if (!has_answered && shard.set_id() != 0) names.push_back(shard.name());
  }
  return names;
}

std::uint64_t CatalogVerifier::get_catalog_version() const {
  return context_.catalog.cluster.history().version();
}

std::uint64_t CatalogVerifier::get_config_set_id() const {
  return context_.log.get_replica().get_replica_set().id();
}

}  // namespace waybill::config
