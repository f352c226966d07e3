#include "router/operations/peer_routers.h"

#include <algorithm>
#include <map>

#include "document/value.h"
#include "router/operations/operation_control.h"
#include "router/services.h"
#include "runtime/backoff.h"

namespace waybill::router {
namespace {

namespace relay = messages::router_relay;

// A member that was paused can relay an instruction long after the others.
constexpr std::size_t max_executed_id_count = 1024;

}  // namespace

struct PeerRouters::Broadcast {
  messages::BroadcastRequest request;
  // By router_id.
  std::map<std::string, messages::RouterAnswer> answers;
  int reply_count = 0;
  Error failure;
};

PeerRouters::PeerRouters(Services& services)
    : services_(services), session_mutex_(services.runtime), polls_(services.runtime) {}

void PeerRouters::start() {
  const int member_count = services_.config_client.get_replica_set().members_size();
  while (std::cmp_less(polls_.get_task_count(), member_count)) {
    polls_.spawn(poll_member(static_cast<int>(polls_.get_task_count())));
  }
}

Task<> PeerRouters::poll_member(int member_index) {
  Runtime& runtime = services_.runtime;
  messages::RouterPollRequest request;
  request.set_router_id(get_router_id());
  request.set_router_name(services_.rpc_client.get_identity().member_name);
  request.set_shards_version(0);
  Backoff backoff(services_.options.maximum_backoff, relay::answer_timeout / 2);
  while (true) {
    const rpc::Peer member = get_member(member_index);
    const Result<messages::RouterInstruction> instruction = co_await services_.rpc_client.call(
        relay::poll, member, request,
        runtime.get_deadline_after(relay::poll_duration + relay::answer_timeout));
    request.clear_documents();
    request.set_answered_id(instruction.ok() ? instruction->id() : 0);
    if (!instruction.ok()) {
      co_await backoff.wait(runtime, no_deadline);
      // The config set may have gained a member.
      start();
      continue;
    }
    backoff.reset();
    request.set_shards_version(instruction->shards_version());
    services_.shards.observe_version(instruction->shards_version());
    if (!admit_instruction(*instruction)) continue;
    for (std::string& document : execute_instruction(services_, *instruction, nullptr)) {
      request.add_documents(std::move(document));
    }
  }
}

bool PeerRouters::admit_instruction(const messages::RouterInstruction& instruction) {
  if (!instruction.has_kill_sessions()) return true;
  if (std::ranges::count(executed_ids_, instruction.id()) > 0) return false;
  executed_ids_.push_back(instruction.id());
  if (executed_ids_.size() > max_executed_id_count) executed_ids_.pop_front();
  return true;
}

Task<Result<std::vector<messages::RouterAnswer>>> PeerRouters::broadcast(
    messages::RouterInstruction instruction) {
  instruction.set_id(services_.runtime.generate_random() | 1);
  Broadcast broadcast;
  broadcast.request.set_sender_id(get_router_id());
  *broadcast.request.mutable_instruction() = std::move(instruction);
  const int member_count = services_.config_client.get_replica_set().members_size();
  TaskGroup calls(services_.runtime);
  for (int index = 0; index < member_count; ++index) {
    calls.spawn(send_to_member(get_member(index), broadcast));
  }
  // A member that has just restarted knows no router yet, and a silent one must delay nothing.
  while (calls.get_task_count() > 0 && broadcast.reply_count <= member_count / 2) {
    co_await calls.wait_until_below(calls.get_task_count());
  }
  if (broadcast.reply_count == 0) {
    co_return make_error(ErrorCode::unavailable, "no config member relays to the other routers: {}",
                         broadcast.failure.message);
  }
  std::vector<messages::RouterAnswer> answers;
  answers.reserve(broadcast.answers.size());
  for (auto& [router_id, answer] : broadcast.answers) answers.push_back(std::move(answer));
  co_return answers;
}

Task<> PeerRouters::send_to_member(rpc::Peer member, Broadcast& broadcast) {
  Result<messages::BroadcastReply> reply = co_await services_.rpc_client.call(
      relay::broadcast, member, broadcast.request,
      services_.runtime.get_deadline_after(2 * relay::answer_timeout));
  if (!reply.ok()) {
    broadcast.failure = std::move(reply).error();
    co_return;
  }
  ++broadcast.reply_count;
  for (messages::RouterAnswer& answer : *reply->mutable_answers()) {
    messages::RouterAnswer& known_answer = broadcast.answers[answer.router_id()];
    if (!known_answer.has_answered()) known_answer = std::move(answer);
  }
}

std::string PeerRouters::get_router_id() const {
  return document::Value::make_object_id(services_.process_id).release_payload();
}

rpc::Peer PeerRouters::get_member(int member_index) const {
  const replication::ReplicaSet& config_set = services_.config_client.get_replica_set();
  const replication::Member& member = config_set.members(member_index % config_set.members_size());
  return {member.name(), member.address(), config_set.id()};
}

}  // namespace waybill::router
