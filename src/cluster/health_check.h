#pragma once

#include <string>
#include <vector>

#include "cluster/layout.h"
#include "runtime/real/real_runtime.h"

namespace waybill::cluster {

enum class Health : std::uint8_t { unreachable, listening, ready };

struct NodeProbe {
  Health health = Health::unreachable;
  // Empty if the node is unreachable.
  std::string release;
};

// Requests /ready from each node's HTTP port, all at once.
std::vector<NodeProbe> probe_nodes(RealRuntime& runtime, const std::vector<NodeLayout>& nodes);

}  // namespace waybill::cluster
