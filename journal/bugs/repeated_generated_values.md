# `$rand` and `$currentDate` repeated their values

**Found by** a tester of clients and queries (a model).

**Symptom:** 1,000 statements of a bulk write stored one value of `$rand`. An `updateMany` of 50 documents stored one timestamp.

**Cause:** Each statement copied the request's seed and its one cluster time.

**Fix:** The statement's index is part of its seed. The primary takes a new hybrid time for each document that an update with
`$currentDate` evaluates. That precedes the time of the write's log entry, so no later primary repeats it. `$$NOW`,
`$$CLUSTER_TIME` and `let` variables keep one value in a command.

**Tests:** `tests/regressions/clients/rand_repeats_in_bulk_write.py`, `tests/regressions/clients/command_differences.py
generate_distinct_timestamps`.
