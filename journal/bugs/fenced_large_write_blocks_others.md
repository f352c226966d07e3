# A large write behind a fence delayed other large writes to its shard

**Found by** a tester of the clients (a model).

**Symptom:** A range stayed fenced while the config service was paused, and three clients wrote 5 MiB to it. A write of 5 MiB to another collection of that
shard then failed with code 462. Small writes were served.

**Cause:** A router sends one large statement at a time to each shard, to bound memory. The statement kept that permit until it had a result, also while the shard queued or refused it.

**Fix:** The shard refuses the holder of a permit at once instead of queueing it. The statement releases the permit, and waits at the fence with a small read of its key.
So a document is sent again once per fence, not once per retry. One permit for each collection or range would have let the memory grow with their number.

**Test:** `tests/regressions/clients/fenced_large_write_blocks_others.py`.
