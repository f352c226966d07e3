# Prepared deletes exceeded the space that a full disk keeps for their decision

**Found by** a tester who checked clients' records (a model).

**Symptom:** A full shard admitted a transaction of 3,000 deletes. Its ballast ran out before the decision, so the acknowledged commit stayed prepared, and reads of the collection failed with code 262.

**Cause:** The shard took the commit entry for twice the write set, which counts only a delete's storage key. The entry also has a change record with the collection's name and the document key.
The sum also omitted the transactions that an earlier primary had prepared, and the used part of the allowance could survive from an earlier exhaustion.

**Fix:** A prepare on a full disk encodes the change records, and adds their size. A prepared transaction that was not measured counts as the whole allowance. Each prepare that finds capacity
resets the used part. Measuring every prepare was rejected, because it would describe each update twice on disks with space.

**Cost:** A full shard admits fewer deletes in a transaction over several shards. It refuses such commits while a transaction from before the disk filled, or from before a failover, is prepared.

**What remains:** A large transaction that was prepared with ample space waits for space if another program takes the reserve and the ballast runs out before its decision.

**Test:** `tests/regressions/transactions/prepared_deletes_exceed_reserved_space.py`. The fix refuses its 3,000 deletes, so it now searches for nearly the largest transaction that the shard admits.
The unfixed binary admits 3,000 and still fails.
