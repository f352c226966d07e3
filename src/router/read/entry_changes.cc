#include "router/read/entry_changes.h"

#include <algorithm>

#include "messages/change_reader.h"
#include "messages/scan_changes.h"
#include "router/context.h"
#include "runtime/executor.h"

namespace waybill::router {
namespace {

class ChangeCollector {
 public:
  ChangeCollector(Context& context, const IntervalSet& intervals,
                  const messages::ScanPosition& position)
      : context_(context), intervals_(intervals) {
    first_request_ = messages::make_entry_changes_request(position);
    // The router has learned of the moves, so its clock has passed every write of a former owner.
    first_request_.set_through_time(
        to_underlying(context.services.runtime.get_hybrid_clock().get_time()));
  }

  Task<Status> read_log(ShardId shard) {
    Services& services = context_.services;
    Runtime& runtime = services.runtime;
    const auto get_deadline = [&] { return context_.get_deadline(runtime.get_monotonic_time()); };
    if (services.shards.find_shard(shard) == nullptr)
      CO_RETURN_IF_ERROR(co_await services.shards.reload_shards(get_deadline()));
    const ShardState* const state = services.shards.find_shard(shard);
    if (state == nullptr)
      co_return messages::make_lost_changes_error(fmt::format("shard {} was removed", shard));
    messages::ChangesRequest request = first_request_;
    while (true) {
      Result<messages::ChangesReply> reply = co_await messages::fetch_changes(
          runtime, services.rpc_client, *state->client, request, get_deadline());
      if (!reply.ok() && reply.error().code == ErrorCode::change_stream_history_lost)
        co_return messages::make_lost_changes_error(reply.error().message);
      CO_RETURN_IF_ERROR(reply);
      for (messages::Change& change : *reply->mutable_changes()) {
        CO_RETURN_IF_ERROR(add_change(std::move(change)));
        co_await yield_if_needed(runtime);
      }
      if (reply->complete_time() >= request.through_time()) co_return Status();
      messages::ChangeCursor{reply->next_index(), reply->last_entry_time()}.fill_request(request);
    }
  }

  Task<> fill_position(messages::ScanPosition& position) {
    position.clear_entry_changes();
    for (auto& [time, change] : changes_) {
      messages::EntryChange& entry = *position.add_entry_changes();
      entry.set_document_key(std::move(*change.mutable_document_key()));
      entry.set_entry(std::move(*change.mutable_document()));
      entry.set_is_removal(change.kind() == messages::Change::DELETE);
      co_await yield_if_needed(context_.services.runtime);
    }
  }

 private:
  Status add_change(messages::Change change) {
    if (!document::interval_set_contains(intervals_, change.document_key())) return {};
    RETURN_IF_ERROR(messages::count_entry_change(change.document(), byte_count_));
    const std::uint64_t time = change.time();
    changes_.emplace(time, std::move(change));
    return {};
  }

  Context& context_;
  const IntervalSet& intervals_;
  messages::ChangesRequest first_request_;
  // By time, which orders the writes of a document across its moves.
  std::multimap<std::uint64_t, messages::Change> changes_;
  std::size_t byte_count_ = 0;
};

}  // namespace

Task<Status> fetch_entry_changes(Context& context, const routing::RoutingTable& table,
                                 ShardVersion shard_version, const IntervalSet& intervals,
                                 messages::ScanPosition& position) {
  // A move raises the versions of its donor and its recipient to its routing version.
  routing::RoutingDelta moves;
  table.add_shard_versions_since(RoutingVersion{to_underlying(shard_version)}, moves);
  ChangeCollector collector(context, intervals, position);
  for (const routing::ShardVersionRecord& record : moves.shard_versions()) {
    CO_RETURN_IF_ERROR(co_await collector.read_log(ShardId{record.shard_id()}));
  }
  co_await collector.fill_position(position);
  co_return Status();
}

}  // namespace waybill::router
