#pragma once

#include <map>
#include <memory>
#include <string>

#include "config/catalog/catalog_log.h"
#include "messages/router_relay_methods.h"
#include "rpc/server.h"

namespace waybill::config {

// Passes an instruction of one router to all the others, and collects their answers.
class RouterRelay {
 public:
  RouterRelay(Runtime& runtime, rpc::Server& server, CatalogLog& log);

  // Waits for the answers for up to answer_timeout.
  Task<Result<messages::BroadcastReply>> broadcast(const messages::BroadcastRequest& request);

 private:
  // One instruction for one router. The broadcast owns it, and withdraws it by destroying it.
  struct Delivery : ListHook<> {
    const messages::RouterInstruction* instruction = nullptr;
    messages::RouterAnswer* answer = nullptr;
    Condition* answered = nullptr;
  };

  struct Subscriber {
    explicit Subscriber(Runtime& runtime) : changed(runtime) {}

    std::string name;
    // The router counts as gone from then on, unless it has polled again.
    MonotonicTime expiry_time;
    // Not yet answered, oldest first.
    IntrusiveList<Delivery> deliveries;
    Condition changed;
  };

  Task<Result<messages::RouterInstruction>> serve_poll(messages::RouterPollRequest& request);
  void remove_expired_subscribers();
  // A router must not keep sending to a set that has been replaced, even if it sees no failure.
  Task<> announce_shard_changes();
  std::uint64_t get_shards_version() const { return log_.get_catalog().cluster.shards_version(); }

  Runtime& runtime_;
  CatalogLog& log_;
  // By router_id. Shared with the polls in progress.
  std::map<std::string, std::shared_ptr<Subscriber>> subscribers_;
  TaskGroup tasks_;
};

}  // namespace waybill::config
