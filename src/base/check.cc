#include "base/check.h"

#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>

namespace waybill {

void fail_check(const char* file, int line, const char* condition, std::string_view message) {
  // A blocked standard error must not keep the process alive.
  static_cast<void>(std::signal(SIGALRM, [](int /*signal*/) { std::abort(); }));
  ::alarm(1);
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace waybill
