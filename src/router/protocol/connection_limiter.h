#pragma once

#include <cstdint>
#include <map>

#include "base/time.h"
#include "runtime/scheduler.h"

namespace waybill::router {

// Counts each client's connections. At the limit, a new connection displaces one of the client that
// has most, so no client can lock out another.
//
// Drivers' monitors never log in, so each authenticated connection accounts for two unauthenticated
// ones with its host and metadata. Anybody can open the others, which are *surplus*. While those
// are many, they are displaced first.
class ConnectionLimiter {
 public:
  struct ClientKey {
    bool is_authenticated = true;
    // Unless is_authenticated, it identifies only the host.
    std::uint64_t id = 0;
    // Of the host and the handshake's metadata.
    std::uint64_t checksum = 0;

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
    ++member_count_;
    if (key.is_authenticated) ++authenticated_counts_[key.checksum];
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

  using Clients = std::map<ClientKey, Client>;

  std::size_t count_surplus(const Clients::value_type& unauthenticated_client) const;
  // Returns the client with the oldest surplus connection of the host that has most of them, or the
  // end of clients_ if all hosts together have few.
  Clients::iterator find_surplus_client();
  static Member& select_idle_member(Client& client);

  // The unauthenticated clients come first.
  Clients clients_;
  // By ClientKey::checksum.
  std::map<std::uint64_t, std::size_t> authenticated_counts_;
  std::size_t member_count_ = 0;
};

}  // namespace waybill::router
