# `findAndModify` in transactions bypassed the budget of results

**Found by** a reviewer of the design (a model).

**Symptom:** 400 transactions whose `findAndModify` returned 10 MB took a primary past 1 GiB while their router was paused.

**Cause:** A transaction's statements had their own evaluation, without the plain path's permit. The value cache also did not shrink for write sets.

**Fix:** Both paths take the same charge before a background evaluation, and write sets are charged too. A router that reads no replies gets no further charge.
See [the budgets](../memory_budget.md).

**Tests:** `tests/regressions/design/transaction_results_exhaust_memory.py`; `limits/concurrent_requests_stay_within_memory.py` with `transaction`.
