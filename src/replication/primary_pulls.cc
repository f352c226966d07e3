// The methods of Primary that answer pulls.

#include <algorithm>

#include "replication/primary.h"

namespace waybill::replication {
namespace {

bool has_large_payload(const EntryPointer& entry) {
  return entry->payload.size() >= Stream::min_shared_output_bytes;
}

// Encodes `entries` as records. Large payloads are not copied.
void add_records(std::span<const EntryPointer> entries, rpc::SharedField& field) {
  for (auto first = entries.begin(); first != entries.end();) {
    const auto large = std::find_if(first, entries.end(), has_large_payload);
    std::size_t byte_count = record_header_bytes;
    for (auto entry = first; entry != large; ++entry) byte_count += get_record_size(**entry);
    std::string records;
    records.reserve(byte_count);
    for (; first != large; ++first) append_record(records, **first, network_salt);
    if (large == entries.end()) return field.add_part(std::move(records));
    append_record_header(records, **large, network_salt);
    field.add_part(std::move(records));
    field.parts.emplace_back(*large, &(*large)->payload);
    ++first;
  }
}

}  // namespace

Task<Result<rpc::SharedReply<PullReply>>> Primary::serve_pull(const PullRequest& request) {
  const FollowerPointer follower = find_follower(request.member_name());
  if (!follower) {
    co_return make_error(ErrorCode::node_not_found, "{} is not a member of replica set {}",
                         request.member_name(), state_.members.name());
  }
  record_pull(*follower, request);
  CO_RETURN_IF_ERROR(join_session(*follower, request));

  const std::uint64_t session_id = request.session_id();
  const auto check_session = [&]() -> Status {
    if (!is_active_) return make_inactive_error();
    if (follower->is_removed || follower->session_id != session_id ||
        follower->process_id != request.process_id()) {
      return make_error(ErrorCode::cancelled, "pull session {} has ended", session_id);
    }
    return {};
  };
  while (follower->is_reading_log ||
         (follower->sent_round >= follower->due_round &&
          (request.is_saturated() || !has_entries_for(*follower)) &&
          state_.runtime.get_monotonic_time() < follower->heartbeat_deadline)) {
    co_await follower->reply_due.wait(follower->is_reading_log ? no_deadline
                                                               : follower->heartbeat_deadline);
    CO_RETURN_IF_ERROR(check_session());
  }

  std::vector<EntryPointer> entries;
  if (!request.is_saturated() && follower->sent_index &&
      *follower->sent_index < group_commit_.get_released_index()) {
    entries = co_await read_next_entries(*follower);
    CO_RETURN_IF_ERROR(check_session());
  }
  co_return build_reply(*follower, entries);
}

void Primary::record_pull(FollowerProgress& follower, const PullRequest& request) {
  const Options& options = state_.options;
  const MonotonicTime now = state_.runtime.get_monotonic_time();
  if (follower.process_id != request.process_id()) {
    follower.process_id = request.process_id();
    follower.session_id = 0;
    follower.durable_index = 0;
  }
  const std::uint64_t disk_epoch = get_disk_epoch(state_.members, follower.peer.name);
  follower.is_recovering = request.is_recovering() || request.disk_epoch() < disk_epoch;
  state_.election_timeout.adopt_backoff(Duration(request.election_backoff_ns()));
  follower.pull_deadline = now + follower.heartbeat_interval + options.get_heartbeat_interval();
  // A member that recovers through a unanimous election needs only this primary to do so.
  if (!follower.is_recovering || (follower.admission.index == first_index_ &&
                                  follower.admission.process_id == request.process_id())) {
    follower.support_deadline =
        now + follower.heartbeat_interval + 2 * state_.election_timeout.get_duration();
  }
  if (follower.is_recovering) {
    if (std::exchange(follower.is_witness, false)) advance_commit();
    return;
  }
  // trust-disk has chosen this epoch.
  if (request.disk_epoch() > disk_epoch)
    append_disk_epoch(follower.peer.name, request.disk_epoch());

  const MonotonicTime send_time = std::min(MonotonicTime(Duration(request.send_time_ns())), now);
  follower.confirmed_time = std::max(follower.confirmed_time, send_time);
  if (request.round() > follower.confirmed_round) {
    follower.confirmed_round = std::min(request.round(), round_);
    if (follower.is_voter && follower.confirmed_round > confirmed_round_) {
      fastest_follower_ = &follower;
    }
    update_confirmed_round();
  }
  const auto is_behind = [&](const FollowerPointer& other) {
    return other->durable_index < request.durable_index();
  };
  if (follower.is_voter && std::ranges::all_of(followers_, is_behind))
    fastest_follower_ = &follower;
  follower.durable_index = std::max(
      follower.durable_index, std::min(request.durable_index(), state_.log->get_last_index()));
  advance_commit();
}

Status Primary::join_session(FollowerProgress& follower, const PullRequest& request) {
  if (request.session_id() == follower.session_id) return {};
  if (request.session_id() < follower.session_id || request.term_ends().empty()) {
    return make_error(ErrorCode::cancelled, "pull session {} is unknown", request.session_id());
  }
  std::vector<EntryId> term_ends;
  for (const TermEnd& end : request.term_ends())
    term_ends.push_back({end.index(), Term{end.term()}});
  follower.session_id = request.session_id();
  follower.sent_index = state_.log->get_outline().find_last_match(term_ends);
  follower.heartbeat_deadline = MonotonicTime::min();
  follower.reply_due.notify_all();
  return {};
}

bool Primary::has_entries_for(const FollowerProgress& follower) const {
  // With a third follower, as during a replacement, a commit may need two of them.
  const bool is_deferred =
      followers_.size() == 2 && fastest_follower_ != nullptr && fastest_follower_ != &follower;
  const LogIndex due_index =
      is_deferred ? group_commit_.get_deferred_index() : group_commit_.get_released_index();
  return follower.sent_index && *follower.sent_index < due_index;
}

// Returns nothing if the entries have been trimmed.
Task<std::vector<EntryPointer>> Primary::read_next_entries(FollowerProgress& follower) {
  const std::shared_ptr<Log> log = state_.log;
  follower.is_reading_log = true;
  Result<std::vector<EntryPointer>> entries = co_await log->read_entries(
      *follower.sent_index + 1, group_commit_.get_released_index(), state_.options.max_pull_bytes);
  follower.is_reading_log = false;
  follower.reply_due.notify_all();
  if (entries.ok()) co_return *std::move(entries);
  if (is_active_ && entries.error().code != ErrorCode::log_trimmed) {
    // The next start discards the damaged part of the log.
    state_.runtime.stop_on_fatal_error("cannot read the log: " + entries.error().to_string());
  }
  co_return std::vector<EntryPointer>();
}

rpc::SharedReply<PullReply> Primary::build_reply(FollowerProgress& follower,
                                                 const std::vector<EntryPointer>& entries) {
  rpc::SharedReply<PullReply> shared;
  PullReply& reply = shared.message;
  const std::optional<Term> previous_term =
      follower.sent_index ? state_.log->get_outline().find_term(*follower.sent_index)
                          : std::nullopt;
  if (previous_term) {
    reply.set_previous_index(*follower.sent_index);
    reply.set_previous_term(to_underlying(*previous_term));
    // A follower must not serve an entry that reads on this member do not see yet.
    reply.set_commit_index(state_.applied_position.index);
    if (!entries.empty()) add_records(entries, shared.add_field(PullReply::kRecordsFieldNumber));
    *follower.sent_index += entries.size();
  } else {
    follower.sent_index.reset();
    reply.set_is_log_trimmed(true);
  }

  const MonotonicTime now = state_.runtime.get_monotonic_time();
  follower.heartbeat_interval = choose_heartbeat_interval(now);
  follower.heartbeat_deadline = now + follower.heartbeat_interval;
  follower.sent_round = round_;
  const Entry* last_change = state_.log->get_outline().find_last_membership();
  reply.set_is_commit_current(
      follower.is_voter && !follower.is_recovering &&
      (last_change == nullptr || last_change->position.index <= state_.applied_position.index));
  reply.set_hybrid_time(to_underlying(state_.runtime.get_hybrid_clock().get_time()));
  reply.set_round(round_);
  reply.set_send_time_ns(now.time_since_epoch().count());
  reply.set_heartbeat_interval_ns(follower.heartbeat_interval.count());
  reply.set_election_backoff_ns(state_.election_timeout.get_remaining_backoff().count());
  return shared;
}

}  // namespace waybill::replication
