# A lagging follower was ready

**Found by** a tester who followed up the leads of others (a model), on real processes with a slow link.

**Symptom.** `/ready` was 200 on a follower at index 12 of about 1,900. A rolling restart then stopped the other follower, and writes
failed.

**Cause.** Readiness ignored the distance to the primary's commit index.

**Fix.** A follower is ready only while it has applied all that the primary has announced, or its measured lag is within
`max_follower_lag_ms`. The lag is unknown until it has applied a commit index that it learned since its start.

**Cost.** A rolling restart waits for each catch-up.

**Test.** `tests/regressions/leads/lagging_follower_is_ready.py`.
