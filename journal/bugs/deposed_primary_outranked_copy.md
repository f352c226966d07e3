# A deposed primary's late entry outranked the non-voting member

**Found by** a tester of replication (a model).

**Symptom:** `force-members` and `accept-loss` accepted a former primary as the survivor, and gave up 20 inserts that the running non-voting member held.

**Cause:** They compared the times of the last entries. The former primary had logged a write in its old term after its pause.

**Fix:** A member's status has its last entry's term, and the commands compare terms and indexes. Only a member of an earlier release is still compared by time.

**Tests:** `tests/regressions/replication/deposed_primary_outranks_copy.py`, also with `accept-loss`.
