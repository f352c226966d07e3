#include "rpc/server.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bitset>

#include "rpc/frame.h"
#include "rpc/frame.pb.h"

namespace waybill::rpc {
namespace {

constexpr std::size_t max_hello_bytes = 4 * kibibyte;
// Past this backlog of replies, the connection's requests are not read until it drains.
constexpr std::size_t max_unsent_bytes = 16 * mebibyte;
// This many requests are parsed and previewed before the first of them starts.
constexpr std::size_t max_batch_frames = 32;

struct PreparedFrame {
  explicit PreparedFrame(const Frame& parsed) : frame(parsed) {}

  Frame frame;
  // Serves a request frame. It has no effect unless it is started.
  std::optional<Task<>> request;
};
using FrameBatch = absl::InlinedVector<PreparedFrame, max_batch_frames>;

// Returns the number of complete frames at the start of `data`, up to `max_count`.
std::size_t count_frames(std::string_view data, std::size_t max_count) {
  std::size_t count = 0;
  for (; count < max_count; ++count) {
    const Result<std::optional<Frame>> frame = parse_frame(data, max_body_bytes);
    if (!frame.ok() || !frame->has_value()) break;
    data.remove_prefix((*frame)->get_size());
  }
  return count;
}

Result<Hello> parse_hello(const Frame& frame, const Identity& identity) {
  Hello hello;
  if (!hello.ParseFromArray(frame.body.data(), static_cast<int>(frame.body.size()))) {
    return make_error(ErrorCode::wrong_peer, "malformed handshake");
  }
  if (hello.format_version() != format_version) {
    return make_error(ErrorCode::wrong_peer, "{} supports format_version={}, but {} sent {}",
                      identity.member_name, format_version, hello.sender_name(),
                      hello.format_version());
  }
  if (hello.cluster_id() != identity.cluster_id) {
    return make_error(ErrorCode::wrong_peer, "{} has cluster_id={}, but {} has cluster_id={}",
                      identity.member_name, identity.cluster_id, hello.sender_name(),
                      hello.cluster_id());
  }
  if (hello.target_name() != identity.member_name && hello.target_name() != identity.set_name) {
    return make_error(ErrorCode::wrong_peer, "{} expected {}, but reached {}", hello.sender_name(),
                      hello.target_name(), identity.member_name);
  }
  return hello;
}

}  // namespace

class Server::Connection final : StreamHandler, public TurnQueue::Entry {
 public:
  Connection(Server& server, std::uint64_t id, std::unique_ptr<Stream> stream)
      : server_(server), id_(id), stream_(std::move(stream)) {
    stream_->set_handler(*this);
  }

  Status send_frame(FrameKind kind, std::uint64_t call_id,
                    const google::protobuf::MessageLite* body,
                    std::span<const SharedField> shared_fields = {}) {
    return write_frame(*stream_, make_header(kind, call_id), body, shared_fields);
  }

  void send_error(FrameKind kind, std::uint64_t call_id, const Error& error) {
    write_error_frame(*stream_, make_header(kind, call_id), error);
  }

  void record_answer() { --running_request_count_; }

  // A member with an empty disk learns its set's identifier while connections are open, and while
  // their requests wait. So this precedes both the handler and the reply.
  Status check_set_id() const {
    if (target_set_id_ == 0) return {};
    const std::uint64_t set_id = server_.get_set_id_();
    if (set_id == 0 || set_id == target_set_id_) return {};
    return make_error(ErrorCode::wrong_peer,
                      "replica set {} has id={:016x}, expected id={:016x}: it was formed again "
                      "from empty data directories; see 'A lost replica set' in operations.md",
                      server_.identity_.set_name, set_id, target_set_id_);
  }

 private:
  FrameHeader make_header(FrameKind kind, std::uint64_t call_id) const {
    return {kind, 0, call_id, server_.runtime_.get_hybrid_clock().get_time()};
  }

  // Returns false for a duplicate. Executing one would apply a request whose first copy was
  // refused, and so reported as not applied.
  bool record_call_id(std::uint64_t call_id) {
    if (call_id > highest_call_id_) {
      recent_calls_ <<= call_id - highest_call_id_;
      highest_call_id_ = call_id;
    }
    const std::uint64_t age = highest_call_id_ - call_id;
    if (age >= recent_calls_.size() || recent_calls_[age]) return false;
    recent_calls_.set(age);
    return true;
  }

  Status handle_frame(PreparedFrame& prepared) {
    const Frame& frame = prepared.frame;
    const FrameKind kind = frame.header.kind;
    if (prepared.request) {
      if (!record_call_id(frame.header.call_id)) return {};
      if (const Status status = check_set_id(); !status.ok()) {
        send_error(FrameKind::error, frame.header.call_id, status.error());
        return {};
      }
      server_.runtime_.get_hybrid_clock().observe_time(frame.header.time);
      ++running_request_count_;
      server_.handlers_.spawn_inline(*std::move(prepared.request));
      return {};
    }
    if (is_accepted_ && kind == FrameKind::ping) {
      Pong pong;
      pong.set_running_request_count(running_request_count_);
      return send_frame(FrameKind::pong, frame.header.call_id, &pong);
    }
    if (kind != FrameKind::hello) {
      return make_error(ErrorCode::protocol_error, "unexpected frame kind={}", to_underlying(kind));
    }
    if (is_accepted_) return {};
    Result<Hello> hello = parse_hello(frame, server_.identity_);
    if (!hello.ok()) {
      send_error(FrameKind::refusal, 0, hello.error());
      return std::move(hello).error();
    }
    is_accepted_ = true;
    is_member_ = hello->is_member();
    target_set_id_ = hello->target_set_id();
    return {};
  }

  // Parses up to `max_count` frames from the start of `data`. The handshake is a batch by itself.
  Status prepare_batch(std::string_view data, std::size_t max_count, FrameBatch& batch) {
    while (batch.size() < (is_accepted_ ? max_count : 1)) {
      ASSIGN_OR_RETURN(const std::optional<Frame> frame,
                       parse_frame(data, is_accepted_ ? max_body_bytes : max_hello_bytes));
      if (!frame) break;
      PreparedFrame& prepared = batch.emplace_back(*frame);
      if (is_accepted_ && frame->header.kind == FrameKind::request) {
        prepared.request = server_.prepare_request({id_, frame->header.call_id},
                                                   frame->header.method_id, frame->body);
      }
      data.remove_prefix(frame->get_size());
    }
    return {};
  }

  // Returns the number of bytes consumed.
  Result<std::size_t> handle_frames(std::string_view data) {
    TurnQueue& queue = server_.turn_queue_;
    const bool has_capacity = queue.has_capacity() || is_member_ || !is_accepted_;
    const bool has_turn = std::exchange(has_turn_, false);
    if (has_capacity && !has_turn) pass_count_ = 0;
    std::size_t remaining_frame_count = has_capacity || has_turn ? get_quantum() : 0;
    if (remaining_frame_count > 0) ++pass_count_;
    std::size_t offset = 0;
    while (remaining_frame_count > 0) {
      FrameBatch batch;
      RETURN_IF_ERROR(prepare_batch(data.substr(offset),
                                    std::min(remaining_frame_count, max_batch_frames), batch));
      if (batch.empty()) {
        stream_->reserve_input(get_frame_size(data.substr(offset)));
        return offset;
      }
      queue.record_frames(batch.size());
      for (PreparedFrame& prepared : batch) {
        if (stream_->get_unsent_bytes() > max_unsent_bytes) {
          stream_->pause_reading();
          return offset;
        }
        RETURN_IF_ERROR(handle_frame(prepared));
        offset += prepared.frame.get_size();
      }
      remaining_frame_count -= batch.size();
    }
    if (offset < data.size()) {
      stream_->pause_reading();
      queue.enqueue(*this);
    }
    return offset;
  }

  std::size_t get_quantum() const {
    return TurnQueue::get_quantum(server_.connections_.size(), pass_count_);
  }

  std::size_t handle_turn() override {
    has_turn_ = true;
    stream_->resume_reading();
    return std::max<std::size_t>(1, count_frames(stream_->get_unconsumed_input(), get_quantum()));
  }

  std::size_t handle_data(std::string_view data) override {
    const Result<std::size_t> consumed_bytes = handle_frames(data);
    if (consumed_bytes.ok()) return *consumed_bytes;
    WAYBILL_LOG(server_.runtime_, warning, "internal_connection_refused", "peer={} cause={}",
                stream_->get_peer_address(), consumed_bytes.error().message);
    handle_close(consumed_bytes.error());
    return 0;
  }

  void handle_drain() override {
    if (!is_linked()) stream_->resume_reading();
  }

  void handle_close(const Error& /*error*/) override {
    server_.connections_.erase(std::uint64_t{id_});
  }

  Server& server_;
  std::uint64_t id_;
  std::unique_ptr<Stream> stream_;
  bool is_accepted_ = false;
  bool is_member_ = false;
  std::uint64_t target_set_id_ = 0;
  // The next input starts even if the TurnQueue has no capacity.
  bool has_turn_ = false;
  // Quanta started since the connection's input last found the TurnQueue empty.
  std::size_t pass_count_ = 0;
  std::uint64_t running_request_count_ = 0;
  std::uint64_t highest_call_id_ = 0;
  // Bit i is set if call highest_call_id_ - i has arrived. Older calls count as lost.
  std::bitset<128> recent_calls_;
};

Server::Server(Runtime& runtime, Identity identity)
    : runtime_(runtime), identity_(std::move(identity)), turn_queue_(runtime), handlers_(runtime) {}

Server::~Server() = default;

Status Server::listen(const std::string& address) {
  const auto handle_accept = [this](std::unique_ptr<Stream> stream) {
    const std::uint64_t id = ++last_connection_id_;
    connections_.emplace(id, std::make_unique<Connection>(*this, id, std::move(stream)));
  };
  ASSIGN_OR_RETURN(listener_,
                   runtime_.get_network().listen(address, Channel::internal, handle_accept));
  return {};
}

void Server::stop() {
  listener_.reset();
  handlers_.cancel_all();
  connections_.clear();
}

void Server::add_dispatcher(std::uint16_t method_id, Dispatcher dispatcher) {
  const bool is_new = dispatchers_.emplace(method_id, std::move(dispatcher)).second;
  CHECK(is_new, "method_id={} is already registered", method_id);
}

Task<> Server::prepare_request(Caller caller, std::uint16_t method_id, std::string_view body) {
  const auto found = dispatchers_.find(method_id);
  if (found != dispatchers_.end()) return found->second(caller, body);
  return refuse_request(caller,
                        make_error(ErrorCode::command_not_found, "{} does not serve method_id={}",
                                   identity_.member_name, method_id));
}

Task<> Server::refuse_request(Caller caller, Error error) {
  send_error(caller, error);
  co_return;
}

void Server::send_reply(Caller caller, const google::protobuf::MessageLite& reply,
                        std::span<const SharedField> shared_fields) {
  const auto found = connections_.find(caller.connection_id);
  if (found == connections_.end()) return;
  Status status = found->second->check_set_id();
  if (!status.ok()) return send_error(caller, status.error());
  status = found->second->send_frame(FrameKind::reply, caller.call_id, &reply, shared_fields);
  if (status.ok()) return found->second->record_answer();
  status.error().outcome_unknown = true;
  send_error(caller, status.error());
}

void Server::send_error(Caller caller, const Error& error) {
  const auto found = connections_.find(caller.connection_id);
  if (found == connections_.end()) return;
  found->second->send_error(FrameKind::error, caller.call_id, error);
  found->second->record_answer();
}

}  // namespace waybill::rpc
