#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>

#include "rpc/io/socket_host.h"

namespace waybill::rpc {

class IoThread;

// The state loop's end of a connection whose socket is on an I/O thread. To its handler, the thread
// is a socket buffer of FlowWindow::window_bytes in each direction. Documents that are passed to
// write_shared reach the thread by reference.
class ProxyStream final : public Stream, public ListHook<> {
 public:
  // It may destroy the stream.
  using ReturnHandler = std::function<void(std::unique_ptr<DetachedStream>)>;

  ProxyStream(IoThread& thread, std::unique_ptr<DetachedStream> socket, std::string peer_address);
  ~ProxyStream() override;

  // Asks the thread for the socket, and holds back output until it answers. If the socket has no
  // unsent output then, the thread gives it up, and `handle_return` is called after all its input.
  // That must call set_socket, or continue the connection with take_buffers.
  void request_return(ReturnHandler handle_return);
  bool is_returning() const { return handle_return_ != nullptr; }
  void set_socket(IoThread& thread, std::unique_ptr<DetachedStream> socket);

  // During handle_data, when the thread read the input, or no_deadline if that is unknown.
  MonotonicTime get_input_time() const { return input_time_; }

  std::size_t get_unsent_bytes() const override {
    return get_pending_bytes() + output_window_.get_excess_bytes();
  }
  const std::string& get_peer_address() const override { return peer_address_; }
  bool was_connected() const override { return true; }

 private:
  friend class IoThread;

  void request_flush() override;
  void request_delivery() override;

  void add_batch_entry();
  void flush_output();
  void handle_input(std::string_view data, std::size_t credit_bytes, MonotonicTime input_time);
  void handle_return(std::unique_ptr<DetachedStream> socket);

  IoThread* thread_ = nullptr;
  StreamId id_ = 0;
  FlowWindow input_window_;
  FlowWindow output_window_;
  MonotonicTime input_time_ = no_deadline;
  bool is_delivery_requested_ = false;
  // Output has been written since the last handle_drain.
  bool is_drain_due_ = false;
  ReturnHandler handle_return_;
  std::string peer_address_;
};

// The state loop's end of one I/O thread. It outlives the streams that are on the thread, and the
// tasks that await its jobs.
class IoThread final : public Executor, SocketHost::Owner {
 public:
  IoThread(Runtime& runtime, std::unique_ptr<Reactor> reactor);
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;
  ~IoThread() override;

  // A job travels with the turn's output, and delays the thread's sockets, so it must take a
  // quantum at most.
  void submit_job(BackgroundJob& job) override;
  void detach_job(std::unique_ptr<BackgroundJob> job) override;
  std::size_t get_job_count() const { return job_count_; }

  // See Pacer::set_fixed_period.
  void set_pacing_period(Duration period);
  Duration get_cpu_time() { return reactor_->get_cpu_time(); }

 private:
  friend class ProxyStream;

  void handle_batch(const StreamBatch& batch) override;
  void handle_close(StreamId id, const Error& error) override;
  void handle_return(StreamId id, std::unique_ptr<DetachedStream> stream) override;

  ProxyStream* find_stream(StreamId id) const;
  void flush_streams();
  // Calls `function` with the SocketHost on the thread, after the output so far.
  template <typename Function>
  void post_to_host(Function function);

  Runtime& runtime_;
  std::unique_ptr<Reactor> reactor_;
  Histogram& input_delays_;
  absl::flat_hash_map<StreamId, ProxyStream*> streams_;
  StreamId last_stream_id_ = 0;
  IntrusiveList<ProxyStream> unflushed_streams_;
  // Those that the thread has not returned. Only the state loop uses their list hooks.
  IntrusiveList<BackgroundJob> jobs_;
  std::size_t job_count_ = 0;
  Duration pacing_period_{};
  BatchSender sender_;
  // Belongs to the thread while that runs. The alignment keeps it out of the cache lines above.
  alignas(64) std::optional<SocketHost> host_;
};

}  // namespace waybill::rpc
