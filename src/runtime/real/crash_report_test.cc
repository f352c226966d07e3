#include "runtime/real/crash_report.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <csignal>
#include <thread>

#include "base/check.h"

namespace waybill {
namespace {

// Replaces a sanitizer's handler too.
void install_only_crash_handler(int signal) {
  static_cast<void>(std::signal(signal, SIG_DFL));
  install_crash_handler();
}

[[gnu::noinline, clang::optnone]] int overflow_stack(int depth) {
  return depth < 0 ? 0 : overflow_stack(depth + 1) + 1;
}

void overflow_stack_of_worker() {
  install_only_crash_handler(SIGSEGV);
  std::thread([] {
    ::pthread_setname_np(::pthread_self(), "worker");
    const SignalStack signal_stack;
    overflow_stack(0);
  }).join();
}

void fail_reported_check() {
  install_only_crash_handler(SIGABRT);
  CHECK(false, "row_count=3");
}

TEST(CrashReportDeathTest, StackOverflowNamesThreadAndFunction) {
  EXPECT_EXIT(overflow_stack_of_worker(), testing::KilledBySignal(SIGSEGV),
              "fatal signal SIGSEGV in thread 'worker' at address 0x.*overflow_stack");
}

TEST(CrashReportDeathTest, FailedCheckIsFollowedByItsStackTrace) {
  EXPECT_EXIT(fail_reported_check(), testing::KilledBySignal(SIGABRT),
              "row_count=3\nfatal signal SIGABRT.*fail_check");
}

}  // namespace
}  // namespace waybill
