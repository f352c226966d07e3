#pragma once

#include <vector>

#include "cluster/administrator.h"
#include "cluster/layout.h"

namespace waybill::cluster {

// Starts and stops the processes of a Layout's nodes. Every function blocks.

// Checks the host's limits and the ports of those of `nodes` that are not running.
Status check_host(Runtime& runtime, const Layout& layout, const std::vector<NodeLayout>& nodes);

// Starts those of `nodes` that are not running, and waits until they listen. If one fails, stops
// those that it started.
Status start_nodes(RealRuntime& runtime, const Layout& layout,
                   const std::vector<NodeLayout>& nodes);

// Waits until each of `nodes` that is a router is ready, and each replica set among them has a
// primary. Then waits briefly for the followers, which may be rebuilding for a long time.
Status wait_until_serving(Administrator& administrator, const Layout& layout,
                          const std::vector<NodeLayout>& nodes);

// Waits until every one of `nodes` is ready.
Status wait_until_ready(RealRuntime& runtime, const Layout& layout, std::vector<NodeLayout> nodes);

// Returns whether the node is not running, allowing a moment for one that was just killed.
bool wait_for_exit(const Layout& layout, const NodeLayout& node);

// Sends `signal`, also to paused nodes, and waits until they have exited; kills those that do not.
Status stop_nodes(const Layout& layout, const std::vector<NodeLayout>& nodes, int signal,
                  Duration extra_wait = {});

}  // namespace waybill::cluster
