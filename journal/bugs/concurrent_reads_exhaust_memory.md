# Concurrent reads with large results exhausted memory

**Found by** a tester of the other reports' leads (a model).

**Symptom:** 600 projections of 10 MB took a member to 2.5 GiB, and 400 aggregations that unwind 90 MB took a router
past 2.5 GiB.

**Cause:** A member built results faster than it sent them. A router did not charge a stage's input or output.

**Fix:** On a member, a slow projection or stage waits for a budget of 64 MiB. With that alone 16 to 23 of the 600 reads
succeeded, because each first built its result on the loop and discarded it. An attempt on the loop now stops before an
operator whose arguments exhaust its budget, and 596 and 600 succeeded in two runs, with members below 256 MiB. The
budget does not cover a scan that first becomes slow in the background. A router
charges input and output to `max_running_query_bytes`.

**`$unwind`:** With that, the router still peaked at 1,881 to 2,827 MiB, against the 2,560 MiB of its three budgets, because
one document's results were charged only when all of them existed. Starting no step while 32 MiB of results waited for the
loop did not lower the peak (2,098 to 2,724 MiB). On a router, `$unwind` now suspends inside an array, at the cost of one
copy of the document. With steps of 4 MiB the peak was 401 to 1,959 MiB in six runs on a busy host. So steps are smaller, and a
large batch is charged while it is built; if that fails, the batch ends early. The peak was then 224 to
1,109 MiB in four runs. Clients could also name the stages that the planner generates, such as `$_distinctValues`; those are refused.

**Tests:** `tests/regressions/leads/concurrent_reads_exhaust_memory.py`, and
`SuspendedUnwindGivesTheSameResultsInBoundedSteps`.
