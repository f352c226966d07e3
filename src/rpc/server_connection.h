#pragma once

#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "rpc/fragments.h"
#include "rpc/handshake.h"
#include "rpc/io/io_thread_pool.h"
#include "rpc/reverse_streams.h"
#include "runtime/memory_budget.h"
#include "runtime/task_group.h"

namespace waybill::rpc {

class ServerConnection;

// Of a server's requests of several fragments that are arriving, queued or running.
inline constexpr std::size_t max_large_request_bytes = 128 * mebibyte;

// What the connections of one server share. It outlives them. Server documents the measurements.
struct ConnectionGroup {
  ConnectionGroup(Runtime& node_runtime, const Identity& node_identity)
      : runtime(node_runtime), identity(node_identity), tasks(node_runtime, WorkClass::point) {}

  // Call it before the server listens.
  void configure_io_threads(const IoOptions& options);
  // See IoThreadPool::find_executor.
  Executor* find_io_executor() const { return io_threads ? io_threads->find_executor() : nullptr; }

  Duration measure_reply_delay() const;
  std::size_t count_unsent_maintenance_bytes(MonotonicTime since) const;
  std::set<std::string> list_outdated_callers(MonotonicTime since) const;
  bool has_large_request_capacity() const;
  // While the unsent replies exceed their limit, closes the connections that read none of them.
  Task<> close_stalled_connections();

  Runtime& runtime;
  const Identity& identity;
  ReverseStreams reverse_streams;
  // When a fragment last arrived.
  MonotonicTime fragment_time = MonotonicTime::min();
  IntrusiveList<ServerConnection> connections;
  // Null if all connections stay on the state loop.
  std::unique_ptr<IoThreadPool> io_threads;
  TaskGroup tasks;
};

// The server's end of one connection: its handshake, framing, fragments, flow control and pings.
// It passes each request to its Dispatcher at most once. All of that runs on the state loop, even
// while an I/O thread has the socket.
class ServerConnection final : StreamHandler, public ListHook<> {
 public:
  // Queues and runs the requests of one connection. Only handle_close may destroy the connection.
  class Dispatcher {
   public:
    // `frame` is valid during the call. `assembled` is null unless it holds `frame`, and may be
    // moved from. Each request must end with one send_answer, send_error or drop_request.
    virtual void receive_request(const Frame& frame, AssembledFrame* assembled,
                                 MonotonicTime arrival_time) = 0;
    // For a request whose fragments are being discarded.
    virtual void refuse_request(std::uint64_t call_id, const Error& error) = 0;
    // Follows the requests that arrived together.
    virtual void start_requests() = 0;
    // Returns false if the request is neither queued nor cancellable.
    virtual bool cancel_request(std::uint64_t call_id) = 0;
    // is_output_blocked may have become false.
    virtual void handle_output_progress() = 0;
    // Must destroy the connection.
    virtual void handle_close() = 0;

   protected:
    ~Dispatcher() = default;
  };

  ServerConnection(ConnectionGroup& group, Dispatcher& dispatcher, std::unique_ptr<Stream> stream);
  ~ServerConnection();

  // For TaskContext::caller_id.
  std::uint16_t get_caller_id() const { return caller_id_; }
  // Null until the caller's hello has been accepted, which precedes its requests.
  const AcceptedHello* get_hello() const { return hello_ ? &*hello_ : nullptr; }

  // See Server::permit_read_only_callers.
  bool is_read_only() const { return is_read_only_; }

  bool is_on_io_thread() const { return stream_.get_thread() != nullptr; }

  // `kind` is reply or error. Fails, sending nothing, if the frame exceeds max_body_bytes.
  Status send_answer(FrameKind kind, std::uint64_t call_id, WorkClass work_class, ServerLoad load,
                     const google::protobuf::MessageLite& body,
                     std::span<const SharedField> shared_fields);
  void send_error(std::uint64_t call_id, WorkClass work_class, ServerLoad load, const Error& error);
  // For a request that was cancelled.
  void drop_request() { --unanswered_count_; }
  Status send_extension(std::uint64_t call_id, Duration timeout);

  // Whether requests of `work_class` must not start, because too many replies are unsent.
  bool is_output_blocked(WorkClass work_class) const;

 private:
  friend struct ConnectionGroup;

  std::size_t handle_data(std::string_view data) override;
  void handle_drain() override;
  void handle_close(const Error& /*error*/) override { dispatcher_.handle_close(); }

  void handle_replacement();
  // Returns the number of bytes consumed.
  Result<std::size_t> handle_frames(std::string_view data);
  Status handle_frame(const Frame& frame);
  Status handle_hello(const Frame& frame);
  Status handle_fragment(const Frame& fragment);
  bool record_call_id(std::uint64_t call_id);
  void receive_request(const Frame& frame, AssembledFrame* assembled);

  MonotonicTime get_recent_time() const { return runtime_.get_scheduler().get_recent_time(); }
  FrameHeader make_header(FrameKind kind, std::uint64_t call_id) const;
  void update_drain_time();
  // Follows every change of writer_'s queue.
  void update_unsent_bytes();

  ConnectionGroup& group_;
  Runtime& runtime_;
  Dispatcher& dispatcher_;
  MovableStream stream_;
  std::optional<AcceptedHello> hello_;
  MonotonicTime input_time_;
  // Requests that are queued or running.
  std::uint64_t unanswered_count_ = 0;
  std::uint64_t highest_call_id_ = 0;
  // Bit i is set if call highest_call_id_ - i has arrived. Older calls count as lost.
  std::bitset<128> recent_calls_;
  // When stream_ last had no unsent output, and when it last got a control or point reply.
  MonotonicTime drain_time_;
  MonotonicTime urgent_reply_time_;
  MonotonicTime maintenance_reply_time_ = MonotonicTime::min();
  MonotonicTime fragment_time_;
  MonotonicTime forced_credit_time_ = MonotonicTime::min();
  // What NodeMemory knows of writer_'s queue, and when that last began or shrank.
  std::size_t reported_bytes_ = 0;
  MonotonicTime output_progress_time_;
  std::uint16_t caller_id_;
  bool carries_only_control_ = true;
  bool is_read_only_ = false;
  FrameWriter writer_;
  FrameAssembler assembler_;
};

}  // namespace waybill::rpc
