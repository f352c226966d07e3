// The members of Statistics that answer requests.

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "shard/ownership/ownership_check.h"
#include "shard/read/read_authority.h"
#include "shard/statistics/index_sizes.h"
#include "shard/statistics/statistics.h"

namespace waybill::shard {

Task<> Statistics::wait_until_complete() {
  const MonotonicTime deadline =
      context_.runtime.get_deadline_after(context_.options.statistics_interval / 4);
  const auto is_measured = [this](const auto& entry) { return is_complete(entry.second); };
  bool is_notified = true;
  while (is_notified && !std::ranges::all_of(context_.catalog.get_collections(), is_measured)) {
    refresh_requested_.notify_all();
    is_notified = co_await refreshed_.wait(deadline);
  }
}

messages::CollectionStatistics Statistics::describe_collection(const Collection& collection) {
  messages::CollectionStatistics statistics;
  statistics.set_incarnation(to_underlying(collection.schema->incarnation));
  statistics.set_shard_version(collection.record.shard_version());
  statistics.set_is_size_complete(is_complete(collection));
  if (find_usage(collection) == nullptr) return statistics;

  CollectionUsage& usage = usages_.at(collection.schema->incarnation);
  if (!statistics.is_size_complete()) usage.segments.remove_unowned_segments(collection.owned);
  const Size total = usage.segments.get_total();
  statistics.set_document_bytes(total.bytes);
  statistics.set_document_count(total.count);
  usage.segments.export_segments(statistics);

  // The load of a range that has since moved away is left out.
  const LoadSample& load = usage.last_load;
  std::size_t owned_count = 0;
  for (const std::string& key : load.get_keys()) {
    if (!collection.owned.contains(key)) continue;
    ++owned_count;
    // The balancer cuts ranges at these keys, and a router's probe of a shard has no shard key.
    const std::string_view shard_key = collection.schema->pattern.get_shard_key(key);
    if (collection.schema->pattern.is_expressible_bound(shard_key))
      statistics.add_sampled_keys(std::string(shard_key));
  }
  std::sort(statistics.mutable_sampled_keys()->begin(), statistics.mutable_sampled_keys()->end());
  if (!load.get_keys().empty()) {
    const double owned_fraction =
        static_cast<double>(owned_count) / static_cast<double>(load.get_keys().size());
    statistics.set_operations_per_second(static_cast<double>(load.get_operation_count()) *
                                         owned_fraction /
                                         to_seconds(context_.options.statistics_interval));
  }
  return statistics;
}

Task<Result<messages::StatisticsReply>> Statistics::get_statistics() {
  CO_RETURN_IF_ERROR(context_.replica.check_primary());
  co_await wait_until_complete();
  CO_RETURN_IF_ERROR(context_.replica.check_primary());
  messages::StatisticsReply reply;
  // The first interval of a term holds the failover's gap, or its backlog.
  reply.set_is_load_incomplete(load_interval_count_ < 2);
  const auto& collections = context_.catalog.get_collections();
  for (auto next = collections.begin(); next != collections.end();) {
    const Collection& collection = next->second;
    messages::CollectionStatistics& added = *reply.add_collections() =
        describe_collection(collection);
    // The balancer would fill the shard, and merge the lost ranges.
    if (!collection.lost.empty()) added.set_is_size_complete(false);
    co_await yield_if_needed(context_.runtime);
    CO_RETURN_IF_ERROR(context_.replica.check_primary());
    next = collections.upper_bound(IncarnationId{added.incarnation()});
  }
  co_return reply;
}

Task<Result<const Collection*>> Statistics::wait_for_exact_count(
    const messages::RequestHeader& header, MonotonicTime deadline) {
  const KeyAccess access{.restrict_to_owned = true};
  while (true) {
    CO_ASSIGN_OR_RETURN(const Collection* collection,
                        co_await ownership_check_.admit_request(header, access, deadline));
    CO_RETURN_IF_ERROR(context_.replica.check_primary());
    if (has_exact_count(*collection)) co_return collection;
    const std::shared_ptr<const Schema> schema = collection->schema;
    Demand& demand = demands_[schema->incarnation];
    ++demand.request_count;
    const absl::Cleanup end_demand = [&] {
      if (--demand.request_count == 0) demands_.erase(schema->incarnation);
    };
    refresh_requested_.notify_all();
    while (collection != nullptr && !has_exact_count(*collection)) {
      if (!co_await refreshed_.wait(deadline)) {
        co_return make_error(ErrorCode::timeout, "the shard is still counting the documents of {}",
                             schema->name);
      }
      CO_RETURN_IF_ERROR(context_.replica.check_primary());
      CO_RETURN_IF_ERROR(Status(demand.failure));
      collection = context_.catalog.find_collection(schema->incarnation);
    }
  }
}

Task<Result<messages::CollectionSizeReply>> Statistics::get_collection_size(
    const messages::CollectionSizeRequest& request) {
  const MonotonicTime deadline = ownership_check_.get_deadline(request.header());
  ReadAuthority authority(context_.replica, messages::ReadOptions::default_instance(), deadline);
  CO_RETURN_IF_ERROR(co_await authority.acquire());
  CO_ASSIGN_OR_RETURN(const Collection* collection,
                      co_await wait_for_exact_count(request.header(), deadline));
  const std::shared_ptr<const Schema> schema = collection->schema;
  const messages::CollectionStatistics statistics = describe_collection(*collection);
  // The sizes include the changes that are not committed yet.
  CO_RETURN_IF_ERROR(co_await authority.wait_for_pending_entries());
  messages::CollectionSizeReply reply;
  if (request.includes_indexes()) {
    CO_ASSIGN_OR_RETURN(const auto sizes,
                        co_await estimate_index_sizes(context_, schema, statistics));
    for (const auto& [name, entry_bytes] : sizes) {
      messages::CollectionSizeReply::IndexSize& index = *reply.add_indexes();
      index.set_name(name);
      index.set_entry_bytes(entry_bytes);
    }
    for (const Index& index : schema->indexes.get_indexes()) {
      messages::CollectionSizeReply::IndexUse& use = *reply.add_index_uses();
      use.set_name(index.get_specification().name);
      use.set_count(index.get_use_count());
    }
    const Duration uptime = context_.runtime.get_monotonic_time() - start_time_;
    reply.set_index_use_start_ms(
        to_milliseconds((context_.runtime.get_wall_time() - uptime).time_since_epoch()));
  }
  CO_RETURN_IF_ERROR(co_await authority.confirm());
  reply.set_document_count(statistics.document_count());
  reply.set_document_bytes(statistics.document_bytes());
  co_return reply;
}

}  // namespace waybill::shard
