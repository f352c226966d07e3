#pragma once

#include <string>
#include <vector>

#include "cluster/layout.h"
#include "runtime/real/real_runtime.h"

namespace waybill::cluster {

enum class Health : std::uint8_t { unreachable, listening, ready };

// Requests /ready from each node's HTTP port, all at once.
std::vector<Health> check_health(RealRuntime& runtime, const std::vector<NodeLayout>& nodes);

}  // namespace waybill::cluster
