# A paused router blocked other routers' large writes

**Found by** a tester of the recent fixes (a model).

**Symptom:** A router was paused while 60 of its `findAndModify` commands on documents of 4 MB waited at a primary.
Another router's update of 300 kB then waited for seconds. This was a regression of the budget for large results.

**Cause:** The unsent replies exhausted that budget, and the next command waited for it while it held the lock that
every large write needs.

**Fix:** A write takes its share of the budget before that lock. Other large `findAndModify` commands still wait for the
paused router's replies.

**Tests:** `tests/regressions/limits/paused_router_blocks_large_writes.py`.
