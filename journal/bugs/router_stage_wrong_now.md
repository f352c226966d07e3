# A stage that only the router runs used a wrong `$$NOW`

**Found by** a tester of the core (a model).

**Symptom:** On a router whose clock was a day ahead and not yet confirmed, a `$match` on `$$NOW` after a `$group` selected groups that were not due.

**Cause:** A shard compares the router's time with its own only if it finds `$$NOW` in its part of the pipeline.

**Fix:** The router flags the scan if its own stages have `$$NOW`, and the shard checks the time in the same way. The command then has the right
time or fails with code 262. A shard of 69cc460 ignores the flag.

**Test:** `tests/regressions/expiry/router_stage_uses_wrong_now.py`.
