# An insert with a long array in a unique index failed its shard over

**Found by** the test of requests at their limits, which a model wrote.

**Symptom:** One plain insert of 430,000 elements caused 5 or 6 elections, and failed with code 262 after 20 s.

**Cause:** The background check of unique keys watches the whole index. The watch copied each entry of the write's own run into a map when the run was staged.

**Fix:** That watch skips a run of more than 32,768 entries. If the run was another write's, the check is repeated.

**Test:** `tests/regressions/limits/requests_at_limits_stop_no_loop.py long_array_unique`.
