#include "cluster/health_check.h"

#include "node/cluster_observer.h"
#include "node/version.h"
#include "runtime/buffered_stream.h"

namespace waybill::cluster {
namespace {

Task<NodeProbe> probe_node(Runtime& runtime, std::string address, MonotonicTime deadline) {
  BufferedStream stream(runtime, runtime.get_network().connect(address, Channel::client));
  stream.write(fmt::format("HEAD /ready HTTP/1.1\r\nHost: {}\r\n\r\n", address));
  while (!stream.get_input().ends_with("\r\n\r\n")) {
    const Status status = co_await stream.read_at_least(stream.get_input().size() + 1, deadline);
    if (!status.ok()) co_return NodeProbe();
  }
  const std::string_view header = stream.get_input();
  constexpr std::string_view release_prefix = "\r\nServer: waybill/";
  std::string_view release = node::unreported_release;
  if (const std::size_t offset = header.find(release_prefix); offset != std::string_view::npos) {
    release = header.substr(offset + release_prefix.size());
  }
  co_return NodeProbe{header.starts_with("HTTP/1.1 200") ? Health::ready : Health::listening,
                      std::string(release.substr(0, release.find('\r')))};
}

}  // namespace

std::vector<NodeProbe> probe_nodes(RealRuntime& runtime, const std::vector<NodeLayout>& nodes) {
  const MonotonicTime deadline = runtime.get_deadline_after(node::status_timeout);
  std::vector<Task<NodeProbe>> probes;
  probes.reserve(nodes.size());
  for (const NodeLayout& node : nodes) {
    probes.push_back(probe_node(runtime, node.get_metrics_address(), deadline));
  }
  return runtime.run_task(when_all(runtime, std::move(probes)));
}

}  // namespace waybill::cluster
