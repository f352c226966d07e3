#include "runtime/real/accept_queue.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <utility>

namespace waybill {
namespace {

constexpr unsigned max_wait_ms = 40;
constexpr int min_length = 8;
// A long queue is harmless, and absorbs bursts, unless a client has given up within this time.
constexpr Duration limit_duration = 10s;

}  // namespace

bool AcceptQueue::observe_socket(int socket, MonotonicTime now) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return true;
  // This side has sent nothing, so the time counts from the end of the TCP handshake.
  const bool is_late = info.tcpi_last_data_sent > max_wait_ms;
  const bool is_abandoned = is_late && info.tcpi_state != TCP_ESTABLISHED;
  if (is_abandoned) limit_end_time_ = now + limit_duration;
  const int next_length = is_late ? max_length_ * 15 / 16 : max_length_ + 1;
  const int max_length =
      now < limit_end_time_ ? std::clamp(next_length, min_length, SOMAXCONN) : SOMAXCONN;
  if (std::exchange(max_length_, max_length) != max_length) ::listen(listener_, max_length);
  return !is_abandoned;
}

}  // namespace waybill
