#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "rpc/call.h"

namespace waybill::rpc {

// A method's handler, and its calls that are not in use. It outlives its calls.
class CallPool {
 public:
  struct Handler {
    std::unique_ptr<Call> (*create_call)();
    std::function<CallTask(Call&)> create_coroutine;
    // May be empty. See Server::register_call_handler.
    std::function<void(const Call&)> preview_request;
  };

  CallPool(const MethodDescriptor& method, Handler handler)
      : method_(method), handler_(std::move(handler)) {}

  const MethodDescriptor& get_method() const { return method_; }
  const Handler& get_handler() const { return handler_; }

  // Returns a call with an empty reply, which must be passed to release_call.
  Call& acquire_call();
  // Unlinks `call` and cancels its coroutine.
  static void release_call(Call& call);

 private:
  MethodDescriptor method_;
  Handler handler_;
  // The last is the likeliest to be in the CPU's cache.
  std::vector<std::unique_ptr<Call>> idle_calls_;
};

}  // namespace waybill::rpc
