#include "replication/removal_check.h"

#include <algorithm>

#include "replication/methods.h"

namespace waybill::replication {
namespace {

constexpr Duration poll_interval = 1s;

}  // namespace

Task<> RemovalCheck::watch_removal() {
  while (!is_checked_) {
    while (!consensus_.get_core().has_been_removed())
      co_await consensus_.get_members_condition().wait();
    co_await ask_members();
    co_await sleep_for(context_.runtime, poll_interval);
  }
}

// The membership that told this member of its removal may lack the recoveries.
Task<> RemovalCheck::ask_members() {
  const ReplicaSet members = consensus_.get_core().get_members();
  const Empty request;
  for (const Member& member : members.members()) {
    if (member.name() == context_.name) continue;
    const rpc::Peer peer = to_peer(member);
    const Result<MemberStatus> status = co_await consensus_.get_control_client().call(
        get_status_method, peer, request, context_.runtime.get_deadline_after(poll_interval));
    if (status.ok() && status->state() == "primary" &&
        find_member(status->replica_set(), context_.name) == nullptr) {
      co_return co_await check_log(status->replica_set());
    }
  }
}

Task<> RemovalCheck::check_log(ReplicaSet members) {
  const Mutex::Lock lock = co_await mutex_.lock();
  if (members.id() != consensus_.get_set_id() || std::exchange(is_checked_, true)) co_return;
  const std::shared_ptr<Log> log = logs_.get_active_log();
  const std::optional<LogIndex> index = find_given_up_index(log->get_term_index(), members);
  if (!index) co_return;
  const LogIndex first_index = std::max(*index, log->get_term_index().get_base_index() + 1);
  const Result<std::size_t> write_count =
      co_await discarded_entries_.save_entries(log, first_index);
  const bool is_saved = write_count.ok() && first_index == *index;
  holds_given_up_entries_ = !is_saved || *write_count > 0;
  if (is_saved) co_return;
  WAYBILL_LOG(context_.runtime, error, "entries_not_saved",
              "only this member's data directory has writes that a recovery has given up: {}",
              write_count.ok() ? fmt::format("its log begins at index {}", first_index)
                               : write_count.error().message);
}

}  // namespace waybill::replication
