#include "replication/leadership.h"

#include <algorithm>

namespace waybill::replication {
namespace {

// In election timeouts: for a hand-over to a follower with disk space, or for trimming the log.
constexpr int space_timeout_factor = 4;

}  // namespace

Leadership::Leadership(MemberContext& context, Consensus& consensus, LogSet& logs, Applier& applier)
    : context_(context),
      consensus_(consensus),
      logs_(logs),
      applier_(applier),
      log_(logs.get_active_log()),
      term_(consensus.get_core().get_term()),
      group_commit_(context, consensus.get_core(), *log_, [this] { handle_release(); }),
      confirmer_(context, consensus, group_commit_),
      maintenance_pacer_(context, *log_),
      space_admission_(context, consensus.get_core(), *log_),
      tasks_(context.runtime, WorkClass::control) {
  CHECK(consensus.is_primary() && !logs.is_staging(), "term={} is_staging={}", term_,
        logs.is_staging());
  context.runtime.get_hybrid_clock().observe_time(get_reservation_end(log_->get_last_position()));
  consensus.observe_reserved_time();
  context.server.get_admission().record_outage(context.runtime.get_monotonic_time());
  tasks_.spawn(group_commit_.run_loop());
  tasks_.spawn(confirmer_.run_loop());
  tasks_.spawn(append_idle_entries());
}

void Leadership::handle_release() {
  log_->request_sync();
  for (const auto& [name, sender] : senders_) sender->wake_pull();
}

void Leadership::observe_progress() {
  group_commit_.observe_progress();
  confirmer_.observe_progress();
  space_admission_.observe_progress();
  maintenance_pacer_.observe_commit_index(consensus_.get_core().get_commit_index());
  for (const auto& [name, sender] : senders_) sender->observe_commit();
}

void Leadership::begin_transfer() {
  is_transferring_ = true;
  consensus_.set_serving_primary(false);
}

void Leadership::deactivate() {
  is_active_ = false;
  group_commit_.stop();
  confirmer_.stop();
  maintenance_pacer_.stop();
  for (const auto& [name, sender] : senders_) sender->close(make_inactive_error());
  senders_.clear();
  applier_.wake_waiters();
  // Entries that were waiting for their batch must reach the disk before a successor counts them.
  log_->request_sync();
}

Error Leadership::make_inactive_error() const {
  return consensus_.make_refusal(ErrorCode::not_primary,
                                 fmt::format("is no longer the primary of term {}", term_));
}

LogPosition Leadership::append_entry(EntryKind kind, std::string payload, bool is_urgent) {
  CHECK(is_active_, "the role of term {} has ended", term_);
  const HybridTime time = next_entry_time_ ? *std::exchange(next_entry_time_, std::nullopt)
                                           : context_.runtime.generate_hybrid_time();
  const LogPosition position{get_last_index() + 1, term_, time};
  log_->append_entry(make_entry(position, kind, std::move(payload)));
  group_commit_.schedule_release(is_urgent);
  if (kind == EntryKind::command) record_request();
  if (kind != EntryKind::membership) return position;
  consensus_.refresh_members();
  std::erase_if(senders_, [this](const auto& item) {
    const auto& [name, sender] = item;
    if (consensus_.get_core().find_progress(name) != nullptr) return false;
    sender->close(make_error(ErrorCode::node_not_found, "{} has been removed", name));
    return true;
  });
  return position;
}

std::shared_ptr<EntrySender> Leadership::get_sender(const std::string& follower_name) {
  std::shared_ptr<EntrySender>& sender = senders_[follower_name];
  if (!sender) {
    sender = std::make_shared<EntrySender>(context_, consensus_, log_, group_commit_, record_runs_,
                                           follower_name);
  }
  return sender;
}

// Returns null until the progress rule has had time to find a follower whose disk has room.
const Error* Leadership::find_space_error() const {
  const Duration hand_over_duration = space_timeout_factor * context_.options.election_timeout;
  if (const Error* error = log_->find_space_error()) {
    if (log_->get_age_after(log_->get_durable_index()) > hand_over_duration) return error;
  }
  const Error* error = context_.store.find_space_error();
  return error != nullptr && context_.store.get_write_back_stall() > hand_over_duration ? error
                                                                                        : nullptr;
}

Status Leadership::check_disk_space() const {
  if (const Error* error = find_space_error()) {
    return make_error(error->code, "{} has no disk space left: {}", context_.name, error->message);
  }
  if (space_admission_.get_exhausted_duration() <=
      space_timeout_factor * context_.options.election_timeout) {
    return {};
  }
  return make_error(ErrorCode::out_of_disk_space,
                    "replica set {} has no disk space left for a log entry on a majority of its "
                    "members",
                    consensus_.get_core().get_members().name());
}

bool Leadership::has_capacity() const {
  if (find_space_error() != nullptr || !space_admission_.can_append()) return false;
  const LogIndex settled_index =
      std::min(context_.applied_position.index, log_->get_durable_index());
  return log_->get_cache().get_bytes_after(settled_index) < context_.options.max_pending_bytes;
}

Task<Status> Leadership::wait_for_capacity(MonotonicTime deadline) {
  while (is_active_ && !has_capacity()) {
    CO_RETURN_IF_ERROR(check_disk_space());
    const LogIndex applied_index = context_.applied_position.index;
    bool is_notified = false;
    if (applied_index < log_->get_durable_index() && space_admission_.can_append()) {
      is_notified = co_await applier_.wait_for_index(applied_index + 1, deadline);
    } else {
      is_notified = co_await consensus_.get_progress_condition().wait(deadline);
    }
    if (!is_notified) {
      co_return make_error(ErrorCode::overloaded,
                           "{} has more than {} bytes of pending writes, or more than the members' "
                           "disks have space for",
                           context_.name, context_.options.max_pending_bytes);
    }
  }
  if (!is_serving()) co_return make_inactive_error();
  co_return Status();
}

PrimaryWait Leadership::wait_for_commit(LogIndex index, MonotonicTime deadline) {
  return {shared_from_this(), PrimaryWait::Event::commit, index, deadline};
}

Status Leadership::check_commit(LogIndex index) const {
  // After the role has ended, another term's entry may have been applied at that index.
  if (context_.applied_position.index >= index &&
      (is_active_ || logs_.get_active_log()->get_term_index().contains({index, term_}))) {
    return {};
  }
  Error error =
      is_active_ ? make_error(ErrorCode::timeout, "{} did not commit index {} before the deadline",
                              context_.name, index)
                 : make_inactive_error();
  error.outcome_unknown = true;
  return error;
}

Task<Status> Leadership::wait_for_membership(MonotonicTime deadline) {
  while (true) {
    const Entry* entry = log_->get_term_index().find_last_membership();
    if (entry == nullptr || entry->position.index <= context_.applied_position.index) break;
    CO_RETURN_IF_ERROR(co_await wait_for_commit(entry->position.index, deadline));
  }
  co_return Status();
}

PrimaryWait Leadership::confirm_leadership(MonotonicTime deadline, bool is_urgent) {
  record_request();
  const std::uint64_t round = confirmer_.request_round(is_urgent);
  return {shared_from_this(), PrimaryWait::Event::confirmation, round, deadline};
}

Status Leadership::check_round(std::uint64_t round) const {
  if (!is_active_) return make_inactive_error();
  if (confirmer_.is_confirmed(round)) return {};
  return make_error(ErrorCode::timeout, "no quorum confirmed {} as primary in time", context_.name);
}

Task<Result<LogIndex>> Leadership::commit_through_time(HybridTime time, MonotonicTime deadline) {
  if (!is_serving()) co_return make_inactive_error();
  context_.runtime.get_hybrid_clock().observe_time(time);
  if (log_->get_last_position().time < time && !space_admission_.is_exhausted()) {
    WAYBILL_PROBE(context_.runtime, "idle_log_advanced");
    append_entry(EntryKind::no_op, {}, false);
  } else if (get_reservation_end(log_->get_last_position()) < time) {
    CO_RETURN_IF_ERROR(co_await time_reservation_.reserve_time(time, deadline));
    if (!is_serving()) co_return make_inactive_error();
  }
  if (context_.applied_position.time < time) {
    CO_RETURN_IF_ERROR(co_await wait_for_commit(get_last_index(), deadline));
  }
  const LogIndex applied_index = context_.applied_position.index;
  CO_RETURN_IF_ERROR(co_await confirm_leadership(deadline));
  co_return applied_index;
}

Task<Status> Leadership::close_time(HybridTime time, MonotonicTime deadline) {
  if (!is_serving()) co_return make_inactive_error();
  if (context_.applied_position.time >= time) co_return Status();
  context_.runtime.get_hybrid_clock().observe_time(time);
  while (log_->get_last_position().time < time) {
    // However many readers poll, an idle log gets one entry per interval.
    const MonotonicTime append_time = closing_entry_time_ + context_.options.get_closing_interval();
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    if (now >= append_time && can_append_no_op()) {
      WAYBILL_PROBE(context_.runtime, "closed_time_logged");
      closing_entry_time_ = now;
      append_entry(EntryKind::no_op, {}, false);
    } else if (now >= deadline) {
      co_return make_error(ErrorCode::timeout, "{} could not log a closed time before the deadline",
                           context_.name);
    } else {
      co_await consensus_.get_progress_condition().wait(
          now < append_time ? std::min(append_time, deadline) : deadline);
      if (!is_serving()) co_return make_inactive_error();
    }
  }
  co_return co_await wait_for_commit(get_last_index(), deadline);
}

// Every successor holds the committed entries, and starts after their reservations.
Task<Status> Leadership::reserve_time(HybridTime time, MonotonicTime deadline) {
  if (time <= get_reservation_end(context_.applied_position)) co_return Status();
  if (!is_serving()) co_return make_inactive_error();
  context_.runtime.get_hybrid_clock().observe_time(time);
  // Reads must go on without disk space.
  if (!can_append_no_op()) co_return co_await time_reservation_.reserve_time(time, deadline);
  if (time > get_reservation_end(log_->get_last_position())) {
    WAYBILL_PROBE(context_.runtime, "read_time_logged");
    append_entry(EntryKind::no_op, {}, false);
  }
  Status committed = co_await wait_for_commit(get_last_index(), deadline);
  // The caller only reads.
  if (!committed.ok()) committed.error().outcome_unknown = false;
  co_return committed;
}

// A recovery makes readers refuse the start times since the last entry, so this bounds them.
Task<> Leadership::append_idle_entries() {
  while (true) {
    const LogIndex last_index = get_last_index();
    co_await sleep_for(context_.runtime, context_.options.idle_entry_interval);
    if (is_serving() && get_last_index() == last_index && can_append_no_op())
      append_entry(EntryKind::no_op, {}, false);
  }
}

}  // namespace waybill::replication
