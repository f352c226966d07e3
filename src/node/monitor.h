#pragma once

#include <string>

#include "node/cluster_observer.h"
#include "node/http_server.h"
#include "node/status_page/placement_reporter.h"
#include "node/status_page/shard_history.h"
#include "runtime/stall_recorder.h"

namespace waybill::node {

class Node;

// A node's HTTP port. Only the two health checks work without Settings::monitoring_token.
//
//   /health        200 while the event loop runs
//   /ready         200 if Node::is_ready, otherwise 503
//   /metrics       Prometheus text
//   /status.json   every member of the cluster
//   /placement.json?<incarnation>   collections, load and migrations
//   /routers.json  the routers that poll the config service
//   /history.json  this router's calls to each shard
//   /              the status page, which shows the five above
class Monitor {
 public:
  Monitor(Runtime& runtime, Node& node, rpc::Client& client);

  // Listens on Settings::metrics_address, unless it is empty.
  Status start();
  ClusterObserver& get_observer() { return observer_; }

 private:
  Task<HttpResponse> handle_request(const HttpRequest& request);

  Runtime& runtime_;
  Node& node_;
  StallRecorder stall_recorder_{runtime_};
  ClusterObserver observer_;
  PlacementReporter placement_;
  ShardHistory history_;
  HttpServer server_;
  TaskGroup tasks_;
};

}  // namespace waybill::node
