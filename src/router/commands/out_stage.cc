// $out fills a temporary collection, gives it the target's indexes, and renames it.

#include "router/commands/out_stage.h"

#include <absl/cleanup/cleanup.h>

#include <charconv>

#include "messages/collection_metadata.h"
#include "router/auth/auth.h"
#include "router/commands/index_lookup.h"
#include "router/dispatch/config_calls.h"
#include "router/protocol/namespace_name.h"
#include "router/write/write_executor.h"
#include "runtime/backoff.h"

namespace waybill::router {
namespace {

namespace methods = messages::config_methods;

// Followed by the Unix seconds of its creation, a dot and a random number.
constexpr std::string_view temporary_prefix = "tmp.agg_out.";
// A router that crashes leaves its temporary collection, which a later $out drops at this age.
constexpr std::chrono::seconds max_temporary_age = 24h;
constexpr std::size_t max_batch_count = 4096;
constexpr ErrorCode sharded_target{28769};

Result<std::string> parse_target(const Context& context, ValueView operand) {
  if (operand.is_string()) return make_collection_name(context.request.database, operand);
  if (!operand.is_document())
    return make_error(ErrorCode{16990}, "$out requires a string or an object");
  Arguments arguments("$out", operand.as_document());
  arguments.require_fields({"db", "coll"});
  arguments.refuse_fields({"timeseries"});
  const std::string_view database = arguments.get_string("db");
  const std::string_view collection = arguments.get_string("coll");
  RETURN_IF_ERROR(arguments.finish());
  return make_collection_name(database, document::Value::make_string(collection));
}

Status authorize_target(const Context& context, std::string_view target) {
  using security::Privilege;
  const std::string_view database = messages::get_database_part(target);
  for (const Privilege privilege : {Privilege::write, Privilege::define})
    RETURN_IF_ERROR(auth::authorize(context, privilege, database));
  if (context.request.body.get("bypassDocumentValidation").is_truthy())
    RETURN_IF_ERROR(auth::authorize(context, Privilege::db_admin, database));
  return check_collection_is_writable(target);
}

std::int64_t get_unix_seconds(Services& services) {
  return std::chrono::floor<std::chrono::seconds>(
             services.runtime.get_wall_time().time_since_epoch())
      .count();
}

// Returns false if the collection is absent.
Task<Result<bool>> try_drop_collection(Services& services, std::string name) {
  const MonotonicTime deadline =
      services.runtime.get_deadline_after(services.options.request_timeout);
  messages::ListCollectionsRequest query;
  query.set_name(name);
  CO_ASSIGN_OR_RETURN(const auto listed, co_await services.config_client.call_primary_idempotent(
                                             methods::list_collections, query, deadline));
  if (listed.collections().empty()) co_return false;
  messages::DropCollectionRequest request;
  request.set_name(std::move(name));
  request.set_incarnation(listed.collections(0).metadata().incarnation());
  auto call = messages::make_repeatable_call(services.runtime, services.config_client,
                                             methods::drop_collection, request);
  CO_RETURN_IF_ERROR(co_await call.call_primary(deadline));
  co_return true;
}

// Outlives the command, and the outage that may have ended it.
Task<> drop_temporary_collection(Services& services, std::string name) {
  Runtime& runtime = services.runtime;
  const MonotonicTime deadline = runtime.get_deadline_after(max_temporary_age);
  Backoff backoff(100ms, 10s);
  bool was_absent = false;
  while (runtime.get_monotonic_time() < deadline) {
    const Result<bool> is_dropped = co_await try_drop_collection(services, name);
    if (!is_dropped.ok()) {
      co_await backoff.wait(runtime);
      continue;
    }
    if (*is_dropped || std::exchange(was_absent, true)) co_return;
    // The request that creates it may still be in flight.
    co_await sleep_for(runtime, services.options.request_timeout);
  }
}

Task<Status> drop_abandoned_collections(Context& context, std::string_view database) {
  Services& services = context.services;
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await list_collections(context, database));
  for (const messages::CollectionSummary& collection : catalog.collections()) {
    const std::string& name = collection.metadata().name();
    const std::string_view part = messages::get_collection_part(name);
    if (!part.starts_with(temporary_prefix)) continue;
    std::int64_t seconds = 0;
    const auto [end, error] =
        std::from_chars(part.data() + temporary_prefix.size(), part.end(), seconds);
    if (error == std::errc() && end != part.end() && *end == '.' &&
        seconds < get_unix_seconds(services) - max_temporary_age.count()) {
      // After a failure, the next $out tries again.
      [[maybe_unused]] const Result<bool> is_dropped = co_await try_drop_collection(services, name);
    }
  }
  co_return Status();
}

// Returns metadata with only the name if the collection is absent.
Task<Result<routing::CollectionMetadata>> read_target(Context& context) {
  Result<messages::CollectionSummary> summary =
      co_await read_summary(context, /*waits_for_index_change=*/true);
  routing::CollectionMetadata metadata;
  metadata.set_name(context.request.collection_name);
  if (!summary.ok() && summary.error().code == ErrorCode::namespace_not_found) co_return metadata;
  CO_RETURN_IF_ERROR(summary);
  if (!summary->metadata().is_sharded()) co_return summary->metadata();
  co_return make_error(sharded_target, "$out cannot replace the sharded collection {}; use $merge",
                       metadata.name());
}

Task<Status> insert_documents(Context& context, std::span<const std::string> documents) {
  WriteCommand command{
      .is_ordered = false,
      .replaces_empty_timestamps = false,
      .bypasses_validation = context.request.body.get("bypassDocumentValidation").is_truthy()};
  for (const std::string& document : documents)
    command.statements.push_back({.document = DocumentView(document)});
  CO_RETURN_IF_ERROR(co_await execute_write(context, command));
  for (const WriteStatement& statement : command.statements) {
    if (!statement.result->has_error()) continue;
    const messages::WriteError& error = statement.result->error();
    context.error_details = error.details();
    co_return Error{ErrorCode{error.code()}, "$out failed: " + error.message()};
  }
  co_return Status();
}

// Fills the request's collection.
Task<Status> build_replacement(Context& context, DocumentSource& source,
                               const routing::CollectionMetadata& target) {
  context.admission.is_bulk = true;
  while (!source.is_exhausted()) {
    std::vector<std::string> documents;
    CO_RETURN_IF_ERROR(co_await source.fetch_documents(context, 0, documents));
    for (std::span<const std::string> rest(documents); !rest.empty();) {
      const std::size_t count = std::min(rest.size(), max_batch_count);
      CO_RETURN_IF_ERROR(co_await insert_documents(context, rest.first(count)));
      rest = rest.subspan(count);
    }
  }
  CO_ASSIGN_OR_RETURN(auto indexes, messages::parse_indexes(target));
  for (query::IndexSpecification& index : indexes) index.has_collation_option = true;
  CO_RETURN_IF_ERROR(co_await create_indexes(context, indexes));
  co_return Status();
}

// The rename names the first incarnation of `temporary`, so it fails if a drop has lost documents.
Task<Status> replace_target(Context& context, const routing::CollectionMetadata& temporary,
                            const routing::CollectionMetadata& target) {
  messages::RenameCollectionRequest request;
  *request.mutable_collection() = messages::make_reference(temporary);
  request.set_target(target.name());
  request.set_drops_target(true);
  *request.mutable_expected_target() = messages::make_reference(target);
  request.set_expected_index_version(target.index_version());
  Result<messages::CollectionChangeReply> reply =
      co_await call_config(context, methods::rename_collection, request);
  if (reply.ok()) {
    // The time of the inserts precedes the rename.
    context.observe_operation_time(
        to_underlying(context.services.runtime.get_hybrid_clock().get_time()));
    co_await observe_collection_change(context, target.name(), *reply);
    co_return Status();
  }
  if (reply.error().code == ErrorCode::stale_routing)
    co_return make_collection_changed_error(temporary.name());
  reply.error().outcome_unknown |= is_internal_code(reply.error().code);
  co_return std::move(reply).error();
}

}  // namespace

Task<Status> run_out_stage(Context& context, DocumentSource& source, ValueView operand) {
  Services& services = context.services;
  if (context.request.transaction_number)
    co_return make_error(ErrorCode{50768}, "aggregate with $out does not accept txnNumber");
  CO_ASSIGN_OR_RETURN(const std::string target_name, parse_target(context, operand));
  CO_RETURN_IF_ERROR(authorize_target(context, target_name));
  CO_RETURN_IF_ERROR(co_await require_finalized_upgrade(context, "$out"));
  const std::string_view database = messages::get_database_part(target_name);
  CO_RETURN_IF_ERROR(co_await drop_abandoned_collections(context, database));

  // Catalog commands and writes take their collection from the request.
  std::string& name = context.request.collection_name;
  const absl::Cleanup restore_name = [&name, original = name] { name = original; };
  name = target_name;
  CO_ASSIGN_OR_RETURN(const routing::CollectionMetadata target, co_await read_target(context));
  CO_ASSIGN_OR_RETURN(const auto collation,
                      document::Collation::parse(DocumentView(target.collation())));
  name = fmt::format("{}.{}{}.{:016x}", database, temporary_prefix, get_unix_seconds(services),
                     services.runtime.generate_random());
  absl::Cleanup drop_temporary = [&] {
    services.cleanup_tasks.spawn(drop_temporary_collection(services, name));
  };
  CO_RETURN_IF_ERROR(co_await create_collection(context, name, target.options(), collation));
  CO_ASSIGN_OR_RETURN(const auto temporary,
                      co_await read_summary(context, /*waits_for_index_change=*/false));
  CO_RETURN_IF_ERROR(co_await build_replacement(context, source, target));
  CO_RETURN_IF_ERROR(co_await replace_target(context, temporary.metadata(), target));
  std::move(drop_temporary).Cancel();
  co_return Status();
}

}  // namespace waybill::router
