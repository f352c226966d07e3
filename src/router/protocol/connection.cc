#include "router/protocol/connection.h"

#include <algorithm>
#include <limits>

#include "router/evaluation.h"
#include "router/protocol/client_error.h"
#include "router/protocol/command_runner.h"
#include "runtime/interruptible.h"
#include "wire/message.h"

namespace waybill::router {
namespace {

// Smaller buffers are not charged to the budget. Also the request limit without credentials.
constexpr std::size_t small_buffer_bytes = 16 * kibibyte;
// A declared size alone allocates nothing: a buffer is at most this many times the received bytes.
constexpr std::size_t max_reservation_factor = 8;
// How long a connection above the limit may take to send its first request. Also how long
// a connection must have been idle before one of the same client displaces it.
constexpr Duration over_limit_timeout = 1s;
// How long after its login or a contended write a connection's stream remains bulk. The connections
// of a deploy also send their first requests at once.
constexpr Duration promotion_delay = 1s;
// How long after its arrival a request survives the end of its client's input. A client that has
// closed only its own direction looks like one that has given up, but the latter waits first.
constexpr Duration half_close_timeout = 100ms;

std::unique_ptr<CommandRunner> take_runner(Services& services) {
  if (services.idle_runners.empty()) return std::make_unique<CommandRunner>(services);
  std::unique_ptr<CommandRunner> runner = std::move(services.idle_runners.back());
  services.idle_runners.pop_back();
  runner->prefetch_messages();
  if (!services.idle_runners.empty()) services.idle_runners.back()->prefetch_fields();
  return runner;
}

void return_runner(Services& services, std::unique_ptr<CommandRunner> runner) {
  if (runner->is_reusable() && services.idle_runners.size() < max_pooled_command_count) {
    services.idle_runners.push_back(std::move(runner));
  }
}

// The handshake's metadata is the peer's choice, so before the login the host is what counts.
ConnectionLimiter::ClientKey get_client_key(const ConnectionState& connection) {
  return {connection.is_trusted,
          connection.is_trusted ? connection.get_client_id()
                                : compute_host_checksum(connection.peer_address),
          connection.client_checksum};
}

bool displace_member(Services& services, ConnectionLimiter::ClientKey key) {
  return services.connection_limiter.displace_member(
      key, services.runtime.get_monotonic_time() - over_limit_timeout);
}

}  // namespace

std::uint64_t compute_host_checksum(std::string_view address) {
  return compute_checksum(address.substr(0, address.rfind(':')));
}

bool displace_connection(Services& services, const ConnectionState& connection) {
  return displace_member(services, get_client_key(connection));
}

bool displace_connection(Services& services, std::string_view peer_address) {
  const std::uint64_t checksum = compute_host_checksum(peer_address);
  return displace_member(services, {!services.options.root_user, checksum, checksum});
}

Connection::Connection(Services& services, std::unique_ptr<Stream> stream)
    : services_(services), stream_(std::move(stream)), state_(services.runtime) {
  stream_->set_handler(*this);
  stream_->set_bulk(true);
  state_.id = ++services_.accepted_connection_count;
  state_.peer_address = stream_->get_peer_address();
  state_.is_trusted = !services_.options.root_user;
  state_.is_over_limit = services_.connection_count >= services_.options.max_connection_count;
  // The first request is due as if it had begun to arrive.
  partial_request_time_ = services_.runtime.get_monotonic_time();
  accept_time_ = request_time_ = *partial_request_time_;
  state_.client_checksum = compute_host_checksum(state_.peer_address);
  services_.connection_limiter.set_client(*this, get_client_key(state_));
  services_.connections.push_back(*this);
  services_.monitor.set_connection_count(++services_.connection_count);
}

Connection::~Connection() {
  services_.connection_limiter.remove_member(*this);
  services_.cursors.handle_closed_connection(state_.get_client_id(), state_.id,
                                             state_.is_load_balanced);
  services_.buffer_budget.set_charge(*this, 0);
  services_.monitor.set_connection_count(--services_.connection_count);
  services_.connection_closed.notify_all();
}

Task<> Connection::serve() {
  while (has_request_ || !is_finished()) {
    if (required_capacity_ > 0) {
      co_await grow_frame();
      continue;
    }
    if (!has_request_) {
      const MonotonicTime deadline = get_request_deadline();
      const MonotonicTime wake_time = std::min(deadline, update_stream_class());
      const bool is_notified = co_await state_.awaiter.emplace(state_.changed.wait(wake_time));
      if (!is_notified && !has_request_ && wake_time == deadline) {
        close_connection("timeout while waiting for a request");
      }
      continue;
    }
    services_.reply_buffers.prefetch_buffer();
    services_.refusal_pacer.record_request();
    if (services_.request_backlog.should_defer_request()) {
      state_.has_excess_request = co_await wait_in_backlog();
    }
    co_await begin_request(services_.runtime);
    if (!state_.is_trusted) {
      // A burst of logins must not delay the clients that have logged in.
      set_work_class(services_.runtime, WorkClass::bulk);
      co_await yield(services_.runtime);
    }
    if (frame_size_ > max_inline_bytes) co_await prepare_large_request();
    if (is_evicted_) break;
    Result<wire::Message> message =
        state_.large_request ? state_.large_request->message : wire::parse_message(frame_);
    if (!message.ok()) {
      close_connection(message.error().message);
      break;
    }
    request_time_ = services_.runtime.get_scheduler().get_recent_time();
    services_.runtime.get_pacer().record_client_request(history_, request_time_);
    CommandOutcome outcome;
    do {
      const std::int32_t reply_id = allocate_reply_id();
      std::unique_ptr<CommandRunner> runner = take_runner(services_);
      Progress progress = runner->start_command(state_, *message, reply_id);
      while (!progress.is_done()) {
        std::optional<Status> task_status = Status();
        if (Condition* condition = progress.get_condition()) {
          co_await state_.awaiter.emplace(condition->wait(progress.get_deadline()));
        } else {
          task_status =
              co_await Interruptible(progress.take_task(), runner->wait_for_interruption());
        }
        prefetch_bytes(this, sizeof(*this));
        progress = runner->resume_command(std::move(task_status));
      }
      if (stream_) prefetch_bytes(stream_.get(), sizeof(Stream));
      outcome = runner->finish_command(progress.take_status());
      return_runner(services_, std::move(runner));
      if (outcome.is_shed && !services_.refusal_pacer.try_send_refusal()) co_await delay_refusal();
      if (outcome.should_close) close_connection("closed by the failCommand fail point");
      if (!state_.is_closed) services_.connection_limiter.set_client(*this, get_client_key(state_));
      send_reply(std::move(outcome.frame));
      if (!state_.is_closed && stream_->get_unsent_bytes() > small_buffer_bytes) {
        co_await wait_until_sent();
      }
      // Each reply of a stream responds to the previous one.
      message->request_id = reply_id;
    } while (outcome.should_repeat && !state_.is_closed);
    finish_request();
    if (state_.is_over_limit) break;
  }
}

Task<bool> Connection::wait_in_backlog() {
  RequestBacklog::Ticket ticket(services_.request_backlog, state_.changed);
  while (!ticket.is_released() && !is_finished()) co_await state_.changed.wait();
  co_return ticket.is_shed();
}

Task<> Connection::delay_refusal() {
  RefusalPacer::Ticket ticket(services_.refusal_pacer, state_.get_client_id(), state_.changed);
  while (!ticket.is_released() && !is_finished()) co_await state_.changed.wait();
}

Task<> Connection::grow_frame() {
  set_work_class(services_.runtime, WorkClass::bulk);
  frame_ = co_await copy_in_slices(services_.runtime, frame_, required_capacity_ - frame_.size());
  required_capacity_ = 0;
  resume_stream();
}

Task<> Connection::prepare_large_request() {
  set_work_class(services_.runtime, WorkClass::bulk);
  auto request = std::make_shared<LargeRequest>(std::exchange(frame_, {}));
  co_await run_in_background(services_.runtime, ThreadPool::compute, [request] {
    request->message = wire::parse_message(request->frame);
    if (request->message.ok()) request->validation = validate_message(*request->message);
  });
  state_.large_request = std::move(request);
}

bool Connection::is_finished() const {
  return state_.is_closed || services_.lifecycle == Lifecycle::draining;
}

MonotonicTime Connection::get_request_deadline() const {
  const Duration timeout =
      state_.is_over_limit ? over_limit_timeout : services_.options.client_timeout;
  if (partial_request_time_) return *partial_request_time_ + timeout;
  return state_.is_trusted ? no_deadline : services_.runtime.get_deadline_after(timeout);
}

MonotonicTime Connection::update_stream_class() {
  if (!state_.is_trusted || promotion_time_ == no_deadline) return no_deadline;
  const MonotonicTime now = services_.runtime.get_monotonic_time();
  if (!promotion_time_) promotion_time_ = now + promotion_delay;
  if (now >= *promotion_time_) {
    stream_->set_bulk(false);
    promotion_time_ = no_deadline;
  }
  return *promotion_time_;
}

std::int32_t Connection::allocate_reply_id() {
  last_reply_id_ = last_reply_id_ % std::numeric_limits<std::int32_t>::max() + 1;
  return last_reply_id_;
}

void Connection::send_reply(std::string frame) {
  if (state_.is_closed || frame.empty()) return;
  services_.sent_bytes += std::ssize(frame);
  std::string& output = stream_->get_output_buffer();
  if (output.empty()) {
    output.swap(frame);
  } else {
    output.append(frame);
  }
}

Task<> Connection::wait_until_sent() {
  const MonotonicTime deadline =
      services_.runtime.get_deadline_after(services_.options.client_timeout);
  services_.buffer_budget.set_charge(*this, frame_size_ + stream_->get_unsent_bytes());
  is_awaiting_drain_ = true;
  while (!state_.is_closed && stream_->get_unsent_bytes() > 0) {
    const bool is_notified = co_await state_.changed.wait(deadline);
    if (!is_notified) close_connection("timeout while the client was reading a reply");
  }
  is_awaiting_drain_ = false;
}

void Connection::finish_request() {
  end_request(services_.runtime);
  if (std::exchange(state_.has_contended_write, false) && !state_.is_closed) {
    stream_->set_bulk(true);
    promotion_time_.reset();
  }
  history_.reply_time = services_.runtime.get_scheduler().get_recent_time();
  services_.buffer_budget.set_charge(*this, 0);
  services_.request_buffers.return_buffer(std::exchange(frame_, {}));
  frame_size_ = 0;
  has_request_ = false;
  state_.large_request.reset();
  resume_stream();
}

void Connection::resume_stream() {
  if (std::exchange(has_paused_stream_, false) && !state_.is_closed) stream_->resume_reading();
}

std::size_t Connection::select_frame_capacity(std::size_t received_bytes) const {
  // The steps lead to frame_size_, so that the last copy is of a small part.
  std::size_t capacity = frame_size_;
  while (capacity / max_reservation_factor >= received_bytes) capacity /= max_reservation_factor;
  return capacity;
}

std::size_t Connection::receive_frame(std::string_view data) {
  if (frame_size_ == 0) {
    const Result<std::size_t> frame_size = wire::get_frame_size(
        data, state_.is_trusted ? wire::max_message_bytes : small_buffer_bytes);
    if (!frame_size.ok()) {
      close_connection(frame_size.error().message);
      return 0;
    }
    // A small request stays in the stream's buffer until it is complete.
    if (*frame_size > data.size() && *frame_size <= small_buffer_bytes) return 0;
    frame_size_ = *frame_size;
    frame_ = services_.request_buffers.take_buffer();
  }
  CHECK(frame_.size() < frame_size_, "received bytes={} complete frame_size={}", frame_.size(),
        frame_size_);
  data = data.substr(0, frame_size_ - frame_.size());
  const std::size_t received_bytes = frame_.size() + data.size();
  if (received_bytes > frame_.capacity()) {
    const std::size_t capacity = select_frame_capacity(received_bytes);
    if (capacity >= min_prefaulted_bytes) {
      required_capacity_ = capacity;
      return 0;
    }
    frame_.reserve(capacity);
  }
  frame_.append(data);
  services_.received_bytes += std::ssize(data);
  has_request_ = received_bytes == frame_size_;
  if (received_bytes > small_buffer_bytes)
    services_.buffer_budget.set_charge(*this, received_bytes);
  return data.size();
}

std::size_t Connection::handle_data(std::string_view data) {
  if (data.empty()) return 0;
  std::size_t consumed_bytes = 0;
  const auto is_busy = [this] { return has_request_ || required_capacity_ > 0; };
  if (!is_busy()) {
    consumed_bytes = receive_frame(data);
    if (is_busy() || !partial_request_time_) state_.changed.notify_one();
    if (has_request_) {
      partial_request_time_.reset();
      request_time_ = services_.runtime.get_scheduler().get_recent_time();
    } else if (!partial_request_time_) {
      partial_request_time_ = services_.runtime.get_monotonic_time();
    }
  }
  if (is_busy() && consumed_bytes < data.size() && !state_.is_closed) {
    has_paused_stream_ = true;
    stream_->pause_reading();
  }
  return consumed_bytes;
}

std::string Connection::refuse_plain_text(std::string_view input) {
  constexpr std::string_view reason = "this cluster requires TLS; add tls=true to the URI";
  services_.monitor.record_closed_connection(state_.peer_address, reason);
  const Result<std::size_t> size = wire::get_frame_size(input);
  if (!size.ok() || *size != input.size()) return {};
  const Result<wire::Message> message = wire::parse_message(input);
  if (!message.ok()) return {};
  document::Builder reply(begin_reply_frame(*message, 0));
  append_error_fields(reply.append_double("ok", 0), ErrorCode::protocol_error, reason);
  std::string frame = reply.finish();
  wire::finish_frame(frame, 0);
  return frame;
}

void Connection::handle_close(const Error& /*error*/) {
  state_.is_closed = true;
  stream_.reset();
  services_.connection_limiter.remove_member(*this);
  Context* command = state_.running_command;
  if (command != nullptr && command->expects_reply)
    command->interrupt("its client's disconnection");
  state_.changed.notify_one();
}

std::optional<MonotonicTime> Connection::defer_close() {
  const MonotonicTime deadline = request_time_ + half_close_timeout;
  // On a saturated router, the request has waited in its socket before request_time_.
  if (!has_request_ || services_.runtime.get_monotonic_time() >= deadline ||
      services_.runtime.get_network().get_input_delay() > Duration()) {
    return std::nullopt;
  }
  has_paused_stream_ = true;
  stream_->pause_reading();
  return deadline;
}

void Connection::prefetch_state() const {
  prefetch_bytes(this, sizeof(*this));
  services_.request_buffers.prefetch_buffer();
}

void Connection::handle_drain() {
  services_.reply_buffers.return_buffer(stream_->release_output_buffer());
  if (is_awaiting_drain_) state_.changed.notify_one();
}

void Connection::handle_eviction() {
  // An unacknowledged write would outlive the connection, and keep its request without a charge.
  is_evicted_ = true;
  if (state_.running_command != nullptr)
    state_.running_command->interrupt("max_client_buffer_bytes");
  close_connection("the buffers of all clients exceed max_client_buffer_bytes");
}

MonotonicTime Connection::get_idle_start_time() const {
  if (!state_.is_trusted) return accept_time_;
  return has_request_ ? no_deadline : request_time_;
}

void Connection::handle_displacement() {
  close_connection("the router has max_connection_count connections, and this client has most");
}

void Connection::close_connection(std::string_view reason) {
  if (state_.is_closed) return;
  services_.monitor.record_closed_connection(state_.peer_address, reason);
  handle_close({});
}

}  // namespace waybill::router
