#pragma once

#include "replication/control/consensus.h"
#include "replication/replica.h"

namespace waybill::replication {

// Tells the Core the registered membership while the member is recovering and has no primary.
// Members with empty or old disks could otherwise elect one that was removed. Clears
// context.awaits_registry after the first answer, or after a timeout if the member has a log.
Task<> watch_registry(MemberContext& context, Consensus& consensus, const LogSet& logs,
                      RegistryReader read_registry);

}  // namespace waybill::replication
