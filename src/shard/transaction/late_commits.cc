#include "shard/transaction/late_commits.h"

#include <algorithm>

#include "shard/ownership/catalog.h"
#include "shard/state/change_record.h"
#include "shard/transaction/transaction_keys.h"
#include "shard/transaction/transaction_records.pb.h"
#include "storage/store/range_reader.h"

namespace waybill::shard {
namespace {

using messages::ChangeSource;
using messages::ChangesReply;

// A reader that a prepared transaction holds back would otherwise poll without a pause.
constexpr Duration max_prepared_wait = 100ms;
// Exceeds the ordinals of an entry that has the same time as a late commit.
constexpr std::uint32_t first_late_ordinal = 1 << 24;

std::optional<CommitMarker> find_marker(std::string_view payload) {
  const std::optional<MutationView> first = view_first_mutation(payload);
  if (!first || first->key != commit_marker_key) return std::nullopt;
  Result<CommitMarker> marker = parse_record<CommitMarker>(first->value);
  return marker.ok() ? std::optional(*std::move(marker)) : std::nullopt;
}

Task<Status> decode_commit(const ChangeSource& source, std::string_view payload,
                           std::string transaction_id, ChangesReply& reply) {
  const int first_index = reply.changes_size();
  CO_RETURN_IF_ERROR(co_await decode_changes(source, payload, reply));
  for (int index = first_index; index < reply.changes_size(); ++index)
    reply.mutable_changes(index)->set_transaction_id(transaction_id);
  co_return Status();
}

Task<Status> skip_entry() { co_return Status(); }

Task<Status> decode_timely_changes(const ChangeSource& source, std::string_view payload,
                                   ChangesReply& reply) {
  const std::optional<CommitMarker> marker = find_marker(payload);
  if (!marker) return decode_changes(source, payload, reply);
  if (marker->coordinator_shard_id() != 0) return skip_entry();
  return decode_commit(source, payload, marker->transaction_id(), reply);
}

}  // namespace

Transaction* LateCommits::find_oldest_prepared() const {
  if (stalled_.empty()) return transactions_.find_oldest_prepared();
  Transaction* oldest = nullptr;
  for (const auto& [id, transaction] : transactions_.get_transactions()) {
    if (transaction->applied_part_count == 0 || stalled_.contains(id)) continue;
    if (oldest == nullptr ||
        transaction->preceding_position.index < oldest->preceding_position.index)
      oldest = transaction.get();
  }
  return oldest;
}

Task<> LateCommits::wait_for_prepared(const messages::ChangesRequest& request) {
  const MonotonicTime deadline = context_.runtime.get_deadline_after(max_prepared_wait);
  const HybridTime time = context_.replica.get_applied_time();
  while (Transaction* const oldest = find_oldest_prepared()) {
    if (oldest->get_prepare_time() > time) co_return;
    if (!co_await oldest->get_condition().wait(deadline)) break;
  }
  if (!request.skips_stalled_transactions()) co_return;
  for (const auto& [id, transaction] : transactions_.get_transactions()) {
    if (transaction->applied_part_count > 0 && transaction->get_prepare_time() <= time) {
      stalled_.try_emplace(
          id, std::max(transaction->preceding_position.time, HybridTime{request.after_time()}));
    }
  }
}

void LateCommits::find_ended_transactions(const messages::ChangesRequest& request) {
  // This member may not have applied their prepares yet.
  if (context_.replica.get_applied_index() + 1 < request.next_index()) return;
  for (const messages::StalledTransaction& stalled : request.stalled_transactions()) {
    const TransactionPointer transaction = transactions_.find_transaction(stalled.id());
    if (!transaction || transaction->applied_part_count == 0)
      ended_.insert(stalled_.extract(stalled.id()));
  }
}

Task<Result<ChangesReply>> LateCommits::read_changes(messages::ChangesRequest request,
                                                     const messages::ChangeTail& tail,
                                                     messages::GapReader has_gap) const {
  LateCommits late_commits = *this;
  for (const messages::StalledTransaction& stalled : request.stalled_transactions())
    late_commits.stalled_[stalled.id()] = HybridTime{stalled.after_time()};
  if (request.max_bytes() > 0) co_await late_commits.wait_for_prepared(request);
  late_commits.find_ended_transactions(request);
  std::uint64_t gap_end_time = 0;
  if (request.accepts_gap()) {
    CO_ASSIGN_OR_RETURN(const storage::Value horizon,
                        co_await context_.store.get(late_commit_horizon_key));
    if (HybridTime{request.after_time()} < decode_time(horizon)) {
      gap_end_time = to_underlying(decode_time(horizon));
      request.set_after_time(gap_end_time);
    }
  }
  ChangeSource source{context_.runtime, context_.replica, request, &tail, &late_commits};
  CO_ASSIGN_OR_RETURN(ChangesReply reply,
                      co_await messages::read_changes(std::move(source), decode_timely_changes,
                                                      std::move(has_gap)));
  reply.set_gap_end_time(std::max(reply.gap_end_time(), gap_end_time));
  co_return reply;
}

std::optional<replication::LogPosition> LateCommits::find_last_readable() const {
  const Transaction* const oldest = find_oldest_prepared();
  if (oldest == nullptr || oldest->applied_part_count == 0) return std::nullopt;
  return oldest->preceding_position;
}

Task<Status> LateCommits::decode_commits(
    const ChangeSource& source, HybridTime after_time, HybridTime end_time,
    std::function<bool(std::string_view transaction_id)> is_selected, ChangesReply& reply) const {
  storage::RangeReader reader(context_.store,
                              {make_late_commit_key(get_successor(after_time)),
                               make_late_commit_key(get_successor(end_time))},
                              context_.options.slice_documents);
  std::uint64_t previous_time = 0;
  std::uint32_t ordinal = 0;
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(const std::vector<storage::KeyValue> entries, co_await reader.read_chunk());
    for (const auto& [key, value] : entries) {
      CO_ASSIGN_OR_RETURN(const auto record, parse_record<LateCommit>(value));
      const std::string_view suffix = std::string_view(key).substr(late_commit_tag.size());
      const auto time = load_big_endian<std::uint64_t>(suffix.data());
      const std::string transaction_id(suffix.substr(sizeof(time)));
      if (std::exchange(previous_time, time) != time) ordinal = first_late_ordinal;
      const int first_index = reply.changes_size();
      if (record.change_count() > 0 && is_selected(transaction_id)) {
        CO_ASSIGN_OR_RETURN(const std::vector<replication::EntryPointer> log_entries,
                            co_await context_.replica.read_applied_entries(record.log_index(), 1));
        CO_RETURN_IF_ERROR(
            co_await decode_commit(source, log_entries.front()->payload, transaction_id, reply));
      }
      for (int index = first_index; index < reply.changes_size(); ++index) {
        messages::Change& change = *reply.mutable_changes(index);
        change.set_time(time);
        change.set_ordinal(ordinal + change.ordinal());
      }
      ordinal += record.change_count();
      co_await yield_if_needed(context_.runtime);
    }
  }
  CO_ASSIGN_OR_RETURN(const storage::Value horizon,
                      co_await context_.store.get(late_commit_horizon_key));
  if (get_successor(after_time) < decode_time(horizon))
    co_return make_error(ErrorCode::log_trimmed, "the records of late commits have expired");
  co_return Status();
}

Task<Status> LateCommits::add_overdue_changes(const ChangeSource& source, HybridTime end_time,
                                              ChangesReply& reply) const {
  HybridTime after_time = end_time;
  for (const auto& [id, time] : ended_) after_time = std::min(after_time, time);
  if (after_time == end_time) co_return Status();
  ChangesReply overdue;
  const auto has_ended = [this](std::string_view id) { return ended_.contains(id); };
  CO_RETURN_IF_ERROR(co_await decode_commits(source, after_time, end_time, has_ended, overdue));
  for (messages::Change& change : *overdue.mutable_changes()) {
    if (HybridTime{change.time()} > ended_.at(change.transaction_id()))
      *reply.add_overdue_changes() = std::move(change);
  }
  co_return Status();
}

Task<Status> LateCommits::add_changes(const ChangeSource& source, HybridTime after_time,
                                      ChangesReply& reply) const {
  const HybridTime end_time{reply.complete_time()};
  reply.set_reports_stalled_transactions(source.request.skips_stalled_transactions());
  for (const auto& [id, time] : stalled_) {
    if (time >= end_time) continue;
    messages::StalledTransaction& stalled = *reply.add_stalled_transactions();
    stalled.set_id(id);
    stalled.set_after_time(to_underlying(time));
  }
  if (end_time <= after_time) co_return Status();
  CO_ASSIGN_OR_RETURN(const storage::Value last_marker,
                      co_await context_.store.get(commit_marker_key));
  if (!last_marker) co_return Status();
  CO_RETURN_IF_ERROR(co_await add_overdue_changes(source, after_time, reply));
  const int timely_count = reply.changes_size();
  // A stalled transaction may have committed during this request. The next one returns its changes.
  const auto is_not_stalled = [this](std::string_view id) { return !stalled_.contains(id); };
  CO_RETURN_IF_ERROR(co_await decode_commits(source, after_time, end_time, is_not_stalled, reply));
  if (reply.changes_size() == timely_count) co_return Status();
  WAYBILL_PROBE(context_.runtime, "late_commit_streamed");
  auto& changes = *reply.mutable_changes();
  std::inplace_merge(changes.pointer_begin(), changes.pointer_begin() + timely_count,
                     changes.pointer_end(),
                     [](const messages::Change* left, const messages::Change* right) {
                       return left->time() < right->time();
                     });
  co_return Status();
}

}  // namespace waybill::shard
