#pragma once

// A spare's way to its role, and the end of a replaced member's.

#include <optional>

#include "messages/spares.pb.h"
#include "node/settings.h"
#include "replication/replica_set_client.h"

namespace waybill::replication {
class Replica;
}  // namespace waybill::replication

namespace waybill::node {

// Returns nullopt if the directory has no intact assignment. Blocks.
Result<std::optional<messages::Assignment>> read_assignment(FileSystem& file_system,
                                                            const std::string& data_directory);

// Gives the settings of a spare the role and the set of `assignment`.
void adopt_assignment(const messages::Assignment& assignment, Settings& settings);

// Polls the config service until it assigns the spare to a set, and stores that. Meanwhile
// `is_registered` says whether the config primary has accepted the last poll.
Task<> wait_for_assignment(Runtime& runtime, const Settings& settings,
                           replication::ReplicaSetClient& config, bool& is_registered);

// Retires `replica` once the config service says that it has been replaced. Its own peers cannot
// tell it if its disk is empty, or if they have been replaced too.
Task<> watch_retirement(Runtime& runtime, const rpc::Identity& identity,
                        replication::ReplicaSetClient& config, replication::Replica& replica);

}  // namespace waybill::node
