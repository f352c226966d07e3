#include "router/global_index/index_commands.h"

#include "messages/global_index.h"
#include "messages/global_index_methods.h"
#include "router/commands/index_lookup.h"
#include "router/dispatch/config_calls.h"
#include "router/dispatch/dispatcher.h"
#include "router/global_index/index_cache.h"

namespace waybill::router {
namespace {

constexpr std::size_t max_listed_id_count = 20;

// Returns true if every shard serves the look-ups of the entry collection.
Task<Result<bool>> is_complete(Context& context, std::string entry_collection_name) {
  messages::ListCollectionsRequest request;
  request.set_name(std::move(entry_collection_name));
  request.set_waits_for_index_change(true);
  CO_ASSIGN_OR_RETURN(
      const messages::ListCollectionsReply reply,
      co_await call_config(context, messages::config_methods::list_collections, request));
  co_return !reply.collections().empty() &&
      reply.collections(0).metadata().required_backfill_number() == 0;
}

struct Findings {
  void add_ids(const google::protobuf::RepeatedPtrField<std::string>& found_ids) {
    count += found_ids.size();
    for (const std::string& id : found_ids) {
      if (ids.size() < max_listed_id_count) ids.push_back(id);
    }
  }

  void append_to_reply(document::Builder& reply, std::string_view name) const {
    reply.append_int64(fmt::format("{}Count", name), count).begin_array(fmt::format("{}Ids", name));
    for (const std::string& id : ids) reply.append_value("", DocumentView(id).get("_id"));
    reply.end_nested();
  }

  std::int64_t count = 0;
  std::vector<std::string> ids;
};

struct Verification {
  IncarnationId incarnation{};
  std::uint64_t index_id = 0;
  std::int64_t document_count = 0;
  std::int64_t key_count = 0;
  Findings missing;
  Findings duplicates;
};

// Verifies one batch after another, on whichever shard owns the next key.
Task<Status> verify_intervals(Context& context, IntervalSet intervals, Verification& verification) {
  Dispatcher dispatcher(context, context.request.collection_name);
  std::ranges::reverse(intervals);
  while (!intervals.empty()) {
    CO_ASSIGN_OR_RETURN(const CollectionView view, co_await dispatcher.begin_attempt());
    if (!view.exists() || view.table->get_incarnation() != verification.incarnation)
      co_return make_collection_changed_error(context.request.collection_name);
    document::KeyInterval& next = intervals.back();
    const routing::RangeView range = view.table->find_range(next.min);
    const IntervalSet part{{next.min, std::min(next.max, std::string(range.max))}};
    messages::VerifyEntriesRequest request;
    dispatcher.fill_header(*view.table, range.shard, *request.mutable_header());
    copy_intervals(part, *request.mutable_intervals());
    request.set_index_id(verification.index_id);
    Result<messages::VerifyEntriesReply> reply = co_await dispatcher.call_primary(
        messages::global_index_methods::verify_entries, range.shard, request);
    if (!reply.ok()) {
      dispatcher.record_failure(std::move(reply).error());
      continue;
    }
    dispatcher.record_progress();
    verification.document_count += static_cast<std::int64_t>(reply->document_count());
    verification.key_count += static_cast<std::int64_t>(reply->key_count());
    verification.missing.add_ids(reply->missing_ids());
    verification.duplicates.add_ids(reply->duplicate_ids());
    next.min = reply->resume_key().empty() ? part.front().max : reply->resume_key();
    if (next.empty()) intervals.pop_back();
  }
  co_return Status();
}

}  // namespace

Task<Status> load_global_indexes(Context& context, bool awaits_completion) {
  Services& services = context.services;
  CO_ASSIGN_OR_RETURN(const messages::CollectionSummary summary,
                      co_await read_summary(context, /*waits_for_index_change=*/false));
  const routing::CollectionMetadata& metadata = summary.metadata();
  services.global_indexes->install_metadata(metadata);
  const MonotonicTime deadline = context.get_deadline();
  for (const routing::IndexDefinition& index : metadata.indexes()) {
    const std::string name =
        messages::make_entry_collection_name({IncarnationId{metadata.incarnation()}, index.id()});
    // A rebuild can take long, and queries are right without the index.
    while (awaits_completion && index.backfill_number() == 1 &&
           services.runtime.get_monotonic_time() < deadline) {
      CO_ASSIGN_OR_RETURN(const bool is_readable, co_await is_complete(context, name));
      if (is_readable) break;
      co_await sleep_for(services.runtime, services.options.maximum_backoff);
    }
  }
  co_return Status();
}

Task<Status> run_verify_global_index(Context& context) {
  Arguments& arguments = context.request.arguments;
  const std::string& name = context.request.collection_name;
  arguments.require_fields({"index"});
  const std::string_view index_name = arguments.get_string("index");
  CO_RETURN_IF_ERROR(arguments.finish());
  CO_ASSIGN_OR_RETURN(const messages::CollectionSummary summary,
                      co_await read_summary(context, /*waits_for_index_change=*/false));
  const auto& indexes = summary.metadata().indexes();
  const auto index = std::ranges::find(indexes, index_name, &routing::IndexDefinition::name);
  if (index == indexes.end() || index->backfill_number() == 0)
    co_return make_error(ErrorCode::index_not_found, "{} has no global index '{}'", name,
                         index_name);
  Verification verification{IncarnationId{summary.metadata().incarnation()}, index->id()};
  std::string entry_collection_name =
      messages::make_entry_collection_name({verification.incarnation, index->id()});
  CO_ASSIGN_OR_RETURN(const bool is_readable, co_await is_complete(context, entry_collection_name));
  CO_ASSIGN_OR_RETURN(const CollectionView view, co_await revalidate_collection(context, name));
  if (!view.exists()) co_return make_namespace_not_found_error(name);
  context.admission.is_bulk = true;
  std::vector<Task<Status>> tasks;
  for (const ShardPart& part :
       context.services.partitioner.partition_intervals(*view.table, IntervalSet(1)))
    tasks.push_back(verify_intervals(context, part.get_exact_intervals(), verification));
  for (const Status& status : co_await when_all(context.services.runtime, std::move(tasks)))
    CO_RETURN_IF_ERROR(status);
  context.reply
      .append_boolean("valid", verification.missing.count + verification.duplicates.count == 0)
      .append_boolean("complete", is_readable)
      .append_string("entryCollection", entry_collection_name)
      .append_int64("documentCount", verification.document_count)
      .append_int64("keyCount", verification.key_count);
  verification.missing.append_to_reply(context.reply, "missing");
  verification.duplicates.append_to_reply(context.reply, "duplicate");
  co_return Status();
}

}  // namespace waybill::router
