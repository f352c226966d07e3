#include "runtime/real/name_resolver.h"

#include "runtime/executor.h"

namespace waybill {

Task<Result<SocketAddress>> NameResolver::resolve(HostAndPort target) {
  Result<SocketAddress> numeric = resolve_address(target, true);
  if (numeric.ok()) co_return numeric;
  Entry& entry = entries_.try_emplace({target.host, target.port}, runtime_).first->second;
  if (!std::exchange(entry.is_looking_up, true)) tasks_.spawn_inline(refresh_entry(target, entry));
  if (!entry.result || !entry.result->ok()) co_await entry.finished.wait();
  co_return *entry.result;
}

Task<> NameResolver::refresh_entry(HostAndPort target, Entry& entry) {
  Result<SocketAddress> result = co_await run_in_background(
      runtime_, ThreadPool::resolver, [look_up = look_up_, target] { return look_up(target); });
  if (result.ok() || !entry.result || !entry.result->ok()) entry.result = std::move(result);
  entry.is_looking_up = false;
  entry.finished.notify_all();
}

}  // namespace waybill
