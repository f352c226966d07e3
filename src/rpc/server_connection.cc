#include "rpc/server_connection.h"

#include <algorithm>

namespace waybill::rpc {
namespace {

constexpr std::size_t max_hello_bytes = 4 * kibibyte;
// Past this backlog of a connection's replies, only its control and point requests start.
constexpr std::size_t max_unsent_bytes = 16 * mebibyte;
// This many requests are parsed and previewed before the first of them starts.
constexpr std::size_t max_batch_frames = 32;
// After this time without a fragment, a caller's incomplete requests no longer keep out others.
constexpr Duration fragment_timeout = 1s;
// Of the credits that are sent while a request is arriving. See Client::get_credit_time.
constexpr Duration forced_credit_interval = 25ms;
// A caller that reads nothing for this long gives up its replies if the node lacks memory.
constexpr Duration stalled_output_timeout = 3s;

Error reject_frame(const Frame& frame) {
  return make_error(ErrorCode::protocol_error, "unexpected frame kind={}",
                    to_underlying(frame.header.kind));
}

}  // namespace

void ConnectionGroup::configure_io_threads(const IoOptions& options) {
  CHECK(connections.empty());
  if (options.thread_count > 0) io_threads = std::make_unique<IoThreadPool>(runtime, options);
}

Duration ConnectionGroup::measure_reply_delay() const {
  const MonotonicTime now = runtime.get_monotonic_time();
  Duration max_delay{};
  for (const ServerConnection& connection : connections) {
    const Duration delay = connection.urgent_reply_time_ - connection.drain_time_;
    if (now - connection.urgent_reply_time_ <= delay) max_delay = std::max(max_delay, delay);
  }
  return max_delay;
}

std::size_t ConnectionGroup::count_unsent_maintenance_bytes(MonotonicTime since) const {
  std::size_t byte_count = 0;
  for (const ServerConnection& connection : connections) {
    if (connection.maintenance_reply_time_ <= since) continue;
    byte_count += connection.writer_.get_queued_bytes() + connection.stream_->get_unsent_bytes();
  }
  return byte_count;
}

std::set<std::string> ConnectionGroup::list_outdated_callers(MonotonicTime since) const {
  std::set<std::string> names;
  for (const ServerConnection& connection : connections) {
    if (!connection.hello_ || connection.input_time_ <= since) continue;
    const Hello& hello = connection.hello_->hello;
    if (ClusterVersion{hello.newest_cluster_version()} < identity.newest_supported_version) {
      names.insert(hello.sender_name());
    }
  }
  return names;
}

// The request's own size does not count, so that smaller ones cannot starve it.
bool ConnectionGroup::has_large_request_capacity() const {
  const MonotonicTime since = runtime.get_scheduler().get_recent_time() - fragment_timeout;
  std::size_t byte_count = get_memory_budget(runtime, MemoryUse::large_requests).get_used_bytes();
  for (const ServerConnection& connection : connections) {
    if (connection.fragment_time_ > since)
      byte_count += connection.assembler_.count_admitted_bytes();
  }
  return byte_count < max_large_request_bytes;
}

Task<> ConnectionGroup::close_stalled_connections() {
  while (runtime.get_memory().has_excess_replies()) {
    const MonotonicTime since = runtime.get_monotonic_time() - stalled_output_timeout;
    const auto stalled = std::ranges::find_if(connections, [&](const ServerConnection& connection) {
      return connection.reported_bytes_ > 0 && connection.output_progress_time_ < since;
    });
    if (stalled == connections.end()) {
      co_await sleep_for(runtime, stalled_output_timeout / 8);
      continue;
    }
    WAYBILL_LOG(runtime, warning, "stalled_connection_closed", "peer={} unsent_bytes={}",
                stalled->stream_->get_peer_address(), stalled->reported_bytes_);
    stalled->dispatcher_.handle_close();
  }
}

ServerConnection::ServerConnection(ConnectionGroup& group, Dispatcher& dispatcher,
                                   std::unique_ptr<Stream> stream)
    : group_(group),
      runtime_(group.runtime),
      dispatcher_(dispatcher),
      stream_(runtime_, std::move(stream), [this] { handle_replacement(); }),
      caller_id_(runtime_.get_memory().allocate_caller_id()),
      writer_(*stream_) {
  stream_->set_handler(*this);
  group_.connections.push_back(*this);
}

ServerConnection::~ServerConnection() {
  runtime_.get_memory().update_unsent_bytes(caller_id_, reported_bytes_, 0);
}

// Replication has its own windows, and must not be held back by requests or hold them back.
void ServerConnection::update_unsent_bytes() {
  const std::size_t byte_count = carries_only_control_ ? 0 : writer_.get_queued_bytes();
  if (byte_count == reported_bytes_) return;
  if (byte_count < reported_bytes_ || reported_bytes_ == 0)
    output_progress_time_ = get_recent_time();
  NodeMemory& memory = runtime_.get_memory();
  memory.update_unsent_bytes(caller_id_, std::exchange(reported_bytes_, byte_count), byte_count);
  if (memory.has_excess_replies() && group_.tasks.get_task_count() == 0)
    group_.tasks.spawn(group_.close_stalled_connections());
}

FrameHeader ServerConnection::make_header(FrameKind kind, std::uint64_t call_id) const {
  return {kind, 0, call_id, runtime_.get_hybrid_clock().get_time()};
}

// Precedes any write to stream_, so that a backlog does not include the idle time before it.
void ServerConnection::update_drain_time() {
  if (stream_->get_unsent_bytes() == 0) drain_time_ = get_recent_time();
}

Status ServerConnection::send_answer(FrameKind kind, std::uint64_t call_id, WorkClass work_class,
                                     ServerLoad load, const google::protobuf::MessageLite& body,
                                     std::span<const SharedField> shared_fields) {
  FrameHeader header = make_header(kind, call_id);
  header.method_id = load.encode_field();
  ASSIGN_OR_RETURN(const OutgoingFrame frame, OutgoingFrame::create(header, &body, shared_fields));
  update_drain_time();
  const MonotonicTime now = get_recent_time();
  // A follower's pulls are control work too, and fill their connection by design.
  carries_only_control_ &= work_class == WorkClass::control;
  if (work_class <= WorkClass::point && !carries_only_control_) urgent_reply_time_ = now;
  if (work_class == WorkClass::maintenance) maintenance_reply_time_ = now;
  writer_.write_frame(frame, work_class);
  update_unsent_bytes();
  --unanswered_count_;
  return {};
}

void ServerConnection::send_error(std::uint64_t call_id, WorkClass work_class, ServerLoad load,
                                  const Error& error) {
  const Status status =
      send_answer(FrameKind::error, call_id, work_class, load, make_error_body(error), {});
  CHECK(status.ok(), "{}", status.error().message);
}

Status ServerConnection::send_extension(std::uint64_t call_id, Duration timeout) {
  Extension extension;
  extension.set_timeout_ms(to_milliseconds(timeout));
  update_drain_time();
  return write_frame(*stream_, make_header(FrameKind::extension, call_id), &extension);
}

// The size of a reply is unknown until its request has run. Point requests have the higher limit,
// so that a few readers of large documents do not hold back the others.
bool ServerConnection::is_output_blocked(WorkClass work_class) const {
  return work_class != WorkClass::control &&
         writer_.get_queued_bytes() >
             (work_class == WorkClass::point ? 2 * max_body_bytes : max_unsent_bytes);
}

// Returns false for a duplicate. Executing one would apply a request whose first copy was refused,
// and so reported as not applied.
bool ServerConnection::record_call_id(std::uint64_t call_id) {
  if (call_id > highest_call_id_) {
    recent_calls_ <<= call_id - highest_call_id_;
    highest_call_id_ = call_id;
  }
  const std::uint64_t age = highest_call_id_ - call_id;
  if (age >= recent_calls_.size() || recent_calls_[age]) return false;
  recent_calls_.set(age);
  return true;
}

void ServerConnection::receive_request(const Frame& frame, AssembledFrame* assembled) {
  runtime_.get_hybrid_clock().observe_time(frame.header.time);
  ++unanswered_count_;
  if (frame.header.allowed_delay > Duration()) stream_->allow_pacing();
  if (frame.header.work_class == WorkClass::point) {
    runtime_.get_pacer().record_request(frame.header.allowed_delay);
  }
  // Only routers take part in admission control, so members' connections never move.
  if (group_.io_threads && frame.header.admission.percent > 0)
    group_.io_threads->record_request(stream_);
  dispatcher_.receive_request(frame, assembled, stream_.get_input_time());
}

Status ServerConnection::handle_hello(const Frame& frame) {
  is_read_only_ = stream_->is_peer_read_only();
  Result<AcceptedHello> hello = check_hello(frame.body, group_.identity);
  // This node would send its own requests to the peer.
  if (hello.ok() && hello->offering_peer && is_read_only_)
    hello = make_error(ErrorCode::unauthorized, "a read-only credential cannot serve requests");
  if (!hello.ok()) {
    const ErrorBody body = make_error_body(hello.error());
    RETURN_IF_ERROR(write_frame(*stream_, make_header(FrameKind::refusal, 0), &body));
    return hello.error();
  }
  hello_ = *hello;
  if (hello->offering_peer) return {};
  Acceptance acceptance;
  acceptance.set_version(hello->version);
  acceptance.set_newest_cluster_version(to_underlying(group_.identity.newest_supported_version));
  return write_frame(*stream_, make_header(FrameKind::acceptance, 0), &acceptance);
}

Status ServerConnection::handle_fragment(const Frame& fragment) {
  group_.fragment_time = fragment_time_ = get_recent_time();
  const auto admit_frame = [this] { return group_.has_large_request_capacity(); };
  ASSIGN_OR_RETURN(std::optional<AssembledFrame> assembled,
                   assembler_.add_fragment(fragment, admit_frame));
  if (!assembled) return {};
  if (assembled->is_refused) {
    ++unanswered_count_;
    dispatcher_.refuse_request(
        fragment.header.call_id,
        make_error(ErrorCode::overloaded, "large requests hold {} bytes on {}",
                   max_large_request_bytes, group_.identity.member_name));
    return {};
  }
  if (assembled->frame.header.kind != FrameKind::request) return reject_frame(assembled->frame);
  // The assembler has discarded duplicates, and later calls may have overtaken this one.
  receive_request(assembled->frame, &*assembled);
  return {};
}

Status ServerConnection::handle_frame(const Frame& frame) {
  if (frame.header.kind == FrameKind::hello) return hello_ ? Status() : handle_hello(frame);
  if (!hello_ || hello_->offering_peer) return reject_frame(frame);
  switch (frame.header.kind) {
    case FrameKind::request:
      if (record_call_id(frame.header.call_id)) receive_request(frame, nullptr);
      return {};
    case FrameKind::fragment:
      return handle_fragment(frame);
    case FrameKind::cancel:
      if (dispatcher_.cancel_request(frame.header.call_id)) return {};
      writer_.withdraw_frame(frame.header.call_id);
      update_unsent_bytes();
      dispatcher_.handle_output_progress();
      return {};
    case FrameKind::credit:
      writer_.handle_credit(frame.header);
      update_unsent_bytes();
      return {};
    case FrameKind::ping: {
      writer_.reopen_window();
      update_unsent_bytes();
      Pong pong;
      pong.set_running_request_count(unanswered_count_ + writer_.get_queued_count());
      return write_frame(*stream_, make_header(FrameKind::pong, frame.header.call_id), &pong);
    }
    default:
      return reject_frame(frame);
  }
}

Result<std::size_t> ServerConnection::handle_frames(std::string_view data) {
  // Only small frames accumulate in the stream, so the peer has stopped reading.
  if (stream_->get_unsent_bytes() > max_unsent_bytes) {
    stream_->pause_reading();
    return std::size_t{0};
  }
  update_drain_time();
  std::size_t offset = 0;
  for (std::size_t frame_count = 1;; ++frame_count) {
    ASSIGN_OR_RETURN(const std::optional<Frame> frame,
                     parse_frame(data.substr(offset), hello_ ? max_body_bytes : max_hello_bytes));
    if (!frame) break;
    RETURN_IF_ERROR(handle_frame(*frame));
    offset += frame->get_size();
    if (frame_count % max_batch_frames == 0) dispatcher_.start_requests();
  }
  dispatcher_.start_requests();
  const MonotonicTime now = get_recent_time();
  input_time_ = now;
  if (group_.io_threads) group_.io_threads->record_input(stream_);
  const bool is_credit_due = now >= forced_credit_time_ && hello_ && !hello_->offering_peer &&
                             (offset < data.size() || assembler_.count_admitted_bytes() > 0);
  if (is_credit_due) forced_credit_time_ = now + forced_credit_interval;
  assembler_.write_credit(*stream_, data.size(), is_credit_due);
  stream_->reserve_input(get_frame_size(data.substr(offset)));
  return offset;
}

std::size_t ServerConnection::handle_data(std::string_view data) {
  const Result<std::size_t> consumed_bytes = handle_frames(data);
  if (!consumed_bytes.ok()) {
    WAYBILL_LOG(runtime_, warning, "internal_connection_refused", "peer={} cause={}",
                stream_->get_peer_address(), consumed_bytes.error().message);
    dispatcher_.handle_close();
    return 0;
  }
  if (hello_ && hello_->offering_peer) {
    group_.reverse_streams.add_stream(*hello_->offering_peer, stream_.release());
    dispatcher_.handle_close();
    return data.size();
  }
  return *consumed_bytes;
}

void ServerConnection::handle_replacement() {
  stream_->set_handler(*this);
  writer_.set_stream(*stream_);
  if (stream_->get_unsent_bytes() == 0) handle_drain();
}

void ServerConnection::handle_drain() {
  drain_time_ = get_recent_time();
  writer_.write_fragments();
  update_unsent_bytes();
  stream_->resume_reading();
  dispatcher_.handle_output_progress();
}

}  // namespace waybill::rpc
