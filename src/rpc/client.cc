#include "rpc/client.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>

#include "rpc/fragments.h"
#include "rpc/handshake.h"
#include "rpc/reverse_streams.h"
#include "runtime/executor.h"
#include "runtime/task_group.h"

namespace waybill::rpc {
namespace {

constexpr std::size_t max_unsent_bytes = 64 * mebibyte;
constexpr Duration min_verification_interval = 400ms;
// Replacing a connection sooner would waste its handshake, and add another to the peer's backlog.
constexpr Duration handshake_timeout = 10s;

Error make_malformed_reply_error() { return {ErrorCode::protocol_error, "malformed reply", true}; }

}  // namespace

// The calls to one peer, and the stream that carries them when there is one.
class Client::Connection final : StreamHandler {
 public:
  Connection(Client& client, Peer peer)
      : client_(client),
        runtime_(client.runtime_),
        peer_(std::move(peer)),
        parsing_tasks_(runtime_, WorkClass::bulk) {}
  ~Connection() { close_stream(make_error(ErrorCode::cancelled, "the client was destroyed")); }

  Status send_request(PendingCall& call, const google::protobuf::MessageLite& request) {
    const MonotonicTime now = runtime_.get_scheduler().get_recent_time();
    close_silent_stream(now);
    if (!stream_) RETURN_IF_ERROR(open_stream());
    FrameHeader header{FrameKind::request, call.method.id, last_call_id_ + 1,
                       runtime_.get_hybrid_clock().get_time()};
    if (call.deadline != no_deadline) header.timeout = std::max(call.deadline, now) - now;
    header.version = version_;
    header.work_class = call.method.work_class == WorkClass::control
                            ? WorkClass::control
                            : std::max(call.method.work_class, get_work_class(runtime_));
    header.allowed_delay = runtime_.get_pacer().get_allowed_delay();
    if (version_ >= first_admission_version) header.admission = call.admission;
    ASSIGN_OR_RETURN(const OutgoingFrame frame, OutgoingFrame::create(header, &request));
    const bool is_urgent = FrameWriter::is_urgent(frame, header.work_class);
    if ((is_urgent ? stream_->get_unsent_bytes() : writer_->get_owned_bytes()) > max_unsent_bytes) {
      send_ping();
      return make_error(ErrorCode::overloaded, "more than {} bytes are queued for {}",
                        max_unsent_bytes, peer_.address);
    }
    // abandon_call does not withdraw a control request.
    call.is_request_borrowed =
        writer_->write_frame(frame, header.work_class,
                             call.may_borrow_request && header.work_class != WorkClass::control);
    call.id = ++last_call_id_;
    call.connection = this;
    calls_.push_back(call);
    if (unindexed_call_ == nullptr) {
      unindexed_call_ = &call;
    } else {
      calls_by_id_.emplace(call.id, &call);
    }
    return {};
  }

  void abandon_call(PendingCall& call) {
    remove_from_index(call);
    // A control request is often a notification, whose caller does not wait for the reply.
    if (call.method.work_class != WorkClass::control && !writer_->withdraw_frame(call.id)) {
      std::ignore = send_frame({FrameKind::cancel, 0, call.id}, nullptr);
    }
    send_ping();
  }

  void verify_delivery() {
    const MonotonicTime now = runtime_.get_monotonic_time();
    if (now < next_verification_time_) return;
    next_verification_time_ = now + min_verification_interval;
    const std::uint64_t first_unsent_id =
        writer_->find_lowest_call_id().value_or(last_call_id_ + 1);
    std::ignore = send_frame({FrameKind::ping, 0, first_unsent_id - 1}, nullptr);
  }

  void verify_liveness() {
    close_silent_stream(runtime_.get_monotonic_time());
    if (!stream_) return;
    verify_delivery();
    send_ping();
  }

  void list_memory(PrefetchList& list) const {
    list.add_bytes(this,
                   reinterpret_cast<const char*>(&peer_) - reinterpret_cast<const char*>(this));
    if (stream_) stream_->list_memory(list);
  }

  MonotonicTime get_silence_deadline() const {
    return last_input_time_ + client_.options_.silence_timeout;
  }
  bool has_received_data() const { return last_input_time_ != MonotonicTime(); }
  bool is_handshaking() const {
    return stream_ && stream_->is_handshaking() &&
           runtime_.get_monotonic_time() < open_time_ + handshake_timeout;
  }
  MonotonicTime get_credit_time() const { return credit_time_; }
  const Peer& get_peer() const { return peer_; }
  std::uint16_t get_version() const { return version_; }

 private:
  using MessagePointer = std::unique_ptr<google::protobuf::MessageLite>;
  using ReplyStage = PendingCall::ReplyStage;

  void close_silent_stream(MonotonicTime now) {
    if (!ping_deadline_ || now <= *ping_deadline_ || is_handshaking()) return;
    close_stream(make_error(ErrorCode::unavailable, "no answer to a ping"));
  }

  Status open_stream() {
    open_time_ = runtime_.get_monotonic_time();
    if (client_.reverse_streams_ != nullptr) stream_ = client_.reverse_streams_->take_stream(peer_);
    if (!stream_) stream_ = runtime_.get_network().connect(peer_.address, Channel::internal);
    stream_->set_handler(*this);
    writer_.emplace(*stream_);
    Hello hello = make_hello(client_.identity_, peer_);
    if (peer_.set_id == 0) hello.set_target_set_id(client_.get_default_set_id_());
    return send_frame({FrameKind::hello}, &hello);
  }

  Status send_frame(FrameHeader header, const google::protobuf::MessageLite* body) {
    header.time = runtime_.get_hybrid_clock().get_time();
    return write_frame(*stream_, header, body);
  }

  void send_ping() {
    if (ping_deadline_ || !send_frame({FrameKind::ping}, nullptr).ok()) return;
    ping_deadline_ = runtime_.get_deadline_after(client_.options_.silence_timeout);
  }

  void finish_call(PendingCall& call, Status status) {
    if (call.is_request_borrowed) writer_->withdraw_frame(call.id);
    remove_from_index(call);
    call.unlink();
    call.connection = nullptr;
    call.status = std::move(status);
    call.is_finished = true;
    call.finished.notify_all();
  }

  void fail_calls(const Error& error) {
    while (!calls_.empty()) finish_call(calls_.front(), error);
    writer_.reset();
    stream_.reset();
    assembler_ = {};
    version_ = client_.identity_.versions.oldest;
    ping_deadline_.reset();
  }

  void close_stream(const Error& cause) {
    Error error = make_error(ErrorCode::unavailable, "connection to {} at {} failed: {}",
                             peer_.name, peer_.address, cause.message);
    error.outcome_unknown = stream_ && stream_->was_connected();
    fail_calls(error);
  }

  void remove_from_index(const PendingCall& call) {
    if (&call == unindexed_call_) {
      unindexed_call_ = nullptr;
    } else {
      calls_by_id_.erase(call.id);
    }
  }

  PendingCall* find_call(std::uint64_t call_id) const {
    if (unindexed_call_ != nullptr && unindexed_call_->id == call_id) return unindexed_call_;
    const auto found = calls_by_id_.find(call_id);
    return found == calls_by_id_.end() ? nullptr : found->second;
  }

  void handle_answer(const Frame& frame) {
    runtime_.get_hybrid_clock().observe_time(frame.header.time);
    const ServerLoad load = ServerLoad::decode_field(frame.header.method_id);
    if (load.is_busy) runtime_.get_pacer().record_busy_reply();
    PendingCall* call = find_call(frame.header.call_id);
    if (call == nullptr) return;
    if (call != std::exchange(prefetched_call_, nullptr)) call->caller_memory.prefetch_all();
    // Replies mostly have the order of their requests.
    if (const auto next = std::next(calls_.iterator_to(*call)); next != calls_.end())
      prefetch_bytes(&*next, sizeof(PendingCall));
    call->admitted_percent = load.admitted_percent;
    if (frame.header.kind == FrameKind::error)
      return finish_call(*call, parse_error_body(frame.body));
    const bool is_read =
        (call->reply_reader != nullptr && call->reply_reader->read_reply(frame.body)) ||
        parse_body(frame.body, call->reply);
    finish_call(*call, is_read ? Status() : make_malformed_reply_error());
  }

  Task<> parse_large_reply(MessagePointer empty_reply, AssembledFrame assembled) {
    const std::uint64_t call_id = assembled.frame.header.call_id;
    runtime_.get_hybrid_clock().observe_time(assembled.frame.header.time);
    const MessagePointer reply = co_await run_in_background(
        runtime_, ThreadPool::compute,
        [message = std::move(empty_reply), owned = std::move(assembled)]() mutable {
          const AssembledFrame freed_on_return = std::move(owned);
          return parse_body(freed_on_return.frame.body, *message) ? std::move(message) : nullptr;
        });
    PendingCall* call = find_call(call_id);
    if (call == nullptr) co_return;
    if (reply) call->method.swap_replies(call->reply, *reply);
    finish_call(*call, reply ? Status() : make_malformed_reply_error());
  }

  Status handle_fragment(const Frame& fragment) {
    ASSIGN_OR_RETURN(std::optional<AssembledFrame> assembled, assembler_.add_fragment(fragment));
    PendingCall* call = find_call(fragment.header.call_id);
    if (call == nullptr || call->reply_stage == ReplyStage::parsing) return {};
    call->reply_stage = ReplyStage::arriving;
    if (!assembled) return {};
    const FrameKind kind = assembled->frame.header.kind;
    if (kind == FrameKind::reply && assembled->requires_background_parsing()) {
      call->reply_stage = ReplyStage::parsing;
      parsing_tasks_.spawn_inline(
          parse_large_reply(MessagePointer(call->reply.New()), *std::move(assembled)));
    } else if (kind == FrameKind::reply || kind == FrameKind::error) {
      handle_answer(assembled->frame);
    }
    return {};
  }

  // A pong follows the replies to all earlier requests that the server is no longer running.
  Status handle_pong(const Frame& frame) const {
    const auto unanswered_count = std::ranges::count_if(calls_, [&](const PendingCall& call) {
      return call.id <= frame.header.call_id && call.reply_stage != ReplyStage::parsing;
    });
    Pong pong;
    if (parse_body(frame.body, pong) &&
        std::cmp_less_equal(unanswered_count, pong.running_request_count())) {
      return {};
    }
    WAYBILL_PROBE(runtime_, "pong_revealed_lost_frame");
    return make_error(ErrorCode::unavailable, "a request or a reply was lost");
  }

  Status handle_extension(const Frame& frame) const {
    Extension extension;
    if (!parse_body(frame.body, extension)) return make_malformed_reply_error();
    if (PendingCall* call = find_call(frame.header.call_id)) {
      call->deadline =
          std::max(call->deadline, runtime_.get_deadline_after(1ms * extension.timeout_ms()));
    }
    return {};
  }

  Status handle_acceptance(const Frame& frame) {
    Acceptance acceptance;
    if (!parse_body(frame.body, acceptance) ||
        !client_.identity_.versions.contains(acceptance.version())) {
      return make_error(ErrorCode::protocol_error, "the server chose protocol version {}",
                        acceptance.version());
    }
    RETURN_IF_ERROR(check_release(peer_.name, ClusterVersion{acceptance.newest_cluster_version()},
                                  client_.identity_));
    version_ = acceptance.version();
    return {};
  }

  Status handle_frame(const Frame& frame) {
    switch (frame.header.kind) {
      case FrameKind::reply:
      case FrameKind::error:
        handle_answer(frame);
        return {};
      case FrameKind::fragment:
        return handle_fragment(frame);
      case FrameKind::credit:
        credit_time_ = last_input_time_;
        writer_->handle_credit(frame.header);
        return {};
      case FrameKind::pong:
        writer_->reopen_window();
        return handle_pong(frame);
      case FrameKind::extension:
        return handle_extension(frame);
      case FrameKind::acceptance:
        return handle_acceptance(frame);
      default:
        return make_error(ErrorCode::protocol_error, "unexpected frame kind={}",
                          to_underlying(frame.header.kind));
    }
  }

  // Returns the number of bytes consumed.
  Result<std::size_t> handle_frames(std::string_view data) {
    for (std::size_t offset = 0;;) {
      ASSIGN_OR_RETURN(const std::optional<Frame> frame,
                       parse_frame(data.substr(offset), max_body_bytes));
      if (!frame) {
        assembler_.write_credit(*stream_, data.size());
        stream_->reserve_input(get_frame_size(data.substr(offset)));
        return offset;
      }
      if (frame->header.kind == FrameKind::refusal) {
        fail_calls(parse_error_body(frame->body));
        return offset;
      }
      RETURN_IF_ERROR(handle_frame(*frame));
      offset += frame->get_size();
    }
  }

  std::size_t handle_data(std::string_view data) override {
    ping_deadline_.reset();
    last_input_time_ = runtime_.get_scheduler().get_recent_time();
    const Result<std::size_t> consumed_bytes = handle_frames(data);
    if (consumed_bytes.ok()) return *consumed_bytes;
    close_stream(consumed_bytes.error());
    return 0;
  }

  void prefetch_state() const override {
    if (calls_.empty()) return;
    // An older call is more likely a write, whose reply takes longer.
    prefetched_call_ = &calls_.back();
    prefetch_bytes(prefetched_call_, sizeof(PendingCall));
    prefetched_call_->caller_memory.prefetch_all();
  }

  void handle_drain() override { writer_->write_fragments(); }

  void handle_close(const Error& error) override { close_stream(error); }

  // Every call uses the fields down to assembler_.
  Client& client_;
  Runtime& runtime_;
  std::unique_ptr<Stream> stream_;
  IntrusiveList<PendingCall> calls_;
  // One of calls_, or null. The others are in calls_by_id_. With many peers, a connection rarely
  // has a second call.
  PendingCall* unindexed_call_ = nullptr;
  // Only for comparison, since it may have been destroyed.
  mutable const PendingCall* prefetched_call_ = nullptr;
  std::uint64_t last_call_id_ = 0;
  std::uint16_t version_ = client_.identity_.versions.oldest;
  MonotonicTime last_input_time_;
  // Set while a ping is unanswered and nothing else has arrived.
  std::optional<MonotonicTime> ping_deadline_;
  // Set while stream_ is.
  std::optional<FrameWriter> writer_;
  FrameAssembler assembler_;
  absl::flat_hash_map<std::uint64_t, PendingCall*> calls_by_id_;
  Peer peer_;
  MonotonicTime open_time_;
  MonotonicTime credit_time_ = MonotonicTime::min();
  MonotonicTime next_verification_time_ = MonotonicTime::min();
  TaskGroup parsing_tasks_;
};

Client::PendingCall::~PendingCall() {
  if (connection != nullptr) connection->abandon_call(*this);
}

MonotonicTime Client::PendingCall::get_deadline() const {
  if (connection == nullptr || reply_stage == ReplyStage::awaited) return deadline;
  if (reply_stage == ReplyStage::parsing) return no_deadline;
  return std::max(deadline, connection->get_silence_deadline());
}

void Client::PendingCall::verify_delivery() const {
  if (connection != nullptr) connection->verify_delivery();
}

Client::Client(Runtime& runtime, Identity identity, ClientOptions options)
    : runtime_(runtime), identity_(std::move(identity)), options_(options) {}

Client::~Client() = default;

void Client::verify_connection(const Peer& peer) {
  const auto found = connections_.find(peer);
  if (found != connections_.end()) found->second->verify_liveness();
}

std::uint16_t Client::get_protocol_version(const Peer& peer) const {
  const auto found = connections_.find(peer);
  return found == connections_.end() ? identity_.versions.oldest : found->second->get_version();
}

bool Client::has_received_data(const Peer& peer) const {
  const auto found = connections_.find(peer);
  return found != connections_.end() && found->second->has_received_data();
}

bool Client::is_handshaking(const Peer& peer) const {
  const auto found = connections_.find(peer);
  return found != connections_.end() && found->second->is_handshaking();
}

MonotonicTime Client::get_credit_time(const Peer& peer) const {
  const auto found = connections_.find(peer);
  return found == connections_.end() ? MonotonicTime::min() : found->second->get_credit_time();
}

Client::ConnectionHandle Client::get_connection(const Peer& peer) {
  std::unique_ptr<Connection>& connection = connections_[peer];
  if (!connection) connection = std::make_unique<Connection>(*this, peer);
  return connection.get();
}

void Client::list_memory(ConnectionHandle connection, PrefetchList& list) {
  connection->list_memory(list);
}

void Client::start_call(PendingCall& pending, const MethodDescriptor& method,
                        ConnectionHandle connection, const google::protobuf::MessageLite& request,
                        MonotonicTime deadline) {
  pending.method = method;
  pending.deadline = deadline;
  pending.status = connection->send_request(pending, request);
  pending.is_finished = !pending.status.ok();
}

Status Client::PendingCall::take_status() {
  if (is_finished) return std::move(status);
  const Peer& peer = connection->get_peer();
  Error error = make_error(ErrorCode::timeout, "no reply from {} at {} before the deadline",
                           peer.name, peer.address);
  error.outcome_unknown = true;
  return error;
}

}  // namespace waybill::rpc
