#pragma once

#include "shard/transaction/transaction_context.h"

namespace waybill::shard {

// Precedes a prepare. On a full disk, it fails with out_of_disk_space unless the commit entry will
// fit into reserved_decision_bytes.
Task<Status> reserve_decision_space(TransactionContext& context, Transaction& transaction);

}  // namespace waybill::shard
