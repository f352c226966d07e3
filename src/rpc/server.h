#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/result.h"
#include "rpc/method.h"
#include "rpc/shared_reply.h"
#include "rpc/turn_queue.h"
#include "runtime/network.h"
#include "runtime/task_group.h"

namespace waybill::rpc {

// Dispatches each request at most once. A handler starts as soon as its request is read, runs
// concurrently with others, and runs to completion even if its connection closes. Handlers bound
// their own concurrency and waiting time.
//
// Running handlers refer to their owners, so call stop() before destroying those.
class Server {
 public:
  Server(Runtime& runtime, Identity identity);
  ~Server();

  // `handler` is callable as Task<Result<Reply>>(Request&&), usually a plain lambda that returns a
  // member coroutine's task. The request outlives that task, which may take it by reference.
  // It may return a SharedReply<Reply> in place of the Reply.
  //
  // `preview` sees each of the requests that arrived together before the first of them starts, so
  // that it can prefetch their data. It must have no other effect: it may see a request twice, or
  // one that never starts.
  template <typename Request, typename Reply, typename Handler>
  void register_handler(Method<Request, Reply> method, Handler handler,
                        std::type_identity_t<std::function<void(const Request&)>> preview = {}) {
    add_dispatcher(method.id, [this, handler = std::move(handler), preview = std::move(preview)](
                                  Caller caller, std::string_view body) {
      auto request = std::make_unique<Request>();
      if (!request->ParseFromArray(body.data(), static_cast<int>(body.size()))) {
        return refuse_request(
            caller, make_error(ErrorCode::protocol_error, "malformed {}", request->GetTypeName()));
      }
      if (preview) preview(*request);
      return serve_request<Reply>(handler, caller, std::move(request));
    });
  }

  Status listen(const std::string& address);
  // Requires a successful listen().
  std::uint16_t get_port() const { return listener_->get_port(); }
  // Closes the listener and all connections, and cancels running handlers.
  void stop();

  const Identity& get_identity() const { return identity_; }
  // Makes the server refuse, with wrong_peer, callers whose Peer::set_id names another set.
  void bind_set_id(SetIdSource source) { get_set_id_ = std::move(source); }

 private:
  class Connection;

  struct Caller {
    std::uint64_t connection_id;
    std::uint64_t call_id;
  };
  // Parses a request, and returns the task that serves it.
  using Dispatcher = std::function<Task<>(Caller, std::string_view body)>;

  template <typename Reply, typename Request, typename Handler>
  Task<> serve_request(const Handler& handler, Caller caller, std::unique_ptr<Request> request) {
    const auto reply = co_await handler(std::move(*request));
    if (!reply.ok()) {
      send_error(caller, reply.error());
    } else if constexpr (std::is_same_v<decltype(reply), const Result<Reply>>) {
      send_reply(caller, *reply, {});
    } else {
      const SharedReply<Reply>& shared = *reply;
      send_reply(caller, shared.message, shared.fields);
    }
  }

  void add_dispatcher(std::uint16_t method_id, Dispatcher dispatcher);
  Task<> prepare_request(Caller caller, std::uint16_t method_id, std::string_view body);
  Task<> refuse_request(Caller caller, Error error);
  void send_reply(Caller caller, const google::protobuf::MessageLite& reply,
                  std::span<const SharedField> shared_fields);
  void send_error(Caller caller, const Error& error);

  Runtime& runtime_;
  Identity identity_;
  SetIdSource get_set_id_ = [] { return 0; };
  std::map<std::uint16_t, Dispatcher> dispatchers_;
  TurnQueue turn_queue_;
  std::map<std::uint64_t, std::unique_ptr<Connection>> connections_;
  std::uint64_t last_connection_id_ = 0;
  std::unique_ptr<Listener> listener_;
  TaskGroup handlers_;
};

}  // namespace waybill::rpc
