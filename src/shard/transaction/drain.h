#pragma once

#include "document/key_interval.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

// For a step that is about to change the collection's name, shard key or indexes.
// Call it before staging anything, and return its error.
//
// Succeeds if no transaction has written there. Otherwise the step is repeated once the active
// transactions have been aborted and the others have ended, and no transaction writes there
// meanwhile. If a coordinator does not decide in time, WriteBatch::run_step fails with
// `unavailable`.
//
// With `ignores_lost_decisions`, a transaction that awaits an operator keeps its locks across the
// step. Its commit omits the writes of keys that the shard no longer has.
Status drain_transactions(WriteBatch& write_batch, IncarnationId incarnation,
                          bool ignores_lost_decisions = false);

// The same for a step after which the shard may lose `interval`. A shard without ranges can be
// removed at any time, so before its last one goes, it also waits until the other participants of
// its commits have finished them.
Status drain_before_departure(WriteBatch& write_batch, IncarnationId incarnation,
                              const document::KeyInterval& interval = {},
                              bool ignores_lost_decisions = false);

}  // namespace waybill::shard
