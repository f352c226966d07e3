# Concurrent writes and aggregations with large results exhausted memory

**Found by** a tester of the [fix for reads](concurrent_reads_exhaust_memory.md) (a model).

**Symptom:** 600 `findAndModify` commands whose projection builds 10 MB took a primary past 4 GiB, and then its successor. The same `$project` in 600 aggregations took the
primary to 3.4 GiB and the router past 4 GiB.

**Cause:** A write's result had no budget. A stage's results were in the reply's message, where the reads' budget did not see them.

**Fix:** A write that returns a document and is evaluated in the background waits for a budget of 64 MiB, and a result above 256 KiB counts until it is sent. A scan sends
its last documents above that size as tracked fields. With 600 aggregations the primary then peaked at 267 MiB and the router at 1,117 MiB; with 150 writes, the primary
stayed below 330 MiB.

**Tried in vain:** Limiting only the writes that wait for their log entry left 1.7 GiB at 300 clients, and so did counting a result from its commit. Most results belonged to writes that had been
logged and had not yet resumed.

**Not covered:** A batch of many smaller documents is bounded by its own 4 MiB only. The tester saw 1.3 to 2 GiB once each with 400 plain `find`, `distinct` or `$group`
commands; those were not run again.

**Cost:** At most 16 such writes are evaluated or wait for the log at once.

**Test:** `tests/regressions/limits/concurrent_results_exhaust_memory.py`, also with `aggregate`.
