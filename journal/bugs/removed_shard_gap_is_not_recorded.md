# A gap that ended after a shard's removal was not recorded as finished

**Found by** a tester of the latest fixes (a model), on real processes.

**Symptom.** A removed shard lost its majority while the archiver was behind. The archiver logged a gap and reported +Inf. After a restart it needed that shard
again: once the shard was stopped, its metric stayed at the gap's start for good.

**Cause.** The config service's frames listed a set as finished only if its position was the end of its last frame. No frame follows a gap that ends after the
removal. [The gap at a lost migration](lagging_readers_omit_moved_writes.md) made that reachable.

**Fix.** A set is also finished if its position is the end of a logged gap. Only the archiver reads that list, so `roll-forward` is unchanged.

**Test.** `tests/regressions/streams/removed_shard_gap_is_not_recorded.py`.
