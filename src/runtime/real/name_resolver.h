#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "runtime/real/socket_address.h"
#include "runtime/task_group.h"

namespace waybill {

// Resolves addresses without blocking the loop. Each has at most one look-up in progress, on a
// thread of its own. An address that has been resolved before is answered at once with its last
// result while it is looked up again, so a silent name server affects only addresses that are new
// to the process.
class NameResolver {
 public:
  // Blocks, and is called on several threads at once.
  using LookUp = std::function<Result<SocketAddress>(const HostAndPort&)>;

  NameResolver(Runtime& runtime, LookUp look_up)
      : runtime_(runtime), look_up_(std::move(look_up)), tasks_(runtime, WorkClass::control) {}

  Task<Result<SocketAddress>> resolve(HostAndPort target);

 private:
  struct Entry {
    explicit Entry(Runtime& runtime) : finished(runtime) {}

    // The last success, or else the last failure.
    std::optional<Result<SocketAddress>> result;
    bool is_looking_up = false;
    Condition finished;
  };

  Task<> refresh_entry(HostAndPort target, Entry& entry);

  Runtime& runtime_;
  LookUp look_up_;
  std::map<std::pair<std::string, std::uint16_t>, Entry> entries_;
  TaskGroup tasks_;
};

}  // namespace waybill
