#include "shard/administration/catalog_confirmation.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "messages/config_methods.h"
#include "messages/global_index.h"
#include "shard/administration/config_record.h"
#include "shard/administration/shard_claim.h"
#include "shard/administration/user_replication.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {
namespace {

namespace config_methods = messages::config_methods;

messages::ConfirmShardRequest make_request(const LogContext& context) {
  messages::ConfirmShardRequest request;
  messages::ShardCatalog& catalog = *request.mutable_catalog() = describe_catalog(context);
  catalog.clear_dropped_incarnations();
  request.set_has_accepted_loss(context.replica.get_replica_set().lossy_term() >
                                context.catalog.get_confirmed_term());
  for (messages::ShardCatalog::Collection& collection : *catalog.mutable_collections()) {
    collection.mutable_metadata()->clear_indexes();
    collection.mutable_metadata()->clear_options();
    collection.clear_deferred_metadata();
  }
  return request;
}

}  // namespace

CatalogConfirmation::CatalogConfirmation(LogContext& context, rpc::Client& client)
    : context_(context),
      config_(context.runtime, client, context.options.config_set, context.options.client) {
  config_.follow_members();
}

Task<> CatalogConfirmation::confirm_catalog() {
  const absl::Cleanup withdraw = [this] {
    context_.catalog.set_unlogged_confirmation(0);
    partial_confirmation_.reset();
  };
  while (true) {
    // The first claim of a shard that has lost it begins a wait within the term.
    while (!awaits_confirmation(context_)) {
      cause_.clear();
      partial_confirmation_.reset();
      co_await context_.catalog.wait_for_change();
    }
    const Status status = co_await request_confirmation();
    if (status.ok()) continue;
    if (std::exchange(cause_, status.error().message) != status.error().message)
      WAYBILL_LOG(context_.runtime, warning, "shard_unconfirmed", "{}", cause_);
    co_await sleep_for(context_.runtime, context_.options.retry_delay);
  }
}

Task<Status> CatalogConfirmation::request_confirmation() {
  const auto get_deadline = [this] {
    return context_.runtime.get_deadline_after(context_.options.migration_call_timeout);
  };
  config_.expect_set_id(context_.catalog.get_config_set_id());
  messages::ListShardsRequest listing;
  listing.set_is_linearizable(true);
  listing.set_skips_verification(true);
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply list,
                      co_await config_.call_primary_idempotent(config_methods::list_shards, listing,
                                                               get_deadline()));
  if (!list.reports_lost_migrations())
    CO_RETURN_IF_ERROR(co_await log_history_gap("the config primary runs an earlier release"));
  messages::ConfirmShardRequest request = make_request(context_);
  request.set_may_log_gap(gap_term_ != context_.replica.get_last_position().term);
  CO_ASSIGN_OR_RETURN(const messages::ConfirmShardReply reply,
                      co_await config_.call_primary_idempotent(config_methods::confirm_shard,
                                                               request, get_deadline()));
  if (reply.lacks_migration()) {
    // The catalog may include an operation that this shard has completed since the request.
    if (make_request(context_).catalog().SerializeAsString() !=
        request.catalog().SerializeAsString()) {
      co_return Status();
    }
    co_return co_await log_history_gap("the shard has lost a change of its ranges");
  }
  if (reply.has_users()) CO_RETURN_IF_ERROR(co_await commit_users(context_, reply.users()));
  if (!reply.difference().empty()) {
    const auto& incarnations = reply.unconfirmed_incarnations();
    partial_confirmation_.reset();
    if (!incarnations.empty())
      partial_confirmation_ = {list.config_set_id(), {incarnations.begin(), incarnations.end()}};
    co_return make_error(ErrorCode::shard_behind, "it lacks {}", reply.difference());
  }
  Status status = co_await commit_confirmation(context_);
  if (!status.ok()) context_.catalog.set_unlogged_confirmation(0);
  co_return status;
}

Task<Status> CatalogConfirmation::log_history_gap(std::string_view cause) {
  const replication::Term term = context_.replica.get_last_position().term;
  if (gap_term_ == term) co_return Status();
  CO_RETURN_IF_ERROR(co_await commit_history_gap(context_));
  gap_term_ = term;
  WAYBILL_LOG(context_.runtime, warning, "history_gap",
              "no change stream or archive continues across the recovery before term {}: {}", term,
              cause);
  co_return Status();
}

bool CatalogConfirmation::is_collection_confirmed(IncarnationId incarnation) const {
  if (!partial_confirmation_ ||
      partial_confirmation_->config_set_id != context_.catalog.get_config_set_id() ||
      std::ranges::count(partial_confirmation_->unconfirmed_incarnations,
                         to_underlying(incarnation)) > 0) {
    return false;
  }
  // The maintenance of global indexes begins only after the whole confirmation.
  const Collection* collection = context_.catalog.find_collection(incarnation);
  return collection != nullptr && collection->schema->global_indexes.empty() &&
         !messages::is_entry_collection(collection->schema->name);
}

bool CatalogConfirmation::is_pending(IncarnationId incarnation) const {
  return awaits_confirmation(context_) && !is_collection_confirmed(incarnation);
}

Task<Status> CatalogConfirmation::wait_for_confirmation(IncarnationId incarnation) const {
  const MonotonicTime deadline =
      context_.runtime.get_deadline_after(context_.options.behind_timeout);
  while (is_pending(incarnation)) {
    const bool has_changed = co_await context_.catalog.wait_for_change(deadline);
    if (has_changed || !is_pending(incarnation)) continue;
    Error error =
        make_error(ErrorCode::shard_behind,
                   "{} may have lost log entries, and the config service has not confirmed "
                   "its collections{}{}",
                   context_.replica.get_replica_set().name(), cause_.empty() ? "" : ": ", cause_);
    // Any detail makes a router refresh its map after a while. This shard may have been removed.
    error.detail = "unconfirmed";
    co_return error;
  }
  co_return Status();
}

}  // namespace waybill::shard
