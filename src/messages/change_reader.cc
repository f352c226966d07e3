#include "messages/change_reader.h"

#include "base/prefetch.h"
#include "runtime/condition.h"

namespace waybill::messages {
namespace {

using replication::EntryPointer;
using replication::LogIndex;
using replication::Replica;

Task<Result<HybridTime>> read_time(Replica& replica, LogIndex index) {
  CO_ASSIGN_OR_RETURN(const std::vector<EntryPointer> entries,
                      co_await replica.read_applied_entries(index, 1));
  co_return entries.front()->position.time;
}

// Returns the index of the first entry after `time`, which may follow the applied ones.
Task<Result<LogIndex>> find_index_after(Replica& replica, HybridTime time) {
  LogIndex high = replica.get_applied_index() + 1;
  if (replica.get_applied_time() <= time) co_return high;
  const LogIndex first_index = replica.get_first_index();
  LogIndex low = first_index;
  while (low < high) {
    const LogIndex middle = low + (high - low) / 2;
    // The log may be trimmed during the search.
    const Result<HybridTime> middle_time = co_await read_time(replica, middle);
    if (!middle_time.ok() && middle_time.error().code != ErrorCode::log_trimmed) {
      co_return middle_time.error();
    }
    if (!middle_time.ok() || *middle_time <= time) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  // Only a retained predecessor proves that no trimmed entry is after `time`.
  if (low > 1 && low <= replica.get_first_index()) {
    co_return make_error(ErrorCode::log_trimmed, "the log starts at index {}", low);
  }
  co_return low;
}

Task<Result<ChangesReply>> read_reply(const ChangeSource& source, ChangeDecoder decode) {
  auto& [runtime, replica, request] = source;
  HybridTime closed_time{};
  if (replica.is_primary()) {
    closed_time = HybridTime{request.through_time()};
    CO_RETURN_IF_ERROR(co_await replica.close_time(closed_time, get_request_deadline(runtime)));
  } else if (!replica.is_serving() || !request.allows_follower()) {
    co_return replica.check_primary().error();
  }
  ChangesReply reply;
  LogIndex index = request.next_index();
  if (request.max_bytes() == 0) {
    index = replica.get_applied_index() + 1;
  } else if (index == 0) {
    CO_ASSIGN_OR_RETURN(index,
                        co_await find_index_after(replica, HybridTime{request.after_time()}));
  }
  if (index > replica.get_applied_index()) {
    reply.set_complete_time(to_underlying(std::max(replica.get_applied_time(), closed_time)));
    reply.set_next_index(index);
    co_return reply;
  }
  const LogIndex applied_index = replica.get_applied_index();
  CO_ASSIGN_OR_RETURN(const std::vector<EntryPointer> entries,
                      co_await replica.read_applied_entries(index, request.max_bytes()));
  replication::LogPosition last;
  std::size_t reply_bytes = 0;
  for (std::size_t offset = 0; offset < entries.size(); ++offset) {
    const EntryPointer& entry = entries[offset];
    // Entries have left the CPU's cache by now. Beyond a page, the hardware prefetches.
    const std::string& next_payload = entries[std::min(offset + 1, entries.size() - 1)]->payload;
    prefetch_bytes(next_payload.data(), std::min<std::size_t>(next_payload.size(), 4 * kibibyte));
    last = entry->position;
    const std::uint64_t time = to_underlying(entry->position.time);
    if (entry->kind != replication::EntryKind::command) continue;
    const int first_change = reply.changes_size();
    CO_RETURN_IF_ERROR(co_await decode(source, entry->payload, reply));
    for (int change = first_change; change < reply.changes_size(); ++change) {
      reply.mutable_changes(change)->set_time(time);
      reply_bytes += reply.changes(change).document().size() +
                     reply.changes(change).patch().size() +
                     reply.changes(change).update_description().size();
    }
    // A small entry can complete a large write.
    if (reply_bytes > request.max_bytes()) break;
    co_await yield_if_needed(runtime, count_work_units(entry->payload.size()));
  }
  reply.set_is_truncated(last.index < applied_index);
  reply.set_complete_time(
      to_underlying(reply.is_truncated() ? last.time : std::max(last.time, closed_time)));
  reply.set_next_index(last.index + 1);
  co_return reply;
}

}  // namespace

Task<Result<ChangesReply>> read_changes(ChangeSource source, ChangeDecoder decode) {
  Result<ChangesReply> reply = co_await read_reply(source, decode);
  if (reply.ok() || reply.error().code != ErrorCode::log_trimmed) co_return reply;
  // As a role refusal, it makes the caller try the next follower.
  co_return make_error(
      source.request.allows_follower() ? ErrorCode::follower_lagging
                                       : ErrorCode::change_stream_history_lost,
      "the log of {} no longer holds the changes to resume from; log_window_bytes limits it",
      source.replica.get_replica_set().name());
}

Task<Result<ChangesReply>> fetch_changes(replication::ReplicaSetClient& client,
                                         ChangesRequest request, MonotonicTime deadline) {
  Result<ChangesReply> reply =
      co_await client.call_primary_idempotent(read_changes_method, request, deadline);
  if (reply.ok() || reply.error().code != ErrorCode::change_stream_history_lost) co_return reply;
  request.set_allows_follower(true);
  Result<ChangesReply> follower_reply =
      co_await client.call_follower(read_changes_method, request, deadline);
  co_return follower_reply.ok() ? std::move(follower_reply) : std::move(reply);
}

}  // namespace waybill::messages
