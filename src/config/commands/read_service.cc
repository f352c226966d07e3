#include "config/commands/read_service.h"

#include "config/catalog/catalog_changes.h"
#include "config/catalog/collection_scan.h"
#include "config/commands/cluster_plans.h"
#include "config/commands/index_plans.h"
#include "config/commands/rename_plans.h"
#include "config/reconciliation/catalog_verifier.h"
#include "config/topology/user_replication.h"
#include "messages/change_reader.h"
#include "messages/config_methods.h"

namespace waybill::config {
namespace {

namespace methods = messages::config_methods;
using routing::RoutingPosition;

constexpr std::size_t large_reply_bytes = 64 * kibibyte;

Counter& get_request_counter(Runtime& runtime, std::string_view labels) {
  return runtime.get_metrics().get_counter("waybill_routing_requests_total", "Map requests served",
                                           labels);
}

messages::CollectionSummary shorten_summary(messages::CollectionSummary summary,
                                            const messages::ListCollectionsRequest& request) {
  // One collection's definitions can take megabytes, so those of many would not fit in a reply.
  if (request.name().empty()) {
    summary.clear_building_indexes();
    if (!summary.metadata().options().empty())
      summary.mutable_metadata()->set_options(std::string(document::DocumentView().bytes()));
    for (routing::IndexDefinition& index : *summary.mutable_metadata()->mutable_indexes()) {
      index.clear_name();
      index.clear_specification();
    }
  }
  return summary;
}

// Fails if a stream has reached a time before the config service's first entry. Its token is then
// from another cluster, such as the one whose backup was restored here.
Task<Status> check_resume_position(replication::Replica& replica,
                                   const messages::ChangesRequest& request) {
  if (!request.is_resumed() || request.next_index() != 0 || !replica.is_serving() ||
      replica.get_first_index() != 1 || replica.get_applied_index() == 0) {
    co_return Status();
  }
  const auto first = co_await replica.read_applied_entries(1, 1);
  // Without that entry, messages::read_changes finds no predecessor of an earlier position.
  if (!first.ok() || first->front()->position.time <= HybridTime{request.after_time()})
    co_return Status();
  co_return make_error(ErrorCode::change_stream_history_lost,
                       "the position to resume from precedes the start of this cluster's config "
                       "service");
}

}  // namespace

ReadService::ReadService(const Context& context, rpc::Server& server)
    : context_(context),
      delta_request_count_(get_request_counter(context.runtime, R"(kind="delta")")),
      full_request_count_(get_request_counter(context.runtime, R"(kind="full")")),
      reply_bytes_(context.runtime.get_metrics().get_counter("waybill_routing_reply_bytes_total",
                                                             "Bytes of the replies with maps")),
      large_reply_mutex_(context.runtime),
      large_deltas_(context.runtime, context.catalog, [this] { return get_catalog_time(); }),
      change_tail_(context.runtime, context.log.get_replica(), server.get_identity().member_name,
                   decode_changes) {
  server.register_handler(methods::get_routing,
                          [this](auto&& request) { return get_routing(request); });
  server.register_handler(methods::list_collections,
                          [this](auto&& request) { return list_collections(request); });
  server.register_handler(methods::list_shards,
                          [this](auto&& request) { return list_shards(request); });
  server.register_handler(messages::read_changes_method,
                          [this](auto&& request) { return read_changes(request); });
  server.register_handler(messages::wait_for_changes_method, [this](auto&& request) {
    return change_tail_.wait_for_changes(request);
  });
  server.register_handler(methods::reach_shard,
                          [this](auto&& request) { return context_.shards.reach_shard(request); });
  server.register_handler(methods::list_migrations,
                          [this](auto&& /*request*/) { return list_migrations(); });
  server.register_handler(methods::list_users,
                          [this](auto&& request) { return list_users(request); });
}

Task<Result<routing::RoutingReply>> ReadService::get_routing(
    const routing::RoutingRequest& request) {
  CO_RETURN_IF_ERROR(co_await prepare_read(request.is_linearizable()));
  // A follower may not have applied the first shard's record. It answers that nothing exists.
  if (request.is_linearizable()) CO_RETURN_IF_ERROR(require_shards(context_.catalog));
  co_await wait_for_minimum_position(request);
  const RoutingPosition known{IncarnationId{request.known_incarnation()},
                              RoutingVersion{request.known_version()}};
  std::optional<Mutex::Lock> large_reply_lock;
  routing::RoutingReply reply;
  bool is_full_map = false;
  while (true) {
    if (request.is_linearizable() && find_table(request.name()) == nullptr) {
      large_reply_lock.reset();
      CO_RETURN_IF_ERROR(co_await wait_until_readable(request.name()));
    }
    const routing::RoutingTable* table = find_table(request.name());
    if (table == nullptr) break;
    reply.set_exists(true);
    // A rename can give the name an earlier incarnation. Only the primary can tell that from lag.
    const bool is_replaced =
        request.is_linearizable() && table->get_incarnation() != known.incarnation;
    if (table->get_position() <= known && !is_replaced) break;
    is_full_map =
        is_replaced || known < RoutingPosition{table->get_incarnation(),
                                               RoutingVersion{table->get_metadata().key_version()}};
    const Collection& collection = context_.catalog.collections.at(request.name());
    const RoutingVersion from_version = is_full_map ? RoutingVersion{} : known.version;
    if (LargeDeltaEncoder::is_large(collection.ranges, from_version)) {
      large_reply_lock.reset();
      const auto encoding = co_await large_deltas_.encode_delta(collection, from_version);
      if (encoding == nullptr) {
        reply.Clear();
        continue;
      }
      large_reply_lock.emplace(co_await large_reply_mutex_.lock());
      co_await yield(context_.runtime);
      reply.set_delta(encoding->bytes);
      reply.set_catalog_time(to_underlying(encoding->catalog_time));
      break;
    }
    const std::string& delta = collection.ranges.encode_delta_since(from_version);
    if (delta.size() < large_reply_bytes || large_reply_lock) {
      reply.set_delta(delta);
      break;
    }
    large_reply_lock.emplace(co_await large_reply_mutex_.lock());
    co_await yield(context_.runtime);
    reply.Clear();
  }
  if (reply.catalog_time() == 0) reply.set_catalog_time(to_underlying(get_catalog_time()));
  (is_full_map ? full_request_count_ : delta_request_count_).increment();
  reply_bytes_.increment(reply.ByteSizeLong());
  co_return std::move(reply);
}

Task<Result<messages::ListCollectionsReply>> ReadService::list_collections(
    const messages::ListCollectionsRequest& request) {
  CO_RETURN_IF_ERROR(co_await prepare_read(true));
  const Catalog& catalog = context_.catalog;
  CO_RETURN_IF_ERROR(require_shards(catalog));
  if (!request.name().empty()) {
    CO_RETURN_IF_ERROR(
        co_await wait_until_readable(request.name(), request.waits_for_index_change()));
  }
  const std::string database(request.name().empty() ? request.database()
                                                    : messages::get_database_part(request.name()));
  const std::string prefix = database.empty() ? "" : database + '.';
  std::map<std::string, messages::CollectionSummary> summaries;
  const auto update_summary = [&](const std::string& name) {
    summaries.erase(name);
    if (find_table(name) == nullptr) return;
    summaries[name] = shorten_summary(summarize_collection(catalog.collections.at(name)), request);
  };
  if (request.name().empty()) {
    replication::Replica& replica = context_.log.get_replica();
    CO_ASSIGN_OR_RETURN(const replication::Term term, replica.check_primary());
    CollectionScan scan(context_.log, prefix);
    while (const std::optional<std::string> name = scan.take_next_name()) {
      update_summary(*name);
      co_await yield_if_needed(context_.runtime);
    }
    CO_ASSIGN_OR_RETURN(const replication::Term last_term, replica.check_primary());
    if (last_term != term) co_return make_error(ErrorCode::unavailable, "the term has changed");
  } else {
    update_summary(request.name());
  }
  for (const auto& [source_name, source] : catalog.find_renaming_collections()) {
    const messages::CollectionSummary* replaced = find_replaced_collection(source.record);
    if (replaced == nullptr) continue;
    const std::string& name = replaced->metadata().name();
    if (request.name().empty() ? name.starts_with(prefix) : name == request.name())
      summaries.try_emplace(name, shorten_summary(*replaced, request));
  }
  messages::ListCollectionsReply reply;
  reply.set_last_incarnation(catalog.cluster.last_incarnation());
  const auto [first, end] = database.empty()
                                ? std::pair(catalog.databases.begin(), catalog.databases.end())
                                : catalog.databases.equal_range(database);
  for (const auto& [name, record] : std::ranges::subrange(first, end))
    *reply.add_databases() = record;
  while (!summaries.empty()) {
    *reply.add_collections() = std::move(summaries.extract(summaries.begin()).mapped());
    co_await yield_if_needed(context_.runtime);
  }
  co_return std::move(reply);
}

Task<Result<messages::ListShardsReply>> ReadService::list_shards(
    const messages::ListShardsRequest& request) {
  CO_RETURN_IF_ERROR(
      co_await prepare_read(request.is_linearizable(), request.skips_verification()));
  messages::ListShardsReply reply;
  Status status = context_.verifier.check_catalog();
  if (status.ok()) status = context_.verifier.check_verification_progress();
  if (!status.ok()) reply.set_refusal(status.error().message);
  reply.set_confirms_shards(true);
  reply.set_reports_lost_migrations(true);
  *reply.mutable_former_config_set_ids() = context_.catalog.cluster.former_config_set_ids();
  reply.set_version(context_.catalog.cluster.shards_version());
  reply.set_last_shard_id(context_.catalog.cluster.last_shard_id());
  reply.set_config_set_id(context_.log.get_replica().get_replica_set().id());
  reply.set_cluster_version(context_.log.get_replica().get_replica_set().cluster_version());
  reply.set_cluster_uuid(context_.log.get_replica().get_replica_set().cluster_uuid());
  for (const auto& [id, shard] : context_.catalog.shards) *reply.add_shards() = shard;
  co_return std::move(reply);
}

Task<Result<messages::UserList>> ReadService::list_users(
    const messages::ListUsersRequest& request) {
  if (request.is_linearizable())
    CO_RETURN_IF_ERROR(co_await wait_until_verified(/*is_for_users=*/true));
  CO_RETURN_IF_ERROR(co_await prepare_read(request.is_linearizable(), /*skips_verification=*/true));
  co_return make_user_list(context_, request.known_version());
}

Task<Result<messages::ListMigrationsReply>> ReadService::list_migrations() {
  CO_RETURN_IF_ERROR(co_await prepare_read(true));
  messages::ListMigrationsReply reply;
  for (const auto& [slot, outcome] : context_.catalog.migration_outcomes) {
    *reply.add_outcomes() = outcome;
  }
  std::ranges::sort(*reply.mutable_outcomes(), {}, &messages::MigrationOutcome::id);
  co_return std::move(reply);
}

Task<Result<messages::ChangesReply>> ReadService::read_changes(
    const messages::ChangesRequest& request) {
  replication::Replica& replica = context_.log.get_replica();
  if (replica.is_primary()) CO_RETURN_IF_ERROR(co_await wait_until_verified());
  CO_RETURN_IF_ERROR(co_await check_resume_position(replica, request));
  co_return co_await messages::read_changes({context_.runtime, replica, request, &change_tail_},
                                            decode_changes);
}

Task<Status> ReadService::wait_until_verified(bool is_for_users) {
  // Such a catalog refuses reads of collections anyway, and the root user must be able to log in.
  if (context_.catalog.shards.empty() && (is_for_users || context_.catalog.cluster.lacks_cluster()))
    co_return Status();
  co_return co_await context_.verifier.wait_until_verified(
      context_.runtime.get_deadline_after(context_.options.request_wait), is_for_users);
}

// Any member's answer may be stale, so only a linearizable read needs a verified catalog.
Task<Status> ReadService::prepare_read(bool is_linearizable, bool skips_verification) {
  if (is_linearizable && !skips_verification) CO_RETURN_IF_ERROR(co_await wait_until_verified());
  const MonotonicTime deadline = context_.runtime.get_deadline_after(context_.options.request_wait);
  if (is_linearizable) co_return co_await context_.log.prepare_linearizable_read(deadline);
  if (!context_.log.get_replica().is_serving() || context_.catalog.cluster.format_version() == 0) {
    co_return make_error(ErrorCode::recovering, "this config member has not loaded the catalog");
  }
  co_return Status();
}

Task<Status> ReadService::wait_until_readable(std::string_view name, bool waits_for_index_change) {
  const MonotonicTime deadline = context_.runtime.get_deadline_after(context_.options.request_wait);
  while (true) {
    Status status;
    if (find_table(name) == nullptr) {
      status = require_no_rename_to(context_.catalog, name);
    } else if (waits_for_index_change) {
      status = require_no_index_change(*context_.catalog.find_collection(name));
    }
    if (status.ok() || !co_await context_.log.wait_for_change(deadline)) co_return status;
  }
}

Task<> ReadService::wait_for_minimum_position(const routing::RoutingRequest& request) {
  const RoutingPosition minimum{IncarnationId{request.minimum_incarnation()},
                                RoutingVersion{request.minimum_version()}};
  const MonotonicTime deadline = context_.runtime.get_deadline_after(context_.options.routing_wait);
  for (bool has_time_left = true; has_time_left;) {
    const routing::RoutingTable* table = find_table(request.name());
    if (table == nullptr || table->get_position() >= minimum) break;
    has_time_left = co_await context_.log.wait_for_change(deadline);
  }
}

HybridTime ReadService::get_catalog_time() const {
  return context_.log.get_store().get_applied_position().time;
}

const routing::RoutingTable* ReadService::find_table(std::string_view name) const {
  const Collection* collection = context_.catalog.find_collection(name);
  return collection != nullptr && collection->is_visible() ? &collection->get_table() : nullptr;
}

}  // namespace waybill::config
