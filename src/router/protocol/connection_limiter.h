#pragma once

#include <cstdint>
#include <map>

#include "base/time.h"
#include "runtime/scheduler.h"

namespace waybill::router {

// Counts each client's connections. At the limit, a new connection displaces one of the client that
// has most, so no client can lock out another.
//
// Anybody can open unauthenticated connections, from any number of hosts. They are displaced first,
// unless they are so few that they may all be drivers' monitors, which never log in.
class ConnectionLimiter {
 public:
  struct ClientKey {
    bool is_authenticated = true;
    std::uint64_t id = 0;

    auto operator<=>(const ClientKey&) const = default;
  };

  class Member : public ListHook<ConnectionLimiter> {
   public:
    // Returns when its last request arrived, or no_deadline while one runs. An unauthenticated
    // connection is idle since it was accepted.
    virtual MonotonicTime get_idle_start_time() const = 0;
    // Must close the connection and call remove_member.
    virtual void handle_displacement() = 0;

   protected:
    ~Member() = default;

   private:
    friend ConnectionLimiter;
    ClientKey client_key_;
  };

  // Adds `member` to a client, or moves it there.
  void set_client(Member& member, ClientKey key) {
    if (member.is_linked() && member.client_key_ == key) return;
    remove_member(member);
    member.client_key_ = key;
    Client& client = clients_[key];
    client.members.push_back(member);
    ++client.member_count;
    ++(key.is_authenticated ? authenticated_count_ : unauthenticated_count_);
  }
  // Has no effect unless `member` was added.
  void remove_member(Member& member);

  // Closes a connection in favour of one of client `key`, or returns false. A client displaces one
  // of its own, or of a client that has no more, only if it has been idle since `idle_limit`.
  bool displace_member(ClientKey key, MonotonicTime idle_limit);

 private:
  struct Client {
    IntrusiveList<Member, ConnectionLimiter> members;
    std::size_t member_count = 0;
  };

  // The unauthenticated clients come first.
  std::map<ClientKey, Client> clients_;
  std::size_t authenticated_count_ = 0;
  std::size_t unauthenticated_count_ = 0;
};

}  // namespace waybill::router
