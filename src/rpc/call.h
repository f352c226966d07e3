#pragma once

#include <google/protobuf/message_lite.h>

#include <coroutine>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <memory>
#include <span>

#include "base/result.h"
#include "rpc/admission.h"
#include "rpc/method.h"
#include "rpc/shared_reply.h"
#include "runtime/memory_budget.h"

namespace waybill::rpc {

class CallPool;

// A request on the server, from its arrival until its answer. The server reuses it for later
// requests of its method, with the memory of its messages and of its handler's coroutine frame.
class Call : public ListHook<> {
 public:
  class Owner {
   public:
    // The call's coroutine has returned `status`, and has been destroyed.
    virtual void finish_call(Call& call, Status status) = 0;

   protected:
    ~Owner() = default;
  };

  Call() = default;
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  virtual ~Call() = default;

  virtual const google::protobuf::MessageLite& get_reply_message() const = 0;
  virtual std::span<const SharedField> get_reply_fields() const = 0;
  // Keeps the reply's memory. Parsing the next request clears the last one.
  virtual void clear_reply() = 0;

  // Returns memory for the frame of `coroutine`.
  void* reserve_frame(std::size_t byte_count);
  // Starts to load the request and the frame into the CPU's cache.
  void prefetch_memory() const;
  // Cancels `coroutine`, if there is one.
  void destroy_coroutine() {
    if (coroutine) std::exchange(coroutine, {}).destroy();
  }

  // An I/O thread copies the reply's SharedFields, so the state loop does not read their bytes.
  bool uses_io_thread = false;

  // The rest is for the server.
  CallPool* pool = nullptr;
  Owner* owner = nullptr;
  // Background jobs may share it, and outlive the call.
  std::shared_ptr<google::protobuf::MessageLite> request_message;
  std::coroutine_handle<> coroutine;
  std::uint64_t connection_id = 0;
  std::uint64_t call_id = 0;
  TaskContext context;
  MonotonicTime arrival_time;
  // Its memory while it is queued.
  std::size_t byte_count = 0;
  Admission admission;
  // That of its queue and its answer.
  WorkClass work_class = WorkClass::point;
  // `coroutine` parses the request, and the handler follows it.
  bool is_parsing = false;
  // Its reply has been sent, and its messages hold little memory.
  bool is_reusable = false;
  bool was_request_shared = false;
  // Its share of the server's limit on large requests.
  MemoryCharge large_request_charge;

 private:
  std::unique_ptr<std::byte[]> frame_;
  std::size_t frame_bytes_ = 0;
};

template <typename Request, typename Reply>
class TypedCall final : public Call {
 public:
  TypedCall() { request_message = std::make_shared<Request>(); }

  Request& get_request() const { return static_cast<Request&>(*request_message); }
  // For a background job.
  std::shared_ptr<Request> share_request() {
    was_request_shared = true;
    return std::static_pointer_cast<Request>(request_message);
  }
  // Empty when the handler starts, and sent if it succeeds.
  SharedReply<Reply>& get_reply() { return reply_; }

  const Reply& get_reply_message() const override { return reply_.message; }
  std::span<const SharedField> get_reply_fields() const override { return reply_.fields; }
  void clear_reply() override {
    reply_.message.Clear();
    reply_.fields.clear();
  }

 private:
  SharedReply<Reply> reply_;
};

// The return type of a call's only coroutine that is not awaited: a function that is no member,
// whose first parameter is the Call, and which ends with `co_return status`. Its frame is in the
// Call's memory, and calling it only sets Call::coroutine.
struct CallTask {
  class promise_type {
   public:
    static void* operator new(std::size_t byte_count, Call& call, const auto&... /*arguments*/) {
      return call.reserve_frame(byte_count);
    }
    static void operator delete(void* /*frame*/) {}

    explicit promise_type(Call& call, const auto&... /*arguments*/) : call_(call) {}

    CallTask get_return_object() {
      call_.coroutine = std::coroutine_handle<promise_type>::from_promise(*this);
      return {};
    }
    std::suspend_always initial_suspend() const noexcept { return {}; }
    auto final_suspend() const noexcept { return FinalAwaiter(); }
    void return_value(Status status) { status_ = std::move(status); }
    [[noreturn]] void unhandled_exception() const noexcept { std::terminate(); }

   private:
    struct FinalAwaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<promise_type> self) const noexcept {
        self.promise().finish_call();
      }
    };

    // Destroys this object.
    void finish_call();

    Call& call_;
    Status status_;
  };
};

}  // namespace waybill::rpc
