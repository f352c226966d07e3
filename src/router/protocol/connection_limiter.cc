#include "router/protocol/connection_limiter.h"

#include <algorithm>

namespace waybill::router {
namespace {

// The longest idle connection is sought among this many, so a storm of connections costs little.
constexpr std::size_t sample_count = 64;
// Unauthenticated connections are displaced first while there is more than one for this many
// others.
constexpr std::size_t authenticated_per_unauthenticated = 3;

}  // namespace

void ConnectionLimiter::remove_member(Member& member) {
  if (!member.is_linked()) return;
  member.unlink();
  const ClientKey key = member.client_key_;
  --(key.is_authenticated ? authenticated_count_ : unauthenticated_count_);
  if (--clients_.at(key).member_count == 0) clients_.erase(key);
}

bool ConnectionLimiter::displace_member(ClientKey key, MonotonicTime idle_limit) {
  if (clients_.empty()) return false;
  const auto get_count = [](const auto& entry) { return entry.second.member_count; };
  const auto end = unauthenticated_count_ * authenticated_per_unauthenticated > authenticated_count_
                       ? clients_.lower_bound({.is_authenticated = true})
                       : clients_.end();
  Client& largest = std::ranges::max_element(clients_.begin(), end, {}, get_count)->second;
  Member* selected = &largest.members.front();
  for (std::size_t count = std::min(sample_count, largest.member_count); count > 0; --count) {
    Member& member = largest.members.front();
    largest.members.pop_front();
    largest.members.push_back(member);
    if (member.get_idle_start_time() < selected->get_idle_start_time()) selected = &member;
  }
  const auto own = clients_.find(key);
  const std::size_t own_count = own == clients_.end() ? 0 : own->second.member_count;
  if (largest.member_count <= own_count + 1 && selected->get_idle_start_time() > idle_limit) {
    return false;
  }
  selected->handle_displacement();
  return true;
}

}  // namespace waybill::router
