#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "base/result.h"
#include "rpc/admission_controller.h"
#include "rpc/call_pool.h"
#include "rpc/method.h"
#include "rpc/reverse_streams.h"
#include "rpc/shared_reply.h"
#include "runtime/network.h"
#include "runtime/task_group.h"

namespace waybill::rpc {

struct ConnectionGroup;

// Dispatches each request at most once. A request starts as soon as it is read, unless the
// scheduler has a backlog: then it waits in its connection's queue for its class, and is dropped if
// it expires or its caller gives up meanwhile. A handler runs concurrently with others, in a
// TaskContext with the call's class and deadline. Handlers bound their own concurrency and waiting
// time. A request of several fragments is refused with overloaded while such requests, arriving,
// queued or running, exceed max_large_request_bytes.
//
// While point requests arrive faster than they start, an AdmissionController computes the share
// that can be served. Every answer states it, and refusable requests beyond it are refused
// unparsed.
//
// Running handlers refer to their owners, so call stop() before destroying those.
class Server final : Call::Owner {
 public:
  Server(Runtime& runtime, Identity identity);
  ~Server();

  // `handler` is callable as Task<Result<Reply>>(Request&&), usually a plain lambda that returns a
  // member coroutine's task. The request outlives that task, which may take it by reference.
  // It may return a SharedReply<Reply> in place of the Reply.
  template <typename Request, typename Reply, typename Handler>
  void register_handler(Method<Request, Reply> method, Handler handler) {
    register_call_handler(method, [handler = std::move(handler)](TypedCall<Request, Reply>& call) {
      return serve_call(call, handler);
    });
  }

  // For a frequent method: `handler` is callable as CallTask(TypedCall<Request, Reply>&), and so
  // needs no allocation for its messages or its frame.
  //
  // `preview` sees the small requests that are about to start, from any connection, before the
  // first of them does, so that it can prefetch their data. It must have no other effect: it may
  // see a request twice, or one that never starts.
  template <typename Request, typename Reply, typename Handler>
  void register_call_handler(
      Method<Request, Reply> method, Handler handler,
      std::type_identity_t<std::function<void(const TypedCall<Request, Reply>&)>> preview = {}) {
    using MethodCall = TypedCall<Request, Reply>;
    CallPool::Handler erased{
        .create_call = []() -> std::unique_ptr<Call> { return std::make_unique<MethodCall>(); },
        .create_coroutine = [handler = std::move(handler)](
                                Call& call) { return handler(static_cast<MethodCall&>(call)); }};
    if (preview) {
      erased.preview_request = [preview = std::move(preview)](const Call& call) {
        preview(static_cast<const MethodCall&>(call));
      };
    }
    add_method(method, std::move(erased));
  }

  // A caller with a read-only certificate gets `unauthorized` for every other method.
  // `restrict_request` clears the fields of its request that could have an effect.
  template <typename Request, typename Reply>
  void permit_read_only_callers(
      Method<Request, Reply> method,
      std::type_identity_t<void (*)(Request&)> restrict_request = nullptr) {
    read_only_methods_[method.id] = [restrict_request](google::protobuf::MessageLite& request) {
      if (restrict_request != nullptr) restrict_request(static_cast<Request&>(request));
    };
  }

  Status listen(const std::string& address);
  // Requires a successful listen().
  std::uint16_t get_port() const { return listener_->get_port(); }
  // Closes the listener and all connections, and cancels running handlers.
  void stop();

  // For a `caller` that cannot connect to `own_address`: opens a connection to it, on which it can
  // call this server. No effect while the previous one is open and unused. The caller must support
  // protocol version 3.
  void offer_reverse_stream(const Peer& caller, const std::string& own_address);
  // Closes the unused connection of offer_reverse_stream, if any.
  void withdraw_reverse_stream(const Peer& caller);
  // The streams that other servers have offered to this node. See Client::bind_reverse_streams.
  ReverseStreams& get_reverse_streams();

  // For a running handler of a method with Cancellation::at_any_time: moves the request's deadline
  // to `timeout` from now, here and in the caller. The request must say that its caller allows
  // this, because an older client closes the connection. No effect on a request without a caller.
  void extend_request_deadline(Duration timeout);

  // How long the connection with the longest backlog had not drained when it last queued a reply of
  // class control or point. A connection whose caller no longer sends requests soon stops counting.
  Duration measure_reply_delay() const;

  // The bytes that wait for the sockets of the connections that have queued a reply of class
  // maintenance after `since`.
  std::size_t count_unsent_maintenance_bytes(MonotonicTime since) const;

  // The connections on which a request with Admission::percent has arrived after `since`.
  std::size_t count_callers(MonotonicTime since) const;

  // When a fragment of a large request last arrived on any connection.
  MonotonicTime get_fragment_time() const;

  // The connected callers of an earlier release that have sent data after `since`.
  std::set<std::string> list_outdated_callers(MonotonicTime since) const;

  // Of the queue of point requests.
  const AdmissionController& get_admission() const { return admission_; }
  AdmissionController& get_admission() { return admission_; }
  // Returns the error for a call with Admission::is_refusable that has had no effect.
  Error shed_request();

  ConnectionGroup& get_connection_group() { return *connection_group_; }
  const Identity& get_identity() const { return identity_; }
  // Makes the server refuse, with wrong_peer, callers whose Peer::set_id names another set.
  void bind_set_id(SetIdSource source) { get_set_id_ = std::move(source); }

 private:
  class Connection;
  class CallList;
  struct BatchTag;

  template <typename Request, typename Reply, typename Handler>
  static CallTask serve_call(TypedCall<Request, Reply>& call, const Handler& handler) {
    CO_ASSIGN_OR_RETURN(auto reply, co_await handler(std::move(call.get_request())));
    if constexpr (std::is_same_v<decltype(reply), Reply>) {
      call.get_reply().message = std::move(reply);
    } else {
      call.get_reply() = std::move(reply);
    }
    co_return Status();
  }

  std::uint64_t add_connection(std::unique_ptr<Stream> stream);
  bool has_unused_offer(const Peer& caller) const;
  void add_method(const MethodDescriptor& method, CallPool::Handler handler);
  // For a call that may have outlived its connection.
  void finish_call(Call& call, Status status) override;
  void add_to_batch(Connection& connection);
  void start_first_batched_connection();
  Task<> run_batches();

  Runtime& runtime_;
  Identity identity_;
  std::unique_ptr<ConnectionGroup> connection_group_;
  SetIdSource get_set_id_ = [] { return 0; };
  // By method identifier; null if that is not registered.
  std::vector<std::unique_ptr<CallPool>> call_pools_;
  // By method identifier.
  std::map<std::uint16_t, std::function<void(google::protobuf::MessageLite&)>> read_only_methods_;
  // Of all connections.
  PerWorkClass<std::size_t> queued_counts_{};
  AdmissionController admission_;
  Counter& shed_count_;
  std::map<std::uint64_t, std::unique_ptr<Connection>> connections_;
  std::uint64_t last_connection_id_ = 0;
  // The last connection of offer_reverse_stream, by caller.
  std::map<Peer, std::uint64_t> offered_connection_ids_;
  std::uint32_t last_request_id_ = 0;
  std::unique_ptr<Listener> listener_;
  // The running requests that outlive their connections.
  std::unique_ptr<CallList> uncancellable_calls_;
  // The connections whose previewed requests start once all of the turn's input has been read, so
  // that their cache misses overlap. And the number of those requests.
  IntrusiveList<ListHook<BatchTag>, BatchTag> batched_connections_;
  std::size_t batched_count_ = 0;
  Condition batch_begun_;
  TaskGroup tasks_;
};

}  // namespace waybill::rpc
