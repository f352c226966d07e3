#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "rpc/method.h"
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
  template <typename Request, typename Reply, typename Handler>
  void register_handler(Method<Request, Reply> method, Handler handler) {
    add_dispatcher(method.id,
                   [this, handler = std::move(handler)](Caller caller, std::string_view body) {
                     return serve_request<Request, Reply>(handler, caller, body);
                   });
  }

  Status listen(const std::string& address);
  // Requires a successful listen().
  std::uint16_t get_port() const { return listener_->get_port(); }
  // Closes the listener and all connections, and cancels running handlers.
  void stop();

  const Identity& get_identity() const { return identity_; }

 private:
  class Connection;

  struct Caller {
    std::uint64_t connection_id;
    std::uint64_t call_id;
  };
  using Dispatcher = std::function<Task<>(Caller, std::string_view body)>;

  // `body` is valid only until the first suspension.
  template <typename Request, typename Reply, typename Handler>
  Task<> serve_request(const Handler& handler, Caller caller, std::string_view body) {
    Request request;
    if (!parse_request(caller, body, request)) co_return;
    const Result<Reply> reply = co_await handler(std::move(request));
    if (reply.ok()) {
      send_reply(caller, *reply);
    } else {
      send_error(caller, reply.error());
    }
  }

  void add_dispatcher(std::uint16_t method_id, Dispatcher dispatcher);
  bool parse_request(Caller caller, std::string_view body, google::protobuf::MessageLite& request);
  void send_reply(Caller caller, const google::protobuf::MessageLite& reply);
  void send_error(Caller caller, const Error& error);

  Runtime& runtime_;
  Identity identity_;
  std::map<std::uint16_t, Dispatcher> dispatchers_;
  std::map<std::uint64_t, std::unique_ptr<Connection>> connections_;
  std::uint64_t last_connection_id_ = 0;
  std::unique_ptr<Listener> listener_;
  TaskGroup handlers_;
};

}  // namespace waybill::rpc
