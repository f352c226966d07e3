#pragma once

#include <string>

#include "node/identity_file.h"
#include "runtime/task.h"

namespace waybill {
class Runtime;
namespace replication {
class Replica;
}  // namespace replication
}  // namespace waybill

namespace waybill::node {

// Makes the node's handshakes require `cluster`. Fails if the node's settings have another UUID.
Status adopt_cluster(const rpc::Identity& identity, const DirectoryCluster& cluster);

// Passes the cluster version and UUID that `replica` applies to adopt_cluster and to the identity
// file of `directory`, whose content `stored` reflects. The arguments outlive the task.
Task<> follow_cluster(Runtime& runtime, replication::Replica& replica,
                      const rpc::Identity& identity, const std::string& directory,
                      DirectoryCluster& stored);

}  // namespace waybill::node
