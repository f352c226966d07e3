#include "messages/change_reader.h"

#include <algorithm>
#include <set>

#include "base/prefetch.h"
#include "base/work_sizes.h"
#include "messages/change_tail.h"
#include "messages/global_index.h"
#include "rpc/frame.h"
#include "runtime/condition.h"

namespace waybill::messages {
namespace {

using replication::EntryPointer;
using replication::LogIndex;
using replication::Replica;

// So that a silent member leaves time to ask the others.
constexpr Duration member_timeout = 3s;

// Whether this member will never be able to read the entry.
bool is_missing_entry(const Error& error) {
  return error.code == ErrorCode::log_trimmed || error.code == ErrorCode::corruption;
}

Task<Result<replication::LogPosition>> read_position(Replica& replica, LogIndex index) {
  CO_ASSIGN_OR_RETURN(const std::vector<EntryPointer> entries,
                      co_await replica.read_applied_entries(index, 1));
  co_return entries.front()->position;
}

Task<Result<HybridTime>> read_time(Replica& replica, LogIndex index) {
  CO_ASSIGN_OR_RETURN(const replication::LogPosition position,
                      co_await read_position(replica, index));
  co_return position.time;
}

// Returns nullopt unless the membership `entry` is the first after a recovery.
Task<Result<std::optional<Recovery>>> read_recovery(const ChangeSource& source,
                                                    const replication::Entry& entry,
                                                    const GapReader& has_gap) {
  const replication::LogPosition& position = entry.position;
  if (position.index == 1) co_return std::optional<Recovery>();
  const std::optional<replication::Term> known_term = source.replica.find_term(position.index - 1);
  if (known_term && !replication::follows_recovery(*known_term, position.term))
    co_return std::optional<Recovery>();
  replication::LogPosition previous{.term = known_term.value_or(replication::Term{}),
                                    .time = HybridTime{source.request.last_entry_time()}};
  if (!known_term || position.index != source.request.next_index() ||
      previous.time == HybridTime{}) {
    CO_ASSIGN_OR_RETURN(previous, co_await read_position(source.replica, position.index - 1));
  }
  if (!replication::follows_recovery(previous.term, position.term))
    co_return std::optional<Recovery>();
  replication::ReplicaSet members;
  if (!rpc::parse_body(entry.payload, members))
    co_return make_error(ErrorCode::corruption, "the membership at index {} is malformed",
                         position.index);
  Recovery recovery;
  recovery.set_previous_time(to_underlying(previous.time));
  recovery.set_time(to_underlying(position.time));
  recovery.set_is_lossy(replication::Term{members.lossy_term()} == position.term);
  const bool is_winner_upgraded = replication::Term{members.logged_closing_term()} == position.term;
  recovery.set_has_logged_closed_times(
      is_winner_upgraded ? replication::Term{members.unlogged_closing_term()} != previous.term
                         : replication::Term{members.logged_closing_term()} == previous.term);
  recovery.set_is_continuous(true);
  // A reader that starts just before the recovery's entry has accepted any gap.
  if (has_gap && source.request.after_time() + 1 < recovery.time()) {
    CO_ASSIGN_OR_RETURN(const bool is_gap, co_await has_gap(position.term));
    // A primary of release 0.2.0 logs no gap.
    recovery.set_is_continuous(!is_gap && (is_winner_upgraded || !recovery.is_lossy()));
  }
  co_return std::optional(std::move(recovery));
}

// Appends the recovery, if the membership `entry` is the first after one. Fails at a gap, unless
// the reader accepts it.
Task<Status> report_recovery(const ChangeSource& source, const replication::Entry& entry,
                             const GapReader& has_gap, ChangesReply& reply) {
  CO_ASSIGN_OR_RETURN(std::optional<Recovery> recovery,
                      co_await read_recovery(source, entry, has_gap));
  if (!recovery) co_return Status();
  if (recovery->is_continuous()) {
    *reply.add_recoveries() = *std::move(recovery);
  } else if (source.request.accepts_gap()) {
    reply.set_gap_end_time(recovery->time() - 1);
  } else {
    co_return make_recovery_error(source.replica.get_replica_set().name());
  }
  co_return Status();
}

// Returns the index of the first entry after request.after_time, which may follow the applied ones.
Task<Result<LogIndex>> find_index_after(Replica& replica, const ChangesRequest& request,
                                        ChangesReply& reply) {
  const HybridTime time{request.after_time()};
  LogIndex high = replica.get_applied_index() + 1;
  if (replica.get_applied_time() <= time) co_return high;
  LogIndex low = replica.get_first_index();
  Result<HybridTime> predecessor = HybridTime{};
  if (low > 1) predecessor = make_error(ErrorCode::log_trimmed, "the log starts at index {}", low);
  while (low < high) {
    const LogIndex middle = low + (high - low) / 2;
    // The log may be trimmed during the search, and damage before `time` does not matter.
    const Result<HybridTime> middle_time = co_await read_time(replica, middle);
    if (!middle_time.ok() && !is_missing_entry(middle_time.error())) co_return middle_time.error();
    if (!middle_time.ok() || *middle_time <= time) {
      low = middle + 1;
      predecessor = middle_time;
    } else {
      high = middle;
    }
  }
  // Only a retained predecessor proves that no trimmed entry is after `time`.
  if (predecessor.ok()) co_return low;
  if (!request.accepts_gap()) co_return predecessor.error();
  // The first readable entry becomes that predecessor.
  if (low > replica.get_applied_index()) {
    reply.set_gap_end_time(to_underlying(replica.get_applied_time()));
    co_return replica.get_applied_index() + 1;
  }
  CO_ASSIGN_OR_RETURN(const HybridTime gap_end_time, co_await read_time(replica, low));
  reply.set_gap_end_time(to_underlying(gap_end_time));
  co_return low + 1;
}

Task<Status> confirm_primary(const ChangeSource& source) {
  CO_ASSIGN_OR_RETURN(const replication::Term term, source.replica.check_primary());
  co_return co_await source.replica.confirm_primary(term, get_request_deadline(source.runtime));
}

// Fails if the reader's last entry is not in this log, because a recovery has given it up.
Task<Status> check_same_history(const ChangeSource& source) {
  Replica& replica = source.replica;
  const ChangesRequest& request = source.request;
  const ChangeTail* const tail = source.tail;
  const LogIndex last_index = request.next_index() - 1;
  if (last_index > replica.get_last_position().index && replica.is_primary()) {
    // The log of a former primary may be shorter too.
    CO_RETURN_IF_ERROR(co_await confirm_primary(source));
    co_return make_recovery_error(replica.get_replica_set().name());
  }
  if (request.last_entry_time() == 0 || last_index > replica.get_applied_index())
    co_return Status();
  Result<HybridTime> time = replica.get_applied_time();
  if (const auto recent_time = tail != nullptr ? tail->find_time(last_index) : std::nullopt) {
    time = *recent_time;
  } else if (last_index < replica.get_applied_index()) {
    time = co_await read_time(replica, last_index);
  }
  if (!time.ok()) co_return is_missing_entry(time.error()) ? Status() : time.error();
  co_return *time == HybridTime{request.last_entry_time()}
      ? Status()
      : make_recovery_error(replica.get_replica_set().name());
}

Task<Result<ChangesReply>> read_reply(const ChangeSource& source, ChangeDecoder decode,
                                      const GapReader& has_gap) {
  auto& [runtime, replica, request, tail, late_changes, entry_charge, fragment_charge] = source;
  if (replica.is_primary()) {
    const HybridTime closed_time = HybridTime{request.through_time()};
    // A new stream starts at the reported time, which must cover a successor's writes.
    if (request.max_bytes() == 0 && closed_time == HybridTime{})
      CO_RETURN_IF_ERROR(co_await confirm_primary(source));
    CO_RETURN_IF_ERROR(co_await replica.close_time(closed_time, get_request_deadline(runtime)));
  } else if (!replica.is_serving() || !request.allows_follower()) {
    co_return replica.check_primary().error();
  }
  // The entries, and changes whose overhead can be that of small documents. The search for the
  // first entry reads the log too.
  constexpr std::size_t copy_count = 3;
  // A read takes whole entries, however little the request asks for.
  constexpr std::size_t min_read_bytes = 2 * work_sizes::slice_bytes;
  if (request.max_bytes() > 0) {
    entry_charge =
        co_await get_memory_budget(runtime, MemoryUse::change_reads)
            .acquire(copy_count * std::max<std::size_t>(request.max_bytes(), min_read_bytes));
  }
  ChangesReply reply;
  reply.set_reports_recoveries(true);
  LogIndex index = request.next_index();
  if (request.max_bytes() == 0) {
    index = replica.get_applied_index() + 1;
  } else if (index == 0) {
    CO_ASSIGN_OR_RETURN(index, co_await find_index_after(replica, request, reply));
  } else {
    CO_RETURN_IF_ERROR(co_await check_same_history(source));
  }
  replication::LogPosition end{.index = replica.get_applied_index(),
                               .time = replica.get_applied_time()};
  if (late_changes != nullptr && request.max_bytes() > 0)
    end = late_changes->find_last_readable().value_or(end);
  // A restore also needs changes that the tail does not know.
  if (index == request.next_index() && index <= end.index && tail != nullptr &&
      !request.is_for_restore()) {
    index = std::min(tail->skip_entries(request, index), end.index + 1);
  }
  if (tail != nullptr && replica.is_primary()) reply.set_primary_name(tail->get_member_name());
  if (index > end.index) {
    reply.set_complete_time(to_underlying(end.time));
    // The next entries may precede after_time, and their trimming must not fail the reader.
    if (request.next_index() == 0 && reply.complete_time() < request.after_time()) co_return reply;
    reply.set_next_index(index);
    reply.set_last_entry_time(index - 1 == end.index ? to_underlying(end.time)
                                                     : request.last_entry_time());
    co_return reply;
  }
  CO_ASSIGN_OR_RETURN(std::vector<EntryPointer> entries,
                      co_await replica.read_applied_entries(index, request.max_bytes()));
  entries.resize(std::min<std::size_t>(entries.size(), end.index + 1 - index));
  std::size_t entry_bytes = 0;
  for (const EntryPointer& entry : entries) entry_bytes += entry->payload.size();
  entry_charge.resize(copy_count * entry_bytes);
  replication::LogPosition last;
  std::size_t reply_bytes = 0;
  for (std::size_t offset = 0; offset < entries.size(); ++offset) {
    const EntryPointer& entry = entries[offset];
    // Entries have left the CPU's cache by now. Beyond a page, the hardware prefetches.
    const std::string_view next_payload =
        entries[std::min(offset + 1, entries.size() - 1)]->payload;
    prefetch_bytes(next_payload.data(), std::min<std::size_t>(next_payload.size(), 4 * kibibyte));
    last = entry->position;
    const std::uint64_t time = to_underlying(entry->position.time);
    if (entry->kind == replication::EntryKind::membership) {
      Status reported = co_await report_recovery(source, *entry, has_gap, reply);
      if (!reported.ok()) {
        if (offset == 0) co_return std::move(reported).error();
        last = entries[offset - 1]->position;
        break;
      }
    }
    if (entry->kind != replication::EntryKind::command) continue;
    const int first_change = reply.changes_size();
    if (Status decoded = co_await decode(source, entry->payload, reply); !decoded.ok()) {
      // The log may hold a large write's entry, but no longer the earlier ones with its fragments.
      if (!is_missing_entry(decoded.error()) || (offset == 0 && !request.accepts_gap())) {
        co_return std::move(decoded).error();
      }
      reply.mutable_changes()->DeleteSubrange(first_change, reply.changes_size() - first_change);
      if (offset == 0) {
        reply.set_gap_end_time(time);
      } else {
        last = entries[offset - 1]->position;
      }
      break;
    }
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
  reply.set_is_truncated(last.index < end.index);
  reply.set_complete_time(to_underlying(last.time));
  reply.set_next_index(last.index + 1);
  reply.set_last_entry_time(to_underlying(last.time));
  co_return reply;
}

bool is_history_lost(const Error& error) {
  return error.code == ErrorCode::change_stream_history_lost;
}

// Refuses a reply in which a member of release 0.2.0 has passed a recovery that may have left a
// gap.
Result<ChangesReply> check_continuity(Result<ChangesReply> reply, std::string_view set_name) {
  const auto may_be_gap = [](const Recovery& recovery) {
    return recovery.is_lossy() && !recovery.is_continuous();
  };
  if (!reply.ok() || std::ranges::none_of(reply->recoveries(), may_be_gap)) return reply;
  return make_error(
      ErrorCode::unavailable,
      "{} has recovered from a lost majority, and its members cannot tell whether its "
      "history has a gap; upgrade them",
      set_name);
}

// Returns a current member that is not in `called_names`, and adds it to them.
std::optional<rpc::Peer> select_next_member(const replication::ReplicaSetClient& set,
                                            std::set<std::string>& called_names) {
  for (const replication::Member& member : set.get_replica_set().members()) {
    if (called_names.insert(member.name()).second) {
      return rpc::Peer{member.name(), member.address(), set.get_replica_set().id()};
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_in_scope(const ChangesRequest& request, std::string_view name) {
  if (is_entry_collection(name)) return false;
  if (request.scopes().empty()) return is_in_scope(request.scope(), name);
  const auto has_scope = [&](std::string_view scope) {
    return std::binary_search(request.scopes().begin(), request.scopes().end(), scope);
  };
  return has_scope(name) || has_scope(get_database_scope(name));
}

Error make_recovery_error(std::string_view set_name) {
  Error error =
      make_error(ErrorCode::change_stream_history_lost,
                 "{} recovered from a lost majority after the position to resume from, and may "
                 "have lost writes",
                 set_name);
  error.detail = recovery_detail;
  return error;
}

Task<Result<ChangesReply>> read_changes(ChangeSource source, ChangeDecoder decode,
                                        GapReader has_gap) {
  Result<ChangesReply> reply = co_await read_reply(source, decode, has_gap);
  if (reply.ok() && source.late_changes != nullptr && source.request.max_bytes() > 0) {
    const ChangesRequest& request = source.request;
    const HybridTime after_time{
        std::max({request.after_time(), reply->gap_end_time(),
                  request.next_index() != 0 ? request.last_entry_time() : 0})};
    Status added = co_await source.late_changes->add_changes(source, after_time, *reply);
    if (!added.ok()) reply = std::move(added).error();
  }
  if (reply.ok() || !is_missing_entry(reply.error())) co_return reply;
  std::string cause = "log_window_bytes limits it";
  if (reply.error().code == ErrorCode::corruption) {
    cause = reply.error().message;
    WAYBILL_LOG(source.runtime, warning, "log_history_damaged", "{}", cause);
  }
  Error error = make_error(ErrorCode::change_stream_history_lost,
                           "the log of {} no longer holds the changes to resume from; {}",
                           source.replica.get_replica_set().name(), cause);
  if (source.request.allows_follower()) {
    // The refusal below names only the committed members.
    if (source.replica.get_status().replica_set().version() >
        source.replica.get_replica_set().version()) {
      co_return make_error(ErrorCode::unavailable, "the members of {} are changing",
                           source.replica.get_replica_set().name());
    }
    // Routers try the next follower only after a role refusal.
    error.code = ErrorCode::follower_lagging;
    // The caller may not know yet a new member that holds the changes.
    replication::FindPrimaryReply membership;
    *membership.mutable_replica_set() = source.replica.get_replica_set();
    error.detail = membership.SerializeAsString();
  }
  co_return error;
}

Task<Result<ChangesReply>> fetch_changes(Runtime& runtime, rpc::Client& client,
                                         replication::ReplicaSetClient& set, ChangesRequest request,
                                         MonotonicTime deadline) {
  Result<ChangesReply> reply =
      co_await set.call_primary_idempotent(read_changes_method, request, deadline);
  reply = check_continuity(std::move(reply), set.get_replica_set().name());
  if (reply.ok() || !(is_history_lost(reply.error()) || is_missing_entry(reply.error()) ||
                      reply.error().code == ErrorCode::io_error)) {
    co_return reply;
  }
  Error failure = std::move(reply).error();
  // Every member has the same history.
  if (failure.detail == recovery_detail) co_return failure;
  request.set_allows_follower(true);
  std::optional<Error> uncertainty;
  std::set<std::string> called_names;
  while (const std::optional<rpc::Peer> peer = select_next_member(set, called_names)) {
    reply = co_await client.call(read_changes_method, *peer, request,
                                 std::min(deadline, runtime.get_deadline_after(member_timeout)));
    reply = check_continuity(std::move(reply), set.get_replica_set().name());
    if (reply.ok() && reply->next_index() > request.next_index() &&
        reply->complete_time() > request.after_time()) {
      co_return reply;
    }
    if (!reply.ok() && is_history_lost(reply.error())) co_return reply;
    if (!reply.ok() && reply.error().code == ErrorCode::follower_lagging) {
      replication::FindPrimaryReply membership;
      if (membership.ParseFromString(reply.error().detail)) {
        set.update_replica_set(membership.replica_set());
      }
      continue;
    }
    uncertainty =
        make_error(ErrorCode::unavailable, "{}; {} may hold them, but: {}", failure.message,
                   peer->name, reply.ok() ? "it is behind" : reply.error().message);
  }
  failure.code = ErrorCode::change_stream_history_lost;
  co_return uncertainty.value_or(std::move(failure));
}

}  // namespace waybill::messages
