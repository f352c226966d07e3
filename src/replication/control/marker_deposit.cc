#include "replication/control/marker_deposit.h"

#include <algorithm>

#include "replication/membership.h"

namespace waybill::replication {
namespace {

constexpr rpc::Method<StopAnnouncement, StopAnnouncementReply> announce_stop_method{
    580, WorkClass::control};
constexpr rpc::Method<MarkerDeposit, Empty> deposit_marker_method{581, WorkClass::control};
constexpr rpc::Method<MarkerDeposit, MarkerDeposit> withdraw_marker_method{582, WorkClass::control};

// A member that stops within this time after another keeps its marker. The whole set is probably
// being stopped, and any two members must be able to resume.
constexpr Duration set_shutdown_duration = 1min;

bool supports_deposits(const Consensus& consensus) {
  return get_cluster_version(consensus.get_core().get_members()) >= ClusterVersion::release_0_3;
}

}  // namespace

MarkerDeposits::MarkerDeposits(MemberContext& context, Consensus& consensus)
    : context_(context),
      consensus_(consensus),
      first_withdrawal_ended_(context.runtime),
      withdrawals_(context.runtime, WorkClass::control) {
  context.server.register_handler(announce_stop_method,
                                  [this](auto&& request) { return serve_announcement(request); });
  context.server.register_handler(deposit_marker_method,
                                  [this](auto&& request) { return serve_deposit(request); });
  context.server.register_handler(withdraw_marker_method,
                                  [this](auto&& request) { return serve_withdrawal(request); });
}

std::vector<rpc::Peer> MarkerDeposits::list_other_voters() const {
  std::vector<rpc::Peer> voters;
  for (const Member& member : consensus_.get_core().get_members().members()) {
    if (!member.is_learner() && member.name() != context_.name)
      voters.push_back({member.name(), member.address()});
  }
  return voters;
}

// Returns the only other voter that runs.
Task<std::optional<rpc::Peer>> MarkerDeposits::choose_holder() {
  Runtime& runtime = context_.runtime;
  const std::vector<rpc::Peer> voters = list_other_voters();
  StopAnnouncement announcement;
  announcement.set_member_name(context_.name);
  const MonotonicTime deadline = runtime.get_deadline_after(context_.options.election_timeout);
  std::vector<Task<Result<StopAnnouncementReply>>> calls;
  calls.reserve(voters.size());
  for (const rpc::Peer& voter : voters) {
    calls.push_back(
        consensus_.get_control_client().call(announce_stop_method, voter, announcement, deadline));
  }
  const auto replies = co_await when_all(runtime, std::move(calls));
  if (replies.size() != 2 || replies[0].ok() == replies[1].ok()) co_return std::nullopt;
  const std::size_t holder_index = replies[0].ok() ? 0 : 1;
  const auto stop_time = stop_times_.find(voters[1 - holder_index].name);
  const bool is_set_stopping =
      stop_time != stop_times_.end() && stop_time->second + set_shutdown_duration > deadline;
  if (is_set_stopping || !replies[holder_index]->accepts_deposit()) co_return std::nullopt;
  co_return voters[holder_index];
}

Task<> MarkerDeposits::deposit_marker() {
  if (!context_.is_started || !supports_deposits(consensus_)) co_return;
  const std::optional<rpc::Peer> holder = co_await choose_holder();
  if (!holder) co_return;
  // A vote that waits for its sync must be in the marker.
  co_await consensus_.wait_for_hard_state_sync();
  const Core& core = consensus_.get_core();
  if (core.is_recovering() || core.get_disk_state().is_trusted_by_operator ||
      !core.is_hard_state_durable() || !is_voter(core.get_members(), context_.name)) {
    co_return;
  }
  consensus_.run_step([](Core& stopped) { stopped.stop(); });
  RestartMarker& marker = consensus_.get_marker();
  Result<std::string> records = marker.remove_own_records();
  if (!records.ok()) co_return;
  MarkerDeposit deposit;
  deposit.set_member_name(context_.name);
  deposit.set_records(*std::move(records));
  const Result<Empty> reply = co_await consensus_.get_control_client().call(
      deposit_marker_method, *holder, deposit, consensus_.get_reply_deadline());
  if (!reply.ok() && !reply.error().outcome_unknown) {
    co_return marker.write_own_records(deposit.records());
  }
  WAYBILL_PROBE(context_.runtime, "marker_deposited");
  WAYBILL_LOG(context_.runtime, info, "marker_deposited", "holder={} is_confirmed={}", holder->name,
              reply.ok());
}

void MarkerDeposits::start() {
  const DiskState& disk = consensus_.get_core().get_disk_state();
  const bool has_own_marker = !disk.is_recovering || disk.marker.entry_index() > 0;
  if (has_own_marker || consensus_.get_set_id() == 0 || !supports_deposits(consensus_)) return;
  withdrawal_id_ = context_.runtime.generate_random() | 1;
  for (rpc::Peer& voter : list_other_voters()) {
    ++pending_holder_count_;
    is_first_withdrawal_pending_ = true;
    withdrawals_.spawn(run_withdrawals(std::move(voter)));
  }
}

Task<> MarkerDeposits::run_withdrawals(rpc::Peer holder) {
  MarkerDeposit request;
  request.set_member_name(context_.name);
  request.set_withdrawal_id(withdrawal_id_);
  for (bool is_first = true; is_first || consensus_.get_core().is_recovering(); is_first = false) {
    const Result<MarkerDeposit> reply = co_await consensus_.get_control_client().call(
        withdraw_marker_method, holder, request, consensus_.get_reply_deadline());
    if (reply.ok() && !reply->records().empty()) {
      co_await consensus_.adopt_marker(reply->records());
      end_first_withdrawal();
    }
    if (is_first && --pending_holder_count_ == 0) end_first_withdrawal();
    if (reply.ok()) co_return;
    co_await sleep_for(context_.runtime, context_.options.election_timeout);
  }
}

void MarkerDeposits::end_first_withdrawal() {
  is_first_withdrawal_pending_ = false;
  first_withdrawal_ended_.notify_all();
}

Task<> MarkerDeposits::wait_for_first_withdrawal() {
  while (is_first_withdrawal_pending_) co_await first_withdrawal_ended_.wait();
}

Task<Result<StopAnnouncementReply>> MarkerDeposits::serve_announcement(
    const StopAnnouncement& request) {
  const Core& core = consensus_.get_core();
  if (is_voter(core.get_members(), request.member_name()))
    stop_times_[request.member_name()] = context_.runtime.get_monotonic_time();
  StopAnnouncementReply reply;
  reply.set_accepts_deposit(context_.is_started && !core.is_recovering() && !core.is_stopped());
  co_return reply;
}

Result<MarkerDepositList> MarkerDeposits::read_deposits() {
  if (!context_.is_started) return consensus_.make_refusal(ErrorCode::recovering, "is starting");
  ASSIGN_OR_RETURN(const std::string body, consensus_.get_marker().read_deposits());
  MarkerDepositList list;
  if (!list.ParseFromString(body)) list.Clear();
  return list;
}

Task<Result<Empty>> MarkerDeposits::serve_deposit(const MarkerDeposit& request) {
  CO_ASSIGN_OR_RETURN(const MarkerDepositList former_list, read_deposits());
  MarkerDepositList list;
  *list.add_deposits() = request;
  for (const MarkerDeposit& deposit : former_list.deposits()) {
    if (deposit.member_name() != request.member_name() &&
        is_voter(consensus_.get_core().get_members(), deposit.member_name())) {
      *list.add_deposits() = deposit;
    }
  }
  consensus_.get_marker().write_deposits(list.SerializeAsString());
  co_return Empty();
}

Task<Result<MarkerDeposit>> MarkerDeposits::serve_withdrawal(const MarkerDeposit& request) {
  CO_ASSIGN_OR_RETURN(MarkerDepositList list, read_deposits());
  stop_times_.erase(request.member_name());
  for (MarkerDeposit& deposit : *list.mutable_deposits()) {
    if (deposit.member_name() != request.member_name()) continue;
    if (deposit.withdrawal_id() == 0) {
      deposit.set_withdrawal_id(request.withdrawal_id());
      consensus_.get_marker().write_deposits(list.SerializeAsString());
    }
    if (deposit.withdrawal_id() == request.withdrawal_id()) co_return deposit;
  }
  co_return MarkerDeposit();
}

}  // namespace waybill::replication
