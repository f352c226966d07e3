#pragma once

#include <cstdint>
#include <map>

#include "base/time.h"
#include "runtime/scheduler.h"

namespace waybill::router {

// Counts each client's connections. At the limit, a new connection displaces one of the client that
// has most, so no client can lock out another.
class ConnectionLimiter {
 public:
  class Member : public ListHook<ConnectionLimiter> {
   public:
    // Returns when its last request arrived, or no_deadline while one runs.
    virtual MonotonicTime get_idle_start_time() const = 0;
    // Must close the connection and call remove_member.
    virtual void handle_displacement() = 0;

   protected:
    ~Member() = default;

   private:
    friend ConnectionLimiter;
    std::uint64_t client_id_ = 0;
  };

  // Adds `member` to a client, or moves it there.
  void set_client(Member& member, std::uint64_t client_id) {
    if (member.is_linked() && member.client_id_ == client_id) return;
    remove_member(member);
    member.client_id_ = client_id;
    Client& client = clients_[client_id];
    client.members.push_back(member);
    ++client.member_count;
  }
  // Has no effect unless `member` was added.
  void remove_member(Member& member);

  // Closes a connection in favour of one of `client_id`, or returns false. A client displaces one
  // of its own, or of a client that has no more, only if it has been idle since `idle_limit`.
  bool displace_member(std::uint64_t client_id, MonotonicTime idle_limit);

 private:
  struct Client {
    IntrusiveList<Member, ConnectionLimiter> members;
    std::size_t member_count = 0;
  };

  std::map<std::uint64_t, Client> clients_;
};

}  // namespace waybill::router
