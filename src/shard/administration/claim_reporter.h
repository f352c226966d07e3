#pragma once

#include "rpc/client.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

// Keeps a messages.ReportClaimRequest open on every config member. Runs on every member, also
// without a primary, until it is cancelled.
Task<> run_claim_reports(const LogContext& context, rpc::Client& client);

}  // namespace waybill::shard
