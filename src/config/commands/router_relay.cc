#include "config/commands/router_relay.h"

#include <algorithm>
#include <deque>

namespace waybill::config {

namespace relay = messages::router_relay;

RouterRelay::RouterRelay(Runtime& runtime, rpc::Server& server, CatalogLog& log)
    : runtime_(runtime), log_(log), tasks_(runtime) {
  tasks_.spawn(announce_shard_changes());
  server.register_handler(relay::poll, [this](auto&& request) { return serve_poll(request); });
  server.register_handler(relay::broadcast, [this](auto&& request) { return broadcast(request); });
}

Task<Result<messages::RouterInstruction>> RouterRelay::serve_poll(
    messages::RouterPollRequest& request) {
  if (!subscribers_.contains(request.router_id())) {
    remove_expired_subscribers();
    subscribers_.emplace(request.router_id(), std::make_shared<Subscriber>(runtime_));
  }
  const std::shared_ptr<Subscriber> subscriber = subscribers_.at(request.router_id());
  const MonotonicTime deadline = runtime_.get_deadline_after(relay::poll_duration);
  subscriber->name = request.router_name();
  subscriber->expiry_time = deadline + relay::answer_timeout;
  IntrusiveList<Delivery>& deliveries = subscriber->deliveries;
  if (!deliveries.empty() && deliveries.front().instruction->id() == request.answered_id()) {
    const Delivery& delivery = deliveries.front();
    delivery.answer->set_has_answered(true);
    delivery.answer->mutable_documents()->Swap(request.mutable_documents());
    delivery.answered->notify_all();
    deliveries.pop_front();
  }
  const auto has_new_shards = [&] {
    return request.has_shards_version() && request.shards_version() < get_shards_version();
  };
  while (deliveries.empty() && !has_new_shards()) {
    if (!co_await subscriber->changed.wait(deadline)) break;
  }
  messages::RouterInstruction instruction;
  if (!deliveries.empty()) instruction = *deliveries.front().instruction;
  instruction.set_shards_version(get_shards_version());
  co_return instruction;
}

Task<> RouterRelay::announce_shard_changes() {
  while (true) {
    const std::uint64_t version = get_shards_version();
    while (get_shards_version() == version) co_await log_.wait_for_change();
    for (const auto& [router_id, subscriber] : subscribers_) subscriber->changed.notify_all();
  }
}

Task<Result<messages::BroadcastReply>> RouterRelay::broadcast(
    const messages::BroadcastRequest& request) {
  remove_expired_subscribers();
  messages::BroadcastReply reply;
  Condition answered(runtime_);
  std::deque<Delivery> deliveries;
  for (const auto& [router_id, subscriber] : subscribers_) {
    if (router_id == request.sender_id()) continue;
    Delivery& delivery = deliveries.emplace_back();
    delivery.instruction = &request.instruction();
    delivery.answered = &answered;
    delivery.answer = reply.add_answers();
    delivery.answer->set_router_id(router_id);
    delivery.answer->set_router_name(subscriber->name);
    subscriber->deliveries.push_back(delivery);
    subscriber->changed.notify_all();
  }
  const MonotonicTime deadline = runtime_.get_deadline_after(relay::answer_timeout);
  while (!std::ranges::all_of(reply.answers(), &messages::RouterAnswer::has_answered)) {
    if (!co_await answered.wait(deadline)) break;
  }
  co_return std::move(reply);
}

void RouterRelay::remove_expired_subscribers() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  std::erase_if(subscribers_,
                [now](const auto& entry) { return entry.second->expiry_time <= now; });
}

}  // namespace waybill::config
