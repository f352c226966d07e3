# A hand-over failed the test of commits on an exhausted disk

`tests/faults/full_disk_transactions.test.js` got code 251 instead of 14031 once in a run of all tests, and then in 3 of 148 runs with 12 to 14 copies at once. A tester (a model) had seen that code on 0.3.0 too.

In all three logs, the primary logged `primary_stalled` about 200 ms after the update that exhausts its disk, and handed over. A failover aborts open transactions, so 251 is the right answer, and the test was wrong to exclude one.
It now repeats an attempt that got 251 only if the shard has had an election during it, and still requires 14031 in the end. Whether that disk was slow or had no room for the log was not determined.
