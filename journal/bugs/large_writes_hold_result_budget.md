# Queued large writes held the budget for results

**Found by** a tester of the recent fixes (a model).

**Symptom:** 100 clients ran `findAndModify` on documents of 2 MB. Another client's `findAndModify` of 100 kB waited for
a median of 83 of them, about 1.3 s. This was a regression of [another fix](paused_router_blocks_large_writes.md).

**Cause:** Writes took their share of the budget before they queued for the size lock, so the queue held all of it.

**Fix:** A write takes the size lock first. If the budget is then exhausted, it releases the lock while it waits.

**Tests:** `tests/regressions/limits/large_writes_hold_result_budget.py`, which counts the large writes that precede a
small one. The tester's script measured a latency instead.

A tester of this fix (a model) paused a router once for 2 s, after which the delay returned for as long as the load lasted: writes that had
waited for the budget kept their share in the lock's queue. They now return it and try again once they have the lock
(`tests/regressions/limits/result_budget_stays_exhausted.py`).

The next tester (a model) showed that a write could then alternate between the two queues until its deadline, while small writes kept the budget
in use. Letting 8 of the 16 shares stay in the lock's queue only moved the limit to 8 such writes. A write that has waited for the budget now keeps its
share and re-enters the lock's queue at its front, so it passes each queue once (`tests/regressions/limits/large_find_and_modify_starves.py`).
