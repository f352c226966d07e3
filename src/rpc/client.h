#pragma once

#include <google/protobuf/message_lite.h>

#include <map>
#include <memory>
#include <string>
#include <type_traits>

#include "base/prefetch.h"
#include "base/result.h"
#include "rpc/admission.h"
#include "rpc/method.h"
#include "runtime/condition.h"

namespace waybill::rpc {

class ReverseStreams;

struct ClientOptions {
  // An abandoned or timed-out call sends a ping. If nothing arrives within this time, the next call
  // replaces the connection, so a healed partition does not wait for TCP's retransmission back-off.
  // A reply that has begun to arrive is awaited until its connection is silent for this long.
  Duration silence_timeout = 1s;
};

// Reads a reply where it was received, which saves the copy into a message.
class ReplyReader {
 public:
  // `body` is valid only during the call. Returns false to have it parsed into the reply message.
  // It is not called for a reply that is parsed in the background.
  virtual bool read_reply(std::string_view body) = 0;

 protected:
  ~ReplyReader() = default;
};

// Calls other nodes over one lazily opened, multiplexed connection per peer. Requests and replies
// may be lost, delayed, duplicated or reordered. The Client must outlive its calls.
class Client {
  class Connection;

 public:
  // A peer's connection, which lasts as long as the Client. Its stream is opened on demand.
  using ConnectionHandle = Connection*;

  // One request in flight. Destroying it cancels the request: see Cancellation.
  struct PendingCall : ListHook<> {
    PendingCall(Runtime& runtime, google::protobuf::MessageLite& reply_message)
        : reply(reply_message), finished(runtime) {}
    ~PendingCall();

    // When to stop waiting: the call's deadline, which its handler can extend, or later while its
    // reply is arriving.
    MonotonicTime get_deadline() const;
    // Returns the outcome, or the timeout error if there is none yet.
    Status take_status();
    // Asks the server how many requests it is running. If that reveals a lost request or reply, the
    // connection fails, and with it this call. So a caller need not repeat one that is only queued.
    void verify_delivery() const;

    google::protobuf::MessageLite& reply;
    // Optional. Set it before start_call.
    ReplyReader* reply_reader = nullptr;
    Condition finished;
    // Null once finished.
    Connection* connection = nullptr;
    std::uint64_t id = 0;
    MethodDescriptor method{};
    MonotonicTime deadline = no_deadline;
    enum class ReplyStage : std::uint8_t { awaited, arriving, parsing };
    ReplyStage reply_stage = ReplyStage::awaited;
    // Set it before start_call if the request stays unchanged until this call finishes or is
    // destroyed. Its large fields are then copied only as they are sent.
    bool may_borrow_request = false;
    // Set it before start_call.
    Admission admission;
    // As the server stated it in its answer. Zero without one.
    std::uint8_t admitted_percent = 0;
    bool is_request_borrowed = false;
    bool is_finished = false;
    Status status;
    // What the caller uses once it has the reply.
    PrefetchList caller_memory;
  };

  Client(Runtime& runtime, Identity identity, ClientOptions options = {});
  ~Client();

  // Sends `request` once. `peer` and `request` must be valid when the task starts and are not used
  // after its first suspension. Destroying the task cancels the call. The server drops the request
  // if it has not started by `deadline`.
  //
  // Returns the handler's result, or:
  //   unavailable  the connection failed; outcome_unknown unless it was never established
  //   timeout      no reply has begun to arrive by `deadline`; outcome_unknown
  //   wrong_peer   the node at peer.address has another identity, or no protocol version in common
  //   overloaded   too much is queued for the peer; the request was not executed
  template <typename Request, typename Reply>
  Task<Result<Reply>> call(Method<Request, Reply> method, const Peer& peer,
                           const std::type_identity_t<Request>& request, MonotonicTime deadline) {
    Reply reply;
    PendingCall pending(runtime_, reply);
    start_call(pending, method, peer, request, deadline);
    while (!pending.is_finished) {
      const bool is_notified = co_await pending.finished.wait(deadline);
      if (!is_notified && pending.get_deadline() <= deadline) break;
      deadline = pending.get_deadline();
    }
    CO_RETURN_IF_ERROR(pending.take_status());
    co_return std::move(reply);
  }

  // For calls without a deadline: fails the connection to `peer`, and with it those calls, if it
  // has lost a frame, or has been silent for silence_timeout since an earlier call of this method.
  void verify_connection(const Peer& peer);

  const Identity& get_identity() const { return identity_; }
  // The version in which to write the next request to `peer`: the agreed one, or this node's oldest
  // until the peer has answered the handshake.
  std::uint16_t get_protocol_version(const Peer& peer) const;
  // Whether any connection to `peer` has delivered data.
  bool has_received_data(const Peer& peer) const;
  // Whether `peer` is reachable, but may be working through a backlog of TLS handshakes.
  bool is_handshaking(const Peer& peer) const;
  // When `peer` last reported that it is reading a large request. On a slow link, later requests
  // wait behind the fragments that the kernel holds. MonotonicTime::min() if it never has.
  MonotonicTime get_credit_time(const Peer& peer) const;
  // For a client that calls only its own replica set: supplies the set_id of peers that have none.
  void bind_set_id(SetIdSource source) { get_default_set_id_ = std::move(source); }
  // From now on, a new connection uses the stream that its peer offers in `streams`, if any.
  // `streams` must outlive the calls.
  void bind_reverse_streams(ReverseStreams& streams) { reverse_streams_ = &streams; }

  // The steps of call(), for a caller that waits for other events too. `request` is not used later,
  // except under PendingCall::may_borrow_request.
  void start_call(PendingCall& pending, const MethodDescriptor& method, const Peer& peer,
                  const google::protobuf::MessageLite& request, MonotonicTime deadline) {
    start_call(pending, method, get_connection(peer), request, deadline);
  }
  // A frequent caller keeps the result of get_connection, which is a search by the peer's strings.
  ConnectionHandle get_connection(const Peer& peer);
  // Adds the memory that start_call uses.
  static void list_memory(ConnectionHandle connection, PrefetchList& list);
  static void start_call(PendingCall& pending, const MethodDescriptor& method,
                         ConnectionHandle connection, const google::protobuf::MessageLite& request,
                         MonotonicTime deadline);

 private:
  Runtime& runtime_;
  Identity identity_;
  ClientOptions options_;
  SetIdSource get_default_set_id_ = [] { return 0; };
  ReverseStreams* reverse_streams_ = nullptr;
  std::map<Peer, std::unique_ptr<Connection>> connections_;
};

}  // namespace waybill::rpc
