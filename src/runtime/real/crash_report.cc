#include "runtime/real/crash_report.h"

#include <absl/debugging/symbolize.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <unistd.h>
#include <unwind.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/bytes.h"

// The linker defines this symbol at the address where the program is loaded.
extern "C" const char __executable_start;  // NOLINT(bugprone-reserved-identifier,cert-dcl*)

namespace waybill {
namespace {

constexpr std::size_t signal_stack_bytes = 128 * kibibyte;
constexpr int max_frame_count = 32;
constexpr unsigned report_timeout_seconds = 3;

// Allocates nothing, because the heap may be what is damaged.
class CrashReport {
 public:
  template <typename... Arguments>
  void append_text(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const auto result = fmt::format_to_n(text_.data() + size_, text_.size() - 1 - size_, format,
                                         std::forward<Arguments>(arguments)...);
    size_ = result.out - text_.data();
  }

  // Each frame has its offset in the program, for addr2line, and its name if there are symbols.
  static _Unwind_Reason_Code append_frame(_Unwind_Context* context, void* argument) {
    CrashReport& report = *static_cast<CrashReport*>(argument);
    int is_interrupted = 0;
    std::uintptr_t address = _Unwind_GetIPInfo(context, &is_interrupted);
    if (address == 0) return _URC_END_OF_STACK;
    // The frames before the interrupted one are the handler's.
    if (report.frame_count_ == 0 && is_interrupted == 0) return _URC_NO_REASON;
    // A return address can lie in the next function.
    if (is_interrupted == 0) --address;
    std::array<char, 128> name{};
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    absl::Symbolize(reinterpret_cast<const void*>(address), name.data(), name.size());
    report.append_text(" | {:#x} {}",
                       address - reinterpret_cast<std::uintptr_t>(&__executable_start),
                       name.data());
    return ++report.frame_count_ < max_frame_count ? _URC_NO_REASON : _URC_END_OF_STACK;
  }

  void write_line() {
    text_[size_] = '\n';
    std::ignore = ::write(STDERR_FILENO, text_.data(), size_ + 1);
  }

 private:
  std::array<char, 8 * kibibyte> text_{};
  std::size_t size_ = 0;
  int frame_count_ = 0;
};

void report_crash(int signal, siginfo_t* information, void* /*context*/) {
  // A blocked standard error or a lock in the unwinder must not keep the process alive.
  static_cast<void>(std::signal(SIGALRM, SIG_DFL));
  ::alarm(report_timeout_seconds);
  std::array<char, 16> thread_name{};
  ::prctl(PR_GET_NAME, thread_name.data());
  CrashReport report;
  report.append_text("fatal signal SIG{} in thread '{}'", ::sigabbrev_np(signal),
                     thread_name.data());
  // Otherwise a process sent the signal.
  if (information->si_code > 0) report.append_text(" at address {}", information->si_addr);
  _Unwind_Backtrace(CrashReport::append_frame, &report);
  report.write_line();
  // SA_RESETHAND has restored the default action.
  static_cast<void>(std::raise(signal));
}

}  // namespace

void install_crash_handler() {
  struct sigaction action{};
  action.sa_sigaction = report_crash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESETHAND;
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT}) {
    struct sigaction previous{};
    ::sigaction(signal, nullptr, &previous);
    if (previous.sa_handler == SIG_DFL) ::sigaction(signal, &action, nullptr);
  }
}

SignalStack::SignalStack() {
  stack_t stack{};
  if (::sigaltstack(nullptr, &stack) != 0 || stack.ss_flags != SS_DISABLE) return;
  memory_ = std::make_unique_for_overwrite<char[]>(signal_stack_bytes);
  stack = {.ss_sp = memory_.get(), .ss_size = signal_stack_bytes};
  ::sigaltstack(&stack, nullptr);
}

SignalStack::~SignalStack() {
  const stack_t disabled{.ss_flags = SS_DISABLE};
  if (memory_) ::sigaltstack(&disabled, nullptr);
}

}  // namespace waybill
