# The keys of a document in global indexes took quadratic time

**Found by** testers of limits and of global indexes (models).

**Symptom:** One insert with 1,000 keys in each of 60 global indexes caused 3 or 4 elections and failed. A duplicate with 1,000 large keys timed out instead of failing with code 11000.

**Cause:** Each key searched all additions of its claim, and each check of a holder derived all keys of its document and of its claim.

**Fix:** A claim's additions are sorted, and searched by bisection. A check evaluates all items of a document at once. Additions are sent 4,096 at a time, each batch with its own timeout. A commit reports at most 32,768
changed keys in its step, and the sweeper removes the holders that the others leave.

**Tests:** `tests/regressions/limits/many_global_keys_fail_shard_over.py`, `global_indexes/duplicate_with_many_keys_times_out.py`, and `limits/requests_at_limits_stop_no_loop.py global_indexes`.
