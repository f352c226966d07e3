#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "base/result.h"
#include "messages/router_relay_methods.h"
#include "runtime/task_group.h"

namespace waybill::router {

struct Services;

// Exchanges instructions with the other routers, through the relay of every config member.
class PeerRouters {
 public:
  explicit PeerRouters(Services& services);

  // Begins to execute the other routers' instructions.
  void start();

  // Has every other router execute `instruction`, and returns one element for each that a config
  // member knows. Fails if no member answers.
  Task<Result<std::vector<messages::RouterAnswer>>> broadcast(
      messages::RouterInstruction instruction);

  // Held by commands that any user may send, so that they cannot flood the relays.
  Mutex& get_session_mutex() { return session_mutex_; }

 private:
  struct Broadcast;

  Task<> poll_member(int member_index);
  Task<> send_to_member(rpc::Peer member, Broadcast& broadcast);
  // True unless `instruction` has an effect, and this router has already executed it.
  bool admit_instruction(const messages::RouterInstruction& instruction);
  std::string get_router_id() const;
  rpc::Peer get_member(int member_index) const;

  Services& services_;
  std::deque<std::uint64_t> executed_ids_;
  Mutex session_mutex_;
  // One for each config member.
  TaskGroup polls_;
};

}  // namespace waybill::router
