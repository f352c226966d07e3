#pragma once

#include "replication/control/consensus.h"
#include "replication/replica.h"

namespace waybill::replication {

// Tells the Core the Registration while the member is recovering and has no primary. Members with
// empty or old disks could otherwise elect one that was removed, or that lacks entries. Clears
// context.awaits_registry after the first answer, and after asking the set's learners.
Task<> watch_registry(MemberContext& context, Consensus& consensus, RegistryReader read_registry);

// Clears context.awaits_registry after Options::announcement_wait, and after asking the learners.
Task<> wait_for_announcements(MemberContext& context, Consensus& consensus);

}  // namespace waybill::replication
