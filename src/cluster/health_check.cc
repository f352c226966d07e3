#include "cluster/health_check.h"

#include "node/cluster_observer.h"
#include "runtime/buffered_stream.h"

namespace waybill::cluster {
namespace {

Task<Health> check_node(Runtime& runtime, std::string address, MonotonicTime deadline) {
  constexpr std::string_view ready_prefix = "HTTP/1.1 200";
  BufferedStream stream(runtime, runtime.get_network().connect(address, Channel::client));
  stream.write(fmt::format("HEAD /ready HTTP/1.1\r\nHost: {}\r\n\r\n", address));
  const Status status = co_await stream.read_at_least(ready_prefix.size(), deadline);
  if (!status.ok()) co_return Health::unreachable;
  co_return stream.get_input().starts_with(ready_prefix) ? Health::ready : Health::listening;
}

}  // namespace

std::vector<Health> check_health(RealRuntime& runtime, const std::vector<NodeLayout>& nodes) {
  const MonotonicTime deadline = runtime.get_deadline_after(node::status_timeout);
  std::vector<Task<Health>> checks;
  checks.reserve(nodes.size());
  for (const NodeLayout& node : nodes) {
    checks.push_back(check_node(runtime, node.get_metrics_address(), deadline));
  }
  return runtime.run_task(when_all(runtime, std::move(checks)));
}

}  // namespace waybill::cluster
