#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "router/context.h"
#include "runtime/condition.h"
#include "runtime/network.h"

namespace waybill::router {

// One client connection. It runs one command at a time and reads no further while it does, so a
// client can hold at most one request and one reply in memory.
class Connection final : public ListHook<>,
                         StreamHandler,
                         BufferBudget::Holder,
                         ConnectionLimiter::Member {
 public:
  Connection(Services& services, std::unique_ptr<Stream> stream);
  ~Connection();

  // Returns when the connection must be closed.
  Task<> serve();
  // Makes serve() check the router's lifecycle.
  void wake() { state_.changed.notify_one(); }
  const ConnectionState& get_state() const { return state_; }

 private:
  std::size_t handle_data(std::string_view data) override;
  void handle_close(const Error& error) override;
  std::optional<MonotonicTime> defer_close() override;
  void handle_drain() override;
  void prefetch_state() const override;
  std::string refuse_plain_text(std::string_view input) override;
  void handle_eviction() override;
  MonotonicTime get_idle_start_time() const override;
  void handle_displacement() override;

  // Adds the bytes of `data` that belong to the next request, and returns their count.
  std::size_t receive_frame(std::string_view data);
  // The next capacity of frame_, if it must hold `received_bytes`.
  std::size_t select_frame_capacity(std::size_t received_bytes) const;
  // Returns true if the RequestBacklog sheds the request.
  Task<bool> wait_in_backlog();
  Task<> delay_refusal();
  Task<> grow_frame();
  void resume_stream();
  Task<> prepare_large_request();
  void close_connection(std::string_view reason);
  bool is_finished() const;
  MonotonicTime get_request_deadline() const;
  // Call it between requests. Returns when to call it again at the latest.
  MonotonicTime update_stream_class();
  std::int32_t allocate_reply_id();
  void send_reply(std::string frame);
  void finish_request();
  Task<> wait_until_sent();

  Services& services_;
  std::unique_ptr<Stream> stream_;
  ConnectionState state_;
  // The request in execution, unless it has moved to state_.large_request, or the start of a large
  // one that is arriving.
  std::string frame_;
  // The size of that request. Zero between requests.
  std::size_t frame_size_ = 0;
  // The whole request has arrived.
  bool has_request_ = false;
  // Unless zero, the input waits until serve() has given frame_ this capacity.
  std::size_t required_capacity_ = 0;
  // When the first bytes of an incomplete request arrived.
  std::optional<MonotonicTime> partial_request_time_;
  MonotonicTime accept_time_;
  // When the last request arrived, or else the connection was accepted.
  MonotonicTime request_time_;
  // Set once the connection is trusted: when its stream stops being bulk, and then no_deadline.
  std::optional<MonotonicTime> promotion_time_;
  Pacer::ClientHistory history_;
  std::int32_t last_reply_id_ = 0;
  bool has_paused_stream_ = false;
  bool is_awaiting_drain_ = false;
  bool is_evicted_ = false;
};

// Returns the checksum of the host in "host:port".
std::uint64_t compute_host_checksum(std::string_view address);

// Closes another connection in favour of the new `connection`, or returns false.
bool displace_connection(Services& services, const ConnectionState& connection);
// The same for a connection from `peer_address` that is about to be accepted.
bool displace_connection(Services& services, std::string_view peer_address);

}  // namespace waybill::router
