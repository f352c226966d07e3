#pragma once

#include <map>
#include <string>
#include <vector>

#include "replication/control/consensus.h"
#include "replication/control/marker_deposit.pb.h"

namespace waybill::replication {

// Lets a member vote after a clean reboot while another voter is down. At its shutdown it moves its
// restart marker into the marker file of the remaining voter, and its next process withdraws it.
// See journal/marker_deposit.md.
//
// Invariant: at most one process validates a disk with a marker's last contents. So the member
// removes its own copy before it sends the deposit, sends that once, and the holder returns it to
// one withdrawal_id only.
class MarkerDeposits {
 public:
  MarkerDeposits(MemberContext& context, Consensus& consensus);

  // Call once `consensus` has started.
  void start();
  // The last step of a shutdown. If it deposits the marker, the member no longer votes or follows.
  Task<> deposit_marker();

  // A primary supersedes the marker of a member that answers its heartbeat as recovering, so
  // heartbeats wait until each voter has been asked once.
  bool is_first_withdrawal_pending() const { return is_first_withdrawal_pending_; }
  Task<> wait_for_first_withdrawal();

 private:
  std::vector<rpc::Peer> list_other_voters() const;
  Task<std::optional<rpc::Peer>> choose_holder();
  Task<> run_withdrawals(rpc::Peer holder);
  void end_first_withdrawal();

  Task<Result<StopAnnouncementReply>> serve_announcement(const StopAnnouncement& request);
  Task<Result<Empty>> serve_deposit(const MarkerDeposit& request);
  Task<Result<MarkerDeposit>> serve_withdrawal(const MarkerDeposit& request);
  Result<MarkerDepositList> read_deposits();

  MemberContext& context_;
  Consensus& consensus_;
  std::uint64_t withdrawal_id_ = 0;
  // The voters whose first answer is outstanding.
  std::size_t pending_holder_count_ = 0;
  bool is_first_withdrawal_pending_ = false;
  // When each member last announced its shutdown.
  std::map<std::string, MonotonicTime> stop_times_;
  Condition first_withdrawal_ended_;
  TaskGroup withdrawals_;
};

}  // namespace waybill::replication
