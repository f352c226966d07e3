#include "replication/control/leadership_transfer.h"

#include <algorithm>

namespace waybill::replication {
namespace {

// A named successor must sync this many entries in turn.
constexpr int successor_sync_count = 3;

// Returns an empty string if no voter is available. Prefers `preferred_name`, then a follower
// without a recent stall, then the primary's successor, among those that hold `index`; and
// otherwise the longest log.
std::string choose_successor(const Leadership& leadership, LogIndex index,
                             const std::string& preferred_name) {
  const Core& core = leadership.get_consensus().get_core();
  const Duration timeout = leadership.get_context().options.election_timeout;
  const auto get_rank = [&](const FollowerProgress& follower) {
    return std::tuple(std::min(follower.durable_index, index), follower.name == preferred_name,
                      follower.peak_stall < timeout,
                      follower.name == core.find_primary_role()->successor_name,
                      follower.durable_index);
  };
  const FollowerProgress* successor = nullptr;
  for (const FollowerProgress& follower : core.find_primary_role()->followers) {
    if (!follower.is_voter || !core.is_available(follower) || follower.durable_index == 0) continue;
    if (successor == nullptr || get_rank(follower) > get_rank(*successor)) successor = &follower;
  }
  return successor == nullptr ? std::string() : successor->name;
}

// Returns false at `deadline`, or if the role ends or the member is removed first.
Task<bool> wait_for_follower_sync(Leadership& leadership, const std::string& follower_name,
                                  LogIndex index, MonotonicTime deadline) {
  Consensus& consensus = leadership.get_consensus();
  leadership.suspend_deferral();
  while (leadership.is_active()) {
    const FollowerProgress* follower = consensus.get_core().find_progress(follower_name);
    if (follower == nullptr) break;
    if (follower->durable_index >= index) co_return true;
    if (!co_await consensus.get_progress_condition().wait(deadline)) break;
  }
  co_return false;
}

Task<Status> test_successor(Leadership& leadership, const std::string& successor_name,
                            Duration sync_timeout) {
  Runtime& runtime = leadership.get_context().runtime;
  const FollowerProgress* successor =
      leadership.get_consensus().get_core().find_progress(successor_name);
  bool is_prompt = successor != nullptr && successor->is_voter;
  for (int count = 0; count < successor_sync_count && is_prompt && leadership.is_settled();
       ++count) {
    const LogIndex index = leadership.append_entry(EntryKind::no_op, {}, true).index;
    is_prompt = co_await wait_for_follower_sync(leadership, successor_name, index,
                                                runtime.get_deadline_after(sync_timeout));
  }
  if (!leadership.is_settled()) co_return leadership.make_inactive_error();
  if (is_prompt) co_return Status();
  co_return make_error(ErrorCode::operation_failed,
                       "{} is not a voting follower that syncs within {} ms", successor_name,
                       to_milliseconds(sync_timeout));
}

Task<Status> transfer_to_tested_follower(std::shared_ptr<Leadership> leadership,
                                         const std::string& successor_name) {
  CO_RETURN_IF_ERROR(co_await transfer_leadership(leadership, no_deadline, successor_name));
  if (leadership->get_consensus().get_primary_name() == successor_name) co_return Status();
  co_return make_error(ErrorCode::operation_failed, "{} did not take over", successor_name);
}

// Asks the successor to campaign, and ends the role.
Task<> send_take_over(Leadership& leadership, const std::string& successor_name,
                      MonotonicTime deadline) {
  Runtime& runtime = leadership.get_context().runtime;
  Consensus& consensus = leadership.get_consensus();
  const rpc::Peer peer{successor_name, consensus.get_core().find_progress(successor_name)->address};
  TakeOverRequest request;
  request.set_term(to_underlying(leadership.get_term()));
  Empty reply;
  rpc::Client::PendingCall call(runtime, reply);
  consensus.get_control_client().start_call(call, take_over_method, peer, request, deadline);
  // The request leaves before the role's end fails a possibly large number of waiting requests.
  co_await yield(runtime);
  if (leadership.is_active()) consensus.run_step([](Core& core) { core.step_down(); });
  if (!call.is_finished) co_await call.finished.wait(deadline);
  const Status sent = call.take_status();
  if (!sent.ok()) WAYBILL_LOG(runtime, warning, "take_over_failed", "{}", sent.error().message);
}

std::string describe_stall(const MemberContext& context, const Core& core) {
  if (context.damage) return context.damage->message;
  if (core.is_cut_off()) return "a router does not reach it";
  return fmt::format("its disk has made no progress for {} ms", to_milliseconds(core.get_stall()));
}

}  // namespace

Task<Status> transfer_leadership(std::shared_ptr<Leadership> leadership, MonotonicTime deadline,
                                 std::string preferred_name) {
  const MemberContext& context = leadership->get_context();
  Runtime& runtime = context.runtime;
  Consensus& consensus = leadership->get_consensus();
  const Duration timeout = context.options.election_timeout;
  consensus.run_step();
  std::string successor_name = choose_successor(*leadership, 0, preferred_name);
  if (successor_name.empty()) {
    co_return make_error(ErrorCode::operation_failed, "no follower of {} can take over from {}",
                         consensus.get_core().get_members().name(), context.name);
  }
  leadership->begin_transfer();
  leadership->release_entries();
  const LogIndex last_index = leadership->get_last_index();
  // A stalled member may never apply the pending writes. Their clients then ask the successor.
  const bool is_stalled = consensus.get_core().get_stall() >= timeout;
  const MonotonicTime sync_deadline = std::min(deadline, runtime.get_deadline_after(timeout));
  co_await wait_for_follower_sync(*leadership, successor_name, last_index,
                                  preferred_name.empty()
                                      ? std::min(deadline, runtime.get_deadline_after(timeout / 4))
                                      : sync_deadline);
  const Status drained = co_await leadership->wait_for_commit(
      last_index, is_stalled ? runtime.get_monotonic_time() : sync_deadline);
  // The writes that have just committed reply before the role ends.
  co_await wait_for_end_of_turn(runtime);
  if (!leadership->is_active()) co_return Status();
  if (std::string current = choose_successor(*leadership, last_index, preferred_name);
      !current.empty()) {
    successor_name = std::move(current);
  }

  WAYBILL_LOG(runtime, info, "leadership_transfer", "term={} successor={} is_drained={}",
              leadership->get_term(), successor_name, drained.ok());
  deadline = std::min(deadline, runtime.get_deadline_after(3 * timeout));
  co_await send_take_over(*leadership, successor_name, deadline);
  // A caller that is shutting down stays long enough to vote.
  bool is_notified = true;
  while (is_notified && consensus.get_primary_name().empty()) {
    is_notified = co_await consensus.get_role_condition().wait(deadline);
  }
  co_return Status();
}

Task<Status> transfer_to_follower(std::shared_ptr<Leadership> leadership,
                                  std::string successor_name) {
  const Duration sync_timeout = leadership->get_context().options.election_timeout / 2;
  CO_RETURN_IF_ERROR(co_await test_successor(*leadership, successor_name, sync_timeout));
  co_return co_await transfer_to_tested_follower(leadership, successor_name);
}

Task<Status> hand_over(std::shared_ptr<Leadership> leadership, std::string successor_name) {
  const MemberContext& context = leadership->get_context();
  const Core& core = leadership->get_consensus().get_core();
  const Duration timeout = context.options.election_timeout;
  const Duration sync_timeout = std::min(core.get_stall() / 2, 2 * timeout);
  CO_RETURN_IF_ERROR(co_await test_successor(*leadership, successor_name, sync_timeout));
  const FollowerProgress* successor = core.find_progress(successor_name);
  const Duration stall = core.get_stall();
  if (stall < timeout || !is_healthier(successor->peak_stall, stall)) co_return Status();
  WAYBILL_PROBE(context.runtime, "stalled_primary_handed_over");
  WAYBILL_LOG(context.runtime, warning, "primary_stalled", "{}; handing over to {}",
              describe_stall(context, core), successor_name);
  co_return co_await transfer_to_tested_follower(leadership, successor_name);
}

}  // namespace waybill::replication
