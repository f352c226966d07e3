#include "runtime/real/real_runtime.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>

#include "runtime/real/json_log.h"
#include "runtime/real/posix_file_system.h"
#include "runtime/real/socket_network.h"
#include "runtime/real/thread_executor.h"
#include "runtime/real/thread_reactor.h"

// Debian's RocksDB and OpenSSL are not instrumented, so ThreadSanitizer cannot see their atomic
// operations. Only its runtime calls this.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" const char* __tsan_default_suppressions() {
  return "race:rocksdb::\nmutex:rocksdb::\nrace:ASN1_STRING_\n";
}

namespace waybill {
namespace {

class SignalWatcher final : Pollable {
 public:
  SignalWatcher(Runtime& runtime, EventLoop& loop, bool ignores_hangup)
      : runtime_(runtime), received_(runtime) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGINT);
    sigaddset(&signals, SIGTERM);
    if (ignores_hangup) sigaddset(&signals, SIGHUP);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    descriptor_ = FileDescriptor(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
    loop.add_descriptor(descriptor_.get(), EPOLLIN | EPOLLET, *this);
  }

  Task<> wait_for_signal() {
    signalfd_siginfo information{};
    while (true) {
      while (::read(descriptor_.get(), &information, sizeof(information)) < 0) {
        co_await received_.wait();
      }
      if (information.ssi_signo != SIGHUP) co_return;
      WAYBILL_LOG(runtime_, warning, "signal_ignored",
                  "SIGHUP has no effect; settings and credentials are read only at the start");
    }
  }

 private:
  void handle_events(std::uint32_t /*events*/) override { received_.notify_all(); }

  Runtime& runtime_;
  FileDescriptor descriptor_;
  Condition received_;
};

// In a process with threads, the kernel blocks for an RCU grace period whenever it doubles the
// table of file descriptors. That would stop the loop for tens of milliseconds in a burst of
// connections.
void reserve_descriptor_table() {
  constexpr rlim_t max_reserved_count = 1 << 16;
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  const auto highest_descriptor =
      static_cast<int>(std::min(limit.rlim_cur, max_reserved_count) - 1);
  const FileDescriptor duplicate(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, highest_descriptor));
}

}  // namespace

struct RealRuntime::Components {
  Components(Runtime& runtime, const RealRuntimeOptions& options)
      : log(STDERR_FILENO, options.node_name, runtime.get_metrics()),
        loop(runtime.get_scheduler(), runtime.get_pacer()),
        executor(runtime, loop, options.read_thread_count),
        network(runtime, loop) {
    if (options.handles_termination_signals)
      signal_watcher.emplace(runtime, loop, options.ignores_hangup);
  }

  JsonLog log;
  EventLoop loop;
  // Detached jobs use it until the executor is destroyed.
  PosixFileSystem file_system;
  ThreadExecutor executor;
  SocketNetwork network;
  std::optional<SignalWatcher> signal_watcher;
};

RealRuntime::RealRuntime(const RealRuntimeOptions& options)
    : components_(std::make_unique<Components>(*this, options)) {
  reserve_descriptor_table();
  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  get_logger().configure(options.log_level,
                         std::bind_front(&JsonLog::write_record, &components_->log));
}

RealRuntime::~RealRuntime() = default;

Status RealRuntime::enable_tls(Channel channel, const TlsFiles& files) {
  return components_->network.enable_tls(channel, files);
}

void RealRuntime::run_task(Task<> task) {
  TaskGroup group(*this);
  group.spawn(std::move(task));
  while (group.get_task_count() > 0) components_->loop.run_turn();
}

Task<> RealRuntime::wait_for_termination_signal() {
  CHECK(components_->signal_watcher, "handles_termination_signals is not set");
  return components_->signal_watcher->wait_for_signal();
}

MonotonicTime RealRuntime::get_monotonic_time() { return read_boot_clock(); }

MonotonicTime RealRuntime::measure_work(std::uint64_t /*resumed_task_count*/,
                                        std::uint64_t /*work_unit_count*/) {
  return read_boot_clock();
}

Duration RealRuntime::get_cpu_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

Duration RealRuntime::get_run_queue_time() {
  std::int64_t running_ns = 0;
  std::int64_t run_queue_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_ns >> run_queue_ns;
  return Duration(run_queue_ns);
}

WallTime RealRuntime::read_host_clock() { return std::chrono::system_clock::now(); }

std::uint64_t RealRuntime::generate_random() {
  if (random_value_count_ == 0) {
    const int result = ::getentropy(random_values_.data(), sizeof(random_values_));
    CHECK(result == 0, "{}", make_system_error("read", "random bytes").message);
    random_value_count_ = random_values_.size();
  }
  return random_values_[--random_value_count_];
}

Network& RealRuntime::get_network() { return components_->network; }
FileSystem& RealRuntime::get_file_system() { return components_->file_system; }
Executor& RealRuntime::get_executor() { return components_->executor; }

Result<std::unique_ptr<Reactor>> RealRuntime::start_reactor() {
  return start_thread_reactor(components_->loop);
}

void RealRuntime::stop_on_fatal_error(std::string_view reason) {
  get_logger().write_record(LogLevel::error, "fatal_error", reason);
  components_->log.flush();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace waybill
