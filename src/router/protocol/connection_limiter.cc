#include "router/protocol/connection_limiter.h"

#include <algorithm>

namespace waybill::router {
namespace {

// The longest idle connection is sought among this many, so a storm of connections costs little.
constexpr std::size_t sample_count = 64;
constexpr std::size_t monitors_per_driver = 2;
// Up to one in this many connections may be surplus: logins, and monitors of drivers without a
// pool.
constexpr std::size_t members_per_surplus = 4;

}  // namespace

void ConnectionLimiter::remove_member(Member& member) {
  if (!member.is_linked()) return;
  member.unlink();
  const ClientKey key = member.client_key_;
  --member_count_;
  if (key.is_authenticated && --authenticated_counts_.at(key.checksum) == 0)
    authenticated_counts_.erase(key.checksum);
  if (--clients_.at(key).member_count == 0) clients_.erase(key);
}

std::size_t ConnectionLimiter::count_surplus(
    const Clients::value_type& unauthenticated_client) const {
  const auto& [key, client] = unauthenticated_client;
  const auto found = authenticated_counts_.find(key.checksum);
  const std::size_t monitor_count =
      found == authenticated_counts_.end() ? 0 : monitors_per_driver * found->second;
  return client.member_count - std::min(client.member_count, monitor_count);
}

ConnectionLimiter::Clients::iterator ConnectionLimiter::find_surplus_client() {
  const auto get_start_time = [](Clients::iterator client) {
    return client->second.members.front().get_idle_start_time();
  };
  auto selected = clients_.end();
  std::size_t largest_count = 0;
  std::size_t total_count = 0;
  for (auto client = clients_.begin();
       client != clients_.end() && !client->first.is_authenticated;) {
    const std::uint64_t host = client->first.id;
    auto oldest = clients_.end();
    std::size_t host_count = 0;
    for (; client != clients_.end() && !client->first.is_authenticated && client->first.id == host;
         ++client) {
      const std::size_t count = count_surplus(*client);
      host_count += count;
      if (count > 0 &&
          (oldest == clients_.end() || get_start_time(client) < get_start_time(oldest)))
        oldest = client;
    }
    total_count += host_count;
    if (host_count <= largest_count) continue;
    largest_count = host_count;
    selected = oldest;
  }
  return total_count * members_per_surplus > member_count_ ? selected : clients_.end();
}

ConnectionLimiter::Member& ConnectionLimiter::select_idle_member(Client& client) {
  Member* selected = &client.members.front();
  for (std::size_t count = std::min(sample_count, client.member_count); count > 0; --count) {
    Member& member = client.members.front();
    client.members.pop_front();
    client.members.push_back(member);
    if (member.get_idle_start_time() < selected->get_idle_start_time()) selected = &member;
  }
  return *selected;
}

bool ConnectionLimiter::displace_member(ClientKey key, MonotonicTime idle_limit) {
  auto client = find_surplus_client();
  bool requires_idle_member = client != clients_.end() && client->first.id == key.id;
  if (client == clients_.end()) {
    const auto get_count = [](const auto& entry) { return entry.second.member_count; };
    client = std::ranges::max_element(clients_.lower_bound({.is_authenticated = true}),
                                      clients_.end(), {}, get_count);
    if (client == clients_.end()) return false;
    const auto own = clients_.find(key);
    const std::size_t own_count = own == clients_.end() ? 0 : own->second.member_count;
    requires_idle_member = client->second.member_count <= own_count + 1;
  }
  Member& selected = select_idle_member(client->second);
  if (requires_idle_member && selected.get_idle_start_time() > idle_limit) return false;
  selected.handle_displacement();
  return true;
}

}  // namespace waybill::router
