#include "rpc/client.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>

#include "rpc/frame.h"
#include "rpc/frame.pb.h"
#include "runtime/network.h"

namespace waybill::rpc {
namespace {

constexpr std::size_t max_unsent_bytes = 64 * mebibyte;
constexpr Duration min_verification_interval = 100ms;

}  // namespace

// The calls to one peer, and the stream that carries them when there is one.
class Client::Connection final : StreamHandler {
 public:
  Connection(Client& client, Peer peer)
      : client_(client), runtime_(client.runtime_), peer_(std::move(peer)) {}
  ~Connection() { close_stream(make_error(ErrorCode::cancelled, "the client was destroyed")); }

  Status send_request(PendingCall& call, std::uint16_t method_id,
                      const google::protobuf::MessageLite& request) {
    if (ping_deadline_ && runtime_.get_monotonic_time() > *ping_deadline_) {
      close_stream(make_error(ErrorCode::unavailable, "no answer to a ping"));
    }
    if (!stream_) RETURN_IF_ERROR(open_stream());
    if (stream_->get_unsent_bytes() > max_unsent_bytes) {
      send_ping();
      return make_error(ErrorCode::overloaded, "more than {} bytes are queued for {}",
                        max_unsent_bytes, peer_.address);
    }
    call.id = ++last_call_id_;
    RETURN_IF_ERROR(send_frame({FrameKind::request, method_id, call.id}, &request));
    call.connection = this;
    calls_.push_back(call);
    calls_by_id_.emplace(call.id, &call);
    return {};
  }

  void abandon_call(PendingCall& call) {
    calls_by_id_.erase(call.id);
    send_ping();
  }

  void verify_delivery() {
    const MonotonicTime now = runtime_.get_monotonic_time();
    if (now < next_verification_time_) return;
    next_verification_time_ = now + min_verification_interval;
    std::ignore = send_frame({FrameKind::ping, 0, last_call_id_}, nullptr);
  }

  const Peer& get_peer() const { return peer_; }

 private:
  Status open_stream() {
    stream_ = runtime_.get_network().connect(peer_.address, Channel::internal);
    stream_->set_handler(*this);
    Hello hello;
    hello.set_format_version(format_version);
    hello.set_cluster_id(client_.identity_.cluster_id);
    hello.set_target_name(peer_.name);
    hello.set_target_set_id(peer_.set_id != 0 ? peer_.set_id : client_.get_default_set_id_());
    hello.set_sender_name(client_.identity_.member_name);
    hello.set_is_member(!client_.identity_.set_name.empty());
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
    calls_by_id_.erase(call.id);
    call.unlink();
    call.connection = nullptr;
    call.status = std::move(status);
    call.is_finished = true;
    call.finished.notify_all();
  }

  void fail_calls(const Error& error) {
    while (!calls_.empty()) finish_call(calls_.front(), error);
    stream_.reset();
    ping_deadline_.reset();
  }

  void close_stream(const Error& cause) {
    Error error = make_error(ErrorCode::unavailable, "connection to {} at {} failed: {}",
                             peer_.name, peer_.address, cause.message);
    error.outcome_unknown = stream_ && stream_->was_connected();
    fail_calls(error);
  }

  void handle_reply(const Frame& frame) {
    const auto found = calls_by_id_.find(frame.header.call_id);
    if (found == calls_by_id_.end()) return;
    PendingCall& call = *found->second;
    if (frame.header.kind == FrameKind::error) {
      finish_call(call, parse_error_body(frame.body));
    } else if (call.reply.ParseFromArray(frame.body.data(), static_cast<int>(frame.body.size()))) {
      finish_call(call, {});
    } else {
      finish_call(call, Error{ErrorCode::protocol_error, "malformed reply", true});
    }
  }

  // A pong follows the replies to all earlier requests that the server is no longer running.
  bool reveals_lost_frame(const Frame& frame) const {
    Pong pong;
    if (!pong.ParseFromArray(frame.body.data(), static_cast<int>(frame.body.size()))) return true;
    const auto unanswered_count = std::ranges::count_if(
        calls_, [&](const PendingCall& call) { return call.id <= frame.header.call_id; });
    return std::cmp_greater(unanswered_count, pong.running_request_count());
  }

  std::size_t handle_data(std::string_view data) override {
    ping_deadline_.reset();
    std::size_t offset = 0;
    while (true) {
      const Result<std::optional<Frame>> parsed = parse_frame(data.substr(offset), max_body_bytes);
      if (!parsed.ok()) {
        close_stream(parsed.error());
        return offset;
      }
      if (!parsed->has_value()) {
        stream_->reserve_input(get_frame_size(data.substr(offset)));
        return offset;
      }
      const Frame& frame = **parsed;
      if (frame.header.kind == FrameKind::refusal) {
        fail_calls(parse_error_body(frame.body));
        return offset;
      }
      if (frame.header.kind == FrameKind::pong && reveals_lost_frame(frame)) {
        WAYBILL_PROBE(runtime_, "pong_revealed_lost_frame");
        close_stream(make_error(ErrorCode::unavailable, "a request or a reply was lost"));
        return offset;
      }
      if (frame.header.kind == FrameKind::reply || frame.header.kind == FrameKind::error) {
        runtime_.get_hybrid_clock().observe_time(frame.header.time);
        handle_reply(frame);
      }
      offset += frame.get_size();
    }
  }

  void handle_close(const Error& error) override { close_stream(error); }

  Client& client_;
  Runtime& runtime_;
  Peer peer_;
  std::unique_ptr<Stream> stream_;
  IntrusiveList<PendingCall> calls_;
  absl::flat_hash_map<std::uint64_t, PendingCall*> calls_by_id_;
  std::uint64_t last_call_id_ = 0;
  // Set while a ping is unanswered and nothing else has arrived.
  std::optional<MonotonicTime> ping_deadline_;
  MonotonicTime next_verification_time_ = MonotonicTime::min();
};

Client::PendingCall::~PendingCall() {
  if (connection != nullptr) connection->abandon_call(*this);
}

void Client::PendingCall::verify_delivery() const {
  if (connection != nullptr) connection->verify_delivery();
}

Client::Client(Runtime& runtime, Identity identity, ClientOptions options)
    : runtime_(runtime), identity_(std::move(identity)), options_(options) {}

Client::~Client() = default;

void Client::start_call(PendingCall& pending, std::uint16_t method_id, const Peer& peer,
                        const google::protobuf::MessageLite& request) {
  std::unique_ptr<Connection>& connection = connections_[peer];
  if (!connection) connection = std::make_unique<Connection>(*this, peer);
  pending.status = connection->send_request(pending, method_id, request);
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
