#include "replication/replica_state.h"

#include <algorithm>

namespace waybill::replication {

ReplicaState::ReplicaState(Runtime& node_runtime, Options replica_options,
                           const rpc::Identity& identity, storage::Store& node_store)
    : runtime(node_runtime),
      options(std::move(replica_options)),
      name(identity.member_name),
      process_id(runtime.generate_random()),
      store(node_store),
      client(runtime, identity),
      ballot(runtime, options),
      election_timeout(runtime, options),
      members(options.initial_set),
      committed_members(members),
      role_changed(runtime),
      commit_advanced(runtime),
      log_synced(runtime),
      log_grown(runtime),
      pull_session_ended(runtime) {
  client.bind_set_id([this] { return committed_members.id(); });
}

Task<Result<std::shared_ptr<Log>>> ReplicaState::open_log(const std::string& log_name,
                                                          LogPosition anchor) {
  return Log::open(runtime, options, options.directory + "/" + log_name, anchor,
                   [this](bool has_new_segment) {
                     if (has_new_segment) log_grown.notify_all();
                     ballot.set_durable_entry(log->get_durable_id());
                     log_synced.notify_all();
                     handle_log_sync();
                   });
}

void ReplicaState::advance_commit_index(LogIndex index) {
  if (index <= commit_index) return;
  commit_index = index;
  ballot.set_commit_index(index);
  commit_advanced.notify_all();
}

void ReplicaState::observe_primary_commit(LogIndex index) {
  contact.commit_index = std::max(contact.commit_index, index);
  if (!staging_log) advance_commit_index(std::min(contact.commit_index, contact.matched_index));
}

void ReplicaState::restart_pulls() {
  ++pull_session_id;
  pull_session_ended.notify_all();
}

void ReplicaState::record_contact(Duration idle_delay) {
  const MonotonicTime now = runtime.get_monotonic_time();
  const MonotonicTime deadline = now + idle_delay + election_timeout.get_duration();
  if (deadline < contact_deadline) role_changed.notify_all();
  contact_deadline = deadline;
  contact_time = now;
  is_primary_idle = idle_delay > Duration::zero();
}

void ReplicaState::suspect_primary() {
  if (role != Role::follower || primary_name.empty() || !is_primary_idle) return;
  const Duration timeout = election_timeout.get_duration();
  const MonotonicTime deadline =
      std::max(contact_time + timeout, runtime.get_deadline_after(timeout / 2));
  if (contact_deadline <= deadline) return;
  contact_deadline = deadline;
  role_changed.notify_all();
  // The first pull of a session is answered at once.
  restart_pulls();
}

void ReplicaState::forget_primary() {
  if (primary_name.empty()) return;
  primary_name.clear();
  role_changed.notify_all();
}

Result<ReplicaSet> ReplicaState::parse_members(const std::string& payload) const {
  ReplicaSet replica_set;
  if (!replica_set.ParseFromString(payload)) {
    return make_error(ErrorCode::corruption, "a membership entry is malformed");
  }
  if (replica_set.name() != options.initial_set.name()) {
    return make_error(ErrorCode::invalid_replica_set_config,
                      "the data belongs to replica set {}, but the settings name {}",
                      replica_set.name(), options.initial_set.name());
  }
  for (Member& member : *replica_set.mutable_members()) {
    const Member* configured = find_member(options.initial_set, member.name());
    if (configured != nullptr) member.set_address(configured->address());
  }
  return replica_set;
}

void ReplicaState::refresh_members() {
  const Entry* entry = log->get_outline().find_last_membership();
  Result<ReplicaSet> parsed = entry == nullptr ? committed_members : parse_members(entry->payload);
  if (parsed.ok()) {
    members = *std::move(parsed);
    observe_disk_epoch(get_disk_epoch(members, name));
  } else {
    runtime.stop_on_fatal_error(parsed.error().message);
  }
}

void ReplicaState::observe_disk_epoch(std::uint64_t disk_epoch) {
  const bool was_recovering = ballot.is_recovering();
  ballot.observe_disk_epoch(disk_epoch);
  if (ballot.is_recovering() != was_recovering) role_changed.notify_all();
}

Status ReplicaState::check_serving() const {
  if (is_rebuilding) return make_refusal(ErrorCode::recovering, "is rebuilding");
  if (damage && role != Role::primary) {
    return make_refusal(ErrorCode::recovering, "has damaged data: " + damage->message);
  }
  if (!is_started || ballot.is_recovering())
    return make_refusal(ErrorCode::recovering, "is recovering");
  return {};
}

FindPrimaryReply ReplicaState::describe_primary() const {
  FindPrimaryReply reply;
  reply.set_primary_name(primary_name);
  reply.set_term(to_underlying(get_term()));
  *reply.mutable_replica_set() = committed_members;
  return reply;
}

Error ReplicaState::make_refusal(ErrorCode code, std::string_view reason) const {
  Error error = make_error(code, "{} {}", name, reason);
  error.detail = describe_primary().SerializeAsString();
  return error;
}

}  // namespace waybill::replication
