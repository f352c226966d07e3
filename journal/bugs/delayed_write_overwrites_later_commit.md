# A delayed write overwrote its session's later transaction

**Found by** a tester of streams (a model).

**Symptom:** An update with `txnNumber` 1 arrived after the commit of 2, and replaced the committed value. A delayed commit of 1 also succeeded after the write 2.

**Cause:** A commit neither read nor raised the session's high-water mark.

**Fix:** Each commit entry raises the mark of every collection that it writes, with the written keys as its bounds, so that it follows their moves. A prepare, and the coordinator's commit, abort
on a higher mark. Marks have their earlier format, so this needs no finalized upgrade. The first version read each mark twice in one step, and the simulator's cache misses failed 21 of 36 seeds.

**Cost:** One read, and one put of about 100 bytes, per commit, shard and collection.

**Tests:** `tests/regressions/streams/delayed_write_overwrites_later_commit.py`.
