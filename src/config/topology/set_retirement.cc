#include "config/topology/set_retirement.h"

#include <algorithm>

namespace waybill::config {
namespace {

using messages::ShardMember;
using messages::ShardRecord;

// While a member is replaced, two of four can be a quorum. So only one may remain.
Status check_remaining_members(const ShardRecord& former, const std::vector<std::string>& causes) {
  const auto voter_count = std::ranges::count(former.members(), false, &ShardMember::is_non_voting);
  if (causes.size() <= 1 && 2 * std::ssize(causes) < voter_count) return {};
  return make_error(ErrorCode::illegal_operation,
                    "the former members of {} could still acknowledge writes of a router that "
                    "reaches only them: {}. Stop them for good, then repeat the command with "
                    "--former-members-stopped",
                    former.name(), fmt::join(causes, "; "));
}

}  // namespace

Task<Status> retire_former_members(const Context& context, ShardRecord former,
                                   ShardRecord successor, bool are_members_stopped) {
  // Format 1 has no identifier by which to tell the registered set from its successor.
  if (former.set_id() == 0) co_return Status();
  std::vector<rpc::Peer> peers;
  for (const ShardMember& member : former.members())
    peers.push_back({former.name(), member.address()});
  std::vector<Task<Result<replication::MemberStatus>>> queries;
  queries.reserve(peers.size());
  for (const rpc::Peer& peer : peers) queries.push_back(context.shards.get_member_status(peer));
  const auto statuses = co_await when_all(context.runtime, std::move(queries));

  std::vector<std::string> causes;
  std::vector<Task<Status>> retirements;
  for (int index = 0; index < former.members_size(); ++index) {
    const ShardMember& member = former.members(index);
    if (!statuses[index].ok()) {
      if (!member.is_non_voting()) causes.push_back(member.name() + " does not answer");
      continue;
    }
    // An empty member may yet join the former set, unless it is one of the successor.
    const std::uint64_t set_id = statuses[index]->replica_set().id();
    if (set_id == former.set_id() ||
        (set_id == 0 &&
         std::ranges::count(successor.members(), member.address(), &ShardMember::address) == 0)) {
      retirements.push_back(
          context.shards.retire_member({former.name(), member.address(), former.set_id()}));
    }
  }
  if (!are_members_stopped) CO_RETURN_IF_ERROR(check_remaining_members(former, causes));
  const std::vector<Status> outcomes = co_await when_all(context.runtime, std::move(retirements));
  for (const Status& outcome : outcomes) {
    if (!outcome.ok()) causes.push_back(outcome.error().message);
  }
  co_return are_members_stopped ? Status() : check_remaining_members(former, causes);
}

}  // namespace waybill::config
