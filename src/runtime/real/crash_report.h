#pragma once

#include <memory>

namespace waybill {

// Makes SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP and SIGABRT write one line with the signal, the
// thread and a stack trace to standard error. The signal then ends the process as it would have.
// A signal that already has a handler, such as a sanitizer's, keeps it.
void install_crash_handler();

// Gives the calling thread an alternate stack, on which the handler can report a stack overflow.
class SignalStack {
 public:
  SignalStack();
  SignalStack(const SignalStack&) = delete;
  SignalStack& operator=(const SignalStack&) = delete;
  ~SignalStack();

 private:
  // Null if the thread already had an alternate stack.
  std::unique_ptr<char[]> memory_;
};

}  // namespace waybill
