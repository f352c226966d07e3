#include "runtime/real/thread_reactor.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include <cstdlib>
#include <optional>
#include <thread>

#include "runtime/real/crash_report.h"
#include "runtime/real/resource_shortage.h"
#include "runtime/real/socket_network.h"
#include "runtime/real/thread_mailbox.h"

namespace waybill {
namespace {

[[noreturn]] void reject_call(std::string_view function_name) {
  CHECK(false, "a reactor's runtime does not support {}", function_name);
  std::abort();
}

class ReactorRuntime final : public Runtime {
 public:
  explicit ReactorRuntime(EventLoop::Descriptors descriptors)
      : loop_(get_scheduler(), get_pacer(), std::move(descriptors)), network_(*this, loop_) {}

  EventLoop& get_loop() { return loop_; }

  MonotonicTime get_monotonic_time() override { return read_boot_clock(); }
  MonotonicTime measure_work(std::uint64_t /*resumed_task_count*/,
                             std::uint64_t /*work_unit_count*/) override {
    return read_boot_clock();
  }
  Duration get_cpu_time() override { return read_clock(CLOCK_THREAD_CPUTIME_ID); }
  WallTime read_host_clock() override { return std::chrono::system_clock::now(); }
  Network& get_network() override { return network_; }

  std::uint64_t generate_random() override { reject_call("generate_random"); }
  FileSystem& get_file_system() override { reject_call("get_file_system"); }
  Executor& get_executor() override { reject_call("get_executor"); }
  Result<std::unique_ptr<Reactor>> start_reactor() override { reject_call("start_reactor"); }
  void stop_on_fatal_error(std::string_view /*reason*/) override {
    reject_call("stop_on_fatal_error");
  }

 private:
  EventLoop loop_;
  SocketNetwork network_;
};

class ThreadReactor final : public Reactor {
 public:
  ThreadReactor(EventLoop& parent_loop, EventLoop::Descriptors descriptors,
                FileDescriptor reactor_event, FileDescriptor parent_event)
      : runtime_(std::move(descriptors)),
        reactor_mailbox_(runtime_.get_loop(), std::move(reactor_event)),
        parent_mailbox_(std::in_place, parent_loop, std::move(parent_event)),
        thread_(start_thread([this] { run_loop(); })) {}
  ~ThreadReactor() override { stop(); }

  bool is_running() const { return thread_.has_value(); }

  Runtime& get_runtime() override { return runtime_; }
  void post_to_parent(Message message) override {
    if (parent_mailbox_) parent_mailbox_->post_message(std::move(message));
  }
  void post_to_reactor(Message message) override {
    reactor_mailbox_.post_message(std::move(message));
  }

  Duration get_cpu_time() override {
    clockid_t clock{};
    CHECK(thread_ && ::pthread_getcpuclockid(thread_->native_handle(), &clock) == 0);
    return read_clock(clock);
  }

  void stop() override {
    if (!thread_) return;
    post_to_reactor([this] { is_stopping_ = true; });
    thread_->join();
    thread_.reset();
    parent_mailbox_.reset();
  }

 private:
  void run_loop() {
    ::pthread_setname_np(::pthread_self(), "io");
    const SignalStack signal_stack;
    while (!is_stopping_) runtime_.get_loop().run_turn();
  }

  ReactorRuntime runtime_;
  ThreadMailbox reactor_mailbox_;
  std::optional<ThreadMailbox> parent_mailbox_;
  // Only the reactor's thread uses it.
  bool is_stopping_ = false;
  std::optional<std::thread> thread_;
};

}  // namespace

Result<std::unique_ptr<Reactor>> start_thread_reactor(EventLoop& parent_loop) {
  ASSIGN_OR_RETURN(EventLoop::Descriptors descriptors, EventLoop::Descriptors::open());
  FileDescriptor reactor_event(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  FileDescriptor parent_event(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!reactor_event.is_open() || !parent_event.is_open()) {
    return make_system_error("create", "a mailbox");
  }
  auto reactor = std::make_unique<ThreadReactor>(parent_loop, std::move(descriptors),
                                                 std::move(reactor_event), std::move(parent_event));
  if (!reactor->is_running()) {
    return make_error(ErrorCode::io_error, "the process is at its limit of threads or memory");
  }
  return std::unique_ptr<Reactor>(std::move(reactor));
}

}  // namespace waybill
