#include "replication/local_member.h"

#include <algorithm>

#include "replication/control/leadership_transfer.h"
#include "replication/control/registry_watcher.h"
#include "replication/log_trimmer.h"
#include "replication/membership.h"

namespace waybill::replication {

LocalMember::LocalMember(Runtime& runtime, Options options, rpc::Server& server,
                         storage::Store& store, StateMachine& state_machine)
    : context_{runtime, std::move(options), server.get_identity().member_name, store, server},
      state_machine_(state_machine),
      logs_(runtime, context_.options, store.get_ballast(), [this] { consensus_.run_step(); }),
      consensus_(context_, server.get_identity(), logs_, *this),
      applier_(context_, consensus_, logs_, state_machine),
      lag_tracker_(context_, consensus_, applier_),
      checkpoint_server_(context_, logs_),
      rebuild_(context_, consensus_, logs_, applier_),
      repair_(context_, consensus_, logs_, applier_, rebuild_),
      won_elections_(runtime.get_metrics().get_counter("waybill_elections_total",
                                                       "Elections that this process won")),
      unsynced_gauge_(runtime, "unsynced_entry", [this] { return measure_unsynced_age(); }),
      uncommitted_gauge_(runtime, "uncommitted_entry",
                         [this] { return measure_uncommitted_age(); }),
      unapplied_gauge_(runtime, "unapplied_entry",
                       [this] { return applier_.measure_backlog_age(); }),
      unsent_gauge_(runtime, "unsent_reply", [&server] { return server.measure_reply_delay(); }),
      tasks_(runtime, WorkClass::point) {}

LocalMember::~LocalMember() {
  // A suspended caller may keep it alive, but its tasks must end with this object.
  if (leadership_) leadership_->cancel_tasks();
}

Task<Status> LocalMember::start() {
  CO_RETURN_IF_ERROR(validate_replica_set(context_.options.initial_set));
  CO_RETURN_IF_ERROR(co_await repair_.load_store());
  CO_RETURN_IF_ERROR(co_await logs_.open_active_log(context_.applied_position));
  context_.awaits_registry =
      read_registry_ != nullptr || context_.options.announcement_wait > Duration::zero();
  CO_RETURN_IF_ERROR(co_await consensus_.start());
  context_.is_started = true;
  marker_deposits_.start();
  if (context_.awaits_registry) {
    tasks_.spawn(read_registry_ ? watch_registry(context_, consensus_, read_registry_)
                                : wait_for_announcements(context_, consensus_));
  }
  applier_.start();
  repair_.start();
  discarded_entries_.start();
  tasks_.spawn(run_log_trimmer(context_, logs_, checkpoint_server_));
  tasks_.spawn(run_leaderships());
  tasks_.spawn(log_waits());
  tasks_.spawn(removal_check_.watch_removal());
  co_return Status();
}

void LocalMember::complete_local_state(LocalState& local) const {
  local.is_installing = rebuild_.is_installing();
  local.is_halted = applier_.find_failure() != nullptr || lacks_space_to_recover();
  local.stall = measure_stall();
  local.log_limit_bytes = context_.store.get_ballast()->find_log_limit();
  local.space_shortage = to_underlying(context_.store.get_space_shortage());
  if (!leadership_) return;
  local.request_time =
      std::max(leadership_->get_request_time(), context_.server.get_fragment_time());
  const Primary* primary = consensus_.get_core().find_primary_role();
  const auto has_complaint = [](const auto& follower) { return follower.client_cut > Duration(); };
  if (primary != nullptr && std::ranges::any_of(primary->followers, has_complaint)) {
    local.caller_count = context_.server.count_callers(context_.runtime.get_monotonic_time() -
                                                       context_.options.election_timeout);
  }
}

// A recovering primary serves only once its own log holds the first entry of its term.
bool LocalMember::lacks_space_to_recover() const {
  return consensus_.get_core().is_recovering() &&
         logs_.get_active_log()->find_space_error() != nullptr;
}

// Every member syncs the same entries, so their ages are comparable. Applying and reading count
// only while they make no progress: a backlog is no reason to change the primary.
Duration LocalMember::measure_stall() const {
  if (context_.damage || context_.is_rebuilding) return Duration::max();
  // A primary's entry waits for its batch first.
  const Duration sync_stall = measure_unsynced_age() - context_.options.group_commit_interval;
  const Duration stall =
      std::max({sync_stall, applier_.measure_stall(), context_.store.get_read_stall(),
                context_.store.measure_write_back_hang()});
  return loop_delay_filter_.subtract_loop_delay(stall);
}

Duration LocalMember::measure_unsynced_age() const {
  const Log* log = logs_.get_active_log().get();
  return log == nullptr ? Duration::zero() : log->get_age_after(log->get_durable_index());
}

Duration LocalMember::measure_uncommitted_age() const {
  if (!consensus_.is_primary()) return {};
  return logs_.get_active_log()->get_age_after(consensus_.get_core().get_commit_index());
}

void LocalMember::handle_role_change() {
  if (leadership_ && leadership_->is_active()) leadership_->deactivate();
  receiver_.reset();
  const Follower* follower = consensus_.get_core().find_follower_role();
  if (follower != nullptr && !follower->primary_name.empty()) {
    receiver_.emplace(context_, consensus_, logs_, rebuild_, discarded_entries_,
                      rpc::Peer{follower->primary_name, follower->primary_address});
  } else if (consensus_.is_primary()) {
    CHECK(rebuild_.cancel(), "{} won an election during an install", context_.name);
    if (leadership_) leadership_->cancel_tasks();
    won_elections_.increment();
    leadership_ = std::make_shared<Leadership>(context_, consensus_, logs_, applier_);
  }
}

void LocalMember::handle_heartbeat(const Heartbeat& heartbeat) {
  if (receiver_) receiver_->handle_heartbeat(heartbeat);
}

void LocalMember::append_membership(const ReplicaSet& members) {
  leadership_->append_entry(EntryKind::membership,
                            encode_first_membership(context_.runtime, members), true);
}

void LocalMember::handle_healthier_follower(const std::string& member_name) {
  if (!leadership_->is_settled() || std::exchange(is_handing_over_, true)) return;
  tasks_.spawn(run_hand_over(leadership_, member_name), WorkClass::control);
}

Task<> LocalMember::run_hand_over(std::shared_ptr<Leadership> leadership,
                                  std::string successor_name) {
  const Status status = co_await hand_over(leadership, successor_name);
  if (!status.ok()) {
    if (leadership->is_active()) {
      consensus_.run_step([&](Core& core) { core.record_failed_transfer(successor_name); });
    }
    WAYBILL_LOG(context_.runtime, warning, "transfer_failed", "{}", status.error().message);
    co_await sleep_for(context_.runtime, context_.options.election_timeout);
  }
  is_handing_over_ = false;
}

Task<> LocalMember::run_leaderships() {
  Condition& role_changed = consensus_.get_role_condition();
  while (true) {
    while (!consensus_.is_primary()) co_await role_changed.wait();
    const std::shared_ptr<Leadership> leadership = leadership_;
    while (leadership->is_active() &&
           context_.applied_position.index < leadership->get_last_index()) {
      const Status committed = co_await leadership->wait_for_commit(
          leadership->get_last_index(),
          context_.runtime.get_deadline_after(2 * context_.options.election_timeout));
      // The followers have received its log meanwhile, so one of them can win.
      if (!committed.ok() && leadership->is_active() && lacks_space_to_recover()) {
        consensus_.run_step([](Core& core) { core.step_down(); });
      }
    }
    const bool is_serving = leadership->is_settled();
    if (is_serving) {
      leadership->start_serving();
      state_machine_.handle_step_up(leadership->get_term());
    }
    while (leadership->is_active()) co_await role_changed.wait();
    if (is_serving) state_machine_.handle_step_down();
    leadership->cancel_tasks();
    WAYBILL_LOG(context_.runtime, info, "stepped_down", "term={}", leadership->get_term());
  }
}

// Logs why there is no primary, once that has outlasted an ordinary failover, and each new reason.
Task<> LocalMember::log_waits() {
  std::string logged_wait;
  while (true) {
    while (!consensus_.get_primary_name().empty()) {
      logged_wait.clear();
      co_await consensus_.get_role_condition().wait();
    }
    co_await sleep_for(context_.runtime, 4 * context_.options.election_timeout);
    if (!consensus_.get_primary_name().empty()) continue;
    if (std::exchange(logged_wait, describe_wait()) != logged_wait) {
      WAYBILL_LOG(context_.runtime, warning, "no_primary", "waiting for {}", logged_wait);
    }
  }
}

Result<std::shared_ptr<Leadership>> LocalMember::find_active_leadership() const {
  if (consensus_.is_primary()) return leadership_;
  return consensus_.make_refusal(ErrorCode::not_primary, "is not the primary");
}

Task<Status> LocalMember::catch_up(HybridTime time, MonotonicTime deadline) {
  CO_RETURN_IF_ERROR(consensus_.check_serving());
  if (consensus_.is_primary()) {
    const std::shared_ptr<Leadership> leadership = leadership_;
    Result<LogIndex> index = co_await leadership->commit_through_time(time, deadline);
    if (index.ok()) co_return Status();
    index.error().outcome_unknown = false;
    co_return std::move(index).error();
  }
  const Status status = co_await lag_tracker_.catch_up(time, deadline);
  if (status.ok()) co_return consensus_.check_serving();
  co_return consensus_.make_refusal(ErrorCode::follower_lagging,
                                    "cannot catch up with the primary: " + status.error().message);
}

}  // namespace waybill::replication
